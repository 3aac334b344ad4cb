#include "column/builder.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <limits>

#include "base/simd.h"
#include "column/dense_rows.h"

namespace millrace {
namespace {

constexpr size_t kFewEntries = 16;
constexpr size_t kFewChars = 256;

bool are_few(const Strings& strings) {
  return strings.size() <= kFewEntries && strings.chars.size() <= kFewChars;
}

// With this many entries in few more rows, looking for repeats is not worth the time.
constexpr size_t kDistinctEntriesMin = 2048;

bool uses_most_strings(const Column& column) {
  if (column.strings.size() > 2 * column.size()) return false;
  std::vector<uint8_t> used(column.strings.size());
  for (const uint32_t code : column.as<uint32_t>()) used[code] = 1;
  size_t unused_chars = 0;
  for (size_t code = 0; code < used.size(); ++code)
    unused_chars += used[code] != 0 ? 0 : column.strings[code].size() + 1;
  return unused_chars <= column.strings.chars.size() / 16;
}

// Consecutive rows, standing in for a RowSpan.
struct RowRange {
  size_t first;
  size_t count;

  size_t size() const { return count; }
  size_t operator[](size_t i) const { return first + i; }
};

template <class T>
void copy_selected(const T* from, RowRange rows, T* to) {
  std::memcpy(to, from + rows.first, rows.count * sizeof(T));
}

template <class T>
void copy_selected(const T* from, RowSpan rows, T* __restrict to) {
#pragma unroll 4
  for (size_t i = 0; i < rows.size(); ++i) to[i] = from[rows[i]];
}

template <class T>
void copy_selected(const T* from, const DenseRows& rows, T* to) {
  rows.copy(from, sizeof(T), to);
}

template <class Selection>
bool any_null(const Column& column, Selection rows) {
  if (column.nulls.empty()) return false;
  char any = 0;
  for (size_t i = 0; i < rows.size() && any == 0; ++i) any = column.nulls.data()[rows[i]];
  return any != 0;
}

}  // namespace

// Gives repeated strings one code. Its index forgets everything when full, so that a column of distinct
// values costs bounded memory and stays in cache.
class ColumnBuilder::Dictionary {
 public:
  Dictionary() { offsets_.put(uint32_t{0}); }

  size_t size() const { return offsets_.size() / sizeof(uint32_t) - 1; }
  Strings view() const { return {offsets_.share(), chars_.share()}; }
  Strings borrow() const { return {{nullptr, offsets_.view()}, {nullptr, chars_.view()}}; }
  size_t memory_bytes() const {
    return offsets_.capacity() + chars_.capacity() + slots_.size() * sizeof(Slot);
  }

  uint32_t code_of(std::string_view value) {
    // A few entries are found sooner by looking at each.
    if (size() <= kUnindexedMax) {
      const Sketch sketch(value);
      for (uint32_t code = 0; code < size(); ++code) {
        if (sketches_[code] == sketch && (value.size() <= Sketch::kExactChars || entry(code) == value))
          return code;
      }
      sketches_[size()] = sketch;
      return add(value);
    }
    if (2 * indexed_ >= slots_.size()) make_room();
    const uint32_t hash = hash_of(value);
    Slot& slot = probe(hash, value);
    if (slot.hash == 0) {
      slot = {hash, add(value)};
      ++indexed_;
    }
    return slot.code;
  }

  // Adds entries without looking at them. Returns the code of the first.
  uint32_t add_all(const Strings& strings) {
    const auto offsets = strings.offsets.as<uint32_t>();
    const uint32_t first = size();
    const uint32_t shift = chars_.size() - offsets.front();
    add_chars(strings.chars.view().substr(offsets.front(), offsets.back() - offsets.front()));
    std::ranges::transform(offsets.subspan(1), offsets_.extend<uint32_t>(strings.size()),
                           [shift](uint32_t offset) { return offset + shift; });
    return first;
  }

 private:
  static constexpr size_t kUnindexedMax = 8;
  static constexpr size_t kSlotsMax = 1 << 15;

  // A string's length and both its ends, which is all of a short one.
  struct Sketch {
    static constexpr size_t kExactChars = 16;

    Sketch() = default;
    explicit Sketch(std::string_view text) : size(text.size()) {
      if (size >= 8) {
        std::memcpy(&head, text.data(), 8);
        std::memcpy(&tail, text.data() + size - 8, 8);
      } else if (size >= 4) {
        std::memcpy(&head, text.data(), 4);
        std::memcpy(&tail, text.data() + size - 4, 4);
      } else if (size > 0) {
        head = uint64_t{static_cast<uint8_t>(text[0])} << 8 | static_cast<uint8_t>(text[size / 2]);
        tail = static_cast<uint8_t>(text.back());
      }
    }
    bool operator==(const Sketch&) const = default;

    uint64_t head = 0;
    uint64_t tail = 0;
    size_t size = 0;
  };

