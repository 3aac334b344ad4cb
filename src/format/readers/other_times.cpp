#include "format/readers/other_times.h"

#include <algorithm>

#include "format/parse.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

constexpr size_t kDistancesMax = 32;
constexpr uint64_t kRowsFollowed = 64;  // For each of them.

// A bound may be inclusive, as in 02:00:00 to 02:14:59. Gives the round step that `length` is just short of,
// or else `length` itself.
int64_t rounded_step(int64_t length) {
  const int64_t step = (length / kMicrosPerSecond + 1) * kMicrosPerSecond;
  const bool is_round = step % kMicrosPerMinute == 0 || kMicrosPerMinute % step == 0;
  return is_round && step - length <= step / 4 ? step : length;
}

}  // namespace

OtherTimes::Track& OtherTimes::track_of(size_t column) {
  return tracks_.try_emplace(column, ClockChanges(values_.zone)).first->second;
}

// The hour's end counts, since the last interval of its first pass may be said to end there.
bool OtherTimes::is_in_doubt(size_t column, std::string_view text, int64_t micros) {
  const std::optional<ClockChange>& change = track_of(column).changes.near(micros);
  return change && micros >= change->at && micros <= change->at + change->back_by &&
         is_local_time(text, values_);
}

void OtherTimes::note_event_time(size_t column, int64_t event_time, absl::FunctionRef<uint64_t()> series) {
  Track& track = track_of(column);
  if (track.awaited.empty()) return;
  const auto found = track.awaited.find({series(), event_time});
  if (found == track.awaited.end()) return;
  const int64_t step = found->second;
  track.distances.at(step).is_step = true;
  absl::erase_if(track.awaited, [&](const auto& awaited) { return awaited.second == step; });
}

void OtherTimes::note_distance(size_t column, int64_t micros, int64_t event_time,
                               absl::FunctionRef<uint64_t()> series) {
  Track& track = track_of(column);
  const int64_t length = micros - event_time;
  ++track.rows;
  if (track.distances.size() == kDistancesMax && !track.distances.contains(length)) return;
  Distance& distance = track.distances[length];
  if (++distance.rows > kRowsFollowed || distance.is_step || length == 0) return;
  for (const int64_t step : {std::abs(length), rounded_step(std::abs(length))}) {
    for (const int64_t neighbour : {event_time - step, event_time + step})
      track.awaited[{series(), neighbour}] = length;
  }
}

// A few intervals may be cut short, as a meter's last is. Among delays, one may equal the step by chance.
bool OtherTimes::Track::is_bound_at(int64_t distance) const {
  const auto found = distances.find(distance);
  if (found == distances.end()) return false;
  if (distance == 0) return found->second.rows == rows;  // The column repeats the event time.
  uint64_t intervals = 0;
  for (const auto& [length, seen] : distances) intervals += seen.is_step ? seen.rows : 0;
  return found->second.is_step && rows - intervals <= rows / 10;
}

size_t OtherTimes::memory_bytes() const {
  size_t bytes = 0;
  for (const auto& [column, track] : tracks_)
    bytes += track.awaited.capacity() * (sizeof(decltype(track.awaited)::value_type) + 1);
  return bytes;
}

Result<int64_t> OtherTimes::place(size_t column, int64_t micros, int64_t event_time) {
  Track& track = track_of(column);
  const ClockChange change = track.changes.near(micros).value();
  const int64_t earlier = micros - change.back_by;
  // No clock shows the hour's end twice. It means the change only as the bound of an interval within the
  // hour.
  const bool is_end = micros == change.at + change.back_by;
  if (is_end && std::abs(event_time - change.at) > change.back_by) return micros;
  for (const auto [one, other] : {std::pair(earlier, micros), {micros, earlier}}) {
    if (track.is_bound_at(one - event_time) && !track.distances.contains(other - event_time)) return one;
  }
  // It is in doubt only if the column has been as far from the event time as the change is, and never this
  // far.
  const auto has_had = [&](int64_t time) { return track.distances.contains(time - event_time); };
  if (is_end && (!has_had(earlier) || has_had(micros))) return micros;
  return fail(kInvalidDatetime,
              "{} comes twice in {}, and the rows do not show which is meant: write it with its offset{}",
              absl::FormatTime("%Y-%m-%d %H:%M:%E*S", absl::FromUnixMicros(micros), values_.zone),
              zone_name(values_.zone), conventions_.advise("to do without it", "ignore", "FIELD"));
}

}  // namespace millrace::format
