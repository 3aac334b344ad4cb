#include "query/command/transform.h"

#include "column/builder.h"
#include "column/dropped.h"
#include "expr/rewrite.h"
#include "format/print.h"
#include "format/readers/record_reader.h"
#include "query/bind/column_rules.h"
#include "query/bind/level.h"
#include "query/command/record_sizes.h"
#include "query/exec/operators/pipeline.h"
#include "query/optimize/optimize.h"
#include "query/parse/errors.h"
#include "query/plan/stored_times.h"

namespace millrace::query {
namespace {

constexpr size_t kTextBytesMax = size_t{64} << 10;
constexpr size_t kResultBytesMax = size_t{32} << 20;
constexpr size_t kStepsMax = 4096;

OpenQuery bind_over(std::string_view select, const std::string& name, const Schema& input,
                    const expr::Context& context) {
  if (select.size() > kTextBytesMax)
    throw Error(sqlstate::kLimitExceeded, "a transform can have at most {} KiB of SQL", kTextBytesMax >> 10);
  const std::vector<Statement> statements = Statement::parse(select);
  if (statements.size() != 1 || !statements[0].is_select())
    throw Error(sqlstate::kInvalidParameter, "a transform must be one SELECT");
  const std::vector<VirtualTable> none;
  Binder binder{.environment = {.catalog = std::make_shared<catalog::State>(),
                                .virtual_tables = &none,
                                .context = context,
                                .parameters = std::vector<Expr>()},
                .defines_transform = true};
  Query rows{Plan(Opaque{name}, input)};
  for (const Field& field : input) rows.names.push_back(field.name);
  Level level{.binder = binder};
  level.with_queries.emplace(name, std::move(rows));
  try {
    return bind_select(binder, &level, *statements[0].tree().select_stmt);
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUndefinedTable)) throw;
    throw Error(error.code(), "{} for a transform, which can read only \"{}\"", error.message(), name);
  }
}

bool works_row_by_row(const Op& op) {
  return std::holds_alternative<Filter>(op) || std::holds_alternative<Project>(op) ||
         std::holds_alternative<Unnest>(op);
}

// The fields of the input that a value may be, or be an element of. Empty if it is none.
using Origin = std::vector<expr::PickedField>;

// `columns` has the origin of each column. A path has no steps for arrays, so a subscript adds nothing to it.
Origin origin_of(const Expr& value, std::span<const Origin> columns) {
  constexpr size_t kFieldsMax = 64;
  if (value.is_column()) return columns[value.index];
  const bool by_list = value.is_call("#>") || value.is_call("#>>");
  if ((!by_list && !value.is_call("->") && !value.is_call("->>")) || !value.args[1].value) return {};
  const std::string& key = *value.args[1].value;
  Origin origin = origin_of(value.args[0], columns);
  if (!by_list && value.args[1].type != expr::kText) return origin;
  const std::optional<std::vector<std::string>> steps = by_list ? expr::plain_steps(key) : std::vector{key};
  if (!steps) return {};
  for (const std::string& step : *steps) {
    const Origin elements = by_list && expr::may_be_subscript(step) ? origin : Origin();
    for (expr::PickedField& field : origin) field.path += format::to_json_string(step);
    origin.insert(origin.end(), elements.begin(), elements.end());
    if (origin.size() > kFieldsMax) return {};
  }
  return origin;
}

// Follows the input's fields through `ops`. One whose path ends in a dot is used, but not what lies in it.
std::set<expr::PickedField> fields_used_by(std::span<const Op> ops, std::vector<Type> types) {
  std::set<expr::PickedField> used;
  std::vector<Origin> origins(types.size());  // By column.
  for (uint32_t column = 0; column < types.size(); ++column) origins[column] = {{column}};
  const auto use = [&](const Expr& value) {
    expr::rewrite(value, [&](const Expr& node) {
      const Origin origin = origin_of(node, origins);
      used.insert(origin.begin(), origin.end());
      return origin.empty() ? std::nullopt : std::optional(node);
    });
  };
  const auto pass_on = [&](const Expr& value, bool is_intact) {
    Origin origin = is_intact && value.type == expr::kJsonb ? origin_of(value, origins) : Origin();
    if (origin.empty()) use(value);
    for (const expr::PickedField& field : origin) used.insert({field.column, field.path + '.'});
    return origin;
  };
  for (const Op& op : ops) {
    if (const auto* project = std::get_if<Project>(&op)) {
      std::vector<Origin> made;
      made.reserve(project->values.size());
      for (const Expr& value : project->values) made.push_back(pass_on(value, true));
      origins = std::move(made);
    } else if (const auto* unnest = std::get_if<Unnest>(&op)) {
      origins.push_back(pass_on(unnest->container, !unnest->of_object && !unnest->as_text));
    } else {
      use(std::get<Filter>(op).condition);
    }
    types = types_after(op, std::move(types));
    origins.resize(types.size());
  }
  for (const Origin& stored : origins) used.insert(stored.begin(), stored.end());
  return used;
}

