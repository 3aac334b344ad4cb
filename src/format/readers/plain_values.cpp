// A column's text is first copied into arrays of words. What is then done to each row has no branch and no
// look-up, so that the compiler can do it to a vector of rows.

#include "format/readers/plain_values.h"

#include "base/simd.h"
#include "format/parse.h"
#include "format/zone.h"

namespace millrace::format {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint64_t kDigitsMax = 18;
constexpr uint64_t kOnes = 0x0101010101010101;
constexpr uint64_t kZeros = '0' * kOnes;
constexpr uint64_t kHighBits = 0x80 * kOnes;

uint64_t load_word(const char* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

// Both take any count.
uint64_t raised(uint64_t word, int64_t bytes) {
  return bytes >= 8 ? 0 : word << 8 * std::max<int64_t>(bytes, 0);
}
uint64_t low_bytes(int64_t count) { return ~raised(UINT64_MAX, count); }

uint64_t power_of_ten(uint64_t exponent) {
  const auto factor = [=](uint64_t bit, uint64_t value) { return (exponent & bit) != 0 ? value : 1; };
  return factor(1, 10) * factor(2, 100) * factor(4, 10'000) * factor(8, 100'000'000) *
         factor(16, 10'000'000'000'000'000);
}

// In these, each byte has had '0' taken out by xor.
bool are_digits(uint64_t word) { return ((word | (word + 0x76 * kOnes)) & kHighBits) == 0; }
// In each byte, its digit and the next as a number.
uint64_t pairs_in(uint64_t word) { return word * 10 + (word >> 8); }
uint64_t number_in(uint64_t word) {
  word = ((pairs_in(word) & 0x00ff00ff00ff00ff) * (100 << 16 | 1)) >> 16;
  return (word & 0xffff) * 10'000 + (word >> 32 & 0xffff);
}

template <size_t kWords>
struct Texts {
  // `place(word, size)` says where in a cell each word starts. A NULL is empty.
  [[gnu::always_inline]] Texts(CellColumn cells, auto place) {
    static constexpr char kNothing[32] = {};
#pragma clang loop vectorize(disable) unroll_count(4)
    for (size_t row = 0; row < cells.rows; ++row) {
      const std::string_view cell = cells[row];
      const char* const text = cell.data() != nullptr ? cell.data() : kNothing;
      const int64_t size = sizes[row] = static_cast<int64_t>(cell.size());
#pragma unroll
      for (size_t word = 0; word < kWords; ++word) words[word][row] = load_word(text + place(word, size));
    }
  }

  alignas(64) int64_t sizes[CellColumn::kRowsMax];
  alignas(64) uint64_t words[kWords][CellColumn::kRowsMax];
};

struct Value {
  int64_t bits;
  bool plain;
};

[[gnu::always_inline]] inline void read_rows(size_t rows, PlainValues& out, auto read) {
  uint64_t unread = 0;
  int64_t* __restrict const values = out.of_row.data();
#pragma clang loop interleave(disable)
  for (size_t row = 0; row < rows; ++row) {
    const Value value = read(row);
    values[row] = value.bits;
    unread |= uint64_t{!value.plain} << row;
  }
  out.unread = unread;
}

struct Number {
  bool plain;
  bool negative;
  uint64_t digits;
  uint64_t whole_places;
  uint64_t scale;

  int64_t with_sign(uint64_t magnitude) const {
    return static_cast<int64_t>(negative ? -magnitude : magnitude);
  }
};

enum class Point : uint8_t { kNone, kAllowed };

// The words count from the end of the text, and the last is its start.
template <Point kPoint, size_t kWords>
[[gnu::always_inline]] inline Number number_at(const Texts<kWords>& texts, size_t row) {
  const int64_t size = texts.sizes[row];
  const bool negative = (texts.words[kWords - 1][row] & 0xff) == '-';
  const int64_t length = size - negative;
  uint64_t words[kWords + 1] = {};
#pragma unroll
  for (size_t i = 0; i < kWords; ++i) {
    const auto reach = static_cast<int64_t>(8 * (i + 1));
    words[i] = raised(texts.words[i][row] ^ kZeros, reach - size) & ~low_bytes(reach - length);
  }
  Number number{size <= int64_t{8 * kWords}, negative};
  bool has_point = false;
  uint64_t unit = 1;
#pragma unroll
  for (size_t i = 0; i < kWords; ++i, unit *= 100'000'000) {
    uint64_t word = words[i];
    if constexpr (kPoint == Point::kAllowed) {
      // What comes before the point moves up over it. A second point stays, and is no digit.
      const uint64_t others = word ^ (('.' ^ '0') * kOnes);
      const uint64_t points = (others - kOnes) & ~others & kHighBits;
      const uint64_t moved = has_point ? UINT64_MAX : points != 0 ? points ^ (points - 1) : 0;
      has_point = moved != 0;
      word = (word & ~moved) | ((word << 8 | words[i + 1] >> 56) & moved);
      number.scale += (~moved & kOnes) * kOnes >> 56;
    }
    number.plain &= are_digits(word);
    number.digits += number_in(word) * unit;
  }
  number.scale = has_point ? number.scale : 0;
  number.whole_places = length - has_point - number.scale;
  number.plain &= (number.whole_places - 1 < kDigitsMax) & (has_point == (number.scale != 0));
  return number;
}

template <Point kPoint, size_t kWords>
void read_numbers_in(CellColumn cells, PlainValues& out, auto value_of) {
  vectorized([=, &out] {
    const Texts<kWords> texts(cells, [](size_t word, int64_t size) {
      return word == kWords - 1 ? 0 : std::max<int64_t>(size - static_cast<int64_t>(8 * (word + 1)), 0);
    });
    read_rows(cells.rows, out, [&] [[gnu::always_inline]] (size_t row) {
      const Number number = number_at<kPoint>(texts, row);
      const Value value = value_of(number);
      return Value{value.bits, static_cast<bool>(value.plain & number.plain)};
    });
  });
}

template <Point kPoint>
void read_numbers(CellColumn cells, PlainValues& out, auto value_of) {
  size_t lengths = 0;  // Or'ed, which tells what power of two bounds them.
#pragma unroll 4
  for (size_t row = 0; row < cells.rows; ++row) lengths |= cells[row].size() - 1 + cells[row].empty();
  if (lengths < 8) return read_numbers_in<kPoint, 1>(cells, out, value_of);
  if (lengths < 16 || kPoint == Point::kAllowed) return read_numbers_in<kPoint, 2>(cells, out, value_of);
  if constexpr (kPoint == Point::kNone) read_numbers_in<kPoint, 3>(cells, out, value_of);
}

constexpr uint64_t kMidnight = 0x30303a30303a3030;  // "00:00:00"

// Microseconds since midnight, from "HH:MM:SS" and the word after it, which has any point and fraction.
[[gnu::always_inline]] inline Value clock_in(uint64_t whole, uint64_t after, int64_t fraction_bytes) {
  constexpr uint64_t kColons = 0x0000ff0000ff0000;
  const uint64_t clock = whole ^ kMidnight;
  const uint64_t pairs = pairs_in(clock);
  const uint64_t hour = pairs & 0xff;
  const uint64_t minute = pairs >> 24 & 0xff;
  const uint64_t second = pairs >> 48 & 0xff;
  // As eight digits, of which the first two are zero.
  const uint64_t fraction = ((after ^ (kZeros << 8 | '.')) & low_bytes(fraction_bytes)) << 8;

  bool plain = are_digits(clock) && (clock & kColons) == 0;
  plain &= (hour < 24) & (minute < 60) & (second < 60);
  plain &= (static_cast<uint64_t>(fraction_bytes) < 8) & (fraction_bytes != 1);
  plain &= are_digits(fraction) && (fraction & 0xff00) == 0;
  return {static_cast<int64_t>((hour * 3600 + minute * 60 + second) * 1'000'000 + number_in(fraction)),
          plain};
}

// What the timestamps of one day and zone have in common.
class Day {
 public:
  static constexpr size_t kWords = 5;

  static std::optional<Day> of(std::string_view text, bool local_is_utc) {
    const int64_t zone_bytes =
        std::ssize(text) - static_cast<int64_t>(find_any(text, kSecondsEnd, 'Z', '+', '-'));
    if (zone_bytes == 0 && !local_is_utc) return std::nullopt;
    const std::optional<int64_t> micros = parse_iso_timestamp(text, absl::UTCTimeZone());
    if (!micros) return std::nullopt;
    // After a dash, what is no zone's offset may be the end of a span.
    const int offset = parse_utc_offset(text.substr(text.size() - zone_bytes)).value_or(0);
    if (offset < 0 && (offset % 1800 != 0 || offset < -12 * 3600 || offset > -3600)) return std::nullopt;
    Day day(zone_bytes);
    const Texts<kWords> texts = day.texts_of({&text, 0, 1});
    day.date_ = {texts.words[kDateHead][0], texts.words[kDateTail][0]};
    day.zone_ = texts.words[kZone][0] & low_bytes(zone_bytes);
    const Value since_start = day.time_at(texts, 0);
    day.start_ = *micros - since_start.bits;
    return since_start.plain ? std::optional(day) : std::nullopt;
  }

  [[gnu::always_inline]] Texts<kWords> texts_of(CellColumn cells) const {
    return {cells, [zone_bytes = zone_bytes_](size_t word, int64_t size) {
              constexpr int64_t kPlaces[] = {0, 3, 11, kSecondsEnd};
              return word == kZone ? std::max<int64_t>(size - zone_bytes, 0) : kPlaces[word];
            }};
  }

  [[gnu::always_inline]] Value time_at(const Texts<kWords>& texts, size_t row) const {
    const Value clock = clock_in(texts.words[kClock][row], texts.words[kFraction][row],
                                 texts.sizes[row] - zone_bytes_ - kSecondsEnd);
    bool plain = (texts.words[kDateHead][row] == date_.first) & (texts.words[kDateTail][row] == date_.second);
    plain &= (texts.words[kZone][row] & low_bytes(zone_bytes_)) == zone_;
    plain &= clock.plain;
    return {start_ + clock.bits, plain};
  }

 private:
  enum Word : uint8_t { kDateHead, kDateTail, kClock, kFraction, kZone };
  static constexpr int64_t kSecondsEnd = 19;

  explicit Day(int64_t zone_bytes) : zone_bytes_(zone_bytes) {}

  int64_t zone_bytes_;
  uint64_t zone_ = 0;
  std::pair<uint64_t, uint64_t> date_;
  int64_t start_ = 0;
};

}  // namespace

void read_plain_integers(CellColumn cells, uint64_t greatest, PlainValues& out) {
  read_numbers<Point::kNone>(cells, out, [=](const Number& number) {
    return Value{number.with_sign(number.digits), number.digits <= greatest};
  });
}

void read_plain_numerics(CellColumn cells, size_t precision, size_t scale, PlainValues& out) {
  read_numbers<Point::kAllowed>(
      cells, out, [scale, limit = power_of_ten(precision)] [[gnu::always_inline]] (const Number& number) {
        const uint64_t magnitude = number.digits * power_of_ten(scale - number.scale);
        const bool is_exact = (number.scale <= scale) & (number.whole_places + scale <= kDigitsMax);
        return Value{number.with_sign(magnitude), is_exact && magnitude < limit};
      });
}

// Both operands are exact, so the quotient is rounded correctly.
void read_plain_doubles(CellColumn cells, PlainValues& out) {
  read_numbers<Point::kAllowed>(cells, out, [] [[gnu::always_inline]] (const Number& number) {
    const auto exactly = [](uint64_t value) { return static_cast<double>(static_cast<int64_t>(value)); };
    const double magnitude = exactly(number.digits) / exactly(power_of_ten(number.scale));
    return Value{std::bit_cast<int64_t>(number.negative ? -magnitude : magnitude), number.digits >> 53 == 0};
  });
}

void read_plain_times_of_day(CellColumn cells, PlainValues& out) {
  vectorized([cells, &out] {
    const Texts<2> texts(cells, [](size_t word, int64_t) { return 8 * word; });
    read_rows(cells.rows, out, [&] [[gnu::always_inline]] (size_t row) {
      constexpr int64_t kMinutesEnd = 5;
      const bool has_seconds = texts.sizes[row] != kMinutesEnd;
      const uint64_t given = has_seconds ? UINT64_MAX : low_bytes(kMinutesEnd);
      return clock_in((texts.words[0][row] & given) | (kMidnight & ~given), texts.words[1][row],
                      has_seconds ? texts.sizes[row] - 8 : 0);
    });
  });
}

void read_plain_timestamps(CellColumn cells, bool local_is_utc, PlainValues& out) {
  size_t first = 0;
  while (first < cells.rows && cells[first].empty()) ++first;
  const std::optional<Day> day = first < cells.rows ? Day::of(cells[first], local_is_utc) : std::nullopt;
  out.unread = UINT64_MAX;
  if (!day) return;
  vectorized([cells, day = *day, &out] {
    const auto texts = day.texts_of(cells);
    read_rows(cells.rows, out, [&] [[gnu::always_inline]] (size_t row) { return day.time_at(texts, row); });
  });
}

}  // namespace millrace::format
