#include "partition/clock/confirmed_time.h"

namespace millrace::partition {
namespace {

constexpr Duration kLeapBelievedAfter = 10min;
// A smaller difference is the delay of a report, and is not worth a log entry.
constexpr Duration kBootTimeSlack = 2s;

}  // namespace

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

void ConfirmedTime::catch_up(Timestamp counted, Instant now) {
  if (carried_to(now) > counted - 1min) return;
  time_ = counted;
  at_ = now;
}

std::optional<Timestamp> ConfirmedTime::to_record() const {
  return time_.transform([](Timestamp time) { return floor_to(time, 1min); });
}

// The most that any has counted, since a machine can stand still with its clock.
void SteadyTime::follow_machines(const Moment& moment) {
  std::optional<Timestamp> counted;
  for (const auto& [id, time_since_boot] : moment.times_since_boot) {
    if (const auto boot = boot_times_.find(id); boot != boot_times_.end())
      counted = std::max(counted, {boot->second + time_since_boot});
  }
  if (counted) time_.catch_up(*counted, moment.now);
}

void SteadyTime::note_boot_times(Timestamp time, const Moment& moment) {
  std::erase_if(boot_times_, [&](const auto& boot) { return !moment.times_since_boot.contains(boot.first); });
  for (const auto& [id, time_since_boot] : moment.times_since_boot) {
    const Timestamp booted_at = time - time_since_boot;
    Timestamp& noted = boot_times_.try_emplace(id, booted_at).first->second;
    if (std::chrono::abs(noted - booted_at) > kBootTimeSlack) noted = booted_at;
  }
}

void SteadyTime::hear(const FeedReport& report, const Moment& moment) {
  follow_machines(moment);
  time_.hear(report);
}

void SteadyTime::advance(const Moment& moment) {
  follow_machines(moment);
  const Timestamp time = at(moment);
  // Records that are within the lateness by the cluster's time too do not tell a leap from an outage.
  const bool is_contradicted =
      time_.has_records_of(time) && time < moment.cluster_time - moment.options.lateness;
  if (time == moment.cluster_time || is_contradicted) confirmed_at_ = moment.now;
  if (moment.now - confirmed_at_ >= kLeapBelievedAfter) time_ = {std::nullopt, moment.now};
  time_.advance(moment);
  if (const std::optional<Timestamp> reached = time_.carried_to(moment.now))
    note_boot_times(*reached, moment);
}

}  // namespace millrace::partition
