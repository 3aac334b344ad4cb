// Has a leader read each slice of a table's history once for all who want it, whichever nodes they are on.
//
// Readers pull a stretch of time, work on it, and pull the next. The queue goes through time in *steps*. Each
// is one scan for all the pulls that cover its slice, and ends where the first of their readers stops to
// work. A longer pull is put together from several steps.
//
// Readers that have shared a step are a *convoy*. A pull waits for the rest of its convoy to come back, and
// for readers just behind it to catch up, for at most its own patience. One without patience waits for
// nobody, and shares a scan only with others like it that are waiting anyway.
//
// While the past keeps changing, as in a load of history, a convoy rests between its steps. What it reads is
// soon outdated then, and the load needs the processors.
#pragma once

#include <list>

#include "window/source/pane_source.h"

namespace millrace::window {

class ReadQueue {
 public:
  using Known = KnownSet;
  // Answers any pull. That takes one scan for all the sets of a reader's.
  using Source = std::function<Task<PullPanes::Reply>(PullPanes, std::vector<Known>)>;

  ReadQueue(const Context& context, Source source) : context_(context), source_(std::move(source)) {}

  // As the source, to which it passes a pull that can share nothing.
  Task<PullPanes::Reply> answer(PullPanes request, std::vector<Known> sets);

 private:
  struct Convoy {
    Instant awaited_until;  // For those of its readers that are away. Each that comes back renews it.
    Duration absence_max{};
    Instant rested_at;
  };

  // Where a reader is about to read, and how much at a time.
  struct Place {
    Timestamp at;
    Duration span{};
    std::shared_ptr<Convoy> convoy;
  };

  struct Waiting;
  using SharedWaiting = std::shared_ptr<Waiting>;

  struct Step {
    TimeRange slice;
    std::vector<SharedWaiting> pulls;  // The first leads. There are none once it has ended.
    TaskScope task;
  };

  // One table's queue.
  struct Line {
    std::list<SharedWaiting> pulls;
    std::map<uint64_t, Place> away;  // By reader.
    std::list<Step> steps;
    std::optional<uint32_t> restated;  // As of the last step.
    Instant changes_until;             // The table's past counts as changing.
  };

  void enter(Line& line, Waiting& pull);
  void review_within(Duration delay);
  void review();
  bool start_step(Line& line);
  bool is_held(const Line& line, const Waiting& pull, std::span<const SharedWaiting> earlier) const;
  Task<> run(Line& line, Step& step);
  Task<> take(Step& step, const PullPanes::Reply& reply, std::span<const std::vector<size_t>> places);

  const Context& context_;
  Source source_;
  std::map<partition::TableId, Line> lines_;
  Instant review_at_ = Instant::max();
  Timer timer_;
};

}  // namespace millrace::window
