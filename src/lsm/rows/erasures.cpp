#include "lsm/rows/erasures.h"

#include "column/flags.h"
#include "lsm/rows/hash_sieve.h"

namespace millrace::lsm {

std::vector<Type> RuleTerms::after(std::vector<Type> types) {
  types.insert(types.end(), kColumns - 1, {TypeId::kTimestamp});
  types.push_back({TypeId::kBigint});
  return types;
}

RuleTerms RuleTerms::of(const Batch& rules, size_t row) {
  const auto columns = std::span(rules.columns).last(kColumns);
  const auto time_in = [&](size_t column) { return timestamp(columns[column].as<int64_t>()[row]); };
  return {{time_in(0), time_in(1)}, time_in(2), columns[3].as<Position>()[row]};
}

void RuleTerms::add_to(BatchBuilder& rules, size_t first) const {
  for (const Timestamp time : {times.begin, times.end, made_at}) rules[first++].add(micros(time));
  rules[first].add(position);
}

void RuleTerms::add_with_key(BatchBuilder& rules, const Batch& keys, size_t row) const {
  for (size_t i = 0; i < keys.columns.size(); ++i) rules[i].append(keys.columns[i], row, row + 1);
  add_to(rules, keys.columns.size());
}

ErasureRules::ErasureRules(ErasureShape shape, const Batch& rows) : shape_(std::move(shape)) {
  if (rows.rows == 0) return;
  const Rows key = consecutive(shape_.key.size());
  rows_ = rows.take(sorted_by(rows, key));
  keys_ = project(rows_, key);
  for (const uint64_t hash : hash_rows(keys_, key)) hashes_.insert(hash);
  for (size_t row = 0; row < rows_.rows; ++row) {
    const RuleTerms rule = RuleTerms::of(rows_, row);
    if (rule.names_arrivals() && !shape_.arrival) continue;
    if (rule.names_arrivals()) arrivals_.push_back(rule.times);
    extent_ =
        hull(extent_, shape_.arrival && !rule.names_arrivals() ? TimeRange{.end = rule.made_at} : rule.times);
    last_position_ = std::max(last_position_, rule.position);
  }
  std::ranges::sort(arrivals_);
  for (size_t i = 1; i < arrivals_.size(); ++i)
    arrivals_[i].end = std::max(arrivals_[i].end, arrivals_[i - 1].end);
}

void ErasureRules::encode(Buffer& out) const {
  millrace::encode(out, shape_);
  rows_.encode(out);
}

ErasureRules ErasureRules::decode(Reader& in) {
  return {millrace::decode<ErasureShape>(in), Batch::decode(in)};
}

size_t ErasureRules::memory_bytes() const {
  return rows_.memory_bytes() + hashes_.bucket_count() * (sizeof(uint64_t) + 1);
}

ErasureRules ErasureRules::with(const ErasureRules& later, Position position) const {
  if (later.empty()) return {later.shape_, rows_};
  ColumnBuilder positions({TypeId::kBigint});
  std::fill_n(positions.extend<Position>(later.rows_.rows), later.rows_.rows, position);
  Batch logged = later.rows_;
  logged.columns.back() = positions.view();
  BatchBuilder all(types_of(logged));
  all.append(rows_);
  all.append(logged);
  return {later.shape_, all.view()};
}

ErasureRules ErasureRules::after(Position position) const {
  const auto is_later = [&](size_t row) { return RuleTerms::of(rows_, row).position > position; };
  return {shape_, rows_.take(rows_where(rows_.rows, is_later))};
}

ErasureRules ErasureRules::through(Position position) const {
  const auto is_earlier = [&](size_t row) { return RuleTerms::of(rows_, row).position <= position; };
  return {shape_, rows_.take(rows_where(rows_.rows, is_earlier))};
}

std::pair<size_t, size_t> ErasureRules::between(const Column& limits) const {
  const auto compare = [&](size_t rule, size_t limit) {
    return compare_values(keys_.columns.front(), rule, limits, limit);
  };
  return {limits.is_null(0) ? 0 : gallop(keys_.rows, [&](size_t rule) { return compare(rule, 0) < 0; }),
          gallop(keys_.rows, [&](size_t rule) { return compare(rule, 1) <= 0; })};
}

size_t ErasureRules::first_of(const Batch& keys, size_t row) const {
  return gallop(keys_.rows, [&](size_t rule) { return compare_keys(keys_, rule, keys, row) < 0; });
}

Batch ErasureRules::read_keys(const ReadColumn& read) const {
  Batch keys;
  for (const uint32_t column : shape_.key) keys.rows = keys.columns.emplace_back(read(column)).size();
  return keys;
}

Rows ErasureRules::covered(const Batch& keys, Rows candidates, const ReadColumn& read) const {
  for (const Column& column : keys.columns)
    std::erase_if(candidates, [&](uint32_t row) { return column.is_null(row); });
  if (candidates.empty()) return candidates;
  const Column times = read(shape_.event_time);
  const Column arrivals = shape_.arrival ? read(*shape_.arrival) : Column();
  std::erase_if(candidates, [&](uint32_t row) {
    if (times.is_null(row)) return true;  // An invalid row, which is covered only by its arrival.
    for (size_t rule = first_of(keys, row); rule < keys_.rows && compare_keys(keys_, rule, keys, row) == 0;
         ++rule) {
      const RuleTerms terms = RuleTerms::of(rows_, rule);
      if (!terms.names_arrivals() &&
          terms.times.contains(std::min(timestamp(times.as<int64_t>()[row]), kEndOfTime - 1us)) &&
          (!shape_.arrival || timestamp(arrivals.as<int64_t>()[row]) < terms.made_at))
        return false;
    }
    return true;
  });
  return candidates;
}

Rows ErasureRules::among(const ReadColumn& read) const {
  if (empty()) return {};
  const Batch keys = read_keys(read);
  const std::vector<uint64_t> hashes = hash_rows(keys, consecutive(keys.columns.size()));
  Rows candidates = rows_with_hashes(hashes, hashes_);
  Rows rows = covered(keys, std::move(candidates), read);
  if (arrivals_.empty()) return rows;
  const Column arrivals = read(shape_.arrival.value());
  return union_of(std::move(rows), rows_where(keys.rows, [&](size_t row) {
                    const Timestamp time = timestamp(arrivals.as<int64_t>()[row]);
                    return names_arrivals({time, time + 1us});
                  }));
}

bool ErasureRules::names_arrivals(TimeRange extent) const {
  const auto next = std::ranges::upper_bound(arrivals_, extent.begin, {}, &TimeRange::end);
  return next != arrivals_.end() && next->begin < extent.end;
}

std::vector<Position> ErasureRules::whole_erasures_of(const ReadColumn& read) const {
  const Batch keys = read_keys(read);
  std::vector<Position> positions(keys.rows);
  for (const uint32_t row : rows_with_hashes(hash_rows(keys, consecutive(keys.columns.size())), hashes_)) {
    for (size_t rule = first_of(keys, row); rule < keys_.rows && compare_keys(keys_, rule, keys, row) == 0;
         ++rule) {
      if (const RuleTerms terms = RuleTerms::of(rows_, rule); terms.is_whole())
        positions[row] = std::max(positions[row], terms.position);
    }
  }
  return positions;
}

Rows ErasureRules::among_sorted(const ReadColumn& read, RowSpan rules) const {
  const Batch keys = read_keys(read);
  Rows candidates;
  size_t row = 0;
  for (const uint32_t rule : rules) {
    const auto compare = [&](size_t at) {
      return compare_keys(std::span(keys.columns).first(1), at, keys_.columns, rule);
    };
    row += gallop(keys.rows - row, [&](size_t i) { return compare(row + i) < 0; });
    for (; row < keys.rows && compare(row) == 0; ++row) candidates.push_back(row);
  }
  return covered(keys, std::move(candidates), read);
}

RowSource ErasureRules::blanked(RowSource rows) const {
  std::vector<Rows> erased(rows.pieces.size());
  for (size_t piece = 0; piece < erased.size(); ++piece)
    erased[piece] = among(std::bind_front(std::cref(rows.read), piece));
  rows.read = [read = std::move(rows.read), erased = std::move(erased), first = shape_.blanked_from.value()](
                  size_t piece, uint32_t column) {
    return with_nulls_at(read(piece, column), column >= first ? RowSpan(erased[piece]) : RowSpan());
  };
  return rows;
}

Rows union_of(Rows rows, RowSpan others) {
  if (others.empty()) return rows;
  Rows both;
  std::ranges::set_union(rows, others, std::back_inserter(both));
  return both;
}

Column with_nulls_at(Column values, RowSpan rows, size_t first) {
  const size_t size = values.size();
  rows = {std::ranges::lower_bound(rows, first), std::ranges::lower_bound(rows, first + size)};
  if (rows.empty()) return values;
  Buffer slots;
  slots.append(values.values.view());
  Buffer nulls;
  nulls.append(values.nulls.view());
  if (nulls.empty()) std::memset(nulls.extend(size), 0, size);
  const size_t width = values.type.width();
  for (const uint32_t row : rows) {
    nulls.data()[row - first] = 1;
    std::memset(slots.data() + (row - first) * width, 0, width);
  }
  return {values.type, slots.share(), nulls.share(), std::move(values.strings)};
}

}  // namespace millrace::lsm
