// The warning for a view that came after retention had cut into its current window.
#pragma once

#include <optional>
#include <string>

#include "partition/clock/reading.h"
#include "window/definition/spec.h"

namespace millrace::window {

// Empty unless a window that is still open, and not wholly past the table's `retention`, starts before
// `input_cutoff`. Such a view shows nothing of that window, though records keep coming for it.
std::string warning_of_cut_window(std::string_view view, const Windows& windows, Timestamp input_cutoff,
                                  const partition::ClockReading& clock, std::optional<Duration> retention);

}  // namespace millrace::window
