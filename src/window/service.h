// Standing queries on one node: its share of computing them, and the way to their results.
#pragma once

#include "base/rpc.h"
#include "base/spill_space.h"
#include "expr/expr.h"
#include "window/definition/bindings.h"
#include "window/definition/event.h"
#include "window/definition/tuning.h"

namespace millrace::catalog {
class Service;
}
namespace millrace::partition {
class Host;
class Router;
}  // namespace millrace::partition

namespace millrace::window {

using ViewPtr = std::shared_ptr<const catalog::ViewDef>;

// A subscriber has stalled once it has read nothing for this long.
inline constexpr Duration kStall = 2s;
// Whether a client has lately taken some of the events that its subscriber is sitting on.
using ReadingTest = std::function<bool()>;

struct SubscribeRequest {
  std::vector<ViewPtr> views;
  Emit emit = Emit::kAll;
  std::vector<std::string> after;  // Cursors, at most one a view. They override `from`.
  std::optional<Timestamp> from;   // Start with the first window that ends after this.
  bool json = false;               // Fill in Event::json.
  // By view, over its columns. A row that stops passing is removed, and a final comes even if no row passes.
  std::map<uint32_t, expr::Expr> filters;
  // By view: the part of its filter that hides rows from the user. Nothing then tells when those change.
  std::map<uint32_t, expr::Expr> policies;
  ReadingTest is_reading = [] { return false; };
  // Given by a subscriber that keeps a copy of the view, and has no rows of windows that end earlier. It gets
  // the rows of every change, whatever restate_within says and however long they take. So it is told that a
  // period has changed only if retention has taken those windows.
  std::optional<Timestamp> copies_from;
  // If given, a change of the window with this end waits for it, while finals go on.
  std::function<Task<>(Timestamp end)> before_change;
  bool deflates = false;  // It takes Event::json_head.
  // Otherwise a window's first message is left out if no row passes the filter, as always under a policy.
  bool gives_empty_finals = true;
};

// Destroy it to unsubscribe, but not before a running next() has ended or been cancelled.
class Subscription {
 public:
  virtual ~Subscription() = default;

  // Waits for the next events, and returns at least one. Nothing piles up while the caller is away: it skips
  // revisions, and gets its finals from storage. Outlasts any failure of nodes. Throws if a view is dropped,
  // or if retention has taken windows that the subscriber has yet to get. May be cancelled without losing
  // anything.
  virtual Task<std::vector<EventPtr>> next() = 0;
  // Set if the node needs the memory of events that the caller is sitting on. It should then drop them and
  // its client, which can resume from a cursor.
  virtual Future<> evicted() const = 0;
  // Subscribers share events. This is what to add to the cursor of one, to tell where this subscriber began.
  // Empty if it has no cursor.
  virtual std::string cursor_suffix(const Event& event) const = 0;
};

struct ReadRequest {
  ViewPtr view;
  TimeRange ends;  // Only windows whose end is in this range.
  bool descending = false;
  bool finals_only = false;
  // Otherwise a partition without a majority is an error that names it.
  bool allow_incomplete = false;
  bool in_parts = false;  // A large window may come as several results. Otherwise it must fit in memory.
  // Over the view's columns. It is a hint: rows that fail one of these may be left out.
  std::vector<expr::Expr> terms;
};

// Computes windows only as they are asked for. They count every record acknowledged before read() was called.
class Reading {
 public:
  virtual ~Reading() = default;

  // The next window that has rows, or nothing at the end. Throws the error of a window that failed.
  virtual Task<std::optional<WindowResult>> next() = 0;
  // Whether next() has a window at hand, and will neither wait nor throw.
  virtual bool has_ready() const = 0;
  // Under allow_incomplete, what has been left out so far.
  virtual std::optional<Error> warning() const = 0;
  // Once next() has returned, what warning_of_cut_window() says of the view.
  virtual std::string cut_window_warning() const = 0;
};

// For a query that reads a view's records in place of its windows.
struct WholeWindows {
  Timestamp from;       // Where the first window begins that retention has not cut into.
  std::string warning;  // As Reading::cut_window_warning().
};

// A row of millrace.views.
struct ViewStatus {
  ViewPtr view;
  std::string pane_set;
  Address merger;  // Of its first shard.
  std::optional<Timestamp> final_through;
  int64_t subscribers = 0;                      // On all nodes.
  std::optional<Timestamp> saved_through;       // Of a roll-up, as this node last heard.
  std::optional<Timestamp> old_meaning_before;  // See partition::RollupMark.
  // These are as in DescribeShard, over all shards.
  std::optional<Duration> finals_behind;
  Duration processor_time{};
  uint64_t memory_bytes = 0;
  std::string suspended_for;
};

// A row of millrace.shards.
struct ShardStatus {
  partition::TableId table = 0;
  uint32_t shard = 0;
  Address merger;  // Empty if it has none now.
  std::vector<Address> followers;
  std::vector<Address> gatherers;
  std::vector<Address> combiners;
  uint64_t memory_bytes = 0;
  std::optional<Duration> finals_behind;  // See ShardLeader.
};

// How a table's views are doing, by the mergers that answer.
struct ViewsHealth {
  Duration finals_behind{};  // Of those that follow the watermark.
  bool drops_revisions = false;
  std::map<uint32_t, std::string> suspended_for;  // By ViewDef::plan_id().
};

// It serves clients too.
Task<ViewsHealth> health_of_views(partition::Router& router, partition::TablePtr table);

struct Verification {
  int64_t windows = 0;
  int64_t rows = 0;
  std::vector<TimeRange> wrong;
  int64_t changing = 0;  // Left out of `windows`, since late records changed them during every try.
};

// Follows the catalog, so a view starts and stops by being created and dropped there. Call
// announce_views() after creating one.
class Service {
 public:
  Service(Rpc& rpc, catalog::Service& catalog, partition::Host& partitions, partition::Router& router,
          Tuning tuning = {}, DisownsColumn disowns = {});
  ~Service();

  // Throws kInvalidParameter for a bad cursor. Neither result may outlive the service.
  std::unique_ptr<Subscription> subscribe(SubscribeRequest request);
  std::unique_ptr<Reading> read(ReadRequest request);
  Task<WholeWindows> whole_windows(ViewPtr view);

  // The node has one, which the layers above use too.
  std::shared_ptr<SpillSpace> spill_space() const;

  // These ask only the mergers, and leave out what one that cannot be reached knows. Views come by name.
  Task<std::vector<ViewStatus>> status();
  Task<std::vector<ShardStatus>> shards();

  // Lines for EXPLAIN: the view's pane set, and what it shares. A view whose id is 0 has not been created
  // yet, and is explained as if it were.
  std::vector<std::string> explain(const catalog::ViewDef& view);

  // Compares the view's finals that end in `ends` with a recomputation from stored records, which shares
  // nothing with other views or between windows. Only the newest `windows_max` are checked.
  Task<Verification> verify(ViewPtr view, TimeRange ends, int64_t windows_max);

 private:
  class Impl;

  std::unique_ptr<Impl> impl_;
};

}  // namespace millrace::window
