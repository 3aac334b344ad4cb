// Schemas, the rights on them, and comments.
//
// A user's rights on a schema are kept under its id, as those on a relation are. So roles pass them on, and
// they are fenced and restored alike.
#pragma once

#include "catalog/model/change.h"
#include "catalog/model/names.h"

namespace millrace::catalog {

inline constexpr uint8_t kOwnsSchema = bit(Right::kAdmin);

// Those of the system's own relations, which no statement changes.
bool is_system_schema(std::string_view name);
Error undefined_schema(std::string_view name);
Error denied_for_schema(std::string_view name);

// Null if there is no such schema.
std::shared_ptr<const SchemaDef> schema_of(const State& state, std::string_view key);
// The keys of its tables and views, by id.
std::map<uint32_t, std::string> relations_in(const State& state, std::string_view schema);
// The user who owns a schema, table or view. Empty if it is the cluster's.
std::string owner_of(const State& state, uint32_t id);

// Whether the user has USAGE on the schema of a relation. No right on the relation counts without it.
bool may_reach(const State& state, const User& user, uint32_t relation);
bool may_use(const State& state, std::string_view user, const SchemaDef& schema);
// Whether the user has CREATE, and so may make both tables and views. See also may_create_views().
bool may_create(const State& state, std::string_view user, const SchemaDef& schema);
bool owns(const State& state, std::string_view user, const SchemaDef& schema);

// Calls `visit(id, old key, new key)` for each table or view whose key is another. A new one has no old key.
void for_each_new_key(const State& before, const State& after,
                      const std::function<void(uint32_t, std::string_view, std::string_view)>& visit);
// The schemas on which PUBLIC has lost USAGE, and the relations that have moved to another schema.
std::set<uint32_t> usage_taken(const State& before, const State& after);

// Gives the relations of a catalog from before layout 8 the keys that they have from then on.
void quote_names(State& state);
// The reverse, for the copy that a program of 0.5.1 is shown: it looks a name up just as it was typed. A name
// that is another relation's key keeps its quotes.
void unquote_names(State& shown);

void apply_change(State& state, const CreateSchema& create);
void apply_change(State& state, const AlterSchema& alter);
void apply_change(State& state, const DropSchema& drop);
void apply_change(State& state, const SetComments& set);

}  // namespace millrace::catalog
