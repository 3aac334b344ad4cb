// Limits of views that tests vary, so that a few records take the paths of many.
#pragma once

#include "base/time.h"

namespace millrace::window {

// A pane set is large if one step of its work has more cells: a scan, an answer, or the groups on a merger.
// Such a step takes about a second, so other sets must not wait for it.
inline constexpr size_t kLargeCells = 1'000'000;

struct Tuning {
  bool is_large(size_t cells) const { return cells > large_cells; }

  size_t large_cells = kLargeCells;
  // A table is busy if a slice has this many records. With fewer, a tail costs less than its round.
  uint64_t busy_slice_records = 100'000;
  // On a leader, after its last answer from them. A snapshot holds on to records that have been flushed.
  Duration snapshots_kept_for = 3s;
  // A table with no more shards spreads each pane set over all of them. With more, a set begins on one.
  uint32_t few_shards = 4;
  // A set is widened once one of its parts has more groups, or bytes. See merging/widths.h.
  size_t part_groups_max = 64 << 10;
  size_t part_bytes_max = 32 << 20;
  // The most records that a scan links to their predecessors at once.
  size_t paired_chunk_bytes = size_t{64} << 20;
  // Seeking one series in a file costs as much as reading this many of its records.
  size_t rows_per_seek = 4096;
  // Of all the shards' pieces of one window. Beyond it they are fetched in pages, of so many rows.
  size_t window_bytes_max = size_t{64} << 20;
  size_t page_rows = 16 << 10;
  // Larger news of a view take a few milliseconds to pass on or to decode.
  size_t small_news_bytes_max = size_t{256} << 10;
  // Of one view's finals from all shards on a combiner, beside each shard's last answer.
  size_t unjoined_bytes_max = size_t{256} << 10;
  // Of one part's panes on its merger, and of those that no open window needs, if memory would allow more.
  size_t merged_bytes_max = SIZE_MAX;
  size_t history_bytes_max = SIZE_MAX;
  // Of the panes that one message copies to another replica.
  size_t copy_bytes_max = size_t{16} << 20;
  // What a node holds for all its subscribers, if that is less than its memory allows, and what each may have
  // waiting however much that is. Other events wait on disk.
  size_t backlog_bytes_max = SIZE_MAX;
  size_t subscribers_bytes_min = size_t{32} << 10;
};

}  // namespace millrace::window
