#include "lsm/memory/slice.h"

#include "column/integers.h"
#include "lsm/rows/arrival.h"
#include "lsm/rows/keys.h"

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

Position Slice::position_of(size_t row) const {
  return std::ranges::upper_bound(marks(), row, {}, &Mark::end)->position;
}

size_t Slice::memory_bytes() const {
  return rows_.memory_bytes() + marks_.capacity() + hidden_.capacity() +
         awaited_.capacity() * sizeof(uint32_t) + (identity_ ? identity_->memory_bytes() : 0);
}

void Slice::mark(Position position, size_t rows) {
  invariant(position >= last_position_, "rows are staged in the order of the log");
  if (size_ > committed_ && position == last_position_) marks_.truncate(marks_.size() - sizeof(Mark));
  size_ += rows;
  marks_.put(Mark{position, size_});
  last_position_ = position;
}

void Slice::announce(Position position, RowSpan waiting_rows) {
  if (waiting_rows.empty()) return;
  mark(position, waiting_rows.size());
  awaited_.insert(awaited_.end(), waiting_rows.begin(), waiting_rows.end());
}

void Slice::fill(const Batch& waiting) {
  if (!awaited_.empty()) rows_.append(waiting, awaited_, committed_);
  // A slice that has gone quiet gives the room back.
  awaited_.size() < awaited_.capacity() / 4 ? void(awaited_ = Rows()) : awaited_.clear();
}

void Slice::append(Position position, const Batch& batch, RowSpan rows) {
  if (rows.empty()) return;
  mark(position, rows.size());
  rows_.append(batch, rows, committed_);
  identity_.reset();
  forget_hidden();  // In a replay, the rows' tombstones may have come before them.
}

void Slice::hide(Position position, uint32_t row) {
  if (knows_hidden_) staged_hidden_.emplace_back(position, row);
}

void Slice::forget_hidden() {
  knows_hidden_ = false;
  hidden_ = {};
  staged_hidden_.clear();
}

void Slice::commit(Position position, const Commit& preceding) {
  auto staged = staged_hidden_.begin();
  for (; staged != staged_hidden_.end() && staged->first <= position; ++staged) hidden_.put(staged->second);
  staged_hidden_.erase(staged_hidden_.begin(), staged);
  if (committed_ == size_ || (committed_marks_ == 0 && first_position() > position)) return;
  if (committed_marks_ == 0) preceding_ = preceding;
  if (last_position_ <= position) {  // As is usual. The marks need not be fetched.
    committed_marks_ = marks().size();
    committed_ = size_;
  }
  for (; committed_ < size_ && marks()[committed_marks_].position <= position; ++committed_marks_)
    committed_ = marks()[committed_marks_].end;
}

void Slice::after_removal() {
  size_ = rows_.size();
  committed_ = committed_marks_ == 0 ? 0 : marks()[committed_marks_ - 1].end;
  last_position_ = marks().empty() ? 0 : marks().back().position;
  identity_.reset();
}

void Slice::discard_staged() {
  staged_hidden_.clear();
  rows_.truncate(committed_);
  marks_.truncate(committed_marks_ * sizeof(Mark));
  after_removal();
}

void Slice::retain(Rows rows, size_t rest, const Commit& preceding) {
  forget_hidden();
  for (size_t row = rest; row < size(); ++row) rows.push_back(row);
  const PackedRows old_rows = std::exchange(rows_, PackedRows(rows_.types(), rows_.chunk_rows()));
  const PackedRows::View from = old_rows.view(size());
  const size_t kept_committed = std::ranges::lower_bound(rows, committed_) - rows.begin();
  for (const RowSpan part : from.by_chunk(rows))
    rows_.append(from.take(part), consecutive(part.size()), kept_committed);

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
  pack();
}

