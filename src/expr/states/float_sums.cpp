// Exact sums of floating-point values. A value whose bits all lie between 2^-72 and 2^50, as measurements'
// do, is added to a 128-bit fixed-point number. Any other, and any overflow, goes to a number of unlimited
// size kept on the side. The total is rounded once, when it is read.
#include <boost/unordered/unordered_flat_map.hpp>

#include "expr/decimal.h"
#include "expr/errors.h"
#include "expr/states/saved_sums.h"

namespace millrace::expr {
namespace {

using Int256 = _BitInt(256);

// Calls `on_fixed(row, value * 2^72)` for each value for which that is an integer and small enough, and
// `on_other(row)` for the rest. A NULL's slot is zero, so it needs no test.
template <class OnFixed, class OnOther>
void for_each_term(std::span<const double> values, OnFixed on_fixed, OnOther on_other) {
  constexpr size_t kChunkRows = 512;
  constexpr int64_t kNotFixed = INT64_MIN;
  std::array<int64_t, kChunkRows> highs;
  std::array<int64_t, kChunkRows> lows;
  for (size_t begin = 0; begin < values.size(); begin += kChunkRows) {
    const size_t rows = std::min(kChunkRows, values.size() - begin);
    vectorized([rows, from = &values[begin], highs = highs.data(), lows = lows.data()] {
      for (size_t i = 0, end = rows; i < end; ++i) {
        const bool is_small = __builtin_fabs(from[i]) < 0x1p50;
        const double upper = (is_small ? from[i] : 0) * 0x1p10;
        const auto high = static_cast<int64_t>(upper);
        const double lower = (upper - static_cast<double>(high)) * 0x1p62;
        const auto low = static_cast<int64_t>(lower);
        highs[i] = is_small && static_cast<double>(low) == lower ? high : int64_t{kNotFixed};
        lows[i] = low;
      }
    });
    for (size_t i = 0; i < rows; ++i) {
      if (highs[i] != kNotFixed) [[likely]] {
        on_fixed(begin + i, (Int128{highs[i]} << 62) + lows[i]);
      } else {
        on_other(begin + i);
      }
    }
  }
}

// Values of like size, as whole multiples of one power of two. They have at most 60 bits, so a run of them is
// summed in registers.
class Multiples {
 public:
  // Nothing if the values are too unlike, too extreme or too many.
  static std::optional<Multiples> of(std::span<const double> values) {
    const int64_t largest = vectorized([values] {
      int64_t bits = 0;
      for (const double value : values) bits = greater(bits, std::bit_cast<int64_t>(value) & INT64_MAX);
      return bits;
    });
    // Every value is below 2^top. The limits keep the unit at least 2^-72, and a sum within 128 bits.
    const int top = std::max(static_cast<int>(largest >> 52) - 1022, kBits - kFractionBits);
    if (top + std::bit_width(values.size()) + kFractionBits > 126) return std::nullopt;
    Buffer wholes;
    const bool exact = vectorized(
        [values, data = wholes.extend<int64_t>(values.size()), scale = std::ldexp(1.0, kBits - top)] {
          int64_t* __restrict const to = data;
          const double* const from = values.data();
          const double factor = scale;
          int64_t misses = 0;
          for (size_t i = 0, end = values.size(); i < end; ++i) {
            to[i] = static_cast<int64_t>(from[i] * factor);
            misses |= static_cast<double>(to[i]) != from[i] * factor;
          }
          return misses == 0;
        });
    if (!exact) return std::nullopt;
    return Multiples(wholes.share(), top - kBits + kFractionBits);
  }

  // In units of 2^-72, like a term of for_each_term().
  Int128 sum(size_t begin, size_t end) const {
    int64_t low = 0;
    int64_t high = 0;
    for (const int64_t whole : wholes_.as<int64_t>().subspan(begin, end - begin)) {
      low += whole & UINT32_MAX;
      high += whole >> 32;
    }
    return ((Int128{high} << 32) + low) << shift_;
  }

