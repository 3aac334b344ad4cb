// A record's timestamps besides its event time can be in the hour that comes twice too. Such a time is placed
// only if it is the other bound of the record's interval: as far from the event time as the rows of a series
// are from each other. A time of receipt is not, since any one record may have been delayed by an hour more.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "format/readers/local_times.h"

namespace millrace::format {

class OtherTimes {
 public:
  OtherTimes(const Options& values, const Conventions& conventions)
      : values_(values), conventions_(conventions) {}

  // Whether `text`, which was parsed as `micros`, may mean an earlier time.
  bool is_in_doubt(size_t column, std::string_view text, int64_t micros);
  // Of a row whose event time is not in doubt. `series` gives a hash.
  void note_event_time(size_t column, int64_t event_time, absl::FunctionRef<uint64_t()> series);
  // Then, if the column's time is not in doubt either.
  void note_distance(size_t column, int64_t micros, int64_t event_time, absl::FunctionRef<uint64_t()> series);
  // For one that is in doubt: the time that is meant, or why that is not known.
  Result<int64_t> place(size_t column, int64_t micros, int64_t event_time);

  size_t memory_bytes() const;

 private:
  struct Distance {
    uint64_t rows = 0;
    bool is_step = false;  // A row that has it is that far from another of its series.
  };

  struct Track {
    ClockChanges changes;
    uint64_t rows = 0;
    std::map<int64_t, Distance> distances;  // The first few.
    // The series and event times that would show a distance to be a step.
    absl::flat_hash_map<std::pair<uint64_t, int64_t>, int64_t> awaited;

    bool is_bound_at(int64_t distance) const;
  };

  Track& track_of(size_t column);

  const Options& values_;
  const Conventions& conventions_;
  std::map<size_t, Track> tracks_;
};

}  // namespace millrace::format