  struct Slot {
    uint32_t hash = 0;  // Zero if the slot is free.
    uint32_t code = 0;
  };

  static uint32_t hash_of(std::string_view value) {
    return XXH3_64bits(value.data(), value.size()) | 1U << 31;
  }

  std::string_view entry(uint32_t code) const {
    const auto* at = reinterpret_cast<const uint32_t*>(offsets_.data()) + code;
    return {chars_.data() + at[0], at[1] - at[0]};
  }

  void add_chars(std::string_view value) {
    if (chars_.size() + value.size() > std::numeric_limits<uint32_t>::max()) {
      throw Error(sqlstate::kLimitExceeded, "a column holds more than 4 GiB of text");
    }
    chars_.append(value);
  }

  uint32_t add(std::string_view value) {
    add_chars(value);
    offsets_.put(static_cast<uint32_t>(chars_.size()));
    return size() - 1;
  }

  Slot& probe(uint32_t hash, std::string_view value) {
    for (size_t at = hash;; ++at) {
      Slot& slot = slots_[at & (slots_.size() - 1)];
      if (slot.hash == 0 || (slot.hash == hash && entry(slot.code) == value)) return slot;
    }
  }

  void make_room() {
    if (slots_.size() == kSlotsMax) {
      std::ranges::fill(slots_, Slot{});
      indexed_ = 0;
      return;
    }
    std::vector<Slot> old = std::exchange(
        slots_, std::vector<Slot>(std::max<size_t>(128, std::min(kSlotsMax, 8 * slots_.size()))));
    if (old.empty()) {
      for (; indexed_ < std::min(size(), kUnindexedMax + 1); ++indexed_)
        old.push_back({hash_of(entry(indexed_)), indexed_});
    }
    for (const Slot& slot : old) {
      if (slot.hash != 0) probe(slot.hash, entry(slot.code)) = slot;
    }
  }

