#include "lsm/read/block_filter.h"

#include <limits>

#include "lsm/rows/keys.h"

namespace millrace::lsm {
namespace {

// Bounds are hints, which the reader applies again. So they pay only if they leave at most one row in this
// many.
constexpr size_t kKeptShare = 8;
constexpr size_t kRestBlocks = 7;
// A sieve that spares less than half of so many blocks in a row rests for a while.
constexpr size_t kVainSiftsMax = 3;
constexpr size_t kSieveRestBlocks = 48;

// Flags the rows that are still of interest.
class Choice {
 public:
  explicit Choice(size_t rows) : count_(rows) { std::memset(flags_.extend(rows), 1, rows); }

  size_t count() const { return count_; }
  Rows rows() const { return flagged_rows(flags_.share()); }

  template <class Test>
  void keep_if(Test test) {
    count_ = vectorized([test, data = flags_.data(), rows = flags_.size()] {
      char* __restrict const flags = data;
      uint32_t count = 0;
      for (size_t row = 0, end = rows; row < end; ++row) count += flags[row] &= static_cast<char>(test(row));
      return count;
    });
  }

  void drop(RowSpan rows) {
    for (const uint32_t row : rows) count_ -= std::exchange(flags_.data()[row], 0);
  }

  void keep_only(RowSpan rows) {
    Buffer flags;
    std::memset(flags.extend(flags_.size()), 0, flags_.size());
    count_ = 0;
    for (const uint32_t row : rows) count_ += flags.data()[row] = flags_.data()[row];
    flags_ = std::move(flags);
  }

  // NaN is kept, whether it is a value or a limit.
  template <class T>
  void keep_within(const Column& values, T low, T high) {
    keep_if([=, at = values.as<T>().data()](size_t row) { return !(at[row] < low) & !(at[row] > high); });
  }

  void keep_within(const Column& values, const Bound& bound) {
    with_slot_type(values.type.layout(), [&]<class T>(T) {
      using Limits = std::numeric_limits<T>;
      if constexpr (std::is_same_v<T, uint32_t>) {
        keep_texts_within(values, bound);
      } else {
        constexpr T kMost = Limits::has_infinity ? Limits::infinity() : Limits::max();
        constexpr T kLeast = Limits::has_infinity ? -Limits::infinity() : Limits::min();
        keep_within<T>(values, bound.low ? bound.low->as<T>()[0] : kLeast,
                       bound.high ? bound.high->as<T>()[0] : kMost);
      }
    });
    if (!values.nulls.empty() && count_ > 0)
      keep_if([is_null = values.nulls.data()](size_t row) { return is_null[row] == 0; });
  }

 private:
  void keep_texts_within(const Column& values, const Bound& bound) {
    if (values.strings.size() > 2 * values.size()) return;
    Buffer within;
    for (size_t code = 0; code < values.strings.size(); ++code) {
      const std::string_view text = values.strings[code];
      within.put((!bound.low || text >= bound.low->string(0)) &&
                 (!bound.high || text <= bound.high->string(0)));
    }
    const Column by_row = Column{{TypeId::kBoolean}, within.share()}.take(values.as<uint32_t>());
    keep_if([passes = by_row.values.data()](size_t row) { return passes[row]; });
  }

  Buffer flags_;
  size_t count_;
};

// Whether the order of its slots, or of its characters, is that of its values.
bool has_plain_order(Type type) {
  return type.layout() == Layout::kString ? type.id == TypeId::kText : type.id != TypeId::kInterval;
}

// Both ascend, and each skips ahead in turn.
Rows rows_among(const Column& values, const Column& among) {
  Rows rows;
  for (size_t row = 0, next = 0; row < values.size();) {
    next += gallop(among.size() - next,
                   [&](size_t i) { return compare_values(among, next + i, values, row) < 0; });
    if (next == among.size()) break;
    row += gallop(values.size() - row,
                  [&](size_t i) { return compare_values(values, row + i, among, next) < 0; });
    const size_t equal = gallop(values.size() - row,
                                [&](size_t i) { return compare_values(values, row + i, among, next) == 0; });
    for (const size_t end = row + equal; row < end; ++row) rows.push_back(row);
  }
  return rows;
}

}  // namespace

// Reads no column of a block twice.
class BlockFilter::Columns {
 public:
  explicit Columns(Block& block) : block_(block) {}

  const Column& whole(uint32_t column) {
    if (const Column* known = find(column)) return *known;
    return known_.emplace_back(column, block_.read(column, nullptr, 0, block_.size())).second;
  }

