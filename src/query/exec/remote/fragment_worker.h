// One worker's worth of a fragment.
#pragma once

#include <mutex>

#include "column/builder.h"
#include "query/exec/core/messages.h"
#include "query/exec/operators/pipeline.h"
#include "query/exec/remote/partition_reader.h"

namespace millrace::query {

// What the lanes of one RunFragment share. Thread-safe once they run.
struct FragmentWork {
  std::optional<partition::Snapshot> take_partition();
  // The best cutoff that any lane has offered.
  Column tighten(const Column& offered);

  Fragment fragment;
  Unread unread;
  partition::TablePtr table;
  MemoryPtr memory;
  size_t lanes = 1;
  std::atomic<uint64_t> rows_scanned = 0;
  std::mutex mutex;
  std::vector<partition::Snapshot> partitions;
  std::optional<Column> cutoff;
};

// Takes partitions until none is left, and passes them through the fragment's operators. Use it on one thread
// at a time.
//
// A small result is one piece, however many partitions it covers. Once a page has filled, the lane ends its
// piece at the next chance: it drains its operators, and starts new ones for the rest.
class FragmentWorker {
 public:
  struct Output {
    Bytes page;
    std::optional<Unread> reached;  // As in DeliverPage.
  };

  explicit FragmentWorker(std::shared_ptr<FragmentWork> work);

  bool ended() const { return ended_; }

  // The partition for which it needs operators whose joins have their partners' rows, if it does.
  std::optional<partition::PartitionId> wants_partners() const;
  void set_ops(std::vector<Op> ops) { joined_ops_ = std::move(ops); }

  // One job. Returns a page if one is full, or ends a piece that has had others.
  std::optional<Output> advance(size_t steps);
  // Once it has ended: the piece that has had no page yet, unless that is empty.
  std::optional<Bytes> rest() const { return rest_; }

 private:
  void step();
  void start_pipeline();
  void end_pipeline();
  void read();
  bool open_next_partition();
  bool wants_to_end_piece() const;
  bool page_is_full() const;
  Bytes take_page();

  std::shared_ptr<FragmentWork> work_;
  const Fragment& fragment_;
  std::vector<Type> types_;
  size_t page_bytes_max_;
  size_t piece_bytes_min_ = 1;

  partition::PartitionId partition_ = 0;
  std::optional<PartitionReader> reader_;
  std::optional<std::vector<Op>> joined_ops_;
  std::optional<Pipeline> pipeline_;
  bool drained_ = false;  // Whether the pipeline was told that its input has ended.

  BatchBuilder page_;
  size_t piece_bytes_ = 0;  // Of the pages that the open piece has had.
  Unread reached_;
  bool piece_ended_ = false;
  std::optional<Bytes> rest_;
  bool ended_ = false;
};

}  // namespace millrace::query
