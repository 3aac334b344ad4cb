#include "window/source/changes_since.h"

namespace millrace::window {
namespace {

using partition::ChangedRows, partition::LoggedChanges, partition::Snapshot;

// The seal never goes back, so a record's changes while it was open come before those behind the seal. The
// two logs number their entries differently.
constexpr uint64_t kFirstSealedChange = uint64_t{1} << 61;

// Adding them one by one in any other order would take quadratic time, and there may be tens of thousands.
TimeRanges united(std::vector<TimeRange> ranges) {
  std::ranges::sort(ranges, {}, &TimeRange::begin);
  TimeRanges all;
  for (const TimeRange range : ranges) all.add(range);
  return all;
}

TimeRanges times_of(const LoggedRows& rows) {
  std::vector<TimeRange> extents;
  extents.reserve(rows.entries.size());
  for (const LoggedChanges& entry : rows.entries) extents.push_back(entry.extent);
  return united(std::move(extents));
}

// Gives each of them the former states of small dimensions. Equal ones stay equal.
class AsFormerly {
 public:
  explicit AsFormerly(const ChangedRows& changed) : former_(changed.former) {}

  partition::Dimensions operator()(const partition::Dimensions& dimensions) {
    const auto [known, is_new] = known_.try_emplace(dimensions, dimensions);
    if (is_new) {
      for (const auto& [id, state] : former_) known->second = known->second.with(id, state);
    }
    return known->second;
  }

 private:
  std::map<partition::TableId, partition::DimensionPtr> former_;
  std::map<partition::Dimensions, partition::Dimensions> known_;
};

}  // namespace

Timestamp Standing::first_difference(const Standing& other, Timestamp from) const {
  while (from < kEndOfTime && is_sealed == other.is_sealed) {
    const auto own = std::ranges::upper_bound(pieces, from, {}, &Piece::end);
    const auto theirs = std::ranges::upper_bound(other.pieces, from, {}, &Piece::end);
    if (own->cut != theirs->cut) break;
    from = std::min(own->end, theirs->end);
  }
  return from;
}

Standing Standing::of_sealed(const ChangePositions& positions, std::span<const Snapshot> views) {
  Cut cut;
  for (const Snapshot& view : views) {
    const auto known = positions.find(view.partition);
    cut[view.partition].changes = known == positions.end() ? ChangePosition() : known->second;
  }
  return {{{kEndOfTime, std::move(cut)}}, true};
}

Standing Standing::of_open(std::span<const OpenPanes> held, std::span<const Snapshot> views) {
  Standing standing;
  for (const OpenPanes& panes : held) {
    Piece& piece = standing.pieces.emplace_back(&panes == &held.back() ? kEndOfTime : panes.range.end);
    for (const Snapshot& view : views) {
      if (const auto known = panes.cut.find(view.partition); known != panes.cut.end())
        piece.cut.insert(*known);
    }
  }
  return standing;
}

ChangesSince::ChangesSince(const partition::TableDef& table, const Standing& standing,
                           std::span<const Snapshot> views, const std::set<partition::TableId>& joined,
                           Duration reach)
    : reach(reach) {
  LoggedRows came{.types = types_of(table.schema), .dimensions = joined};
  LoggedRows went = came;
  LoggedRows before = came;
  LoggedRows after = came;
  std::vector<TimeRange> marks;
  // Leaves in `changed` only the other marks.
  const auto take_rejoins = [&](const Snapshot& view, ChangedRows& changed) {
    AsFormerly as_formerly(changed);
    for (LoggedChanges& entry : changed.removing)
      entry.removed_dimensions = as_formerly(entry.removed_dimensions);
    TimeRanges times = united(std::exchange(changed.marked, changed.marked_otherwise));
    times.remove(united(changed.marked));
    for (const TimeRange time : times.list) {
      before.stored.push_back({view.records, time, as_formerly(view.dimensions)});
      after.stored.push_back({view.records, time, view.dimensions});
    }
    rejoined.add(times);
  };
  const auto add = [&](ChangedRows changed, TimeRange time, uint64_t first_count) {
    const auto keep = [&](LoggedChanges entry, LoggedRows& rows) {
      entry.count += first_count;
      entry.extent = intersection(entry.extent, time);
      rows.entries.push_back(std::move(entry));
    };
    for (const TimeRange times : changed.marked) marks.push_back(intersection(times, time));
    for (const LoggedChanges& entry : changed.removing) keep(removals_of(entry), went);
    for (LoggedChanges& entry : changed.logged) keep(std::move(entry), came);
  };

  for (const Snapshot& view : views) {
    TimeRange time{kBeginningOfTime, kBeginningOfTime};
    for (const auto& [end, cut] : standing.pieces) {
      time = {time.end, end};
      const auto known = cut.find(view.partition);
      if (known == cut.end() || (!standing.is_sealed && known->second.doubted_in != view.header.doubted_in)) {
        marked.add(time);
        continue;
      }
      const CutPosition& from = known->second;
      if (!standing.is_sealed) {
        std::optional<ChangedRows> open = view.open_change_log.after(from.index, time, &joined);
        open ? add(std::move(*open), time, 0) : marked.add(time);
      }
      if (std::optional<ChangedRows> late = view.change_log.after(from.changes.count, time, &joined)) {
        if (standing.is_sealed && reach == 0us && !late->former.empty()) take_rejoins(view, *late);
        add(std::move(*late), time, kFirstSealedChange);
        continue;
      }
      for (const partition::Change& change : view.header.changes.after(from.changes.restated))
        marked.add(intersection(change.times, time));
    }
  }
  marked.add(united(std::move(marks)));
  marked_otherwise = reach > 0us ? reached_from(marked, reach) : marked;
  marked.add(rejoined);
  if (!rejoined.empty()) {
    before.entries = after.entries = came.entries;
    before.key = after.key = table.key;
    before_rejoin = std::make_shared<LoggedRows>(std::move(before));
    after_rejoin = std::make_shared<LoggedRows>(std::move(after));
  }
  added_times = times_of(came);
  removed_times = times_of(went);
  added = std::make_shared<LoggedRows>(std::move(came));
  removed = std::make_shared<LoggedRows>(std::move(went));
  if (reach == 0us) return;
  invariant(standing.pieces.size() == 1, "a set with a reach has no slices");
  series = std::make_shared<SeriesChanges>(added, removed);
  added_times.add(removed_times);
  removed_times = added_times = reached_from(added_times, reach);
  marked = marked_otherwise;
}

TimeRanges reached_from(const TimeRanges& times, Duration reach) {
  TimeRanges reached;
  for (const TimeRange range : times.list) reached.add(partition::reached_from(range, reach));
  return reached;
}

}  // namespace millrace::window