  Column part(uint32_t column, const FieldPick* pick, size_t begin, size_t end) const {
    const Column* known = pick == nullptr ? find(column) : nullptr;
    return known != nullptr ? known->slice(begin, end) : block_.read(column, pick, begin, end);
  }

 private:
  const Column* find(uint32_t column) const {
    const auto found = std::ranges::find(known_, column, &std::pair<uint32_t, Column>::first);
    return found == known_.end() ? nullptr : &found->second;
  }

  Block& block_;
  std::vector<std::pair<uint32_t, Column>> known_;
};

Rows rows_within(const Column& values, const Bound& bound) {
  Choice choice(values.size());
  if (has_plain_order(values.type)) choice.keep_within(values, bound);
  return choice.rows();
}

std::optional<Rows> BlockFilter::sift(Columns& columns, size_t rows) {
  if (!sieve_.keep) return std::nullopt;
  if (vain_sifts_ >= kVainSiftsMax) {
    if (++vain_sifts_ == kVainSiftsMax + kSieveRestBlocks) vain_sifts_ = kVainSiftsMax - 1;
    return std::nullopt;
  }
  Batch batch{std::vector<Column>(spec_.columns.size()), rows};
  for (const uint32_t place : sieve_.places) batch.columns[place] = columns.whole(spec_.columns[place]);
  Rows kept = sieve_.keep(batch);
  vain_sifts_ = kept.empty() || kept.back() - kept.front() < rows / 2 ? 0 : vain_sifts_ + 1;
  return kept;
}

void BlockFilter::narrow(Bound bound) {
  if (narrowed_.empty()) {
    narrowed_.emplace_back();
    narrowed_.insert(narrowed_.end(), spec_.bounds.begin(), spec_.bounds.end());
  }
  narrowed_.front() = std::move(bound);
}

const FieldPick* BlockFilter::pick_at(size_t place) const {
  const auto found = spec_.fields.find(place);
  return found == spec_.fields.end() ? nullptr : &found->second;
}

Batch BlockFilter::no_rows() const {
  Batch batch;
  for (size_t place = 0; place < spec_.columns.size(); ++place) {
    const FieldPick* pick = pick_at(place);
    batch.columns.push_back({pick != nullptr ? pick->type() : shape_.types[spec_.columns[place]]});
  }
  return batch;
}

Batch BlockFilter::read(Block& block, TimeRange extent) {
  Columns columns(block);
  std::optional<Choice> choice;
  const bool cuts_time = !covers(spec_.time, extent);
  if (cuts_time) {
    choice.emplace(block.size())
        .keep_within(columns.whole(shape_.time), micros(spec_.time.begin), micros(spec_.time.end) - 1);
  }
  const auto are_few = [&] { return choice && choice->count() * kKeptShare <= block.size(); };
  if (blocks_to_rest_ > 0) {
    --blocks_to_rest_;
  } else {
    for (const Bound& bound : bounds()) {
      if (bound.column >= shape_.types.size() || !has_plain_order(shape_.types[bound.column])) continue;
      if (choice && choice->count() * kKeptShare * 2 <= block.size()) break;
      if (!choice) choice.emplace(block.size());
      const Column& values = columns.whole(bound.column);
      bound.among&& block.is_sorted_by(bound.column) ? choice->keep_only(rows_among(values, *bound.among))
                                                     : choice->keep_within(values, bound);
    }
    if (choice && !are_few()) blocks_to_rest_ = kRestBlocks;
  }
  if (choice && choice->count() == 0) return no_rows();
  if (const std::optional<Rows> kept = sift(columns, block.size())) {
    if (kept->empty()) return no_rows();
    if (kept->size() * kKeptShare <= block.size())
      (choice ? *choice : choice.emplace(block.size())).keep_only(*kept);
    if (choice && choice->count() == 0) return no_rows();
  }

  const Rows hidden = block.hidden();
  if (!hidden.empty()) (choice ? *choice : choice.emplace(block.size())).drop(hidden);
  if (choice && choice->count() == 0) return no_rows();

  const bool must_choose = choice && (cuts_time || !hidden.empty()) && choice->count() < block.size();
  Rows rows = are_few() || must_choose ? choice->rows() : Rows();
  const size_t begin = rows.empty() ? 0 : rows.front();
  const size_t end = rows.empty() ? block.size() : rows.back() + 1;
  Batch batch{.rows = end - begin};
  batch.columns.reserve(spec_.columns.size());
  for (size_t place = 0; place < spec_.columns.size(); ++place)
    batch.columns.push_back(columns.part(spec_.columns[place], pick_at(place), begin, end));
  if (rows.empty() || rows.size() == batch.rows) return batch;
  for (uint32_t& row : rows) row -= begin;
  return batch.take(rows);
}

}  // namespace millrace::lsm
