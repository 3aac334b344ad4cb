// The sets of standing queries.
#include <algorithm>
#include <set>

#include "grid/workload/query.h"

namespace millrace::grid {
namespace {

using enum Aggregate::Function;

constexpr int64_t kSlide = 10 * kSecond;

Filter equals(Col column, int64_t value) { return {{column}, value, value}; }

// The nth of endlessly many distinct lists of aggregates and window sizes, which repeat after five and grow.
Query nth_report(int64_t n, Col key) {
  const std::vector<Aggregate> lists[] = {
      {{kSum, kLoad}, {kRows}},
      {{kAvg, kLoad}},
      {{kMax, kLoad}},
      {{kMin, kVoltage}, {kMax, kVoltage}},
      {{kAvg, kVoltage}, {kCount, kVoltage}},
  };
  constexpr int64_t kSizes[] = {5 * kMinute, kMinute, 15 * kMinute, 2 * kMinute, 10 * kMinute};
  return {.keys = {{key}},
          .aggregates = lists[n % 5],
          .slide = kSlide,
          .size = kSizes[(n + n / 5) % 5] + n / 25 * kSlide};
}

Query whole_grid_load(int64_t n) {
  const std::vector<Aggregate> lists[] = {
      {{kSum, kLoad}, {kRows}},         {{kAvg, kLoad}}, {{kMax, kLoad}}, {{kMin, kLoad}, {kMax, kLoad}},
      {{kSum, kLoad}, {kCount, kLoad}},
  };
  Query query{.keys = {{kFeeder}},
              .aggregates = lists[n % 5],
              .slide = kSlide,
              .size = 5 * kMinute + n / 10 * kSlide};
  if (n / 5 % 2 == 1) query.filters = {equals(kStatus, 0)};
  return query;
}

Query district_feeders(int64_t n) {
  Query query = nth_report(n / kDistrictCount + n % 5 * 5, kFeeder);
  query.filters = {equals(kDistrict, n % kDistrictCount)};
  query.size += n / 300 * kHour / 2;
  return query;
}

// Ten over the whole grid, and the rest within a district.
Query substations_or_tariffs(int64_t n) {
  const Col key = n % 2 == 0 ? kSubstation : kTariff;
  Query query = nth_report(n / 2, key);
  if (n >= 10) query.filters = {equals(kDistrict, n * 7 % kDistrictCount)};
  return query;
}

// Half have their threshold in WHERE, and half in HAVING.
Query alarm(int64_t n) {
  const int64_t step = n / 4;
  Query query{.keys = {{kFeeder}}, .slide = kSlide, .size = kMinute};
  if (n % 4 == 0) {
    query.filters = {{.term = {kVoltage}, .greatest = 1849 + step * 2}};
    query.aggregates = {{kRows}, {kMin, kVoltage}};
  } else if (n % 4 == 1) {
    query.filters = {{.term = {kLoad}, .least = 62'500 - step * 20}};
    query.aggregates = {{kRows}, {kMax, kLoad}};
  } else if (n % 4 == 2) {
    query.aggregates = {{kSum, kLoad}};
    query.having = {true, 85'000'000 + step * 400'000};
  } else {
    query.aggregates = {{kMin, kVoltage}};
    query.having = {false, 1850 + step};
  }
  return query;
}

Query hourly_outages(int64_t n) {
  const int64_t hours = 1 + n / kDistrictCount;
  return {.filters = {equals(kDistrict, n % kDistrictCount), equals(kStatus, kOutage)},
          .keys = {{kDistrict}},
          .aggregates = {{kRows}},
          .slide = kHour,
          .size = hours * kHour};
}

Query overloaded_transformers_or_meters(int64_t n) {
  const bool meters = n % 2 == 1;
  return {.filters = {equals(kDistrict, n * 2 % kDistrictCount)},
          .keys = {{meters ? kMeter : kTransformer}},
          .aggregates = {{meters ? kMax : kSum, kLoad}},
          .having = Having{true, meters ? 55'000 + n * 100 : 500'000 + n * 5000},
          .slide = kMinute,
          .size = kMinute};
}

Filter random_filter(Dice& dice, const Fleet& fleet) {
  const auto range_within = [&](Term term, int64_t limit) {
    const int64_t least = dice.below(limit);
    return Filter{term, least, dice.between(least, limit - 1)};
  };
  const int64_t modulus = dice.between(2, 50);
  switch (dice.below(9)) {
    case 0:
      return equals(kDistrict, dice.below(kDistrictCount));
    case 1:
      return range_within({kDistrict}, kDistrictCount);
    case 2:
      return range_within({kFeeder}, fleet.feeders());
    case 3:
      return range_within({kTariff}, kTariffs.size());
    case 4:
      return range_within({kStatus}, kStatuses.size());
    case 5:
      return range_within({kTransformer, modulus}, modulus);
    case 6:
      return range_within({kLoad}, 3000);
    case 7:
      return {.term = {kLoad}, .least = dice.below(20'000)};
    default:
      return {.term = {kVoltage}, .greatest = dice.between(2100, 2340)};
  }
}

Query random_query(Dice& dice, const Fleet& fleet) {
  constexpr Col kKeys[] = {kFeeder, kSubstation, kDistrict, kDistrict,   kTariff,
                           kTariff, kStatus,     kStatus,   kTransformer};
  constexpr int64_t kSlideSeconds[] = {5, 10, 10, 15, 20, 30, 45, 60};
  Query query;
  for (int64_t left = dice.between(1, 3); left > 0; --left)
    query.filters.push_back(random_filter(dice, fleet));
  for (int64_t left = dice.between(0, 2); left > 0; --left) {
    const Col column = dice.pick(kKeys);
    if (!query.keys.empty() && query.keys[0].column == column) continue;
    query.keys.push_back({column, column == kTransformer ? dice.between(2, 100) : 0});
  }
  // As people would, ask for fine groups within a district only.
  if (std::ranges::any_of(query.keys,
                          [](Term key) { return key.column == kFeeder || key.column == kSubstation; })) {
    query.filters[0] = equals(kDistrict, dice.below(kDistrictCount));
  }
  for (int64_t left = dice.between(1, 3); left > 0; --left) {
    query.aggregates.push_back(
        {static_cast<Aggregate::Function>(dice.between(kRows, kMax)), dice.percent(50) ? kLoad : kVoltage});
  }
  if (dice.percent(25)) {
    query.aggregates.front() = {dice.percent(50) ? kRows : kMax, kLoad};
    query.having = {dice.percent(75), dice.below(5000)};
  }
  query.slide = dice.pick(kSlideSeconds) * kSecond;
  query.size = query.slide + (dice.percent(30) ? 0 : dice.between(1, 60) * 5 * kSecond);
  return query;
}

}  // namespace

std::vector<Query> grid_queries(int count) {
  struct Kind {
    Query (*make)(int64_t);
    int64_t in_600;
    int64_t made = 0;
  };
  Kind kinds[] = {{whole_grid_load, 10}, {district_feeders, 300}, {substations_or_tariffs, 100},
                  {alarm, 100},          {hourly_outages, 60},    {overloaded_transformers_or_meters, 30}};
  std::vector<Query> queries;
  while (std::ssize(queries) < count) {
    Kind& furthest_behind =
        *std::ranges::min_element(kinds, {}, [](const Kind& kind) { return kind.made * 600 / kind.in_600; });
    queries.push_back(furthest_behind.make(furthest_behind.made++));
  }
  return queries;
}

std::vector<Query> hard_queries(int count, const Workload& workload) {
  Dice dice(workload.options().seed, count);
  return distinct_queries(count, [&] { return random_query(dice, workload.fleet()); });
}

std::vector<Query> distinct_queries(int count, const std::function<Query()>& draw) {
  std::set<std::string> seen;
  std::vector<Query> queries;
  while (std::ssize(queries) < count) {
    const Query query = draw();
    if (seen.insert(select_sql(query, "t", {})).second) queries.push_back(query);
  }
  return queries;
}

Query table_digest_query() {
  return {.keys = {{kDistrict}, {kTariff}},
          .aggregates = {
              {kRows}, {kIdDigest}, {kSum, kLoad}, {kCount, kLoad}, {kSum, kVoltage}, {kCount, kVoltage}}};
}

}  // namespace millrace::grid
