#include "partition/clock/confirmed_time.h"

namespace millrace::partition {

void ConfirmedTime::hear(const FeedReport& report, const Moment& moment) {
  if (is_in_doubt(moment)) witnesses_.hear(report, moment.now);
}

bool ConfirmedTime::is_in_doubt(const Moment& moment) const {
  return at(moment) < moment.cluster_time || set_back(moment) > 0s;
}

std::optional<Timestamp> ConfirmedTime::carried_to(Instant now) const {
  return time_.transform([&](Timestamp time) { return time + std::max(now - at_, Duration::zero()); });
}

Timestamp ConfirmedTime::at(const Moment& moment) const {
  const Timestamp confirmed =
      std::max(carried_to(moment.now).value_or(kEndOfTime), witnesses_.time_at(moment.now));
  return moment.cluster_time > confirmed + kLeapMin ? confirmed : moment.cluster_time;
}

Duration ConfirmedTime::set_back(const Moment& moment) const {
  const std::optional<Timestamp> carried = carried_to(moment.now);
  if (!carried || !moment.knows_time()) return set_back_;
  const Duration step = at(moment) - *carried;
  const Duration back = set_back_ - (std::chrono::abs(step) > kLeapMin ? step : 0s);
  const TimeRange about_now{moment.cluster_time - kLeapMin, moment.cluster_time + kLeapMin};
  return back <= kLeapMin || about_now.contains(witnesses_.time_at(moment.now)) ? 0s : back;
}

void ConfirmedTime::advance(const Moment& moment) {
  witnesses_.advance(moment.now);
  if (moment.time_is_sure) set_back_ = set_back(moment);
  // A time that is not sure may be far behind, and the true one would then look like a leap.
  time_ = moment.time_is_sure ? at(moment) : carried_to(moment.now);
  at_ = moment.now;
  if (moment.time_is_sure && !is_in_doubt(moment)) witnesses_ = {};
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
