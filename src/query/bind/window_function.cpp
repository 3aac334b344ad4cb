// Calls with an OVER clause.
#include <cmath>

#include "expr/evaluator.h"
#include "expr/value_hash.h"
#include "query/bind/level.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

// PostgreSQL's FRAMEOPTION_ bits. The bit for the end of a frame is the next one after that for its start.
constexpr int kExplicit = 0x1;
constexpr int kRows = 0x4;
constexpr int kGroups = 0x8;
constexpr int kStartCurrent = 0x200;
constexpr int kStartPreceding = 0x800;
constexpr int kStartFollowing = 0x2000;
constexpr int kExclusions = 0x38000;

constexpr Clause kInsideWindow{"a window function or its window", true};

const PgQuery__WindowDef& named_window(const Level& level, std::string_view name) {
  for (const Node* node : level.named_windows) {
    if (node->window_def->name == name) return *node->window_def;
  }
  throw Error(code::kUndefinedObject, "window \"{}\" does not exist", name);
}

Window bind_keys(Level& level, const PgQuery__WindowDef& definition) {
  Window window;
  if (*definition.refname) {
    const PgQuery__WindowDef& base = named_window(level, definition.refname);
    if (&base == &definition || (*definition.name && base.location > definition.location)) {
      throw Error(code::kUndefinedObject, "window \"{}\" does not exist", definition.refname);
    }
    window = bind_keys(level, base);
    if (definition.n_partition_clause > 0 || (definition.n_order_clause > 0 && !window.order.empty()) ||
        (base.frame_options & kExplicit)) {
      throw Error(code::kWindowing, "cannot override the clauses of window \"{}\"", definition.refname);
    }
  }
  for (const Node* key : MILLRACE_LIST(definition, partition_clause)) {
    window.partition.push_back(expr::grouping_order(typed(bind_expr(level, *key, kInsideWindow))));
  }
  for (const Node* key : MILLRACE_LIST(definition, order_clause)) {
    window.order.push_back(order_by(bind_expr(level, *key->sort_by->node, kInsideWindow), *key->sort_by));
  }
  return window;
}

void check_offset(const Level& level, const Expr& offset) {
  if (offset.is_null()) throw Error(code::kNullNotAllowed, "frame offset must not be null");
  if (level.call("<", {offset, expr::literal("0")}) == expr::boolean(true)) {
    throw Error(code::kInvalidFrameSize, "frame offset must not be negative");
  }
  if (offset.type == expr::kDouble && std::isnan(offset.as<double>()))
    throw Error(code::kInvalidFrameSize, "frame offset must not be NaN");
}

