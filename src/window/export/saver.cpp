#include "window/export/saver.h"

#include <spdlog/spdlog.h>

#include "partition/host/shard_group.h"
#include "window/definition/marks.h"
#include "window/export/writer.h"
#include "window/read/reader.h"

namespace millrace::window {
namespace {

using partition::ClockState;
using partition::SavedWindows;

constexpr Duration kReviewEvery = 500ms;
constexpr Duration kRetryDelayMax = 5min;
// A long history is reported bit by bit, so that a failure does not undo it.
constexpr Duration kReportEvery = 10s;

bool is_saver(const Context& context, const partition::TableDef& saved_in, const View& view) {
  const size_t shards = context.router.table(view.table())->shards.size();
  const auto group =
      shards > 0 ? context.partitions.shard_group(view.table(), saved_in.id % shards) : nullptr;
  return group && group->leading_in();
}

}  // namespace

class Savers::Saver {
 public:
  Saver(const Context& context, feed::Client& feeds, SharedView view, partition::TableId saved_in)
      : context_(context), feeds_(feeds), view_(std::move(view)), saved_in_(saved_in) {
    tasks_.spawn(run());
  }

 private:
  Task<> run() {
    for (Duration pause = kReviewEvery;;) {
      co_await sleep(context_.runtime, jittered(context_.runtime, pause));
      try {
        co_await catch_up();
        const std::optional<Duration> retention = context_.router.table(view_->table())->options.retention;
        pause = retention ? std::clamp<Duration>(*retention / 20, kReviewEvery, kReportEvery) : kReportEvery;
      } catch (const Error& error) {
        ++context_.runtime.metrics()["window_saves_failed_total"];
        spdlog::warn("view {} cannot save its windows for now: {}", view_->def->name, error.message());
        pause = error.is(sqlstate::kUnavailable) ? 1s : std::min(2 * pause, kRetryDelayMax);
      }
    }
  }

  Task<> catch_up() {
    const ClockState marks = context_.partitions.clock(view_->table())->reading().marks;
    const partition::RollupMark* mark = marks.rollups.of_view(view_->def->plan_id());
    if (mark == nullptr || mark->saved_in != saved_in_) co_return;
    if (mark->saved < saved_) co_await report(saved_);  // The clock may have lost it.
    saved_ = std::max(saved_, mark->saved);
    if (saved_.restated > marks.restatements_done()) co_return;
    if (saved_.restated < marks.restatements_done()) co_await save_restated(marks);
    while (saved_.through < marks.seal()) co_await save_newer(marks);
    co_await report_outlived(marks);
  }

  // It is repeated now and then, since that clock too may lose it.
  Task<> report_outlived(const ClockState& marks) {
    const Timestamp before = first_whole_end(view_->windows, marks.cutoff);
    if (before == outlived_before_ && context_.runtime.now() < repeat_outlived_at_) co_return;
    co_await partition::note_outlived(context_.router, saved_in_, before);
    outlived_before_ = before;
    repeat_outlived_at_ = context_.runtime.now() + kRetryDelayMax;
  }

  // Of the windows that have all their records.
  TimeRange whole(TimeRange ends, const ClockState& marks) const {
    const Timestamp from = first_whole_end(view_->windows, marks.cutoff);
    return view_->windows.trimmed(intersection(intersection(ends, kUsableTime), {.begin = from}));
  }

  std::unique_ptr<WindowReader> reader_of(TimeRange ends, const ClockState& marks) const {
    auto reader = std::make_unique<WindowReader>(context_, view_, ReadRequest{view_->def, ends});
    reader->require(marks.seal(), marks.restatements_done());
    return reader;
  }

  Task<> save_newer(const ClockState& marks) {
    SavedWindows next{saved_.restated, marks.seal()};
    if (const TimeRange ends = whole({saved_.through + 1us, next.through + 1us}, marks); !is_empty(ends)) {
      WindowWriter writer(context_, feeds_, view_, saved_in_, head_revision(next.restated));
      const std::unique_ptr<WindowReader> reader = reader_of(ends, marks);
      const Instant report_at = context_.runtime.now() + kReportEvery;
      while (const SharedWindowVersion window_version = co_await reader->next_window_version()) {
        co_await writer.add(window_version, marks);
        if (context_.runtime.now() < report_at || reader->has_window_version()) continue;
        next.through = window_version->result.window.end;
        break;
      }
      co_await writer.finish(next.through);
    }
    co_await report(next);
  }

