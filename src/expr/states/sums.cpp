// Counts, and sums of integers and numerics.
#include <numeric>

#include "expr/decimal.h"
#include "expr/states/cells.h"
#include "expr/unprinted.h"

namespace millrace::expr {
namespace {

template <class ValueOf>
Column print_each(size_t groups, ValueOf value_of) {
  StringsWriter printed(groups);
  for (size_t group = 0; group < groups; ++group) {
    value_of(group).print(printed.chars());
    printed.end_value();
  }
  return printed.finish(kNumeric);
}

class Counts final : public Cells {
 public:
  explicit Counts(bool of_rows) : of_rows_(of_rows) {}

  size_t size() const override { return counts_.size(); }
  void grow(size_t groups) override { counts_.resize(groups); }
  size_t memory_bytes() const override { return counts_.capacity() * sizeof(int64_t); }
  void save(Buffer& out) const override { save_integers(out, counts_); }
  void load(Reader& in) override { load_integers(in, counts_); }

  void update(const Batch& inputs, RowSpan groups) override {
    int64_t* const counts = counts_.data();
    const auto nulls = nulls_of(inputs);
    if (nulls.empty()) {
      for (const uint32_t group : groups) ++counts[group];
    } else {
      for (size_t row = 0; row < groups.size(); ++row) counts[groups[row]] += nulls[row] ^ 1;
    }
  }

  void update_runs(const Batch& inputs, const Runs& groups) override {
    vectorized([&groups, counts = counts_.data(), nulls = nulls_of(inputs)] {
      groups.for_each([=](uint32_t group, size_t begin, size_t end) {
        const uint32_t skipped =
            nulls.empty() ? 0 : std::accumulate(&nulls[begin], nulls.data() + end, uint32_t{0});
        counts[group] += static_cast<int64_t>(end - begin - skipped);
      });
    });
  }

  void add_totals(const Column& totals, RowSpan groups) override {
    with_fixed_slot(totals.type, [&, counts = counts_.data()]<class Slot>(Slot) {
      for (size_t row = 0; const Slot total : totals.as<Slot>())
        counts[groups[row++]] += static_cast<int64_t>(total);
    });
  }

  void merge(const Cells& from, const Mapping& mapping, Direction direction) override {
    vectorized([mapping, counts = counts_.data(), others = static_cast<const Counts&>(from).counts_.data(),
                sign = static_cast<int64_t>(direction)] {
      mapping.for_each_in_runs([=](size_t to, size_t source) { counts[to] += others[source] * sign; });
    });
  }

  void add_blocks(const Blocks& blocks) override {
    blocks.for_each([counts = counts_.data(), of_rows = of_rows_](size_t group, const Block& block) {
      counts[group] += of_rows ? block.high() : block.values();
    });
  }

  Column finish() const override {
    return {kBigint,
            generate<int64_t>(size(), [counts = counts_.data()](size_t group) { return counts[group]; })};
  }

 private:
  static std::span<const uint8_t> nulls_of(const Batch& inputs) {
    return inputs.columns.empty() ? std::span<const uint8_t>() : inputs.columns[0].nulls.as<uint8_t>();
  }

  bool of_rows_;
  std::vector<int64_t> counts_;
};

// A sum is kept in a Sum that may wrap, and the wraps are counted on the side. So the common case is one
// addition, and a sum that overflows on the way but not in the end is right in any order.
template <class Input, class Sum>
class FixedSums final : public Cells {
 public:
  FixedSums(Type input, Type result) : scale_(input.scale), result_(result) {}

  size_t size() const override { return sums_.size(); }
  void grow(size_t groups) override {
    sums_.resize(groups);
    if (!wraps_.empty()) wraps_.resize(groups);
  }
  size_t memory_bytes() const override {
    return sums_.capacity() * sizeof(Sum) + wraps_.capacity() * sizeof(int64_t);
  }

  void save(Buffer& out) const override {
    save_integers(out, sums_);
    encode(out, wraps_);
  }
  void load(Reader& in) override {
    load_integers(in, sums_);
    wraps_ = decode<std::vector<int64_t>>(in);
    check_saved(wraps_.empty() || wraps_.size() == size());
  }

