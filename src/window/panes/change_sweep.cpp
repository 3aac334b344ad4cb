#include "window/panes/change_sweep.h"

#include "column/flags.h"
#include "column/kernels.h"
#include "expr/columns.h"
#include "window/panes/sweep.h"

namespace millrace::window {
namespace {

// Of one step, in groups for each view and window. A result costs about kResultCells before its first.
constexpr size_t kStepCells = 1 << 19;
constexpr size_t kResultCells = 256;

int compare_keys(const Batch& a, size_t a_row, const Batch& b, size_t b_row) {
  for (size_t key = 0; key < a.columns.size(); ++key) {
    if (const int order = compare_values(a.columns[key], a_row, b.columns[key], b_row)) return order;
  }
  return 0;
}

bool is_identical(const Batch& a, size_t a_row, const Batch& b, size_t b_row) {
  return std::ranges::equal(a.columns, b.columns, [&](const Column& x, const Column& y) {
    return identical_values(x, a_row, y, b_row);
  });
}

void keep(WindowResult& result, const Rows& rows) {
  if (rows.size() == result.rows.rows) return;
  result.rows = result.rows.take(rows);
  result.keys = result.keys.take(rows);
}

// Both are in the order of their keys.
void keep_differing(WindowResult& before, WindowResult& after) {
  Rows old_rows;
  Rows new_rows;
  for (uint32_t i = 0, j = 0; i < before.rows.rows || j < after.rows.rows;) {
    const int order = i == before.rows.rows  ? 1
                      : j == after.rows.rows ? -1
                                             : compare_keys(before.keys, i, after.keys, j);
    if (order != 0 || !is_identical(before.rows, i, after.rows, j)) {
      if (order <= 0) old_rows.push_back(i);
      if (order >= 0) new_rows.push_back(j);
    }
    i += order <= 0 ? 1 : 0;
    j += order >= 0 ? 1 : 0;
  }
  keep(before, old_rows);
  keep(after, new_rows);
}

}  // namespace

class ChangeSweep::Side {
 public:
  Side(SharedPanes panes, std::span<const uint32_t> states)
      : panes_(std::move(panes)), slider_(*panes_->set, states) {}

  bool is_of(const Panes& panes) const { return panes_.get() == &panes; }
  size_t group_count() const { return panes_->keys.rows; }
  auto assemble(TimeRange window, std::span<const SharedBinding> views, ResultCpuBudget& budget) {
    slider_.move_to(*panes_, window);
    return assembler_.assemble(*panes_, slider_, window, Status::kRestated, views, &budget);
  }

 private:
  SharedPanes panes_;
  Slider slider_;
  Assembler assembler_;
};

ChangeSweep::ChangeSweep(Request request)
    : request_(std::move(request)), deltas_{.list = std::move(request_.deltas)} {
  std::ranges::sort(deltas_.list, {}, [](const SharedPane& pane) { return pane->range.begin; });
  std::set<uint32_t> states;
  for (const SharedBinding& view : request_.views) {
    states.insert(view->states.begin(), view->states.end());
    classes_.resize(view->classes.size());
    std::ranges::transform(classes_, view->classes, classes_.begin(), std::bit_or());
  }
  states_.assign(states.begin(), states.end());
}

ChangeSweep::~ChangeSweep() = default;

// Only those of the classes that the views take.
Rows ChangeSweep::groups_touched(TimeRange times) const {
  const Panes& after = *request_.after;
  std::vector<uint8_t> is_touched(after.keys.rows);
  for (const SharedPane& delta : deltas_.within(times)) {
    delta->for_each_group([flags = is_touched.data()](RowSpan some) {
      for (const uint32_t group : some) flags[group] = 1;
    });
  }
  const auto those_taken = [&](Rows groups) {
    if (!after.set->def.has_class_key() || groups.empty()) return groups;
    const auto classes = after.keys.columns.back().as<int32_t>();
    return expr::gather(
        groups, rows_where(groups.size(), [&](size_t i) { return classes_[classes[groups[i]]] != 0; }));
  };
  const Rows groups = those_taken(
      rows_where(is_touched.size(), [flags = is_touched.data()](size_t group) { return flags[group] != 0; }));
  return request_.siblings ? those_taken(request_.siblings->of(after, groups)) : groups;
}

// The windows that overlap the first share its subset. So a pane is searched at most twice, and a group is
// assembled only near the time at which it changed.
void ChangeSweep::turn_to(TimeRange first) {
  SharedPanes before = request_.before;
  SharedPanes after = request_.after;
  const bool is_whole = first.end <= request_.whole_through;
  sides_through_ = is_whole ? std::min(request_.whole_through, request_.ends.end - 1us)
                            : windows().last_starting_by(first.end - 1us).end;
  const TimeRange last = windows().last_ending_by(std::min(sides_through_, request_.ends.end - 1us));
  const TimeRange times{first.begin, last.end};
  Rows groups = is_whole ? groups_of_classes(*after, classes_) : groups_touched(times);
  const bool takes_all = !Subset::pays(*after, groups);
  if (!takes_all) {
    Subset subset(after->keys, std::move(groups), states_);
    before = std::make_shared<Panes>(subset.of_windows(*request_.before, first, last));
    after = std::make_shared<Panes>(subset.of_windows(*request_.after, first, last));
  }
  if (takes_all && after_ && after_->is_of(*after)) return;
  before_ = std::make_unique<Side>(std::move(before), states_);
  after_ = std::make_unique<Side>(std::move(after), states_);
}

bool ChangeSweep::step(std::vector<Changed>& changed, ResultCpuBudget& budget) {
  const std::vector<SharedBinding>& views = request_.views;
  const BlockMemo::Use use(request_.memo.get());
  for (size_t cells = 0; cells < kStepCells;) {
    const std::optional<TimeRange> window = first_with_records(deltas_, windows(), request_.ends);
    if (!window) return false;
    request_.ends.begin = window->end + 1us;
    if (window->end > sides_through_) turn_to(*window);
    auto before = before_->assemble(*window, views, budget);
    auto after = after_->assemble(*window, views, budget);
    groups_assembled_ += after_->group_count();
    cells += views.size() * (kResultCells + after_->group_count());

    for (size_t view = 0; view < views.size(); ++view) {
      if (!before[view] || !after[view] || before[view]->error || after[view]->error) {
        changed.push_back({view, false, {*window}, std::move(after[view]).value_or(WindowResult{*window})});
        continue;
      }
      keep_differing(*before[view], *after[view]);
      if (before[view]->rows.rows == 0 && after[view]->rows.rows == 0) continue;
      changed.push_back({view, !views[view]->view->ranking && !views[view]->has_share_of_values,
                         std::move(*before[view]), std::move(*after[view])});
    }
  }
  return true;
}

}  // namespace millrace::window
