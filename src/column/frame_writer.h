// Packing a batch's rows as frames. See row_frame.h.
#pragma once

#include "column/column.h"

namespace millrace {

// Does once for the batch what its frames have in common.
class FrameWriter {
 public:
  explicit FrameWriter(const Batch& batch);

  // Appends a frame of `rows`, of which there is at least one.
  void write(RowSpan rows, Buffer& out);

 private:
  struct Source {
    Column column;  // Doubles are held as the integers that stand for them.
    uint8_t decimal_places = 0;
    // For a large dictionary: by code, one more than the entry's code in the frame being written, or zero.
    std::vector<uint32_t> renumbered;
    // Otherwise: all of it, with those entries empty that a frame does not use. By a bit for each that it
    // does.
    std::vector<std::pair<uint32_t, Bytes>> tiny_dictionaries;
  };

  void write_column(Source& source, RowSpan rows, Buffer& out);
  template <class T, class ValueOf>
  std::span<T> gather(RowSpan rows, ValueOf value_of);
  void write_strings(Source& source, RowSpan rows, size_t traits_at, Buffer& out);
  std::string_view tiny_dictionary(Source& source, uint32_t used);
  void write_entries(const Strings& strings, Buffer& out);

  std::vector<Source> sources_;
  // Scratch, for one column of one frame.
  Buffer values_;
  Rows null_places_;
  Rows entries_;
};

// No less than what the strings of a batch take in all, if it is cut into that many frames.
size_t framed_string_bytes_max(const Batch& batch, size_t frames);

}  // namespace millrace
