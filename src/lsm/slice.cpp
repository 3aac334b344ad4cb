#include "lsm/slice.h"

#include "column/integers.h"
#include "lsm/keys.h"

namespace millrace::lsm {

size_t SliceView::first_after(Position position) const {
  const auto all = marks.as<Mark>();
  const auto later = std::ranges::upper_bound(all, position, {}, &Mark::position);
  return later == all.begin() ? 0 : later[-1].end;
}

Position SliceView::position_of(size_t row) const {
  return std::ranges::upper_bound(marks.as<Mark>(), row, {}, &Mark::end)->position;
}

std::span<Mark> Slice::marks() const { return elements<Mark>(marks_); }

void Slice::append(Position position, const Batch& batch, RowSpan rows) {
  if (rows.empty()) return;
  invariant(position >= last_position_, "rows are staged in the order of the log");
  const bool continues = size() > committed_ && position == last_position_;
  rows_.append(batch, rows);
  if (continues) marks_.truncate(marks_.size() - sizeof(Mark));
  marks_.put(Mark{position, size()});
  last_position_ = position;
}

void Slice::commit(Position position, const Commit& preceding) {
  for (; committed_ < size() && marks()[committed_marks_].position <= position; ++committed_marks_) {
    if (committed_marks_ == 0) preceding_ = preceding;
    committed_ = marks()[committed_marks_].end;
  }
  rows_.settle(committed_);
}

void Slice::after_removal() {
  committed_ = committed_marks_ == 0 ? 0 : marks()[committed_marks_ - 1].end;
  last_position_ = marks().empty() ? 0 : marks().back().position;
  identity_ = {};
  entered_ = 0;
  stray_filter.reset();
}

void Slice::discard_staged() {
  rows_.truncate(committed_);
  marks_.truncate(committed_marks_ * sizeof(Mark));
  after_removal();
}

void Slice::retain(Rows rows, size_t rest, const Commit& preceding) {
  for (size_t row = rest; row < size(); ++row) rows.push_back(row);
  const Batch kept_rows = rows_.view(size()).take(rows);
  rows_ = PackedRows(rows_.types(), rows_.chunk_rows());
  if (!rows.empty()) rows_.append(kept_rows, consecutive(rows.size()));

  const Buffer old_marks = std::exchange(marks_, {});
  committed_marks_ = 0;
  size_t kept = 0;
  for (const Mark old : elements<Mark>(old_marks)) {
    const size_t before = kept;
    while (kept < rows.size() && rows[kept] < old.end) ++kept;
    if (kept == before) continue;
    marks_.put(Mark{old.position, kept});
    committed_marks_ += old.end <= committed_;
  }
  preceding_ = preceding;
  after_removal();
  rows_.settle(committed_);
}

SliceView Slice::view() const {
  return {time_, rows_.view(committed_), marks_.share().slice(0, committed_marks_ * sizeof(Mark)),
          rows_.memory_bytes()};
}

IdentitySet& Slice::identity(std::span<const uint32_t> key, size_t more) {
  if (const size_t rows = size() + more; !identity_.has_room_for(rows)) {
    // A set that is built for rows which are there already, as by a new leader, needs little more room.
    const size_t likely = entered_ > 0 ? 2 * rows : rows;
    identity_ = IdentitySet(rows >= expected_rows_ / 64 && rows <= expected_rows_ ? expected_rows_ : likely);
    entered_ = 0;
  }
  if (entered_ >= size()) return identity_;
  constexpr size_t kPrefetchRows = 16;
  const PackedRows::View all = rows_.view(size());
  while (entered_ < size()) {
    const Batch keys = all.read(key, entered_, all.chunk_end(entered_));
    const std::vector<uint64_t> hashes = hash_rows(keys, consecutive(key.size()));
    for (size_t i = 0; i < hashes.size(); ++i) {
      identity_.prefetch(hashes[std::min(i + kPrefetchRows, hashes.size() - 1)]);
      identity_.insert(hashes[i], entered_++);
    }
  }
  return identity_;
}

}  // namespace millrace::lsm
