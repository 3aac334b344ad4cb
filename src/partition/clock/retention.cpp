#include "partition/clock/retention.h"

#include <algorithm>

namespace millrace::partition {
namespace {

constexpr Duration kStepMin = 1s;
constexpr Duration kStepMax = 10s;

void spare_from(Timestamp time, ClockState& marks) {
  if (time < marks.expiring_before) marks.expiring_before = std::max(floor_to(time, 1s), kBeginningOfTime);
}

// Notes that `step` has passed and that the value is now `latest`. The value of kPublishingTime ago is then
// the first, if there is one.
template <class T>
void note_value(RecentValues<T>& lately, T latest, Duration step) {
  for (Duration& age : std::views::values(lately)) age += step;
  if (lately.empty() || (latest > lately.back().first && lately.back().second > 0s))
    lately.emplace_back(latest, 0s);
  while (lately.size() > 1 && lately[1].second >= kPublishingTime) lately.erase(lately.begin());
  // Or an idle table's record would change with every step.
  lately.front().second = std::min(lately.front().second, kPublishingTime);
}

}  // namespace

Retention::Retention(ClockRecord& record, const ConfirmedTime& time, Instant now)
    : record_(record), cutoff_(record), began_at_(now), expired_at_(now), time_(time) {}

void Retention::hear_of_node(const NodeReport& report) {
  follow_views(report.views);
  ClockState& marks = record_.marks;
  // A partition's is ahead only if this clock has lost its last states. The records are gone all the same.
  if (report.cutoff > marks.cutoff) cutoff_.catch_up(report.cutoff, holds(), report.views);
  // Its retention may be too short. With the newest catalog an epoch is lower only after an accepted loss.
  if (report.epoch < marks.retention_epoch && report.views.catalog_version < record_.catalog_version) return;
  // The partitions now take records by that retention, which this node's own catalog may never show.
  if (report.epoch != marks.retention_epoch && report.views.options) {
    Outlook theirs = outlook_;
    theirs.options = *report.views.options;
    theirs.cluster_time = theirs.confirmed_time = report.wall_time;
    spare_from(due_limit(holds_of(record_, theirs)).from, marks);
  }
  marks.retention_epoch = report.epoch;
  if (const Timestamp end = std::min(report.expiring_end, marks.expiring_before); end > marks.cutoff)
    cutoff_.take_before(end, holds(), report.views);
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
  if (views.saves_windows_of != 0) follow_publications_of_saved_windows();
  // A new consumer may need records that have fallen due, and the next report would take those.
  spare_from(due_limit(holds()).from, marks);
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

void Retention::follow_publications_of_saved_windows() {
  const std::map<uint32_t, PublicationMark>& publications = record_.publications.by_id;
  std::erase_if(record_.erasures.followers, [&](const auto& follower) {
    return follower.first != ErasureMarks::kRollups && !publications.contains(follower.first);
  });
  for (const uint32_t id : std::views::keys(publications)) record_.erasures.followers.try_emplace(id);
}

void Retention::apply(const ClockCommand::BeginErasure& command, const Moment& moment) {
  ErasureMarks& erasures = record_.erasures;
  if (command.is_renewal || erasures.calls.contains(command.call) || !are_due_waiting() ||
      !erasures.is_catching_up(moment.cluster_time))
    erasures.calls[command.call] = kEndOfTime;
}

void Retention::apply(const ClockCommand::EndErasure& command, const Moment& /*moment*/) {
  ErasureMarks& erasures = record_.erasures;
  if (!command.restated) {
    erasures.calls[command.call] = ErasureMarks::kAbandoned;
    return;
  }
  erasures.last = std::max(erasures.last, *command.restated);
  if (!command.only_if_abandoned || std::ranges::count(erasures.abandoned(), command.call) > 0)
    erasures.calls.erase(command.call);
}

void Retention::apply(const ClockCommand::NoteFollowed& command, const Moment& moment) {
  const auto known = record_.erasures.followers.find(command.follower);
  // A newer catalog may have another roll-up on these windows.
  if (known == record_.erasures.followers.end() || command.catalog_version < record_.catalog_version) return;
  ErasureMarks::Follower& follower = known->second;
  if (command.has_advanced && command.restated > follower.restated)
    follower.advanced_at = moment.cluster_time;
  follower.restated = std::max(follower.restated, command.restated);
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
  const Outlook outlook(moment, time_.at(moment));
  const HoldTable holds = holds_of(record_, outlook);
  const Hold* hold = cutoff_.held_by(holds);
  return (hold != nullptr ? hold : due_limit(holds).hold)->name();
}

// Notes how far the finals and the restatements have come, so that the holds can tell what subscribers have
// had time to get. `step` has passed since the last call.
void Retention::note_published(const Moment& moment, Duration step) {
  if (record_.window_size_max == 0s && record_.dropped_size == 0s) {
    record_.published.clear();
    record_.restated.clear();
    return;
  }
  Timestamp through = std::min(record_.marks.watermark.value_or(kBeginningOfTime), moment.merged_through);
  // A partition on a full disk has a leader, and still may log no seal.
  if (moment.sealed_through < record_.marks.seal()) through = std::min(through, moment.sealed_through);
  // A suspended view holds nothing while its subscribers are away. If one is back in time, that is taken
  // back.
  if (moment.merged_through > kBeginningOfTime && !record_.published.empty()) {
    const Timestamp held = std::max(moment.merged_through, record_.published.front().first);
    std::erase_if(record_.published, [&](const auto& report) { return report.first > held; });
  }
  note_value(record_.published, through, step);
  for (ViewHold& hold : record_.shortened) {
    if (published_value(record_.published) >= hold.until) hold.until = kBeginningOfTime;
  }
  const uint32_t last_change = record_.marks.restatements.changes.last();
  if (record_.restated.empty()) record_.restated.emplace_back(last_change, kPublishingTime);
  note_value(record_.restated, last_change, step);
}

void Retention::advance(const Moment& moment) {
  review_dropped_view(moment);
  outlook_ = Outlook(moment, time_.at(moment));
  cutoff_.end_lapsed_holds(moment);
  ClockState& marks = record_.marks;
  const HoldTable table = holds();
  spare_from(due_limit(table).from, marks);
  cutoff_.review(table);
  record_.erasures.review(are_due_waiting(),
                          moment.knows_time() ? outlook_.confirmed_time : kBeginningOfTime);

  const std::optional<Duration> retention = moment.options.deletes_after();
  // A newer catalog than this node has may have lengthened the retention. So may one that this clock has lost
  // all word of, with its replicas' disks.
  if (moment.views.catalog_version < record_.catalog_version || !moment.catalog_is_confirmed) return;
  if (retention && moment.knows_time()) cutoff_.advance(table, moment.views, outlook_.confirmed_time);
  // Records that are kept for subscribers need the steps too, which count their time.
  if (!retention && marks.kept.empty()) return;
  // A leader's first steps are short, so that it logs some progress however soon it is replaced.
  const Duration step = moment.now - expired_at_;
  const bool is_new_leader = expired_at_ - began_at_ < kStepMax;
  if (step < (is_new_leader ? kStepMin : std::clamp(retention.value_or(0s) / 20, kStepMin, kStepMax))) return;
  expired_at_ = moment.now;

  note_published(moment, moment.partitions_available ? std::min(step, kStepMax) : 0s);
  const Timestamp due = due_limit(holds()).from;
  invariant(due <= std::max(outlook_.due(), kBeginningOfTime), "no record falls due within the retention");
  // That hold lies just after a saved window's end, and may never move again.
  const Timestamp edge = due == record_.outlived_before ? due : floor_to(due, 1s);
  marks.expiring_before = std::max(marks.expiring_before, edge);
}

}  // namespace millrace::partition
