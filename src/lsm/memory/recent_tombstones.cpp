#include "lsm/memory/recent_tombstones.h"

#include "lsm/rows/arrival.h"
#include "lsm/rows/tuning.h"

namespace millrace::lsm {
namespace {

// Runs are merged on the event loop.
constexpr size_t kMergedRowsMax = 8192;
constexpr size_t kLastTombstonesMax = 256;

// The earliest times are folded together, since only open windows ask about their own.
void note_last(TimeRange times, Position position, std::vector<LastTombstone>& last) {
  times = {floor_to(times.begin, kSliceWidth), floor_to(times.end - 1us, kSliceWidth) + kSliceWidth};
  if (last.size() == kLastTombstonesMax && times.end <= last[1].begin) {
    last[0] = {std::min(last[0].begin, times.begin), position};
    return;
  }
  const auto cut_at = [&](Timestamp time) {
    const auto later = std::ranges::lower_bound(last, time, {}, &LastTombstone::begin);
    if (later != last.end() && later->begin == time) return later;
    return last.insert(later, {time, later == last.begin() ? 0 : later[-1].position});
  };
  cut_at(times.end);
  for (auto next = cut_at(times.begin); next->begin < times.end; ++next) next->position = position;
  for (; last.size() > kLastTombstonesMax; last.erase(last.begin() + 1))
    last[0].position = std::max(last[0].position, last[1].position);
}

void add_run(TombstoneRun run, TombstoneView& view) {
  if (run.size() == 0) return;
  view.extent = hull(view.extent, extent_of(run.times()));
  std::vector<TombstoneRun>& runs = view.runs;
  runs.push_back(std::move(run));
  auto first = runs.end() - 1;
  for (size_t rows = first->size();
       first != runs.begin() && first[-1].size() <= 2 * rows && first[-1].size() + rows <= kMergedRowsMax;)
    rows += (--first)->size();
  if (first + 1 == runs.end()) return;
  *first = TombstoneRun::merged({first, runs.end()});
  runs.erase(first + 1, runs.end());
}

}  // namespace

TombstoneView TombstoneView::of(const Checkpoint& checkpoint) {
  TombstoneView view{.logged = checkpoint.tombstones_logged,
                     .last = checkpoint.last_tombstones,
                     .earlier_positions = checkpoint.earlier_positions,
                     .carried_through = checkpoint.through,
                     .sweeps = checkpoint.sweeps};
  const Bytes& rules = checkpoint.erasure_rules;
  view.rules = std::make_shared<ErasureRules>(checkpoint.erasure_shape,
                                              rules.empty() ? Batch() : from_bytes<Batch>(rules));
  if (!checkpoint.carried_tombstones.empty())
    add_run(TombstoneRun(from_bytes<Batch>(checkpoint.carried_tombstones)), view);
  return view;
}

size_t TombstoneView::size() const {
  size_t rows = 0;
  for (const TombstoneRun& run : runs) rows += run.size();
  return rows;
}

Position TombstoneView::last_within(TimeRange time) const {
  Position position = 0;
  auto next = std::ranges::upper_bound(last, time.begin, {}, &LastTombstone::begin);
  if (next != last.begin()) --next;
  for (; next != last.end() && std::max(next->begin, time.begin) < time.end; ++next)
    position = std::max(position, next->position);
  return position;
}

RecentTombstones::RecentTombstones(const Checkpoint& checkpoint)
    : view_(std::make_shared<TombstoneView>(TombstoneView::of(checkpoint))) {
  enter_all();
}

Tombstone RecentTombstones::latest(KeyAt key) const {
  Tombstone latest;
  for (const auto* runs : {&view_->runs, &staged_}) {
    for (const TombstoneRun& run : *runs) run.visit(KeyRange::of(key), keep_latest(latest));
  }
  return latest;
}

void RecentTombstones::enter(const TombstoneRun& run) {
  const Bytes hashes = run.hashes();
  if (!sieve_ || sieve_->room() < hashes_.size() + run.size()) make_sieve(hashes_.size() + run.size());
  for (const uint32_t hash : hashes.as<uint32_t>()) {
    hashes_.insert(hash);
    sieve_->add(hash);
  }
  end_ = std::max(end_, extent_of(run.times()).end);
}

// Earlier views keep the one that has their tombstones.
void RecentTombstones::make_sieve(size_t hashes) {
  sieve_ = std::make_shared<TombstoneSieve>(hashes);
  for (const uint32_t hash : hashes_) sieve_->add(hash);
}

void RecentTombstones::weigh() {
  memory_bytes_ = hashes_.bucket_count() * (sizeof(uint32_t) + 1) + view_->rules->memory_bytes() +
                  (sieve_ ? sieve_->memory_bytes() : 0);
  for (const auto* runs : {&view_->runs, &std::as_const(staged_)}) {
    for (const TombstoneRun& run : *runs) memory_bytes_ += run.rows().memory_bytes();
  }
}

void RecentTombstones::stage(Position position, const Batch& hidden) {
  if (hidden.rows == 0) return;
  enter(staged_.emplace_back(TombstoneRun::logged_at(view_->earlier_positions + position, hidden)));
  weigh();
}

void RecentTombstones::stage(Position position, std::shared_ptr<const Erasure> erasure) {
  staged_erasures_.emplace_back(position, std::move(erasure));
}

void RecentTombstones::commit_erasures(Position position) {
  for (; !staged_erasures_.empty() && staged_erasures_.front().first <= position;
       staged_erasures_.erase(staged_erasures_.begin())) {
    const Erasure& erasure = *staged_erasures_.front().second;
    const Position at = view_->earlier_positions + staged_erasures_.front().first;
    auto view = std::make_shared<TombstoneView>(*view_);
    view->logged += erasure.rows;
    for (const TimeRange times : erasure.touched) note_last(times, at, view->last);
    if (!erasure.rules.shape().key.empty())
      view->rules = std::make_shared<ErasureRules>(view->rules->with(erasure.rules, at));
    if (erasure.begins_sweep) view->sweeps.begun = at;
    view_ = std::move(view);
    weigh();
  }
}

void RecentTombstones::end_sweep(Position position) {
  auto view = std::make_shared<TombstoneView>(*view_);
  view->rules = std::make_shared<ErasureRules>(view->rules->after(position));
  view->sweeps.ended = position;
  view_ = std::move(view);
  weigh();
}

void RecentTombstones::commit(Position position) {
  commit_erasures(position);
  const auto end = std::ranges::find_if(staged_, [&](const TombstoneRun& run) {
    return run.positions().front() > view_->earlier_positions + position;
  });
  if (end == staged_.begin()) return;
  auto view = std::make_shared<TombstoneView>(*view_);
  for (TombstoneRun& run : std::span(staged_.begin(), end)) {
    view->logged += run.size();
    for (const int64_t time : run.times().as<int64_t>())
      note_last({timestamp(time), timestamp(time + 1)}, run.positions().front(), view->last);
    add_run(std::move(run), *view);
  }
  staged_.erase(staged_.begin(), end);
  view->sieve = sieve_;
  view_ = std::move(view);
  weigh();
}

void RecentTombstones::release(Position position, const TombstoneRun& carried) {
  if (empty()) return;
  auto view = std::make_shared<TombstoneView>(*view_);
  view->runs.clear();
  view->extent = kNoTime;
  add_run(carried, *view);
  for (const TombstoneRun& run : view_->runs) {
    const Rows later =
        rows_where(run.size(), [at = run.positions().data(), through = view->earlier_positions + position](
                                   size_t row) { return at[row] > through; });
    add_run(TombstoneRun(run.rows().take(later)), *view);
  }
  view_ = std::move(view);
  enter_all();
}

void RecentTombstones::discard_staged() {
  staged_erasures_.clear();
  if (!std::exchange(staged_, {}).empty()) enter_all();
}

void RecentTombstones::enter_all() {
  hashes_ = boost::unordered_flat_set<uint32_t>();
  sieve_ = nullptr;
  end_ = kBeginningOfTime;
  for (const auto* runs : {&view_->runs, &std::as_const(staged_)}) {
    for (const TombstoneRun& run : *runs) enter(run);
  }
  weigh();
}

HiddenInSlice::HiddenInSlice(std::shared_ptr<const TombstoneView> tombstones, const Shape& shape,
                             const SliceView& slice, TimeRange time)
    : tombstones_(std::move(tombstones)),
      order_(shape.order()),
      has_rules_(!tombstones_->rules->blanks() && tombstones_->rules->may_cover(time)) {
  if (slice.hidden) {
    noted_.resize(slice.hidden->empty() ? 0 : slice.size() / kMaskRows + 1);
    for (const uint32_t row : slice.hidden->as<uint32_t>())
      noted_[row / kMaskRows] |= uint64_t{1} << row % kMaskRows;
    return;
  }
  for (uint32_t number = 0; number < tombstones_->runs.size(); ++number) {
    const TombstoneRun& run = tombstones_->runs[number];
    const Rows within = rows_within(run.times(), time);
    if (within.empty()) continue;
    const Bytes hashes = run.hashes();
    for (const uint32_t row : within) {
      links_.push_back(
          {number, row, std::exchange(last_links_[hashes.as<uint32_t>()[row]], links_.size() + 1)});
    }
  }
  sieve_ = HashSieve(last_links_.size());
  for (const auto& [hash, link] : last_links_) sieve_.add(hash);
}

Rows HiddenInSlice::among(const SliceView& slice, size_t begin, size_t end) const {
  Rows erased;
  for (size_t first = begin; first < end && has_rules_; first = slice.rows.chunk_end(first)) {
    const size_t last = std::min(end, slice.rows.chunk_end(first));
    const auto read = [&](uint32_t column) { return slice.rows.read(column, first, last); };
    for (const uint32_t row : tombstones_->rules->among(read)) erased.push_back(first + row);
  }
  return union_of(noted_.empty() ? with_tombstones(slice, begin, end) : noted(begin, end), erased);
}

Rows HiddenInSlice::noted(size_t begin, size_t end) const {
  Rows hidden;
  for (size_t word = begin / kMaskRows; word * kMaskRows < end; ++word) {
    for (uint64_t bits = noted_[word]; bits != 0; bits &= bits - 1) {
      const size_t row = word * kMaskRows + std::countr_zero(bits);
      if (row >= begin && row < end) hidden.push_back(row);
    }
  }
  return hidden;
}

Rows HiddenInSlice::with_tombstones(const SliceView& slice, size_t begin, size_t end) const {
  Rows hidden;
  for (; begin < end && !links_.empty(); begin = slice.rows.chunk_end(begin)) {
    const Batch keys = slice.rows.read(order_, begin, std::min(end, slice.rows.chunk_end(begin)));
    const Bytes hashes = identity_hashes(keys, consecutive(order_.size()), order_.size() - 1);
    for (const uint32_t row : sieve_.sift(hashes.as<uint32_t>())) {
      const auto last = last_links_.find(hashes.as<uint32_t>()[row]);
      if (last == last_links_.end()) continue;
      const Position position = tombstones_->position_of_row(slice.position_of(begin + row));
      const auto hides = [&](const Link& link) {
        const TombstoneRun& run = tombstones_->runs[link.run];
        return run.positions()[link.row] > position &&
               compare_keys(run.keys(), link.row, keys.columns, row) == 0;
      };
      uint32_t link = last->second;
      while (link != 0 && !hides(links_[link - 1])) link = links_[link - 1].previous;
      if (link != 0) hidden.push_back(begin + row);
    }
  }
  return hidden;
}

}  // namespace millrace::lsm
