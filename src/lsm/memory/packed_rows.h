// Append-only rows that are packed, a chunk at a time, once they can no longer be taken back.
//
// Packing makes rows a third of the size, in pieces small enough for the allocator to reuse. It also makes
// them no dearer to scan, since unpacking into cache costs less than reading the difference from memory.
#pragma once

#include <functional>

#include "column/builder.h"
#include "column/packed.h"

namespace millrace::lsm {

class PackedRows {
 public:
  // Where a chunk is. Chunks have about chunk_rows() rows, which are fewer if they are wide or long.
  struct Chunk {
    const PackedColumn* columns;
    uint32_t column_count;  // Columns that were added since are NULL.
    uint32_t begin;
    uint32_t end;
  };

  // The first so many rows. Immutable, and safe on any thread.
  class View {
   public:
    size_t size() const { return packed_rows() + tail_.rows; }
    size_t column_count() const { return tail_.columns.size(); }
    // The end of the chunk that holds `row`. A read within one chunk copies nothing more than it unpacks.
    size_t chunk_end(size_t row) const;
    // The mean in that chunk. Of rows that are yet to be packed, only strings count.
    size_t row_bytes(size_t row) const;
    Column read(uint32_t column, size_t begin, size_t end) const;
    Batch read(std::span<const uint32_t> columns, size_t begin, size_t end) const;
    // Before reading a column of the chunk that holds `row`.
    void prefetch(uint32_t column, size_t row) const;
    // Here `rows` ascend.
    std::vector<RowSpan> by_chunk(RowSpan rows) const;
    Batch take(RowSpan rows) const;
    // They are one of the parts from by_chunk().
    Column take(uint32_t column, RowSpan rows) const;

   private:
    friend class PackedRows;

    size_t packed_rows() const { return chunks_.empty() ? 0 : chunks_.back().end; }
    Column read_within_chunk(uint32_t column, size_t begin, size_t end) const;

    size_t chunk_rows_ = 1;
    // Borrowed from `storage_`, since sharing each buffer would make a snapshot dear.
    std::span<const Chunk> chunks_;
    Batch tail_;
    std::shared_ptr<const void> storage_;
  };

  PackedRows(std::span<const Type> types, size_t chunk_rows);

  size_t size() const { return size_; }
  size_t memory_bytes() const { return packed_bytes_ + arena_.spare_bytes() + tail_bytes_; }
  const std::vector<Type>& types() const { return types_; }
  size_t chunk_rows() const { return chunk_rows_; }

  // The first `settled` rows, counting those that are added, will never be truncated.
  void append(const Batch& batch, RowSpan rows, size_t settled);
  // Says that of the first `rows`.
  void settle(size_t rows);
  void truncate(size_t rows);
  void add_column(Type type);

  View view(size_t rows) const;
  // load() follows a chain of this many pointers. Asking for each depth in turn, for many rows, overlaps the
  // waits. A row beyond the end is ignored.
  static constexpr int kPrefetchDepths = 3;
  void prefetch(size_t row, int depth) const;
  void load(size_t row, BorrowedRow& record) const;

 private:
  std::span<const Chunk> chunks() const;
  // How many of that many unpacked rows the next chunk takes. Zero if they are too few.
  size_t next_chunk_rows(size_t rows) const;
  void add_chunk(size_t rows, const std::function<Column(size_t)>& column);
  void after_change();

  size_t size_ = 0;
  size_t packed_rows_ = 0;
  size_t chunk_rows_;
  size_t packed_bytes_ = 0;
  size_t tail_bytes_ = 0;
  Arena arena_;
  std::vector<Type> types_;
  BatchBuilder tail_;
  std::shared_ptr<std::vector<std::vector<PackedColumn>>> packed_;
  Buffer chunks_;                                // Other threads may not walk packed_ while it grows.
  mutable std::shared_ptr<const void> storage_;  // For views. Dropped when a buffer moves.
};

}  // namespace millrace::lsm
