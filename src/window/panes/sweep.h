// Assembles a run of one view's windows.
#pragma once

#include "window/panes/assembler.h"

namespace millrace::window {

// The first or the last window that ends in `ends` and has records in `panes`.
std::optional<TimeRange> first_with_records(const Panes& panes, const Windows& windows, TimeRange ends);
std::optional<TimeRange> last_with_records(const Panes& panes, const Windows& windows, TimeRange ends);

// Some windows from one end of a range.
struct Chunk {
  // In the order asked for. Windows without records are left out, but a result may have no rows.
  std::vector<WindowResult> results;
  TimeRange rest;  // The ends that are left.
};

// What is left of `ends`, when `some` is at the end that is read first and `rest` is what is left of that.
inline TimeRange left_of(TimeRange ends, TimeRange some, TimeRange rest, bool descending) {
  if (descending) return {ends.begin, is_empty(rest) ? some.begin : rest.end};
  return {is_empty(rest) ? some.end : rest.begin, ends.end};
}

struct SweepRequest {
  TimeRange ends;
  bool descending = false;
  uint32_t windows_max = 1;
  Timestamp sealed_through;  // Windows that end by this are final.
  Status otherwise = Status::kProvisional;
};

// As Sweeper::sweep(), for a reader that will not come back. A set may serve hundreds of views that each take
// a few of its classes, and this adds up only those.
Chunk sweep_once(const Panes& panes, const SharedBinding& binding, const SweepRequest& request);

// Use it on one thread at a time, with the panes of one store.
class Sweeper {
 public:
  Sweeper(const PaneSet& set, SharedBinding binding)
      : binding_(std::move(binding)), slider_(set, binding_->states) {}

  // Takes fewer windows the more groups there are, so that it stays short.
  Chunk sweep(const Panes& panes, const SweepRequest& request);
  // Only of these windows, which ascend.
  std::vector<WindowResult> assemble(const Panes& panes, std::span<const TimeRange> windows,
                                     const SweepRequest& request);

 private:
  SharedBinding binding_;
  Slider slider_;
  Assembler assembler_;
};

}  // namespace millrace::window
