// Chooses where a reader gets a view's next windows.
#pragma once

#include "partition/clock/reading.h"
#include "window/definition/end_set.h"

namespace millrace::window {

// What is known of where the windows are. Each range is of their ends.
struct Sources {
  TimeRange whole;                           // These have all their records.
  TimeRange saved{kEndOfTime, kEndOfTime};   // A roll-up has these, and they go on until `whole` at least.
  EndSet outdated;                           // Late records have changed these since they were saved.
  TimeRange unheld{kEndOfTime, kEndOfTime};  // The mergers have said that they lack these.
  bool prefers_saved = false;                // To the mergers.
};

enum class Source : uint8_t { kMergers, kSaved, kRecords };

struct SourceChoice {
  Source source;
  TimeRange ends;

  bool operator==(const SourceChoice&) const = default;
};

// The cheapest right source for the first of `ends`, and as many of them as it would be chosen for. That
// window must be whole or saved. One that has lost records is read as it was saved, even if it is outdated.
SourceChoice choose_source(const Sources& sources, TimeRange ends, bool descending);

// Whether a loss may have outdated any saved window that has records.
bool lacks_loss(const partition::SavedWindows& saved, const partition::ClockState& marks);

}  // namespace millrace::window
