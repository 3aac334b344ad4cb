// Takes one subscriber through a run of closed windows, in turn with the node's other subscribers.
#pragma once

#include "window/subscribe/channel.h"
#include "window/subscribe/outbox.h"

namespace millrace::window {

struct HistoryWalk {
  // False if it gave up its turn early, because the subscriber stalled or others wait. It can then be run
  // again, and goes on from `after`.
  Task<bool> run(Runtime& runtime, Channel& channel, Outbox& outbox);

  Timestamp after;
  Timestamp through;
  History::Terms terms;
  Backlog::Lane lane = Backlog::Lane::kFinals;
  // Is given each window that has records.
  std::function<Task<>(SharedWindowVersion)> send;
  // Is given the last of each run of windows that retention has cut into.
  std::function<Task<>(TimeRange window)> on_retired;
  // If set, it is given the ends between those.
  std::function<Task<>(TimeRange ends)> on_passed;
  // Whether the subscriber has something more urgent to do.
  std::function<bool()> is_overtaken = [] { return false; };
};

}  // namespace millrace::window
