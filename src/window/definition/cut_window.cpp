#include "window/definition/cut_window.h"

#include <fmt/format.h>

#include "format/print.h"
#include "window/definition/end_set.h"

namespace millrace::window {

std::string warning_of_cut_window(std::string_view view, const Windows& windows, Timestamp input_cutoff,
                                  const partition::ClockReading& clock, std::optional<Duration> retention) {
  if (input_cutoff <= kUsableTime.begin) return "";
  const Timestamp reached = std::max({input_cutoff, clock.marks.watermark.value_or(kBeginningOfTime),
                                      retention ? clock.time.earliest - *retention : kBeginningOfTime});
  if (windows.first_ending_after(reached).begin >= input_cutoff) return "";
  const TimeRange first = windows.spec().shown(windows.first_starting_from(input_cutoff));
  return fmt::format(
      "view \"{}\" cannot show its current window, since retention has already removed records of it; its "
      "first "
      "whole window is from {} to {}",
      view, format::to_rfc3339(micros(first.begin)), format::to_rfc3339(micros(first.end)));
}

}  // namespace millrace::window
