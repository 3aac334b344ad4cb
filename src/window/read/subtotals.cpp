#include "window/read/subtotals.h"

#include <spdlog/spdlog.h>

#include "base/bugs.h"
#include "window/definition/changed_windows.h"
#include "window/definition/stacking.h"
#include "window/read/source_rows.h"
#include "window/sharing/sharing.h"
#include "window/source/survey.h"

namespace millrace::window {
namespace {

// A late record costs its stretch, and a final adds them all up.
constexpr int kStretchesPerWindow = 32;
constexpr int kOverlapMax = 128;
constexpr Duration kReviewEvery = 1s;
constexpr Duration kSurveyPatience = 2s;

size_t bytes_max(const Context& context) { return context.memory->limit_bytes / 16; }

}  // namespace

std::shared_ptr<const Subtotals> Subtotals::keep(const Context& context, const SharedView& view) {
  return view->is_stacked() ? std::make_shared<Subtotals>(context, view) : nullptr;
}

Subtotals::Subtotals(const Context& context, SharedView view)
    : context_(context), view_(std::move(view)), charge_(context) {
  tasks_.spawn(keep_running(context_.runtime, [this] { return run(); }));
}

Task<> Subtotals::run() {
  Runtime& runtime = context_.runtime;
  for (Duration worked{};;) {
    co_await sleep(runtime, std::max(jittered(runtime, kReviewEvery), worked));
    const Instant began = runtime.now();
    try {
      if (!of_source_) of_source_ = keep(context_, source_of(context_, *view_));
      const partition::ClockState& marks = context_.partitions.clock(view_->table())->reading().marks;
      if (marks.seal() > kUsableTime.begin) {
        drop_outdated(marks);
        co_await add_closed(marks);
      }
    } catch (const Error& error) {
      spdlog::debug("view {} cannot add up its open windows for now: {}", view_->def->name, error.message());
    }
    worked = runtime.now() - began;
  }
}

void Subtotals::drop_outdated(const partition::ClockState& marks) {
  const Timestamp needed_from = view_->windows.last_ending_by(marks.seal()).begin;
  std::erase_if(by_start_, [&](const auto& entry) {
    return entry.first < needed_from || context_.memory->is_short() || is_outdated(entry.second, marks);
  });
  // Or the changes of other times would come to cover it, as the history of them is folded.
  for (auto& [start, subtotal] : by_start_) subtotal.restated = marks.restatements.done;
  due_at_.erase(due_at_.begin(), due_at_.lower_bound(needed_from));
  charge_.set(memory_bytes());
}

Task<> Subtotals::add_closed(partition::ClockState marks) {
  const SharedView source = source_of(context_, *view_);
  const WindowSpec& spec = view_->plan.window;
  if (view_->depends_on_window || spec.size > kOverlapMax * spec.slide) co_return;
  const partition::RollupMark* rollup = marks.rollups.of_view(source->def->plan_id());
  const Timestamp closed = rollup != nullptr ? std::min(rollup->saved.through, marks.seal()) : marks.seal();
  const TimeRange window = view_->windows.first_ending_after(marks.seal());
  if (!set_) {
    needs_records_ = is_grouped_by_hash_key(*context_.catalog.state(), *view_->def);
    set_ = unshared(view_);
  }
  const Timestamp cutoff =
      needs_records_ ? view_->def->whole_from(marks.cutoff) : input_cutoff(context_, *view_, marks);
  for (Timestamp begin = window.begin; begin < closed;) {
    const Timestamp end =
        std::min(source->windows.first_starting_from(begin + spec.size / kStretchesPerWindow).begin,
                 view_->windows.between_edges(begin).end);
    const TimeRange range{std::exchange(begin, end), end};
    Timestamp& due_at = due_at_.try_emplace(range.begin, end).first->second;
    if (end > closed || range.begin < cutoff || due_at > marks.seal() || by_start_.contains(range.begin))
      continue;
    if (memory_bytes() > bytes_max(context_) || context_.memory->is_short()) co_return;
    co_await add(range, marks);
    // One that keeps changing is read ever more often as the final comes near, and only a few times in all.
    due_at = marks.seal() + (window.end - marks.seal()) / 2;
  }
}

Task<> Subtotals::add(TimeRange range, const partition::ClockState& marks) {
  SourceRows source(context_, view_, false);
  const uint32_t restated = marks.restatements.done;
  std::optional<std::vector<PackedPane>> panes =
      co_await source.pull(set_, range, {}, marks, {Required{range.end, restated}});
  // An error may be for want of memory, and pass. Very many groups cost about as much as their rows do.
  if (!panes || std::ranges::any_of(*panes, [](const PackedPane& pane) { return pane.error.has_value(); }) ||
      PanesFound{*panes}.bytes() > bytes_max(context_) / 8)
    co_return;
  WindowResult labels{range};
  source.annotate(labels);
  by_start_[range.begin] = {range, restated, std::move(*panes), std::move(labels.missing_feeds)};
  charge_.set(memory_bytes());
}

bool Subtotals::is_outdated(const Subtotal& subtotal, const partition::ClockState& marks) const {
  const ChangedWindows changed =
      changed_windows(*context_.catalog.state(), *view_, marks, {subtotal.restated}, Copy::kSent);
  return (needs_records_ && subtotal.range.begin < view_->def->whole_from(marks.cutoff)) ||
         changed.reopened_after || changed.overlaps(subtotal.range);
}

size_t Subtotals::memory_bytes() const {
  size_t bytes = 0;
  for (const auto& [start, subtotal] : by_start_) {
    for (const PackedPane& pane : subtotal.panes) bytes += pane.memory_bytes();
  }
  return bytes;
}

Task<std::vector<Subtotals::Subtotal>> Subtotals::within(TimeRange part, PaneSetId set, Timestamp seal,
                                                         const partition::ClockState& marks) const {
  std::vector<Subtotal> found;
  uint32_t restated = UINT32_MAX;
  for (const auto& [start, subtotal] : by_start_) {
    if (set != set_->id || hull(part, subtotal.range) != part) continue;
    found.push_back(subtotal);
    restated = std::min(restated, subtotal.restated);
  }
  if (found.empty()) co_return found;
  const Survey later =
      co_await survey_changes(context_, view_->table(), confirmed_for(*view_->def),
                              std::min(restated, marks.restatements.done), kSurveyPatience, seal);
  const ChangedWindows pending = changed_windows(*view_, later.changes, Copy::kSent);
  std::erase_if(found, [&](const Subtotal& subtotal) {
    return !later.missing.empty() || is_outdated(subtotal, marks) || pending.overlaps(subtotal.range);
  });
  co_return found;
}

}  // namespace millrace::window
