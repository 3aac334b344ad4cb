#include "query/command/transform.h"

#include "column/builder.h"
#include "expr/rewrite.h"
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

// Follows the input's fields through `ops`. One whose path ends in a dot is used, but not what lies in it.
std::set<expr::PickedField> fields_used_by(std::span<const Op> ops, std::vector<Type> types) {
  using Origin = std::optional<expr::PickedField>;
  std::set<expr::PickedField> used;
  std::vector<Origin> origins(types.size());  // By column.
  for (uint32_t column = 0; column < types.size(); ++column) origins[column].emplace(column);
  const auto origin_of = [&](const Expr& value) -> Origin {
    const Origin picked = value.is_column() ? expr::PickedField{value.index} : expr::picked_field(value);
    Origin origin = picked ? origins[picked->column] : std::nullopt;
    if (origin) origin->path += picked->path;
    return origin;
  };
  const auto use = [&](const Expr& value) {
    expr::rewrite(value, [&](const Expr& node) {
      const Origin origin = origin_of(node);
      if (origin) used.insert(*origin);
      return origin ? std::optional(node) : std::nullopt;
    });
  };
  const auto pass_on = [&](const Expr& value, bool is_intact) {
    Origin origin = is_intact && value.type == expr::kJsonb ? origin_of(value) : std::nullopt;
    origin ? void(used.insert({origin->column, origin->path + '.'})) : use(value);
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
  for (const Origin& stored : origins) {
    if (stored) used.insert(*stored);
  }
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
