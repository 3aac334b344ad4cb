#include "column/row_frame.h"

#include <bit>
#include <numeric>

#include "base/simd.h"
#include "column/decimals.h"
#include "column/integers.h"
#include "column/row_frame_format.h"
#include "column/row_frame_integers.h"

namespace millrace {
namespace {

using namespace row_frame_format;

// One column of one frame.
struct FrameColumn {
  Traits traits{};
  const char* nulls = nullptr;
  Integers values;  // The codes of strings, and the low halves of 128-bit values.
  Integers high;
  uint32_t entries = 0;
  Integers ends;
  std::string_view chars;
  std::string_view dictionary;  // The bytes of the last three.

  bool is_null(size_t row) const { return nulls != nullptr && (nulls[row / 8] >> row % 8 & 1) != 0; }
  Decimals decimals(Type type) const { return {traits.decimal_places, type.id == TypeId::kReal}; }
  uint32_t end_of(size_t entry) const { return static_cast<uint32_t>(ends[entry]); }
  // Codes are not checked, so one that is too large means the last entry to every reader.
  uint32_t code_at(size_t row) const {
    return traits.entry_for_each_row ? row : std::min(static_cast<uint32_t>(values[row]), entries - 1);
  }

  [[gnu::always_inline]] Cell at(size_t row, Type type, Layout layout) const {
    if (is_null(row)) return {.null = true};
    switch (layout) {
      case Layout::kUint8:
        return {values[row] & 1};
      case Layout::kInt32:
        return {static_cast<uint32_t>(values[row])};
      case Layout::kInt64:
        return {values[row]};
      case Layout::kDouble:
        return {decimals(type).restored(values[row])};
      case Layout::kInt128:
        return {Int128{static_cast<int64_t>(high[row])} << 64 | values[row]};
      case Layout::kString:
        const uint32_t code = code_at(row);
        const uint32_t begin = code == 0 ? 0 : end_of(code - 1);
        return {.text = {chars.data() + begin, end_of(code) - begin}};
    }
    std::unreachable();
  }

  template <class Visit>
  void for_each_null(size_t rows, Visit visit) const {
    for (size_t first = 0; first < rows; first += 64) {
      uint64_t word = load_word(nulls + first / 8);
      if (rows - first < 64) word &= (uint64_t{1} << (rows - first)) - 1;
      for (; word != 0; word &= word - 1) visit(first + std::countr_zero(word));
    }
  }
};

// Walks the columns of a frame.
class Columns {
 public:
  Columns(std::string_view frame, size_t rows) : rest_(frame.substr(sizeof(Header))), rows_(rows) {}

  bool at_end() const { return rest_.empty(); }

  [[gnu::always_inline]] FrameColumn next(Layout layout) {
    FrameColumn column{.traits = get<Traits>()};
    if (column.traits.has_nulls) column.nulls = take(bytes_for(rows_, 1));
    switch (layout) {
      case Layout::kInt128:
        column.high = integers<uint64_t>(rows_);
        [[fallthrough]];
      case Layout::kInt64:
      case Layout::kDouble:
        column.values = integers<uint64_t>(rows_);
        break;
      case Layout::kString:
        read_strings(column);
        break;
      default:
        column.values = integers<uint32_t>(rows_);
    }
    return column;
  }

 private:
  const char* take(size_t bytes) {
    check_encoding(bytes <= rest_.size());
    const char* const taken = rest_.data();
    rest_.remove_prefix(bytes);
    return taken;
  }

  template <class T>
  T get() {
    T value;
    std::memcpy(&value, take(sizeof value), sizeof value);
    return value;
  }

  template <class Base>
  [[gnu::always_inline]] Integers integers(size_t count) {
    const unsigned width = get<uint8_t>();
    check_encoding(width <= 8 * sizeof(Base) && (width <= kShiftedBitsMax || width == 64));
    const auto base = get<Base>();
    return {take(bytes_for(count, width)), base, width};
  }

