#include "lsm/memory_table.h"

#include "lsm/keys.h"

namespace millrace::lsm {
namespace {

constexpr size_t kCountedPeriodsMax = 4096;

Timestamp begin_of(const std::unique_ptr<Slice>& slice) { return slice->time().begin; }

}  // namespace

MemoryTable::MemoryTable(Shape shape, const Tuning& tuning)
    : shape_(std::move(shape)), tuning_(tuning), strays_({}, shape_.types) {}

void MemoryTable::widen(std::span<const Type> types) {
  for (size_t i = shape_.types.size(); i < types.size(); ++i) {
    shape_.types.push_back(types[i]);
    strays_.add_column(types[i]);
    for (const auto& slice : slices_) slice->add_column(types[i]);
  }
}

size_t MemoryTable::memory_bytes() const {
  size_t bytes = strays_.memory_bytes();
  for (const auto& slice : slices_) bytes += slice->memory_bytes();
  return bytes;
}

size_t MemoryTable::committed_rows() const {
  size_t rows = strays_.committed();
  for (const auto& slice : slices_) rows += slice->committed();
  return rows;
}

std::vector<SliceView> MemoryTable::views() const {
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
std::vector<MemoryTable::Route> MemoryTable::split(std::span<const int64_t> times, RowSpan rows) {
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
  // The period after a busy one will be busy too. Asking for a few rows keeps wrong clocks from opening it.
  const size_t follower_rows_min = tuning_.slice_rows_min / 512 + 1;
  for (const uint32_t row : rows) {
    const Timestamp time = timestamp(times[row]);
    if (!verdicts.empty() && verdicts[row] != Verdict::kInserted) continue;
    if (stray_counts_.size() == kCountedPeriodsMax) stray_counts_.clear();
    const Timestamp period = floor_to(time, kSliceWidth);
    const size_t count = ++stray_counts_[micros(period)];
    const Slice* before = count % follower_rows_min == 0 ? slice_at(period - kSliceWidth) : nullptr;
    if (count % tuning_.slice_rows_min == 0 ||
        (before != nullptr && before->size() >= tuning_.slice_rows_min)) {
      ripe_.push_back(period);
    }
  }
}

bool MemoryTable::open_ripe_slices() {
  for (const Timestamp period : ripe_) {
    if (slice_at(period) != nullptr) continue;
    if (const Slice* before = slice_at(period - kSliceWidth))
      expected_rows_ = before->size() + before->size() / 8;
    slices_.insert(std::ranges::upper_bound(slices_, period, {}, begin_of),
                   std::make_unique<Slice>(TimeRange{period, period + kSliceWidth}, shape_.types));
  }
  return !std::exchange(ripe_, {}).empty();
}

std::vector<MemoryTable::Route> MemoryTable::route(Position position, const Batch& batch, RowSpan rows,
                                                   std::span<const Verdict> verdicts) {
  const auto times = batch.columns[shape_.time].as<int64_t>();
  std::vector<Route> routes = split(times, rows);
  count_strays(times, routes.front().rows, verdicts);
  // A slice must get all of its period's rows at its first position, so none of them may be a stray already.
  if (position > strays_.last_position() && open_ripe_slices()) return split(times, rows);
  return routes;
}

// Decides the rows of one batch. Rows with one key have one time and so one route, where they are in order.
class MemoryTable::Admission {
 public:
  Admission(MemoryTable& table, const Batch& batch, std::span<Verdict> verdicts)
      : table_(table),
        key_(table.shape_.key),
        batch_(batch),
        hashes_(hash_rows(batch, key_)),
        verdicts_(verdicts) {}

  void prepare(const Route& route) {
    IdentitySet& set = route.slice->identity(key_, route.rows.size(), table_.expected_rows(*route.slice));
    for (size_t i = 0; i < std::min(kPrefetchRows, route.rows.size()); ++i)
      set.prefetch(tag_of(route.rows[i]));
  }

  // Leaves only the new rows in the route.
  void decide(Route& route) {
    IdentitySet& set = route.slice->identity(key_, 0, 0);
    Held held{*route.slice, route.rows};
    const TagFilter* filter = route.slice == &table_.strays_ ? nullptr : &stray_filter(*route.slice);
    const size_t size = route.slice->size();
    const std::span<uint32_t> rows = route.rows;
    size_t inserted = 0;
    for (size_t i = 0; i < rows.size(); ++i) {
      if (i + kPrefetchRows < rows.size()) set.prefetch(tag_of(rows[i + kPrefetchRows]));
      const uint32_t row = rows[i];
      const IdentitySet::Tag tag = tag_of(row);
      IdentitySet::Slot& slot = set.probe(tag, [&](uint32_t other) { return judge(row, held, other); });
      if (slot.taken() || (filter != nullptr && filter->may_hold(tag) && judge_by_strays(row))) continue;
      if (verdicts_[row] != Verdict::kInserted) continue;
      slot = {tag, static_cast<uint32_t>(size + inserted)};
      rows[inserted++] = row;
    }
    route.rows.resize(inserted);
    route.slice->note_entered(inserted);
  }

 private:
  static constexpr size_t kPrefetchRows = 32;

  // A slice's rows, followed by those of this batch that are about to join them.
  struct Held {
    const Slice& slice;
    RowSpan joining;
    std::optional<Batch> rows;
  };

  IdentitySet::Tag tag_of(uint32_t row) const { return IdentitySet::tag_of(hashes_[row]); }

  // If `row` has the key of the held row `other`, gives it its verdict.
  [[gnu::noinline]] bool judge(uint32_t row, Held& held, size_t other) {
    const bool stored = other < held.slice.size();
    if (stored && !held.rows) held.rows = held.slice.all_rows();
    const Batch& rows = stored ? *held.rows : batch_;
    if (!stored) other = held.joining[other - held.slice.size()];
    for (const Column& column : rows.columns) {
      __builtin_prefetch(column.values.data() + other * column.type.width());
      if (!column.nulls.empty()) __builtin_prefetch(column.nulls.data() + other);
    }
    for (const uint32_t column : key_) {
      if (compare_values(batch_.columns[column], row, rows.columns[column], other) != 0) return false;
    }
    verdicts_[row] = compare_records(batch_, row, rows, other);
    return true;
  }

  [[gnu::noinline]] bool judge_by_strays(uint32_t row) {
    Held held{table_.strays_};
    return table_.strays_.identity(key_, 0, 0)
        .probe(tag_of(row), [&](uint32_t other) { return judge(row, held, other); })
        .taken();
  }

  // No stray joins a period that has a slice, so this is worked out once.
  const TagFilter& stray_filter(Slice& slice) const {
    if (slice.stray_filter) return *slice.stray_filter;
    const Batch strays = table_.strays_.all_rows();
    TagFilter& filter = slice.stray_filter.emplace();
    for (const uint64_t hash :
         hash_rows(strays.take(rows_within(strays.columns[table_.shape_.time], slice.time())), key_)) {
      filter.add(IdentitySet::tag_of(hash));
    }
    return filter;
  }

  MemoryTable& table_;
  std::span<const uint32_t> key_;
  const Batch& batch_;

  std::vector<uint64_t> hashes_;

  std::span<Verdict> verdicts_;
};

void MemoryTable::admit(Position position, const Batch& batch, std::span<Verdict> verdicts, Instant now) {
  invariant(!shape_.key.empty(), "only records with a key are admitted");
  std::vector<Route> routes = route(position, batch, consecutive(batch.rows), verdicts);
  std::erase_if(routes, [](const Route& route) { return route.rows.empty(); });
  // The strays come last, since the other routes search them.
  std::ranges::reverse(routes);
  Admission admission(*this, batch, verdicts);
  for (const Route& route : routes) admission.prepare(route);
  Rows inserted;
  inserted.reserve(batch.rows);
  for (Route& route : routes) {
    admission.decide(route);
    inserted.insert(inserted.end(), route.rows.begin(), route.rows.end());
  }

  // Gathered once, while in cache, so that each slice gets one range.
  const Batch& grouped = admitted_.emplace_back(position, batch.take(inserted)).second;
  size_t done = 0;
  for (const Route& route : routes) {
    if (route.rows.empty()) continue;
    route.slice->append(position, grouped, consecutive(route.rows.size(), done), expected_rows(*route.slice));
    route.slice->touched = now;
    done += route.rows.size();
  }
}

void MemoryTable::append(Position position, const Batch& batch, RowSpan rows, Instant now) {
  for (const Route& route : route(position, batch, rows, {})) {
    route.slice->append(position, batch, route.rows, expected_rows(*route.slice));
    route.slice->touched = now;
  }
}

Batch MemoryTable::take_staged(Position position) {
  std::vector<Batch> pieces;
  for (auto& [at, rows] : admitted_) {
    if (at == position) pieces.push_back(std::exchange(rows, {}));
  }
  if (pieces.size() == 1) return std::move(pieces.front());
  BatchBuilder all(shape_.types);
  for (const Batch& piece : pieces) all.append(piece);
  return all.view();
}

void MemoryTable::commit(Position position, const Commit& preceding) {
  std::erase_if(admitted_, [position](const auto& piece) { return piece.first <= position; });
  strays_.commit(position, preceding);
  for (const auto& slice : slices_) slice->commit(position, preceding);
}

void MemoryTable::discard_staged() {
  admitted_.clear();
  strays_.discard_staged();
  for (const auto& slice : slices_) slice->discard_staged();
}

void MemoryTable::restore_strays(const Batch& batch) {
  strays_.append(0, batch, consecutive(batch.rows), 0);
  strays_.commit(0, {});
}

void MemoryTable::release(TimeRange time, size_t rows, const Commit& flushed_at) {
  const auto slice = std::ranges::lower_bound(slices_, time.begin, {}, begin_of);
  if ((*slice)->size() == rows) {
    slices_.erase(slice);
  } else {
    (*slice)->retain({}, rows, shape_.types, flushed_at);
  }
  stray_counts_.clear();
}

void MemoryTable::release_strays(size_t rows, Rows carried) {
  if (carried.size() == rows) return;
  strays_.retain(std::move(carried), rows, shape_.types, {});
  stray_counts_.clear();
}

}  // namespace millrace::lsm
