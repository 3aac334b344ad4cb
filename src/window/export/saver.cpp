#include "window/export/saver.h"

#include <spdlog/spdlog.h>

#include "base/bugs.h"
#include "base/finalized.h"
#include "base/handle.h"
#include "base/unexpected.h"
#include "catalog/model/stacked_views.h"
#include "partition/host/shard_group.h"
#include "window/definition/marks.h"
#include "window/definition/stacking.h"
#include "window/export/conversion.h"
#include "window/export/patch_writer.h"
#include "window/export/source_hold.h"
#include "window/export/unheard_changes.h"
#include "window/read/lost_windows.h"
#include "window/read/patcher.h"
#include "window/read/reader.h"
#include "window/read/shard_answers.h"
#include "window/read/subtotals.h"

namespace millrace::window {
namespace {

using partition::ClockState;
using partition::SavedWindows;

constexpr Duration kReviewEvery = 500ms;
constexpr Duration kRetryDelayMax = 5min;
// A long history is reported bit by bit, so that a failure does not undo it.
constexpr Duration kReportEvery = 10s;
// Rows that are replaced keep their room, and reads are right without saving. So once a batch has wasted
// room, the pause before the next is this part of the time that changes have kept coming.
constexpr int kLastedPerPause = 4;
constexpr Duration kBatchPauseMax = 1h;
constexpr Duration kChangesEndAfter = 10min;
constexpr int kRestPerWork = 3;
constexpr Duration kWorkAtOnce = 1s;
// A shorter turn is spent waiting for other nodes, and a VACUUM may have hundreds of those.
constexpr Duration kWorkWithoutRestInVacuum = 200ms;
// Whoever still waits asks again within this.
constexpr Duration kUrgentFor = 5s;

// The nodes that cannot run some views, if this is the node that saves those in their stead.
std::map<Address, std::set<ViewId>> left_to_largest_node(const catalog::State& state, const Address& self) {
  const auto largest = std::ranges::max_element(state.nodes, {}, [](const catalog::NodeDef& node) {
    return node.state == catalog::NodeState::kActive ? node.memory_bytes : 0;
  });
  std::map<Address, std::set<ViewId>> left;
  for (const catalog::NodeDef& node : state.nodes) {
    if (largest->address == self && node.memory_bytes > 0 && node.memory_bytes < largest->memory_bytes)
      left[node.address] = too_large_for(state, node.memory_bytes);
  }
  return left;
}

bool is_saver(const Context& context, const partition::TableDef& saved_in, const View& view,
              const std::map<Address, std::set<ViewId>>& left) {
  const partition::TablePtr table = context.router.table(view.table());
  if (table->shards.empty()) return false;
  const uint32_t shard = saved_in.id % table->shards.size();
  const auto group = context.partitions.shard_group(view.table(), shard);
  return (group && group->leading_in()) ||
         std::ranges::any_of(table->shards[shard].replicas, [&](const Address& node) {
           return left.contains(node) && left.at(node).contains(view.id());
         });
}

// The first and last windows of each absence among those that end in `ends`, by their ends. They are saved
// even if they are empty, so that a stacked window which has rows elsewhere names the feed once the clock
// cannot.
std::map<Timestamp, TimeRange> edges_of_absences(const Windows& windows, TimeRange ends,
                                                 const ClockState& marks) {
  std::map<Timestamp, TimeRange> edges;
  for (const partition::Absence& absence : marks.absences) {
    const TimeRange lacking = windows.trimmed(
        intersection(ends, ends_altered_by({{absence.after, absence.through}, kUsableTime.end}, windows)));
    if (is_empty(lacking)) continue;
    if (absence.after > kUsableTime.begin) edges[lacking.begin] = windows.last_ending_by(lacking.begin);
    edges[lacking.end - 1us] = windows.last_ending_by(lacking.end - 1us);
  }
  return edges;
}

Head empty_head(TimeRange window, Status status, const ClockState& marks) {
  return {window.begin, status, std::nullopt, marks.missing_feeds(window)};
}

}  // namespace

Task<Turns::Turn> Savers::Resaving::take_turn(bool is_for_vacuum) {
  Turns::Turn turn = co_await (is_for_vacuum ? for_vacuum_ : usual_).take();
  const Instant counted_from = runtime_.now() + (is_for_vacuum ? kWorkWithoutRestInVacuum : 0us);
  co_return on_release([this, turn = std::move(turn), counted_from] {
    rests_.spawn(rest(turn, runtime_.now() + kRestPerWork * (runtime_.now() - counted_from)));
  });
}

Task<> Savers::Resaving::rest(Turns::Turn /*turn*/, Instant until) {
  if (runtime_.now() >= hurries_until_ && runtime_.now() < until) co_await hurried_.wait_until(until);
}

void Savers::Resaving::hurry() {
  hurries_until_ = runtime_.now() + kUrgentFor;
  hurried_.notify();
}

class Savers::Saver {
 public:
  Saver(const Context& context, feed::Client& feeds, Resaving& resaving, const SharedView& view,
        partition::TableId saved_in)
      : context_(context),
        feeds_(feeds),
        resaving_(resaving),
        plain_view_(view),
        view_(showing_states(view, *context.router.table(view->table()))),
        saved_in_(saved_in),
        hold_(*context.catalog.state(), view->def->id),
        subtotals_(Subtotals::keep(context, view)) {
    if (context.router.table(saved_in)->rollup->had_pages) unconverted_ = kUsableTime;
    tasks_.spawn(run());
    tasks_.spawn(
        keep_running(context.runtime, [this] { return follow_erasures(context_, plain_view_, saved_in_); }));
  }

