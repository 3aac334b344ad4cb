#include "query/command/reference_table.h"

#include "column/builder.h"
#include "column/dropped.h"
#include "expr/evaluator.h"
#include "expr/group_table.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

constexpr size_t kReferenceBytesMax = size_t{32} << 20;

void check_constraints(const catalog::ReferenceTable& table) {
  const Batch& rows = table.rows;
  for (size_t i = 0; i < table.columns.size(); ++i) {
    if (!table.columns[i].not_null || !rows.columns[i].nulls.view().contains('\1')) continue;
    throw Error(code::kNotNullViolation,
                "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
                table.columns[i].name, table.name);
  }
  if (table.key.empty() || rows.rows == 0) return;
  Batch keys{.rows = rows.rows};
  std::vector<Type> types;
  types.reserve(table.key.size());
  for (const uint32_t column : table.key)
    types.push_back(keys.columns.emplace_back(rows.columns[column]).type);
  expr::GroupTable distinct(std::move(types));
  Rows groups;
  distinct.assign(keys, groups);
  if (distinct.size() < rows.rows) {
    throw Error(code::kUniqueViolation, "duplicate key value violates the primary key of \"{}\"", table.name);
  }
}

}  // namespace

void check_size(const std::string& table, size_t bytes) {
  if (bytes <= kReferenceBytesMax) return;
  throw Error(sqlstate::kLimitExceeded,
              "reference table \"{}\" would exceed {} MiB; a large table needs an event_time", table,
              kReferenceBytesMax >> 20);
}

Task<catalog::Step> replacing_rows(Runtime& runtime, catalog::ReferenceTable table, Batch rows) {
  rows = without_dropped_values(std::move(rows), table.columns);
  // One that is too large already may lose rows.
  if (rows.rows >= table.rows.rows) check_size(table.name, rows.memory_bytes());
  table.rows = std::move(rows);
  const auto checked_rows = [table] {
    catalog::ReferenceTable fitted = table;
    fitted.rows = fit_lengths(std::move(fitted.rows), fitted.rules);
    check_constraints(fitted);
    return fitted.rows;
  };
  table.rows = co_await offload(runtime, Priority::kScan, checked_rows);
  co_return catalog::ReplaceReferenceTable{std::move(table)};
}

Task<catalog::Step> adding_rows(Runtime& runtime, catalog::ReferenceTable table, Batch added) {
  BatchBuilder rows(types_of(table.columns));
  rows.append(table.rows);
  rows.append(added);
  return replacing_rows(runtime, std::move(table), rows.view());
}

}  // namespace millrace::query
