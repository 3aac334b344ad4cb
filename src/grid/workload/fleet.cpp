#include "grid/workload/fleet.h"

#include <algorithm>
#include <bit>

namespace millrace::grid {
namespace {

constexpr int64_t kFeedersPerSubstation = 7;
constexpr int64_t kTransformersPerBlock = 64;
constexpr int64_t kMetersPerTransformer = 25;

// Separates the seed's uses.
enum Purpose : uint8_t { kTopology = 1, kTraits, kClockError, kOutages, kWalk, kNoise };

uint64_t seed_for(uint64_t seed, Purpose purpose) { return seed ^ uint64_t{purpose} << 56; }

}  // namespace

std::vector<int64_t> cut_unevenly(int64_t total, int64_t count, double skew, Dice dice) {
  // Weights are 1 + u^power * tail for uniform u: most are small, and the greatest is `skew` times the mean.
  const auto power = static_cast<int>(2 * skew);
  const double tail = (skew - 1) / (1 - skew / (power + 1));
  std::vector<double> sums(count + 1);
  for (int64_t i = 0; i < count; ++i) {
    const double u = static_cast<double>(dice.below(1'000'000)) / 1e6;
    double excess = tail;
    for (int times = 0; times < power; ++times) excess *= u;
    sums[i + 1] = sums[i] + 1 + excess;
  }
  std::vector<int64_t> edges(count + 1);
  for (int64_t i = 0; i <= count; ++i) {
    edges[i] = i + static_cast<int64_t>(sums[i] / sums.back() * static_cast<double>(total - count));
  }
  return edges;
}

Fleet::Fleet(uint64_t seed, int64_t meters, bool hot_group)
    : seed_(seed), meters_(meters), hot_group_(hot_group) {
  const int64_t substations = std::max(meters / 10'000, kDistrictCount);
  const int64_t feeders = substations * kFeedersPerSubstation;
  transformers_ = std::max(meters / kMetersPerTransformer, feeders);
  const auto first_transformers =
      cut_unevenly(transformers_, feeders, 10, Dice(seed_for(seed, kTopology), 0));
  blocks_.resize(transformers_ / kTransformersPerBlock + 1);
  for (const int64_t first : first_transformers)
    blocks_[first / kTransformersPerBlock].feeder_starts |= uint64_t{1} << first % kTransformersPerBlock;
  for (int64_t feeder = -1; Block& block : blocks_) {
    block.feeder_before = feeder;
    feeder += std::popcount(block.feeder_starts);
  }
  const auto by_district = cut_unevenly(substations, kDistrictCount, 3, Dice(seed_for(seed, kTopology), 1));
  for (int64_t district = 0; district < kDistrictCount; ++district) {
    district_of_feeder_.resize(by_district[district + 1] * kFeedersPerSubstation, district);
  }
}

int64_t Fleet::substation_of(int64_t feeder) { return feeder / kFeedersPerSubstation; }

void Fleet::place(Record& record, Traits traits) {
  record[kTransformer] = traits.transformer;
  record[kFeeder] = traits.feeder;
  record[kSubstation] = substation_of(traits.feeder);
  record[kDistrict] = traits.district;
  record[kTariff] = traits.tariff < 0 ? kNull : traits.tariff;
}

Fleet::Traits Fleet::traits(int64_t meter) const {
  static constexpr int8_t kTariffMix[] = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1,
                                          1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 3, 4, 4, 5, -1};
  Dice dice(seed_for(seed_, kTraits), meter);
  const uint32_t transformer = hot_group_ && meter % 2 == 0 ? 0 : dice.below(transformers_);
  const Block& block = blocks_[transformer / kTransformersPerBlock];
  const int32_t feeder =
      block.feeder_before + std::popcount(block.feeder_starts << (63 - transformer % kTransformersPerBlock));
  return {static_cast<int32_t>(transformer), feeder, district_of_feeder_[feeder], dice.pick(kTariffMix)};
}

int64_t Fleet::meter_id(int64_t meter) const {
  // Each step is a bijection on 40 bits, so ids are distinct.
  constexpr uint64_t kMask = (uint64_t{1} << 40) - 1;
  uint64_t id = (static_cast<uint64_t>(meter) + seed_) * 0x9e3779b97f & kMask;
  id = (id ^ id >> 20) * 0xbf58476d1d & kMask;
  return static_cast<int64_t>(id ^ id >> 20);
}

Fleet::Clock Fleet::clock(int64_t meter) const {
  const int64_t draw = Dice(seed_for(seed_, kClockError), meter).below(3000);
  return draw < 3 ? static_cast<Clock>(draw + 1) : Clock::kRight;
}

int64_t Fleet::clock_error(int64_t meter) const {
  const Clock kind = clock(meter);
  if (kind == Clock::kRight) return 0;
  Dice dice(seed_for(seed_, kClockError), ~meter);
  constexpr int64_t kDaySeconds = 86'400;
  if (kind == Clock::kMinutesAhead) return dice.between(1, 300) * kSecond;
  if (kind == Clock::kDaysBehind) return -dice.between(kDaySeconds, 30 * kDaySeconds) * kSecond;
  return dice.between(365 * kDaySeconds, 3650 * kDaySeconds) * kSecond;
}

// A line between random points a few minutes apart, with noise on top: a walk that needs no memory.
int64_t Fleet::load_watts(int64_t meter, int64_t tariff, int64_t due, Dice& noise) const {
  constexpr int64_t kReadingsPerLeg = 8;
  static constexpr int64_t kTypicalWatts[] = {900, 1100, 1400, 600, 6000, 30'000};
  const int64_t typical = kTypicalWatts[tariff == kNull ? 0 : tariff];
  const int64_t step = due / kReportPeriod + meter;
  const auto point = [&](int64_t leg) {
    return Dice(seed_for(seed_, kWalk) + meter, leg).below(2 * typical);
  };
  const int64_t from = point(step / kReadingsPerLeg);
  const int64_t to = point(step / kReadingsPerLeg + 1);
  return from + (to - from) * (step % kReadingsPerLeg) / kReadingsPerLeg + noise.below(typical / 8);
}

Record Fleet::reading(int64_t meter, Traits traits, int64_t due) const {
  constexpr int64_t kOutageLength = 2 * kMinute;
  Dice noise(seed_for(seed_, kNoise) + meter, due);

  Record record;
  record[kMeter] = meter_id(meter);
  record[kTs] =
      (due / kMillisecond - noise.below(kJitterMax / kMillisecond)) * kMillisecond + clock_error(meter);
  place(record, traits);

  const int64_t feeder = traits.feeder;
  const int64_t spell = (due + feeder * kSecond) / kOutageLength;
  if (Dice(seed_for(seed_, kOutages) + feeder, spell).below(200) == 0) {
    record[kLoad] = 0;
    record[kVoltage] = kNull;
    record[kStatus] = kOutage;
    return record;
  }
  const int64_t luck = noise.below(1000);
  const int64_t sag = luck == 999 ? noise.below(400) : 0;
  record[kLoad] = luck < 5 ? kNull : load_watts(meter, record[kTariff], due, noise);
  record[kVoltage] = luck >= 5 && luck < 15 ? kNull : 2240 + feeder * 37 % 80 + noise.below(40) - sag;
  record[kStatus] = luck < 30 ? 1 : luck == 30 ? 2 : 0;
  return record;
}

}  // namespace millrace::grid
