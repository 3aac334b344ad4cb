#include "column/frame_writer.h"

#include <numeric>

#include "column/bit_pack.h"
#include "column/decimals.h"
#include "column/pack_bits.h"
#include "column/prefetch.h"
#include "column/row_frame_format.h"

namespace millrace {
namespace {

using namespace row_frame_format;

// Finding out which entries of such a dictionary a frame uses costs more than sending them all.
bool is_tiny(const Strings& strings) { return strings.size() <= 16 && strings.chars.size() <= 128; }

// `values` ends a Buffer, whose padding this fills so as to work in whole vectors and groups.
template <class T>
void put_integers(std::span<T> values, Buffer& out) {
  using U = std::make_unsigned_t<T>;
  vectorized([first = values.data(), count = values.size(), &out] {
    using Lanes = T __attribute__((ext_vector_type(64 / sizeof(T))));
    Lanes low = *first;
    Lanes high = low;
    const auto pad = [=](T value) {
      const Lanes copies = value;
      std::memcpy(first + count, &copies, sizeof copies);
    };
    pad(*first);
    for (size_t i = 0; i < count; i += sizeof(Lanes) / sizeof(T)) {
      Lanes next;
      std::memcpy(&next, first + i, sizeof next);
      low = next < low ? next : low;
      high = next > high ? next : high;
    }
    const Frame<T> range{__builtin_reduce_min(low), __builtin_reduce_max(high)};
    pad(range.low);

    const unsigned width = packed_width(range.width());
    const auto base = static_cast<U>(range.low);
    out.put(static_cast<uint8_t>(width));
    out.put(base);
    pack_bits(reinterpret_cast<const U*>(first), count, base, width, out);
  });
}

}  // namespace

FrameWriter::FrameWriter(const Batch& batch) {
  sources_.reserve(batch.columns.size());
  for (const Column& column : batch.columns) {
    Source& source = sources_.emplace_back(column);
    warm(column.values.data(), column.values.size());  // Another core has just written it.
    if (column.type.layout() == Layout::kDouble) {
      Buffer integers;
      source.decimal_places = Decimals::convert(column.as<double>(), column.type.id == TypeId::kReal,
                                                integers.extend<int64_t>(batch.rows))
                                  .places;
      source.column.values = integers.share();
    } else if (column.type.layout() == Layout::kString && !is_tiny(column.strings)) {
      source.renumbered.resize(column.strings.size());
    }
  }
}

void FrameWriter::write(RowSpan rows, Buffer& out) {
  const size_t start = out.size();
  out.extend(sizeof(Header));
  for (Source& source : sources_) write_column(source, rows, out);
  const Header header{static_cast<uint32_t>(out.size() - start), static_cast<uint32_t>(rows.size()),
                      static_cast<uint16_t>(sources_.size())};
  std::memcpy(out.data() + start, &header, sizeof header);
}

// A NULL's zero would widen the range, so it gets the value of a row that has one.
template <class T, class ValueOf>
std::span<T> FrameWriter::gather(RowSpan rows, ValueOf value_of) {
  values_.truncate(0);
  T* __restrict const values = values_.extend<T>(rows.size());
#pragma unroll 4
  for (size_t i = 0; i < rows.size(); ++i) values[i] = value_of(rows[i]);
  size_t with_value = 0;
  while (with_value < null_places_.size() && null_places_[with_value] == with_value) ++with_value;
  if (with_value < rows.size()) {
    for (const uint32_t place : null_places_) values[place] = values[with_value];
  }
  return {values, rows.size()};
}

void FrameWriter::write_column(Source& source, RowSpan rows, Buffer& out) {
  const Column& column = source.column;
  null_places_.clear();
  if (const char* const nulls = column.nulls.data(); !column.nulls.empty()) {
#pragma unroll 4
    for (uint32_t i = 0; i < rows.size(); ++i) {
      if (nulls[rows[i]] != 0) [[unlikely]]
        null_places_.push_back(auto(i));  // Or `i` would live in memory.
    }
  }
  const size_t traits_at = out.size();
  out.put(Traits{.has_nulls = !null_places_.empty(), .decimal_places = source.decimal_places});
  if (!null_places_.empty()) {
    char* const bits = out.extend(bytes_for(rows.size(), 1));
    std::memset(bits, 0, bytes_for(rows.size(), 1));
    for (const uint32_t place : null_places_) bits[place / 8] |= static_cast<char>(1 << place % 8);
  }

  const auto put = [&]<class Slot, class T>(Slot, T, int shift = 0) {
    const Slot* const slots = column.as<Slot>().data();
    put_integers<T>(gather<T>(rows, [=](uint32_t row) { return static_cast<T>(slots[row] >> shift); }), out);
  };
  switch (column.type.layout()) {
    case Layout::kUint8:
      return put(uint8_t{}, int32_t{});
    case Layout::kInt32:
      return put(int32_t{}, int32_t{});
    case Layout::kInt64:
    case Layout::kDouble:
      return put(int64_t{}, int64_t{});
    case Layout::kInt128:
      put(Int128{}, int64_t{}, 64);
      return put(Int128{}, int64_t{});
    case Layout::kString:
      return write_strings(source, rows, traits_at, out);
  }
}

void FrameWriter::write_strings(Source& source, RowSpan rows, size_t traits_at, Buffer& out) {
  const std::span<uint32_t> codes = gather<uint32_t>(
      rows, [from = source.column.as<uint32_t>().data()](uint32_t row) { return from[row]; });
  if (source.renumbered.empty()) {
    uint32_t used = 0;
    for (const uint32_t code : codes) used |= 1U << code;
    put_integers<uint32_t>(codes, out);
    return out.append(tiny_dictionary(source, used));
  }
  entries_.clear();
  for (uint32_t& code : codes) {
    uint32_t& number = source.renumbered[code];
    if (number == 0) entries_.push_back(code), number = entries_.size();
    code = number - 1;
  }
  for (const uint32_t entry : entries_) source.renumbered[entry] = 0;
  if (entries_.size() == rows.size()) {
    reinterpret_cast<Traits*>(out.data() + traits_at)->entry_for_each_row = 1;
  } else {
    put_integers<uint32_t>(codes, out);
  }
  write_entries(source.column.strings, out);
}

// A frame is logged as it is, so it must hold no value of another frame's rows: those may have been erased.
std::string_view FrameWriter::tiny_dictionary(Source& source, uint32_t used) {
  for (const auto& [entries, written] : source.tiny_dictionaries) {
    if (entries == used) return written.view();
  }
  const Strings& all = source.column.strings;
  Buffer offsets;
  Buffer chars;
  offsets.put(uint32_t{0});
  entries_.clear();
  for (uint32_t code = 0; code < all.size(); ++code) {
    if ((used >> code & 1) != 0) chars.append(all[code]);
    offsets.put(static_cast<uint32_t>(chars.size()));
    entries_.push_back(code);
  }
  Buffer written;
  write_entries({offsets.share(), chars.share()}, written);
  return source.tiny_dictionaries.emplace_back(used, written.share()).second.view();
}

void FrameWriter::write_entries(const Strings& strings, Buffer& out) {
  values_.truncate(0);
  uint32_t* const ends = values_.extend<uint32_t>(entries_.size());
  uint32_t size = 0;
  for (size_t i = 0; i < entries_.size(); ++i) ends[i] = size += strings[entries_[i]].size();
  out.put(static_cast<uint32_t>(entries_.size()));
  put_integers<uint32_t>({ends, entries_.size()}, out);
  char* chars = out.extend(size);
  for (const uint32_t entry : entries_) chars = std::ranges::copy(strings[entry], chars).out;
}

size_t framed_string_bytes_max(const Batch& batch, size_t frames) {
  size_t bytes = 0;
  for (const Column& column : batch.columns) {
    if (column.type.layout() != Layout::kString) continue;
    const size_t in_every_frame = frames * column.strings.chars.size();
    if (is_tiny(column.strings)) {
      bytes += in_every_frame;
      continue;
    }
    size_t in_every_row = 0;
    for (const uint32_t code : column.as<uint32_t>()) in_every_row += column.strings[code].size();
    bytes += std::min(in_every_frame, in_every_row);
  }
  return bytes;
}

}  // namespace millrace
