#include "format/parquet/chunk_writer.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "column/bit_pack.h"
#include "column/builder.h"
#include "format/parquet/compression.h"
#include "format/parquet/integers.h"
#include "format/writer.h"

namespace millrace::format::parquet {
namespace {

using Uint128 = unsigned __int128;

constexpr size_t kPageRowsMax = size_t{1} << 15;
constexpr size_t kPageStringBytes = size_t{1} << 20;
constexpr size_t kBoundBytesMax = 256;

// Parquet's decimals have one scale, of at most their precision. Its intervals are never negative, and count
// milliseconds. Text keeps every value.
bool is_written_as_text(Type type) {
  return type.id == TypeId::kInterval ||
         (type.id == TypeId::kNumeric && (type.precision == 0 || type.scale > type.precision));
}

Physical physical_of(Type type) {
  if (is_written_as_text(type)) return Physical::kBytes;
  switch (type.layout()) {
    case Layout::kUint8:
      return Physical::kBoolean;
    case Layout::kInt32:
      return Physical::kInt32;
    case Layout::kInt64:
      return type.id == TypeId::kNumeric && type.precision <= 9 ? Physical::kInt32 : Physical::kInt64;
    case Layout::kInt128:
      return Physical::kFixedBytes;
    case Layout::kDouble:
      return type.id == TypeId::kReal ? Physical::kFloat : Physical::kDouble;
    default:
      return Physical::kBytes;
  }
}

Column as_text(const Column& column) {
  if (column.type.layout() == Layout::kString) return column;
  const ValueWriter writer(column.type, Style::kText);
  ColumnBuilder texts({TypeId::kText});
  Buffer text;
  for (size_t row = 0, rows = column.size(); row < rows; ++row) {
    text.truncate(0);
    writer.write(text, column, row);
    column.is_null(row) ? texts.add_null() : texts.add_string(text.view());
  }
  return texts.view();
}

template <class T>
std::string bytes_of(T value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

void put_counted(std::string_view value, Buffer& out) {
  out.put(static_cast<uint32_t>(value.size()));
  out.append(value);
}

class ChunkWriter {
 public:
  ChunkWriter(const Column& column, uint64_t offset, ThriftWriter& thrift, Buffer& out)
      : column_(column), thrift_(thrift), out_(out), file_offset_(offset - out.size()) {
    const auto nulls = std::ranges::count(column.nulls.view(), 1);
    present_ = rows_ - nulls;
    chunk_.statistics.__set_null_count(nulls);
    chunk_.__isset.statistics = true;
    chunk_.num_values = static_cast<int64_t>(rows_);
    chunk_.codec = std::to_underlying(kWrittenCodec);
  }

  meta::ColumnMetaData write(Physical physical) {
    const size_t size_before = out_.size();
    chunk_.type = std::to_underlying(physical);
    const bool is_narrowed = column_.type.width() == 8;
    switch (physical) {
      case Physical::kBoolean:
        write_booleans();
        break;
      case Physical::kInt32:
        is_narrowed ? write_integers<int64_t, int32_t>() : write_integers<int32_t, int32_t>();
        break;
      case Physical::kInt64:
        write_integers<int64_t, int64_t>();
        break;
      case Physical::kFloat:
        write_floats<float>();
        break;
      case Physical::kDouble:
        write_floats<double>();
        break;
      case Physical::kFixedBytes:
        write_long_values();
        break;
      default:
        write_strings();
    }
    chunk_.total_compressed_size = static_cast<int64_t>(out_.size() - size_before);
    return std::move(chunk_);
  }

 private:
  // The slots of the rows that are not NULL.
  template <class Slot>
  std::span<const Slot> present_slots() {
    const std::span<const Slot> slots = column_.as<Slot>();
    if (present_ == rows_) return slots;
    Slot* const first = dense_.extend<Slot>(present_ + 1);
    const char* const nulls = column_.nulls.data();
    for (size_t row = 0, count = 0; row < slots.size(); count += 1 - nulls[row++]) first[count] = slots[row];
    return {first, present_};
  }

  // They are not marked as exact, or DuckDB 1.5 would answer min() with the first eight bytes of a text.
  void set_bounds(const std::string& least, const std::string& greatest) {
    if (std::max(least.size(), greatest.size()) > kBoundBytesMax) return;
    meta::Statistics& statistics = chunk_.statistics;
    statistics.__set_min_value(least);
    statistics.__set_max_value(greatest);
  }

  // Ends the page that page_ holds.
  void put_page(PageType type, meta::PageHeader& header) {
    stored_.truncate(0);
    compress(page_.view(), stored_);
    if (std::max(page_.size(), stored_.size()) > INT32_MAX)
      throw Error(sqlstate::kLimitExceeded, "a value is too long for Parquet");
    header.type = std::to_underlying(type);
    header.uncompressed_page_size = static_cast<int32_t>(page_.size());
    header.compressed_page_size = static_cast<int32_t>(stored_.size());
    header.__set_crc(page_checksum(stored_.view()));
    const std::string_view head = thrift_.bytes_of(header);
    chunk_.total_uncompressed_size += static_cast<int64_t>(head.size() + page_.size());
    out_.append(head);
    out_.append(stored_.view());
    page_.truncate(0);
  }

  // Returns how many of the rows have a value.
  size_t put_levels(size_t first, size_t rows) {
    const std::string_view nulls =
        column_.nulls.view().substr(present_ == rows_ ? 0 : first, present_ == rows_ ? 0 : rows);
    const size_t present = rows - std::ranges::count(nulls, 1);
    page_.put(uint32_t{0});
    if (present == 0 || present == rows) {
      put_one_run(present == 0 ? 0 : 1, rows, page_);
    } else {
      numbers_.resize(rows);
      std::ranges::transform(nulls, numbers_.begin(), [](char is_null) { return 1 - is_null; });
      put_runs(numbers_, 1, page_);
    }
    const auto size = static_cast<uint32_t>(page_.size() - sizeof(uint32_t));
    std::memcpy(page_.data(), &size, sizeof size);
    return present;
  }

  // `put` appends some of the values to page_.
  template <class T, class Put>
  void put_pages(Encoding encoding, std::span<const T> values, Put put, size_t page_rows = kPageRowsMax) {
    chunk_.encodings.push_back(std::to_underlying(Encoding::kRuns));
    chunk_.encodings.push_back(std::to_underlying(encoding));
    chunk_.data_page_offset = static_cast<int64_t>(file_offset_ + out_.size());
    for (size_t first = 0; first < rows_; first += page_rows) {
      const size_t rows = std::min(page_rows, rows_ - first);
      const size_t present = put_levels(first, rows);
      put(values.first(present));
      values = values.subspan(present);
      meta::PageHeader header;
      header.__isset.data_page_header = true;
      meta::DataPageHeader& data = header.data_page_header;
      data.num_values = static_cast<int32_t>(rows);
      data.encoding = std::to_underlying(encoding);
      data.definition_level_encoding = data.repetition_level_encoding = std::to_underlying(Encoding::kRuns);
      put_page(PageType::kData, header);
    }
  }

  void write_booleans() {
    const std::span<const uint8_t> values = present_slots<uint8_t>();
    if (!values.empty()) set_bounds(bytes_of(frame_of(values).low), bytes_of(frame_of(values).high));
    put_pages(Encoding::kPlain, values, [this](std::span<const uint8_t> part) {
      for (size_t first = 0; first < part.size(); first += 8) {
        unsigned bits = 0;
        for (size_t i = first; i < std::min(first + 8, part.size()); ++i) bits |= unsigned{part[i]} << i % 8;
        page_.put(static_cast<uint8_t>(bits));
      }
    });
  }

  template <class Slot, class Stored>
  void write_integers() {
    const std::span<const Slot> values = present_slots<Slot>();
    if (!values.empty()) {
      const auto [low, high] = frame_of(values);
      if (!std::in_range<Stored>(low) || !std::in_range<Stored>(high))
        throw Error(sqlstate::kOutOfRange, "a value does not fit in {}", column_.type.name());
      set_bounds(bytes_of(static_cast<Stored>(low)), bytes_of(static_cast<Stored>(high)));
    }
    put_pages(Encoding::kDeltas, values, [this](std::span<const Slot> part) {
      if constexpr (std::is_same_v<Slot, Stored>) return put_deltas(part, page_);
      put_deltas(std::vector<Stored>(part.begin(), part.end()), page_);
    });
  }

  // Readers order NaN in different ways, so a chunk that has one gets no bounds. And one of zero covers both
  // signs.
  template <class Stored>
  void write_floats() {
    const std::span<const double> values = present_slots<double>();
    if (!values.empty() && std::ranges::none_of(values, [](double value) { return std::isnan(value); })) {
      const auto [low, high] = frame_of(values);
      set_bounds(bytes_of(static_cast<Stored>(low == 0 ? -0.0 : low)),
                 bytes_of(static_cast<Stored>(high == 0 ? 0.0 : high)));
    }
    put_pages(Encoding::kPlain, values, [this](std::span<const double> part) {
      char* const to = page_.extend(part.size() * sizeof(Stored));
      for (size_t i = 0; i < part.size(); ++i) {
        const auto value = static_cast<Stored>(part[i]);
        std::memcpy(to + i * sizeof value, &value, sizeof value);
      }
    });
  }

  // Decimals and UUIDs are big-endian, and both are ordered as their slots are.
  void write_long_values() {
    const Uint128 flipped = column_.type.id == TypeId::kUuid ? Uint128{1} << 127 : 0;
    const auto stored = [flipped](Int128 value) {
      return std::byteswap(static_cast<Uint128>(value) ^ flipped);
    };
    const std::span<const Int128> values = present_slots<Int128>();
    if (!values.empty()) {
      const auto [low, high] = std::ranges::minmax(values);
      set_bounds(bytes_of(stored(low)), bytes_of(stored(high)));
    }
    put_pages(Encoding::kPlain, values, [&](std::span<const Int128> part) {
      for (const Int128 value : part) page_.put(stored(value));
    });
  }

  // A column's entries may be unused, and then be of rows that its reader must not see. They may also repeat.
  void write_strings() {
    constexpr uint32_t kUnused = UINT32_MAX;
    const std::span<const uint32_t> codes = present_slots<uint32_t>();
    const Strings& strings = column_.strings;
    std::vector<uint32_t> number_of(strings.size(), kUnused);
    std::vector<uint32_t> used;
    size_t all_bytes = 0;
    size_t used_bytes = 0;
    for (const uint32_t code : codes) {
      const size_t bytes = sizeof(uint32_t) + strings[code].size();
      all_bytes += bytes;
      if (std::exchange(number_of[code], 0) != kUnused) continue;
      used.push_back(code);
      used_bytes += bytes;
    }
    if (!used.empty()) {
      const auto [low, high] = std::ranges::minmax(used, {}, [&](uint32_t code) { return strings[code]; });
      set_bounds(std::string(strings[low].substr(0, kBoundBytesMax + 1)),
                 std::string(strings[high].substr(0, kBoundBytesMax + 1)));
    }
    if (all_bytes <= used_bytes + used_bytes / 2) {
      const auto put = [&](std::span<const uint32_t> part) {
        for (const uint32_t code : part) put_counted(strings[code], page_);
      };
      return put_pages(Encoding::kPlain, codes, put,
                       std::min(kPageRowsMax, 1 + rows_ * kPageStringBytes / (1 + all_bytes)));
    }
    const unsigned width = std::bit_width(std::max<size_t>(put_dictionary(used, number_of) - 1, 1));
    put_pages(Encoding::kDictionary, codes, [&](std::span<const uint32_t> part) {
      numbers_.resize(part.size());
      std::ranges::transform(part, numbers_.begin(), [&](uint32_t code) { return number_of[code]; });
      page_.put(static_cast<uint8_t>(width));
      put_runs(numbers_, width, page_);
    });
  }

  // Numbers the distinct strings of these codes, and returns how many there are.
  size_t put_dictionary(std::span<const uint32_t> codes, std::vector<uint32_t>& number_of) {
    absl::flat_hash_map<std::string_view, uint32_t> numbers(codes.size());
    for (const uint32_t code : codes) {
      const auto [entry, is_new] = numbers.try_emplace(column_.strings[code], numbers.size());
      if (is_new) put_counted(entry->first, page_);
      number_of[code] = entry->second;
    }
    chunk_.encodings.push_back(std::to_underlying(Encoding::kPlain));
    chunk_.__set_dictionary_page_offset(static_cast<int64_t>(file_offset_ + out_.size()));
    meta::PageHeader header;
    header.__isset.dictionary_page_header = true;
    header.dictionary_page_header.num_values = static_cast<int32_t>(numbers.size());
    header.dictionary_page_header.encoding = std::to_underlying(Encoding::kPlain);
    put_page(PageType::kDictionary, header);
    return numbers.size();
  }

  const Column& column_;
  ThriftWriter& thrift_;
  Buffer& out_;
  uint64_t file_offset_;  // Of the start of out_.
  size_t rows_ = column_.size();
  size_t present_ = 0;
  meta::ColumnMetaData chunk_;
  Buffer dense_;
  Buffer page_;
  Buffer stored_;
  std::vector<uint32_t> numbers_;
};

}  // namespace

meta::SchemaElement element_of(const Field& field) {
  meta::SchemaElement element;
  const Physical physical = physical_of(field.type);
  element.name = field.name;
  element.__set_type(std::to_underlying(physical));
  element.__set_repetition_type(std::to_underlying(Repetition::kOptional));
  if (physical == Physical::kFixedBytes) element.__set_type_length(sizeof(Int128));

  meta::LogicalType logical;
  Converted converted = Converted::kNone;
  switch (is_written_as_text(field.type) ? TypeId::kText : field.type.id) {
    case TypeId::kSmallint:
      logical.__isset.integer = true;
      logical.integer.bit_width = 16;
      logical.integer.is_signed = true;
      converted = Converted::kInt16;
      break;
    case TypeId::kNumeric:
      logical.__isset.decimal = true;
      element.__set_precision(logical.decimal.precision = field.type.precision);
      element.__set_scale(logical.decimal.scale = field.type.scale);
      converted = Converted::kDecimal;
      break;
    case TypeId::kText:
      logical.__isset.text = true;
      converted = Converted::kUtf8;
      break;
    case TypeId::kJsonb:
      logical.__isset.json = true;
      converted = Converted::kJson;
      break;
    case TypeId::kUuid:
      logical.__isset.uuid = true;
      break;
    case TypeId::kDate:
      logical.__isset.date = true;
      converted = Converted::kDate;
      break;
    case TypeId::kTimestamp:
    case TypeId::kLocalTimestamp:
      logical.__isset.timestamp = true;
      logical.timestamp.is_adjusted_to_utc = field.type.id == TypeId::kTimestamp;
      logical.timestamp.unit.__isset.micros = true;
      converted = Converted::kTimestampMicros;  // The specification asks for it with local times too.
      break;
    case TypeId::kTimeOfDay:
      logical.__isset.time = true;
      logical.time.is_adjusted_to_utc = false;
      logical.time.unit.__isset.micros = true;
      converted = Converted::kTimeMicros;
      break;
    default:
      return element;
  }
  element.__set_logical_type(logical);
  if (converted != Converted::kNone) element.__set_converted_type(std::to_underlying(converted));
  return element;
}

meta::ColumnChunk write_chunk(const Field& field, const Column& column, uint64_t offset, ThriftWriter& thrift,
                              Buffer& out) {
  const Column written = is_written_as_text(field.type) ? as_text(column) : column;
  meta::ColumnChunk chunk;
  chunk.__set_meta_data(ChunkWriter(written, offset, thrift, out).write(physical_of(field.type)));
  chunk.meta_data.path_in_schema = {field.name};
  return chunk;
}

}  // namespace millrace::format::parquet
