// The option repeated_hour=in_order: the order of a file's rows says which pass of the repeated hour each is
// in.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "format/readers/local_times.h"
#include "format/readers/repeated_hour.h"

namespace millrace::format {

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
class OrderedTimes {
 public:
  OrderedTimes(const Options& values, const Conventions& conventions)
      : values_(values), conventions_(conventions) {}

  // Takes each row in turn, also one that is invalid for another cause. `line` gives the whole row, `text`
  // its event time, which was parsed as `micros`, and `series` gives a hash. Returns a doubt, to be completed
  // and added, if the time is one of two.
  std::optional<Doubt> observe(uint64_t row, absl::FunctionRef<std::string_view()> line,
                               std::string_view text, int64_t micros, absl::FunctionRef<uint64_t()> series);
  void add_doubt(Doubt doubt);
  std::vector<Doubt> take_doubts() { return std::exchange(doubts_, {}); }
  // Ends the stretch, as the end of the input does.
  void settle();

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
