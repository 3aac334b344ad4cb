#include "partition/clock/witnesses.h"

namespace millrace::partition {

void Witnesses::hear(const FeedReport& report, Instant now) {
  const bool has_records = !report.times.empty() && !report.repeats && !report.times.has_cluster_times;
  if (!has_records && !report.event_time) return;
  advance(now);
  if (!round_) round_ = Round{.ends_at = now + kRound};
  const Duration uptime = now.time_since_epoch();
  if (has_records) {
    TimeSample records{report.times.points};
    for (TimeSample::Point& point : records.points) point.time -= uptime;
    round_->records.add(records);
  }
  if (report.event_time) round_->medians.add(TimeSample{{{*report.event_time - uptime, 1}}});
}

void Witnesses::advance(Instant now) {
  if (!round_ || now < round_->ends_at) return;
  Timestamp verdict = kEndOfTime;
  for (TimeSample* sample : {&round_->records, &round_->medians}) {
    if (!sample->empty()) verdict = std::min(verdict, sample->median());
  }
  round_.reset();
  verdicts_.push_back(verdict);
  if (verdicts_.size() > kRounds) verdicts_.pop_front();
}

Timestamp Witnesses::time_at(Instant now) const {
  return verdicts_.size() < kRounds ? kBeginningOfTime : std::ranges::min(verdicts_) + now.time_since_epoch();
}

}  // namespace millrace::partition
