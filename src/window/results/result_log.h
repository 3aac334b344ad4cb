// A view's latest results. A merger keeps one for its shard of each view that is followed. Combiners keep
// copies of those, and one of the whole, of which subscribers' nodes keep copies in turn.
#pragma once

#include <deque>
#include <map>

#include "window/definition/view.h"
#include "window/results/window_version.h"

namespace millrace::window {

// A result log numbers its provisional window versions as it gets them, so that what a copy lacks is found at
// once, however many windows are open. Each starts at a random number, and so knows another's for foreign.
using Stamp = uint64_t;

// How far a copy has come.
struct Seen {
  ViewId view{};
  Timestamp through;
  uint32_t restated = 0;
  std::optional<Stamp> provisional;  // The last that it got. Nothing if none are wanted.
  int64_t subscribers = 0;           // That depend on the copy.
};

// What a copy lacks.
struct ResultDelta {
  size_t bytes() const;

  ViewId view{};
  // `finals` has every window that has records and ends after `from` and by `through`.
  Timestamp from;
  Timestamp through;
  uint32_t restated = 0;
  std::vector<SharedWindowVersion> finals;
  std::vector<SharedWindowVersion> provisional;
  Timestamp revised_from = kBeginningOfTime;  // Windows that end before this are no longer revised.
  std::optional<Stamp> stamp;                 // Of the last of `provisional`, or a later one.
};

// Should the watermark be far behind, only this many of the newest provisional windows are revised.
inline constexpr size_t kRevisedWindowsMax = 128;

class ResultLog {
 public:
  explicit ResultLog(Timestamp through = kBeginningOfTime, uint32_t restated = 0, Stamp first_stamp = 0)
      : from_(through),
        through_(through),
        restated_(restated),
        first_stamp_(first_stamp),
        last_stamp_(first_stamp) {}

  // It has the finals that end after from() and by through(), as they are after restated() restatements.
  Timestamp from() const { return from_; }
  Timestamp through() const { return through_; }
  uint32_t restated() const { return restated_; }
  Timestamp revised_from() const { return revised_from_; }
  // Null if there is none.
  SharedWindowVersion final_after(Timestamp end) const;
  const std::map<Timestamp, SharedWindowVersion>& provisional() const { return provisional_; }
  size_t memory_bytes() const { return final_bytes_ + provisional_bytes_; }

  // Drops the finals, and goes on from `through`. Only a new restatement can take it back.
  void skip_to(Timestamp through, uint32_t restated);
  // No window between through() and this one has records. A window version that is already passed is ignored.
  void add_final(SharedWindowVersion window_version, Instant now);
  // No window between through() and `through` has records.
  void advance(Timestamp through);
  void revise(SharedWindowVersion window_version);
  void stop_revising_before(Timestamp end);
  void drop_provisional();
  void drop_finals_through(Timestamp end);
  // Drops finals that were added by `added_by`, oldest first, while they take more than `bytes_max`. The
  // newest stays.
  void trim(Instant added_by, size_t bytes_max = 0);

  Seen seen(ViewId view, bool wants_provisional) const;
  // The finals that a copy lacks, as far as `bytes_max` goes but at least one.
  ResultDelta finals_for(const Seen& seen, size_t bytes_max) const;
  // Adds the provisional windows that it lacks, if those were all its finals.
  void add_revisions(const Seen& seen, ResultDelta& news, size_t bytes_max) const;
  void apply(ResultDelta news, Instant now);

 private:
  struct Final {
    SharedWindowVersion window_version;
    Instant added;
    size_t bytes;
  };

  void drop_oldest_final();
  void drop_provisional_before(Timestamp end);

  Timestamp from_;
  Timestamp through_;
  uint32_t restated_;
  Timestamp revised_from_ = kBeginningOfTime;
  std::deque<Final> finals_;
  size_t final_bytes_ = 0;
  std::map<Timestamp, SharedWindowVersion> provisional_;  // By end.
  size_t provisional_bytes_ = 0;
  std::map<Timestamp, Stamp> stamps_;  // Of those.
  Stamp first_stamp_;
  Stamp last_stamp_;
  Stamp copied_through_ = 0;  // If it is a copy, its source's.
};

// Whether a copy would be any further for it.
bool is_new(const ResultDelta& news, Timestamp through, uint32_t restated);

}  // namespace millrace::window
