#include "lsm/slice.h"

#include "column/integers.h"
#include "lsm/keys.h"

namespace millrace::lsm {
namespace {

// Room for `expected` rows is made only for a slice that looks like reaching it.
size_t room_for(size_t before, size_t after, size_t expected) {
  const size_t threshold = expected / 32;
  return before < threshold && after >= threshold ? std::max(after, expected) : 0;
}

size_t end_of(std::span<const Mark> marks, Position position) {
  const auto later = std::ranges::upper_bound(marks, position, {}, &Mark::position);
  return later == marks.begin() ? 0 : later[-1].end;
}

}  // namespace

size_t SliceView::first_after(Position position) const { return end_of(marks.as<Mark>(), position); }

Position SliceView::position_of(size_t row) const {
  return std::ranges::upper_bound(marks.as<Mark>(), row, {}, &Mark::end)->position;
}

std::span<Mark> Slice::marks() const { return elements<Mark>(marks_); }

void Slice::mark(Position position, size_t end) {
  if (marks().size() > committed_marks_ && marks().back().position == position) {
    marks().back().end = end;
  } else {
    marks_.put(Mark{position, end});
  }
}

void Slice::append(Position position, const Batch& batch, RowSpan rows, size_t expected_rows) {
  if (rows.empty()) return;
  invariant(position >= last_position(), "rows are staged in the order of the log");
  if (const size_t room = room_for(size_, size_ + rows.size(), expected_rows)) columns_.reserve(room);
  if (rows.back() - rows.front() + 1 == rows.size()) {
    columns_.append(batch, rows.front(), rows.back() + 1);
  } else {
    columns_.append(batch, rows);
  }
  size_ += rows.size();
  mark(position, size_);
  memory_bytes_ = columns_.memory_bytes() + marks_.capacity();
}

void Slice::copy_staged(Position position, BatchBuilder& out) const {
  if (last_position() < position) return;
  const auto staged = marks().subspan(committed_marks_);
  const auto found = std::ranges::lower_bound(staged, position, {}, &Mark::position);
  if (found == staged.end() || found->position != position) return;
  out.append(all_rows(), found == staged.begin() ? committed() : found[-1].end, found->end);
}

void Slice::commit(Position position, const Commit& preceding) {
  for (; committed_marks_ < marks().size() && marks()[committed_marks_].position <= position;
       ++committed_marks_) {
    if (committed_marks_ == 0) preceding_ = preceding;
  }
}

void Slice::discard_staged() {
  size_ = committed();
  columns_.truncate(size_);
  marks_.truncate(committed_marks_ * sizeof(Mark));
  forget_identity();
}

void Slice::forget_identity() {
  identity_ = {};
  entered_ = 0;
  stray_filter.reset();
}

void Slice::add_column(Type type) { columns_.add_column(type); }

void Slice::retain(Rows rows, size_t rest, std::span<const Type> types, const Commit& preceding) {
  for (size_t row = rest; row < size_; ++row) rows.push_back(row);
  const Batch old_rows = std::exchange(columns_, BatchBuilder(types)).view();
  columns_.append(old_rows, rows);
  size_ = rows.size();

  const size_t old_committed = committed();
  const Buffer old_marks = std::exchange(marks_, {});
  committed_marks_ = 0;
  size_t kept = 0;
  for (const Mark old : elements<Mark>(old_marks)) {
    const size_t before = kept;
    while (kept < rows.size() && rows[kept] < old.end) ++kept;
    if (kept == before) continue;
    marks_.put(Mark{old.position, kept});
    committed_marks_ += old.end <= old_committed;
  }
  preceding_ = preceding;
  memory_bytes_ = size_ == 0 ? 0 : columns_.memory_bytes() + marks_.capacity();
  forget_identity();
}

SliceView Slice::view() const {
  Batch batch = columns_.view();
  if (committed() < size_) batch = batch.slice(0, committed());
  return {time_, time_ == TimeRange{}, std::move(batch),
          marks_.share().slice(0, committed_marks_ * sizeof(Mark))};
}

IdentitySet& Slice::identity(std::span<const uint32_t> key, size_t more, size_t expected_rows) {
  identity_.reserve(std::max(size_ + more, room_for(entered_, size_ + more, expected_rows)));
  if (entered_ == size_) return identity_;
  constexpr size_t kPrefetchRows = 16;
  const std::vector<uint64_t> hashes = hash_rows(all_rows().slice(entered_, size_), key);
  for (size_t i = 0; i < hashes.size(); ++i) {
    identity_.prefetch(IdentitySet::tag_of(hashes[std::min(i + kPrefetchRows, hashes.size() - 1)]));
    identity_.insert({IdentitySet::tag_of(hashes[i]), static_cast<uint32_t>(entered_++)});
  }
  return identity_;
}

}  // namespace millrace::lsm
