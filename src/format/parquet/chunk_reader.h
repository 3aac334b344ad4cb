// Reads the values of one field in one row group, a page at a time.
#pragma once

#include <boost/container/static_vector.hpp>

#include "format/parquet/footer.h"
#include "format/parquet/integers.h"
#include "format/parquet/values.h"

namespace millrace::format::parquet {

class ChunkReader {
 public:
  // Reads only the pages' headers, and throws unless they add up. `headers` may be shared with other readers.
  ChunkReader(const InputFile& file, ThriftReader& headers, const FileField& field, ChunkPlace place);
  ChunkReader(const ChunkReader&) = delete;

  // The most that it holds between two calls, and what one takes besides, apart from its result.
  size_t held_bytes() const { return held_bytes_; }
  size_t passing_bytes() const { return passing_bytes_; }

  uint64_t rows_left() const { return rows_left_; }
  // At least one row, of which some must be left. It stops once strings have passed `bytes_max`.
  Column read(size_t rows_max, size_t bytes_max);

 private:
  struct Page {
    meta::PageHeader header;
    PageType type = PageType::kData;
    uint64_t offset = 0;  // Of what follows the header.
    size_t values = 0;
  };

  // Moves `offset` past the page.
  Page read_header(uint64_t& offset);
  void begin_page();
  void read_nulls();

  const InputFile& file_;
  ThriftReader& headers_;
  const FileField& field_;
  ChunkPlace place_;
  size_t held_bytes_ = 0;
  size_t passing_bytes_ = 0;
  uint64_t rows_left_ = place_.rows;
  // Small chunks have no more, and would spend much of their time on parsing these again.
  boost::container::static_vector<Page, 2> first_pages_;
  uint64_t next_page_ = place_.begin;  // After those.
  std::optional<Dictionary> dictionary_;
  bool may_repeat_ = true;   // See StoredValues.
  size_t chars_before_ = 0;  // Of the last read().

  // Of the current page.
  size_t page_rows_left_ = 0;
  Bytes levels_;
  RunDecoder level_runs_;
  std::vector<uint8_t> nulls_;  // Of its next rows, as in Column.
  Bytes values_;
  Encoding encoding_ = Encoding::kPlain;
  std::unique_ptr<ValueDecoder> decoder_;  // Null before the first value, since there may be none to decode.
};

}  // namespace millrace::format::parquet
