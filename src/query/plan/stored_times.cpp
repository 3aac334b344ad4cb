#include "query/plan/stored_times.h"

#include "expr/evaluator.h"
#include "expr/rewrite.h"

namespace millrace::query {
namespace {

using Columns = std::set<uint32_t>;

bool has_two_readings(const Expr& node) {
  return node.is_call(expr::kLocalTime) || node.is_call(expr::kUseOfZone);
}

bool contains(const Expr& value, std::string_view call) {
  return value.is_call(call) ||
         std::ranges::any_of(value.args, [&](const Expr& arg) { return contains(arg, call); });
}

bool is_undecided(const Expr& value) {
  return contains(value, expr::kLocalTime) || contains(value, expr::kUseOfZone);
}

// Replaces each call for which `choose` names an argument by that argument.
Expr with_chosen(const Expr& value, const std::function<std::optional<size_t>(const Expr&)>& choose) {
  return expr::rewrite(value, [&](const Expr& node) {
    return choose(node).transform([&](size_t arg) { return with_chosen(node.args[arg], choose); });
  });
}

Expr in_session_zone(const Expr& value) {
  return with_chosen(value, [](const Expr& node) {
    return has_two_readings(node) ? std::optional<size_t>(0) : std::nullopt;
  });
}

// Local times that are given are placed as they are stored. All else, such as one that a zone has made of an
// instant, has this `reading`.
Expr placed(const Expr& value, size_t reading) {
  return with_chosen(value, [&](const Expr& node) -> std::optional<size_t> {
    if (!has_two_readings(node)) return std::nullopt;
    return contains(node, expr::kUseOfZone) ? reading : 1;
  });
}

Expr with_conditions_in_session_zone(const Expr& value) {
  return expr::rewrite(value, [](const Expr& node) {
    return node.type == expr::kBoolean ? std::optional(in_session_zone(node)) : std::nullopt;
  });
}

// Fails where the two differ.
Expr agreed(const Expr& first, const Expr& second) {
  if (first == second) return first;
  const Error refusal(
      "22007",
      "a time to be stored is one in the table's zone, and another in UTC, which the rest of the statement "
      "uses, since the session has stated no zone; say which is meant with SET TimeZone");
  const Expr same = expr::call("is not distinct from", {first, second});
  return expr::assign(expr::call("case", {same, second, expr::failure(first.type, refusal)}), first.type);
}

// Throws what a constant part is sure to.
void try_constants(const Expr& value) {
  if (value.is_call("case") || value.is_call("coalesce")) return try_constants(value.args.front());
  std::ranges::for_each(value.args, try_constants);
  if (value.kind == Expr::Kind::kCall && std::ranges::all_of(value.args, &Expr::is_constant))
    expr::evaluate_constant(value);
}

// Whether it may compare a time of its input with one of the session's zone, or take it apart in that zone.
bool may_mix_zones(Op& op) {
  bool found = std::holds_alternative<Filter>(op) || std::holds_alternative<Join>(op);
  for_each_expr(op, [&](const Expr& value) { found |= is_undecided(value); });
  return found;
}

// Follows columns of a plan back to where their values come from, but not into conditions, and places the
// local times there.
class Placer {
 public:
  Placer(const expr::Context& context, bool needs_zone) : context_(context), needs_zone_(needs_zone) {}

  void follow(Plan& plan, Columns wanted) {
    const bool was_shared = is_shared_;
    std::vector<uint32_t> widths;
    std::vector<Type> types = types_of(plan.source_columns);
    for (const Op& op : plan.ops) {
      widths.push_back(types.size());
      types = types_after(op, std::move(types));
    }
    for (size_t i = plan.ops.size(); i-- > 0;) {
      Columns of_input;
      for (const uint32_t column : wanted) follow(plan.ops[i], widths[i], column, of_input);
      wanted = std::move(of_input);
      is_shared_ |= may_mix_zones(plan.ops[i]);
    }
    for (const uint32_t column : wanted) follow(plan.source, column);
    for (const Plan::Scalar& scalar : plan.scalars) {
      if (parameters_.contains(scalar.parameter)) follow(*scalar.plan, {0});
    }
    is_shared_ = was_shared;
  }

  // For a statement that uses the session's zone too, and so might read those times in two ways.
  void refuse_moving_shared_times() {
    for (const auto& [value, for_session] : shared_) *value = agreed(for_session, *value);
  }

