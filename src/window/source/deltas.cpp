#include "window/source/deltas.h"

#include <xxhash.h>

#include "partition/table/small_dimension.h"

namespace millrace::window {
namespace {

// Digests are added up over partitions. A CRC would not do, since it is linear, and the partitions' equal
// positions would cancel out in most bits of the sum.
uint64_t digest_of(const auto& value, partition::PartitionId partition) {
  const Bytes bytes = to_bytes(value);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), partition);
}

// A merger's panes may have been joined up to the windows' edges.
void mark(const PaneSet& set, const TimeRanges& times, ChangesFound& changes) {
  for (const TimeRange range : times.list)
    changes.marked.add({set.between_edges(range.begin).begin, set.between_edges(range.end - 1us).end});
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

TimeRanges moved_after(uint32_t restated, std::span<const partition::Snapshot> views) {
  constexpr size_t kRangesMax = 16;
  std::vector<partition::Change> moves;
  for (const partition::Snapshot& view : views)
    std::ranges::copy_if(view.header.changes.after(restated), std::back_inserter(moves),
                         &partition::Change::removes);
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
      return std::pair(view.records.last_tombstone(times),
                       set.dimensions.empty() ? 0 : view.last_dimension_change(times));
    };
    constexpr std::pair<uint64_t, uint64_t> kNone;
    if (last_change({}) == kNone) continue;
    for (SplitPane& pane : panes) {
      const TimeRange stretch = set.between_edges(pane[0].range.begin);
      TimeRange windows{set.needed_from(stretch.begin), stretch.end};
      for (const Windows& kind : set.windows)
        windows.end = std::max(windows.end, kind.last_starting_by(stretch.begin).end);
      const auto last = last_change(windows);
      const uint64_t each = last == kNone ? 0 : digest_of(last, view.partition);
      for (PackedPane& shard : pane) shard.changes += each * shard.records;
    }
  }
}

const Deltas::Logged& Deltas::logged_after(const ChangePositions& positions, const Joined& joined) {
  const auto [place, is_new] = logged_.try_emplace({positions, joined});
  Logged& logged = place->second;
  if (!is_new) return logged;
  logged.rows = std::make_shared<LoggedRows>(LoggedRows{.types = types_, .dimensions = joined});
  logged.removed = std::make_shared<LoggedRows>(*logged.rows);
  for (const auto& [partition, position] : positions) {
    const partition::Snapshot& view = view_of(views_, partition);
    std::optional<partition::ChangedRows> changed = view.change_log.after(position.count, {}, &joined);
    if (!changed) {
      for (const partition::Change& change : view.header.changes.after(position.restated))
        logged.marked.add(change.times);
      continue;
    }
    for (const TimeRange times : changed->marked) logged.marked.add(times);
    for (const partition::LoggedChanges& entry : changed->removing) {
      for (const TimeRange times : entry.removed_times) logged.removed_times.add(times);
      logged.removed->entries.push_back(removals_of(entry));
    }
    for (partition::LoggedChanges& entry : changed->logged)
      logged.times.add(logged.rows->entries.emplace_back(std::move(entry)).extent);
  }
  return logged;
}

void Deltas::add(const PaneSet& set, const SharedCompiledPaneSet& compiled_set, const PanesWanted& wanted,
                 std::span<const SealedAt> sealed, PanesFound& found) {
  const auto add_pass = [&](TimeRange range, std::vector<PackedPane>& panes,
                            const TimeRanges* logged) -> Pass& {
    Pass pass{compiled_set, range, {}, cuts_for(set, range), shard_.count};
    pass.is_unprivileged = wanted.is_unprivileged;
    return jobs_.emplace_back(std::move(pass), &set, &found, &panes, logged).pass;
  };
  const auto bring_up = [&](const TimeRanges& ranges, const ChangePositions& positions,
                            std::vector<PackedPane>& panes) {
    for (const TimeRange range : ranges.list) {
      const Logged& logged = logged_after(positions, set.dimensions);
      mark(set, logged.marked.within(range), found.changes);
      for (const auto& [rows, times, into] :
           {std::tuple(logged.rows, &logged.times, &panes),
            {logged.removed, &logged.removed_times, &found.changes.removed}}) {
        if (!times->overlaps(range)) continue;
        Pass& pass = add_pass(range, *into, times);
        pass.logged = rows;
        pass.is_of_removed = rows == logged.removed;
        for (const auto& [partition, position] : positions) pass.after[partition] = position.count;
      }
    }
  };

  ChangePositions held;
  for (const partition::Snapshot& view : views_) {
    if (view.header.change_count == 0) continue;
    const auto known = wanted.held.positions.find(view.partition);
    held[view.partition] = known == wanted.held.positions.end() ? ChangePosition() : known->second;
  }
  if (!held.empty()) {
    TimeRanges patched;
    patched.add(wanted.held.range);
    patched.remove(wanted.held.stale);
    bring_up(patched, held, found.changes.deltas);
    for (const SealedAt& some : sealed) bring_up({{some.range}}, some.positions, found.panes);
  }
  for (const TimeRange range : wanted.held.stale.list) {
    Pass& pass = add_pass(range, found.panes, nullptr);
    for (const partition::Snapshot& view : views_) pass.after[view.partition] = 0;
  }
}

std::function<void()> Deltas::netting(size_t node_bytes) const {
  std::vector<Logged> correcting;
  for (const auto& [positions, logged] : logged_) {
    if (!logged.removed->entries.empty()) correcting.push_back(logged);
  }
  if (correcting.empty()) return nullptr;
  return [correcting, key = key_, node_bytes] {
    for (const Logged& logged : correcting) cancel_out(*logged.rows, *logged.removed, key, node_bytes);
  };
}

std::vector<Pass*> Deltas::passes() {
  std::vector<Pass*> passes;
  passes.reserve(jobs_.size());
  for (Job& job : jobs_) passes.push_back(&job.pass);
  return passes;
}

void Deltas::finish() {
  for (auto& [pass, set, found, panes, logged] : jobs_) {
    if (found->is_too_much) continue;
    if (!pass.is_too_much) {
      for (SplitPane& pane : pass.panes) panes->push_back(std::move(pane[shard_.index]));
    } else if (logged != nullptr && !pass.is_slow) {
      mark(*set, logged->within(pass.range), found->changes);
    } else {
      *found = {.is_too_much = true, .is_slow = pass.is_slow};
    }
  }
}

}  // namespace millrace::window
