// Running SQL inside a node's process.
#pragma once

#include "cluster_sim/stage.h"

namespace millrace::simulation {

struct Answer {
  std::vector<Batch> batches;
  std::string tag;
  std::string warnings;
  bool is_refused = false;
};

std::string literal(Timestamp time);
// Of the columns that rows_in() takes.
std::string select_all(const TableSpec& table);
// Makes `after` of that version of the key.
std::string edit_statement(const TableSpec& table, const Key& key, int32_t version, std::optional<Row> after);

// What the name stands for in those statements. Null if there is none.
auto find_by_path(const auto& defs, std::string_view name) {
  const auto in_schema = catalog::find(defs, fmt::format("grid.{}", name));
  return in_schema ? in_schema : catalog::find(defs, name);
}

// Throws as it fails. Its search path is `grid, public`.
Task<Answer> run_sql(node::Node& node, std::string sql);
Task<Answer> run_sql(query::Session& session, std::string sql);
// Empty if it failed. That fails the run too, unless faults excuse it. The caller judges the code `refusal`.
Task<std::optional<Answer>> attempt_sql(Stage& stage, size_t at, std::string sql,
                                        std::string_view refusal = "");

}  // namespace millrace::simulation