 private:
  void follow(Expr& value, Columns& used) {
    if (is_undecided(value)) {
      if (is_shared_ && context_.table_zone) shared_.emplace_back(&value, in_session_zone(value));
      value = as_stored(with_conditions_in_session_zone(value));
    }
    note_inputs(value, used);
  }

  Expr as_stored(const Expr& value) const {
    const auto needless_check = [&](const Expr& node) {
      return !needs_zone_ && node.is_call(expr::kZoneCheck) ? std::optional<size_t>(0) : std::nullopt;
    };
    return expr::rewrite(with_chosen(value, needless_check), [](const Expr& node) -> std::optional<Expr> {
      if (!has_two_readings(node)) return std::nullopt;
      Expr stored = agreed(placed(node, 0), placed(node, 1));
      try_constants(stored);
      return stored;
    });
  }

  void note_inputs(const Expr& value, Columns& used) {
    if (value.type == expr::kBoolean) return;
    if (value.is_column()) used.insert(value.index);
    if (value.kind == Expr::Kind::kParameter) parameters_.insert(value.index);
    for (const Expr& arg : value.args) note_inputs(arg, used);
  }

  // `width` is that of the operator's input.
  void follow(Op& op, uint32_t width, uint32_t column, Columns& used) {
    const auto take = [&](Expr& value) { follow(value, used); };
    if (auto* project = std::get_if<Project>(&op)) {
      take(project->values[column]);
    } else if (auto* aggregate = std::get_if<Aggregate>(&op)) {
      const size_t keys = aggregate->keys.size();
      column < keys ? take(aggregate->keys[column]) : for_each_expr(aggregate->states[column - keys], take);
    } else if (column < width) {
      used.insert(column);
    } else if (auto* hop = std::get_if<Hop>(&op)) {
      take(hop->time);
    } else if (auto* unnest = std::get_if<Unnest>(&op)) {
      take(unnest->container);
    } else if (auto* window = std::get_if<Window>(&op)) {
      WindowCall& call = window->calls[column - width];
      std::ranges::for_each(call.args, take);
      for (expr::State& state : call.states) for_each_expr(state, take);
    } else if (auto* join = std::get_if<Join>(&op)) {
      follow(*join->right, {column - width});
      for (Join::Correlation& correlation : join->correlations) {
        if (parameters_.contains(correlation.parameter)) take(correlation.value);
      }
    }
  }

  void follow(Source& source, uint32_t column) {
    Columns none;
    if (auto* values = std::get_if<Values>(&source)) {
      for (std::vector<Expr>& row : values->rows) follow(row[column], none);
    } else if (auto* series = std::get_if<Series>(&source)) {
      // From a local midnight, steps of a day lead to the next ones.
      if (context_.table_zone && contains(series->start, expr::kLocalTime) && series->zone == context_.zone)
        series->zone = *context_.table_zone;
      follow(series->start, none);
      if (context_.table_zone) follow(series->stop, none);
    } else if (const auto* append = std::get_if<Append>(&source)) {
      for (const Subplan& input : append->inputs) follow(*input, {column});
    } else if (const auto* shared = std::get_if<Shared>(&source)) {
      if (!shared_columns_.emplace(shared->number, column).second) return;
      // It is the copy that for_each_source() has made for this plan alone.
      follow(*std::const_pointer_cast<Plan>(shared->plan), {column});
    }
  }

  const expr::Context& context_;
  bool needs_zone_;
  bool is_shared_ = false;  // The values being followed pass an operator that may_mix_zones().
  std::vector<std::pair<Expr*, Expr>> shared_;  // Those that were placed, with what the session would read.
  std::set<uint32_t> parameters_;
  std::set<std::pair<uint32_t, uint32_t>> shared_columns_;
};

}  // namespace

void place_stored_times(Plan& plan, uint32_t event_time, const expr::Context& context) {
  for_each_source(plan, [](Plan& /*each*/) {});
  Columns times;
  for (uint32_t column = 0; column < plan.width(); ++column) {
    if (plan.types[column] == expr::kTimestamp) times.insert(column);
  }
  Placer of_event_time(context, true);
  of_event_time.follow(plan, {event_time});
  Placer of_others(context, false);
  of_others.follow(plan, times);

  bool uses_session_zone = false;
  for_each_source(plan, [&](Plan& each) {
    for_each_expr(each, [&](Expr& value) {
      if (!is_undecided(value)) return;
      value = in_session_zone(value);
      uses_session_zone = true;
    });
  });
  if (!uses_session_zone) return;
  of_event_time.refuse_moving_shared_times();
  of_others.refuse_moving_shared_times();
}

}  // namespace millrace::query
