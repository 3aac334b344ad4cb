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
  bool is_reworded = false;  // Beyond adding schemas.
};

// Both throw if that cannot be done.
StoredText text_for_today(const catalog::State& state, const catalog::PlainView& view);
StoredText text_for_today(const catalog::State& state, const catalog::ViewDef& view);

}  // namespace millrace::query
