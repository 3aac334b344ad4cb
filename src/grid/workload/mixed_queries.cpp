// Views as a utility's staff might each write them. Every choice is drawn by itself, and some are more
// popular.
#include <algorithm>

#include "grid/workload/query.h"

namespace millrace::grid {
namespace {

using enum Aggregate::Function;

constexpr int64_t kAny = Filter::kUnbounded;

// The first choice is drawn about twice as often as the mean, and the last seldom.
template <class Choices>
auto favourite(Dice& dice, const Choices& choices) {
  const int64_t one = dice.below(std::ssize(choices));
  return choices[std::min(one, dice.below(std::ssize(choices)))];
}

constexpr Filter worded(std::string_view wording, Col column, int64_t least, int64_t greatest) {
  return {.term = {column}, .least = least, .greatest = greatest, .wording = wording};
}

// Thresholds on computed doubles lie between two readings, where rounding cannot decide.
constexpr Filter kConditions[] = {
    worded("status = 'ok'", kStatus, 0, 0),
    worded("status <> 'outage'", kStatus, 0, 2),
    worded("tariff LIKE '%ial'", kTariff, 4, 5),
    worded("tariff NOT IN ('commercial', 'industrial')", kTariff, 0, 3),
    worded("load_kw > 0", kLoad, 1, kAny),
    worded("voltage IS NOT NULL", kVoltage, -kAny, kAny),
    worded("coalesce(tariff, 'standard') = 'standard'", kTariff, kNull, 0),
    worded("tariff LIKE 'time%'", kTariff, 1, 1),
    worded("load_kw * 1000 >= 1500", kLoad, 1500, kAny),
    worded("(tariff = 'night' OR tariff = 'prepaid')", kTariff, 2, 3),
    worded("voltage / 230 > 1.0102", kVoltage, 2324, kAny),
    worded("upper(tariff) = 'PREPAID'", kTariff, 3, 3),
};

// Those that few records meet.
constexpr Filter kTroubles[] = {
    worded("status <> 'ok'", kStatus, 1, 3),
    worded("status = 'outage'", kStatus, 3, 3),
    {.term = {kVoltage},
     .least = 2200,
     .greatest = 2400,
     .is_negated = true,
     .wording = "abs(voltage - 230) > 10.05"},
    worded("status IN ('estimated', 'tamper')", kStatus, 1, 2),
    worded("voltage / 230 < 0.9002", kVoltage, -kAny, 2070),
    worded("load_kw IS NULL", kLoad, kNull, kNull),
    worded("status LIKE 'tamp%'", kStatus, 2, 2),
    {.term = {kVoltage}, .least = 2070, .greatest = 2530, .is_negated = true},
};

Filter trouble(Dice& dice) {
  if (dice.percent(70)) return favourite(dice, kTroubles);
  if (dice.percent(50)) return {.term = {kLoad}, .least = dice.between(8, 12) * 5000};
  return {.term = {kVoltage}, .greatest = dice.between(200, 220) * 10 - 1};
}

Filter condition(Dice& dice) {
  if (dice.percent(30)) return trouble(dice);
  if (dice.percent(70)) return favourite(dice, kConditions);
  const int64_t tariff = dice.below(kTariffs.size());
  return dice.percent(60) ? Filter{{kTariff}, tariff, tariff} : Filter{{kLoad}, dice.between(1, 20) * 500};
}

// The part of the grid that someone looks after.
Filter area(Dice& dice, const Fleet& fleet) {
  const int64_t district = dice.below(kDistrictCount);
  if (dice.percent(75)) return {{kDistrict}, district, district};
  if (dice.percent(50)) return {{kDistrict}, district / 3 * 3, district / 3 * 3 + 2};
  const int64_t feeder = dice.below(fleet.feeders());
  return {{kFeeder}, feeder, feeder + dice.between(5, 200)};
}

// Fifty of them, the most popular first.
std::vector<std::vector<Term>> groupings() {
  constexpr Term kRegion{.column = kDistrict, .width = 10};
  constexpr Term kLoadBand{.column = kLoad, .width = 5000};
  constexpr Term kVolts{.column = kVoltage, .width = 10};
  constexpr Term kPhase{.column = kTransformer, .modulus = 3};
  constexpr Term kKilowatts{.column = kLoad, .width = 1000};
  const std::vector<Term> places = {{kFeeder}, {kDistrict}, {kSubstation}, kRegion};
  const std::vector<Term> traits = {{kTariff}, {kStatus}, kPhase, kLoadBand, kVolts, kKilowatts};

  std::vector<std::vector<Term>> all;
  all.reserve(50);
  for (const Term place : places) all.push_back({place});
  all.insert(all.end(), {{},
                         {{kTransformer}},
                         {{kMeter}},
                         {{kDistrict}, {kFeeder}},
                         {{kDistrict}, {kSubstation}},
                         {{kSubstation}, {kFeeder}},
                         {{kFeeder}, {kTransformer}}});
  for (size_t trait = 0; trait < traits.size(); ++trait) {
    all.push_back({traits[trait]});
    for (const Term place : places) all.push_back({place, traits[trait]});
    for (size_t other = 0; other < std::min<size_t>(trait, 2); ++other)
      all.push_back({traits[other], traits[trait]});
  }
  return all;
}

Aggregate aggregate(Dice& dice) {
  constexpr Aggregate kUsual[] = {{kRows},          {kSum, kLoad},    {kAvg, kLoad},
                                  {kMax, kLoad},    {kAvg, kVoltage}, {kMin, kVoltage},
                                  {kMax, kVoltage}, {kCount, kLoad},  {kMin, kLoad}};
  Aggregate drawn = favourite(dice, kUsual);
  if (dice.percent(10)) drawn.filter = condition(dice);
  return drawn;
}

Query person_query(Dice& dice, const Fleet& fleet, std::span<const std::vector<Term>> groupings) {
  constexpr int64_t kSlideSeconds[] = {10, 60, 30, 5, 15, 300, 20, 120};
  constexpr int64_t kSizeSeconds[] = {300, 60, 900, 600, 120, 3600, 1800, 30, 180};
  constexpr Col kCounted[] = {kFeeder, kMeter, kTransformer, kSubstation, kTariff};
  Query query{.keys = favourite(dice, groupings), .slide = favourite(dice, kSlideSeconds) * kSecond};
  query.size = std::max(query.slide, dice.percent(30) ? 0 : favourite(dice, kSizeSeconds) * kSecond);
  const auto groups_by = [&](Col column) { return std::ranges::count(query.keys, Term{column}) > 0; };

  // Nobody reads a row for each of millions of things, so fine groups come with an area or a trouble.
  const bool is_finest = groups_by(kMeter) || groups_by(kTransformer);
  const bool is_fine = is_finest || groups_by(kFeeder) || groups_by(kSubstation);
  bool is_narrow = is_finest || dice.percent(is_fine ? 80 : 30);
  if (is_narrow) query.filters.push_back(area(dice, fleet));
  if (is_finest || (is_fine && !is_narrow && (query.keys.size() > 1 || dice.percent(70)))) {
    query.filters.push_back(trouble(dice));
    is_narrow = true;
  } else if (dice.percent(60)) {
    query.filters.push_back(condition(dice));
    if (dice.percent(20)) query.filters.push_back(condition(dice));
  }

  for (int64_t left = dice.between(1, 3); left > 0; --left) {
    const Aggregate drawn = aggregate(dice);
    if (std::ranges::count(query.aggregates, drawn) == 0) query.aggregates.push_back(drawn);
  }
  if (const Col counted = favourite(dice, kCounted); dice.percent(6) && !groups_by(counted)) {
    const bool has_many = counted == kMeter || (counted == kTransformer && !is_narrow);
    query.aggregates.push_back({kDistinct, counted, has_many ? std::optional(trouble(dice)) : std::nullopt});
  }
  if (dice.percent(is_fine ? 30 : 8)) {
    const Aggregate tested = dice.percent(50) ? Aggregate{kRows} : Aggregate{kMax, kLoad};
    std::erase(query.aggregates, tested);
    query.aggregates.insert(query.aggregates.begin(), tested);
    query.having = {true, tested.is_count() ? dice.between(1, 10) * 5 : dice.between(2, 11) * 5000};
  }
  return query;
}

}  // namespace

std::vector<Query> mixed_queries(int count, const Workload& workload) {
  Dice dice(~workload.options().seed, count);
  const std::vector<std::vector<Term>> all = groupings();
  return distinct_queries(count, [&] { return person_query(dice, workload.fleet(), all); });
}

}  // namespace millrace::grid
