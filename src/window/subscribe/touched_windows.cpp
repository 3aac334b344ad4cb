#include "window/subscribe/touched_windows.h"

#include "base/stoppable.h"
#include "column/builder.h"
#include "expr/key_words.h"
#include "expr/rewrite.h"
#include "partition/host/host.h"
#include "window/definition/marks.h"
#include "window/definition/stacking.h"
#include "window/read/collected_changes.h"
#include "window/read/group_states.h"

namespace millrace::window {
namespace {

using expr::Expr;

// A change of more is a load of history, which is not worth telling apart.
constexpr size_t kWindowsMax = 1 << 14;

// A policy as a condition on a window's two edges, followed by `values` of a record.
struct OnRecords {
  Expr condition;
  std::vector<Expr> values;
};

Expr on_groups_of(const View& view, const Expr& policy) {
  return expr::rewrite(policy, [&](const Expr& node) {
    return node.is_column() ? std::optional(view.plan.outputs.at(node.index)) : std::nullopt;
  });
}

// What a column of the view's groups is of each of their records. Null if one record does not decide it. Each
// state of a view of rows is one value of its record.
const Expr* input_of(const View& view, uint32_t column) {
  if (column < ViewPlan::kFirstKey) return nullptr;
  const ViewPlan& plan = view.plan;
  const size_t key = column - ViewPlan::kFirstKey;
  if (key < plan.keys.size()) return &plan.keys[key];
  return view.def->is_of_rows() ? &plan.states.at(key - plan.keys.size()).inputs.at(0) : nullptr;
}

// For a stacked view: the rows of its source that go into its visible rows, if one row decides that.
std::optional<Expr> on_source_of(const View& view, const Expr& policy) {
  const Expr on_groups = on_groups_of(view, policy);
  const auto has_input = [&](uint32_t column) { return input_of(view, column) != nullptr; };
  if (expr::tells_equals_apart(on_groups) || !std::ranges::all_of(expr::columns_used(on_groups), has_input))
    return std::nullopt;
  const Expr on_rows = expr::rewrite(on_groups, [&](const Expr& node) {
    return node.is_column() ? std::optional(*input_of(view, node.index)) : std::nullopt;
  });
  return view.plan.filter ? expr::conjunction({*view.plan.filter, on_rows}) : on_rows;
}

// Nothing if one record does not decide it.
std::optional<OnRecords> on_records_of(const View& view, const Expr& policy) {
  const Expr on_groups = on_groups_of(view, policy);
  if (expr::tells_equals_apart(on_groups)) return std::nullopt;
  std::vector<Expr> values;
  std::map<uint32_t, uint32_t> places{{ViewPlan::kWindowStart, 0}, {ViewPlan::kWindowEnd, 1}};
  for (const uint32_t column : expr::columns_used(on_groups)) {
    if (column < ViewPlan::kFirstKey) continue;
    const Expr* value = input_of(view, column);
    if (!value) return std::nullopt;
    const size_t place = std::ranges::find(values, *value) - values.begin();
    if (place == values.size()) values.push_back(*value);
    places[column] = ViewPlan::kFirstKey + place;
  }
  return OnRecords{expr::remap_columns(on_groups, [&](uint32_t column) { return places.at(column); }),
                   values};
}

// It counts the same records, by these values. It also counts each of the view's inputs, since the change
// logs give a set only the changes of the dimensions and predecessors that it uses.
SharedView counting(const View& view, std::vector<Expr> values, const partition::TableDef& table) {
  ViewPlan plan{.window = view.plan.window,
                .table_columns = view.plan.table_columns,
                .filter = view.plan.filter,
                .keys = std::move(values)};
  const auto count = [&](std::vector<Expr> args) {
    expr::plan_aggregate({"count", std::move(args)}, plan.states, ViewPlan::kFirstKey + plan.keys.size());
  };
  count({});
  for_each_input(view.plan, [&](const Expr& input) { count({input}); });
  const auto def = std::make_shared<catalog::ViewDef>(*view.def);
  def->time_column.reset();
  def->columns.clear();
  return std::make_shared<View>(def, std::move(plan), table);
}

EndSet all_windows() {
  EndSet all;
  all.add(kUsableTime);
  return all;
}

// The windows of a stacked view that have any of these windows of its source inside them.
EndSet windows_above(const EndSet& of_source, const Windows& windows) {
  EndSet above;
  for (const TimeRange ends : of_source.ranges()) {
    const TimeRange usable = intersection(ends, kUsableTime);
    above.add_windows(ends_altered_by({{usable.begin - 1us, usable.end - 1us}, kUsableTime.end}, windows),
                      windows);
  }
  return above;
}

// Adds a row for each group of each window of `sweeper`. Not for the event loop.
void list_groups(const View& view, StateSweeper sweeper, BatchBuilder& rows, EndSet& unknown) {
  TimeRange ends = kUsableTime;
  for (size_t count = 0; const std::optional<TimeRange> window = sweeper.first_in(ends); ++count) {
    if (count == kWindowsMax) return unknown.add(kUsableTime);
    ends.begin = window->end + 1us;
    try {
      const Batch keys = sweeper.states_in(*window).keys;
      if (keys.rows == 0) continue;
      const TimeRange shown = view.plan.window.shown(*window);
      Batch groups{.rows = keys.rows};
      for (const Timestamp edge : {shown.begin, shown.end})
        groups.columns.push_back(expr::repeat(expr::constant(expr::kTimestamp, micros(edge)), keys.rows));
      std::ranges::copy(keys.columns, std::back_inserter(groups.columns));
      rows.append(groups);
    } catch (const Error&) {
      unknown.add_windows({window->end, window->end + 1us}, view.windows);
    }
  }
}

}  // namespace

TouchedWindowFinder::TouchedWindowFinder(const Context& context, SharedView view)
    : context_(context),
      view_(std::move(view)),
      calls_(context.runtime, std::bind_front(&TouchedWindowFinder::ask, this)) {}

Task<TouchedWindows> TouchedWindowFinder::find(uint32_t after, uint32_t through, Expr policy) {
  if (view_->is_stacked()) co_return co_await find_by_source(after, through, std::move(policy));
  const std::optional<OnRecords> on_records = on_records_of(*view_, policy);
  if (!on_records) co_return {.unknown = all_windows()};
  const std::shared_ptr<const Answer> answer = co_await calls_.get({after, through, on_records->values});
  if (answer->changed.rows == 0) co_return {.unknown = answer->unknown};
  co_return co_await offload_stoppable(
      context_.runtime, Priority::kScan, [view = view_, answer, condition = on_records->condition] {
        TouchedWindows found{.unknown = answer->unknown};
        try {
          const std::span<const int64_t> shown = answer->changed.columns[ViewPlan::kWindowEnd].as<int64_t>();
          std::set<Timestamp> ends;
          for (const uint32_t row : expr::Evaluator(condition).filter(answer->changed))
            ends.insert(timestamp(shown[row]) + view->plan.window.lag());
          for (const Timestamp end : ends) found.touched.add_windows({end, end + 1us}, view->windows);
        } catch (const Error&) {
          found.unknown = all_windows();
        }
        return found;
      });
}

Task<TouchedWindows> TouchedWindowFinder::find_by_source(uint32_t after, uint32_t through, Expr policy) {
  const SharedView source = source_of(context_, *view_);
  const std::optional<Expr> on_source = on_source_of(*view_, policy);
  // A hidden row can take a visible one's place in a top.
  if (!on_source || source->ranking) co_return {.unknown = all_windows()};
  if (!of_source_) of_source_ = std::make_unique<TouchedWindowFinder>(context_, source);
  const TouchedWindows below = co_await of_source_->find(after, through, *on_source);
  TouchedWindows found{windows_above(below.touched, view_->windows),
                       windows_above(below.unknown, view_->windows)};
  found.unknown.merge(unlogged(context_.partitions.clock(view_->table())->reading().marks, after));
  co_return found;
}

EndSet TouchedWindowFinder::unlogged(const partition::ClockState& marks, uint32_t after) const {
  return changed_windows(*context_.catalog.state(), *view_, marks, {after}, Copy::kSent)
      .ends(~ChangedWindows::kLogged);
}

Task<std::shared_ptr<const TouchedWindowFinder::Answer>> TouchedWindowFinder::ask(Question question) const {
  const partition::ClockState marks = context_.partitions.clock(view_->table())->reading().marks;
  if (marks.restatements.done < question.through)
    throw Error(sqlstate::kUnavailable, "the table's clock is behind");
  const SharedView counts = counting(*view_, question.values, *context_.router.table(view_->table()));
  CollectedChanges changes(context_, counts, question.after);
  co_await changes.collect(marks);
  EndSet unknown = changes.unknown();
  unknown.merge(unlogged(marks, question.after));
  unknown.add({kBeginningOfTime, first_whole_end(view_->windows, view_->def->whole_from(marks.cutoff))});
  if (!changes.set()) co_return std::make_shared<Answer>(Batch(), std::move(unknown));
  co_return co_await offload_stoppable(
      context_.runtime, Priority::kScan,
      [view = changes.states_view(), set = changes.set(),
       both = std::array{changes.added(), changes.removed()}, unknown]() mutable {
        std::vector<Type> types{expr::kTimestamp, expr::kTimestamp};
        for (const Expr& key : view->plan.keys) types.push_back(key.type);
        BatchBuilder rows(types);
        for (const std::vector<PackedPane>& panes : both)
          list_groups(*view, {view, set, panes}, rows, unknown);
        return std::make_shared<const Answer>(rows.view(), std::move(unknown));
      });
}

}  // namespace millrace::window
