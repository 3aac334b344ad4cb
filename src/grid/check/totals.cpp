#include "grid/check/totals.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace millrace::grid {
namespace {

constexpr int64_t kAllTime = INT64_MAX;

int64_t evaluate(Term term, const Columns& columns, uint32_t row) {
  const int64_t value = columns[term.column][row];
  return term.modulus == 0 ? value : value % term.modulus;
}

int64_t stretch_of(const Query& query) {
  return query.size == 0 ? kAllTime : std::gcd(query.slide, query.size);
}

}  // namespace

void Totals::Measure::add(int64_t value) {
  if (value != kNull) add({1, value, static_cast<int32_t>(value), static_cast<int32_t>(value)});
}

void Totals::Measure::add(const Measure& other) {
  count += other.count;
  sum += other.sum;
  least = std::min(least, other.least);
  greatest = std::max(greatest, other.greatest);
}

int64_t Totals::Cell::value(Aggregate aggregate) const {
  const Measure& of = measure(aggregate.column);
  if (aggregate.function == Aggregate::kRows) return rows;
  if (aggregate.function == Aggregate::kIdDigest) return id_digest;
  if (aggregate.function == Aggregate::kCount) return of.count;
  if (of.count == 0) return kNull;
  if (aggregate.function == Aggregate::kMin) return of.least;
  return aggregate.function == Aggregate::kMax ? of.greatest : of.sum;
}

double Totals::Cell::result(Aggregate aggregate) const {
  const int64_t exact = value(aggregate);
  if (exact == kNull) return std::nan("");
  const bool has_unit = aggregate.function >= Aggregate::kSum && aggregate.function <= Aggregate::kMax;
  const int64_t count = aggregate.function == Aggregate::kAvg ? measure(aggregate.column).count : 1;
  return static_cast<double>(exact) / static_cast<double>(count * (has_unit ? unit_of(aggregate.column) : 1));
}

Totals::Signature Totals::signature(const Query& query) {
  return {query.filters, query.keys, stretch_of(query)};
}

Totals::Totals(const Query& query)
    : filters_(query.filters), keys_(query.keys), stretch_(stretch_of(query)) {}

void Totals::add(std::span<const Chunk> chunks) {
  for (int64_t district = 0; district < kDistrictCount; ++district) {
    const auto rules_out = [&](const Filter& filter) {
      return filter.term == Term{kDistrict} && (district < filter.least || district > filter.greatest);
    };
    if (std::ranges::any_of(filters_, rules_out)) continue;
    for (const Chunk& chunk : chunks) {
      select(chunk[district]);
      add_selected(chunk[district]);
    }
  }
}

void Totals::select(const Columns& columns) {
  selected_.resize(columns[kTs].size());
  std::iota(selected_.begin(), selected_.end(), 0);
  for (const Filter filter : filters_) {
    size_t kept = 0;
    for (const uint32_t row : selected_) {
      const int64_t value = evaluate(filter.term, columns, row);
      selected_[kept] = row;
      kept += static_cast<size_t>(value >= filter.least) & static_cast<size_t>(value <= filter.greatest);
    }
    selected_.resize(kept);
  }
}

void Totals::add_selected(const Columns& columns) {
  Groups* groups = nullptr;
  int64_t start = 0;
  for (const uint32_t row : selected_) {
    const int64_t time = columns[kTs][row];
    if (groups == nullptr || time < start || time - start >= stretch_) {
      start = time - time % stretch_;
      groups = &by_start_[start];
    }
    GroupKey key = 0;
    for (const Term term : keys_) key = extend_key(key, evaluate(term, columns, row));
    Cell& cell = (*groups)[key];
    ++cell.rows;
    if (stretch_ == kAllTime) {
      const int64_t ids = columns[kMeter][row] + columns[kTransformer][row] + columns[kFeeder][row] +
                          columns[kSubstation][row];
      cell.id_digest += ids % kIdDigestModulus;
    }
    cell.load.add(columns[kLoad][row]);
    cell.voltage.add(columns[kVoltage][row]);
  }
}

void Totals::forget_before(int64_t time) { by_start_.erase(by_start_.begin(), by_start_.lower_bound(time)); }

bool Totals::has_records(int64_t begin, int64_t end) const {
  return by_start_.lower_bound(begin) != by_start_.lower_bound(end);
}

Answer Totals::answer(const Query& query, int64_t begin, int64_t end) const {
  Groups window;
  for (auto stretch = by_start_.lower_bound(begin); stretch != by_start_.lower_bound(end); ++stretch) {
    window.reserve(stretch->second.size());
    for (const auto& [key, cell] : stretch->second) {
      Cell& total = window[key];
      total.rows += cell.rows;
      total.id_digest += cell.id_digest;
      total.load.add(cell.load);
      total.voltage.add(cell.voltage);
    }
  }
  Answer answer;
  for (const auto& [key, cell] : window) {
    if (const auto& having = query.having) {
      const int64_t tested = cell.value(query.aggregates.front());
      if (tested == kNull || (having->above ? tested <= having->threshold : tested >= having->threshold))
        continue;
    }
    answer.keys.push_back(key);
    for (const Aggregate aggregate : query.aggregates) answer.values.push_back(cell.result(aggregate));
  }
  return answer;
}

}  // namespace millrace::grid