void check_not_null(const Batch& records, const Schema& table) {
  for (size_t i = 0; i < table.size(); ++i) {
    if (table[i].not_null && records.columns[i].nulls.view().contains('\1'))
      throw Error("23502", "null value in column \"{}\" violates not-null constraint", table[i].name);
  }
}

}  // namespace

Transform::Transform(std::string_view select, const std::string& input_name, const Schema& input,
                     const partition::TableDef& table, const std::optional<std::string>& zone)
    : table_(table.schema) {
  for (const uint32_t column : table.key) table_[column].not_null = true;
  const expr::Context context{.zone = zone.value_or("UTC"),
                              .date_order = "",  // None, so times are read as a load reads them.
                              .refuses_unclear_times = true,
                              .lacks_zone = !zone,
                              .may_be_stored = !zone};
  auto [plan, values, names, modifiers] = bind_over(select, input_name, input, context);
  refuse_if(!std::holds_alternative<Opaque>(plan.source) || !plan.scalars.empty() ||
                !std::ranges::all_of(plan.ops, works_row_by_row),
            fmt::format("a transform that does more than compute, filter and unnest the rows of \"{}\"",
                        input_name));

  Project records;
  for (const Field& field : table_) {
    const std::optional<Column>& absent = rule_of(table.rules, records.values.size()).default_value;
    if (field.not_null && !absent && std::ranges::count(names, field.name) == 0)
      throw Error(sqlstate::kInvalidParameter, "the transform must give a column named \"{}\"", field.name);
    records.values.push_back(absent ? expr::constant(*absent) : expr::null(field.type));
  }
  // What it gives for a dropped column is ignored, as a message's field is.
  for (size_t i = names.size(); i-- > 0;) {
    if (find_field(table_, names[i]) || !find_field(table_, as_dropped({names[i]}).name)) continue;
    names.erase(names.begin() + static_cast<ptrdiff_t>(i));
    values.erase(values.begin() + static_cast<ptrdiff_t>(i));
  }
  const std::vector<uint32_t> columns = listed_columns(table_, names);
  for (size_t i = 0; i < names.size(); ++i)
    records.values[columns[i]] = expr::assign(std::move(values[i]), table_[columns[i]].type, context);
  plan.add(std::move(records));
  if (!zone) place_stored_times(plan, table.event_time, context);
  add_length_limits(plan, table.rules);
  // A condition on the message alone keeps it from being unnested.
  push_down_filters(plan);
  prune_columns(plan);
  ops_ = std::move(plan.ops);
  std::set<uint32_t> used;
  for (Op& op : ops_) {
    for_each_expr(op, [&](const Expr& value) { expr::add_columns_used(value, used); });
    if (makes_new_columns(op)) break;
  }
  for (uint32_t column = 0; column < input.size(); ++column) used_.push_back(used.contains(column));
  fields_used_ = fields_used_by(ops_, types_of(input));
}

bool Transform::uses(uint32_t column, std::string_view path) const {
  return std::ranges::any_of(fields_used_, [&](const expr::PickedField& field) {
    return field.column == column && (path.starts_with(field.path) || field.path.starts_with(path));
  });
}

std::vector<Batch> Transform::apply(Batch rows, const std::shared_ptr<QueryPool>& pool) const {
  Pipeline pipeline(ops_, types_of(rows), std::make_shared<QueryMemory>(pool, Allowance()));
  std::optional<Batch> input = std::move(rows);
  std::vector<Batch> records;
  for (size_t steps = 0, bytes = 0; !pipeline.ended(); ++steps) {
    if (steps > kStepsMax || bytes > kResultBytesMax)
      throw Error(sqlstate::kLimitExceeded, "the transform makes too many rows of it");
    if (pipeline.needs_input()) pipeline.feed(std::exchange(input, std::nullopt));
    std::optional<Batch> some = pipeline.step();
    if (!some) continue;
    check_not_null(*some, table_);
    check_record_sizes(*some, {}, "the transform makes a record of over 1 MiB of it");
    for (Column& column : some->columns) column = without_unused_strings(column);
    bytes += some->memory_bytes();
    records.push_back(std::move(*some));
  }
  return records;
}

}  // namespace millrace::query