  Buffer offsets_;
  Buffer chars_;
  std::array<Sketch, kUnindexedMax + 1> sketches_;
  std::vector<Slot> slots_;
  uint32_t indexed_ = 0;
};

ColumnBuilder::ColumnBuilder(Type type) : type_(type) {
  if (type.layout() == Layout::kString) dictionary_ = std::make_unique<Dictionary>();
}

ColumnBuilder::ColumnBuilder(ColumnBuilder&&) noexcept = default;
ColumnBuilder& ColumnBuilder::operator=(ColumnBuilder&&) noexcept = default;
ColumnBuilder::~ColumnBuilder() = default;

void ColumnBuilder::reserve(size_t rows) { values_.reserve(rows * type_.width()); }

void ColumnBuilder::add_string(std::string_view value) { add(dictionary_->code_of(value)); }

uint32_t ColumnBuilder::code_of(std::string_view value) { return dictionary_->code_of(value); }

void ColumnBuilder::start_nulls() {
  if (std::exchange(has_nulls_, true)) return;
  nulls_.reserve(values_.capacity() / type_.width());
  if (size_ > 0) std::memset(nulls_.extend(size_), 0, size_);
}

void ColumnBuilder::add_nulls(size_t rows) {
  if (rows == 0) return;
  start_nulls();
  if (dictionary_ && dictionary_->size() == 0) dictionary_->code_of("");
  std::memset(values_.extend(rows * type_.width()), 0, rows * type_.width());
  std::memset(nulls_.extend(rows), 1, rows);
  size_ += rows;
}

template <class Selection>
void ColumnBuilder::append_codes(const Column& from, Selection rows, uint32_t* codes) {
  constexpr uint32_t kUntranslated = std::numeric_limits<uint32_t>::max();

  const size_t count = rows.size();
  const size_t entries = from.strings.size();
  copy_selected(from.as<uint32_t>().data(), rows, codes);

  if (are_few(from.strings) && count >= entries) {
    uint32_t ours[kFewEntries] = {};
    bool same = true;
    for (size_t code = 0; code < entries; ++code) {
      ours[code] = dictionary_->code_of(from.strings[code]);
      same &= ours[code] == code;
    }
    if (same) return;
    for (size_t i = 0; i < count; ++i) codes[i] = ours[codes[i]];
  } else if (entries >= kDistinctEntriesMin && entries <= count) {
    const uint32_t first = dictionary_->add_all(from.strings);
    for (size_t i = 0; i < count; ++i) codes[i] += first;
  } else if (entries <= 4 * count) {
    std::vector<uint32_t> ours(entries, kUntranslated);
    for (size_t i = 0; i < count; ++i) {
      uint32_t& code = ours[codes[i]];
      if (code == kUntranslated) code = dictionary_->code_of(from.strings[codes[i]]);
      codes[i] = code;
    }
  } else {
    // The entries are scattered over a large dictionary, and each takes two misses of the cache.
    constexpr size_t kAhead = 12;
    const uint32_t* offsets = from.strings.offsets.as<uint32_t>().data();
    for (size_t i = 0; i < count; ++i) {
      if (i + 2 * kAhead < count) {
        __builtin_prefetch(offsets + codes[i + 2 * kAhead]);
        __builtin_prefetch(from.strings.chars.data() + offsets[codes[i + kAhead]]);
      }
      codes[i] = dictionary_->code_of(from.strings[codes[i]]);
    }
  }

  if (from.nulls.empty()) return;
  const char* nulls = from.nulls.data();
  vectorized([=] {
    for (size_t i = 0; i < count; ++i) codes[i] = nulls[rows[i]] != 0 ? 0 : codes[i];
  });
}

template <class Selection>
void ColumnBuilder::append_selected(const Column& from, Selection rows) {
  const size_t count = rows.size();
  if (count == 0) return;
  invariant(from.type.layout() == type_.layout(), "a column is appended to one of another layout");
  if (!has_nulls_ && any_null(from, rows)) start_nulls();
  if (has_nulls_ && from.nulls.empty()) {
    std::memset(nulls_.extend(count), 0, count);
  } else if (has_nulls_) {
    copy_selected(from.nulls.data(), rows, nulls_.extend(count));
  }
  size_ += count;
  if (dictionary_) return append_codes(from, rows, values_.extend<uint32_t>(count));
  with_slot_type(type_.layout(),
                 [&]<class T>(T) { copy_selected(from.as<T>().data(), rows, values_.extend<T>(count)); });
}

void ColumnBuilder::append(const Column& from, size_t begin, size_t end) {
  append_selected(from, RowRange{begin, end - begin});
}

void ColumnBuilder::append(const Column& from, RowSpan rows) { append_selected(from, rows); }

void ColumnBuilder::append(const Column& from, const DenseRows& rows) { append_selected(from, rows); }

void ColumnBuilder::truncate(size_t rows) {
  size_ = rows;
  values_.truncate(rows * type_.width());
  if (has_nulls_) nulls_.truncate(rows);
}

Column ColumnBuilder::view() const {
  return {type_, values_.share(), nulls_.share(), dictionary_ ? dictionary_->view() : Strings()};
}

Column ColumnBuilder::borrow() const {
  return {type_,
          {nullptr, values_.view()},
          {nullptr, nulls_.view()},
          dictionary_ ? dictionary_->borrow() : Strings()};
}

size_t ColumnBuilder::memory_bytes() const {
  return values_.capacity() + nulls_.capacity() + (dictionary_ ? dictionary_->memory_bytes() : 0);
}

Column without_unused_strings(const Column& column) {
  if (are_few(column.strings) || uses_most_strings(column)) return column;
  ColumnBuilder builder(column.type);
  // Given as many rows as there are entries, the builder would take all the entries unseen.
  const size_t step = std::max(kDistinctEntriesMin, column.strings.size()) - 1;
  for (size_t begin = 0; begin < column.size(); begin += step)
    builder.append(column, begin, std::min(begin + step, column.size()));
  return builder.view();
}

BatchBuilder::BatchBuilder(std::span<const Type> types) : columns_(types.begin(), types.end()) {}

size_t BatchBuilder::size() const { return columns_.empty() ? rows_without_columns_ : columns_[0].size(); }

void BatchBuilder::reserve(size_t rows) {
  for (ColumnBuilder& column : columns_) column.reserve(rows);
}

void BatchBuilder::append(const Batch& from, size_t begin, size_t end) {
  rows_without_columns_ += end - begin;
  for (size_t i = 0; i < columns_.size(); ++i) {
    i < from.columns.size() ? columns_[i].append(from.columns[i], begin, end)
                            : columns_[i].add_nulls(end - begin);
  }
}

void BatchBuilder::append(const Batch& from, RowSpan rows) {
  rows_without_columns_ += rows.size();
  for (size_t i = 0; i < columns_.size(); ++i) {
    i < from.columns.size() ? columns_[i].append(from.columns[i], rows) : columns_[i].add_nulls(rows.size());
  }
}

void BatchBuilder::truncate(size_t rows) {
  rows_without_columns_ = rows;
  for (ColumnBuilder& column : columns_) column.truncate(rows);
}

void BatchBuilder::add_column(Type type) {
  const size_t rows = size();
  columns_.emplace_back(type).add_nulls(rows);
}

Batch BatchBuilder::view() const {
  Batch batch{.rows = size()};
  batch.columns.reserve(columns_.size());
  for (const ColumnBuilder& column : columns_) batch.columns.push_back(column.view());
  return batch;
}

Batch BatchBuilder::borrow() const {
  Batch batch{.rows = size()};
  batch.columns.reserve(columns_.size());
  for (const ColumnBuilder& column : columns_) batch.columns.push_back(column.borrow());
  return batch;
}

size_t BatchBuilder::memory_bytes() const {
  size_t bytes = 0;
  for (const ColumnBuilder& column : columns_) bytes += column.memory_bytes();
  return bytes;
}

}  // namespace millrace
