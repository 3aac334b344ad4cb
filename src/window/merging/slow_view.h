// Publishes one view whose results take long to compute, at its own pace.
#pragma once

#include "window/merging/publisher.h"

namespace millrace::window {

// Each call returns at once, and replaces any of its kind that has yet to begin. Destroy it to stop the work.
class SlowView {
 public:
  SlowView(const Context& context, Board& board, size_t piece_bytes_max);

  void publish_finals(Served view, Holding holding, partition::Marks marks);
  void revise(Served view, Holding holding, Timestamp event_time, bool is_whole);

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
  Task<> try_finals(Served view, Holding holding, partition::Marks marks);
  Task<> try_revisions(Served view, Holding holding, Timestamp event_time, bool is_whole);

  Board& board_;
  Lane finals_;
  Lane revisions_;
};

}  // namespace millrace::window
