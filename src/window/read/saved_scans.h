// What the leaders of a roll-up's table are asked.
#pragma once

#include "partition/routing/agents.h"
#include "window/definition/context.h"
#include "window/read/records.h"

namespace millrace::window {

inline constexpr int64_t kStretchBytesMax = 8 << 20;
int64_t weight_of(const HeadRecord& record);

// The head that counts, for each window from one end of `ends`.
struct ReadHeads {
  struct Answer {
    Timestamp cutoff;  // The windows that end earlier are gone. If `ends` has any such, nothing is read.
    std::vector<HeadRecord> records;
    TimeRange rest;
    consensus::Term last_loss = 0;  // As in partition::Snapshot.
  };

  static constexpr std::string_view kName = "window.read_saved";
  using Reply = partition::FromRole<Answer>;

  partition::TableId table = 0;
  partition::PartitionId partition = 0;
  TimeRange ends;
  bool descending = false;
  Duration span = 1us;  // It goes no further than this from the first window that there may be.
  uint32_t fence = 0;   // As in partition::ReadLevel.

  Permission permission() const { return {Right::kAdmin}; }  // A backup looks for lost windows.
};

// The records of some runs that one partition has.
struct ReadSavedRows {
  struct Run {
    Timestamp window_end;
    int64_t first;
    uint64_t count;
    uint32_t fence = 0;  // Of the head that names it.
  };

  struct Answer {
    Timestamp cutoff;
    // Each record's place among those of all the runs, and then its `columns`. Nothing if they are too many.
    std::optional<Batch> records;
    consensus::Term last_loss = 0;
    uint32_t dropped_below = 0;  // As in partition::PartitionState.
  };

  static constexpr std::string_view kName = "window.read_saved_rows";
  using Reply = partition::FromRole<Answer>;

  partition::TableId table = 0;
  partition::PartitionId partition = 0;
  int32_t first_page = 0;
  int32_t last_page = 0;
  std::vector<Run> runs;
  std::vector<uint32_t> columns;
  std::vector<expr::Expr> terms;  // Over the table's columns. They use only those that are asked for.
  uint64_t bytes_max = UINT64_MAX;
};

std::vector<partition::PartitionId> partitions_of_pages(const partition::TableDef& table, int32_t first,
                                                        int32_t last);

Task<ReadHeads::Reply> answer_saved(const Context& context, ReadHeads request);
Task<ReadSavedRows::Reply> answer_saved(const Context& context, ReadSavedRows request);

}  // namespace millrace::window
