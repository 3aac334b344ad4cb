#include "grid/check/totals.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace millrace::grid {
namespace {

int64_t evaluate(Term term, const Chunk& chunk, uint32_t row) {
  const int64_t value = chunk.columns[term.column][row];
  return term.modulus == 0 ? value : value % term.modulus;
}

int64_t stretch_of(const Query& query) {
  return query.size == 0 ? INT64_MAX : std::gcd(query.slide, query.size);
}

}  // namespace

void Chunk::add(const Record& record) {
  for (size_t i = 0; i < record.size(); ++i) columns[i].push_back(record[i]);
  rows_of_district[record[kDistrict]].push_back(rows++);
}

void Chunk::clear() {
  for (auto& column : columns) column.clear();
  for (auto& district : rows_of_district) district.clear();
  rows = 0;
}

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

void Totals::select(const Chunk& chunk) {
  const auto one_district = std::ranges::find_if(filters_, [](const Filter& filter) {
    return filter.term == Term{kDistrict} && filter.least == filter.greatest;
  });
  if (one_district != filters_.end()) {
    selected_ = chunk.rows_of_district[one_district->least];
  } else {
    selected_.resize(chunk.rows);
    std::iota(selected_.begin(), selected_.end(), 0);
  }
  for (const Filter filter : filters_) {
    size_t kept = 0;
    for (const uint32_t row : selected_) {
      const int64_t value = evaluate(filter.term, chunk, row);
      selected_[kept] = row;
      kept += static_cast<size_t>(value >= filter.least) & static_cast<size_t>(value <= filter.greatest);
    }
    selected_.resize(kept);
  }
}

void Totals::add(const Chunk& chunk) {
  select(chunk);
  const auto& columns = chunk.columns;
  Groups* groups = nullptr;
  int64_t start = 0;
  for (const uint32_t row : selected_) {
    const int64_t time = columns[kTs][row];
    if (groups == nullptr || time < start || time - start >= stretch_) {
      start = time - time % stretch_;
      groups = &by_start_[start];
    }
    GroupKey key = 0;
    for (const Term term : keys_) key = extend_key(key, evaluate(term, chunk, row));
    Cell& cell = (*groups)[key];
    ++cell.rows;
    cell.id_digest += (columns[kMeter][row] + columns[kTransformer][row] + columns[kFeeder][row] +
                       columns[kSubstation][row]) %
                      kIdDigestModulus;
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
