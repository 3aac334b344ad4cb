// What a leader has lately scanned for mergers, packed for every shard. The first shard to ask causes the scan,
// and the others wait for it or find it here.
//
// Nothing here is ever updated, and losing any of it costs only a scan.
#pragma once

#include "window/source/protocol.h"
#include "window/source/scan_queue.h"

namespace millrace::window {

// Where some partitions' logs stood.
struct Origin {
  explicit Origin(std::span<const partition::Snapshot> views);

  // Whether the records of `time` are the same at both.
  bool agrees_with(const Origin& other, TimeRange time) const;
  // Whether those of `later` are these, with what the change logs have in between.
  bool leads_to(const Origin& later, TimeRange time) const;

  std::vector<uint64_t> positions;
  ChangePositions changes;                // Of each partition.
  Timestamp traced_before = kEndOfTime;  // Any later entry that changes a record before this counts as a change.
  uint64_t losses = 0;                    // After a loss, the same numbers may stand for other entries.
};

// What the partitions have logged between two of their ChangePositions.
struct LoggedBetween {
  std::shared_ptr<const LoggedRows> added;
  std::shared_ptr<const LoggedRows> removed;
  TimeRanges added_times;
  TimeRanges removed_times;
  TimeRanges marked;  // Where those are not all.
};

class RecentScans {
 public:
  // The end of a scan.
  struct Ending {
    Signal signal;
    std::optional<Result<>> outcome;
  };

  // One set's part in a scan.
  struct Part {
    bool is_done() const { return ending && ending->outcome; }
    // Whether its panes make up exactly that much of its range.
    bool has(TimeRange time) const;

    Pass pass;
    SharedPaneSet set;
    std::shared_ptr<const Origin> origin;
    std::shared_ptr<const LoggedBetween> between;  // Null if it is of stored records.
    bool is_of_removed = false;
    ScanQueue::Urgency urgency;

    std::shared_ptr<Ending> ending;
    Instant used_at;
    size_t users = 0;
    std::set<uint32_t> fetched_by;  // Shards.
    size_t bytes = 0;
    bool is_forgotten = false;
  };

  using SharedPart = std::shared_ptr<Part>;

  struct Set {
    std::vector<SharedPart> parts;  // Oldest first.
    bool is_slow = false;           // It is scanned only for pulls that are apart.
    Instant used_at;
  };

  RecentScans(const Context& context, ScanQueue& queue);

  // The result stays valid until the next wait.
  Set& of(partition::TableId table, PaneSetId set);
  // From `after` to `views`, which are at `origin`. Those who ask alike get the same, and so share its scans.
  std::shared_ptr<const LoggedBetween> logged(const partition::TableDef& table, const ChangePositions& after,
                                              const std::shared_ptr<const Origin>& origin,
                                              std::span<const partition::Snapshot> views,
                                              const std::set<partition::TableId>& joined);
  // Scans for new parts, which have one urgency. That goes on for a while if nobody waits, since a merger that
  // has given up will ask again.
  void start(const PullTerms& terms, std::vector<SharedPart> parts, std::vector<partition::Snapshot> views);

 private:
  struct Logged {
    partition::TableId table;
    ChangePositions after;
    std::shared_ptr<const Origin> origin;
    std::shared_ptr<const LoggedBetween> between;
    Instant used_at;
  };

  struct Running {
    std::vector<SharedPart> parts;
    TaskScope task;
  };

  Task<> run(ScanQueue::Order order, std::span<const SharedPart> parts);
  Task<> cancel_out_rows(partition::TableId table, std::span<const SharedPart> parts, Priority priority) const;
  bool is_wanted(const Part& part) const;
  void trim();
  Task<> tend();

  const Context& context_;
  ScanQueue& queue_;
  std::map<std::pair<partition::TableId, PaneSetId>, Set> sets_;
  std::vector<Logged> logged_;
  Charge charge_;
  size_t bytes_ = 0;
  std::list<Running> running_;
  TaskScope tasks_;
};

}  // namespace millrace::window
