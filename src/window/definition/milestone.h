// When each node has done its part for a final. `bench/phases.py` makes a table of these lines.
#pragma once

#include "base/time.h"

namespace millrace::window {

// Logs that this node has done `step`, which took `took`, for event time before `through`. It does nothing
// unless MILLRACE_LOG has `finals=debug`, since a busy node would log hundreds of lines a second.
void log_milestone(std::string_view step, Timestamp through, Duration took = {});

// The latest time that any of a pull's sets asks for.
std::optional<Timestamp> end_of(const auto& sets) {
  std::optional<Timestamp> end;
  for (const auto& set : sets) {
    if (!is_empty(set.range)) end = std::max(end.value_or(set.range.end), set.range.end);
  }
  return end;
}

}  // namespace millrace::window
