#include "expr/edges.h"

namespace millrace::expr {
namespace {

constexpr absl::CivilMonth kEpochMonth(1970, 1);

absl::Time to_absl(Timestamp time) { return absl::FromUnixMicros(micros(time)); }

// On a clock that is never changed: the last edge by `local`, or the one that is `later` after it.
Timestamp local_edge(const Edges& edges, Timestamp local, int later = 0) {
  if (edges.months == 0)
    return floor_to(local - edges.offset, edges.step) + edges.offset + later * edges.step;
  absl::CivilMonth month = absl::ToCivilMonth(to_absl(local - edges.offset), absl::UTCTimeZone());
  const int64_t passed =
      ((month - kEpochMonth - edges.first_month) % edges.months + edges.months) % edges.months;
  month += later * edges.months - passed;
  return timestamp(absl::ToUnixMicros(absl::FromCivil(month, absl::UTCTimeZone()))) + edges.offset;
}

bool is_repeated(const absl::TimeZone& zone, Timestamp time) {
  const absl::TimeZone::TimeInfo times = zone.At(zone.At(to_absl(time)).cs);
  return times.kind == absl::TimeZone::TimeInfo::REPEATED && to_absl(time) >= times.trans;
}

// A time in (before, after] at which the zone's offset changes. It differs at those two.
Timestamp offset_change(const Edges& edges, Timestamp before, Timestamp after) {
  const Duration old_offset = edges.offset_at(before);
  while (after - before > 1us) {
    const Timestamp middle = before + (after - before) / 2;
    (edges.offset_at(middle) == old_offset ? before : after) = middle;
  }
  return after;
}

}  // namespace

Timestamp Edges::last_by(Timestamp time) const {
  if (!zone) return local_edge(*this, time);
  while (true) {
    const Duration ahead = offset_at(time);
    Timestamp edge = local_edge(*this, time + ahead) - ahead;
    if (offset_at(edge) != ahead) edge = offset_change(*this, edge, time);
    if (is_edge(edge)) return edge;
    time = edge - 1us;
  }
}

Timestamp Edges::first_after(Timestamp time) const {
  if (!zone) return local_edge(*this, time, 1);
  while (true) {
    const Duration ahead = offset_at(time);
    Timestamp edge = local_edge(*this, time + ahead, 1) - ahead;
    if (offset_at(edge) != ahead) edge = offset_change(*this, time, edge);
    if (is_edge(edge)) return edge;
    time = edge;
  }
}

// Local time reaches an edge here, or jumps over one. An hour that the clocks repeat is a period of its own,
// as with date_trunc, but a time that comes again does not start another day.
bool Edges::is_edge(Timestamp time) const {
  const Timestamp local = time + offset_at(time);
  const Timestamp start = local_edge(*this, local);
  if (start == local && months == 0 && step <= 1h) return true;
  const bool is_long = months != 0 || step >= 24h;
  return start > time - 1us + offset_at(time - 1us) && !(is_long && is_repeated(*zone, time));
}

Duration Edges::offset_at(Timestamp time) const {
  return std::chrono::seconds(zone->At(to_absl(time)).offset);
}

}  // namespace millrace::expr
