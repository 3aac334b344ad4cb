#include "cluster_sim/timeline.h"

#include <algorithm>

namespace millrace::simulation {

std::string show(Timestamp time) {
  return fmt::format("{}", std::chrono::duration<double>(time - Scenario::kFirstEventTime).count());
}

Timeline::Timeline(const Scenario& scenario, const sim::World& world) : scenario_(scenario), world_(world) {
  begin_setting_lateness(scenario.allowed_lateness);
}

void Timeline::note_known(Timing& change) const {
  if (change.known_at != kNever) return;
  change.known_at = now();
  change.known_before = watermark_max_;
}

void Timeline::begin_setting_lateness(std::optional<Duration> lateness) {
  latenesses_.push_back({lateness.value_or(Duration::max())});
}

void Timeline::begin_setting_retention(bool is_long) {
  is_lengthening_ = is_long;
  retention_long_since_.reset();
}

void Timeline::end_alteration() {
  for (Lateness& former : std::span(latenesses_).first(latenesses_.size() - 1))
    former.ended_at = std::min(former.ended_at, now());
  if (std::exchange(is_lengthening_, false)) retention_long_since_ = world_.elapsed();
}

bool Timeline::may_be_closed(Timestamp time, Moment since) const {
  const Duration least = lateness_since(since).first;
  return least != Duration::max() && time + least < watermark_max_;
}

std::pair<Duration, Duration> Timeline::lateness_since(Moment since) const {
  std::pair range(Duration::max(), Duration::min());
  for (const auto& [value, ended_at] : latenesses_) {
    if (ended_at > since) range = {std::min(range.first, value), std::max(range.second, value)};
  }
  return range;
}

void Timeline::note_retention(Moment asked_at, Timestamp off_disk_before, Timestamp cutoff,
                              Timestamp retained_from) {
  require(off_disk_before <= cutoff, "records before {} are deleted, and reads show those from {} on",
          show(off_disk_before), show(cutoff));
  require(off_disk_before >= this->off_disk_before(asked_at), "deleting has gone back to {}",
          show(off_disk_before));
  require(cutoff <= kept_from(), "retention has come to {}, and only records before {} are due", show(cutoff),
          show(kept_from()));
  require(cutoff >= gone_before(asked_at), "retention has gone back to {}", show(cutoff));
  if (!cutoffs_.empty()) retained_from = std::max(retained_from, cutoffs_.back().kept_from);
  cutoffs_.push_back({asked_at, now(), off_disk_before, cutoff, std::min(retained_from, kept_from())});
}

Timestamp Timeline::kept_from(Moment at) const {
  const auto next = std::ranges::upper_bound(cutoffs_, at, {}, &Cutoff::asked_at);
  return next != cutoffs_.end() ? next->kept_from
                                : scenario_.kept_from(retention_long_since_.value_or(world_.elapsed()));
}

Timestamp Timeline::gone_before(Moment at) const {
  const auto next = std::ranges::upper_bound(cutoffs_, at, {}, &Cutoff::answered_at);
  return next == cutoffs_.begin() ? kBeginningOfTime : std::prev(next)->gone_before;
}

Timestamp Timeline::off_disk_before(Moment at) const {
  const auto next = std::ranges::upper_bound(cutoffs_, at, {}, &Cutoff::answered_at);
  return next == cutoffs_.begin() ? kBeginningOfTime : std::prev(next)->off_disk_before;
}

Erasure& Timeline::begin_erasure(int32_t meter, Timestamp before) {
  return erasures_.emplace_back(Timing{now()}, meter, before);
}

void Timeline::rewind_retention(Moment earliest, Moment latest) {
  const Timestamp gone = gone_before(earliest);
  const Timestamp kept = kept_from(latest);
  for (Cutoff& cutoff : cutoffs_) {
    cutoff.off_disk_before = std::min(cutoff.off_disk_before, gone);
    cutoff.gone_before = std::min(cutoff.gone_before, gone);
    cutoff.kept_from = std::min(cutoff.kept_from, kept);
  }
  retention_long_since_ = latest.elapsed;
}

}  // namespace millrace::simulation