  bool rewrite(Rewriting wanted) {
    if (wanted.is_urgent && saved_.restated < wanted.saved) resaving_.hurry();
    if (wanted.saved > wanted_.saved || wanted.folded > wanted_.folded) wanted_more_.notify();
    wanted_ = {std::max(wanted_.saved, wanted.saved), std::max(wanted_.folded, wanted.folded)};
    return is_empty(unconverted_) && saved_.restated >= wanted.saved && folded_ >= wanted.folded;
  }

 private:
  Task<> run() {
    Instant next_at = context_.runtime.now() + jittered(context_.runtime, kReviewEvery);
    for (Duration pause = kReviewEvery;;) {
      co_await wanted_more_.wait_until(std::max(next_at, context_.runtime.now()));
      try {
        co_await catch_up();
        next_at = context_.runtime.now() + jittered(context_.runtime, kReviewEvery);
        pause = kReviewEvery;
        if (is_empty(unconverted_)) co_await wait_for_work();
      } catch (const std::exception& thrown) {
        const Error error = as_error(context_.runtime, thrown);
        ++context_.runtime.metrics()["window_saves_failed_total"];
        spdlog::warn("view {} cannot save its windows for now: {}", view_->def->name, error.message());
        pause = error.is(sqlstate::kUnavailable) ? 1s : std::min(2 * pause, kRetryDelayMax);
        next_at = context_.runtime.now() + jittered(context_.runtime, pause);
      }
    }
  }

  // Until a window has closed or changed. Progress without either is reported now and then. That is also
  // often enough to collect the changes for a batch that is not due yet.
  Task<> wait_for_work() {
    const Instant until = context_.runtime.now() + short_of_retention(kReportEvery);
    uint32_t passed_over = 0;
    const std::shared_ptr<partition::ClockFollower> clock = context_.partitions.clock(view_->table());
    const auto has_work = [&](const ClockState& marks) {
      const SavedWindows input = input_of(marks);
      if (changes_ && batch_due_at_ > context_.runtime.now()) passed_over = input.restated;
      return marks.rollups.of_view(view_->def->plan_id()) != nullptr &&
             (closed_through(view_->windows, input.through) > saved_.through ||
              input.restated > std::max({saved_.restated, passed_over, changes_ ? changes_->through() : 0}) ||
              hold_.catalog_version() != context_.catalog.state()->version);
    };
    const auto watch_clock = [&]() -> Task<> {
      while (!has_work(clock->reading().marks)) co_await clock->changed().wait();
      wanted_more_.notify();
    };
    if (has_work(clock->reading().marks) || saved_.restated < wanted_.saved || folded_ < wanted_.folded)
      co_return;
    TaskScope watching;
    watching.spawn(guarded(context_.runtime, watch_clock()));
    co_await wanted_more_.wait_until(until);
  }

  // Records wait for their windows to be saved, and should not outstay their retention by much.
  Duration short_of_retention(Duration pause) const {
    const std::optional<Duration> retention = context_.router.table(view_->table())->options.retention;
    return retention ? std::min(*retention / 20, pause) : pause;
  }