  // A NULL's slot is zero, so it needs no test.
  void update(const Batch& inputs, RowSpan groups) override {
    const auto values = inputs.columns[0].as<Input>();
    Sum* const sums = sums_.data();
    for (size_t row = 0; row < values.size(); ++row) add(sums, groups[row], values[row]);
  }

  void update_runs(const Batch& inputs, const Runs& groups) override {
    if constexpr (std::is_same_v<Sum, int64_t>) {
      vectorized([&, values = inputs.columns[0].as<Input>()] {
        groups.for_each([&] [[gnu::always_inline]] (uint32_t group, size_t begin, size_t end) {
          add_all(group, values.subspan(begin, end - begin));
        });
      });
    } else {
      Cells::update_runs(inputs, groups);
    }
  }

  void add_totals(const Column& totals, RowSpan groups) override {
    with_fixed_slot(totals.type, [&]<class Slot>(Slot) {
      for (size_t row = 0; const Slot total : totals.as<Slot>()) add_wide(groups[row++], total);
    });
  }

  void merge(const Cells& from, const Mapping& mapping, Direction direction) override {
    const auto& other = static_cast<const FixedSums&>(from);
    Sum* const sums = sums_.data();
    const Sum* const others = other.sums_.data();
    if (mapping.to == nullptr && mapping.from == nullptr && are_small(mapping.count) &&
        other.are_small(mapping.count)) {
      vectorized([=, flip = Sum{direction == Direction::kAdd ? 0 : -1}] {
        Sum* __restrict const to = sums;
        for (size_t i = 0, end = mapping.count; i < end; ++i) to[i] += (others[i] ^ flip) - flip;
      });
    } else if (direction == Direction::kAdd) {
      mapping.for_each([&](size_t to, size_t source) { add(sums, to, others[source]); });
    } else {
      mapping.for_each([&](size_t to, size_t source) {
        if (__builtin_sub_overflow(sums[to], others[source], &sums[to])) [[unlikely]]
          wrap(to, others[source] < 0 ? 1 : -1);
      });
    }
    if (other.wraps_.empty()) return;
    mapping.for_each(
        [&](size_t to, size_t source) { wrap(to, other.wraps_[source] * static_cast<int>(direction)); });
  }

  void add_blocks(const Blocks& blocks) override {
    blocks.for_each(
        [&, sums = sums_.data()](size_t group, const Block& block) { add(sums, group, block.low); });
  }

  Column finish() const override {
    if (result_ == kNumeric) return print_each(size(), [&](size_t group) { return exact(group); });
    return result_ == kBigint ? finish_as<int64_t>() : finish_as<Int128>();
  }

 private:
  void add(Sum* sums, size_t group, Sum value) {
    if (__builtin_add_overflow(sums[group], value, &sums[group])) [[unlikely]]
      wrap(group, value < 0 ? -1 : 1);
  }

  // Whether the first `count` sums are so small that two cannot overflow.
  bool are_small(size_t count) const {
    return vectorized([count, sums = sums_.data()] {
      constexpr int kSignBit = 8 * sizeof(Sum) - 1;
      Sum bits = 0;
      for (size_t i = 0; i < count; ++i) bits |= sums[i] ^ (sums[i] >> kSignBit);
      return bits >> (kSignBit - 1) == 0;
    });
  }

  // Summed in halves, a batch cannot overflow.
  [[gnu::always_inline]] void add_all(size_t group, std::span<const Input> values) {
    int64_t low = 0;
    int64_t high = 0;
    for (const int64_t value : values) {
      low += value & UINT32_MAX;
      high += value >> 32;
    }
    add_wide(group, (Int128{high} << 32) + low);
  }

  [[gnu::always_inline]] void add_wide(size_t group, Int128 total) {
    const auto rest = static_cast<Sum>(total);
    add(sums_.data(), group, rest);
    if (total != rest) wrap(group, static_cast<int64_t>((total - rest) >> 64));
  }

