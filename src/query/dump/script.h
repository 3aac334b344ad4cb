// The SQL that rebuilds a catalog's schemas, tables, views, comments and grants in an empty cluster with the
// same users. It has no rows.
#pragma once

#include "catalog/model/state.h"

namespace millrace::query {

struct Script {
  std::string sql;
  // What it may not rebuild as it is, each as a sentence. The SQL has them too, as comments.
  std::vector<std::string> doubts;
};

// The state must be whole, and have schemas.
Script script_for(const catalog::State& state);

}  // namespace millrace::query
