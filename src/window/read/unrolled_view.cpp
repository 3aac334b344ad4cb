#include "window/read/unrolled_view.h"

#include <numeric>

#include "expr/rewrite.h"
#include "window/panes/assembler.h"

namespace millrace::window {
namespace {

using expr::Expr;

// Beyond this, sliding over panes is quicker, for a view that can have them.
constexpr int64_t kOverlapMax = 4;
constexpr int64_t kOverlapMaxWithoutPanes = 64;

int64_t overlap(const WindowSpec& spec) { return (spec.size + spec.slide - 1us) / spec.slide; }

Expr interval(Duration length) { return expr::constant(expr::kInterval, Interval{length.count(), 0, 0}); }

Expr plus(Expr time, Duration length) {
  return length == 0us ? std::move(time) : expr::call("+", {std::move(time), interval(length)});
}

// The plan for the window that is `back` slides before each record's last, with its shown end as the first
// key.
ViewPlan layer_of(ViewPlan plan, int64_t back, uint32_t event_time) {
  const Duration size = plan.window.size;
  const Duration slide = plan.window.slide;
  const Expr time = plus(expr::column(event_time, expr::kTimestamp), -plan.window.lag());
  const Expr last_start = expr::call(
      "date_bin", {interval(slide), time, expr::constant(expr::kTimestamp, plan.window.offset.count())});
  const Expr end = plus(last_start, size - back * slide);
  plan = with_bounds(std::move(plan), plus(last_start, -back * slide), end);
  plan.keys.insert(plan.keys.begin(), end);
  if (size < (back + 1) * slide) {
    const Expr is_inside = expr::call("<", {time, end});
    plan.filter = plan.filter ? expr::conjunction(std::vector{is_inside, *plan.filter}) : is_inside;
  }

  const Expr end_key = expr::column(ViewPlan::kFirstKey, expr::kTimestamp);
  const auto over_keys = [&](Expr& value) {
    value = expr::rewrite(value, [&](const Expr& node) -> std::optional<Expr> {
      if (!node.is_column()) return {};
      if (node.index >= ViewPlan::kFirstKey) return expr::column(node.index + 1, node.type);
      return node.index == ViewPlan::kWindowEnd ? end_key : plus(end_key, -plan.window.size);
    });
  };
  if (plan.having) over_keys(*plan.having);
  std::ranges::for_each(plan.outputs, over_keys);
  if (plan.top) {
    std::ranges::for_each(plan.top->partition, over_keys);
    std::ranges::for_each(plan.top->order, over_keys, &Top::Order::value);
    over_keys(plan.top->filter);
    plan.top->partition.insert(plan.top->partition.begin(), end_key);
  }
  return plan;
}

std::vector<uint32_t> first_numbers(size_t count) {
  std::vector<uint32_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

}  // namespace

bool UnrolledView::suits(const View& view) {
  return view.plan.window.is_even() &&
         overlap(view.plan.window) <= (view.depends_on_window ? kOverlapMaxWithoutPanes : kOverlapMax);
}

UnrolledView::UnrolledView(const View& view, const partition::TableDef& table) : spec_(view.plan.window) {
  for (int64_t back = 0; back < overlap(spec_); ++back) {
    const SharedView layer =
        std::make_shared<View>(view.def, layer_of(view.plan, back, table.event_time), table);
    const ViewPlan& plan = layer->plan;
    sets_.push_back(std::make_shared<PaneSet>(PaneSetDef{.table = table.id,
                                                         .filter = layer->terms,
                                                         .keys = plan.keys,
                                                         .states = plan.states,
                                                         .zone_digests = layer->zone_digests}));
    if (back == 0)
      binding_ = std::make_shared<Binding>(layer, first_numbers(plan.keys.size()),
                                           first_numbers(plan.states.size()), ClassMask{1});
  }
}

std::vector<UnrolledView::Layer> UnrolledView::layers(TimeRange ends) const {
  const TimeRange covered{ends.begin - spec_.size, ends.end - 1us};
  TimeRange range{covered.begin, covered.end - spec_.size + spec_.slide};
  std::vector<Layer> layers;
  for (const SharedPaneSet& set : sets_) {
    layers.push_back({set, intersection(range, covered)});
    range = {range.begin + spec_.slide, range.end + spec_.slide};
  }
  return layers;
}

std::optional<std::vector<WindowResult>> UnrolledView::assemble(std::span<const PackedPane> panes) const {
  PaneStore store(sets_[0]);
  store.add(panes);
  const SharedPanes all = store.snapshot();
  Slider slider(*sets_[0], binding_->states);
  slider.move_to(*all, {});
  const WindowResult whole =
      binding_->view->finished(*Assembler().assemble(*all, slider, {}, Status::kFinal, {&binding_, 1})[0]);
  if (whole.error) return std::nullopt;

  std::vector<WindowResult> results;
  if (all->keys.rows == 0) return results;
  const auto group_ends = all->keys.columns[0].as<int64_t>();
  std::vector<int64_t> ends;
  std::ranges::unique_copy(group_ends, std::back_inserter(ends));
  std::ranges::sort(ends);
  ends.erase(std::ranges::unique(ends).begin(), ends.end());

  const auto row_ends = whole.rows.rows > 0 ? whole.keys.columns[0].as<int64_t>() : group_ends.first(0);
  results.reserve(ends.size());
  for (size_t first = 0; const int64_t end : ends) {
    const size_t last = std::upper_bound(row_ends.begin() + first, row_ends.end(), end) - row_ends.begin();
    const Timestamp edge = timestamp(end) + spec_.lag();
    WindowResult& result = results.emplace_back(TimeRange{edge - spec_.size, edge});
    if (first == last) continue;
    result.rows = whole.rows.slice(first, last);
    result.keys = whole.keys.slice(std::exchange(first, last), last);
    result.keys.columns.erase(result.keys.columns.begin());
  }
  return results;
}

}  // namespace millrace::window
