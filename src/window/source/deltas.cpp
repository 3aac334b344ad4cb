#include "window/source/deltas.h"

#include <xxhash.h>

#include <ranges>

#include "partition/table/small_dimension.h"
#include "window/definition/changed_windows.h"

namespace millrace::window {
namespace {

// Digests are added up over partitions. A CRC would not do, since it is linear, and the partitions' equal
// positions would cancel out in most bits of the sum.
uint64_t digest_of(const auto& value, partition::PartitionId partition) {
  const Bytes bytes = to_bytes(value);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), partition);
}

// Zero while no change has reached the records of `times`, and another number after each that has.
uint64_t last_reaching_change(const partition::Snapshot& view, TimeRange times, Duration reach) {
  constexpr uint64_t kPending = uint64_t{1} << 62;
  const auto reaches = [&](const partition::Change& change) {
    return with_reach(change, reach).times.overlaps(times);
  };
  for (const partition::ChangeHistory::Entry& entry : std::views::reverse(view.header.changes.entries)) {
    if (std::ranges::any_of(entry.changes, reaches))
      return entry.last > view.header.restated ? kPending + view.header.change_count : entry.last;
  }
  return 0;
}

}  // namespace

ChangePositions positions_of(std::span<const partition::Snapshot> views) {
  ChangePositions positions;
  for (const partition::Snapshot& view : views) {
    if (view.header.change_count > 0) positions[view.partition] = position_of(view);
  }
  return positions;
}

bool is_ahead_of(const ChangePositions& positions, std::span<const partition::Snapshot> views) {
  return std::ranges::any_of(views, [&](const partition::Snapshot& view) {
    const auto position = positions.find(view.partition);
    return position != positions.end() && position->second.count > view.header.change_count;
  });
}

bool is_ahead_of(const Cut& cut, std::span<const partition::Snapshot> views) {
  return std::ranges::any_of(views, [&](const partition::Snapshot& view) {
    const auto place = cut.find(view.partition);
    return place != cut.end() && place->second.doubted_in == view.header.doubted_in &&
           place->second.index > view.position;
  });
}

Cut cut_of(std::span<const partition::Snapshot> views) {
  Cut cut;
  for (const partition::Snapshot& view : views) cut[view.partition] = cut_of(view);
  return cut;
}

Befallen befallen(TimeRange time, const Cut& cut, std::span<const partition::Snapshot> views) {
  Befallen worst = Befallen::kOnlyAdded;
  for (const partition::Snapshot& view : views) {
    const CutPosition& place = cut.at(view.partition);
    for (const std::optional<partition::ChangedRows>& rows :
         {view.open_change_log.after(place.index, time), view.change_log.after(place.changes.count, time)}) {
      if (!rows || !rows->marked.empty()) return Befallen::kUnknown;
      if (!rows->removing.empty() || view.header.erasures.last_rule > place.index) worst = Befallen::kRemoved;
    }
  }
  return worst;
}

TimeRanges moved_after(uint32_t restated, std::span<const partition::Snapshot> views, Duration reach) {
  constexpr size_t kRangesMax = 16;
  std::vector<partition::Change> moves;
  for (const partition::Snapshot& view : views) {
    for (const partition::Change& change : view.header.changes.after(restated)) {
      if (const partition::Change effect = with_reach(change, reach); effect.removes) moves.push_back(effect);
    }
  }
  partition::coalesce(moves, kRangesMax);
  TimeRanges times;
  for (const partition::Change& move : moves) times.add(move.times);
  return times;
}

