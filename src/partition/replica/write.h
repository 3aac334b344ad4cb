// Rows on their way from a request to the log.
#pragma once

#include "base/async.h"
#include "column/builder.h"
#include "lsm/rows/arrival.h"
#include "partition/replica/limits.h"
#include "partition/routing/protocol.h"

namespace millrace::partition {

struct Outcomes {
  std::vector<Outcome> of_rows;
  Rows unfinished_frames;  // Those with a row that is unacknowledged.
  bool is_fenced = false;
  bool meets_misdated_erasure = false;  // See DatedReceipts.
  Epoch epoch = 0;                      // This and the rest are as in WriteRows::Reply.
  Deletions deleted_through;
  std::set<PartitionId> in_doubt;
  bool needs_audit = false;
};

// One request's rows, which the partitions that take part share. Its outcomes are given when the last of them
// lets go, so a row that is dropped anywhere on the way is answered as unacknowledged.
struct Write {
  // `frames` are the request's. Throws if they are not sound, or a row is not a record of its frame's
  // partition.
  Write(const TableDef& table, WriteRows request, std::vector<RowFrame> frames, Future<Outcomes> answer);
  ~Write();

  // Throws if a row has a value that its type does not have. Nodes send none.
  void check_values(const ColumnRules& rules) const;

  Timestamp version_time(uint32_t row) const {
    return version_times.values.empty() ? kBeginningOfTime : timestamp(version_times.as<int64_t>()[row]);
  }
  Limits::Record to_judge(uint32_t row) const {
    return {timestamp(rows.times()[row]), version_time(row), replacements.has_value(), restated};
  }

  lsm::Arrival rows;
  std::vector<Type> types;
  FeedNames feeds;
  format::Spellings spellings;
  // These eight are as in WriteRows.
  std::optional<Outcome> aside_as;
  std::vector<PartitionId> partitions;
  OnConflict on_conflict;
  Deletions revives_through;
  std::optional<Batch> replacements;
  std::optional<uint32_t> fencing_token;
  std::optional<RowIds> ids;
  bool is_repeat;
  Column version_times;             // Of the rows, if the table's versions are times.
  Epoch epoch;                      // The oldest under which it was parsed or authorised.
  bool restated = false;            // By CALL restate, so allowed_lateness does not keep them out.
  Timestamp earliest = kEndOfTime;  // Of the rows that are to be judged.
  size_t entry_bytes_per_row;       // Beyond its frame, at worst.
  size_t entry_bytes_of_spellings;

  Rows numbers;  // Of all the rows. Each Part is a stretch of these, which it may reorder.
  std::vector<lsm::Verdict> verdicts;
  Outcomes outcomes;
  Future<Outcomes> answer;
  std::shared_ptr<void>
      place;  // In the node's admission queue. It lasts as long as the rows, even if the sender leaves.
};

// Some rows of one frame of a Write.
struct Part {
  static Part whole(std::shared_ptr<Write> write, uint32_t frame, Instant now);

  const RowFrame& packed() const { return write->rows.frames()[frame]; }
  size_t entry_bytes_max() const {
    return packed().bytes().size() + rows.size() * write->entry_bytes_per_row +
           write->entry_bytes_of_spellings;
  }

  // Moves the rows that `test` selects into a part of their own. Both keep their order.
  template <class Test>
  Part split_off(Test test) {
    if (std::ranges::none_of(rows, test)) return {};
    Rows selected;
    const auto left = std::ranges::remove_if(
        rows, [&](uint32_t row) { return test(row) && (selected.push_back(row), true); });
    std::ranges::copy(selected, left.begin());
    rows = rows.first(rows.size() - left.size());
    return {write, frame, left, arrived_at};
  }

  // Whether any row of its frame has this verdict. It is quick.
  bool may_have(lsm::Verdict verdict) const;
  Part take_unknown();

  std::shared_ptr<Write> write;
  uint32_t frame = 0;
  std::span<uint32_t> rows;
  Instant arrived_at;
  // The generation of the components that were searched for these rows; Write::verdicts has the findings.
  std::optional<uint64_t> searched;
  std::optional<uint64_t> sifted;  // Likewise, if filters alone showed that all are absent.
};

// Appends those rows of a frame, whose columns are the first of `types`, to a batch with so many `columns`.
void append_from_frame(const RowFrame& frame, RowSpan rows, std::span<const Type> types, BorrowedRow& scratch,
                       size_t columns, BatchBuilder& to);
// The parts' rows, in order, with columns of these types.
lsm::Probe probe_of(std::span<const Part> parts, std::span<const Type> types);

// Outcomes that rest on an entry. Unless keep() says that it was committed, they are taken back.
class PendingOutcomes {
 public:
  explicit PendingOutcomes(Part part) : write_(std::move(part.write)), frame_(part.frame), rows_(part.rows) {}
  PendingOutcomes(PendingOutcomes&&) = default;
  ~PendingOutcomes() { take_back(); }

  bool are_of_edits() const { return write_ && write_->replacements; }
  void keep() { write_.reset(); }
  void take_back() {
    if (!write_) return;
    write_->outcomes.in_doubt.insert(write_->partitions[frame_]);
    for (const uint32_t row : rows_) write_->outcomes.of_rows[row] = Outcome::kUnacknowledged;
    write_.reset();
  }

 private:
  std::shared_ptr<Write> write_;
  uint32_t frame_;
  RowSpan rows_;
};

}  // namespace millrace::partition
