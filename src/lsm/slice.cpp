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

Column SliceView::column(uint32_t column, size_t first_row) const {
  const Column part = borrowed.columns[column].slice(first_row, size());
  const auto shared = [this](const Bytes& bytes) {
    return bytes.empty() ? bytes : Bytes(storage, bytes.view());
  };
  return {part.type,
          shared(part.values),
          shared(part.nulls),
          {shared(part.strings.offsets), shared(part.strings.chars)}};
}

Batch SliceView::batch() const {
  Batch all{.rows = size()};
  for (uint32_t i = 0; i < borrowed.columns.size(); ++i) all.columns.push_back(column(i));
  return all;
}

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
  append_ascending(columns_, batch, rows);
  size_ += rows.size();
  mark(position, size_);
  last_position_ = position;
  after_change();
}

// A buffer moves only when it grows.
void Slice::after_change() {
  const size_t bytes = columns_.memory_bytes() + marks_.capacity();
  if (std::exchange(memory_bytes_, bytes) != bytes) storage_ = nullptr;
}

void Slice::after_removal() {
  committed_ = committed_marks_ == 0 ? 0 : marks()[committed_marks_ - 1].end;
  last_position_ = marks().empty() ? 0 : marks().back().position;
  identity_ = {};
  entered_ = 0;
  stray_filter.reset();
}

void Slice::commit(Position position, const Commit& preceding) {
  for (; committed_ < size_ && marks()[committed_marks_].position <= position; ++committed_marks_) {
    if (committed_marks_ == 0) preceding_ = preceding;
    committed_ = marks()[committed_marks_].end;
  }
}

void Slice::discard_staged() {
  size_ = committed();
  columns_.truncate(size_);
  marks_.truncate(committed_marks_ * sizeof(Mark));
  after_removal();
}

void Slice::add_column(Type type) {
  columns_.add_column(type);
  after_change();
}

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
  storage_ = nullptr;
  after_change();
  after_removal();
}

SliceView Slice::view() const {
  if (!storage_) storage_ = std::make_shared<std::pair<Batch, Bytes>>(columns_.view(), marks_.share());
  Batch rows = all_rows();
  if (committed_ < size_) rows = rows.slice(0, committed_);
  return {time_,
          time_ == TimeRange{},
          std::move(rows),
          {nullptr, {marks_.data(), committed_marks_ * sizeof(Mark)}},
          storage_};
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
