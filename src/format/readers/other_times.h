// A record's timestamps besides its event time, such as the end of its interval, can be in the hour that
// comes twice too. Such a time is placed by how far that column is from the event time in the input's other
// rows.
#pragma once

#include <map>

#include "format/readers/local_times.h"

namespace millrace::format {

class OtherTimes {
 public:
  OtherTimes(const Options& values, const Conventions& conventions)
      : values_(values), conventions_(conventions) {}

  // Whether `text`, which was parsed as `micros`, may mean an earlier time.
  bool is_in_doubt(size_t column, std::string_view text, int64_t micros);
  // Of a row in which neither time is in doubt.
  void note_distance(size_t column, int64_t micros, int64_t event_time);
  // For one that is in doubt: the time that is meant, or why that is not known.
  Result<int64_t> place(size_t column, int64_t micros, int64_t event_time);

 private:
  struct Track {
    ClockChanges changes;
    int64_t least = INT64_MAX;
    int64_t most = INT64_MIN;
  };

  Track& track_of(size_t column);

  const Options& values_;
  const Conventions& conventions_;
  std::map<size_t, Track> tracks_;
};

}  // namespace millrace::format
