// What the end of a file says of the rest. It grows with the file, so only a part of it is kept in memory.
#pragma once

#include "format/parquet/field.h"
#include "format/parquet/thrift.h"

namespace millrace::format::parquet {

// The values of one field in one row group.
struct ChunkPlace {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t rows = 0;
  Codec codec = Codec::kNone;
  Physical type = Physical::kBytes;
};

class Footer {
 public:
  // Reads all of it once, so that it throws at once if the file is cut short or the footer is damaged.
  explicit Footer(const InputFile& file);

  // Those at the top. A nested one has a flaw.
  const std::vector<FileField>& fields() const { return fields_; }
  uint64_t rows() const { return rows_; }

  // Goes on to the next that has rows. False at the end.
  bool next_row_group();
  // Of that row group.
  ChunkPlace place_of(const FileField& field) const;
  size_t memory_bytes() const { return places_.capacity() * sizeof(ChunkPlace); }

 private:
  uint32_t read_list_size(TType type);
  void read_schema(uint32_t elements);
  void read_notes(uint32_t notes);
  uint64_t check_row_groups();
  // Appends the places of its chunks, and returns its rows. One without rows has no places.
  uint64_t read_row_group(std::vector<ChunkPlace>& places);
  ChunkPlace place_of(const meta::ColumnMetaData& chunk) const;

  ThriftReader in_;
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
  uint64_t pages_end_ = kMagic.size();
  std::vector<FileField> fields_;
  size_t chunks_ = 0;  // Of each row group.
  uint64_t rows_ = 0;
  // Those of the first row groups, so that most footers are parsed only once. Later, those of the current
  // one.
  std::vector<ChunkPlace> places_;
  size_t places_taken_ = 0;
  uint32_t row_groups_left_ = 0;  // After those.
};

}  // namespace millrace::format::parquet