void Slice::absorb(const Slice& other, size_t first) {
  struct Run {
    Position position;
    const PackedRows::View* from;
    size_t begin;
    size_t end;
  };
  const PackedRows old_rows = std::exchange(rows_, PackedRows(rows_.types(), rows_.chunk_rows()));
  forget_hidden();
  const PackedRows::View own = old_rows.view(size());
  const PackedRows::View theirs = other.rows_.view(other.size());
  const size_t committed = committed_ + other.committed_ - first;
  std::vector<Run> runs;
  for (size_t begin = 0; const Mark mark : marks())
    runs.push_back({mark.position, &own, std::exchange(begin, mark.end), mark.end});
  for (const Mark mark : other.marks()) {
    if (mark.end > first) runs.push_back({mark.position, &theirs, std::exchange(first, mark.end), mark.end});
  }
  std::ranges::sort(runs, {},
                    [&](const Run& run) { return std::tuple(run.position, run.from != &own, run.begin); });

  marks_ = {};
  for (size_t i = 0, end = 0; i < runs.size(); ++i) {
    end += runs[i].end - runs[i].begin;
    if (i + 1 == runs.size() || runs[i + 1].position > runs[i].position)
      marks_.put(Mark{runs[i].position, end});
  }
  committed_marks_ = std::ranges::upper_bound(marks(), committed, {}, &Mark::end) - marks().begin();
  for (auto next = runs.begin(); next != runs.end();) {
    const Run& run = *next;
    next = std::find_if(next, runs.end(), [&](const Run& later) { return later.from != run.from; });
    const Rows rows = consecutive(next[-1].end - run.begin, run.begin);
    for (const RowSpan part : run.from->by_chunk(rows))
      rows_.append(run.from->take(part), consecutive(part.size()), committed);
  }
  after_removal();
  pack();
}

SliceView Slice::view() const {
  invariant(rows_.size() == size_, "a slice is filled in before it is read");
  return {time_, rows_.view(committed_), marks_.share().slice(0, committed_marks_ * sizeof(Mark)),
          rows_.memory_bytes(), knows_hidden_ ? std::optional(hidden_.share()) : std::nullopt};
}

void Slice::build_identity(const Shape& shape, const Slice& strays, size_t more) {
  const Rows key_columns = consecutive(shape.key.size());
  const size_t time_in_key = std::ranges::find(shape.key, shape.time) - shape.key.begin();
  // No stray joins a period that has a slice, so these are all.
  Batch among_strays;
  if (&strays != this && strays.size() > 0) {
    among_strays = strays.rows().view(strays.size()).read(shape.key, 0, strays.size());
    among_strays = among_strays.take(rows_within(among_strays.columns[time_in_key], time_));
  }

  const size_t rows = size() + among_strays.rows + more;
  const bool as_expected = rows >= expected_rows_ / 256 && rows <= expected_rows_ + expected_rows_ / 8;
  const bool by_time = as_expected && !(identity_ && identity_->is_crowded());
  // A set that is built for rows which are there already, as by a new leader, needs little more room.
  const size_t likely_rows = as_expected ? expected_rows_ : identity_ ? 2 * rows : rows;
  IdentitySet& set = identity_.emplace(likely_rows, by_time ? time_ : TimeRange{});

  const PackedRows::View own = rows_.view(size());
  for (size_t begin = 0; begin < size(); begin = own.chunk_end(begin)) {
    const Batch keys = own.read(shape.key, begin, own.chunk_end(begin));
    const Bytes hashes = identity_hashes(keys, key_columns, time_in_key);
    set.add_all(keys.columns[time_in_key].as<int64_t>(), hashes.as<uint32_t>(), begin);
  }
  if (among_strays.rows == 0) return;
  const Bytes hashes = identity_hashes(among_strays, key_columns, time_in_key);
  for (size_t i = 0; i < among_strays.rows; ++i)
    set.add(among_strays.columns[time_in_key].as<int64_t>()[i], hashes.as<uint32_t>()[i],
            IdentitySet::kElsewhere);
}

}  // namespace millrace::lsm
