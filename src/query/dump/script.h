// The SQL that rebuilds a catalog's schemas, tables, views, comments and grants in an empty cluster with the
// same users. It has no rows.
#pragma once

#include "catalog/model/state.h"

namespace millrace::query {

struct Script {
  std::string sql;
  std::vector<std::string> statements;  // Those of `sql`.
  // What it may not rebuild as it is, each as a sentence. The SQL has them too, as comments.
  std::vector<std::string> doubts;
  std::set<uint32_t> left_out;  // The views that it does not create.

  // These add a comment.
  void note(const std::string& sentence);
  void doubt(std::string sentence);
};

// The state must be whole, and have schemas. See differences.h for checking what the script builds.
Script script_for(const catalog::State& state);

}  // namespace millrace::query
