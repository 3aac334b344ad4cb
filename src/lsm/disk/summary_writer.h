// Summarizing a component's records while they are written.
#pragma once

#include <array>

#include "column/runs.h"
#include "lsm/disk/component.h"
#include "lsm/disk/summary_index.h"

namespace millrace::lsm {

// It takes each column of a block while that is in the processor's cache. What would not be far smaller than
// its records is left out.
class SummaryWriter {
 public:
  // Appends to the component's file.
  using Put = std::function<Location(std::string_view)>;

  SummaryWriter(Shape shape, const Storage& storage, Put put);

  // Starts on the component's next `count` blocks. `keys_of` gives one's sort columns.
  void begin_blocks(size_t count, const std::function<Batch(size_t block)>& keys_of);
  // Call it for each column of each of those blocks. `stored_bytes` are what the values take in the file.
  void add(size_t block, uint32_t column, const Column& values, size_t stored_bytes);
  void end_blocks();
  // Where the SummaryIndex is. Its size is zero if there is none.
  Location finish();

 private:
  struct Statistics {
    bool varies = false;
    std::array<Column, kStoredStatistics> values;  // Only kFirst, unless it varies.
  };

  struct Block {
    Runs runs;  // The records of each summary row. None if they are too few.
    Rows firsts;
    std::vector<Statistics> columns;
  };

  struct EncodedChunk {
    SummaryChunk chunk;
    std::vector<std::array<Bytes, kStoredStatistics>> columns;
  };

  Block cut(const Batch& keys) const;
  Column joined(uint32_t column, Statistic statistic) const;
  void end_chunk();
  void end_stripe();

  Shape shape_;
  const Tuning& tuning_;
  size_t buffered_bytes_max_;
  Put put_;
  SummaryIndex index_;

  std::vector<Block> blocks_;  // Of the chunk.
  size_t first_begun_ = 0;
  size_t chunk_rows_ = 0;
  size_t chunk_bytes_ = 0;
  // These are written column by column, so that a scan reads a statistic of them all at once.
  std::vector<EncodedChunk> stripe_;
  size_t stripe_bytes_ = 0;
  uint64_t records_ = 0;  // That the stripe and the chunk stand for.
  uint64_t record_bytes_ = 0;
};

// Whether a sample of the component's records gets a summary. Throws as ComponentReader does.
bool is_worth_summarizing(const ComponentPtr& component, const Shape& shape);

}  // namespace millrace::lsm
