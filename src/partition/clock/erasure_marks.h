// What the clock of a roll-up's saved windows knows of erasures. See journal/erasures-hold-saved-windows.md.
//
// An erasure blanks rows in saved windows. Its followers, which are the roll-ups on those windows and the
// publications that show them, must read the windows to pass it on. So no window expires while an erasure is
// under way, or while a follower lacks one. Lest a stream of erasures keep the windows for good, new ones
// wait while the followers catch up.
#pragma once

#include <map>

#include "base/time.h"

namespace millrace::partition {

// Restatements are numbered by the clock of the records here.
struct ErasureMarks {
  // The follower that stands for all the roll-ups. Any other is a publication's id.
  static constexpr uint32_t kRollups = 0;
  static constexpr Timestamp kAbandoned = kBeginningOfTime;
  // A follower that has not advanced for this long is no longer waited for by erasures.
  static constexpr Duration kPauseMax = 5min;

  struct Follower {
    uint32_t restated = 0;
    // Both are only set while due windows wait: since when they have for this one, and when it last advanced.
    std::optional<Timestamp> awaited_since;
    std::optional<Timestamp> advanced_at;
    uint32_t overtaken_through = 0;  // Windows have outlived its hold while it lacked this restatement.

    bool operator==(const Follower&) const = default;
  };

  bool is_behind(const Follower& follower) const { return follower.restated < last; }
  // Whether due windows would soon go if no further erasure began.
  bool is_catching_up(Timestamp now) const;
  // The calls that may have blanked rows, and have ended without a restatement.
  std::vector<uint64_t> abandoned() const;
  void review(bool windows_wait, Timestamp now);
  void note_expiry();

  bool operator==(const ErasureMarks&) const = default;

  std::map<uint64_t, Timestamp> calls;  // When each is taken for abandoned, by the cluster's time.
  uint32_t last = 0;                    // The restatement that has all the calls that have ended.
  std::map<uint32_t, Follower> followers{{kRollups, {}}};
};

}  // namespace millrace::partition
