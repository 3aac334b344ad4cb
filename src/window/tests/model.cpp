#include "window/tests/model.h"

#include "column/builder.h"
#include "expr/rewrite.h"
#include "format/print.h"

namespace millrace::window {
namespace {

using expr::Expr;

constexpr const char* kTariffs[] = {"day", "flat", "night"};

template <class T>
std::string text_of(const std::optional<T>& value) {
  return value ? fmt::format("{}|", *value) : "|";
}

ModelView::Term random_term(sim::Random& random) {
  const int district = random.below(5);
  const int load = random.below(100);
  const std::string tariff = kTariffs[random.below(3)];
  const std::string number = std::to_string(district);
  switch (random.below(8)) {
    case 0:
    case 1:
      return {compare("district", "=", number),
              [=](const Record& r, TimeRange) { return r.district == district; }};
    case 2:
      return {compare("district", "<>", number),
              [=](const Record& r, TimeRange) { return r.district != district; }};
    case 3:
      return {compare("tariff", "=", tariff), [=](const Record& r, TimeRange) { return r.tariff == tariff; }};
    case 4:
      return {compare("load", ">", std::to_string(load)),
              [=](const Record& r, TimeRange) { return r.load > load; }};
    case 5:
      return {compare("voltage", "<=", std::to_string(load)),
              [=](const Record& r, TimeRange) { return r.voltage <= load; }};
    case 6:
      return {expr::call("in", {col("district"), expr::number(number), expr::number("1")}),
              [=](const Record& r, TimeRange) { return r.district == district || r.district == 1; }};
    default:
      return {expr::call("is null", {col("load")}), [](const Record& r, TimeRange) { return !r.load; }};
  }
}

}  // namespace

partition::TableDef readings_table() {
  return {.name = "readings",
          .schema = {{"meter", expr::kBigint},
                     {"ts", expr::kTimestamp},
                     {"district", expr::kInteger},
                     {"tariff", expr::kText},
                     {"load", expr::kBigint},
                     {"voltage", expr::kDouble}},
          .key = {0, 1},
          .hash_key = {0},
          .event_time = 1};
}

Batch batch_of(std::span<const Record> records) {
  BatchBuilder batch(types_of(readings_table().schema));
  for (const Record& record : records) {
    batch[0].add(record.meter);
    batch[1].add(micros(record.time));
    batch[2].add(record.district);
    record.tariff ? batch[3].add_string(*record.tariff) : batch[3].add_null();
    record.load ? batch[4].add(*record.load) : batch[4].add_null();
    batch[5].add(record.voltage);
  }
  return batch.view();
}

Record random_record(sim::Random& random, Timestamp time) {
  Record record{static_cast<int64_t>(random.below(20)), time, static_cast<int32_t>(random.below(5))};
  if (random.below(10) > 0) record.tariff = kTariffs[random.below(3)];
  if (random.below(10) > 0) record.load = random.below(100);
  record.voltage = random.below(20) > 0 ? random.below(200) / 2.0 : std::numeric_limits<double>::quiet_NaN();
  return record;
}

Expr col(std::string_view name) {
  Schema schema = readings_table().schema;
  schema.insert(schema.end(), {{"window_start", expr::kTimestamp}, {"window_end", expr::kTimestamp}});
  const size_t index = *find_field(schema, name);
  return expr::column(index, schema[index].type);
}

Expr compare(std::string_view column, std::string_view relation, std::string_view value) {
  return expr::call(relation, {col(column), expr::literal(value)});
}

Lines lines_of(const Batch& rows) {
  Lines lines(rows.rows);
  for (size_t row = 0; row < rows.rows; ++row) {
    for (const Column& column : rows.columns)
      lines[row] += (column.is_null(row) ? "" : format::to_text(column, row)) + "|";
  }
  std::ranges::sort(lines);
  return lines;
}

ViewPlan ModelView::plan() const {
  ViewPlan plan{.window = window, .table_columns = static_cast<uint32_t>(readings_table().schema.size())};
  std::vector<Expr> filter;
  filter.reserve(terms.size());
  for (const Term& term : terms) filter.push_back(term.expr);
  if (!filter.empty()) plan.filter = expr::conjunction(filter);
  for (const std::string& key : keys) {
    plan.outputs.push_back(expr::column(ViewPlan::kFirstKey + plan.keys.size(), col(key).type));
    plan.keys.push_back(col(key));
  }
  const auto output = [&](const expr::AggregateCall& call) {
    return plan.outputs.emplace_back(
        expr::plan_aggregate(call, plan.states, ViewPlan::kFirstKey + keys.size()));
  };
  const Expr count = output({"count"});
  output({"sum", {col("load")}});
  output({"max", {col("load")}});
  if (skipped)
    plan.having = expr::call(
        "<>", {expr::call("%", {count, expr::number("3")}), expr::number(std::to_string(*skipped))});
  if (top) plan.top = Top{.order = {{count, true}}, .ties = top->ties, .count = top->count};
  plan.restate_within = restate_within;
  return plan;
}

catalog::ViewDef ModelView::def(std::string name, partition::TableId table) const {
  catalog::ViewDef def{.name = std::move(name), .table = table, .plan = to_bytes(plan())};
  for (const Expr& output : plan().outputs)
    def.columns.push_back({fmt::format("c{}", def.columns.size()), output.type});
  return def;
}

std::map<Timestamp, Lines> ModelView::results(std::span<const Record> records, TimeRange ends) const {
  struct Totals {
    int64_t count = 0;
    std::optional<int64_t> sum;
    std::optional<int64_t> max;
    std::vector<std::string> keys;  // As text that sorts as they do.
  };
  std::map<std::pair<Timestamp, std::string>, Totals> groups;
  for (const Record& record : records) {
    const std::map<std::string, std::string> values = {{"meter", text_of(std::optional(record.meter))},
                                                       {"district", text_of(std::optional(record.district))},
                                                       {"tariff", text_of(record.tariff)}};
    std::string key;
    std::vector<std::string> sortable;
    for (const std::string& name : keys) {
      key += values.at(name);
      sortable.push_back(name == "tariff" ? values.at(name) : fmt::format("{:0>20}", values.at(name)));
    }
    for (Timestamp start = floor_to(record.time, window.slide); start + window.size > record.time;
         start -= window.slide) {
      const TimeRange range{start, start + window.size};
      if (!ends.contains(range.end) ||
          !std::ranges::all_of(terms, [&](const Term& term) { return term.holds(record, range); }))
        continue;
      Totals& totals = groups[{range.end, key}];
      totals.keys = sortable;
      ++totals.count;
      if (record.load) totals.sum = totals.sum.value_or(0) + *record.load;
      totals.max = std::max(totals.max, record.load);
    }
  }
  std::erase_if(groups, [&](const auto& group) { return group.second.count % 3 == skipped; });

  const auto standing = [&](const Totals& totals) {
    return std::pair(-totals.count, top->ties == Top::Ties::kByKeys ? totals.keys : Lines());
  };
  std::map<Timestamp, std::vector<std::pair<int64_t, Lines>>> standings;
  for (const auto& [group, totals] : groups) {
    if (top) standings[group.first].push_back(standing(totals));
  }
  for (auto& [end, all] : standings) std::ranges::sort(all);

  std::map<Timestamp, Lines> results;
  for (const auto& [group, totals] : groups) {
    const auto& all = standings[group.first];
    if (top && all.size() > top->count && all[top->count - 1] < standing(totals)) continue;
    results[group.first].push_back(
        fmt::format("{}{}|{}{}", group.second, totals.count, text_of(totals.sum), text_of(totals.max)));
  }
  for (auto& [end, lines] : results) std::ranges::sort(lines);
  return results;
}

ModelView random_view(sim::Random& random) {
  static const std::vector<WindowSpec> kWindows = {{10s, 10s}, {1min, 10s},  {30s, 10s}, {25s, 10s},
                                                   {12s, 2s},  {1min, 1min}, {4s, 10s}};
  static const std::vector<std::vector<std::string>> kKeys = {
      {}, {"district"}, {"district"}, {"tariff", "district"}, {"district", "tariff"}, {"meter"}};
  ModelView view{.window = kWindows[random.below(kWindows.size())],
                 .keys = kKeys[random.below(kKeys.size())]};
  for (uint64_t left = random.below(3); left > 0; --left) view.terms.push_back(random_term(random));
  if (random.below(3) == 0) view.skipped = random.below(3);
  return view;
}

}  // namespace millrace::window
