#include "window/source/local_panes.h"

#include <xxhash.h>

#include <numeric>

#include "lsm/hidden_rows.h"

namespace millrace::window {
namespace {

// Panes are narrow only this near the seal or the feeds, or a load of old records would make a great many.
constexpr Duration kFineSpan = 20min;
// Mergers that have heard of different watermarks end their seals about this close together.
constexpr Duration kFineSealSpan = 1min;
constexpr size_t kLargeCells = 500'000;
// A snapshot holds on to memory, so one is kept only for this many refreshes after a change.
constexpr int kWaryRefreshes = 12;
constexpr size_t kPartOverheadBytes = 128;

size_t bytes_of(const SplitPane& pane) {
  size_t bytes = 0;
  for (const PackedPane& shard : pane) bytes += kPartOverheadBytes + shard.cells.size();
  return bytes;
}

// How far the seal may have come by the end of the next scan, going by where it was at the last two.
Timestamp sealed_soon(Timestamp before, Timestamp now) {
  if (now == kBeginningOfTime) return now;
  const Duration gained = before == kBeginningOfTime ? 0us : std::min(now - before, kFineSpan);
  return now + std::max(2 * gained, kLivePaneMax);
}

// The first time in `range`, or its end, that passes a test which all later times pass too.
template <class Test>
Timestamp first_passing(TimeRange range, Test test) {
  while (range.begin < range.end) {
    const Timestamp middle = timestamp(std::midpoint(micros(range.begin), micros(range.end)));
    if (test(middle)) {
      range.end = middle;
    } else {
      range.begin = middle + 1us;
    }
  }
  return range.end;
}

}  // namespace

LocalPanes::LocalPanes(SharedPaneSet set, SharedCompiledPaneSet compiled_set, uint32_t shard_count,
                       std::span<const partition::PartitionId> partitions, Timestamp begin, uint64_t series)
    : set_(std::move(set)),
      compiled_set_(std::move(compiled_set)),
      shard_count_(shard_count),
      partitions_(partitions.begin(), partitions.end()),
      begin_(begin),
      sealed_through_(begin),
      known_until_(begin),
      series_(series) {
  for (const partition::PartitionId id : partitions) positions_[id] = 0;
}

std::optional<Timestamp> LocalPanes::part_across(Timestamp time) const {
  for (const Part& part : parts_) {
    if (part.range().begin < time && time < part.range().end) return part.range().begin;
  }
  return {};
}

bool LocalPanes::is_cut_at(Timestamp time) const {
  return !part_across(time) && (!filler_ || time <= sealed_through_ || filler_->cuts()(time).begin == time);
}

bool LocalPanes::can_serve(TimeRange range) const {
  const auto can_cut_at = [&](Timestamp time) { return time >= sealed_through_ || !part_across(time); };
  return begin_ <= range.begin && can_cut_at(range.begin) && can_cut_at(range.end);
}

bool LocalPanes::can_keep_open_before(Timestamp time) const {
  return knows_all() && sealed_through_ < time && time <= sealed_through_ + kFineSealSpan &&
         (floor_to(time, kLivePaneMax) == time || set_->between_edges(time).begin == time) && is_cut_at(time);
}

bool LocalPanes::is_ahead_of(std::span<const partition::Snapshot> views) const {
  return std::ranges::any_of(positions_, [&](const auto& reached) {
    return reached.second > view_of(views, reached.first).position;
  });
}

bool LocalPanes::has_parts_of(std::span<const partition::Snapshot> views) const {
  return knows_all() && !filler_ && std::ranges::all_of(positions_, [&](const auto& reached) {
           return reached.second >= view_of(views, reached.first).position;
         });
}

Positions LocalPanes::dimension_changes_in(std::span<const partition::Snapshot> views) const {
  Positions last;
  if (set_->dimensions.empty()) return last;
  for (const partition::PartitionId id : partitions_) last[id] = view_of(views, id).last_dimension_change({});
  return last;
}

// Earlier corrections are left out, since no window that has any of these panes can count them.
uint64_t LocalPanes::corrections_in(std::span<const partition::Snapshot> views) const {
  uint64_t digest = 0;
  std::optional<TimeRange> times;
  for (const partition::PartitionId id : partitions_) {
    const partition::Snapshot& view = view_of(views, id);
    const auto last_within = [&](TimeRange some) {
      return std::max(view.records.last_tombstone(some),
                      set_->dimensions.empty() ? 0 : view.last_dimension_change(some));
    };
    if (last_within({}) == 0) continue;
    if (!times) times = TimeRange{.begin = begin_ == kBeginningOfTime ? begin_ : set_->needed_from(begin_)};
    if (const uint64_t last = last_within(*times); last > 0)
      digest += XXH3_64bits_withSeed(&last, sizeof last, id);
  }
  return digest;
}

bool LocalPanes::joins_as(std::span<const partition::Snapshot> views, TimeRange range) const {
  const Positions last = dimension_changes_in(views);
  return (range.end <= sealed_through_ || last == dimension_changes_) &&
         std::ranges::all_of(seals_, [&](const SealedAt& seal) {
           return !seal.range.overlaps(range) || std::ranges::includes(last, seal.dimension_changes);
         });
}

bool LocalPanes::keeps_changing(std::span<const partition::Snapshot> views) const {
  return has_replaced_ && !is_empty(outdated_within({sealed_through_, known_until_}, views));
}

// Where new records cannot be told from old ones any more, or old ones have changed.
TimeRange LocalPanes::outdated_within(TimeRange range, std::span<const partition::Snapshot> views) const {
  return failing_within(range, views,
                        [this](const partition::Snapshot& view, uint64_t position, TimeRange time) {
                          return has_only_gained(view, position, time, !set_->dimensions.empty());
                        });
}

// Where some partition fails the test, widened to times that no pane crosses.
TimeRange LocalPanes::failing_within(TimeRange range, std::span<const partition::Snapshot> views,
                                     const Test& test) const {
  const auto passes = [&](TimeRange time) {
    return std::ranges::all_of(positions_, [&](const auto& reached) {
      const auto [id, position] = reached;
      const partition::Snapshot& view = view_of(views, id);
      return position == 0 || position >= view.position || test(view, position, time);
    });
  };
  if (is_empty(range) || passes(range)) return {range.end, range.end};
  const Timestamp first =
      first_passing(range, [&](Timestamp time) { return !passes({range.begin, time + 1us}); });
  const Timestamp end = first_passing(range, [&](Timestamp time) { return passes({time, range.end}); });
  const auto pane_at = [&](Timestamp time) {
    const Timestamp start = floor_to(time, kLivePaneMax);
    const TimeRange wide = intersection(set_->between_edges(time), range);
    const TimeRange narrow = intersection(wide, {start, start + kLivePaneMax});
    return is_cut_at(narrow.begin) && is_cut_at(narrow.end) ? narrow : wide;
  };
  return {first > range.begin ? pane_at(first).begin : range.begin,
          end < range.end ? pane_at(end - 1us).end : range.end};
}

void LocalPanes::plan_pass(Update& update, TimeRange range, bool is_whole,
                           const std::vector<TimeRange>& fine) const {
  if (is_empty(range)) return;
  Pass& pass = update.passes.emplace_back(compiled_set_, range, positions_, cuts_for(*set_, range, fine),
                                          shard_count_);
  for (auto& [id, position] : pass.after) position = is_whole ? 0 : position;
}

void LocalPanes::plan_known(Update& update, TimeRange range, std::span<const partition::Snapshot> views,
                            const std::vector<TimeRange>& fine) const {
  const TimeRange outdated = outdated_within(range, views);
  const TimeRange flushed =
      is_empty(outdated)
          ? outdated
          : failing_within(range, views,
                           [](const partition::Snapshot& view, uint64_t position, TimeRange time) {
                             return lsm::is_in_memory_after(view.records, position, time);
                           });
  update.finds_changes = flushed != outdated;
  const bool mends = update.finds_changes && contents_;
  update.read_again = mends ? flushed : outdated;
  update.replaced = outdated;
  const auto plan_new_records = [&](TimeRange some) {
    plan_pass(update, some, false, fine);
    const TimeRange changed = intersection(some, outdated);
    if (is_empty(changed)) return;
    update.replaced = hull(update.replaced, some);
    Mending& mending = update.mendings[update.passes.size() - 1] = {nullptr, set_, contents_, {}, changed};
    for (const Part& part : parts_) {
      if (some.contains(part.range().begin)) mending.panes.push_back(part.pane);
    }
  };
  plan_new_records({range.begin, update.read_again.begin});
  plan_pass(update, update.read_again, true, fine);
  plan_new_records({update.read_again.end, range.end});
}

std::vector<Mending> LocalPanes::Update::take_mendings() {
  std::vector<Mending> all;
  for (auto& [pass, mending] : std::exchange(mendings, {})) {
    mending.pass = &passes[pass];
    std::ranges::copy_if(emptied, std::back_inserter(mending.panes), [&](const SplitPane& pane) {
      return mending.pass->range.contains(pane[0].range.begin);
    });
    all.push_back(std::move(mending));
  }
  return all;
}

bool LocalPanes::can_overtake(TimeRange range) const {
  return range.begin <= sealed_through_ && range.end <= emptied_through_ && is_cut_at(range.end);
}

// The positions stay, so that sets which are sealed at different times can still share their next scan.
LocalPanes::Update LocalPanes::plan_seal(TimeRange range, std::span<const partition::Snapshot> views,
                                         Priority priority) {
  invariant(range.begin <= sealed_through_ && sealed_through_ < range.end, "a seal goes on from the last");
  if (!is_cut_at(range.end)) forget_open();
  Update update{.is_seal = true,
                .filler = range.end > emptied_through_ ? filler_ : nullptr,
                .emptied_through = range.end,
                .sealed_through = range.end,
                .known_until = std::max(known_until_, range.end),
                .positions = positions_,
                .dimension_changes = dimension_changes_in(views),
                .corrections = corrections_in(views)};
  for (const partition::PartitionId id : partitions_) update.read_at[id] = position_of(view_of(views, id));
  std::vector<TimeRange> fine;
  if (priority != Priority::kScan) fine.push_back({range.end - kFineSealSpan, range.end + kLivePaneMax});
  plan_known(update, {sealed_through_, std::min(known_until_, range.end)}, views, fine);
  plan_pass(update, {known_until_, range.end}, true, fine);
  return update;
}

LocalPanes::Update LocalPanes::plan_refresh(Refresh kind, std::span<const partition::Snapshot> views,
                                            Timestamp event_time) {
  Update update{.emptied_through = kEndOfTime,
                .sealed_through = sealed_through_,
                .known_until = kind == Refresh::kAnswer ? kEndOfTime : known_until_,
                .dimension_changes = dimension_changes_in(views),
                .corrections = corrections_in(views)};
  for (const partition::PartitionId id : partitions_) {
    update.positions[id] = view_of(views, id).position;
    if (!set_->dimensions.empty()) update.read_at[id] = position_of(view_of(views, id));
  }
  const std::vector<TimeRange> fine = {{sealed_through_, sealed_through_ + kFineSpan},
                                       {event_time - kFineSpan, event_time + kFineSpan}};
  plan_known(update, {sealed_through_, known_until_}, views, fine);
  plan_pass(update, {known_until_, update.known_until}, true, fine);
  if (update.finds_changes || refreshes_to_keep_contents_ > 0) {
    std::map<partition::PartitionId, Contents> contents;
    for (const partition::PartitionId id : partitions_)
      contents.emplace(id, Contents::of(view_of(views, id)));
    update.contents = std::make_shared<const decltype(contents)>(std::move(contents));
  }

  const Timestamp seal = view_of(views, partitions_.front()).header.seal;
  const Timestamp seal_before = std::exchange(seal_at_last_scan_, seal);
  update.only_adds = knows_all() && is_empty(update.replaced);
  if (update.only_adds) {
    Pass& pass = update.passes.at(0);
    if (!filler_) {
      filler_ = std::make_shared<Filler>(compiled_set_, pass.range, pass.cuts);
      emptied_through_ = kEndOfTime;
    }
    filler_->pass_over_through(sealed_through_);
    pass.filler = filler_;
    if (kind == Refresh::kFill) update.emptied_through = sealed_soon(seal_before, seal);
  }
  update.filler = filler_;
  return update;
}

bool LocalPanes::finish(Update update) {
  if (std::ranges::any_of(update.passes, &Pass::is_too_much)) {
    forget_open();
    return false;
  }
  if (update.only_adds && !knows_all()) return true;  // A seal that overtook it has failed.
  std::erase_if(update.emptied, [&](const SplitPane& pane) { return pane[0].range.begin < sealed_through_; });
  const uint64_t parts_before = parts_made_;
  add_parts(std::move(update.emptied));
  if (!update.is_seal) {
    has_replaced_ = !is_empty(update.replaced);
    contents_ = std::move(update.contents);
    // A fill between two shards' pulls adds no part, unless it finds a change.
    if (update.emptied_through == kEndOfTime || dimension_changes_ != update.dimension_changes)
      refreshed_at_ = update.read_at;
    dimension_changes_ = update.dimension_changes;
    corrections_ = update.corrections;
    refreshes_to_keep_contents_ = std::max(refreshes_to_keep_contents_ - 1, 0);
  }
  if (update.finds_changes) refreshes_to_keep_contents_ = kWaryRefreshes;
  if (!is_empty(update.replaced)) {
    // Only the sealed parts then have the latest corrections, so they agree with neither state.
    if (update.is_seal) corrections_ += update.corrections;
    erase_parts(update.replaced);
    ++series_;
  }
  for (Pass& pass : update.passes) add_parts(std::move(pass.panes));

  if (update.emptied_through == kEndOfTime && update.filler) {
    filler_ = nullptr;
    size_t cells = 0;
    for (const Part& part : parts_) {
      for (const PackedPane& shard : part.pane) cells += part.number > parts_before ? shard.cell_count : 0;
    }
    is_large_ = cells > kLargeCells;
  }
  if (update.filler) {
    filler_bytes_ = filler_ ? filler_->memory_bytes() : 0;
    emptied_through_ = update.emptied_through;
  }
  if (update.sealed_through > sealed_through_) {
    if (seals_.empty() || seals_.back().positions != update.read_at ||
        seals_.back().dimension_changes != update.dimension_changes ||
        seals_.back().range.end != sealed_through_)
      seals_.push_back({{.begin = sealed_through_}, std::move(update.read_at), update.dimension_changes});
    seals_.back().range.end = update.sealed_through;
  }
  sealed_through_ = std::max(sealed_through_, update.sealed_through);
  known_until_ = update.known_until;
  positions_ = std::move(update.positions);
  return true;
}

PanesFound LocalPanes::answer(const PanesWanted& wanted, uint32_t shard) const {
  invariant(begin_ <= wanted.range.begin && (wanted.range.end <= sealed_through_ || knows_all()),
            "an answer has all the panes of its range");
  const auto receipt = std::ranges::find(wanted.receipts, series_, &Receipt::series);
  const bool is_honoured = receipt != wanted.receipts.end();
  PanesFound found{.receipts_honoured = is_honoured ? 1U : 0U};
  for (const Part& part : parts_) {
    if (wanted.range.contains(part.range().begin) && (!is_honoured || part.number > receipt->parts))
      found.panes.push_back(part.pane[shard]);
  }
  if (wanted.range.end == kEndOfTime)
    found.receipts.push_back({partitions_.front(), series_, parts_made_, {}, corrections_});
  return found;
}

std::vector<SealedAt> LocalPanes::sealed_within(TimeRange range) const {
  std::vector<SealedAt> some;
  for (const SealedAt& seal : seals_) {
    if (seal.range.overlaps(range)) some.push_back({intersection(seal.range, range), seal.positions});
  }
  return some;
}

bool LocalPanes::can_unite_with(const LocalPanes& other) const {
  return knows_all() && other.knows_all() && !filler_ && !other.filler_ &&
         sealed_through_ == other.sealed_through_;
}

void LocalPanes::unite_with(const LocalPanes& other, uint64_t series) {
  invariant(can_unite_with(other), "united panes have all their records in parts");
  for (const auto& reached : other.positions_) {
    invariant(positions_.insert(reached).second, "united panes have each partition once");
    partitions_.insert(std::ranges::upper_bound(partitions_, reached.first), reached.first);
  }
  for (const Part& part : other.parts_) add_parts({part.pane});
  seals_.insert(seals_.end(), other.seals_.begin(), other.seals_.end());
  dimension_changes_.insert(other.dimension_changes_.begin(), other.dimension_changes_.end());
  refreshed_at_.insert(other.refreshed_at_.begin(), other.refreshed_at_.end());
  corrections_ += other.corrections_;
  begin_ = std::max(begin_, other.begin_);
  series_ = series;
  forget_snapshots();
}

void LocalPanes::add_parts(std::vector<SplitPane> panes) {
  for (SplitPane& pane : panes) {
    parts_bytes_ += bytes_of(pane);
    parts_.push_back({++parts_made_, std::move(pane)});
  }
}

void LocalPanes::erase_parts(TimeRange range) {
  std::erase_if(parts_, [&](const Part& part) {
    if (!range.contains(part.range().begin)) return false;
    parts_bytes_ -= bytes_of(part.pane);
    return true;
  });
}

void LocalPanes::forget_before(Timestamp time) {
  if (time <= begin_) return;
  if (time > sealed_through_ && !is_cut_at(time)) forget_open();
  erase_parts({.end = time});
  std::erase_if(seals_, [&](const SealedAt& seal) { return seal.range.end <= time; });
  begin_ = time;
  sealed_through_ = std::max(sealed_through_, time);
  known_until_ = std::max(known_until_, time);
}

void LocalPanes::forget_from(Timestamp time) {
  // The filler may have records of any pane.
  if (filler_) time = sealed_through_;
  filler_ = nullptr;
  filler_bytes_ = 0;
  erase_parts({.begin = time});
  known_until_ = time;
  ++series_;
}

void LocalPanes::shrink() {
  std::vector<Timestamp> starts;
  for (const Part& part : parts_) {
    if (part.range().begin >= sealed_through_) starts.push_back(part.range().begin);
  }
  std::ranges::sort(starts);
  Timestamp middle = starts.empty() ? sealed_through_ : starts[starts.size() / 2];
  while (const std::optional<Timestamp> start = part_across(middle)) middle = *start;
  forget_from(middle);
}

}  // namespace millrace::window
