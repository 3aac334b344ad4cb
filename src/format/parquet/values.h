// The values of a data page, in each of Parquet's encodings. NULLs are not among them.
#pragma once

#include "column/builder.h"
#include "format/parquet/format.h"

namespace millrace::format::parquet {

// Values as the file has them, but that a boolean takes a byte.
class StoredValues {
 public:
  // A width of zero is for strings of any length. If they `may_repeat`, it is worth looking for that.
  StoredValues(size_t width, size_t string_bytes_max, bool may_repeat);

  size_t width() const { return width_; }
  size_t size() const { return slots_.size() / slot_bytes(); }
  bool is_full() const { return string_bytes_ > string_bytes_max_; }
  void reserve(size_t values, size_t chars);

  // The values themselves, or else codes of strings(), as in a Column.
  Buffer& slots() { return slots_; }
  const Buffer& slots() const { return slots_; }
  Strings strings() const;

  uint32_t code_of(std::string_view value);
  void add_code(uint32_t code, size_t bytes) {
    slots_.put(code);
    string_bytes_ += bytes;
  }

 private:
  size_t slot_bytes() const { return width_ == 0 ? sizeof(uint32_t) : width_; }

  size_t width_;
  size_t string_bytes_max_;
  size_t string_bytes_ = 0;  // With repeats.
  Buffer slots_;
  std::optional<ColumnBuilder> distinct_;  // Only its dictionary, in place of the next two.
  Buffer offsets_;
  Buffer chars_;
};

// A column chunk's dictionary page.
class Dictionary {
 public:
  static size_t memory_bytes(size_t page_bytes, size_t entries, size_t width) {
    return page_bytes + (width == 0 ? 3 * sizeof(uint32_t) * entries : 0);
  }

  Dictionary(Bytes page, size_t entries, size_t width);

  // Adds the entries with these numbers, or as many of them as there is room for. Returns how many.
  size_t look_up(std::span<const uint32_t> numbers, StoredValues& out);
  // Call it before other StoredValues are filled.
  void forget_codes();

 private:
  size_t look_up_strings(std::span<const uint32_t> numbers, StoredValues& out);

  Bytes page_;
  size_t entries_;
  // For strings, by entry.
  std::vector<uint32_t> starts_;
  std::vector<uint32_t> codes_;  // In the StoredValues, plus one. Zero if they lack it.
  std::vector<uint32_t> used_;
};

class ValueDecoder {
 public:
  // Of one read().
  static constexpr size_t kValuesMax = 1024;

  virtual ~ValueDecoder() = default;

  // Adds `count` values, or fewer if `out` becomes full, and returns how many. Throws if the page is
  // damaged.
  virtual size_t read(size_t count, StoredValues& out) = 0;
};

// `bytes` are padded like a Buffer. They and `dictionary`, which may be null, must outlive the result.
std::unique_ptr<ValueDecoder> make_decoder(Encoding encoding, Physical type, std::string_view bytes,
                                           Dictionary* dictionary);

}  // namespace millrace::format::parquet
