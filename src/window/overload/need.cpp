#include "window/overload/need.h"

namespace millrace::window {
namespace {

constexpr size_t kMovesMin = 4;
constexpr Duration kPaceSpan = 10s;
// Event time has stopped once it has rested this many times as long as it used to.
constexpr int kRestsUntilStopped = 4;
constexpr double kSlowedPace = 2;
constexpr double kWeightOfThePast = 0.8;

}  // namespace

void PaceMeter::note(Instant now, Timestamp event_time, uint64_t records) {
  records_ += records;
  if (moves_.size() >= kMovesMin) {
    const Duration usual_rest = (moves_.back().at - moves_.front().at) / (std::ssize(moves_) - 1);
    if (now - moves_.back().at > kRestsUntilStopped * usual_rest) moves_.clear();
  }
  if (!moves_.empty() && event_time == moves_.back().event_time) return;
  moves_.push_back({now, event_time, records_});
  while (moves_.size() > kMovesMin && now - moves_.front().at > kPaceSpan) moves_.pop_front();
}

TablePace PaceMeter::pace() const {
  if (moves_.size() < kMovesMin) return {};
  const Sample& first = moves_.front();
  const Sample& last = moves_.back();
  const double event_seconds = std::max(in_seconds(last.event_time - first.event_time), 0.0);
  const double seconds = std::max(in_seconds(last.at - first.at), event_seconds / kSlowedPace);
  return {static_cast<double>(last.records - first.records) / seconds, event_seconds / seconds};
}

void Price::Ratio::add(double more_seconds, double more_units) {
  const double weight = more_units > 0 ? kWeightOfThePast : 1;
  seconds = seconds * weight + more_seconds;
  units = units * weight + more_units;
}

void Price::note(const SetCost::Spent& spent) {
  per_record_.add(in_seconds(spent.scanning), static_cast<double>(spent.records));
  per_event_second_.add(in_seconds(spent.merging), in_seconds(spent.sealed));
}

double Price::processors_at(TablePace pace) const {
  return per_record_.seconds_per_unit() * pace.records +
         per_event_second_.seconds_per_unit() * pace.event_seconds;
}

}  // namespace millrace::window
