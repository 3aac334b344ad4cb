// Makes a lane's rows fewer, for a merging aggregate to take. Its table is emptied whenever it outgrows the
// processor's cache, unless the same keys then keep coming. If even that reduces little, rows pass it by.
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/network.h"
#include "query/exec/core/split.h"
#include "query/exec/core/stage.h"

namespace millrace::query {
namespace {

// Many partial aggregates run side by side for one query.
constexpr size_t kPartialShare = 10;
// All of one's groups may go in one message.
constexpr size_t kPartialBytesMax = Network::kMessageBytesMax / 2;
// With this many rows for each group, a large table costs little beside what it saves.
constexpr size_t kStrongReduction = 8;
// A table is passed by unless it has saved one row in this many, for as many rows as so many tables hold.
constexpr size_t kWorthwhileShare = 4;
constexpr size_t kPassedTables = 16;

// Tells from a sample of the keys that have been sent, chosen by their hashes, whether many were repeats.
class RepeatGauge {
 public:
  void note(const Batch& keys) {
    for (const uint64_t hash : Split{1, 0}.hashes(keys)) {
      if ((hash & mask_) != 0) continue;
      ++counts_[hash];
      ++sampled_;
    }
    if (counts_.size() <= kSampleMax) return;
    mask_ = mask_ << 1 | 1;
    erase_if(counts_, [this](const auto& entry) {
      if ((entry.first & mask_) != 0) sampled_ -= entry.second;
      return (entry.first & mask_) != 0;
    });
  }

  // Whether the keys have been sent twice, on average.
  bool has_many_repeats() const { return sampled_ > 2 * counts_.size(); }

 private:
  static constexpr size_t kSampleMax = 1024;

  uint64_t mask_ = 15;
  boost::unordered_flat_map<uint64_t, size_t> counts_;
  size_t sampled_ = 0;
};

class PartialAggregate : public Stage {
 public:
  PartialAggregate(const Aggregate& aggregate, MemoryPtr memory)
      : memory_(std::move(memory)), none_(aggregate.keys, aggregate.states), groups_(none_) {}

  void push(Chunk input) override {
    // Only now is it known that the groups so far are not all.
    if (const bool outgrown = has_outgrown_cache(); outgrown || is_full()) {
      if (outgrown && (rows_ - groups_.size()) * kWorthwhileShare < rows_)
        rows_to_pass_ = kPassedTables * groups_.size();
      waiting_ = std::move(input);
      emptying_ = true;
    } else {
      add(std::move(input));
    }
  }

  void finish() override { emptying_ = true; }

  std::optional<Chunk> pull() override {
    if (passed_) return std::exchange(passed_, std::nullopt);
    if (!emptying_) return std::nullopt;
    if (given_ < groups_.size()) {
      const size_t begin = std::exchange(given_, std::min(given_ + 4 * kStepRows, groups_.size()));
      if (waiting_ && !may_grow_) repeats_.note(groups_.groups().keys().slice(begin, given_));
      return Chunk{encode_groups(groups_, row_range(begin, given_))};
    }
    groups_ = none_;
    given_ = rows_ = 0;
    emptying_ = false;
    if (waiting_) add(*std::exchange(waiting_, std::nullopt));
    return Chunk();
  }

  size_t memory_bytes() const override { return groups_.memory_bytes(); }

 private:
  bool has_outgrown_cache() const {
    return !may_grow_ && groups_.size() >= cached_groups_max(*memory_) &&
           rows_ < kStrongReduction * groups_.size();
  }

  bool is_full() const {
    const size_t bytes = groups_.memory_bytes();
    return groups_.size() > 0 && (bytes > std::min(memory_->work_bytes() / kPartialShare, kPartialBytesMax) ||
                                  memory_->is_crowded_by(bytes));
  }

  void add(Chunk input) {
    may_grow_ |= repeats_.has_many_repeats();
    if (rows_to_pass_ > 0 && !may_grow_ && !input.is_summary) {
      const expr::GroupList groups = none_.as_groups(input.batch, input.selection());
      rows_to_pass_ -= std::min(rows_to_pass_, groups.size());
      repeats_.note(groups.keys);
      passed_ = {encode_groups(groups)};
      return;
    }
    rows_ += input.size();
    input.is_summary ? groups_.add_summaries(input.batch) : groups_.add(input.batch, input.selection());
  }

  MemoryPtr memory_;
  const expr::Aggregation none_;
  expr::Aggregation groups_;
  size_t rows_ = 0;               // That those have had.
  std::optional<Chunk> waiting_;  // For the table to be emptied.
  bool emptying_ = false;
  size_t given_ = 0;
  RepeatGauge repeats_;
  bool may_grow_ = false;
  size_t rows_to_pass_ = 0;
  std::optional<Chunk> passed_;
};

}  // namespace

std::unique_ptr<Stage> make_partial_stage(const Aggregate& aggregate, const Room& room) {
  return std::make_unique<PartialAggregate>(aggregate, room.memory);
}

}  // namespace millrace::query