  // How far it can save. On a roll-up it waits for that one's saver, and so reads no records.
  SavedWindows input_of(const ClockState& marks) const {
    const catalog::Views::Ptr source = catalog::rollup_under(*context_.catalog.state(), *view_->def);
    const partition::RollupMark* mark = source ? marks.rollups.of_view(source->plan_id()) : nullptr;
    if (mark == nullptr) return {marks.restatements_done(), marks.seal()};
    return {std::min(mark->saved.restated, marks.restatements_done()),
            std::min(mark->saved.through, marks.seal())};
  }

  // As if the clock had come only that far.
  ClockState latest_marks() const {
    ClockState marks = context_.partitions.clock(view_->table())->reading().marks;
    const SavedWindows input = input_of(marks);
    marks.restatements.done = input.restated;
    if (input.through < marks.seal()) marks.watermark = input.through;
    return marks;
  }

  Task<> catch_up() {
    const ClockState marks = latest_marks();
    const partition::RollupMark* mark = marks.rollups.of_view(view_->def->plan_id());
    if (mark == nullptr || mark->saved_in != saved_in_) co_return;
    // A new view on this one must not wait for its hold while this catches up.
    if (hold_.catalog_version() != context_.catalog.state()->version) co_await report_outlived(marks);
    co_await hear_input_cutoff(context_, *view_, marks);
    if (mark->saved < saved_) co_await report(saved_);  // The clock may have lost it.
    if (saved_ < mark->saved) std::tie(saved_, written_) = std::pair(mark->saved, mark->written);
    if (saved_.restated > marks.restatements_done()) co_return;
    if (changes_ && changes_->after() != saved_.restated) changes_ = nullptr;
    const Timestamp computable_from = input_cutoff(context_, *view_, marks);
    if (saved_.restated < marks.restatements_done()) co_await follow_restatements(marks);
    if (saved_.restated == marks.restatements_done() && has_layout_8()) computable_from_ = computable_from;
    if (!written_) {
      written_ = co_await find_written_windows(context_, view_, saved_in_);
      if (saved_.through > kBeginningOfTime) co_await report(saved_);
    }
    while (saved_.through < marks.seal()) co_await save_newer(marks, saved_.restated);
    co_await report_outlived(marks);
    if (!is_empty(unconverted_))
      unconverted_ = co_await convert_some(context_, feeds_, plain_view_, saved_in_, unconverted_,
                                           saved_.through, std::nullopt);
    if (folded_ < wanted_.folded && wanted_.folded <= saved_.restated) co_await fold_some(marks);
  }

  Task<> fold_some(const ClockState& marks) {
    if (is_empty(unfolded_)) std::tie(unfolded_, folding_) = std::pair(kUsableTime, saved_.restated);
    unfolded_ = co_await convert_some(context_, feeds_, view_, saved_in_, unfolded_, saved_.through,
                                      marks.restatements.done);
    if (is_empty(unfolded_)) folded_ = folding_;
  }

  // It is repeated now and then, since that clock too may lose it.
  Task<> report_outlived(const ClockState& marks) {
    if (const auto state = context_.catalog.state(); state->version != hold_.catalog_version()) {
      hold_ = SourceHold(*state, view_->def->id);
      // That clock may have heard of this catalog first, and passed over the last report.
      repeat_outlived_at_ = std::min(repeat_outlived_at_, context_.runtime.now() + kReportEvery);
    }
    // A saved window stays for as long as its records are kept for a change that has yet to be sent.
    const Timestamp kept_from = std::min(input_cutoff(context_, *view_, marks), marks.kept_from());
    const Timestamp due_before = soon_due_before(*context_.router.table(saved_in_),
                                                 context_.partitions.clock(view_->table())->reading());
    const Timestamp before =
        std::min({first_whole_end(view_->windows, kept_from), hold_.needed_from(marks), due_before});
    if (before == outlived_before_ && context_.runtime.now() < repeat_outlived_at_) co_return;
    co_await partition::note_outlived(context_.router, saved_in_, before, hold_.catalog_version());
    outlived_before_ = before;
    repeat_outlived_at_ = context_.runtime.now() + kRetryDelayMax;
  }

