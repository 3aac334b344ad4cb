#include "partition/clock/retention.h"

#include <algorithm>

namespace millrace::partition {
namespace {

// Retention keeps out of a window for this long after the watermark has passed it, so that its final can be
// computed even across a failover.
constexpr Duration kPublishingTime = 20s;
// Or for this long in all, if faults keep cutting that time short.
constexpr Duration kBrokenPublishingTime = 90s;

// Where the records begin that the roll-ups may need, to save restated windows. Those may be waiting for the
// room that earlier records take.
Timestamp needed_for_restatements_from(const ClockState& marks, const Moment& moment) {
  const RestatementLog& log = marks.restatements;
  Timestamp from = moment.unchanged_before;
  for (const ChangeHistory::Entry& entry : log.changes.entries) {
    if (marks.rollups.behind(entry.last) != nullptr) from = std::min(from, entry.changes.front().times.begin);
  }
  if (!log.losses.empty() && marks.rollups.behind(log.losses.back().number) != nullptr)
    return kBeginningOfTime;
  return marks.rollups.needed_from(from);
}

}  // namespace

Retention::Retention(ClockRecord& record, Instant now)
    : record_(record),
      expired_at_(now),
      time_(record.believed_time, now),
      restatements_seen_(record_.marks.restatements_done()) {}

void Retention::hear_of_node(const NodeReport& report) {
  follow_views(report.views);
  ClockState& marks = record_.marks;
  // A partition's is ahead only if this clock has lost its last states. The records are gone all the same.
  raise_cutoff(report.cutoff);
  // Its retention may be too short. With the newest catalog an epoch is lower only after an accepted loss.
  if (report.epoch < marks.retention_epoch && report.views.catalog_version < record_.catalog_version) return;
  marks.retention_epoch = report.epoch;
  raise_cutoff(std::min(report.expiring_end, marks.expiring_before));
}

void Retention::raise_cutoff(Timestamp cutoff) {
  ClockState& marks = record_.marks;
  if (cutoff <= marks.cutoff) return;
  marks.cutoff = cutoff;
  std::erase_if(marks.absences, [&](const Absence& absence) { return absence.through < cutoff; });
}

void Retention::follow_views(const ViewDemands& views) {
  if (views.catalog_version <= record_.catalog_version) return;
  if (views.window_size > record_.window_size_max) record_.marks.expiring_before = kBeginningOfTime;
  record_.catalog_version = views.catalog_version;
  if (views.window_size < record_.window_size_max && record_.marks.watermark &&
      std::ranges::count(views.replaced_views, record_.longest_view) > 0) {
    record_.replaced_size = std::max(record_.replaced_size, record_.window_size_max);
    record_.replaced_size_until = *record_.marks.watermark + std::min<Duration>(record_.replaced_size, 1h);
  }
  if (views.replaced_views.empty()) record_.replaced_size = {};
  if (!record_.keeps_for_dropped_view() || views.window_size >= record_.window_size_max) {
    record_.longest_view = views.longest_view;
    record_.window_size_max = views.window_size;
  }
  ClockState& marks = record_.marks;
  if (!views.longest_view.empty()) marks.sealing = true;
  marks.rollups.follow(views.rollups, marks.cutoff);
  marks.expiring_before = std::min(marks.expiring_before, marks.rollups.needed_from(kEndOfTime));
}

void Retention::review_dropped_view(const Moment& moment) {
  if (!record_.keeps_for_dropped_view() || moment.views.catalog_version < record_.catalog_version) return;
  const std::optional<Duration> retention = moment.options.retention;
  const bool keeps_records =
      retention && (!moment.time_is_sure ||
                    record_.marks.watermark < moment.cluster_time - *retention + record_.window_size_max);
  if (keeps_records && !forgets_dropped_view_) return;
  record_.longest_view = moment.views.longest_view;
  record_.window_size_max = moment.views.window_size;
}

void Retention::apply(const ClockCommand::KeepForDroppedView& command, const Moment& /*moment*/) {
  if (command.window_size <= record_.window_size_max) return;
  record_.longest_view.clear();
  record_.window_size_max = command.window_size;
  forgets_dropped_view_ = false;
}

void Retention::apply(const ClockCommand::Expire& command, const Moment& moment) {
  record_.marks.cutoff =
      std::max(record_.marks.cutoff, or_throw(not_ahead(command.before, moment, "the retention cutoff")));
}

std::string Retention::held_by(const Moment& moment) const {
  if (!moment.options.retention) return {};
  if (moment.options.retention_in_doubt) return "an accepted loss of the catalog, until it is set again";
  if (!moment.catalog_is_confirmed && moment.now - expired_at_ > 5s) return "the catalog, until it answers";
  if (!moment.knows_time()) return "too few nodes to tell the time";
  if (time_.at(moment) < moment.cluster_time) return "a leap of the cluster's clock";
  if (record_.keeps_for_dropped_view()) return "a view that 0.2.0 or earlier dropped, until it is changed";
  if (record_.longest_view.empty()) return {};
  const Timestamp due = moment.cluster_time - *moment.options.retention;
  const std::optional<Timestamp> watermark = record_.marks.watermark;
  const RollupMarks& rollups = record_.marks.rollups;
  if (const RollupMark* behind =
          rollups.behind(record_.marks.restatements_issued(), watermark >= due ? due : kBeginningOfTime))
    return fmt::format("view {}, which has yet to save its windows", behind->name);
  if (record_.replaced_size > record_.window_size_max && watermark < due + record_.replaced_size)
    return "a view whose windows were lately made shorter";
  if (watermark >= due + record_.window_size_max)
    return rollups.longest() != nullptr ? "view " + rollups.longest()->name : "";
  std::string view = "view " + record_.longest_view;
  // Its windows alone are the cause if even the freshest watermark would not do.
  if (moment.options.lateness + record_.window_size_max > *moment.options.retention && watermark >= due)
    return view;
  const auto holds = [&](const auto& feed) { return record_.holds_watermark(feed.second); };
  const auto feed = std::ranges::find_if(record_.feeds, holds);
  return view + ", which waits for " +
         (feed == record_.feeds.end() ? "the watermark" : "feed " + feed->first);
}

// A watermark whose finals there has been time to publish. Call it once a `step`.
Timestamp Retention::published_through(const Moment& moment, Duration step) {
  std::optional<Timestamp> watermark = record_.marks.watermark;
  // A partition on a full disk has a leader, and still may log no seal.
  if (moment.sealed_through < record_.marks.seal()) watermark = moment.sealed_through;
  if (watermark) recent_watermarks_.emplace_back(moment.now, *watermark);
  Timestamp published = kBeginningOfTime;
  while (!recent_watermarks_.empty() && moment.now - recent_watermarks_.front().first >= kPublishingTime) {
    published = recent_watermarks_.front().second;
    recent_watermarks_.pop_front();
  }
  if (moment.partitions_available) record_.publishing_for += step;
  if (record_.publishing_for >= kBrokenPublishingTime)
    published = std::max(published, record_.publishing.value_or(published));
  if (record_.publishing <= published) {
    record_.publishing = watermark;
    record_.publishing_for = {};
  }
  return published;
}

// The earliest time whose restated windows there has not been time to publish. Call it once a step.
Timestamp Retention::lately_restated_from(const Moment& moment) {
  const RestatementLog& log = record_.marks.restatements;
  if (restatements_seen_ < log.done)
    lately_restated_.emplace_back(moment.now,
                                  log.changes.earliest_after(std::exchange(restatements_seen_, log.done)));
  std::erase_if(lately_restated_, [&](const auto& one) { return moment.now - one.first >= kPublishingTime; });
  return lately_restated_.empty() ? kEndOfTime : std::ranges::min(std::views::values(lately_restated_));
}

void Retention::advance(const Moment& moment) {
  if (!moment.partitions_available) recent_watermarks_.clear();
  time_.advance(moment);
  record_.believed_time = moment.options.retention ? time_.to_record() : std::nullopt;
  const std::optional<Duration> retention = moment.options.deletes_after();
  Timestamp due = retention && moment.knows_time() ? time_.at(moment) - *retention : kBeginningOfTime;
  ClockState& marks = record_.marks;
  due = marks.rollups.needed_from(due);
  // A window is saved only once, so it stays while its records do: a longer retention could yet want it.
  if (moment.saves_windows) due = std::min(due, record_.outlived_before);
  if (marks.rollups.longest() != nullptr)
    due = std::min(due, std::max(marks.expiring_before, needed_for_restatements_from(marks, moment)));
  if (due < marks.expiring_before) marks.expiring_before = std::max(floor_to(due, 1s), kBeginningOfTime);

  // A newer catalog than this node has may have lengthened the retention.
  if (!retention || moment.views.catalog_version < record_.catalog_version) return;
  // So may one that this clock has lost all word of, with its replicas' disks.
  if (!moment.catalog_is_confirmed) return;
  const Duration step = std::clamp<Duration>(*retention / 20, 1s, 10s);
  if (moment.now - expired_at_ < step) return;
  expired_at_ = moment.now;

  if (record_.window_size_max > Duration::zero()) {
    const Timestamp published = published_through(moment, step);
    if (published >= record_.replaced_size_until) record_.replaced_size = {};
    due = std::min(due, std::min(published, lately_restated_from(moment)) -
                            std::max(record_.window_size_max, record_.replaced_size));
  }
  if (due > marks.expiring_before) marks.expiring_before = std::max(marks.expiring_before, floor_to(due, 1s));
}

}  // namespace millrace::partition
