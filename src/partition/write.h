// Rows on their way from a request to the log.
#pragma once

#include "base/async.h"
#include "lsm/shape.h"
#include "partition/feed_names.h"
#include "partition/table.h"

namespace millrace::partition {

struct Outcomes {
  std::vector<Outcome> of_rows;
  Epoch epoch = 0;  // As in WriteRows::Reply.
};

// A request's outcomes, which are given when the last holder lets go. So a row that is dropped anywhere on
// the way is answered as unacknowledged.
struct Answer {
  Answer(size_t rows, Future<Outcomes> given)
      : outcomes(rows, Outcome::kUnacknowledged), given(std::move(given)) {}
  ~Answer() { given.set({std::move(outcomes), epoch}); }

  std::vector<Outcome> outcomes;
  Epoch epoch = 0;
  Future<Outcomes> given;
};

// One request's rows, which the partitions that take part share until they have decided them.
struct Write {
  // `earliest` is no later than any row's time, and `entry_bytes` no less than the rows add to the log.
  Write(Batch rows, Timestamp earliest, size_t entry_bytes, FeedNames feeds, Future<Outcomes> answer)
      : rows(std::move(rows)),
        earliest(earliest),
        entry_bytes(entry_bytes),
        feeds(std::move(feeds)),
        verdicts(this->rows.rows),
        answer(std::make_shared<Answer>(this->rows.rows, std::move(answer))) {}

  Batch rows;
  Timestamp earliest;
  size_t entry_bytes;
  FeedNames feeds;
  std::vector<lsm::Verdict> verdicts;
  std::shared_ptr<Answer> answer;
  std::optional<Outcome> aside_as;                  // As in WriteRows.
  Epoch epoch = std::numeric_limits<Epoch>::max();  // The oldest under which it was parsed or authorised.
  bool restated = false;  // They are late records, which the seal does not keep out.
};

// Some of a Write's rows, all of one partition.
struct Part {
  std::shared_ptr<Write> write;
  Rows rows;
  Instant arrived_at;
  // The generation of the components that were searched for these rows; Write::verdicts has the findings.
  std::optional<uint64_t> searched;
};

// Outcomes that rest on an entry. Unless keep() says that it was committed, they are taken back.
class Pledge {
 public:
  Pledge(std::shared_ptr<Answer> answer, Rows rows) : answer_(std::move(answer)), rows_(std::move(rows)) {}
  Pledge(Pledge&&) = default;
  ~Pledge() {
    if (!answer_) return;
    for (const uint32_t row : rows_) answer_->outcomes[row] = Outcome::kUnacknowledged;
  }

  RowSpan rows() const { return rows_; }
  void keep() { answer_.reset(); }

 private:
  std::shared_ptr<Answer> answer_;
  Rows rows_;
};

}  // namespace millrace::partition
