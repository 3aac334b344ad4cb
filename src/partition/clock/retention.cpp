#include "partition/clock/retention.h"

#include <algorithm>

namespace millrace::partition {
namespace {

// Subscribers leave no trace in the cluster, so nothing says when all have had a final. They get this long
// after the mergers, not counting the time in which a partition is missing.
constexpr Duration kPublishingTime = 20s;
constexpr Duration kStepMin = 1s;
constexpr Duration kStepMax = 10s;

// Where the records begin that the roll-ups may need, to save restated windows. Those may be waiting for the
// room that earlier records take.
Timestamp needed_for_restatements_from(const ClockState& marks, const Moment& moment) {
  const RestatementLog& log = marks.restatements;
  Timestamp from = moment.unchanged_before;
  for (const ChangeHistory::Entry& entry : log.changes.entries) {
    if (marks.rollups.behind(entry.last) != nullptr) from = std::min(from, entry.holds_from());
  }
  if (!log.losses.empty() && marks.rollups.behind(log.losses.back().number) != nullptr)
    return kBeginningOfTime;
  return marks.rollups.needed_from(from);
}

// The last restatement that a roll-up must have saved before the records up to `due` can go.
uint32_t last_change_in_the_way(const ClockState& marks, Timestamp due) {
  const RestatementLog& log = marks.restatements;
  uint32_t last = log.losses.empty() ? 0 : log.losses.back().number;
  for (const ChangeHistory::Entry& entry : log.changes.entries) {
    if (entry.holds_from() < due) last = std::max(last, entry.last);
  }
  return last;
}

void spare_from(Timestamp time, ClockState& marks) {
  if (time < marks.expiring_before) marks.expiring_before = std::max(floor_to(time, 1s), kBeginningOfTime);
}

// Notes that `step` has passed and that the value is now `latest`. Returns the value of kPublishingTime ago.
template <class T>
std::optional<T> published_value(RecentValues<T>& lately, T latest, Duration step) {
  for (Duration& age : std::views::values(lately)) age += step;
  if (lately.empty() || (latest > lately.back().first && lately.back().second > 0s))
    lately.emplace_back(latest, 0s);
  while (lately.size() > 1 && lately[1].second >= kPublishingTime) lately.erase(lately.begin());
  // Or an idle table's record would change with every step.
  lately.front().second = std::min(lately.front().second, kPublishingTime);
  return lately.front().second == kPublishingTime ? std::optional(lately.front().first) : std::nullopt;
}

}  // namespace

Retention::Retention(ClockRecord& record, const ConfirmedTime& time, Instant now)
    : record_(record), cutoff_(record), began_at_(now), expired_at_(now), time_(time) {}

void Retention::hear_of_node(const NodeReport& report) {
  follow_views(report.views);
  ClockState& marks = record_.marks;
  // A partition's is ahead only if this clock has lost its last states. The records are gone all the same.
  cutoff_.raise(report.cutoff, report.views);
  // Its retention may be too short. With the newest catalog an epoch is lower only after an accepted loss.
  if (report.epoch < marks.retention_epoch && report.views.catalog_version < record_.catalog_version) return;
  // The partitions now take records by that retention, which this node's own catalog may never show.
  if (report.epoch != marks.retention_epoch && report.views.options && marks.rollups.longest() != nullptr) {
    const std::optional<Duration> retention = report.views.options->retention;
    spare_from(marks.rollups.needed_from(retention ? report.wall_time - *retention : kBeginningOfTime),
               marks);
  }
  marks.retention_epoch = report.epoch;
  cutoff_.delete_before(std::min(report.expiring_end, marks.expiring_before), report.views);
}

void Retention::follow_views(const ViewDemands& views) {
  if (views.catalog_version <= record_.catalog_version) return;
  if (views.window_size > record_.window_size_max) record_.marks.expiring_before = kBeginningOfTime;
  record_.catalog_version = views.catalog_version;
  record_.longest_view = views.longest_view;
  record_.window_size_max = views.window_size;
  follow_shortened(views.shortened);
  ClockState& marks = record_.marks;
  if (!views.longest_view.empty()) marks.sealing = true;
  marks.rollups.follow(views.rollups, marks.cutoff);
  record_.publications.follow(views.publications, marks.restatements);
  marks.expiring_before = std::min(marks.expiring_before, marks.rollups.needed_from(kEndOfTime));
}

void Retention::follow_shortened(const std::vector<ShortenedView>& views) {
  const std::vector<ViewHold> known = std::exchange(record_.shortened, {});
  const std::optional<Timestamp> watermark = record_.marks.watermark;
  for (const ShortenedView& view : views) {
    const auto hold = std::ranges::find(known, view, &ViewHold::of);
    const Timestamp until =
        watermark ? *watermark + std::min<Duration>(view.former_size, 1h) : kBeginningOfTime;
    record_.shortened.push_back({view, hold != known.end() ? hold->until : until});
  }
  // One from before layout 6 knows no view.
  std::ranges::copy_if(known, std::back_inserter(record_.shortened), [](const ViewHold& hold) {
    return hold.of.view == 0 && hold.until > kBeginningOfTime;
  });
}

Duration Retention::former_size() const {
  Duration size{};
  for (const ViewHold& hold : record_.shortened) {
    if (hold.until > kBeginningOfTime) size = std::max(size, hold.of.former_size);
  }
  return size;
}

void Retention::review_dropped_view(const Moment& moment) {
  if (record_.dropped_size == 0s || moment.views.catalog_version < record_.catalog_version) return;
  const std::optional<Duration> retention = moment.options.retention;
  if (!record_.dropped_under) record_.dropped_under = retention;
  const bool keeps_records =
      retention && retention == record_.dropped_under && record_.dropped_size > record_.window_size_max &&
      (!moment.time_is_sure ||
       record_.marks.watermark < moment.cluster_time - *retention + record_.dropped_size);
  if (!keeps_records) record_.dropped_size = 0s;
}

void Retention::apply(const ClockCommand::Expire& command, const Moment& moment) {
  record_.marks.cutoff =
      std::max(record_.marks.cutoff, or_throw(not_ahead(command.before, moment, "the retention cutoff")));
}

std::string Retention::held_by(const Moment& moment) const {
  if (!moment.options.retention) return {};
  if (moment.options.retention_in_doubt)
    return "a restore or an accepted loss of the catalog, until it is set again";
  if (!moment.catalog_is_confirmed && moment.now - expired_at_ > 5s) return "the catalog, until it answers";
  if (!moment.knows_time()) return "too few nodes to tell the time";
  if (time_.at(moment) < moment.cluster_time) return "a leap of the cluster's clock";
  if (record_.dropped_size > 0s) return "a view that 0.2.0 or earlier dropped, until it is changed";
  if (std::string holder = cutoff_.held_by(); !holder.empty()) return holder;
  if (record_.longest_view.empty()) return {};
  if (!holding_publication_.empty())
    return fmt::format("publication {}, which is behind", holding_publication_);
  const Timestamp due = moment.cluster_time - *moment.options.retention;
  const std::optional<Timestamp> watermark = record_.marks.watermark;
  const RollupMarks& rollups = record_.marks.rollups;
  if (const RollupMark* behind = rollups.behind(last_change_in_the_way(record_.marks, due),
                                                watermark >= due ? due : kBeginningOfTime))
    return behind->as_holder();
  if (former_size() > record_.window_size_max && watermark < due + former_size())
    return "a view whose windows were lately made shorter";
  if (watermark >= due && moment.merged_through < due) return "a view whose finals are behind";
  if (waits_for_subscribers_) return "a recent change, which subscribers may have yet to get";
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

// A watermark whose finals the subscribers have had time to get. `step` has passed since the last call.
Timestamp Retention::published_through(const Moment& moment, Duration step) {
  Timestamp through = std::min(record_.marks.watermark.value_or(kBeginningOfTime), moment.merged_through);
  // A partition on a full disk has a leader, and still may log no seal.
  if (moment.sealed_through < record_.marks.seal()) through = std::min(through, moment.sealed_through);
  // A suspended view holds nothing while its subscribers are away. If one is back in time, that is taken
  // back.
  if (moment.merged_through > kBeginningOfTime && !record_.published.empty()) {
    const Timestamp held = std::max(moment.merged_through, record_.published.front().first);
    std::erase_if(record_.published, [&](const auto& report) { return report.first > held; });
  }
  return published_value(record_.published, through, step).value_or(kBeginningOfTime);
}

// Likewise the earliest time whose restated windows they have not had time to get.
Timestamp Retention::lately_restated_from(Duration step) {
  const ChangeHistory& changes = record_.marks.restatements.changes;
  RecentValues<uint32_t>& lately = record_.restated;
  if (lately.empty()) lately.emplace_back(changes.last(), kPublishingTime);
  return changes.holds_from_after(published_value(lately, changes.last(), step).value_or(0));
}

void Retention::advance(const Moment& moment) {
  review_dropped_view(moment);
  const std::optional<Duration> retention = moment.options.deletes_after();
  Timestamp due = retention && moment.knows_time() ? time_.at(moment) - *retention : kBeginningOfTime;
  ClockState& marks = record_.marks;
  due = marks.rollups.needed_from(due);
  // A window is saved only once, so it stays while its records do: a longer retention could yet want it.
  if (moment.saves_windows) due = std::min(due, record_.outlived_before);
  if (marks.rollups.longest() != nullptr)
    due = std::min(due, std::max(marks.expiring_before, needed_for_restatements_from(marks, moment)));
  // Which windows are restated, and which stay as they were, goes by the present cutoff.
  if (record_.has_new_meaning) due = std::min(due, marks.cutoff);
  spare_from(due, marks);
  cutoff_.review(moment);

  // A newer catalog than this node has may have lengthened the retention.
  if (!retention || moment.views.catalog_version < record_.catalog_version) return;
  // So may one that this clock has lost all word of, with its replicas' disks.
  if (!moment.catalog_is_confirmed) return;
  if (moment.knows_time()) cutoff_.advance(moment, time_.at(moment));
  // A leader's first steps are short, so that it logs some progress however soon it is replaced.
  const Duration step = moment.now - expired_at_;
  const bool is_new_leader = expired_at_ - began_at_ < kStepMax;
  if (step < (is_new_leader ? kStepMin : std::clamp(*retention / 20, kStepMin, kStepMax))) return;
  expired_at_ = moment.now;

  if (const Duration size = std::max(record_.window_size_max, record_.dropped_size); size > 0s) {
    const Duration counted = moment.partitions_available ? std::min(step, kStepMax) : 0s;
    const Timestamp published = published_through(moment, counted);
    for (ViewHold& hold : record_.shortened) {
      if (published >= hold.until) hold.until = kBeginningOfTime;
    }
    const Duration longest = std::max(size, former_size());
    due = std::min(due, published - longest);
    const Timestamp restated_from = lately_restated_from(counted) - longest;
    waits_for_subscribers_ = restated_from < due;
    due = std::min(due, restated_from);
  } else {
    waits_for_subscribers_ = false;
    record_.published.clear();
    record_.restated.clear();
  }
  cutoff_.note_step(moment, due, *retention);
  PublicationMarks::Hold hold =
      record_.publications.limit_retention(marks.expiring_before, due, *retention, marks.restatements);
  due = hold.from;
  holding_publication_ = std::move(hold.publication);
  if (due > marks.expiring_before) marks.expiring_before = std::max(marks.expiring_before, floor_to(due, 1s));
}

}  // namespace millrace::partition