  [[gnu::always_inline]] void read_strings(FrameColumn& column) {
    if (!column.traits.entry_for_each_row) column.values = integers<uint32_t>(rows_);
    const char* const dictionary = rest_.data();
    column.entries = get<uint32_t>();
    check_encoding(column.entries > 0);
    column.ends = integers<uint32_t>(column.entries);
    const size_t size = column.end_of(column.entries - 1);
    column.chars = {take(size), size};
    column.dictionary = {dictionary, rest_.data()};
  }

  std::string_view rest_;
  size_t rows_;
};

// Gathers one column of many frames.
class Unpacker {
 public:
  Unpacker(Type type, size_t rows) : type_(type), layout_(type.layout()), rows_(rows) {
    values_.extend(rows * type.width());
    if (layout_ == Layout::kString) offsets_.put(uint32_t{0});
  }

  [[gnu::always_inline]] void add(const FrameColumn& column, size_t first, size_t rows) {
    switch (layout_) {
      case Layout::kUint8:
        for (size_t row = 0; row < rows; ++row) slots<uint8_t>(first)[row] = column.values[row] & 1;
        break;
      case Layout::kInt32:
        column.values.unpack(rows, slots<uint32_t>(first));
        break;
      case Layout::kInt64:
        column.values.unpack(rows, slots<uint64_t>(first));
        break;
      case Layout::kDouble:
        column.values.unpack(rows, slots<uint64_t>(first));
        column.decimals(type_).restore({slots<int64_t>(first), rows});
        break;
      case Layout::kInt128:
        for (size_t row = 0; row < rows; ++row)
          slots<Int128>(first)[row] =
              Int128{static_cast<int64_t>(column.high[row])} << 64 | column.values[row];
        break;
      case Layout::kString:
        add_strings(column, slots<uint32_t>(first), rows);
    }
    if (column.nulls == nullptr) return;
    with_slot_type(layout_, [&, flags = null_flags() + first]<class T>(T) {
      column.for_each_null(rows, [=, to = slots<T>(first)](size_t row) { flags[row] = 1, to[row] = 0; });
    });
  }

  void add_nulls(size_t first, size_t rows) {
    std::memset(null_flags() + first, 1, rows);
    std::memset(values_.data() + first * type_.width(), 0, rows * type_.width());
  }

  Column finish() {
    if (offsets_.size() == sizeof(uint32_t)) offsets_.put(uint32_t{0});  // For NULLs to select.
    return {type_, values_.share(), nulls_.share(), {offsets_.share(), chars_.share()}};
  }

 private:
  template <class T>
  T* slots(size_t first) const {
    return reinterpret_cast<T*>(values_.data()) + first;
  }

  char* null_flags() {
    if (nulls_.empty()) std::memset(nulls_.extend(rows_), 0, rows_);
    return nulls_.data();
  }

  [[gnu::always_inline]] void add_strings(const FrameColumn& column, uint32_t* codes, size_t rows) {
    // Senders with few distinct strings tend to have the same dictionary.
    if (std::exchange(last_dictionary_, column.dictionary) != column.dictionary) {
      first_code_ = offsets_.size() / sizeof(uint32_t) - 1;
      Integers ends = column.ends;
      ends.base += chars_.size();
      ends.unpack(column.entries, offsets_.extend<uint32_t>(column.entries));
      chars_.append(column.chars);
    }
    if (column.traits.entry_for_each_row) return std::iota(codes, codes + rows, first_code_);
    column.values.unpack(rows, codes);
    const uint32_t last = column.entries - 1;
    const uint32_t first_code = first_code_;
    for (size_t row = 0; row < rows; ++row) codes[row] = std::min(codes[row], last) + first_code;
  }

