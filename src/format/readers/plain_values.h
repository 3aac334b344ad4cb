// The usual spellings of values, read many at a time and without a branch on their bytes. Each reader leaves
// any other text to the general parser.
#pragma once

#include <absl/time/time.h>

#include <array>
#include <optional>

#include "format/readers/blocks.h"

namespace millrace::format {

// One column of some records. A cell is NULL if its data() is null, and is otherwise padded like a Buffer.
struct CellColumn {
  static constexpr size_t kRowsMax = 64;

  const std::string_view* first;
  size_t stride;
  size_t rows;

  std::string_view operator[](size_t row) const { return first[row * stride]; }
};

struct PlainValues {
  uint64_t unread = 0;  // A bit for each row that is NULL or not plain.
  std::array<int64_t, CellColumn::kRowsMax> of_row;
};

// [-]digits
void read_plain_integers(CellColumn cells, uint64_t greatest, PlainValues& out);
// [-]digits[.digits], with nothing that needs rounding. `precision` is at most 18.
void read_plain_numerics(CellColumn cells, size_t precision, size_t scale, PlainValues& out);
// Likewise. The values are the doubles' bits.
void read_plain_doubles(CellColumn cells, PlainValues& out);
// "HH:MM[:SS[.ffffff]]"
void read_plain_times_of_day(CellColumn cells, PlainValues& out);
// "YYYY-MM-DD HH:MM:SS[.ffffff]ZONE", with the date and the zone of the first. Local times are left alone
// unless `local_is_utc`: another zone's rules may change within a day.
void read_plain_timestamps(CellColumn cells, bool local_is_utc, PlainValues& out);

// The codes that a column's builder gave to some short strings.
class KnownStrings {
 public:
  [[gnu::always_inline]] std::optional<uint32_t> code_of(std::string_view text) const {
    if (text.size() > kBlockBytes) return std::nullopt;
    const Key key = key_of(text);
    const Entry& entry = entries_[place_of(key)];
    return entry.key == key && entry.size == text.size() ? std::optional(entry.code) : std::nullopt;
  }

  void learn(std::string_view text, uint32_t code) {
    if (text.size() > kBlockBytes) return;
    const Key key = key_of(text);
    entries_[place_of(key)] = {key, static_cast<uint32_t>(text.size()), code};
  }

 private:
  using Key = std::pair<uint64_t, uint64_t>;
  static constexpr int kPlaceBits = 7;

  struct Entry {
    Key key;
    uint32_t size = UINT32_MAX;
    uint32_t code = 0;
  };

  static Key key_of(std::string_view text) {
    constexpr Block kPositions = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    const Block kept =
        load_block(text.data()) & __builtin_bit_cast(Block, kPositions < static_cast<uint8_t>(text.size()));
    const auto words = __builtin_bit_cast(std::array<uint64_t, 2>, kept);
    return {words[0], words[1]};
  }
  static size_t place_of(Key key) {
    return (key.first + 31 * key.second) * 0x9e3779b97f4a7c15 >> (64 - kPlaceBits);
  }

  std::array<Entry, 1 << kPlaceBits> entries_;
};

}  // namespace millrace::format
