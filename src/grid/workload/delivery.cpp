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
  if (options.hub) topology_ = Topology(fleet_, *options.hub, options.seed, options.begin, options.end);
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
  for (size_t i = 0; i < traits.size(); ++i) {
    int64_t& load = records.emplace_back(record(deliveries[i].id, traits[i]))[kLoad];
    if (deliveries[i].corrects) load = load == kNull ? 0 : load + load / (load % 2 == 0 ? 8 : -8);
  }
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
  int64_t corrected = INT64_MAX;
  if (options_.hub && dice.percent(options_.hub->corrected_percent))
    corrected = first + kResentWithin + dice.below(options_.hub->history_seconds * kSecond);
  return {first, again_after ? first + *again_after : INT64_MAX, corrected};
}

std::array<Scheduled, 3> Workload::schedule(ReadingId id) const {
  const auto [first, again, corrected] = sendings(id);
  return {{{{id, false}, first}, {{id, true}, again}, {{id, true, true}, corrected}}};
}

int64_t Workload::probe_rounds() const {
  return options_.hub ? std::max<int64_t>(options_.end - probed_at(0), 0) / kSecond : 0;
}

int64_t Workload::probed_at(int64_t round) const {
  return options_.begin + options_.lateness + (round + 2) * kSecond;
}

std::vector<Record> Workload::probes(int64_t round) const {
  std::vector<Record> records(kDistrictCount);
  for (int32_t district = 0; Record& record : records) {
    record[kMeter] = fleet_.meter_id(fleet_.meters() + district);
    record[kTs] = options_.begin - 1 - round;
    Fleet::place(record, {.transformer = static_cast<int32_t>(fleet_.transformers() + district),
                          .feeder = static_cast<int32_t>(fleet_.feeders() + district),
                          .district = district});
    record[kLoad] = 1000;
    record[kVoltage] = 2300;
    ++district;
  }
  return records;
}

FeedQueue::FeedQueue(const Workload& workload, int feed, int64_t tick, std::span<const Scheduled> owed)
    : workload_(&workload), feed_(feed), tick_(tick), position_(workload.options().begin) {
  for (const Scheduled& later : owed) hold(later);
}

void FeedQueue::hold(const Scheduled& later) {
  const auto ticks_ahead = static_cast<size_t>((later.at - position_) / tick_);
  if (held_.size() <= ticks_ahead) held_.resize(ticks_ahead + 1);
  held_[ticks_ahead].push_back(later.delivery);
}

void FeedQueue::take_tick(std::vector<Delivery>& out) {
  for (const ReadingId id : workload_->due_between(feed_, position_, position_ + tick_)) {
    for (const Scheduled& sending : workload_->schedule(id)) {
      if (sending.at >= workload_->options().end) continue;
      sending.at < position_ + tick_ ? out.push_back(sending.delivery) : hold(sending);
    }
  }
  if (!held_.empty()) {
    out.insert(out.end(), held_.front().begin(), held_.front().end());
    held_.pop_front();
  }
  position_ += tick_;
}

}  // namespace millrace::grid