  // In units of 2^-144.
  Int256 sum_of_squares(size_t begin, size_t end) const {
    constexpr size_t kTermsMax = 128;  // That fit in 128 bits.
    const int64_t* const wholes = wholes_.as<int64_t>().data();
    Int256 total = 0;
    while (begin < end) {
      UInt128 part = 0;
      for (const size_t stop = std::min(end, begin + kTermsMax); begin < stop; ++begin)
        part += Int128{wholes[begin]} * wholes[begin];
      total += static_cast<Int256>(part);
    }
    return total << (2 * shift_);
  }

 private:
  static constexpr int kBits = 60;

  Multiples(Bytes wholes, int shift) : wholes_(std::move(wholes)), shift_(shift) {}

  Bytes wholes_;
  int shift_;
};

BigInt to_big(Int128 value) { return value; }
BigInt to_big(Int256 value) {
  return (BigInt(static_cast<Int128>(value >> 128)) << 128) + static_cast<UInt128>(value);
}

// mantissa * 2^exponent, and how many of its terms were not finite.
struct Dyadic {
  BigInt mantissa;
  int exponent = 0;
  int64_t nans = 0;
  int64_t above = 0;
  int64_t below = 0;

  static Dyadic of(double value) {
    if (value != value) return {.nans = 1};
    if (std::isinf(value)) return value > 0 ? Dyadic{.above = 1} : Dyadic{.below = 1};
    int power = 0;
    const auto bits = static_cast<int64_t>(std::frexp(value, &power) * 0x1p53);
    return {bits, power - 53};
  }

  bool is_finite() const { return nans == 0 && above == 0 && below == 0; }
  Dyadic squared() const { return {mantissa * mantissa, 2 * exponent}; }

  void add(const Dyadic& other, Direction direction = Direction::kAdd) {
    const int sign = static_cast<int>(direction);
    nans += other.nans * sign;
    above += other.above * sign;
    below += other.below * sign;
    if (other.exponent < exponent) mantissa <<= std::exchange(exponent, other.exponent) - other.exponent;
    const BigInt term = other.mantissa << (other.exponent - exponent);
    direction == Direction::kAdd ? mantissa += term : mantissa -= term;
  }

  // The Float nearest to this over `divisor`; a tie goes to the even one.
  template <class Float>
  Float nearest(int64_t divisor = 1) const {
    using Limits = std::numeric_limits<Float>;
    if (nans != 0 || (above != 0 && below != 0)) return Limits::quiet_NaN();
    if (!is_finite()) return above != 0 ? Limits::infinity() : -Limits::infinity();
    if (mantissa.is_zero()) return 0;
    // Enough bits for any divisor, and then one that says whether anything is left over.
    const BigInt scaled = abs(mantissa) << 128;
    const BigInt size = (scaled / divisor) << 1 | BigInt(scaled % divisor != 0 ? 1 : 0);
    const int unit = exponent - 129;
    const int dropped =
        std::max(static_cast<int>(msb(size)) + 1, Limits::min_exponent - unit) - Limits::digits;
    auto kept = static_cast<uint64_t>(size >> dropped);
    if (bit_test(size, dropped - 1) && (kept % 2 == 1 || std::cmp_less(lsb(size), dropped - 1))) ++kept;
    const Float result = std::ldexp(static_cast<Float>(kept), unit + dropped);
    if (std::isinf(result)) errors::float_overflow();
    return mantissa.sign() < 0 ? -result : result;
  }

  struct Saved {
    std::vector<uint8_t> magnitude;
    bool negative;
    int32_t exponent;
    int64_t nans, above, below;
  };

  void encode(Buffer& out) const {
    std::vector<uint8_t> bytes;
    export_bits(mantissa, std::back_inserter(bytes), 8);
    millrace::encode(out, Saved{bytes, mantissa.sign() < 0, exponent, nans, above, below});
  }

