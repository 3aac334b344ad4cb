// Everything that keeps a table's records beyond its retention, as one list. See journal/table-of-holds.md.
//
// A record goes in three steps, and each step is the minimum over this list:
//   1. It falls due, when ClockState::expiring_before passes it.
//   2. It vanishes from reads, with its windows, when ClockState::cutoff passes it.
//   3. It leaves the disks, when ClockState::kept_from() passes it.
#pragma once

#include <functional>

#include "partition/clock/record.h"

namespace millrace::partition {

// Subscribers leave no trace in the cluster, so nothing says when all have had a final or a change. They get
// this long, not counting the time in which a partition is missing.
inline constexpr Duration kPublishingTime = 20s;

// However short its hold, a publication gets this long to send a change.
inline constexpr Duration kSendingTimeMin = 1min;

// The value that subscribers have had their time to get, if there is one.
template <class T>
std::optional<T> published_value(const RecentValues<T>& lately) {
  if (lately.empty() || lately.front().second < kPublishingTime) return std::nullopt;
  return lately.front().first;
}

// What one consumer of a table's records needs. It refers to the ClockRecord that it was made from.
struct Hold {
  // What the consumer does with the changes that it has yet to follow.
  enum class Changes : uint8_t {
    kIgnored,
    kSaved,  // Reads must show them, so the cutoff waits.
    kSent,   // Only the disks wait, and only for those from before the cutoff passed.
  };

  // Where the records begin that it needs for the changes of `log` that it lacks, or kEndOfTime.
  Timestamp unfollowed_from(const RestatementLog& log) const;

  std::function<std::string()> name;     // For ClockReading::retention_held_by.
  Timestamp needed_from = kEndOfTime;    // No record from here on falls due.
  Timestamp changing_from = kEndOfTime;  // It may be changing the records from here on, so the cutoff waits.

  Changes changes = Changes::kIgnored;
  uint32_t restated = UINT32_MAX;          // The last restatement that it has followed.
  Duration reach{};                        // To follow a change, it reads this far back from it.
  Timestamp begins_at = kBeginningOfTime;  // It has no use for earlier records.

  // If given, it holds for at most this much longer than those that have none.
  std::optional<Duration> expiry;
  uint32_t publication = 0;  // The one that must stop if the hold expires.
};

using HoldTable = std::vector<Hold>;

// What the holds depend on, besides the clock's record.
struct Outlook {
  Outlook() = default;
  Outlook(const Moment& moment, Timestamp confirmed_time);

  // The records before this are past the retention.
  Timestamp due() const;

  // These are as in Moment. The defaults hold everything.
  Timestamp cluster_time = kBeginningOfTime;
  Timestamp confirmed_time = kBeginningOfTime;
  TableOptions options;
  uint64_t catalog_version = 0;
  bool catalog_is_confirmed = false;
  bool saves_windows = false;
  Timestamp merged_through = kBeginningOfTime;
  Timestamp unchanged_before = kBeginningOfTime;
  std::shared_ptr<const ViewWindows> windows;
};

// A new consumer is added here, and nowhere else. The first hold is the retention itself, which has no name.
HoldTable holds_of(const ClockRecord& record, const Outlook& outlook);

// How far one of the three steps may go, and the hold that says so.
struct Limit {
  // Of holds that need the same records, the first counts.
  void lower(Timestamp time, const Hold& by) {
    if (time < from) *this = {time, &by};
  }

  Timestamp from = kEndOfTime;
  const Hold* hold = nullptr;
};

// The first step's, by the holds that do not expire.
Limit lasting_limit(const HoldTable& holds);
// The first step's. Cutoff has the other two.
Limit due_limit(const HoldTable& holds);

}  // namespace millrace::partition
