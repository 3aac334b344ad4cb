// The names of relations. All that depends on one goes by its id, so they can change.
#pragma once

#include "catalog/model/state.h"

namespace millrace::catalog {

// Both throw if a relation has the key. The first also throws if there is no such schema.
void check_free(const State& state, std::string_view name);
void check_aside_is_free(const State& state, const std::string& table);
// Throws if it is too long.
void check_stream_table_name(std::string_view name);

void rename_relation(State& state, uint32_t id, const std::string& name);

}  // namespace millrace::catalog
