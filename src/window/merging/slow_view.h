// Publishes one view whose results take long to compute, at its own pace.
#pragma once

#include "window/merging/publisher.h"

namespace millrace::window {

// Each call returns at once, and replaces any of its kind that has yet to begin. Destroy it to stop the work.
class SlowView {
 public:
  SlowView(const Context& context, ResultLogSet& log_set, size_t piece_bytes_max);

  void publish_finals(Served view, PaneSnapshot holding, partition::ClockState marks);
  void revise(Served view, PaneSnapshot holding, Timestamp event_time, bool is_whole);

  size_t memory_bytes() const {
    return finals_.publisher.memory_bytes() + revisions_.publisher.memory_bytes();
  }

 private:
  struct Lane {
    Publisher publisher;
    std::optional<Task<>> next;
    TaskScope running;
  };

  static void enqueue(Lane& lane, Task<> work);
  static Task<> run(Lane& lane);
  Task<> try_finals(Served view, PaneSnapshot holding, partition::ClockState marks);
  Task<> try_revisions(Served view, PaneSnapshot holding, Timestamp event_time, bool is_whole);

  Runtime& runtime_;
  ResultLogSet& log_set_;
  Lane finals_;
  Lane revisions_;
};

}  // namespace millrace::window
