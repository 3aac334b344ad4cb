// Times without an offset. When clocks go back, an hour of them comes twice, and when they go forward, an
// hour never comes. Such a time is refused unless its load says what it means.
#pragma once

#include "base/error.h"
#include "base/time.h"
#include "column/type.h"
#include "format/readers/conventions.h"

namespace millrace::format {

// Whether a valid timestamp has a time of day, and names no zone but that of `values`.
bool is_local_time(std::string_view text, const Options& values);

// The refusal of a record's time that has no offset, and for which nobody has said where it is. Taking it for
// UTC would shift local times, and make the second pass of a repeated hour look like a resend of the first.
struct MissingZone : Error {
  explicit MissingZone(std::string_view time);
  explicit MissingZone(Error reworded) : Error(std::move(reworded)) {}

  // The other way round: for a field of instants that fills a column without a zone.
  static MissingZone for_instants(std::string_view field, std::string_view column_type);
};

// Whether a stream table's timestamptz column is refused so. Until an upgrade is finalized, the others are
// read in UTC, as the nodes of the previous release read them.
bool needs_stated_zone(bool is_event_time);

// These throw at a local time that the zone has twice or never.
void refuse_unclear_time(absl::Time wall, const absl::TimeZone& zone);
void refuse_unclear_time(std::string_view text, Options values);
// Parses a timestamp, and refuses as those do. But one that comes twice is in `pass`, if that is the first or
// the second.
int64_t parse_in_pass(std::string_view text, const Options& values, HourPass pass);

// The earliest instant that a local time may mean. Any other timestamp is parsed as usual.
int64_t parse_earliest(std::string_view text, Options values);

// A load never rounds a time into the next second, which may be that of another window or record. If `text`
// would be, this gives it without the digits beyond microseconds.
std::optional<std::string> kept_in_its_second(std::string_view text, Type type, EpochUnit epoch);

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

// Places each local time of a load by its own text and the load's options.
class LocalTimes {
 public:
  LocalTimes(const Options& values, const Conventions& conventions, bool is_copy)
      : values_(values), conventions_(conventions), is_copy_(is_copy) {}

  // The instant that is meant by `text`, which was parsed as `micros`. Throws if the clocks skipped it, or if
  // it comes twice and no pass is stated. Under kInOrder it gives the second pass, which OrderedTimes may
  // change. One that `may_be_end` of an interval can be the time at which the clocks went forward, which is
  // one instant by either offset.
  int64_t place(std::string_view text, int64_t micros, bool may_be_end);

 private:
  int64_t place_unclear(std::string_view text) const;
  std::string remedies(const absl::TimeZone& zone) const;

  const Options& values_;
  const Conventions& conventions_;
  bool is_copy_;
  ClockChanges changes_{values_.zone};
};

}  // namespace millrace::format
