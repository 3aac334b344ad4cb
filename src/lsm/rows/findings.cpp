#include "lsm/rows/findings.h"

namespace millrace::lsm {
namespace {

constexpr size_t kStoredBytesMax = 2 << 20;

}  // namespace

FindingWriter::~FindingWriter() {
  if (copies_) *stored_ = copies_->view();
}

void FindingWriter::note_held(size_t row, const Batch& stored, size_t stored_row,
                              Position tombstones_applied) {
  Finding& finding = findings_[row];
  finding.position = tombstones_applied;
  const std::string_view reading = probe_.reading_of ? probe_.reading_of(row) : "";
  finding.verdict = probe_.compares ? compare_records(shape_, probe_.rows, row, stored, stored_row, reading)
                                    : Verdict::kDifferent;
  if (finding.verdict == Verdict::kSame || !probe_.wants_stored) return;
  if (stored_bytes_ >= kStoredBytesMax) {
    finding.verdict = Verdict::kUnknown;
    return;
  }
  if (!copies_) {
    copies_.emplace(shape_.types);
    stored_ = std::make_shared<Batch>();
  }
  finding.stored = stored_;
  finding.stored_row = copies_->size();
  copies_->append(stored, stored_row, stored_row + 1);
  stored_bytes_ += bytes_of_row(stored, stored_row);
}

void FindingWriter::note_tombstone(size_t row, const Tombstone& tombstone) {
  Finding& finding = findings_[row];
  if (tombstone.position > finding.last_tombstone) {
    finding.last_tombstone = tombstone.position;
    finding.deleted_version = tombstone.deleted_version.value_or(INT64_MIN);
  }
  if (tombstone.position <= finding.position) return;
  finding.verdict = Verdict::kHidden;
  finding.position = tombstone.position;
}

}  // namespace millrace::lsm
