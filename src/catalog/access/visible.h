// What clients are shown of the catalog.
#pragma once

#include "catalog/model/state.h"

namespace millrace::catalog {

// The nodes, the stream tables and the views. Of a view that `user` may not read, only the name and the ids
// are left. No user stands for a node, or for a client of a cluster without users. Those and
// administrators also see the names and zones of the subscriptions.
State visible_to(const std::string& user, const State& state);

// For a program of release 0.5.1, which would crash on a time, and store the text of a bytea as its bytes. It
// is shown such columns as text, so it can feed other tables, and the partitions of these refuse its rows.
void disguise_new_types(State& state);

// All but the authority's salt. A subscription that holds unencrypted passwords is left with no options at
// all.
State for_backup(State state);

}  // namespace millrace::catalog
