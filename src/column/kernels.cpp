#include "column/kernels.h"

#include <xxhash.h>

#include <cmath>

#include "column/flags.h"

namespace millrace {
namespace {

constexpr uint64_t kNullWord = 0x6a09e667f3bcc909;

uint64_t mix(uint64_t hash, uint64_t word) {
  uint64_t x = (hash ^ word) + 0x9e3779b97f4a7c15;  // SplitMix64
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

template <class T>
int three_way(const T& a, const T& b) {
  return (a > b) - (a < b);
}

// PostgreSQL compares intervals as if every month had 30 days.
Int128 interval_micros(Int128 slot) {
  const auto interval = std::bit_cast<Interval>(slot);
  return (Int128{interval.months} * 30 + interval.days) * 86'400'000'000 + interval.micros;
}

// An unconstrained numeric without the zeros that end its fraction.
std::string_view trimmed_numeric(std::string_view text) {
  if (!text.contains('.')) return text;
  text.remove_suffix(text.size() - 1 - text.find_last_not_of('0'));
  if (text.ends_with('.')) text.remove_suffix(1);
  return text;
}

int compare_numerics(std::string_view a, std::string_view b) {
  const auto rank = [](std::string_view text) {
    if (text == "NaN") return 3;
    const int magnitude = text.ends_with("Infinity") ? 2 : 1;
    return text.starts_with('-') ? -magnitude : magnitude;
  };
  if (rank(a) != rank(b)) return three_way(rank(a), rank(b));
  const auto whole_digits = [](std::string_view text) { return std::min(text.find('.'), text.size()); };
  const int order = whole_digits(a) != whole_digits(b)
                        ? three_way(whole_digits(a), whole_digits(b))
                        : three_way(trimmed_numeric(a).compare(trimmed_numeric(b)), 0);
  return a.starts_with('-') ? -order : order;
}

// Takes a string, a number or one other character from printed jsonb.
std::string_view take_json_token(std::string_view& text) {
  size_t size = std::min(text.find_first_not_of("0123456789."), text.size());
  const bool is_number = size > 0;
  if (!is_number && text[size++] == '"') {
    while (size < text.size() && text[size] != '"') size += text[size] == '\\' ? 2 : 1;
    ++size;
  }
  const std::string_view token = text.substr(0, size);
  text.remove_prefix(token.size());
  return is_number ? trimmed_numeric(token) : token;
}

uint64_t word_of(double value) {
  return value != value ? 0x7ff8000000000000 : std::bit_cast<uint64_t>(value + 0.0);  // -0 + 0 is 0.
}
uint64_t word_of(Int128 value) {
  return mix(static_cast<uint64_t>(value >> 64), 0) ^ static_cast<uint64_t>(value);
}
uint64_t word_of(std::integral auto value) { return static_cast<int64_t>(value); }

template <class WordAt>
void mix_words(const Column& column, std::span<uint64_t> hashes, WordAt word_at) {
  vectorized([hashes, word_at, nulls = column.nulls.empty() ? nullptr : column.nulls.data()] {
    uint64_t* __restrict out = hashes.data();
    if (nulls == nullptr) {
      for (size_t row = 0; row < hashes.size(); ++row) out[row] = mix(out[row], word_at(row));
      return;
    }
    for (size_t row = 0; row < hashes.size(); ++row) {
      const uint64_t word = word_at(row);
      out[row] = mix(out[row], nulls[row] != 0 ? kNullWord : word);
    }
  });
}

void mix_string_hashes(const Column& column, std::span<uint64_t> hashes) {
  const auto entry_word = [&column](size_t code) -> uint64_t {
    const std::string_view text =
        column.type.id == TypeId::kNumeric ? trimmed_numeric(column.strings[code]) : column.strings[code];
    return XXH3_64bits(text.data(), text.size());
  };
  const uint32_t* codes = column.as<uint32_t>().data();
  if (column.strings.size() >= hashes.size()) {
    return mix_words(column, hashes, [=](size_t row) { return entry_word(codes[row]); });
  }
  std::vector<uint64_t> words(column.strings.size());
  for (size_t code = 0; code < words.size(); ++code) words[code] = entry_word(code);
  mix_words(column, hashes, [codes, words = words.data()](size_t row) { return words[codes[row]]; });
}

}  // namespace

void mix_hashes(const Column& column, std::span<uint64_t> hashes) {
  if (column.type.layout() == Layout::kString) return mix_string_hashes(column, hashes);
  if (column.type.id == TypeId::kInterval) {
    return mix_words(column, hashes, [slots = column.as<Int128>()](size_t row) {
      return word_of(interval_micros(slots[row]));
    });
  }
  with_slot_type(column.type.layout(), [&]<class T>(T) {
    mix_words(column, hashes, [slots = column.as<T>().data()](size_t row) { return word_of(slots[row]); });
  });
}

std::vector<uint64_t> hash_rows(const Batch& batch, std::span<const uint32_t> columns) {
  std::vector<uint64_t> hashes(batch.rows);
  for (const uint32_t column : columns) mix_hashes(batch.columns[column], hashes);
  return hashes;
}

int compare_values(const Column& a, size_t a_row, const Column& b, size_t b_row) {
  if (a.is_null(a_row) || b.is_null(b_row)) return three_way(a.is_null(a_row), b.is_null(b_row));
  return with_slot_type(a.type.layout(), [&]<class T>(T) {
    const T x = a.as<T>()[a_row];
    const T y = b.as<T>()[b_row];
    if constexpr (std::is_same_v<T, uint32_t>) {
      if (a.type.id == TypeId::kNumeric) return compare_numerics(a.strings[x], b.strings[y]);
      return three_way(a.strings[x].compare(b.strings[y]), 0);
    } else if constexpr (std::is_same_v<T, double>) {
      if (std::isnan(x) || std::isnan(y)) return three_way(std::isnan(x), std::isnan(y));
    } else if constexpr (std::is_same_v<T, Int128>) {
      if (a.type.id == TypeId::kInterval) return three_way(interval_micros(x), interval_micros(y));
    }
    return three_way(x, y);
  });
}

bool equal_json(std::string_view a, std::string_view b) {
  while (!a.empty() && !b.empty()) {
    if (take_json_token(a) != take_json_token(b)) return false;
  }
  return a.empty() && b.empty();
}

bool equal_values(const Column& a, size_t a_row, const Column& b, size_t b_row) {
  if (identical_values(a, a_row, b, b_row)) return true;
  if (a.is_null(a_row) || b.is_null(b_row)) return false;
  return a.type.id == TypeId::kJsonb ? equal_json(a.string(a_row), b.string(b_row))
                                     : compare_values(a, a_row, b, b_row) == 0;
}

bool identical_values(const Column& a, size_t a_row, const Column& b, size_t b_row) {
  if (a.is_null(a_row) || b.is_null(b_row)) return a.is_null(a_row) && b.is_null(b_row);
  return with_slot_type(a.type.layout(), [&]<class T>(T) {
    const T x = a.as<T>()[a_row];
    const T y = b.as<T>()[b_row];
    if constexpr (std::is_same_v<T, uint32_t>) {
      return a.strings[x] == b.strings[y];
    } else if constexpr (std::is_same_v<T, double>) {
      return std::bit_cast<uint64_t>(x) == std::bit_cast<uint64_t>(y) || (std::isnan(x) && std::isnan(y));
    } else {
      return x == y;
    }
  });
}

// A NULL's slot is zero, so the values alone decide.
Rows true_rows(const Column& condition) { return flagged_rows(condition.values); }

}  // namespace millrace
