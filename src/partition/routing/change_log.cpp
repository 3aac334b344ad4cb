#include "partition/routing/change_log.h"

#include <algorithm>
#include <ranges>

#include "base/codec.h"

namespace millrace::partition {
namespace {

Batch decode_padded(const Bytes& rows, std::span<const Type> types) {
  auto batch = from_bytes<Batch>(rows);
  while (batch.columns.size() < types.size())
    batch.columns.push_back(Column::all_null(types[batch.columns.size()], batch.rows));
  return batch;
}

}  // namespace

Batch LoggedChanges::decode_rows(std::span<const Type> types) const { return decode_padded(rows, types); }

Batch LoggedChanges::decode_removed(std::span<const Type> types) const {
  return decode_padded(removed, types);
}

std::optional<ChangedRows> ChangeLog::Reader::after(uint64_t count, TimeRange wanted,
                                                    const std::set<TableId>* only) const {
  if (count == through_) return ChangedRows();
  if (count > through_ || count < whole_after_) return std::nullopt;
  if (!shared_) return ChangedRows();
  const std::scoped_lock lock(shared_->mutex);
  if (count < shared_->forgotten_through) return std::nullopt;
  const std::deque<Kept>& entries = shared_->entries;

  bool can_join = true;
  std::map<Dimensions, Dimensions> widened;  // So that equal ones stay equal.
  const std::pair<const Dimensions, Dimensions>* last =
      nullptr;  // Most entries have those of the one before.
  const auto widen = [&](const Dimensions& dimensions) {
    if (last != nullptr && last->first == dimensions) return last->second;
    const auto [known, is_new] = widened.try_emplace(dimensions, dimensions);
    for (size_t i = 0; is_new && i < joined_.size(); ++i)
      known->second = known->second.with(joined_[i].first, joined_[i].second);
    if (is_new && only != nullptr)
      can_join &= std::ranges::all_of(*only, [&](TableId id) { return known->second.find(id) != nullptr; });
    last = &*known;
    return last->second;
  };
  const auto joined = [&](LoggedChanges changes) {
    changes.dimensions = widen(changes.dimensions);
    changes.removed_dimensions = widen(changes.removed_dimensions);
    return changes;
  };
  ChangedRows found;
  const auto count_of = [](const Kept& kept) { return kept.changes.count; };
  const std::ranges::subrange later(std::ranges::upper_bound(entries, count, {}, count_of),
                                    std::ranges::upper_bound(entries, through_, {}, count_of));
  found.logged.reserve(later.size());
  for (const Kept& kept : later) {
    const LoggedChanges& changes = kept.changes;
    if (only != nullptr && changes.dimension != 0 && !only->contains(changes.dimension)) continue;
    if (!changes.rows.empty() && changes.extent.overlaps(wanted)) found.logged.push_back(joined(changes));
    if (std::ranges::any_of(changes.removed_times, [&](TimeRange times) { return times.overlaps(wanted); }))
      found.removing.push_back(joined(changes));
    const auto former = std::ranges::lower_bound(former_, changes.count, {}, &FormerVersion::count);
    const bool has_former = former != former_.end() && former->count == changes.count;
    if (has_former) found.former.try_emplace(former->dimension, former->state);
    for (const TimeRange times : changes.marked) {
      if (!times.overlaps(wanted)) continue;
      found.marked.push_back(times);
      if (!has_former) found.marked_otherwise.push_back(times);
    }
  }
  if (can_join) return found;
  return std::nullopt;
}

std::optional<uint64_t> ChangeLog::Reader::count_at(uint32_t restatement) const {
  if (!shared_) return std::nullopt;
  const std::scoped_lock lock(shared_->mutex);
  for (const auto& kept : std::views::reverse(shared_->entries)) {
    if (kept.changes.count <= through_ && kept.previous <= restatement) return kept.changes.count - 1;
  }
  return std::nullopt;
}

void ChangeLog::restart(uint64_t count) {
  clear();
  whole_after_ = count;
  if (taken_through_ != kAll) taken_through_ = count;
}

void ChangeLog::add(LoggedChanges changes, Instant now, uint32_t previous) {
  if (!shared_) shared_ = std::make_shared<Shared>();
  changes.rows = Bytes::copy_of(changes.rows.view());  // Or it would pin the whole entry.
  changes.removed = Bytes::copy_of(changes.removed.view());
  changes.changes = std::vector<Change>();
  Kept kept{std::move(changes), now, previous};
  set_bytes(bytes_ + kept.bytes());
  if (kept.changes.count > taken_through_) set_untaken_bytes(untaken_bytes_ + kept.bytes());
  {
    const std::scoped_lock lock(shared_->mutex);
    shared_->entries.push_back(std::move(kept));
  }
  trim(now);
}

void ChangeLog::trim(Instant now) {
  forget_before(now - pool_->tuning.kept_for * (is_beyond(pool_->bytes_max / 3) ? 1 : pool_->patience));
}

void ChangeLog::forget_before(Instant time) {
  while (shared_ && (shared_->entries.front().at < time || must_forget_first())) {
    if (shared_->entries.size() == 1) return clear();
    set_bytes(bytes_ - shared_->entries.front().bytes());
    set_untaken_bytes(std::min(untaken_bytes_, bytes_));
    const std::scoped_lock lock(shared_->mutex);
    shared_->forgotten_through = whole_after_ = shared_->entries.front().changes.count;
    shared_->entries.pop_front();
  }
}

void ChangeLog::clear() {
  if (shared_) whole_after_ = shared_->entries.back().changes.count;
  shared_.reset();
  set_bytes(0);
  set_untaken_bytes(0);
}

void ChangeLog::set_taken_through(uint64_t count) {
  taken_through_ = count;
  if (!shared_) return;
  size_t bytes = 0;
  for (const Kept& kept : std::views::reverse(shared_->entries)) {
    if (kept.changes.count <= count) break;
    bytes += kept.bytes();
  }
  set_untaken_bytes(bytes);
}

ChangeLog::Reader ChangeLog::through(uint64_t count) const {
  Reader reader;
  reader.shared_ = shared_;
  reader.through_ = count;
  reader.whole_after_ = whole_after_;
  return reader;
}

bool ChangeLog::is_beyond(size_t pool_bytes) const {
  return pool_->charge.bytes() > pool_bytes && bytes_ * pool_->logs > pool_bytes;
}

// Untaken entries may fill the pool, and the others share what they leave.
bool ChangeLog::must_forget_first() const {
  if (pool_->charge.bytes() <= pool_->bytes_max) return false;
  if (untaken_bytes_ == bytes_) return pool_->untaken_bytes > pool_->bytes_max && is_beyond(pool_->bytes_max);
  return (bytes_ - untaken_bytes_) * pool_->logs + pool_->untaken_bytes > pool_->bytes_max;
}

void ChangeLog::set_untaken_bytes(size_t bytes) {
  pool_->untaken_bytes += bytes - std::exchange(untaken_bytes_, bytes);
  if (bytes > 0 && pool_->wants_mergers() && pool_->call_mergers) pool_->call_mergers();
}

void ChangeLog::set_bytes(size_t bytes) {
  pool_->logs += static_cast<size_t>(bytes > 0) - static_cast<size_t>(bytes_ > 0);
  pool_->charge.set(pool_->charge.bytes() + bytes - std::exchange(bytes_, bytes));
}

}  // namespace millrace::partition
