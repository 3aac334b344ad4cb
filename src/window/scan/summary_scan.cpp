#include "window/scan/summary_scan.h"

#include "expr/columns.h"
#include "expr/rewrite.h"
#include "window/definition/allowance.h"
#include "window/definition/summary_plan.h"

namespace millrace::window {

using expr::Expr;

SummaryScan::SummaryScan(std::span<Member> members, uint32_t event_time, bool is_limited,
                         const catalog::State& catalog)
    : is_limited_(is_limited) {
  const auto valid_from_column = [&catalog](uint32_t id) {
    const partition::TablePtr dimension = catalog::find(catalog.tables, id);
    return dimension ? dimension->valid_from : std::nullopt;
  };
  SummaryPlan plan(event_time,
                   {valid_from_column, std::bind_front(&partition::Dimensions::at, &dimensions_)});
  time_place_ = plan.of_record(lsm::Statistic::kCommon, expr::column(event_time, expr::kTimestamp)).index;
  count_place_ = plan.inputs_of({expr::State::Kind::kCount}).front().index;
  for (const Member& member : members) {
    if (member.filler) targets_.push_back(target_for(member, plan));
    if (!plan.is_possible()) return;
  }
  spec_ = plan.spec();
  // The records then settle whose error it is, or which set is slow.
  spec_->complete = [this, join = spec_->complete](Batch& summaries) {
    const auto refused = within_units(units_for(summaries), [&] { return join ? join(summaries) : Rows(); });
    const bool is_of_use = refused && refused->size() < summaries.rows && can_evaluate(summaries);
    return is_of_use ? *refused : expr::all_rows(summaries.rows);
  };
}

size_t SummaryScan::units_for(const Batch& summaries) const {
  return is_limited_ ? kUnitsGranted + kUnitsPerRecord * summaries.rows : INT64_MAX;
}

bool SummaryScan::read(lsm::Cursor& cursor, const partition::Dimensions& dimensions) {
  if (!spec_) return false;
  dimensions_ = dimensions;
  const std::optional<Batch> summaries = cursor.next_summaries(*spec_);
  if (summaries && summaries->rows > 0) add(*summaries);
  return summaries.has_value();
}

SummaryScan::Target SummaryScan::target_for(const Member& member, SummaryPlan& plan) {
  const CompiledPaneSet& set = member.filler->compiled_set();
  const PaneSetDef def = over_table(set.def, set.attributes);
  plan.keep_within(member.filler->cuts());
  const Expr filter = plan.common(expr::conjunction(def.filter));
  Classes classes = def.classes;
  for (Dimension& dimension : classes.dimensions) dimension.operand = plan.common(dimension.operand);
  std::vector<Expr> keys = def.keys;
  for (Expr& key : keys) key = plan.common(key);
  std::vector<std::vector<Expr>> inputs;
  inputs.reserve(def.states.size());
  for (const expr::State& state : def.states) inputs.push_back(plan.inputs_of(state));
  if (!plan.is_possible()) return {member, expr::Evaluator(expr::boolean(false))};

  Target target{.member = member, .filter = expr::Evaluator(filter), .keys = expr::Projection(keys)};
  if (!classes.dimensions.empty()) target.classifier.emplace(classes);
  target.can_fail = expr::can_fail(filter) || std::ranges::any_of(keys, expr::can_fail);
  for (const std::vector<Expr>& of_state : inputs) {
    target.inputs.emplace_back(of_state);
    target.can_fail |= std::ranges::any_of(of_state, expr::can_fail);
  }
  return target;
}

SummaryScan::Values SummaryScan::evaluate(const Target& target, const Batch& summaries) const {
  Filler& filler = *target.member.filler;
  const CompiledPaneSet& set = filler.compiled_set();
  std::optional<Rows> rows = target.filter.filter(summaries);
  Rows panes(summaries.rows);
  const auto times = summaries.columns[time_place_].as<int64_t>();
  std::erase_if(*rows, [&](uint32_t row) {
    return (panes[row] = filler.pane_at(timestamp(times[row]))) == Filler::kNoPane;
  });
  Column classes;
  if (target.classifier && !rows->empty()) {
    expr::Worksheet sheet;
    sheet.turn_to(summaries);
    classes = target.classifier->classify(sheet, rows);
  }
  if (rows->empty()) return {};
  Values values{*rows, target.keys.evaluate(summaries, *rows)};
  if (set.def.has_class_key()) values.keys.columns.push_back(std::move(classes));
  values.keys.columns.push_back({expr::kInteger, expr::generate<uint32_t>(rows->size(), [&](size_t i) {
                                   return panes[values.rows[i]];
                                 })});
  if (set.only.count > 1) {
    const Rows own = std::move(by_shard(set.def, values.keys, set.only.count)[set.only.index]);
    if (own.empty()) return {};
    values = {expr::gather(values.rows, own), values.keys.take(own)};
  }
  for (const expr::Projection& inputs : target.inputs)
    values.inputs.push_back(inputs.evaluate(summaries, values.rows));
  return values;
}

bool SummaryScan::can_evaluate(const Batch& summaries) const {
  try {
    return std::ranges::all_of(targets_, [&](const Target& target) {
      return !target.member.filler || !target.can_fail ||
             within_units(units_for(summaries), [&] { return evaluate(target, summaries); });
    });
  } catch (const Error&) {
    return false;
  }
}

void SummaryScan::add(const Batch& summaries) {
  const auto counts = summaries.columns[count_place_].as<int32_t>();
  rows_read_ += summaries.rows;
  for (const Target& target : targets_) {
    if (!target.member.filler) continue;
    Filler& filler = *target.member.filler;
    const auto [rows, keys, inputs] = evaluate(target, summaries);
    work_ += summaries.rows + rows.size() * (2 * keys.columns.size() + inputs.size());
    if (rows.empty()) continue;
    for (size_t i = 0; const uint32_t pane : keys.columns.back().as<uint32_t>())
      filler.count_records(pane, counts[rows[i++]]);
    Rows cells;
    filler.find_cells(keys, cells);
    const std::span branches = filler.compiled_set().branches;
    for (uint32_t branch = 0; branch < branches.size(); ++branch) {
      for (size_t i = 0; const uint32_t state : branches[branch].places)
        filler.state(branch, i++).add_summaries(inputs[state], cells);
    }
    filler.weigh();
  }
}

}  // namespace millrace::window