  // Of the windows that have all their records.
  TimeRange whole(TimeRange ends, const ClockState& marks) const {
    const Timestamp from = first_whole_end(view_->windows, input_cutoff(context_, *view_, marks));
    return view_->windows.trimmed(intersection(intersection(ends, kUsableTime), {.begin = from}));
  }

  std::unique_ptr<WindowReader> reader_of(
      TimeRange ends, const ClockState& marks, std::function<void()> before_waiting = [] {}) const {
    auto reader = std::make_unique<WindowReader>(context_, view_, ReadRequest{view_->def, ends});
    reader->require({marks.seal(), marks.restatements.done});
    reader->pass_over_saved();
    reader->use(subtotals_);
    reader->join_convoys(std::move(before_waiting));
    return reader;
  }

  // The heads claim the restatement `restated`, so that none of an earlier try can stand in for them.
  Task<> save_newer(const ClockState& marks, uint32_t restated) {
    SavedWindows next{saved_.restated, marks.seal()};
    if (const TimeRange ends = whole({saved_.through + 1us, next.through + 1us}, marks); !is_empty(ends)) {
      WindowWriter writer(context_, feeds_, view_, saved_in_, marks.restatements.done);
      const std::unique_ptr<WindowReader> reader = reader_of(ends, marks);
      const Instant report_at = context_.runtime.now() + kReportEvery;
      std::set<Timestamp> with_records;
      while (const SharedWindowVersion window_version = co_await reader->next_of_any_size()) {
        co_await writer.add(window_version, restated);
        note_written(*window_version);
        with_records.insert(window_version->result.window.end);
        if (context_.runtime.now() < report_at || reader->has_window_version()) continue;
        next.through = window_version->result.window.end;
        break;
      }
      co_await save_absences(writer, intersection(ends, {.end = next.through + 1us}), with_records, restated);
      co_await writer.finish(next.through);
      // An earlier try may have saved one that has been emptied since.
      const EndSet altered = changed_after(0, marks)
                                 .ends(ChangedWindows::kLogged | ChangedWindows::kUnlogged)
                                 .within({ends.begin, std::min(ends.end, next.through + 1us)});
      if (!altered.empty()) co_await void_stale(altered.ranges(), marks, {restated, next.through});
    }
    co_await report(next);
  }

  // Saves the edges of absences among the windows that end in `ends` and were found empty.
  Task<> save_absences(WindowWriter& writer, TimeRange ends, const std::set<Timestamp>& with_records,
                       uint32_t restated) {
    TimeRange empty = view_->windows.first_ending_after(ends.begin - 1us);
    while (with_records.contains(empty.end)) empty = view_->windows.next(empty);
    if (empty.end >= ends.end) co_return;
    // A partition may have told the clock of a write just before it answered. See UnheardWrite.
    const ClockState marks = (co_await partition::read_clock(context_.router, view_->table())).marks;
    for (const auto& [end, window] : edges_of_absences(view_->windows, ends, marks)) {
      if (!with_records.contains(end))
        co_await writer.add_head(head_number(restated), end, empty_head(window, Status::kFinal, marks));
    }
  }

  ChangedWindows changed_after(uint32_t restated, const ClockState& marks) const {
    return changed_windows(*context_.catalog.state(), *view_, marks, {restated, marks.restatements.done},
                           Copy::kSaved);
  }

  Task<> follow_restatements(const ClockState& marks) {
    const ChangedWindows unsaved = changed_after(saved_.restated, marks);
    if (unsaved.reopened_after)
      co_return co_await save_after_loss(unsaved.ends(), *unsaved.reopened_after, marks);
    const EndSet changed = unsaved.ends().within(whole({.end = saved_.through + 1us}, marks));
    if (changed.empty()) co_return co_await report_followed(saved_.through, marks);

    if (!changes_) changes_ = std::make_unique<CollectedChanges>(context_, view_, saved_.restated);
    co_await changes_->collect(marks);
    const Instant now = context_.runtime.now();
    const bool holds_up_vacuum = wanted_.saved > saved_.restated;
    if (batch_due_at_ && now < *batch_due_at_ && !holds_up_vacuum) co_return;
    if (!batch_due_at_ || now - *batch_due_at_ > kChangesEndAfter) changing_since_ = now;
    const bool has_wasted_room = co_await save_batch(changed, marks);
    const Duration pause =
        std::min<Duration>((now - changing_since_) / kLastedPerPause, short_of_retention(kBatchPauseMax));
    batch_due_at_ = context_.runtime.now() + (has_wasted_room ? pause : 0us);
  }

