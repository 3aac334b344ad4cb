#include "grid/workload/topology.h"

#include <optional>

namespace millrace::grid {
namespace {

constexpr int64_t kAnnouncedAheadMax = kMinute;

// Evenly spaced, and in whole milliseconds.
std::vector<int64_t> times_between(int64_t begin, int64_t end, double per_second) {
  std::vector<int64_t> times;
  for (int turn = 0; turn + 0.5 < per_second * static_cast<double>(end - begin) / kSecond; ++turn)
    times.push_back(begin + static_cast<int64_t>((turn + 0.5) * 1000 / per_second) * kMillisecond);
  return times;
}

std::optional<size_t> in_force(const auto& timelines, int64_t key, int64_t time) {
  const auto timeline = timelines.find(key);
  if (timeline == timelines.end()) return std::nullopt;
  const auto next = timeline->second.upper_bound(time);
  return next == timeline->second.begin() ? std::nullopt : std::optional(std::prev(next)->second);
}

}  // namespace

Topology::Topology(const Fleet& fleet, const HubOptions& options, uint64_t seed, int64_t begin, int64_t end) {
  Dice dice(seed, ~uint64_t{0});
  for (const int64_t at : times_between(begin, end, options.erasures_per_second)) {
    const int64_t meter = dice.below(fleet.meters());
    if (fleet.clock(meter) == Fleet::Clock::kRight && erased_.insert(meter).second)
      erasures_.push_back({at, fleet.meter_id(meter)});
  }
  for (const int64_t at : times_between(begin, end, options.moves_per_second)) {
    const int64_t meter = dice.below(fleet.meters());
    const int64_t shifts[] = {-dice.below(options.history_seconds * kSecond), 0,
                              dice.below(kAnnouncedAheadMax)};
    // It goes where another meter is.
    const Move move{at, fleet.meter_id(meter), at + dice.pick(shifts),
                    fleet.traits(dice.below(fleet.meters()))};
    if (!is_erased(meter) && of_meter_[move.meter_id].emplace(move.since, moves_.size()).second)
      moves_.push_back(move);
  }
  for (const int64_t at : times_between(begin, end, options.feeder_moves_per_second)) {
    const int64_t neighbour = dice.below(fleet.feeders());
    const FeederMove move{at, dice.below(fleet.feeders()), at, Fleet::substation_of(neighbour),
                          fleet.district_of(neighbour)};
    if (of_feeder_[move.feeder].emplace(move.since, feeder_moves_.size()).second)
      feeder_moves_.push_back(move);
  }
}

void Topology::place(Record& record) const {
  if (const std::optional<size_t> move = in_force(of_meter_, record[kMeter], record[kTs]))
    Fleet::place(record, moves_[*move].to);
  if (const std::optional<size_t> move = in_force(of_feeder_, record[kFeeder], record[kTs])) {
    record[kSubstation] = feeder_moves_[*move].substation;
    record[kDistrict] = feeder_moves_[*move].district;
  }
}

}  // namespace millrace::grid
