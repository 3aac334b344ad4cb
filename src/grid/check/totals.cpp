#include "grid/check/totals.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace millrace::grid {
namespace {

constexpr int64_t kAllTime = INT64_MAX;

int64_t evaluate(Term term, const Columns& columns, uint32_t row) {
  const int64_t value = columns[term.column][row];
  if (term.modulus != 0) return value % term.modulus;
  return term.width == 0 || value == kNull ? value : value / term.width;
}

bool passes(const Filter& filter, int64_t value) {
  const bool is_within = value >= filter.least && value <= filter.greatest;
  return filter.is_negated ? !is_within && value != kNull : is_within;
}

int64_t stretch_of(const Query& query) {
  return query.size == 0 ? kAllTime : std::gcd(query.slide, query.size);
}

std::set<Aggregate> aggregates_apart(const Query& query) {
  std::set<Aggregate> apart(query.aggregates.begin(), query.aggregates.end());
  std::erase_if(apart,
                [](const Aggregate& each) { return !each.filter && each.function != Aggregate::kDistinct; });
  return apart;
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

int64_t Totals::Cell::value(const Aggregate& aggregate) const {
  const Measure& of = measure(aggregate.column);
  if (aggregate.function == Aggregate::kRows) return rows;
  if (aggregate.function == Aggregate::kIdDigest) return id_digest;
  if (aggregate.function == Aggregate::kDistinct) return distinct;
  if (aggregate.function == Aggregate::kCount) return of.count;
  if (of.count == 0) return kNull;
  if (aggregate.function == Aggregate::kMin) return of.least;
  return aggregate.function == Aggregate::kMax ? of.greatest : of.sum;
}

double Totals::Cell::result(const Aggregate& aggregate) const {
  const int64_t exact = value(aggregate);
  if (exact == kNull) return std::nan("");
  const bool has_unit = aggregate.function >= Aggregate::kSum && aggregate.function <= Aggregate::kMax;
  const int64_t count = aggregate.function == Aggregate::kAvg ? measure(aggregate.column).count : 1;
  return static_cast<double>(exact) / static_cast<double>(count * (has_unit ? unit_of(aggregate.column) : 1));
}

Totals::Signature Totals::signature(const Query& query) {
  return {query.filters, query.keys, stretch_of(query), aggregates_apart(query), query.reach};
}

Totals::Totals(const Query& query)
    : filters_(query.filters),
      keys_(query.keys),
      stretch_(stretch_of(query)),
      load_(query.reach != 0 ? kLoadChange : kLoad) {
  for (const Aggregate& aggregate : aggregates_apart(query)) {
    Query own{.filters = filters_, .keys = keys_, .slide = query.slide, .size = query.size};
    if (aggregate.filter) own.filters.push_back(*aggregate.filter);
    Totals& totals = *(apart_[aggregate] = std::make_unique<Totals>(own));
    if (aggregate.function == Aggregate::kDistinct) totals.counted_ = aggregate.column;
  }
}

void Totals::add(std::span<const Chunk> chunks) {
  for (const auto& [aggregate, totals] : apart_) totals->add(chunks);
  for (int64_t district = 0; district < kDistrictCount; ++district) {
    const auto rules_out = [&](const Filter& filter) {
      return filter.term == Term{kDistrict} && !passes(filter, district);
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
  for (const Filter& filter : filters_) {
    size_t kept = 0;
    for (const uint32_t row : selected_) {
      const int64_t value = evaluate(filter.term, columns, row);
      selected_[kept] = row;
      kept += passes(filter, value) ? 1 : 0;
    }
    selected_.resize(kept);
  }
}

void Totals::add_selected(const Columns& columns) {
  Stretch* stretch = nullptr;
  int64_t start = 0;
  for (const uint32_t row : selected_) {
    const int64_t time = columns[kTs][row];
    if (stretch == nullptr || time < start || time - start >= stretch_) {
      start = time - time % stretch_;
      stretch = &by_start_[start];
    }
    GroupKey key = 0;
    for (const Term term : keys_) key = extend_key(key, evaluate(term, columns, row));
    if (counted_ && columns[*counted_][row] != kNull) stretch->values.emplace(key, columns[*counted_][row]);
    Cell& cell = stretch->groups[key];
    ++cell.rows;
    if (stretch_ == kAllTime) {
      const int64_t ids = columns[kMeter][row] + columns[kTransformer][row] + columns[kFeeder][row] +
                          columns[kSubstation][row];
      cell.id_digest += ids % kIdDigestModulus;
    }
    cell.load.add(columns[load_][row]);
    cell.voltage.add(columns[kVoltage][row]);
  }
}

void Totals::forget_before(int64_t time) {
  by_start_.erase(by_start_.begin(), by_start_.lower_bound(time));
  for (const auto& [aggregate, totals] : apart_) totals->forget_before(time);
}

bool Totals::has_records(int64_t begin, int64_t end) const {
  return by_start_.lower_bound(begin) != by_start_.lower_bound(end);
}

Totals::Groups Totals::sum(int64_t begin, int64_t end) const {
  Groups window;
  decltype(Stretch::values) seen;
  for (auto stretch = by_start_.lower_bound(begin); stretch != by_start_.lower_bound(end); ++stretch) {
    window.reserve(stretch->second.groups.size());
    for (const auto& [key, cell] : stretch->second.groups) {
      Cell& total = window[key];
      total.rows += cell.rows;
      total.id_digest += cell.id_digest;
      total.load.add(cell.load);
      total.voltage.add(cell.voltage);
    }
    for (const auto& value : stretch->second.values)
      window[value.first].distinct += seen.insert(value).second ? 1 : 0;
  }
  return window;
}

Answer Totals::answer(const Query& query, int64_t begin, int64_t end) const {
  std::map<Aggregate, Groups> apart;
  for (const auto& [aggregate, totals] : apart_) apart[aggregate] = totals->sum(begin, end);
  Answer answer;
  for (const auto& [key, cell] : sum(begin, end)) {
    const auto cell_for = [&](const Aggregate& aggregate) {
      const auto own = apart.find(aggregate);
      return own == apart.end() ? cell : own->second[key];
    };
    if (const auto& having = query.having) {
      const int64_t tested = cell_for(query.aggregates.front()).value(query.aggregates.front());
      if (tested == kNull || (having->above ? tested <= having->threshold : tested >= having->threshold))
        continue;
    }
    answer.keys.push_back(key);
    for (const Aggregate& aggregate : query.aggregates)
      answer.values.push_back(cell_for(aggregate).result(aggregate));
  }
  return answer;
}

}  // namespace millrace::grid
