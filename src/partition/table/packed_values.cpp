#include "partition/table/packed_values.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "column/bit_pack.h"
#include "lsm/rows/keys.h"

namespace millrace::partition {
namespace {

constexpr size_t kSharedValuesMax = 1 << 20;
// Every batch that is joined gets the whole dictionary.
constexpr size_t kPackedTextsMax = 256;
constexpr size_t kPackedCharsMax = 16 << 10;

// Numbers the rows, most of those that are alike with the same number, and gives the first of each number.
Rows share_values(const Batch& rows, std::span<const uint32_t> columns, std::span<uint64_t> numbers) {
  const std::vector<uint64_t> hashes = hash_rows(rows, columns);
  boost::unordered_flat_map<uint64_t, uint32_t> known;
  Rows firsts;
  for (uint32_t row = 0; row < rows.rows; ++row) {
    const auto found = known.find(hashes[row]);
    const auto is_alike = [&](uint32_t column) {
      return identical_values(rows.columns[column], row, rows.columns[column], firsts[found->second]);
    };
    if (found != known.end() && std::ranges::all_of(columns, is_alike)) {
      numbers[row] = found->second;
      continue;
    }
    if (known.size() < kSharedValuesMax) known.emplace(hashes[row], firsts.size());
    numbers[row] = firsts.size();
    firsts.push_back(row);
  }
  return firsts;
}

// For a type whose slots have at most eight bytes.
auto with_integer_slots(Type type, auto visit) {
  return type.width() == 1 ? visit(uint8_t{}) : type.width() == 4 ? visit(int32_t{}) : visit(int64_t{});
}

}  // namespace

std::optional<PackedValues::Field> PackedValues::Field::of(const Column& column) {
  if (column.type.width() > sizeof(uint64_t) || column.strings.size() > kPackedTextsMax ||
      column.strings.chars.size() > kPackedCharsMax)
    return std::nullopt;
  return with_integer_slots(column.type, [&]<class T>(T) {
    const Frame<T> frame = frame_of(column.as<T>());
    return Field{static_cast<uint64_t>(frame.low), frame.width(), column.nulls.view().contains('\1'),
                 column.strings};
  });
}

void PackedValues::Field::pack(const Column& column, std::span<uint64_t> words) const {
  with_integer_slots(column.type, [&]<class T>(T) {
    for (size_t row = 0; const T slot : column.as<T>()) {
      words[row] |= ((static_cast<uint64_t>(slot) - low) | uint64_t{column.is_null(row)} << value_bits)
                    << shift;
      ++row;
    }
  });
}

Column PackedValues::Field::read(Type type, std::span<const uint64_t> words) const {
  const auto unpacked = [words]<class T>(T base, unsigned first_bit, unsigned bits) {
    Buffer values;
    vectorized([=, mask = (uint64_t{1} << bits) - 1, out = values.extend<T>(words.size())] {
      T* __restrict const to = out;
      const uint64_t* const from = words.data();
      for (size_t i = 0, end = words.size(); i < end; ++i)
        to[i] = base + static_cast<T>(from[i] >> first_bit & mask);
    });
    return values.share();
  };
  Bytes values = with_integer_slots(type, [&]<class T>(T) {
    return unpacked(static_cast<std::make_unsigned_t<T>>(low), shift, value_bits);
  });
  return {type, std::move(values), has_nulls ? unpacked(uint8_t{0}, shift + value_bits, 1) : Bytes(),
          strings};
}

PackedValues::PackedValues(const Batch& rows, Rows columns, Sharing sharing, std::vector<uint64_t>& words)
    : fields_(rows.columns.size()), apart_{std::vector<Column>(rows.columns.size())} {
  words.assign(rows.rows, 0);
  if (rows.rows == 0) return;
  const auto bits_of = [this](uint32_t column) {
    return fields_[column] ? fields_[column]->bits() : kBits + 1;
  };
  unsigned all_bits = 0;
  for (const uint32_t column : columns) {
    if (sharing == Sharing::kShared) fields_[column] = Field::of(rows.columns[column]);
    all_bits += bits_of(column);
  }
  if (all_bits > kBits || sharing == Sharing::kByRow) number_bits_ = std::bit_width(rows.rows);

  std::ranges::sort(columns, {}, [&](uint32_t column) { return std::pair(bits_of(column), column); });
  auto first_apart = columns.begin();
  for (unsigned shift = number_bits_;
       first_apart != columns.end() && shift + bits_of(*first_apart) <= kBits;) {
    Field& field = *fields_[*first_apart++];
    field.shift = std::exchange(shift, shift + field.bits());
  }
  const RowSpan others(first_apart, columns.end());
  Rows kept;
  if (sharing == Sharing::kByRow) {
    std::iota(words.begin(), words.end(), 0);
  } else if (!others.empty()) {
    kept = share_values(rows, others, words);
  }
  apart_.rows = sharing == Sharing::kByRow ? rows.rows : kept.size();
  for (const uint32_t column : others) {
    fields_[column].reset();
    apart_.columns[column] =
        apart_.rows == rows.rows ? rows.columns[column] : rows.columns[column].take(kept);
  }
  for (const uint32_t column : RowSpan(columns.begin(), first_apart))
    fields_[column]->pack(rows.columns[column], words);
}

size_t PackedValues::memory_bytes() const {
  size_t bytes = apart_.memory_bytes();
  for (const std::optional<Field>& field : fields_)
    bytes += field ? field->strings.offsets.size() + field->strings.chars.size() : 0;
  return bytes;
}

Column PackedValues::read(uint32_t column, Type type, std::span<const uint64_t> words) const {
  if (column < fields_.size() && fields_[column]) return fields_[column]->read(type, words);
  if (column >= fields_.size() || apart_.columns[column].values.empty())
    return Column::all_null(type, words.size());
  Rows numbers(words.size());
  std::ranges::transform(words, numbers.begin(), [this](uint64_t word) { return number_in(word); });
  const Column values = apart_.columns[column].take(numbers);
  return type.layout() == Layout::kString ? without_unused_strings(values) : values;
}

}  // namespace millrace::partition
