#include <map>

#include "expr/rewrite.h"
#include "query/optimize/optimize.h"
#include "query/plan/previous.h"

namespace millrace::query {
namespace {

using Needed = std::set<uint32_t>;

// Whether an operator copies every column that it is given.
bool copies_rows(const Op& op) {
  return !makes_new_columns(op) && !std::holds_alternative<Filter>(op) && !std::holds_alternative<Limit>(op);
}

// What is needed around one operator, in the numbering before pruning.
struct Needs {
  uint32_t input_width = 0;
  Needed input;
  Needed right;  // Of a join's right side, or a lookup's dimension, numbered after its input.
  Needed output;
};

Needs needs_of(Op& op, uint32_t input_width, Needed output) {
  Needed used;
  if (auto* project = std::get_if<Project>(&op)) {
    std::vector<Expr> kept;
    for (const uint32_t index : output) kept.push_back(std::move(project->values[index]));
    project->values = std::move(kept);
  } else if (!makes_new_columns(op)) {
    used = output;
    if (const auto* join = std::get_if<Join>(&op); join && join->adds_mark()) used.erase(input_width);
    // PREVIOUS has a call for every column of its table.
    if (reach_of(op)) {
      std::vector<WindowCall>& calls = std::get<Window>(op).calls;
      std::vector<WindowCall> kept;
      for (const uint32_t index : std::ranges::subrange(output.lower_bound(input_width), output.end()))
        kept.push_back(std::move(calls[index - input_width]));
      calls = std::move(kept);
      if (calls.empty()) op = Filter{expr::boolean(true)};
    }
  }
  for_each_expr(op, [&](const Expr& value) { expr::add_columns_used(value, used); });
  const auto boundary = used.lower_bound(input_width);
  return {input_width, {used.begin(), boundary}, {boundary, used.end()}, std::move(output)};
}

Project selection(const Plan& plan, const Needed& needed, uint32_t first = 0) {
  Project project;
  for (const uint32_t index : needed) project.values.push_back(plan.column(index - first));
  return project;
}

// Builds the pruned plan from its source onwards, keeping track of where each old column now is.
class Rebuilder {
 public:
  Rebuilder(Plan& plan, const Needed& from_source) : plan_(plan) {
    plan_.ops.clear();
    if (narrow_source(from_source)) {
      renumber(from_source);
    } else {
      for (uint32_t i = 0; i < plan_.source_columns.size(); ++i) places_[i] = i;
    }
    plan_.types = types_of(plan_.source_columns);
  }

  void add(Op op, const Needs& needs, uint32_t output_width) {
    if (copies_rows(op)) narrow(needs.input);
    const uint32_t width = plan_.width();
    auto* join = std::get_if<Join>(&op);
    if (join) {
      join->right->add(selection(*join->right, needs.right, needs.input_width));
      join->right_types = join->right->types;
      for (uint32_t place = width; const uint32_t index : needs.right) places_[index] = place++;
    }
    for_each_expr(op, [&](Expr& value) {
      value = expr::remap_columns(value, [&](uint32_t index) { return places_.at(index); });
    });

    if (std::holds_alternative<Project>(op)) {
      renumber(needs.output);
    } else if (std::holds_alternative<Aggregate>(op)) {
      places_.clear();
      for (uint32_t i = 0; i < output_width; ++i) places_[i] = i;
    } else if (auto* lookup = std::get_if<Lookup>(&op)) {
      narrow_lookup(*lookup, needs);
    } else if (reach_of(op)) {
      places_.erase(places_.lower_bound(needs.input_width), places_.end());
      for (uint32_t place = width; const uint32_t index : needs.right) places_[index] = place++;
    } else if (!join || join->adds_mark()) {
      places_.erase(places_.lower_bound(needs.input_width), places_.end());
      for (uint32_t i = needs.input_width; i < output_width; ++i) places_[i] = width + i - needs.input_width;
    }
    plan_.add(std::move(op));
  }

 private:
  bool narrow_source(const Needed& needed) {
    if (auto* scan = std::get_if<TableScan>(&plan_.source)) {
      std::vector<uint32_t> columns;
      std::map<uint32_t, FieldPick> fields;
      for (const uint32_t index : needed) {
        if (scan->fields.contains(index)) fields[columns.size()] = scan->fields[index];
        columns.push_back(scan->columns[index]);
      }
      scan->fields = std::move(fields);
      scan->columns = std::move(columns);
    } else if (const auto* append = std::get_if<Append>(&plan_.source)) {
      for (const Subplan& input : append->inputs) input->add(selection(*input, needed));
    } else {
      if (auto* opaque = std::get_if<Opaque>(&plan_.source); opaque && opaque->open_for)
        opaque->open = opaque->open_for(needed);
      return false;
    }
    Schema kept;
    for (const uint32_t index : needed) kept.push_back(plan_.source_columns[index]);
    plan_.source_columns = std::move(kept);
    return true;
  }

  void narrow_lookup(Lookup& lookup, const Needs& needs) {
    places_.erase(places_.lower_bound(needs.input_width), places_.end());
    const std::vector<Expr> given = lookup.table->columns();
    const size_t key_size = given.size() - lookup.columns.size();
    Project kept{{given.begin(), given.begin() + static_cast<ptrdiff_t>(key_size)}};
    const std::vector<uint32_t> columns = std::exchange(lookup.columns, {});
    for (uint32_t i = 0; i < columns.size(); ++i) {
      if (!needs.right.contains(needs.input_width + i)) continue;
      places_[needs.input_width + i] = plan_.width() + lookup.columns.size();
      lookup.columns.push_back(columns[i]);
      kept.values.push_back(given[key_size + i]);
    }
    lookup.types = types_of_values(std::span(kept.values).subspan(key_size));
    lookup.table->add(std::move(kept));
  }

  void narrow(const Needed& needed) {
    if (needed.size() == plan_.width()) return;
    Project project;
    for (const uint32_t index : needed) project.values.push_back(plan_.column(places_.at(index)));
    plan_.add(std::move(project));
    renumber(needed);
  }

  void renumber(const Needed& kept) {
    places_.clear();
    for (const uint32_t index : kept) places_.emplace(index, places_.size());
  }

  Plan& plan_;
  std::map<uint32_t, uint32_t> places_;
};

}  // namespace

void prune_columns(Plan& plan) {
  std::vector<Type> types = types_of(plan.source_columns);
  std::vector<uint32_t> widths{static_cast<uint32_t>(types.size())};
  for (const Op& op : plan.ops) {
    types = types_after(op, std::move(types));
    widths.push_back(types.size());
  }

  Needed needed;
  for (uint32_t i = 0; i < plan.width(); ++i) needed.insert(i);
  std::vector<Op> ops = std::move(plan.ops);
  std::vector<Needs> needs(ops.size());
  for (size_t i = ops.size(); i-- > 0;) {
    needs[i] = needs_of(ops[i], widths[i], std::move(needed));
    needed = needs[i].input;
  }

  Rebuilder rebuilder(plan, needed);
  for (size_t i = 0; i < ops.size(); ++i) rebuilder.add(std::move(ops[i]), needs[i], widths[i + 1]);
}

}  // namespace millrace::query
