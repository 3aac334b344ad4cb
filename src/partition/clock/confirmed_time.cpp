#include "partition/clock/confirmed_time.h"

namespace millrace::partition {

// Medians, so that a few records from wrong clocks confirm nothing.
void ConfirmedTime::hear(const FeedReport& report) {
  if (!report.times.empty()) newest_saved_ = std::max(newest_saved_, auto(report.times).median());
  newest_saved_ = std::max(newest_saved_, report.event_time.value_or(kBeginningOfTime));
}

std::optional<Timestamp> ConfirmedTime::carried_to(Instant now) const {
  return time_.transform([&](Timestamp time) { return time + std::max(now - at_, Duration::zero()); });
}

Timestamp ConfirmedTime::at(const Moment& moment) const {
  const Timestamp confirmed = std::max(carried_to(moment.now).value_or(kEndOfTime), newest_saved_);
  return moment.cluster_time > confirmed + kLeapMin ? confirmed : moment.cluster_time;
}

bool ConfirmedTime::has_records_of(Timestamp time) const {
  return TimeRange{time - kLeapMin, time + kLeapMin}.contains(newest_saved_);
}

Duration ConfirmedTime::set_back(const Moment& moment) const {
  const std::optional<Timestamp> carried = carried_to(moment.now);
  if (!carried || !moment.knows_time()) return set_back_;
  const Duration step = at(moment) - *carried;
  const Duration back = set_back_ - (std::chrono::abs(step) > kLeapMin ? step : 0s);
  return back <= kLeapMin || has_records_of(moment.cluster_time) ? 0s : back;
}

void ConfirmedTime::advance(const Moment& moment) {
  if (moment.time_is_sure) set_back_ = set_back(moment);
  // A time that is not sure may be far behind, and the true one would then look like a leap.
  time_ = moment.time_is_sure ? at(moment) : carried_to(moment.now);
  at_ = moment.now;
  newest_saved_ = kBeginningOfTime;
}

void ConfirmedTime::confirm(Timestamp stated, const Moment& moment) {
  if (!moment.time_is_sure) throw Error(sqlstate::kUnavailable, "too few nodes are up to tell the time");
  if (!TimeRange{moment.cluster_time - kLeapMin, moment.cluster_time + kLeapMin}.contains(stated)) {
    throw Error(sqlstate::kInvalidParameter,
                "that time is over {} minutes {} the cluster's clock; if it is right, set the nodes' clocks",
                kLeapMin / 1min, stated < moment.cluster_time ? "behind" : "ahead of");
  }
  *this = {moment.cluster_time, moment.now};
}

}  // namespace millrace::partition
