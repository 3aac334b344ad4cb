// Who may read a relation, by a grant on it or by rights on what it reads.
#pragma once

#include "catalog/model/state.h"

namespace millrace::catalog {

// By the rules of the release that brought `layout`, since all replicas must judge a logged change alike.
bool may_read(const State& state, const User& user, uint32_t relation, uint32_t layout);

// The users whom State::allows() lets read it, at the cost of asking for one.
std::set<std::string> readers_of(const State& state, uint32_t relation);

// Whether a grant on the view gives anything: all who can change it may read what it reads.
bool passes_rights_on(const State& state, const PlainView& view);

// Whether some user's grant on a view gave something, and no longer does, whatever has brought that about.
bool ends_a_grant(const State& before, const State& after);

}  // namespace millrace::catalog
