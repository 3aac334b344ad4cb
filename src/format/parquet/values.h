// The values of a data page, in each of Parquet's encodings. NULLs are not among them.
#pragma once

#include "column/builder.h"
#include "format/parquet/format.h"

namespace millrace::format::parquet {

// Values as the file has them, but that a boolean takes a byte.
struct StoredValues {
  StoredValues(size_t value_width, size_t bytes_max) : width(value_width), room(bytes_max) {}

  size_t size() const { return width == 0 ? strings.size() : fixed.size() / width; }
  std::string_view operator[](size_t index) const {
    return width == 0 ? strings.borrow().string(index) : fixed.view().substr(index * width, width);
  }
  bool is_full() const { return string_bytes > room; }

  size_t width;  // Zero for strings of any length.
  size_t room;
  Buffer fixed;
  ColumnBuilder strings{{TypeId::kBytes}};
  size_t string_bytes = 0;  // With repeats.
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