  Type type_;
  Layout layout_;
  size_t rows_;
  Buffer values_;
  Buffer nulls_;
  Buffer offsets_;
  Buffer chars_;
  std::string_view last_dictionary_;
  uint32_t first_code_ = 0;  // Of that one's entries.
};

}  // namespace

std::vector<RowFrame> RowFrame::all_in(std::string_view bytes) {
  std::vector<RowFrame> frames;
  frames.reserve(16);
  while (!bytes.empty()) bytes.remove_prefix(frames.emplace_back(bytes).bytes().size());
  return frames;
}

RowFrame::RowFrame(std::string_view bytes) {
  Header header;
  check_encoding(bytes.size() >= sizeof header);
  std::memcpy(&header, bytes.data(), sizeof header);
  check_encoding(header.bytes >= sizeof header && header.bytes <= bytes.size() && header.rows > 0);
  bytes_ = bytes.substr(0, header.bytes);
  rows_ = header.rows;
  columns_ = header.columns;
}

void RowFrame::check(std::span<const Type> types, std::span<uint8_t> nulls) const {
  constexpr size_t kSpareEntriesMax = 16;
  check_encoding(columns_ == types.size());
  Columns columns(bytes_, rows_);
  for (size_t i = 0; i < types.size(); ++i) {
    const FrameColumn column = columns.next(types[i].layout());
    nulls[i] |= column.traits.has_nulls;
    check_encoding(column.traits.decimal_places <= Decimals::kNone);
    if (types[i].layout() != Layout::kString) continue;
    check_encoding(column.traits.entry_for_each_row ? column.entries == rows_
                                                    : column.entries <= rows_ + kSpareEntriesMax);
    for (size_t entry = 1; entry < column.entries; ++entry)
      check_encoding(column.end_of(entry - 1) <= column.end_of(entry));
  }
  check_encoding(columns.at_end());
}

void RowFrame::load(size_t row, std::span<const Type> types, BorrowedRow& out) const {
  check_encoding(columns_ <= types.size());
  out.cells.resize(columns_);
  Columns columns(bytes_, rows_);
  for (size_t i = 0; Cell& cell : out.cells) {
    const Type type = types[i++];
    // With the layout known, what is not needed of the column is never stored.
    const auto read = [&] [[gnu::always_inline]] (Layout layout) {
      cell = columns.next(layout).at(row, type, layout);
    };
    switch (const Layout layout = type.layout()) {
      case Layout::kInt32:
        read(Layout::kInt32);
        break;
      case Layout::kInt64:
        read(Layout::kInt64);
        break;
      default:
        read(layout);
    }
  }
}

Batch unpack_frames(std::span<const RowFrame> frames, std::span<const Type> types,
                    std::span<const uint32_t> wanted) {
  Batch batch{.columns = std::vector<Column>(types.size())};
  for (const RowFrame& frame : frames) batch.rows += frame.rows();
  std::vector<Columns> places;
  places.reserve(frames.size());
  for (const RowFrame& frame : frames) places.emplace_back(frame.bytes_, frame.rows_);

  for (uint32_t i = 0; !wanted.empty(); ++i) {
    const Layout layout = types[i].layout();
    if (i < wanted.front()) {
      for (size_t frame = 0; frame < frames.size(); ++frame) {
        if (i < frames[frame].columns_) places[frame].next(layout);
      }
      continue;
    }
    Unpacker unpacker(types[i], batch.rows);
    vectorized([&] {
      for (size_t frame = 0, first = 0; frame < frames.size(); first += frames[frame++].rows_) {
        i < frames[frame].columns_ ? unpacker.add(places[frame].next(layout), first, frames[frame].rows_)
                                   : unpacker.add_nulls(first, frames[frame].rows_);
      }
    });
    batch.columns[i] = unpacker.finish();
    wanted = wanted.subspan(1);
  }
  return batch;
}

Batch unpack_frames(std::span<const RowFrame> frames, std::span<const Type> types) {
  std::vector<uint32_t> all(types.size());
  std::iota(all.begin(), all.end(), 0);
  return unpack_frames(frames, types, all);
}

}  // namespace millrace