  // A batch may take longer than the change logs keep their rows.
  Task<> keep_collecting(CollectedChanges& changes) const {
    while (true) {
      co_await sleep(context_.runtime, kReportEvery);
      try {
        co_await changes.collect(latest_marks());
      } catch (const std::exception& thrown) {
        const Error error = as_error(context_.runtime, thrown);
        spdlog::debug("view {} cannot collect its changes for now: {}", view_->def->name, error.message());
      }
    }
  }

  // Whether the mergers can give it without a scan.
  Task<bool> is_held(TimeRange window, const ClockState& marks) const {
    const ReadWindows request{.role = {view_->table()},
                              .view = view_->id(),
                              .ends = {window.end, window.end + 1us},
                              .windows_max = 1,
                              .watermark = marks.seal(),
                              .restated = marks.restatements_done(),
                              .patience = kReviewEvery};
    try {
      co_return (co_await read_shards(context_, request, ShardCombiner::For::kBranch)).rest.has_value();
    } catch (const Error& error) {
      note_if_unexpected(context_.runtime.metrics(), error,
                         {sqlstate::kUndefinedTable, sqlstate::kUnavailable});
      co_return false;
    }
  }

  // New windows are saved while it waits, so no batch holds them up. Their heads claim `restated`.
  Task<Turns::Turn> await_turn(uint32_t restated) {
    Turns::Turn turn;
    const auto take = [&](bool is_for_vacuum) -> Task<> {
      turn = co_await resaving_.take_turn(is_for_vacuum);
      wanted_more_.notify();
    };
    TaskScope taking;
    for (std::optional<bool> is_for_vacuum; !turn;) {
      if (const bool is_wanted = wanted_.saved > saved_.restated;
          std::exchange(is_for_vacuum, is_wanted) != is_wanted) {
        taking.cancel();
        taking.spawn(take(is_wanted));
      }
      if (turn || co_await wanted_more_.wait_for(kWorkAtOnce)) continue;
      if (const ClockState later = latest_marks(); saved_.through < later.seal())
        co_await save_newer(later, restated);
    }
    co_return turn;
  }

  // True if it has wasted room.
  Task<bool> save_batch(const EndSet& changed, const ClockState& marks) {
    const uint32_t restated = marks.restatements.done;
    auto next_changes = std::make_unique<CollectedChanges>(context_, view_, restated);
    TaskScope collecting;
    collecting.spawn(keep_collecting(*next_changes));
    Turns::Turn turn;
    Instant turn_ends;
    const auto keep_working = [&]() -> Task<> {
      if (turn && context_.runtime.now() < turn_ends) co_return;
      const bool has_worked = std::exchange(turn, nullptr) != nullptr;
      if (const ClockState later = latest_marks(); has_worked && saved_.through < later.seal())
        co_await save_newer(later, restated);
      turn = co_await await_turn(restated);
      turn_ends = context_.runtime.now() + kWorkAtOnce;
    };
    co_await keep_working();

    WindowWriter writer(context_, feeds_, view_, saved_in_, marks.restatements.done);
    writer.spare_frozen_windows();
    Patcher patcher(context_, view_, saved_in_, *changes_, marks, {Required{marks.seal(), restated}},
                    restated);
    if (view_->has_panes()) patcher.spare_held([&](TimeRange window) { return is_held(window, marks); });
    PatchWriter patches(context_, view_, saved_in_, writer, marks);
    EndSet unwritten;
    const EndSet known = changed.without(changes_->unknown());
    for (TimeRange ends : known.ranges()) {
      while (!is_empty(ends)) {
        Patcher::Stretch stretch = co_await patcher.patch_some(ends);
        for (Patch& patch : stretch.patches) {
          const Timestamp end = patch.window.record.window_end;
          if (!co_await patches.write(std::move(patch)))
            unwritten.add_windows({end, end + 1us}, view_->windows);
        }
        ends = stretch.rest;
        co_await keep_working();
      }
    }
    co_await writer.finish(saved_.through);
    const EndSet to_compute = changed.without(known.without(patcher.to_compute()).without(unwritten));
    const bool computes = std::ranges::any_of(to_compute.ranges(),
                                              [&](TimeRange ends) { return !is_empty(whole(ends, marks)); });
    if (computes)
      co_await save_again(to_compute, marks, saved_.through, keep_working, [&turn] { turn = nullptr; });
    co_await report_followed(saved_.through, marks);
    changes_ = std::move(next_changes);
    co_return computes || patches.has_wasted_room();
  }

