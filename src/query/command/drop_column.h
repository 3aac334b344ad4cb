// ALTER TABLE ... DROP COLUMN, and what depends on a column. See column/dropped.h.
#pragma once

#include "query/command/command.h"

namespace millrace::query {

// Drops the columns that one ALTER TABLE names, from copies of the table's definition.
class ColumnDrops {
 public:
  ColumnDrops(SessionState& session, const Environment& environment, uint32_t table)
      : session_(session), state_(environment.catalog), table_(table) {}

  // Both throw if the column cannot go.
  Task<> drop(const PgQuery__AlterTableCmd& command, partition::TableDef& table);
  Task<> drop(const PgQuery__AlterTableCmd& command, catalog::ReferenceTable& table);

  // Without the views and policies that CASCADE has taken so far.
  const CatalogPtr& catalog() const { return state_; }
  // The steps that drop those and fail if others have come, and then `alteration`.
  std::vector<catalog::Step> followed_by(catalog::Step alteration) &&;

 private:
  std::optional<uint32_t> find(const PgQuery__AlterTableCmd& command, const Schema& columns);
  Task<> drop(const PgQuery__AlterTableCmd& command, uint32_t column, Schema& columns, ColumnRules& rules);
  void drop_policies(const PgQuery__AlterTableCmd& command, uint32_t column);
  void drop_views(const PgQuery__AlterTableCmd& command, const std::vector<std::string>& names);
  void take(catalog::Step step);
  Error refusal(const PgQuery__AlterTableCmd& command, std::string_view reason) const;

  SessionState& session_;
  CatalogPtr state_;
  uint32_t table_;
  std::vector<catalog::Step> steps_;
  bool has_dropped_ = false;
};

// Adds the steps by which a view's definition fails if one of its tables has lost a column since `state`.
void expect_columns(const catalog::State& state, const catalog::ViewDef& view,
                    std::vector<catalog::Step>& steps);
void expect_columns(const catalog::State& state, const catalog::PlainView& view,
                    std::vector<catalog::Step>& steps);

}  // namespace millrace::query
