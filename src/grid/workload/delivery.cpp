#include "grid/workload/delivery.h"

#include <algorithm>
#include <optional>

namespace millrace::grid {
namespace {

constexpr int kFeedsPerHotKey = 8;

}  // namespace

Workload::Workload(const WorkloadOptions& options)
    : options_(options),
      fleet_(options.seed, options.meters, options.hot_group),
      first_meter_of_feed_(cut_unevenly(options.meters, options.feeds, 3, Dice(options.seed, 0))) {
  for (int feed = 0; options.hot_keys && feed < options.feeds; feed += kFeedsPerHotKey) {
    int64_t& meter = hot_meters_.emplace_back(first_meter_of_feed_[feed]);
    while (fleet_.clock(meter) != Fleet::Clock::kRight) ++meter;
  }
}

Record Workload::record(ReadingId id, Fleet::Traits traits) const {
  Record record = fleet_.reading(id.meter, traits, id.due);
  // To the microsecond, and without jitter, or its readings would share keys.
  if (std::ranges::binary_search(hot_meters_, id.meter)) record[kTs] = id.due;
  return record;
}

std::vector<Record> Workload::records(std::span<const Delivery> deliveries) const {
  std::vector<Fleet::Traits> traits(deliveries.size());
  for (size_t i = 0; i < traits.size(); ++i) traits[i] = fleet_.traits(deliveries[i].id.meter);
  std::vector<Record> records;
  records.reserve(traits.size());
  for (size_t i = 0; i < traits.size(); ++i) records.push_back(record(deliveries[i].id, traits[i]));
  return records;
}

std::vector<ReadingId> Workload::due_between(int feed, int64_t from, int64_t to) const {
  // The feed's meters take turns, evenly spaced over the period.
  const int64_t first = first_meter_of_feed_[feed];
  const int64_t meters = meters_of(feed);
  to = std::min(to, options_.end);
  std::vector<ReadingId> ids;
  for (int64_t round = from - from % kReportPeriod; round < to; round += kReportPeriod) {
    const auto turn_at = [&](int64_t time) {
      return (std::clamp<int64_t>(time - round, 0, kReportPeriod) * meters + kReportPeriod - 1) /
             kReportPeriod;
    };
    ids.reserve(ids.size() + turn_at(to) - turn_at(from));
    for (int64_t turn = turn_at(from), end = turn_at(to); turn < end; ++turn) {
      ids.push_back({first + turn, round + turn * kReportPeriod / meters});
    }
  }
  if (options_.hot_keys && feed % kFeedsPerHotKey == 0) {
    for (ReadingId& id : ids) id.meter = hot_meters_[feed / kFeedsPerHotKey];
  }
  return ids;
}

Workload::Sendings Workload::sendings(ReadingId id) const {
  constexpr int64_t kResentWithin = 5 * kSecond;
  Dice dice(~options_.seed + id.meter, id.due);
  const bool delayed = dice.percent(options_.delayed_percent);
  int64_t first = id.due + (delayed ? dice.below(options_.lateness - kJitterMax) : 0);
  const std::optional<int64_t> again_after = dice.percent(options_.resent_percent)
                                                 ? std::optional<int64_t>(dice.below(kResentWithin))
                                                 : std::nullopt;
  if (options_.late_percent > 0 && dice.percent(options_.late_percent))
    first = id.due + options_.lateness + dice.below(options_.late_seconds * 1000) * kMillisecond;
  return {first, again_after ? first + *again_after : INT64_MAX};
}

FeedQueue::FeedQueue(const Workload& workload, int feed, int64_t tick)
    : workload_(&workload), feed_(feed), tick_(tick), position_(workload.options().begin) {}

void FeedQueue::take_tick(std::vector<Delivery>& out) {
  const auto schedule = [&](Delivery delivery, int64_t time) {
    if (time >= workload_->options().end) return;
    if (time < position_ + tick_) return out.push_back(delivery);
    const auto ticks_ahead = static_cast<size_t>((time - position_) / tick_);
    if (held_.size() <= ticks_ahead) held_.resize(ticks_ahead + 1);
    held_[ticks_ahead].push_back(delivery);
  };
  for (const ReadingId id : workload_->due_between(feed_, position_, position_ + tick_)) {
    const auto [first, again] = workload_->sendings(id);
    schedule({id, false}, first);
    schedule({id, true}, again);
  }
  if (!held_.empty()) {
    out.insert(out.end(), held_.front().begin(), held_.front().end());
    held_.pop_front();
  }
  position_ += tick_;
}

}  // namespace millrace::grid