  static Dyadic decode(Reader& in) {
    const auto saved = millrace::decode<Saved>(in);
    check_saved(!saved.magnitude.empty() && saved.exponent > -4096 && saved.exponent < 4096);
    BigInt size;
    import_bits(size, saved.magnitude.begin(), saved.magnitude.end(), 8);
    return {saved.negative ? -size : size, saved.exponent, saved.nans, saved.above, saved.below};
  }
};

// One exact sum for each group, whose fixed-point part counts units of 2^-kBits.
template <class Fixed, int kBits>
class DyadicSums {
 public:
  size_t size() const { return fixed_.size(); }
  void grow(size_t groups) { fixed_.resize(groups); }
  size_t memory_bytes() const {
    return fixed_.capacity() * sizeof(Fixed) + spilled_.bucket_count() * 2 * sizeof(Dyadic);
  }

  void add(size_t group, Fixed value, Direction direction = Direction::kAdd) {
    Fixed sum;
    if (direction == Direction::kAdd ? __builtin_add_overflow(fixed_[group], value, &sum)
                                     : __builtin_sub_overflow(fixed_[group], value, &sum)) [[unlikely]] {
      spill_fixed(group, value, direction);
    } else {
      fixed_[group] = sum;
    }
  }

  void spill(size_t group, const Dyadic& value, Direction direction = Direction::kAdd) {
    Dyadic& sum = spilled_[static_cast<uint32_t>(group)];
    sum.add(value, direction);
    if (sum.mantissa.is_zero() && sum.is_finite()) spilled_.erase(static_cast<uint32_t>(group));
  }

  void merge(const DyadicSums& other, const Mapping& mapping, Direction direction) {
    mapping.for_each(
        [&, others = other.fixed_.data()](size_t to, size_t source) { add(to, others[source], direction); });
    if (other.spilled_.empty()) return;
    mapping.for_each([&](size_t to, size_t source) {
      if (const Dyadic* value = other.spilled(source)) spill(to, *value, direction);
    });
  }

  Fixed fixed(size_t group) const { return fixed_[group]; }
  const Dyadic* spilled(size_t group) const {
    if (spilled_.empty()) return nullptr;
    const auto found = spilled_.find(static_cast<uint32_t>(group));
    return found == spilled_.end() ? nullptr : &found->second;
  }
  Dyadic total(size_t group) const {
    Dyadic sum{to_big(fixed_[group]), -kBits};
    if (const Dyadic* more = spilled(group)) sum.add(*more);
    return sum;
  }

  void save(Buffer& out) const {
    if constexpr (kBits == kFractionBits) {
      save_sums(out, fixed_);
    } else {
      save_integers(out, fixed_);
    }
    encode(out, spilled_);
  }
  void load(Reader& in) {
    if constexpr (kBits == kFractionBits) {
      load_sums(in, fixed_);
    } else {
      load_integers(in, fixed_);
    }
    spilled_ = decode<decltype(spilled_)>(in);
  }

 private:
  [[gnu::cold, gnu::noinline]] void spill_fixed(size_t group, Fixed value, Direction direction) {
    spill(group, {to_big(value), -kBits}, direction);
  }

  std::vector<Fixed> fixed_;
  boost::unordered_flat_map<uint32_t, Dyadic> spilled_;
};

using ValueSums = DyadicSums<Int128, kFractionBits>;

class FloatSums final : public Cells {
 public:
  explicit FloatSums(Type type) : type_(type) {}

  size_t size() const override { return sums_.size(); }
  void grow(size_t groups) override { sums_.grow(groups); }
  size_t memory_bytes() const override { return sums_.memory_bytes(); }
  void save(Buffer& out) const override { sums_.save(out); }
  void load(Reader& in) override { sums_.load(in); }

  void update(const Batch& inputs, RowSpan groups) override {
    const auto values = inputs.columns[0].as<double>();
    for_each_term(
        values, [&](size_t row, Int128 fixed) { sums_.add(groups[row], fixed); },
        [&](size_t row) { sums_.spill(groups[row], Dyadic::of(values[row])); });
  }

  void update_runs(const Batch& inputs, const Runs& groups) override {
    const std::optional<Multiples> values = Multiples::of(inputs.columns[0].as<double>());
    if (!values) return Cells::update_runs(inputs, groups);
    groups.for_each(
        [&](uint32_t group, size_t begin, size_t end) { sums_.add(group, values->sum(begin, end)); });
  }

  void merge(const Cells& from, const Mapping& mapping, Direction direction) override {
    sums_.merge(static_cast<const FloatSums&>(from).sums_, mapping, direction);
  }

