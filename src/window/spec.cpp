#include "window/spec.h"

#include "base/error.h"
#include "format/options.h"

namespace millrace::window {

Windows::Windows(WindowSpec spec) : spec_(std::move(spec)) {
  if (spec_.size <= 0us || spec_.slide <= 0us) {
    throw Error(sqlstate::kInvalidParameter, "a window's size and slide must be positive");
  }
  if (std::max(spec_.size, spec_.slide) > WindowSpec::kSizeMax) {
    throw Error(sqlstate::kInvalidParameter, "a window's size and slide are limited to {} days",
                WindowSpec::kSizeMax / 24h);
  }
  if (spec_.size / spec_.slide > WindowSpec::kOverlapMax) {
    throw Error(sqlstate::kInvalidParameter, "a window's size is limited to {} times its slide",
                WindowSpec::kOverlapMax);
  }
  if (spec_.zone.empty()) return;
  if (spec_.size != spec_.slide) throw Error(sqlstate::kInvalidParameter, "only TUMBLE takes a time zone");
  zone_ = format::find_zone(spec_.zone);
}

TimeRange Windows::last_starting_by(Timestamp time) const {
  const Timestamp start = start_by(time);
  return {start, spec_.zone.empty() ? start + spec_.size : start_after(start)};
}

TimeRange Windows::first_starting_from(Timestamp time) const {
  return last_starting_by(start_after(time - 1us));
}

TimeRange Windows::first_ending_after(Timestamp time) const {
  return spec_.zone.empty() ? first_starting_from(time - spec_.size + 1us) : last_starting_by(time);
}

TimeRange Windows::last_ending_by(Timestamp time) const {
  return last_starting_by(spec_.zone.empty() ? time - spec_.size : start_by(time) - 1us);
}

TimeRange Windows::between_edges(Timestamp time) const {
  return {std::max(start_by(time), last_ending_by(time).end),
          std::min(start_after(time), first_ending_after(time).end)};
}

Timestamp Windows::start_by(Timestamp time) const {
  if (spec_.zone.empty()) return floor_to(time, spec_.slide);
  while (true) {
    const Duration offset = offset_at(time);
    Timestamp edge = floor_to(time + offset, spec_.size) - offset;
    if (offset_at(edge) != offset) edge = offset_change(edge, time);
    if (is_local_edge(edge)) return edge;
    time = edge - 1us;
  }
}

Timestamp Windows::start_after(Timestamp time) const {
  if (spec_.zone.empty()) return floor_to(time, spec_.slide) + spec_.slide;
  while (true) {
    const Duration offset = offset_at(time);
    Timestamp edge = floor_to(time + offset, spec_.size) + spec_.size - offset;
    if (offset_at(edge) != offset) edge = offset_change(time, edge);
    if (is_local_edge(edge)) return edge;
    time = edge;
  }
}

// Local time reaches a multiple of the size here, or jumps over one. An hour that the clocks repeat is a
// window of its own, as with date_trunc, but a repeated midnight does not start another day.
bool Windows::is_local_edge(Timestamp time) const {
  const Timestamp local = time + offset_at(time);
  const Timestamp multiple = floor_to(local, spec_.size);
  if (multiple == local && spec_.size <= 1h) return true;
  return multiple > time - 1us + offset_at(time - 1us);
}

Duration Windows::offset_at(Timestamp time) const {
  return std::chrono::seconds(zone_.At(absl::FromUnixMicros(micros(time))).offset);
}

// A time in (before, after] at which the zone's offset changes. It differs at those two.
Timestamp Windows::offset_change(Timestamp before, Timestamp after) const {
  const Duration old_offset = offset_at(before);
  while (after - before > 1us) {
    const Timestamp middle = before + (after - before) / 2;
    (offset_at(middle) == old_offset ? before : after) = middle;
  }
  return after;
}

}  // namespace millrace::window
