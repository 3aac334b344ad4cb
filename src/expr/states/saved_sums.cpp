#include "expr/states/saved_sums.h"

#include "base/finalized.h"

namespace millrace::expr {
namespace {

constexpr size_t kSumsMin = 32;
constexpr size_t kSampled = 16;
constexpr int kPlacesMax = 6;

// A sum is `digits` times 10^-places, and `rest` times 2^shift of its units.
struct Split {
  int64_t digits;
  int64_t rest;
};

class Splitter {
 public:
  // No sum has a bit below `shift`.
  Splitter(int places, int shift)
      : shift_(shift),
        scale_(std::ldexp(static_cast<double>(kPowersOfTen[places]), 64 - kFractionBits)),
        unit_((UInt128{1} << kFractionBits) / kPowersOfTen[places]) {}

  // Nothing if a part is too large.
  std::optional<Split> split(Int128 sum) const {
    const double scaled =
        scale_ * (static_cast<double>(static_cast<int64_t>(sum >> 64)) +
                  static_cast<double>(static_cast<int64_t>(static_cast<uint64_t>(sum) >> 1)) * 0x1p-63);
    if (std::fabs(scaled) >= 0x1p53) return std::nullopt;
    const auto digits = static_cast<int64_t>(scaled + std::copysign(0.5, scaled));
    const Split parts{digits, static_cast<int64_t>(static_cast<UInt128>(sum >> shift_) - guess(digits))};
    return joined(parts) == sum ? std::optional(parts) : std::nullopt;
  }

  Int128 joined(Split parts) const {
    return static_cast<Int128>((guess(parts.digits) + parts.rest) << shift_);
  }

 private:
  UInt128 guess(int64_t digits) const { return static_cast<Int128>(unit_ * digits) >> shift_; }

  int shift_;
  double scale_;
  UInt128 unit_;
};

int common_zeros(std::span<const Int128> sums) {
  UInt128 bits = UInt128{1} << kFractionBits;
  for (const Int128 sum : sums) bits |= sum;
  const auto low = static_cast<uint64_t>(bits);
  return low != 0 ? std::countr_zero(low) : 64 + std::countr_zero(static_cast<uint64_t>(bits >> 64));
}

// Those with which a sample takes the fewest bits.
int best_places(std::span<const Int128> sums, int shift) {
  std::pair best(INT_MAX, 0);
  for (int places = 0; places <= kPlacesMax; ++places) {
    const Splitter splitter(places, shift);
    uint64_t digits = 0;
    uint64_t rests = 0;
    for (size_t i = 0; i < kSampled; ++i) {
      const Split parts =
          splitter.split(sums[i * sums.size() / kSampled]).value_or(Split{INT64_MAX, INT64_MAX});
      digits |= parts.digits ^ (parts.digits >> 63);
      rests |= parts.rest ^ (parts.rest >> 63);
    }
    // More places trade about as many bits as they save, unless they are the right ones.
    const int bits = std::bit_width(digits) + std::bit_width(rests) + places;
    best = std::min(best, {bits, places});
  }
  return best.second;
}

bool save_split(Buffer& out, std::span<const Int128> sums) {
  const int shift = common_zeros(sums);
  const std::array<int32_t, 2> head{best_places(sums, shift), shift};
  const Splitter splitter(head[0], shift);
  std::vector<int64_t> digits(sums.size());
  std::vector<int64_t> rests(sums.size());
  for (size_t i = 0; i < sums.size(); ++i) {
    const std::optional<Split> parts = splitter.split(sums[i]);
    if (!parts) return false;
    digits[i] = parts->digits;
    rests[i] = parts->rest;
  }
  Column{kInteger, generate<int32_t>(head.size(), [&head](size_t i) { return head[i]; })}.encode(out);
  save_integers(out, digits);
  save_integers(out, rests);
  return true;
}

}  // namespace

void save_sums(Buffer& out, const std::vector<Int128>& sums) {
  if (sums.size() < kSumsMin || !is_finalized() || !save_split(out, sums)) save_integers(out, sums);
}

void load_sums(Reader& in, std::vector<Int128>& sums) {
  const Column first = Column::decode(in);
  if (first.type != kInteger) return load_integers(first, in, sums);
  const auto head = first.as<int32_t>();
  check_saved(head.size() == 2 && head[0] >= 0 && head[0] <= kPlacesMax && head[1] >= 0 &&
              head[1] <= kFractionBits);
  const Column digits = Column::decode(in);
  const Column rests = Column::decode(in);
  check_saved(digits.type == kBigint && rests.type == kBigint && digits.size() == rests.size());
  const Splitter splitter(head[0], head[1]);
  const auto all_digits = digits.as<int64_t>();
  const auto all_rests = rests.as<int64_t>();
  sums.resize(all_digits.size());
  for (size_t i = 0; i < sums.size(); ++i) sums[i] = splitter.joined({all_digits[i], all_rests[i]});
}

}  // namespace millrace::expr
