#include "partition/replica/limits.h"

namespace millrace::partition {
namespace {

Limits with_max_ahead(Limits limits, const TableDef& table, ClusterTime time) {
  const Duration ahead = table.options.max_ahead + 1us;
  limits.saved_before = time.earliest + ahead;
  limits.future_from = time.latest + ahead;
  return limits;
}

Timestamp expiry_of(const TableDef& table, const PartitionState& header, const ClockState& marks,
                    const WindowEnds& window_ends, Timestamp now) {
  // A window is saved however old it is, since its records may outlast the retention.
  if (table.rollup) return header.cutoff;
  const Timestamp unpublishable =
      window_ends.views ? window_ends.views->frozen_before(marks.cutoff, marks.seal()) : kBeginningOfTime;
  return std::max({header.shown_from(), marks.rollups.frozen_before(marks.cutoff, window_ends), unpublishable,
                   header.retention ? now - *header.retention : kBeginningOfTime});
}

}  // namespace

Limits Limits::of_table(const TableDef& table, const PartitionState& header, const ClockState& marks,
                        const WindowEnds& window_ends, ClusterTime time) {
  const TableOptions& options = table.options;
  Limits limits{expiry_of(table, header, marks, window_ends, time.earliest),
                options.frozen_before.value_or(kBeginningOfTime)};
  if (options.allowed_lateness && header.seal > kBeginningOfTime)
    limits.late_before = header.seal - *options.allowed_lateness;
  return with_max_ahead(limits, table, time);
}

Limits Limits::of_dimension(const TableDef& dimension, const Limits& facts, ClusterTime time) {
  return with_max_ahead(
      {.frozen_before = facts.frozen_before, .late_before = facts.late_before, .is_of_dimension = true},
      dimension, time);
}

std::optional<Outcome> Limits::refusal(const Record& record) const {
  if (record.time < expired_before) return Outcome::kExpired;
  const Timestamp latest =
      is_of_dimension || record.is_edited ? record.version : std::max(record.time, record.version);
  if (latest >= saved_before) return latest < future_from ? Outcome::kUnacknowledged : Outcome::kFuture;
  return record.time < open_time(record.is_restated).begin ? std::optional(Outcome::kLate) : std::nullopt;
}

}  // namespace millrace::partition
