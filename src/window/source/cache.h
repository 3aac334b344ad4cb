// The panes that a leader keeps of its own partitions, so that it reads each record once for all pane sets,
// however many mergers ask and however often.
//
// It is only a cache. What a merger has not asked for lately is forgotten, and a new leader reads just the
// partitions that it has gained. A merger that lags has just the time read that is no longer kept.
#pragma once

#include "window/definition/turns.h"
#include "window/source/kept_snapshots.h"
#include "window/source/local_panes.h"
#include "window/source/pinned_snapshots.h"
#include "window/source/shared_snapshots.h"

namespace millrace::window {

class PaneCache {
 public:
  struct Known {
    SharedPaneSet set;
    SharedCompiledPaneSet compiled_set;
  };

  explicit PaneCache(const Context& context);

  // `sets` are the request's.
  Task<PullPanes::Reply> answer(PullPanes request, std::vector<Known> sets);
  // Whether finals have long waited for this node's panes.
  bool holds_up_finals(partition::TableId table) const;
  PinnedSnapshots& pinned() { return pinned_; }

 private:
  // What panes must agree on to stand in for each other.
  struct Key {
    partition::TableId table;
    uint32_t last_loss;
    uint32_t shard_count;
    PaneSetId set;

    auto operator<=>(const Key&) const = default;
  };

  struct Entry {
    enum class State : uint8_t {
      kResting,  // It changes only when a merger asks.
      kFilling,  // It served the last refresh, so it takes in new records unasked.
      kCrowded,  // It has given up open panes for lack of memory, and refuses refreshes for a while.
    };

    Entry(const Context& context, LocalPanes panes);
    void enter(State next, Instant now) {
      state = next;
      state_since = now;
    }
    bool is_reading_all() const { return reading_all_since.has_value(); }
    // No other update may begin then. A seal needs all its sets at once, and might never find them idle.
    bool is_due_for_seal() const {
      return !seals_wanted.empty() && *seals_wanted.rbegin() > panes.sealed_through();
    }
    void end_update(const LocalPanes::Update& update) {
      if (update.is_seal && std::exchange(is_overtaken, false)) return;
      is_updating = only_adds = false;
      reading_all_since.reset();
    }

    LocalPanes panes;
    SharedSetCost cost;
    State state = State::kResting;
    Instant state_since;
    bool is_updating = false;
    bool only_adds = false;                    // As that update says.
    bool is_overtaken = false;                 // A seal runs beside it.
    bool is_slow = false;                      // It is updated alone, for pulls that are apart.
    bool is_unprivileged = false;              // As in PanesWanted.
    size_t waiters = 0;                        // Such pulls, while it is.
    std::optional<Instant> reading_all_since;  // While the update is a first reading of the open records.
    Instant made_at;
    Instant used_at;
    Instant filled_at;
    Instant fill_at;
    Instant answered_as_of;  // When the records of its newest parts were read.
    std::deque<std::pair<Instant, Timestamp>> seals;
    std::multiset<Timestamp> in_use_from;   // By each pull that has yet to take its answer.
    std::multiset<Timestamp> seals_wanted;  // By those that finals wait for.
    Charge charge;
  };

  using SharedEntry = std::shared_ptr<Entry>;

  // An entry's part in an answer.
  struct Piece {
    bool is_sealed() const { return range.end != kEndOfTime; }

    SharedEntry entry;
    TimeRange range;
    std::shared_ptr<void> use;  // Keeps those panes from being trimmed, and a seal's place.
  };
  using Chosen = std::vector<std::vector<Piece>>;  // For each set of a request.

  struct Job {
    SharedEntry entry;
    LocalPanes::Update update;
    std::optional<Instant> answers_as_of;
  };

  struct Reading {
    Instant asked_at;
    std::vector<partition::Snapshot> views;
  };

  struct Seal {
    partition::TableId table;
    Instant since;
    bool is_apart;
  };

  static Key key_of(const PullTerms& terms, PaneSetId set);
  void rest_unwanted(const PullTerms& terms);
  Task<std::vector<partition::Snapshot>> read(const PullPanes& request, PullPanes::Reply& reply) const;
  Task<> answer_once(const PullPanes& request, std::span<const Known> sets, const Reading& reading,
                     PullPanes::Reply& reply);
  Task<std::optional<std::vector<PanesFound>>> answer_from(const PullPanes& request,
                                                           std::span<const Known> sets,
                                                           const Reading& reading, Chosen& chosen);
  void stamp_refresh(const PullTerms& terms, std::span<const Piece> pieces, TimeRange range,
                     const Reading& reading, ChangesFound& found) const;
  std::vector<partition::Snapshot> as_refreshed(const PullPanes& request,
                                                std::vector<partition::Snapshot> views) const;
  Task<> add_deltas(const PullPanes& request, std::span<const Known> sets, const Reading& reading,
                    std::span<const std::vector<SealedAt>> sealed, std::span<PanesFound> found);
  std::optional<PanesFound> refusal(const PullTerms& terms, PaneSetId set) const;
  Task<> update(const PullTerms& terms, std::span<const Piece> lacking, const Reading& reading);
  std::vector<Piece> choose(const PullTerms& terms, const Known& known, TimeRange range,
                            std::span<const partition::Snapshot> views);
  std::vector<Piece> cover(const PullTerms& terms, const Known& known, TimeRange range,
                           std::vector<partition::PartitionId> left, Timestamp seal);
  bool is_usable(const Piece& piece) const;
  static bool lacks(const Piece& piece, const PullTerms& terms, const Reading& reading);
  void unite(const Key& key, std::span<const Piece> pieces);
  void add_companions(partition::TableId table, std::span<const partition::Snapshot> views,
                      std::vector<Job>& jobs);
  Timestamp event_time(partition::TableId table) const;
  Task<> run(partition::TableId table, std::vector<Job> jobs, std::vector<partition::Snapshot> views,
             Priority priority, Future<Result<>> done);
  Task<> scan(partition::TableId table, std::vector<Pass*> passes, std::span<const partition::Snapshot> views,
              Priority priority, bool is_apart);
  void finish(Job job, Instant began_at, Instant scanned_at);

  Task<> tend();
  std::vector<Timestamp>& seals_fetched(const Key& key);
  void trim();
  void keep_unsealed_in_memory() const;
  Task<> fill(partition::TableId table, std::vector<SharedEntry> entries, bool is_apart);

  const Context& context_;
  std::map<Key, std::vector<SharedEntry>> entries_;
  std::map<Key, std::vector<Timestamp>> seals_fetched_;  // By shard: how far.
  std::list<Seal> sealing_;
  KeptSnapshots kept_{context_.runtime};
  SharedSnapshots shared_{context_.runtime};
  PinnedSnapshots pinned_{context_};
  Growth growth_;
  Turns long_scans_;
  Turns long_scans_apart_;
  size_t scans_apart_ = 0;
  Signal updated_;
  Instant hurry_until_;  // Some set may need its next fill soon.
  TaskScope tasks_;
  std::map<SharedEntry, TaskScope> slow_tasks_;
};

}  // namespace millrace::window