  Task<> save_restated(const ClockState& marks) {
    SavedWindows next{marks.restatements_done(), saved_.through};
    std::vector<partition::Change> changed_ends;
    for (const partition::Change& change : marks.restatements.changes.after(saved_.restated))
      changed_ends.push_back({{change.times.begin + 1us, ends_after_record(change.times.end - 1us)}});
    bool after_loss = false;
    for (const partition::Loss& loss : marks.restatements.losses_after(saved_.restated)) {
      if (loss.number > next.restated) break;
      // It may have opened windows again.
      after_loss = true;
      next.through = std::min(next.through, loss.watermark);
      changed_ends.push_back({{.begin = loss.watermark + 1us}});
    }
    partition::coalesce(changed_ends);
    std::vector<TimeRange> changed;
    std::ranges::transform(changed_ends, std::back_inserter(changed), &partition::Change::times);

    WindowWriter writer(context_, feeds_, view_, saved_in_, head_revision(next.restated));
    for (const TimeRange range : changed) {
      const TimeRange ends = whole(intersection(range, {.end = next.through + 1us}), marks);
      if (is_empty(ends)) continue;
      const std::unique_ptr<WindowReader> reader = reader_of(ends, marks);
      while (const SharedWindowVersion window_version = co_await reader->next_window_version())
        co_await writer.add(window_version, marks);
    }
    co_await writer.finish(next.through);
    if (after_loss) co_await void_stale(changed, marks, next);
    co_await report(next);
  }

  Timestamp ends_after_record(Timestamp time) const {
    return view_->windows.last_starting_by(std::min(time, kUsableTime.end)).end + 1us;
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
    co_return intersection(ends, {.begin = first_whole_end(view_->windows, left ? left->begin : due)});
  }

  // A loss can leave a saved window with no records at all, which no reader then comes across.
  Task<> void_stale(std::span<const TimeRange> changed, const ClockState& marks, SavedWindows next) {
    WindowWriter writer(context_, feeds_, view_, saved_in_, head_revision(next.restated) - 1);
    SavedReader reader(context_, view_, false);
    for (const TimeRange range : changed) {
      for (TimeRange ends = whole(co_await surely_unexpired(range, marks), marks); !is_empty(ends);) {
        const SavedReader::Stretch stretch = co_await reader.take(saved_in_, ends);
        for (const WindowVersion& window_version : stretch.window_versions) {
          if (window_version.basis.restated < next.restated)
            co_await writer.add(std::make_shared<WindowVersion>(
                                    WindowResult{window_version.result.window, Status::kRestated}),
                                marks);
        }
        ends = intersection(stretch.rest, {.begin = reader.cutoff()});
      }
    }
    co_await writer.finish(next.through);
  }

  Task<> report(SavedWindows saved) {
    co_await partition::note_saved(context_.router, view_->table(), saved_in_, saved);
    saved_ = saved;
  }

  const Context& context_;
  feed::Client& feeds_;
  SharedView view_;
  partition::TableId saved_in_;
  SavedWindows saved_;
  Timestamp outlived_before_ = kBeginningOfTime;
  Instant repeat_outlived_at_ = Instant::max();
  TaskScope tasks_;
};

Savers::Savers(const Context& context) : context_(context), feeds_(context.router) { tasks_.spawn(run()); }

Savers::~Savers() = default;

Task<> Savers::run() {
  while (true) co_await context_.catalog.changes().wait_for(follow_catalog() ? kReviewEvery : Duration(1h));
}

bool Savers::follow_catalog() {
  auto before = std::exchange(savers_, {});
  bool are_any = false;
  const std::shared_ptr<const catalog::State> state = context_.catalog.state();
  for (const auto& [name, table] : state->tables) {
    if (!table->rollup) continue;
    are_any = true;
    const SharedView view =
        context_.views.find(ViewId{catalog::find(state->views, table->rollup->view)->plan_id()});
    if (!view || !is_saver(context_, *table, *view)) continue;
    std::unique_ptr<Saver>& saver = savers_[table->id] = std::move(before[table->id]);
    if (!saver) saver = std::make_unique<Saver>(context_, feeds_, view, table->id);
  }
  return are_any;
}

}  // namespace millrace::window
