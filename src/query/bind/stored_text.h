// A stored view's query, reworded so that it means the same in today's catalog. Its text has the names that
// its relations had when it was written, and relies on that session's search path.
#pragma once

#include "catalog/model/state.h"

namespace millrace::query {

struct StoredText {
  std::string query;           // What follows AS. It gives every table and view with its schema.
  bool lists_columns = false;  // The names of its columns came before the query.
  // The system's schemas in which it looks for names, beside pg_catalog.
  std::vector<std::string> system_path;
  std::string statement;            // All of the CREATE, with the view's present name.
  bool is_reworded = false;         // Beyond adding schemas.
  std::set<std::string> bare_keys;  // Of the relations that the stored text gives without a schema.
};

// Both throw if that cannot be done.
StoredText text_for_today(const catalog::State& state, const catalog::PlainView& view);
StoredText text_for_today(const catalog::State& state, const catalog::ViewDef& view);

// The CREATE statement, as the catalogs show it to a session with that search path. It is as it was typed,
// unless that would now mean something else there.
std::string definition_of(const catalog::State& state, uint32_t view, std::span<const std::string> path);

}  // namespace millrace::query
