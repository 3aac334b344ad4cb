// What a leader tells of its snapshots beside the panes, so that mergers know which panes fit together.
#pragma once

#include "window/source/pass.h"
#include "window/source/protocol.h"

namespace millrace::window {

// As a merger has them.
ChangePositions positions_of(std::span<const partition::Snapshot> views);
// Whether the panes have changes that `views` lack, so that no delta leads there.
bool is_ahead_of(const ChangePositions& positions, std::span<const partition::Snapshot> views);
bool is_ahead_of(const Cut& cut, std::span<const partition::Snapshot> views);
Cut cut_of(std::span<const partition::Snapshot> views);
// What has befallen some time of the partitions since a cut that has them all.
enum class Befallen : uint8_t { kOnlyAdded, kRemoved, kUnknown };
Befallen befallen(TimeRange time, const Cut& cut, std::span<const partition::Snapshot> views);
// Without them, a set that joins those would fail a scan for all that share it.
bool has_dimensions(const auto& joined, std::span<const partition::Snapshot> views) {
  return std::ranges::all_of(joined, [&](partition::TableId id) {
    return std::ranges::all_of(views, [&](const auto& view) { return view.dimensions.find(id) != nullptr; });
  });
}
// As ChangesFound::moved.
TimeRanges moved_after(uint32_t restated, std::span<const partition::Snapshot> views, Duration reach = {});
DimensionStamp stamp_of(const std::set<partition::TableId>& joined, TimeRange range,
                        std::span<const partition::Snapshot> views);
// For a reader of a set with a reach, to be added to that. A range then continues another only if the records
// that its pairs take from there were the same for both.
DimensionStamp stamp_of_predecessors(Duration reach, TimeRange range,
                                     std::span<const partition::Snapshot> views);
// Sets ChangesFound::last and `seal`. They also bound what a former merger may have given out, so they come
// from the newest snapshots even if the panes do not.
void note_latest(std::span<const partition::Snapshot> views, std::span<PanesFound> sets);

// Sets PackedPane::changes for panes that have been read from `views`, so that they differ in it from any
// that were read before a correction in their windows.
void note_corrections(const PaneSet& set, std::span<const partition::Snapshot> views,
                      std::span<SplitPane> panes);

// As OpenFound::corrections.
uint64_t corrections_after(const PaneSet& set, Timestamp sealed, std::span<const partition::Snapshot> views);

}  // namespace millrace::window
