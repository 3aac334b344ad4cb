// Answering for a component's records from its index and its summary.
#pragma once

#include "lsm/disk/component.h"
#include "lsm/disk/summary_index.h"

namespace millrace::lsm {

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

  // These two may be asked after the spec is gone.
  bool has_answered(size_t page) const { return answered_pages_[page]; }
  bool has_answered(size_t page, size_t block) const {
    return !answered_blocks_.empty() && answered_blocks_[page * index_->page_blocks + block];
  }

 private:
  class ChunkReader;

  std::optional<Batch> answer_from_root();
  bool open_summary();
  bool judge_periods();
  // Of the chunk's blocks.
  Rows candidates(const SummaryChunk& chunk) const;
  Batch answer_from_chunk(size_t number);
  void note_answered(size_t block);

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
  std::vector<bool> answered_pages_;
  std::vector<bool> answered_blocks_;
};

}  // namespace millrace::lsm
