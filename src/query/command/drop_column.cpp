#include "query/command/drop_column.h"

#include <fmt/ranges.h>

#include "base/finalized.h"
#include "catalog/model/column_changes.h"
#include "catalog/model/rollups.h"
#include "catalog/model/row_security.h"
#include "catalog/model/stacked_views.h"
#include "column/dropped.h"
#include "query/command/column_readers.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

bool cascades(const PgQuery__AlterTableCmd& command) {
  return command.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE;
}

// Why a stream table or dimension cannot do without the column. Empty if it can.
std::string_view need_for(const partition::TableDef& table, uint32_t column) {
  if (column == table.event_time) return table.valid_from ? "it is its valid_from" : "it is its event_time";
  if (std::ranges::count(table.key, column) > 0) return "it is in its primary key";
  if (column == table.options.version_column) return "it is its version_column";
  if (column == table.options.open_column)
    return "it is its open_column; RESET (open_column) first, in a statement of its own";
  return "";
}

void expect_columns(const catalog::State& state, uint32_t id, std::vector<catalog::Step>& steps) {
  // No other transaction can alter a table that is not yet committed.
  if (state.layout < 9 || catalog::is_draft_id(id)) return;
  if (catalog::find(state.tables, id) || catalog::find(state.reference_tables, id))
    steps.emplace_back(catalog::ExpectColumns{id, count_dropped(catalog::columns_of(state, id))});
}

}  // namespace

Task<> ColumnDrops::drop(const PgQuery__AlterTableCmd& command, partition::TableDef& table) {
  const std::optional<uint32_t> column = find(command, table.schema);
  if (!column) co_return;
  if (const std::string_view need = need_for(table, *column); !need.empty()) throw refusal(command, need);
  if (column == table.options.closed_column) table.options.closed_column.reset();
  co_await drop(command, *column, table.schema, table.rules);
}

Task<> ColumnDrops::drop(const PgQuery__AlterTableCmd& command, catalog::ReferenceTable& table) {
  const std::optional<uint32_t> column = find(command, table.columns);
  if (!column) co_return;
  if (std::ranges::count(table.key, *column) > 0) throw refusal(command, "it is in its primary key");
  co_await drop(command, *column, table.columns, table.rules);
}

std::vector<catalog::Step> ColumnDrops::followed_by(catalog::Step alteration) && {
  if (has_dropped_) steps_.emplace_back(catalog::expecting_views(*state_, table_));
  steps_.push_back(std::move(alteration));
  return std::move(steps_);
}

std::optional<uint32_t> ColumnDrops::find(const PgQuery__AlterTableCmd& command, const Schema& columns) {
  refuse_until_finalized("DROP COLUMN");
  if (const std::optional<size_t> column = find_field(columns, command.name)) return *column;
  const Error missing(code::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", command.name,
                      state_->name_of(table_).value());
  if (!command.missing_ok) throw Error(missing);
  session_.notice_skipping(missing);
  return std::nullopt;
}

Task<> ColumnDrops::drop(const PgQuery__AlterTableCmd& command, uint32_t column, Schema& columns,
                         ColumnRules& rules) {
  drop_policies(command, column);
  drop_views(command, co_await views_that_read(session_.engine, state_, table_, column));
  columns[column] = as_dropped(columns[column]);
  rules.erase(column);
  has_dropped_ = true;
}

void ColumnDrops::drop_policies(const PgQuery__AlterTableCmd& command, uint32_t column) {
  const CatalogPtr state = state_;
  for (const auto& [name, policy] : catalog::row_security_of(*state, table_).policies) {
    if (std::ranges::count(policy->condition.columns, column) == 0) continue;
    if (policy->is_restrictive) {
      throw refusal(command, fmt::format("restrictive policy {} depends on it; CASCADE does not drop such a "
                                         "policy, since that would show the rows that it hides",
                                         name));
    }
    if (!cascades(command)) throw refusal(command, fmt::format("policy {} depends on it; use CASCADE", name));
    take(catalog::ChangePolicy{table_, *policy, std::nullopt});
    session_.warn(Error(code::kNotice, "drop cascades to policy {}", name));
  }
}

void ColumnDrops::drop_views(const PgQuery__AlterTableCmd& command, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    const catalog::Views::Ptr view = state_->views.find(name);
    if (!view) continue;
    std::vector<catalog::Views::Ptr> lost = catalog::views_above(*state_, view->id);
    lost.push_back(view);
    for (const catalog::Views::Ptr& one : lost) {
      if (!catalog::saved_windows_of(*state_, one->id)) continue;
      throw refusal(command, fmt::format("roll-up {} depends on it; CASCADE does not drop a roll-up, since "
                                         "that would delete its saved windows",
                                         one->name));
    }
  }
  if (!names.empty() && !cascades(command)) {
    throw refusal(command, fmt::format("view{} {} depend{} on it; use CASCADE", names.size() > 1 ? "s" : "",
                                       fmt::join(names, ", "), names.size() > 1 ? "" : "s"));
  }
  for (const std::string& name : names) {
    // It may have gone with one that it reads.
    if (const std::optional<uint32_t> id = state_->id_of(name))
      take(catalog::DropView{.name = name, .id = *id, .cascade = true});
  }
}

void ColumnDrops::take(catalog::Step step) {
  // The state may be a transaction's, whose draft ids must stay as they are.
  catalog::State next = *state_;
  next.next_id = catalog::next_draft_id(next);
  state_ = std::make_shared<const catalog::State>(
      or_throw(catalog::changed(std::move(next), catalog::Together{{step}})));
  steps_.push_back(std::move(step));
}

Error ColumnDrops::refusal(const PgQuery__AlterTableCmd& command, std::string_view reason) const {
  return {sqlstate::kHasDependents, "cannot drop column {} of table {} because {}", command.name,
          state_->name_of(table_).value(), reason};
}

void expect_columns(const catalog::State& state, const catalog::ViewDef& view,
                    std::vector<catalog::Step>& steps) {
  if (view.source != 0) return;
  expect_columns(state, view.table, steps);
  for (const uint32_t id : view.dimensions) expect_columns(state, id, steps);
}

void expect_columns(const catalog::State& state, const catalog::PlainView& view,
                    std::vector<catalog::Step>& steps) {
  for (const catalog::PlainView::Source& source : view.sources) expect_columns(state, source.id, steps);
}

}  // namespace millrace::query
