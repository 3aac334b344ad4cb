#include "lsm/memory/memory_table.h"

#include "column/frame_writer.h"
#include "column/prefetch.h"
#include "lsm/rows/findings.h"

namespace millrace::lsm {
namespace {

constexpr size_t kCountedPeriodsMax = 4096;
// With a chunk's worth of rows, these bound what filling the slices takes.
constexpr size_t kWaitingEntriesMax = 32;
constexpr size_t kWaitingBytesMax = 256 << 10;

Timestamp begin_of(const std::unique_ptr<Slice>& slice) { return slice->time().begin; }

}  // namespace

MemoryTable::MemoryTable(Shape shape, const Tuning& tuning)
    : shape_(std::move(shape)),
      row_bytes_(slot_bytes(shape_.types)),
      tuning_(tuning),
      strays_({}, shape_.types, tuning.block_rows, 0) {}

void MemoryTable::widen(std::span<const Type> types) {
  for (size_t i = shape_.types.size(); i < types.size(); ++i) {
    shape_.types.push_back(types[i]);
    row_bytes_ += types[i].width();
    strays_.add_column(types[i]);
    for (const auto& slice : slices_) slice->add_column(types[i]);
  }
}

size_t MemoryTable::memory_bytes() const {
  size_t bytes = waiting_.memory_bytes() + waiting_.rows() * row_bytes_ + strays_.memory_bytes() +
                 tombstones_.memory_bytes();
  for (const auto& slice : slices_) bytes += slice->memory_bytes();
  return bytes;
}

size_t MemoryTable::committed_rows() const {
  size_t rows = strays_.committed();
  for (const auto& slice : slices_) rows += slice->committed();
  return rows;
}

std::vector<SliceView> MemoryTable::views() {
  fill_slices();
  std::vector<SliceView> views;
  views.reserve(slices_.size() + 1);
  if (strays_.committed() > 0) views.push_back(strays_.view());
  for (const auto& slice : slices_) {
    if (slice->committed() > 0) views.push_back(slice->view());
  }
  return views;
}

Slice* MemoryTable::slice_at(Timestamp time) const {
  const auto later = std::ranges::upper_bound(slices_, time, {}, begin_of);
  return later != slices_.begin() && later[-1]->time().contains(time) ? later[-1].get() : nullptr;
}

// The strays' route comes first, even if it has no rows.
std::vector<Route> MemoryTable::split(std::span<const int64_t> times, RowSpan rows) {
  std::vector<Route> routes;
  routes.reserve(8);
  routes.push_back({&strays_});
  TimeRange known = kNoTime;
  Rows* out = nullptr;
  for (size_t i = 0; i < rows.size();) {
    if (const Timestamp time = timestamp(times[rows[i]]); !known.contains(time)) {
      Slice* slice = slice_at(time);
      known = slice != nullptr
                  ? slice->time()
                  : TimeRange{floor_to(time, kSliceWidth), floor_to(time, kSliceWidth) + kSliceWidth};
      auto found = std::ranges::find(routes, slice != nullptr ? slice : &strays_, &Route::slice);
      if (found == routes.end()) found = routes.insert(found, {slice});
      out = &found->rows;
      if (out->empty()) out->reserve(std::min<size_t>(rows.size() - i, 1024));
    }
    const size_t first = i++;
    while (i < rows.size() && known.contains(timestamp(times[rows[i]]))) ++i;
    out->insert(out->end(), rows.begin() + first, rows.begin() + i);
  }
  return routes;
}

void MemoryTable::count_strays(std::span<const int64_t> times, RowSpan rows,
                               std::span<const Verdict> verdicts) {
  // Periods after a busy one will be busy too, though a feed that is ahead brings them few rows at first. As
  // strays, those would be flushed under all that the other feeds have yet to send. Asking for a few rows
  // keeps wrong clocks from opening slices.
  const size_t next_rows_min = tuning_.slice_rows_min / 512 + 1;
  const size_t later_rows_min = 8 * next_rows_min;
  // It takes less to stay busy than to become so, or an outage of some feeds would turn the others' rows into
  // strays, to be flushed in one with the backlog's, and the windows of all the time between read again.
  const size_t busy_rows_min = std::max(tuning_.slice_rows_min / 8, later_rows_min);
  const auto is_busy = [&](const Slice* slice) { return slice != nullptr && slice->size() >= busy_rows_min; };
  const auto follows_busy = [&](Timestamp period) {
    return std::ranges::any_of(slices_, [&](const auto& slice) {
      return is_busy(slice.get()) && begin_of(slice) < period && period - begin_of(slice) <= kLeadMax;
    });
  };
  for (const uint32_t row : rows) {
    const Timestamp time = timestamp(times[row]);
    if (!verdicts.empty() && verdicts[row] != Verdict::kInserted) continue;
    if (stray_counts_.size() == kCountedPeriodsMax) stray_counts_.clear();
    const Timestamp period = floor_to(time, kSliceWidth);
    const size_t count = ++stray_counts_[micros(period)];
    if (count % tuning_.slice_rows_min == 0 ||
        (count % next_rows_min == 0 && is_busy(slice_at(period - kSliceWidth))) ||
        (count % later_rows_min == 0 && follows_busy(period))) {
      ripe_.push_back(period);
    }
  }
}

bool MemoryTable::open_ripe_slices() {
  for (const Timestamp period : ripe_) {
    if (slice_at(period) != nullptr) continue;
    size_t expected_rows = 0;
    for (const auto& slice : slices_) expected_rows = std::max(expected_rows, slice->size());
    slices_.insert(std::ranges::upper_bound(slices_, period, {}, begin_of),
                   std::make_unique<Slice>(TimeRange{period, period + kSliceWidth}, shape_.types,
                                           tuning_.block_rows, expected_rows));
  }
  return !std::exchange(ripe_, {}).empty();
}

std::vector<Route> MemoryTable::route(Position position, std::span<const int64_t> times, RowSpan rows,
                                      std::span<const Verdict> verdicts) {
  if (shape_.ignores_time) return {{&strays_, {rows.begin(), rows.end()}}};
  std::vector<Route> routes = split(times, rows);
  count_strays(times, routes.front().rows, verdicts);
  // A slice must get all of its period's rows at its first position, so none of them may be a stray already.
  if (position > strays_.last_position() && open_ripe_slices()) return split(times, rows);
  return routes;
}

// Late records come to every period for hours, and must not keep their slices in memory.
void MemoryTable::touch(const Route& route, Instant now) const {
  route.slice->touch(route.rows.size(), std::max(route.slice->size() / 256, tuning_.slice_rows_min / 64),
                     now);
}

void MemoryTable::ensure_identity(Slice& slice, size_t more) {
  if (slice.has_identity_for(more)) return;
  fill_slices();
  slice.build_identity(shape_, strays_, more);
}

void MemoryTable::build_identities() {
  if (shape_.key.empty()) return;
  ensure_identity(strays_, 0);
  for (const auto& slice : slices_) ensure_identity(*slice, 0);
}

Bytes MemoryTable::admit(Position position, Offered& offered, Instant now) {
  invariant(!shape_.key.empty(), "only records with a key are admitted");
  Rows rows = consecutive(offered.size());
  if (!tombstones_.empty()) {
    std::erase_if(rows, [&](uint32_t row) {
      if (!tombstones_.may_have(offered.times[row], offered.hashes[row])) return false;
      offered.verdicts[row] = Verdict::kHidden;
      return true;
    });
  }
  std::vector<Route> routes = route(position, offered.times, rows, offered.verdicts);
  std::erase_if(routes, [](const Route& route) { return route.rows.empty(); });
  ensure_identity(strays_, 0);
  for (const Route& route : routes) ensure_identity(*route.slice, route.rows.size());
  check_identity(offered, shape_, routes, strays_, waiting_);

  const FramedRows entry = frame_inserted(offered, shape_.types);
  if (entry.logged.empty()) return {};
  const auto first = static_cast<uint32_t>(waiting_.rows());
  for (Route& route : routes) {
    if (route.rows.empty()) continue;
    if (!entry.places.empty()) {
      for (uint32_t& row : route.rows) row = entry.places[row];
    }
    for (uint32_t& row : route.rows) row += first;
    route.slice->announce(position, route.rows);
    touch(route, now);
  }
  waiting_.add(entry);
  return entry.logged;
}

// `keys` begins with the sort columns. Leaves the row that it finds in `scratch`.
std::optional<uint32_t> MemoryTable::last_with_key(Slice& slice, const Batch& keys, size_t row, uint32_t hash,
                                                   BorrowedRow& scratch) {
  ensure_identity(slice, 0);
  Rows alike;
  slice.identity()->find(keys.columns[order_.size() - 1].as<int64_t>()[row], hash, [&](uint32_t held) {
    if (held != IdentitySet::kElsewhere) alike.push_back(held);
    return false;
  });
  std::ranges::sort(alike, std::greater());
  for (const uint32_t held : alike) {
    waiting_.load(slice, held, shape_.types, scratch);
    const Batch& record = scratch.as_batch(shape_.types);
    const auto is_equal = [&](size_t i) {
      return compare_values(keys.columns[i], row, record.columns[order_[i]], 0) == 0;
    };
    if (std::ranges::all_of(std::views::iota(size_t{0}, order_.size()), is_equal)) return held;
  }
  return std::nullopt;
}

MemoryTable::LookedUp MemoryTable::look_up(const Probe& probe, std::span<const uint32_t> hashes,
                                           std::span<Finding> findings) {
  const Batch keys = project(probe.rows, order_);
  const auto times = keys.columns.back().as<int64_t>();
  FindingWriter writer(shape_, probe, findings);
  BorrowedRow record;
  Rows others;
  Position last_position = 0;
  for (uint32_t row = 0; row < keys.rows; ++row) {
    const Tombstone tombstone =
        tombstones_.may_have(times[row], hashes[row]) ? tombstones_.latest({&keys, row}) : Tombstone();
    const auto is_visible_in = [&](Slice* slice) {
      const auto held =
          slice != nullptr ? last_with_key(*slice, keys, row, hashes[row], record) : std::nullopt;
      if (!held) return false;
      const Position position = slice->position_of(*held);
      last_position = std::max(last_position, position);
      return tombstones_.view()->position_of_row(position) >= tombstone.position;
    };
    if (is_visible_in(slice_at(timestamp(times[row]))) || is_visible_in(&strays_)) {
      writer.note_held(row, record.as_batch(shape_.types), 0, tombstone.position);
      writer.note_tombstone(row, tombstone);
      if (probe.judges_versions() && tombstone.position == 0)
        others.push_back(row);  // The disk may have one.
      continue;
    }
    others.push_back(row);
    if (findings[row].verdict != Verdict::kUnknown) writer.note_tombstone(row, tombstone);
  }
  return {std::move(others), last_position};
}

void MemoryTable::hide(Position position, const Batch& hidden) {
  if (hidden.rows == 0) return;
  tombstones_.stage(position, hidden);
  const auto times = hidden.columns[order_.size() - 1].as<int64_t>();
  const Bytes hashes = identity_hashes(hidden, consecutive(order_.size()), order_.size() - 1);
  BorrowedRow record;
  for (size_t row = 0; row < hidden.rows; ++row) {
    for (Slice* slice : {slice_at(timestamp(times[row])), &strays_}) {
      if (slice == nullptr || !slice->knows_hidden() || slice->size() == 0) continue;
      if (slice->identity() == nullptr) {
        slice->forget_hidden();
      } else if (const auto held = last_with_key(*slice, hidden, row, hashes.as<uint32_t>()[row], record)) {
        invariant(slice->position_of(*held) < position, "a tombstone is later than the row that it hides");
        slice->hide(position, *held);
      }
    }
  }
}

void MemoryTable::add(Position position, const Batch& batch, Instant now) {
  if (batch.rows == 0) return;
  widen(types_of(batch));
  const auto times = batch.columns[shape_.time].as<int64_t>();
  const Rows rows = consecutive(batch.rows);
  std::vector<Route> routes = route(position, times, rows, {});
  std::erase_if(routes, [](const Route& route) { return route.rows.empty(); });
  for (const Route& route : routes) ensure_identity(*route.slice, route.rows.size());
  const Bytes hashes = identity_hashes(batch, shape_.key, shape_.time);
  for (Route& route : routes) {
    for (size_t number = route.slice->size(); uint32_t& row : route.rows) {
      route.slice->identity()->add(times[row], hashes.as<uint32_t>()[row], number++);
      row += waiting_.rows();
    }
    route.slice->announce(position, route.rows);
    touch(route, now);
  }
  Buffer frame;
  FrameWriter(batch).write(rows, frame);
  waiting_.add({frame.share(), {RowFrame(frame.view())}});
}

void MemoryTable::fill_slices() {
  if (waiting_.rows() == 0) return;
  const Batch rows = waiting_.take_all(shape_.types);
  strays_.fill(rows);
  for (const auto& slice : slices_) slice->fill(rows);
}

void MemoryTable::append(Position position, const Batch& batch, RowSpan rows, Instant now) {
  fill_slices();
  const auto times = batch.columns[shape_.time].as<int64_t>();
  for (const Route& route : route(position, times, rows, {})) {
    route.slice->append(position, batch, route.rows);
    touch(route, now);
  }
}

void MemoryTable::prefetch_slices() const {
  for (const auto& slice : slices_) prefetch(slice.get(), sizeof(Slice));
}

void MemoryTable::commit(Position position, const Commit& preceding) {
  prefetch_slices();
  const auto commit = [&](Slice& slice) {
    slice.commit(position, preceding);
    slice.pack();
  };
  tombstones_.commit(position);
  commit(strays_);
  for (const auto& slice : slices_) commit(*slice);
  // Rows that are committed can be packed as they are filled in.
  if (waiting_.rows() >= strays_.rows().chunk_rows() || waiting_.memory_bytes() >= kWaitingBytesMax ||
      waiting_.entries() >= kWaitingEntriesMax) {
    fill_slices();
  }
}

void MemoryTable::discard_staged() {
  fill_slices();
  tombstones_.discard_staged();
  strays_.discard_staged();
  for (const auto& slice : slices_) slice->discard_staged();
}

void MemoryTable::restore_strays(const Batch& batch) {
  strays_.append(0, batch, consecutive(batch.rows));
  strays_.commit(0, {});
  strays_.pack();
}

// A settled slice is due at once, so a trickle of late rows would have each flush followed by another.
void MemoryTable::release(TimeRange time, size_t rows, const Commit& flushed_at, bool is_settled) {
  fill_slices();
  const auto slice = std::ranges::lower_bound(slices_, time.begin, {}, begin_of);
  const size_t left = (*slice)->size() - rows;
  if (left == 0) {
    slices_.erase(slice);
  } else if (is_settled && left <= tuning_.slice_rows_min / 4) {
    strays_.absorb(**slice, rows);
    slices_.erase(slice);
  } else {
    (*slice)->retain({}, rows, flushed_at);
  }
  stray_counts_.clear();
}

void MemoryTable::release_strays(size_t rows, Rows carried) {
  if (carried.size() == rows) return;
  fill_slices();
  strays_.retain(std::move(carried), rows, {});
  stray_counts_.clear();
}

}  // namespace millrace::lsm