  // Reads trust no saved window until this is done, so it does not rest.
  Task<> save_after_loss(EndSet changed, Timestamp reopened_after, const ClockState& marks) {
    const SavedWindows next{marks.restatements.done, std::min(saved_.through, reopened_after)};
    if (const TimeRange lost = co_await find_lost_windows(context_, view_, marks); !is_empty(lost)) {
      const Timestamp first_whole = first_whole_end(view_->windows, input_cutoff(context_, *view_, marks));
      co_await save_as_lost(intersection(lost, {.end = first_whole}), next);
      changed.add(lost);
    }
    co_await save_again(changed, marks, next.through, []() -> Task<> { co_return; }, [] {});
    written_ = co_await find_written_windows(context_, view_, saved_in_);
    co_await report_followed(next.through, marks);
  }

  // Nobody knows any more which of them had rows.
  Task<> save_as_lost(TimeRange ends, SavedWindows next) {
    WindowWriter writer(context_, feeds_, view_, saved_in_, next.restated);
    for (TimeRange window = view_->windows.first_ending_after(ends.begin - 1us); window.end < ends.end;
         window = view_->windows.first_ending_after(window.end)) {
      co_await writer.add_head(head_number(next.restated), window.end, lost_head(*view_->def, window));
    }
    co_await writer.finish(next.through);
  }

  // `before_each` is awaited before some windows are written, and `before_waiting` is as in Recomputation.
  Task<> save_again(const EndSet& changed, const ClockState& marks, Timestamp through,
                    std::function<Task<>()> before_each, std::function<void()> before_waiting) {
    WindowWriter writer(context_, feeds_, view_, saved_in_, marks.restatements.done);
    writer.spare_frozen_windows();
    if (const EndSet ends = changed.within(whole({.end = through + 1us}, marks)); !ends.empty()) {
      const std::unique_ptr<WindowReader> reader = reader_of(ends.hull(), marks, std::move(before_waiting));
      reader->keep_to(ends);
      for (bool is_first = true;
           const SharedWindowVersion window_version = co_await reader->next_of_any_size();) {
        if (std::exchange(is_first, !reader->has_window_version())) co_await before_each();
        co_await writer.add(window_version, marks.restatements.done);
        note_written(*window_version);
      }
    }
    co_await writer.finish(through);
    co_await void_stale(changed.ranges(), marks, {marks.restatements.done, through});
  }

  // If the clock and every partition were lost whole, so was the cutoff. It was then no later than the
  // retention makes it, nor than a record that is left.
  Task<TimeRange> surely_unexpired(TimeRange ends, const ClockState& marks) const {
    const std::optional<Duration> retention = context_.router.table(view_->table())->options.retention;
    if (!retention || marks.cutoff > kBeginningOfTime || ends.begin > kUsableTime.begin) co_return ends;
    const Timestamp due = std::clamp(context_.partitions.clock(view_->table())->time().latest - *retention,
                                     kUsableTime.begin, kUsableTime.end);
    Recomputation table(context_, view_, {});
    const std::optional<TimeRange> left = co_await table.find_records({kUsableTime.begin, due});
    co_return intersection(
        ends, {.begin = first_whole_end(view_->windows, view_->def->whole_from(left ? left->begin : due))});
  }

  // A loss or a deletion can leave a saved window with no records at all, which no reader then comes across.
  Task<> void_stale(std::span<const TimeRange> changed, const ClockState& marks, SavedWindows next) {
    WindowWriter writer(context_, feeds_, view_, saved_in_, marks.restatements.done);
    writer.spare_frozen_windows();
    SavedReader reader(context_, view_, false);
    for (const TimeRange range : changed) {
      for (TimeRange ends = whole(co_await surely_unexpired(range, marks), marks); !is_empty(ends);) {
        const SavedReader::Stretch stretch = co_await reader.list(saved_in_, ends, next.restated);
        for (const auto& [record, head] : stretch.windows) {
          if (record.restated() < next.restated)
            co_await writer.add_head(
                head_number(next.restated) - 1, record.window_end,
                empty_head({head.window_start, record.window_end}, Status::kRestated, marks));
        }
        ends = intersection(stretch.rest, {.begin = reader.cutoff()});
      }
    }
    co_await writer.finish(next.through);
  }

