#include "format/readers/other_times.h"

#include <algorithm>

#include "format/parse.h"
#include "format/scan.h"

namespace millrace::format {

OtherTimes::Track& OtherTimes::track_of(size_t column) {
  return tracks_.try_emplace(column, ClockChanges(values_.zone)).first->second;
}

// The hour's end counts, since the last interval of its first pass may be said to end there.
bool OtherTimes::is_in_doubt(size_t column, std::string_view text, int64_t micros) {
  const std::optional<ClockChange>& change = track_of(column).changes.near(micros);
  return change && micros >= change->at && micros <= change->at + change->back_by &&
         is_local_time(text, values_);
}

void OtherTimes::note_distance(size_t column, int64_t micros, int64_t event_time) {
  Track& track = track_of(column);
  track.least = std::min(track.least, micros - event_time);
  track.most = std::max(track.most, micros - event_time);
}

Result<int64_t> OtherTimes::place(size_t column, int64_t micros, int64_t event_time) {
  Track& track = track_of(column);
  const ClockChange change = track.changes.near(micros).value();
  const int64_t slack = change.back_by / 4;
  const auto fits = [&](int64_t time) {
    return time - event_time + slack >= track.least && time - event_time - slack <= track.most;
  };
  const int64_t earlier = micros - change.back_by;
  // No clock shows the hour's end twice. It means the change only as the bound of an interval within the
  // hour.
  const bool is_end = micros == change.at + change.back_by;
  if (is_end && std::abs(event_time - change.at) > change.back_by) return micros;
  if (fits(earlier) != fits(micros)) return fits(earlier) ? earlier : micros;
  if (is_end) return micros;
  return fail(
      kInvalidDatetime,
      "{} comes twice in {}, and its distance from the event time does not show which is meant: write it "
      "with its offset{}",
      absl::FormatTime("%Y-%m-%d %H:%M:%E*S", absl::FromUnixMicros(micros), values_.zone),
      zone_name(values_.zone), conventions_.advise("to do without it", "ignore", "FIELD"));
}

}  // namespace millrace::format