  [[gnu::cold, gnu::noinline]] void wrap(size_t group, int64_t times) {
    wraps_.resize(size());
    wraps_[group] += times;
  }

  Decimal exact(size_t group) const {
    return {(BigInt(wraps_.empty() ? 0 : wraps_[group]) << (8 * sizeof(Sum))) + sums_[group], scale_};
  }

  template <class Slot>
  Column finish_as() const {
    // The result has room for any 64-bit sum.
    if (std::is_same_v<Sum, int64_t> && wraps_.empty()) {
      return {result_, generate<Slot>(size(), [sums = sums_.data()](size_t group) { return sums[group]; })};
    }
    Buffer out;
    Slot* const slots = out.extend<Slot>(size());
    const Int128 limit = kPowersOfTen[result_ == kBigint ? kFixedDigitsMax : result_.precision];
    for (size_t group = 0; group < size(); ++group) {
      const Sum sum = sums_[group];
      const bool fits = (wraps_.empty() || wraps_[group] == 0) && sum < limit && sum > -limit;
      slots[group] = static_cast<Slot>(fits ? sum : exact(group).to_slot(result_));
    }
    return {result_, out.share()};
  }

  int scale_;
  Type result_;
  std::vector<Sum> sums_;
  // Empty until some sum wraps.
  std::vector<int64_t> wraps_;
};

struct DecimalSum {
  Decimal value;

  size_t heap_bytes() const {
    return value.digits.backend().capacity() > 2 ? value.digits.backend().capacity() * 8 : 0;
  }
  void encode(Buffer& out) const { millrace::encode(out, value.to_string()); }
  static DecimalSum decode(Reader& in) { return {Decimal::parse(millrace::decode<Bytes>(in).view())}; }
};

// The sum's scale is the greatest of its terms', which is why it cannot be subtracted from.
class DecimalSums final : public ObjectCells<DecimalSum> {
 public:
  void update(const Batch& inputs, RowSpan groups) override {
    const Column& values = inputs.columns[0];
    const auto add = [this](uint32_t group, Decimal term) {
      change(group, [&](DecimalSum& sum) { sum.value = sum.value + term; });
    };
    // The terms of a group are first added in 128 bits, in a place that its id chooses.
    struct Partial {
      std::optional<uint32_t> group;
      SmallDecimal sum;
    };
    std::vector<Partial> partials(std::bit_ceil(std::min(size(), groups.size())));
    const auto carry = [&](const Partial& partial) {
      if (partial.group) add(*partial.group, {partial.sum.digits, partial.sum.scale});
    };
    for_each_value(values, [&](size_t row) {
      const std::optional<SmallDecimal> term = read_either_form(values.string(row));
      if (!term) return add(groups[row], Decimal::parse(values.string(row)));
      Partial& partial = partials[groups[row] & (partials.size() - 1)];
      if (SmallDecimal sum = partial.sum; partial.group == groups[row] && try_add(sum, *term)) {
        partial.sum = sum;
      } else {
        carry(std::exchange(partial, {groups[row], *term}));
      }
    });
    std::ranges::for_each(partials, carry);
  }

  Column finish() const override {
    return print_each(size(), [&](size_t group) { return cells()[group].value; });
  }

 private:
  void merge_cell(DecimalSum& sum, const DecimalSum& other, Direction) const override {
    sum.value = sum.value + other.value;
  }
};

}  // namespace

std::unique_ptr<Cells> make_counts(bool of_rows) { return std::make_unique<Counts>(of_rows); }

std::unique_ptr<Cells> make_exact_sums(const State& state) {
  const Type input = state.inputs[0].type;
  if (!is_fixed(input)) return std::make_unique<DecimalSums>();
  return with_fixed_slot(input, [&]<class Input>(Input) -> std::unique_ptr<Cells> {
    return std::make_unique<FixedSums<Input, std::common_type_t<Input, int64_t>>>(input, state.type());
  });
}

}  // namespace millrace::expr