  // Reports that the windows through `through` have the restatements of `marks`. Where a total may now differ
  // from what its subscribers have read, the clock is first asked to have them read it again.
  Task<> report_followed(Timestamp through, const ClockState& marks) {
    const std::optional<TimeRange> times =
        find_unheard_changes(*context_.catalog.state(), *view_, marks, saved_.restated, computable_from_,
                             input_cutoff(context_, *view_, marks));
    if (times && saved_.through > kBeginningOfTime)
      co_await partition::note_erased_windows(context_.router, view_->table(), {kEndOfTime, kEndOfTime},
                                              *times);
    co_await report({marks.restatements.done, through});
  }

  Task<> report(SavedWindows saved) {
    co_await partition::note_saved(context_.router, view_->table(), saved_in_, saved,
                                   input_cutoff(context_, *view_, latest_marks()), written_);
    saved_ = saved;
  }

  void note_written(const WindowVersion& window_version) {
    const Timestamp end = window_version.result.window.end;
    if (written_) written_ = hull(*written_, {end, end + 1us});
  }

  const Context& context_;
  feed::Client& feeds_;
  Resaving& resaving_;
  SharedView plain_view_;
  SharedView view_;  // The same, showing its states.
  partition::TableId saved_in_;
  SourceHold hold_;
  std::shared_ptr<const Subtotals> subtotals_;
  SavedWindows saved_;
  // input_cutoff() when it had last saved every restatement. Nothing while a node of 0.5.1 may run.
  std::optional<Timestamp> computable_from_;
  std::optional<TimeRange> written_;               // As in RollupMark.
  std::unique_ptr<CollectedChanges> changes_;      // Since those were saved. It may be null.
  TimeRange unconverted_{kEndOfTime, kEndOfTime};  // Windows that end here may be of an earlier release.
  Rewriting wanted_;
  // The restatements through which patches are being folded into the windows `unfolded_`, and have been into
  // all.
  uint32_t folding_ = 0;
  uint32_t folded_ = 0;
  TimeRange unfolded_{kEndOfTime, kEndOfTime};
  Signal wanted_more_{context_.runtime};
  Instant changing_since_;
  std::optional<Instant> batch_due_at_;       // Nothing before the first.
  std::optional<Timestamp> outlived_before_;  // As it last reported.
  Instant repeat_outlived_at_ = Instant::max();
  TaskScope tasks_;
};

Savers::Savers(const Context& context)
    : context_(context), feeds_(context.router), resaving_(context.runtime) {
  tasks_.spawn(keep_running(context.runtime, [this] { return run(); }));
}

Savers::~Savers() = default;

bool Savers::rewrite(partition::TableId saved_in, Rewriting wanted) {
  const auto found = savers_.find(saved_in);
  return found != savers_.end() && found->second->rewrite(wanted);
}

Task<> Savers::run() {
  while (true) co_await context_.catalog.changes().wait_for(follow_catalog() ? kReviewEvery : Duration(1h));
}

bool Savers::follow_catalog() {
  auto before = std::exchange(savers_, {});
  bool are_any = false;
  const std::shared_ptr<const catalog::State> state = context_.catalog.state();
  // Until the upgrade has converted it, the tables lack the columns for rows.
  if (state->layout < kOldestLayout) return false;
  if (std::exchange(catalog_version_, state->version) != state->version)
    left_to_this_node_ = left_to_largest_node(*state, context_.rpc.self());
  for (const auto& [name, table] : state->tables) {
    if (!table->rollup || table->is_restoring) continue;
    are_any = true;
    const SharedView view =
        context_.views.find(ViewId{catalog::find(state->views, table->rollup->view)->plan_id()});
    if (!view || !is_saver(context_, *table, *view, left_to_this_node_)) continue;
    std::unique_ptr<Saver>& saver = savers_[table->id] = std::move(before[table->id]);
    try {
      if (!saver) saver = std::make_unique<Saver>(context_, feeds_, resaving_, view, table->id);
    } catch (const std::exception& thrown) {
      note_bug(context_.runtime, thrown);
      savers_.erase(table->id);
    }
  }
  return are_any;
}

}  // namespace millrace::window
