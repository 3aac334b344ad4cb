// When clocks go back, an hour of local time comes twice. If both were read as one, the second reading would
// be lost as a duplicate or a conflict of the first.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "base/error.h"
#include "base/time.h"
#include "format/readers/conventions.h"
#include "format/readers/repeated_hour.h"

namespace millrace::format {

// Whether a valid timestamp has a time of day, and names no zone but that of `values`.
bool is_local_time(std::string_view text, const Options& values);

// The refusal of an event time that has no offset, and for which nobody has said where it is. Taking it for
// UTC would shift local times, and make the second pass of a repeated hour look like a resend of the first.
struct MissingZone : Error {
  explicit MissingZone(std::string_view time);
  explicit MissingZone(Error reworded) : Error(std::move(reworded)) {}
};

// These throw at a local time that the zone has twice or never, for values that have no neighbours to place
// them.
void refuse_unclear_time(absl::Time wall, const absl::TimeZone& zone);
void refuse_unclear_time(std::string_view text, Options values);
// Only if the text names a zone, and that is not the input's.
void refuse_unclear_time_of_other_zone(std::string_view text, const Options& values,
                                       const Conventions& conventions);

// The earliest instant that a local time may mean. Any other timestamp is parsed as usual.
int64_t parse_earliest(std::string_view text, Options values);

// In microseconds.
struct ClockChange {
  int64_t at;
  int64_t back_by;  // Negative if the clocks went forward.
};

// Quick while it is asked about one day.
class ClockChanges {
 public:
  explicit ClockChanges(absl::TimeZone zone) : zone_(zone) {}

  // Within about two days.
  const std::optional<ClockChange>& near(int64_t micros);

 private:
  absl::TimeZone zone_;
  std::optional<int64_t> day_;
  std::optional<ClockChange> change_;
};

// A time of a valid row that is one of two.
struct Doubt {
  uint64_t row = 0;
  uint64_t column = 0;
  uint64_t line = 0;
  uint64_t series = 0;
  uint64_t stretch = 0;  // The number of the stretch of input that will tell.
  std::string raw;       // If invalid rows are kept.
};

// Places the event times of one input. It is cut into stretches, each of which ends once no later row can
// tell more about its rows in an hour that comes twice.
class LocalTimes {
 public:
  // `now` is as in ReadOptions.
  LocalTimes(const Options& values, const Conventions& conventions, std::function<Timestamp()> now)
      : values_(values), conventions_(conventions), now_(std::move(now)) {}

  // Throws if the clocks skipped the time. One that `may_be_end` of an interval can be the time at which they
  // went forward, which is one instant by either offset. `text` was parsed as `micros`, here and below.
  void check_exists(std::string_view text, int64_t micros, bool may_be_end);
  // Takes each row in turn, also one that is invalid for another cause. `series` gives a hash,
  // and `line` is the whole row. Returns a doubt, to be completed and added, if the time is one of two.
  std::optional<Doubt> observe(uint64_t row, std::string_view line, std::string_view text, int64_t micros,
                               absl::FunctionRef<uint64_t()> series);
  void add_doubt(Doubt doubt);
  std::vector<Doubt> take_doubts() { return std::exchange(doubts_, {}); }
  // Ends the stretch, as the end of the input does.
  void settle();

  // When the clocks go back in the stretch that has not ended.
  std::optional<int64_t> awaited_change() const {
    return open_ ? std::optional(open_->change.at) : std::nullopt;
  }
  uint64_t settled_stretches() const { return forgotten_ + settled_.size(); }
  // The time that is meant, or why that is not known. Doubts must come in order, and be settled.
  Result<int64_t> place(const Doubt& doubt, int64_t micros);
  // No doubt of the stretches before this one is left to place.
  void forget_before(uint64_t stretch);

  size_t memory_bytes() const {
    return settled_bytes_ + past_.capacity() * (sizeof(uint64_t) + 1) +
           (open_ ? open_->rows.memory_bytes() : 0);
  }

 private:
  struct Stretch {
    ClockChange change;
    RepeatedHour rows;
    bool has_doubts = false;
  };

  void note_side(ClockChange change, int64_t micros, absl::FunctionRef<uint64_t()> series);

  const Options& values_;
  const Conventions& conventions_;
  std::function<Timestamp()> now_;
  ClockChanges changes_{values_.zone};
  std::optional<Stretch> open_;
  std::deque<Stretch> settled_;  // Only those with doubts count.
  uint64_t forgotten_ = 0;
  size_t settled_bytes_ = 0;
  RepeatedHour::Habits habits_;
  // The series, each hashed with a change, that were last seen soon after its hour. One that then enters it
  // runs backwards.
  absl::flat_hash_set<uint64_t> past_;
  std::vector<Doubt> doubts_;
};

}  // namespace millrace::format
