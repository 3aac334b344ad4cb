// Answering for a component's records from its index and its summary.
#pragma once

#include "lsm/disk/component.h"
#include "lsm/disk/summary_index.h"
#include "lsm/snapshot.h"

namespace millrace::lsm {

// Some of a component's blocks.
class BlockSet {
 public:
  BlockSet() = default;
  BlockSet(size_t blocks, size_t page_blocks)
      : page_blocks_(page_blocks), blocks_(blocks), counts_(blocks / page_blocks + 1) {}

  bool empty() const { return blocks_.empty(); }
  void add(size_t block) {
    blocks_[block] = true;
    ++counts_[block / page_blocks_];
  }
  // All of a page's.
  bool has(size_t page) const {
    return !empty() && counts_[page] == std::min(page_blocks_, blocks_.size() - page * page_blocks_);
  }
  bool has(size_t page, size_t block) const { return !empty() && blocks_[page * page_blocks_ + block]; }

 private:
  size_t page_blocks_ = 0;
  std::vector<bool> blocks_;
  Rows counts_;  // By page.
};

// It answers for whole blocks, since the records of one are read together anyway. Use it on one thread at a
// time. Throws as ComponentReader does.
class SummaryReader {
 public:
  struct Scope {
    TimeRange time;  // Within the component's extent.
    Rows pages;      // Those of interest, in order.
    // Whether a block has a row that is hidden. Empty if none can.
    std::function<bool(size_t page, size_t block)> hides_rows;
  };

  // The first three must outlive it.
  SummaryReader(ComponentReader& component, const Shape& shape, const SummarySpec& spec, Scope scope);

  // As Cursor::next_summaries().
  std::optional<Batch> next();
  // Instead: about what part of the work of reading all the component's records would be left.
  double share_of_work();

  // Blocks that have no row with the value that one of the bounds asks for. A block's least and greatest
  // value say little about a column such as a meter's feeder, but its summary rows have each meter's.
  static BlockSet blocks_outside(ComponentReader& component, const Shape& shape,
                                 std::span<const Bound> bounds, Scope scope);

  // These two may be asked after the spec is gone.
  bool has_answered(size_t page) const { return answered_pages_[page] || answered_blocks_.has(page); }
  bool has_answered(size_t page, size_t block) const { return answered_blocks_.has(page, block); }

 private:
  class ChunkReader;

  std::optional<Batch> answer_from_root();
  bool open_summary();
  bool judge_periods();
  // Of the chunk's blocks.
  Rows candidates(const SummaryChunk& chunk) const;
  Batch answer_from_chunk(size_t number);

  enum class Period : uint8_t { kWhole, kSplit, kUnwanted };

  ComponentReader& component_;
  const Shape& shape_;
  const SummarySpec& spec_;
  Scope scope_;
  bool has_begun_ = false;
  std::shared_ptr<const SummaryIndex> index_;
  std::vector<Period> periods_;   // For each hour of the component's extent. Empty if all are whole.
  std::vector<Rows> candidates_;  // By chunk.
  size_t next_chunk_ = 0;
  std::map<std::pair<uint32_t, Statistic>, ComponentReader::Held> held_;
  std::vector<bool> answered_pages_;  // From the root.
  BlockSet answered_blocks_;
};

}  // namespace millrace::lsm