// The value of the ordering key at which a RANGE frame stops.
Expr range_edge(Level& level, const Window& window, const Node& node, bool preceding, bool is_end) {
  if (window.order.size() != 1) {
    throw Error(code::kWindowing,
                "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
  }
  Expr key = window.order.front().value;
  Type offset_type = expr::kInterval;
  switch (key.type.id) {
    case TypeId::kSmallint:
    case TypeId::kInteger:
    case TypeId::kBigint:
      key = expr::cast(std::move(key), {TypeId::kNumeric, 20, 0});  // So that no edge overflows.
      offset_type = expr::kBigint;
      break;
    case TypeId::kNumeric:
      offset_type = expr::kNumeric;
      break;
    case TypeId::kReal:
    case TypeId::kDouble:
      offset_type = expr::kDouble;
      break;
    case TypeId::kTimeOfDay:
      key = expr::cast(std::move(key), expr::kInterval);  // So that no edge goes round the clock.
      break;
    case TypeId::kTimestamp:
    case TypeId::kLocalTimestamp:
    case TypeId::kDate:
    case TypeId::kInterval:
      break;
    default:
      unsupported(fmt::format("RANGE with an offset over {}", key.type.name()));
  }
  std::optional<Expr> offset = level.binder.constant(node, offset_type, "RANGE");
  if (!offset) return key;
  // As in a sum with a time, days and months count for nothing.
  if (window.order.front().value.type == expr::kTimeOfDay && offset->value)
    offset = expr::constant(expr::kInterval, Interval{offset->as<Interval>().micros});
  check_offset(level, *offset);
  const bool descending = window.order.front().descending;
  const bool adds = preceding == descending;
  Expr edge = level.call(adds ? "+" : "-", {key, *offset});
  const auto infinity = [](bool positive) {
    return expr::constant(expr::kDouble, positive ? HUGE_VAL : -HUGE_VAL);
  };
  if (*offset != infinity(true)) return edge;
  // Where two infinities cancel, PostgreSQL has this end of the frame take in every number.
  return level.call("case", {level.call("=", {key, infinity(!adds)}), infinity(is_end != descending), edge});
}

Frame bind_frame(Level& level, const Window& window, const PgQuery__WindowDef& definition) {
  const int options = definition.frame_options;
  refuse_if(options & kExclusions, "EXCLUDE in a window frame");
  Frame frame;
  if (options & (kRows | kGroups)) frame.unit = (options & kRows) ? Frame::Unit::kRows : Frame::Unit::kGroups;
  if (frame.unit == Frame::Unit::kGroups && window.order.empty()) {
    throw Error(code::kWindowing, "GROUPS mode requires an ORDER BY clause");
  }
  const auto bound = [&](bool is_end, const Node* offset) -> Frame::Bound {
    const int bits = is_end ? options >> 1 : options;
    if (bits & kStartCurrent) return {Frame::Edge::kCurrent};
    if (!(bits & (kStartPreceding | kStartFollowing))) return {Frame::Edge::kUnbounded};
    const bool preceding = bits & kStartPreceding;
    const Frame::Edge edge = preceding ? Frame::Edge::kPreceding : Frame::Edge::kFollowing;
    if (frame.unit == Frame::Unit::kRange)
      return {edge, range_edge(level, window, *offset, preceding, is_end)};
    const std::optional<Expr> count = level.binder.constant(*offset, expr::kBigint, "ROWS");
    if (count) check_offset(level, *count);
    return {edge, count.value_or(expr::null(expr::kBigint))};
  };
  frame.start = bound(false, definition.start_offset);
  frame.end = bound(true, definition.end_offset);
  return frame;
}

struct Signature {
  size_t args_min;
  size_t args_max;
  std::optional<Type> result;  // Otherwise that of the first argument.
};

const std::map<std::string_view, Signature>& signatures() {
  static const std::map<std::string_view, Signature> kSignatures{
      {"row_number", {0, 0, expr::kBigint}},
      {"rank", {0, 0, expr::kBigint}},
      {"dense_rank", {0, 0, expr::kBigint}},
      {"percent_rank", {0, 0, expr::kDouble}},
      {"cume_dist", {0, 0, expr::kDouble}},
      {"ntile", {1, 1, expr::kInteger}},
      {"lag", {1, 3}},
      {"lead", {1, 3}},
      {"first_value", {1, 1}},
      {"last_value", {1, 1}},
      {"nth_value", {2, 2}},
  };
  return kSignatures;
}

WindowCall bind_builtin(Level& level, const PgQuery__FuncCall& call, const std::string& name) {
  const Signature& signature = signatures().at(name);
  std::vector<Expr> args = bind_exprs(level, MILLRACE_LIST(call, args), kInsideWindow);
  if (args.size() < signature.args_min || args.size() > signature.args_max || call.agg_filter) {
    throw Error(code::kUndefinedFunction, "window function {} does not take these arguments", name);
  }
  if (name == "lag" || name == "lead") {
    if (args.size() < 2) args.push_back(expr::number("1"));
    if (args.size() < 3) args.push_back(expr::null());
    const Type type = expr::common_type(std::array{args[0], args[2]}, name);
    for (const size_t i : {0, 2}) args[i] = expr::assign(std::move(args[i]), type, level.context());
  }
  if (name == "ntile" || args.size() > 1) {
    Expr& count = args[name == "ntile" ? 0 : 1];
    count = expr::assign(std::move(count), expr::kInteger);
  }
  if (!args.empty()) args.front() = typed(std::move(args.front()));
  return {.name = name, .type = signature.result ? *signature.result : args.front().type, .args = args};
}

WindowCall bind_over_frame(Level& level, const PgQuery__FuncCall& call, const std::string& name) {
  if (!expr::is_aggregate(name) || call.agg_within_group || name == "string_agg")
    unsupported(fmt::format("{} as a window function", name));
  WindowCall bound{.name = name};
  bound.result = expr::plan_aggregate(bind_aggregate(level, call, name, kInsideWindow), bound.states, 0);
  bound.type = bound.result.type;
  return bound;
}

}  // namespace

void check_named_windows(Level& level) {
  for (const Node* node : level.named_windows) {
    const PgQuery__WindowDef& definition = *node->window_def;
    if (&named_window(level, definition.name) != &definition)
      throw Error(code::kWindowing, "window \"{}\" is already defined", definition.name);
    bind_frame(level, bind_keys(level, definition), definition);
  }
}

bool is_window_function(std::string_view name) { return signatures().contains(name); }

Expr bind_window_function(Level& level, const PgQuery__FuncCall& call, const std::string& name) {
  refuse_if(call.agg_distinct, "DISTINCT in a window function");
  const PgQuery__WindowDef& definition = *call.over->name ? named_window(level, call.over->name) : *call.over;
  Window window = bind_keys(level, definition);
  WindowCall bound =
      is_window_function(name) ? bind_builtin(level, call, name) : bind_over_frame(level, call, name);
  bound.frame = bind_frame(level, window, definition);
  const Type type = bound.type;
  window.calls.push_back(std::move(bound));

  // The same call must be the same value, for ORDER BY under DISTINCT to find it in the select list.
  auto found = std::ranges::find(level.windows, window, &Level::WindowUse::window);
  if (found == level.windows.end()) found = level.windows.insert(found, {std::move(window)});
  return expr::column(Level::kFirstWindow + (found - level.windows.begin()), type);
}

}  // namespace millrace::query
