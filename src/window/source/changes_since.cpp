#include "window/source/changes_since.h"

namespace millrace::window {
namespace {

using partition::ChangedRows, partition::LoggedChanges, partition::Snapshot;

// The seal never goes back, so a record's changes while it was open come before those behind the seal. The
// two logs number their entries differently.
constexpr uint64_t kFirstSealedChange = uint64_t{1} << 61;

}  // namespace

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
                           std::span<const Snapshot> views, const std::set<partition::TableId>& joined) {
  LoggedRows came{.types = types_of(table.schema), .dimensions = joined};
  LoggedRows went = came;
  const auto add = [&](ChangedRows changed, TimeRange time, uint64_t first_count) {
    const auto keep = [&](LoggedChanges entry, LoggedRows& rows) {
      entry.count += first_count;
      entry.extent = intersection(entry.extent, time);
      return rows.entries.emplace_back(std::move(entry)).extent;
    };
    for (const TimeRange times : changed.marked) marked.add(intersection(times, time));
    for (const LoggedChanges& entry : changed.removing) {
      for (const TimeRange times : entry.removed_times) removed_times.add(intersection(times, time));
      keep(removals_of(entry), went);
    }
    for (LoggedChanges& entry : changed.logged) added_times.add(keep(std::move(entry), came));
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
        add(std::move(*late), time, kFirstSealedChange);
        continue;
      }
      for (const partition::Change& change : view.header.changes.after(from.changes.restated))
        marked.add(intersection(change.times, time));
    }
  }
  added = std::make_shared<LoggedRows>(std::move(came));
  removed = std::make_shared<LoggedRows>(std::move(went));
}

}  // namespace millrace::window
