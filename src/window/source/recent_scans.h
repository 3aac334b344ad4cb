// What a leader has lately scanned for mergers, packed for every shard. The first shard to ask causes the
// scan, and the others wait for it or find it here.
//
// Nothing here is ever updated, and losing any of it costs only a scan.
#pragma once

#include <boost/container/flat_set.hpp>

#include "window/source/changes_since.h"
#include "window/source/scan_queue.h"

namespace millrace::window {

// Where some partitions' logs stood.
struct Origin {
  explicit Origin(std::span<const partition::Snapshot> views);

  bool operator==(const Origin&) const = default;
  // Whether the records of `time` at `later` are these, with the changes that were logged in between.
  bool leads_to(const Origin& later, TimeRange time) const;

  Cut cut;
  Timestamp traced_before = kEndOfTime;  // Every later change of a record before this is logged.
  uint64_t losses = 0;                   // After one, the same numbers may stand for other entries.
};

class RecentScans {
 public:
  // A set stays apart for this long after it was last found slow.
  static constexpr Duration kSlowFor = 20s;

  // The end of a scan.
  struct Ending {
    Signal signal;
    std::optional<Result<>> outcome;
  };

  // What some panes lack.
  struct Changes : ChangesSince {
    Standing after;
  };

  // One set's part in a scan.
  struct Part {
    bool is_done() const { return ending && ending->outcome; }
    // Whether its panes make up exactly that much of its range.
    bool has(TimeRange time) const;

    Pass pass;
    SharedPaneSet set;
    std::shared_ptr<const Origin> origin;
    std::shared_ptr<const Changes> changes;  // Null if it is of stored records.
    bool is_of_removed = false;
    bool is_fine = false;  // Whether it is cut at every multiple of kLivePaneMax.
    ScanQueue::Urgency urgency;
    bool is_apart;

    std::shared_ptr<Ending> ending;
    Instant made_at;
    Instant used_at = made_at;
    size_t users = 0;
    boost::container::flat_set<uint32_t> fetched_by;  // The shards' parts.
    size_t bytes = 0;
    bool is_forgotten = false;
  };

  using SharedPart = std::shared_ptr<Part>;

  struct Set {
    std::vector<SharedPart> parts;  // Oldest first.
    Instant slow_until;             // It is scanned only for pulls that are apart.
    Instant used_at;
  };

  RecentScans(const Context& context, ScanQueue& queue);

  // The result stays valid until the next wait.
  Set& of(partition::TableId table, PaneSetId set);
  // From `after` to `views`, which are at `origin`. Those who ask alike get the same, and so share its scans.
  std::shared_ptr<const Changes> changes_since(const partition::TableDef& table, const Standing& after,
                                               const std::shared_ptr<const Origin>& origin,
                                               std::span<const partition::Snapshot> views,
                                               const PaneSet& set);
  // Scans for new parts, which have one urgency. That goes on for a while if nobody waits, since a merger
  // that has given up will ask again.
  void start(const PullTerms& terms, std::vector<SharedPart> parts, std::vector<partition::Snapshot> views);

 private:
  struct Logged {
    partition::TableId table;
    std::shared_ptr<const Origin> origin;
    std::shared_ptr<const Changes> changes;
    Instant used_at;
  };

  struct Running {
    std::vector<SharedPart> parts;
    TaskScope task;
  };

  Task<> run(ScanQueue::Order order, std::span<const SharedPart> parts);
  Task<> cancel_out_rows(partition::TableId table, std::span<const SharedPart> parts,
                         Priority priority) const;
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