  void add_blocks(const Blocks& blocks) override {
    blocks.for_each([&](size_t group, const Block& block) {
      const Int128 sum = (Int128{block.high()} << Block::kLowBits) + block.low;
      sums_.add(group, sum << (kFractionBits - Block::kFractionBits));
    });
  }

  Column finish() const override { return type_ == kReal ? finish_as<float>() : finish_as<double>(); }

 private:
  template <class Float>
  Column finish_as() const {
    Buffer out;
    double* const slots = out.extend<double>(size());
    for (size_t group = 0; group < size(); ++group) {
      slots[group] = sums_.spilled(group) == nullptr ? static_cast<Float>(sums_.fixed(group)) * 0x1p-72
                                                     : sums_.total(group).nearest<Float>();
    }
    return {type_, out.share()};
  }

  Type type_;
  ValueSums sums_;
};

// (n * sum of squares - sum^2) / n, which loses nothing to cancellation because both sums are exact.
class SquaredDeviations final : public Cells {
 public:
  size_t size() const override { return sums_.size(); }
  void grow(size_t groups) override {
    counts_->grow(groups);
    sums_.grow(groups);
    squares_.grow(groups);
  }
  size_t memory_bytes() const override {
    return counts_->memory_bytes() + sums_.memory_bytes() + squares_.memory_bytes();
  }

  void save(Buffer& out) const override {
    counts_->save(out);
    sums_.save(out);
    squares_.save(out);
  }
  void load(Reader& in) override {
    counts_->load(in);
    sums_.load(in);
    squares_.load(in);
    check_saved(counts_->size() == size() && squares_.size() == size());
  }

  void update(const Batch& inputs, RowSpan groups) override {
    counts_->update(inputs, groups);
    const auto values = inputs.columns[0].as<double>();
    const auto add_fixed = [&](size_t row, Int128 fixed) {
      const Int256 size = static_cast<UInt128>(fixed < 0 ? -fixed : fixed);
      sums_.add(groups[row], fixed);
      squares_.add(groups[row], size * size);
    };
    for_each_term(values, add_fixed, [&](size_t row) {
      const Dyadic value = Dyadic::of(values[row]);
      sums_.spill(groups[row], value);
      squares_.spill(groups[row], value.squared());
    });
  }

  void update_runs(const Batch& inputs, const Runs& groups) override {
    const std::optional<Multiples> values = Multiples::of(inputs.columns[0].as<double>());
    if (!values) return Cells::update_runs(inputs, groups);
    counts_->update_runs(inputs, groups);
    groups.for_each([&](uint32_t group, size_t begin, size_t end) {
      sums_.add(group, values->sum(begin, end));
      squares_.add(group, values->sum_of_squares(begin, end));
    });
  }

  void merge(const Cells& from, const Mapping& mapping, Direction direction) override {
    const auto& other = static_cast<const SquaredDeviations&>(from);
    counts_->merge(*other.counts_, mapping, direction);
    sums_.merge(other.sums_, mapping, direction);
    squares_.merge(other.squares_, mapping, direction);
  }

  Column finish() const override {
    const Column counts = counts_->finish();
    Buffer out;
    for (size_t group = 0; group < size(); ++group) {
      const int64_t count = counts.as<int64_t>()[group];
      const Dyadic sum = sums_.total(group);
      Dyadic spread = squares_.total(group);
      spread.mantissa *= count;
      spread.add(sum.squared(), Direction::kSubtract);
      out.put<double>(sum.is_finite() ? spread.nearest<double>(std::max<int64_t>(count, 1)) : NAN);
    }
    return {kDouble, out.share()};
  }

 private:
  std::unique_ptr<Cells> counts_ = make_counts();
  ValueSums sums_;
  DyadicSums<Int256, 2 * kFractionBits> squares_;
};

}  // namespace

std::unique_ptr<Cells> make_float_sums(const State& state) {
  return std::make_unique<FloatSums>(state.type());
}
std::unique_ptr<Cells> make_squared_deviations() { return std::make_unique<SquaredDeviations>(); }

}  // namespace millrace::expr
