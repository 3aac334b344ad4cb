// Regroups a scan's records into full batches that each lie within one step of time.
//
// Every pane set pays for each batch, and again for each pane that the batch reaches. Stragglers come a few
// from each partition and slice, so with many sets it is cheaper to copy them together once.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/time.h"
#include "column/builder.h"

namespace millrace::window {

class Pool {
 public:
  // `extent` covers the batch's times.
  using Sink = std::function<void(Batch batch, TimeRange extent)>;

  // The event time is a batch's column `time_at`.
  Pool(Duration step, size_t time_at, size_t set_count);

  // Gives `sink` the batches that are ready, which may be this one.
  void add(Batch batch, TimeRange extent, const Sink& sink);
  // Gives `sink` one of the batches that are not full. False if there is none.
  bool drain_one(const Sink& sink);
  size_t memory_bytes() const;

 private:
  using Builders = std::map<Timestamp, BatchBuilder>;  // By the step's start.

  void append(Timestamp start, const Batch& batch, std::optional<RowSpan> rows, const Sink& sink);
  void release_all_as_one(const Sink& sink);
  void release(Builders::iterator builder, const Sink& sink);

  Duration step_;
  size_t time_at_;
  size_t full_rows_;
  Builders builders_;
  size_t rows_ = 0;
};

}  // namespace millrace::window
