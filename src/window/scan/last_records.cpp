#include "window/scan/last_records.h"

#include <ranges>

#include "lsm/rows/keys.h"

namespace millrace::window {
namespace {

using expr::GroupTable;

constexpr size_t kPrefetchDistance = 16;
// Fewer are not worth tidying.
constexpr size_t kSpareRows = 64;

BatchBuilder with_null_row(const PairColumns& columns, RowSpan places) {
  std::vector<Type> types;
  for (const uint32_t place : places) types.push_back(columns.types[place]);
  BatchBuilder rows(types);
  rows.append(Batch{.rows = 1});
  return rows;
}

GroupTable no_series(const PairColumns& columns) {
  return GroupTable({columns.types.begin(), columns.types.begin() + columns.series_size});
}

}  // namespace

LastRecords::LastRecords(PairColumns columns, Duration reach, Timestamp end)
    : columns_(std::move(columns)),
      places_(places_in(columns_.read, columns_.of_previous)),
      reach_(reach),
      known_{end, end},
      series_(no_series(columns_)),
      rows_(with_null_row(columns_, places_)) {}

LastRecords LastRecords::copy() const {
  LastRecords other(columns_, reach_, known_.end);
  other.known_ = known_;
  other.series_ = series_;
  other.last_ = last_;
  other.rows_.append(rows_.view(), 1, rows_.size());
  return other;
}

void LastRecords::read_as(PairColumns columns) {
  columns_ = std::move(columns);
  places_ = places_in(columns_.read, columns_.of_previous);
}

Rows LastRecords::number(const Batch& records) {
  Rows numbers;
  series_.assign(columns_.series_of(records), numbers);
  last_.resize(series_.size(), kNone);
  return numbers;
}

Rows LastRecords::find(const Batch& records) const {
  Rows numbers;
  series_.find(columns_.series_of(records), numbers);
  return numbers;
}

void LastRecords::take_in(const Batch& records, RowSpan numbers) {
  const Column kept = rows_[0].view();
  const std::span<const int64_t> kept_times = kept.as<int64_t>();
  const std::span<const int64_t> times = columns_.times_of(records);
  const auto first = static_cast<uint32_t>(rows_.size());
  Rows chosen;  // They become the rows from `first` on.
  for (uint32_t row = 0; row < records.rows; ++row) {
    if (numbers[row] == GroupTable::kNoGroup) continue;
    uint32_t& last = last_[numbers[row]];
    if (last >= first) {
      if (uint32_t& rival = chosen[last - first]; times[row] > times[rival]) rival = row;
    } else if (last == kNone || times[row] > kept_times[last]) {
      last = first + chosen.size();
      chosen.push_back(row);
    }
  }
  rows_.append(lsm::project(records, places_), chosen);
  if (rows_.size() > 2 * last_.size() + kSpareRows) drop_replaced();
}

Rows LastRecords::link(const Batch& records, RowSpan numbers) {
  const auto first = static_cast<uint32_t>(rows_.size());
  rows_.append(lsm::project(records, places_));
  const Column all = rows_[0].view();
  const std::span<const int64_t> times = all.as<int64_t>();
  Rows previous(records.rows);
  const auto follow_last = [&](uint32_t row) {
    previous[row] = std::exchange(last_[numbers[row]], first + row);
  };

  // A series' records mostly come in order. Those of the others are linked again.
  std::vector<bool> is_disordered;
  for (uint32_t row = 0; row < records.rows; ++row) {
    if (row + kPrefetchDistance < records.rows) __builtin_prefetch(&last_[numbers[row + kPrefetchDistance]]);
    follow_last(row);
    if (previous[row] < first || times[previous[row]] < times[first + row]) continue;
    is_disordered.resize(last_.size());
    is_disordered[numbers[row]] = true;
  }
  if (!is_disordered.empty()) {
    Rows again = rows_where(records.rows, [&](size_t row) { return is_disordered[numbers[row]]; });
    for (const uint32_t row : std::views::reverse(again)) last_[numbers[row]] = previous[row];
    const Batch own_times{{records.columns[columns_.series_size].take(again)}, again.size()};
    for (const uint32_t place : lsm::sorted_by(own_times, Rows{0})) follow_last(again[place]);
  }
  for (uint32_t row = 0; row < records.rows; ++row)
    previous[row] = times[previous[row]] >= times[first + row] - reach_.count() ? previous[row] : kNone;
  return previous;
}

Rows LastRecords::follow(const partition::ChangedRows& changed, std::span<const Type> table) {
  std::vector<std::pair<const partition::LoggedChanges*, bool>> steps;  // With whether it adds.
  steps.reserve(changed.removing.size() + changed.logged.size());
  for (const partition::LoggedChanges& entry : changed.removing) steps.emplace_back(&entry, false);
  for (const partition::LoggedChanges& entry : changed.logged) steps.emplace_back(&entry, true);
  std::ranges::sort(steps, {}, [](const auto& step) { return std::pair(step.first->count, step.second); });

  std::map<uint32_t, int64_t> lost;  // By series: the time of what was its last record.
  for (const auto& [entry, adds] : steps) {
    Batch records =
        lsm::project(adds ? entry->decode_rows(table) : entry->decode_removed(table), columns_.read);
    records = records.take(lsm::rows_within(columns_.times_of(records), {known_.end - reach_, known_.end}));
    Rows numbers = number(records);
    const std::span<const int64_t> times = columns_.times_of(records);
    for (uint32_t row = 0; row < records.rows; ++row) {
      const uint32_t series = numbers[row];
      if (!adds) {
        if (!has_record(series) || rows_[0].borrow().as<int64_t>()[last_[series]] != times[row]) continue;
        last_[series] = kNone;
        lost[series] = times[row];
      } else if (!has_record(series)) {
        // It counts only if no unknown record can be later.
        const auto former = lost.find(series);
        if (times[row] < (former != lost.end() ? former->second : micros(known_.begin)))
          numbers[row] = GroupTable::kNoGroup;
      }
    }
    if (adds) take_in(records, numbers);
  }
  Rows lacking;
  std::ranges::copy_if(std::views::keys(lost), std::back_inserter(lacking),
                       [this](uint32_t series) { return !has_record(series); });
  return lacking;
}

void LastRecords::drop_replaced() {
  Rows kept;
  kept.reserve(last_.size());
  for (uint32_t& last : last_) {
    if (last == kNone) continue;
    kept.push_back(last);
    last = kept.size();
  }
  const Batch all = rows_.view();
  rows_ = with_null_row(columns_, places_);
  rows_.reserve(kept.size() + kept.size() / 2 + 1);
  rows_.append(all, kept);
}

void LastRecords::tidy() {
  if (rows_.size() <= rows_when_tidied_ + rows_when_tidied_ / 2 + kSpareRows) return;
  drop_replaced();
  rows_when_tidied_ = rows_.size();
  const Column all = rows_[0].view();
  const Timestamp needed_from = std::max(known_.end - reach_, kBeginningOfTime);
  const Rows alive = rows_where(last_.size(), [&, times = all.as<int64_t>()](size_t series) {
    return has_record(series) && times[last_[series]] >= micros(needed_from);
  });
  if (alive.size() > last_.size() / 4 * 3) return;
  const Batch kept = series(alive);
  series_ = no_series(columns_);
  Rows numbers;
  series_.assign(kept, numbers);
  Rows last(series_.size(), kNone);
  for (size_t i = 0; i < alive.size(); ++i) last[numbers[i]] = last_[alive[i]];
  last_ = std::move(last);
  known_.begin = std::max(known_.begin, needed_from);
  drop_replaced();
  rows_when_tidied_ = rows_.size();
}

size_t LastRecords::memory_bytes() const {
  return series_.memory_bytes() + last_.capacity() * sizeof(uint32_t) + rows_.memory_bytes();
}

LastRecordCache::Lineage LastRecordCache::lineage_of(const partition::Snapshot& view) {
  return {view.header.doubted_in, view.last_loss, view.header.last_loss, view.header.restored_at};
}

std::optional<LastRecordCache::Found> LastRecordCache::find(const Kind& kind, const partition::Snapshot& view,
                                                            Timestamp begin, bool takes) {
  const std::set<partition::TableId> no_dimensions;
  const std::scoped_lock lock(mutex_);
  auto best = entries_.end();
  partition::ChangedRows changed;
  for (auto [entry, end] = entries_.equal_range(kind); entry != end; ++entry) {
    const Timestamp through = entry->second.records.known().end;
    if (through > begin || through < begin - kind.reach || entry->second.lineage != lineage_of(view) ||
        (best != entries_.end() && through < best->second.records.known().end))
      continue;
    std::optional<partition::ChangedRows> since =
        view.change_log.after(entry->second.change_count, {through - kind.reach, through}, &no_dimensions);
    if (!since || !since->marked.empty()) continue;
    best = entry;
    changed = std::move(*since);
  }
  if (best == entries_.end()) return std::nullopt;
  if (!takes) return Found{best->second.records.copy(), std::move(changed)};
  bytes_ -= best->second.bytes;
  return Found{std::move(entries_.extract(best).mapped().records), std::move(changed)};
}

void LastRecordCache::put(const Kind& kind, const partition::Snapshot& view, LastRecords records) {
  invariant(records.known().end <= view.header.seal, "cached records are of sealed time");
  const size_t bytes = records.memory_bytes();
  const std::scoped_lock lock(mutex_);
  entries_.emplace(kind, Entry{std::move(records), lineage_of(view), view.header.change_count, bytes});
  bytes_ += bytes;
}

void LastRecordCache::age(int periods_max) {
  const std::scoped_lock lock(mutex_);
  for (auto& [kind, entry] : entries_) ++entry.periods;
  std::erase_if(entries_, [&](const auto& entry) {
    if (entry.second.periods <= periods_max) return false;
    bytes_ -= entry.second.bytes;
    return true;
  });
}

void LastRecordCache::drop_oldest() {
  const std::scoped_lock lock(mutex_);
  const auto oldest =
      std::ranges::max_element(entries_, {}, [](const auto& entry) { return entry.second.periods; });
  if (oldest == entries_.end()) return;
  bytes_ -= oldest->second.bytes;
  entries_.erase(oldest);
}

}  // namespace millrace::window