DimensionStamp stamp_of(const std::set<partition::TableId>& joined, TimeRange range,
                        std::span<const partition::Snapshot> views) {
  DimensionStamp stamp;
  if (joined.empty()) return stamp;
  for (const partition::Snapshot& view : views) {
    const auto digest_before = [&](Timestamp time) -> uint64_t {
      const uint64_t last = view.last_dimension_change({.end = time});
      return last == 0 ? 0 : digest_of(last, view.partition);
    };
    DimensionStamp own{digest_before(range.begin), digest_before(range.end), digest_before(kEndOfTime)};
    for (const partition::TableId id : joined) {
      // The bit keeps a digest apart from zero and from kSeveralVersions.
      if (const auto small = partition::find_small(view.dimensions, id))
        own.versions = (own.versions * 31 + small->digest_before(range.end)) | 2;
    }
    stamp.add(own);
  }
  return stamp;
}

DimensionStamp stamp_of_predecessors(Duration reach, TimeRange range,
                                     std::span<const partition::Snapshot> views) {
  DimensionStamp stamp;
  for (const partition::Snapshot& view : reach > 0us ? views : views.first(0)) {
    const uint64_t moment = digest_of(view.position, view.partition);
    // Only the changes behind the seal are counted.
    const auto digest_before = [&](Timestamp time) {
      return time > view.header.seal
                 ? moment
                 : digest_of(std::pair(last_reaching_change(view, {time - 1us, time}, reach), true),
                             view.partition);
    };
    stamp.add({digest_before(range.begin), digest_before(range.end), moment});
  }
  return stamp;
}

void note_latest(std::span<const partition::Snapshot> views, std::span<PanesFound> sets) {
  ChangesFound latest;
  for (const partition::Snapshot& view : views) {
    const partition::PartitionState& header = view.header;
    latest.seal = std::min(latest.seal, header.seal);
    if (header.change_count > 0)
      latest.last = std::max(latest.last, header.restated + (header.has_pending() ? 1 : 0));
  }
  for (PanesFound& found : sets) found.changes.add(latest);
}

// By the record, so that it does not matter how a stretch is divided into panes.
void note_corrections(const PaneSet& set, std::span<const partition::Snapshot> views,
                      std::span<SplitPane> panes) {
  for (const partition::Snapshot& view : views) {
    const auto last_change = [&](TimeRange times) {
      // With a reach, a late record alters other records' pairs as a correction would.
      return std::pair(
          set.reach > 0us ? last_reaching_change(view, times, set.reach) : view.records.last_tombstone(times),
          set.dimensions.empty() ? 0 : view.last_dimension_change(times));
    };
    constexpr std::pair<uint64_t, uint64_t> kNone;
    if (set.reach == 0us && last_change({}) == kNone) continue;
    for (SplitPane& pane : panes) {
      const TimeRange stretch = set.between_edges(pane[0].range.begin);
      TimeRange windows{set.needed_from(stretch.begin), stretch.end};
      for (const Windows& kind : set.windows)
        windows.end = std::max(windows.end, kind.last_starting_by(stretch.begin).end);
      // Only the changes behind the seal are counted, so any entry may have altered the pairs of later time.
      const bool is_uncounted = set.reach > 0us && pane[0].range.end > view.header.seal;
      const auto last = is_uncounted ? std::pair(view.position, UINT64_MAX) : last_change(windows);
      const uint64_t each = last == kNone ? 0 : digest_of(last, view.partition);
      for (PackedPane& shard : pane) shard.changes += each * shard.records;
    }
  }
}

// Earlier corrections are left out, since no open window can count them.
uint64_t corrections_after(const PaneSet& set, Timestamp sealed, std::span<const partition::Snapshot> views) {
  uint64_t digest = 0;
  std::optional<TimeRange> times;
  for (const partition::Snapshot& view : views) {
    const auto last_within = [&](TimeRange some) {
      return std::max(view.records.last_tombstone(some),
                      set.dimensions.empty() ? 0 : view.last_dimension_change(some));
    };
    if (last_within({}) == 0) continue;
    if (!times) times = TimeRange{.begin = sealed == kBeginningOfTime ? sealed : set.needed_from(sealed)};
    if (const uint64_t last = last_within(*times); last > 0) digest += digest_of(last, view.partition);
  }
  return digest;
}

}  // namespace millrace::window
