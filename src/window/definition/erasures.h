// What follows for a view when an erasure takes rows from saved windows whose records are gone.
#pragma once

#include "catalog/model/state.h"

namespace millrace::window {

// Whether it is a roll-up by the table's hash key, or is stacked on one.
bool shows_erasable_windows(const catalog::State& state, const catalog::ViewDef& view);
// The table of saved windows whose expiry could keep an erasure from the view's publications, or null. It is
// the view's own, or else that of the nearest roll-up under it.
partition::TablePtr erasable_windows_shown_by(const catalog::State& state, const catalog::ViewDef& view);
// Whether it is a total: it is stacked on a roll-up by the hash key, and is not grouped by that key itself.
// An erasure lowers its windows for as long as its source has their rows, even if the records have expired.
bool is_total(const catalog::State& state, const catalog::ViewDef& view);
// The names of the totals that are roll-ups. In 0.5.1 an erasure left their expired windows as they were.
std::vector<std::string> saved_totals(const catalog::State& state);

// Whether taking the keys' rows from its saved windows is all that an erasure needs. In a top of another
// view's rows it is not, since another key takes the erased one's place.
bool is_mended_by_blanking(const catalog::State& state, const catalog::ViewDef& view);

// An error may quote any value of its window's records. This one quotes none.
Error without_values(const Error& error);

}  // namespace millrace::window
