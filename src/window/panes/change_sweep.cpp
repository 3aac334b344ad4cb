#include "window/panes/change_sweep.h"

#include "column/kernels.h"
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
  const auto classes = after.set->def.has_class_key() && after.keys.rows > 0
                           ? after.keys.columns.back().as<int32_t>()
                           : std::span<const int32_t>();
  const auto is_unwanted = [&](uint32_t group) { return !classes.empty() && classes_[classes[group]] == 0; };
  Rows groups;
  std::vector<bool> is_seen(after.keys.rows);
  for (const SharedPane& delta : deltas_.within(times)) {
    delta->for_each_group([&](RowSpan some) {
      for (const uint32_t group : some) {
        if (!is_seen[group] && !is_unwanted(group)) groups.push_back(group);
        is_seen[group] = true;
      }
    });
  }
  std::ranges::sort(groups);
  if (!request_.siblings) return groups;
  groups = request_.siblings->of(after, groups);
  std::erase_if(groups, is_unwanted);
  return groups;
}

// The windows that overlap the first share its subset. So a pane is searched at most twice, and a group is
// assembled only near the time at which it changed.
void ChangeSweep::turn_to(TimeRange first) {
  SharedPanes before = request_.before;
  SharedPanes after = request_.after;
  sides_through_ = request_.whole_through;
  bool takes_all = true;
  if (first.end > request_.whole_through) {
    const TimeRange last = windows().last_starting_by(first.end - 1us);
    const TimeRange times{first.begin, last.end};
    sides_through_ = last.end;
    Rows groups = groups_touched(times);
    // Cutting out most groups costs more than adding up all.
    takes_all = 2 * groups.size() > after->keys.rows;
    if (!takes_all) {
      Subset subset(after->keys, std::move(groups), states_);
      before = std::make_shared<Panes>(subset.of(*request_.before, times));
      after = std::make_shared<Panes>(subset.of(*request_.after, times));
    }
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
      changed.push_back(
          {view, !views[view]->view->ranking, std::move(*before[view]), std::move(*after[view])});
    }
  }
  return true;
}

}  // namespace millrace::window
