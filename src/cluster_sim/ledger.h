// What clients have sent to one table, and what they were told. Each check throws when a promise is broken.
//
// Every change moves its key forward: to a higher version, or to the deletion of that version. So a change
// that is lost or undone shows as a step back.
#pragma once

#include <ranges>
#include <set>

#include "cluster_sim/timeline.h"
#include "partition/table/table.h"

namespace millrace::simulation {

struct Row {
  Key key;
  int32_t value = 0;
  int32_t version = 1;
};

// For any of the tables. A row of `readings` gets its feeder, and note_of() its key.
Batch batch_of(const partition::TableDef& table, std::span<const Row> rows);
// From the columns that every table begins with.
std::vector<Row> rows_in(std::span<const Batch> batches);
// A text to look for on the disks. An erasure covers all the records that have it, or none.
std::string note_of(const Key& key);

class Ledger {
 public:
  struct State {
    int32_t version = 0;  // Zero before the key's first row.
    bool is_deleted = false;

    auto operator<=>(const State&) const = default;
  };

  // Once it is known, the key has that state or a later one.
  struct Change : Timing {
    State state;
    int32_t value = 0;
    bool may_be_late = true;
    bool was_late = false;
    int tries = 1;  // Less those that surely changed nothing.
  };

  using History = std::vector<Change>;  // By state.

  Ledger(const TableSpec& table, const Timeline& timeline) : table_(table), timeline_(timeline) {}
  Ledger(const Ledger&) = delete;

  const TableSpec& table() const { return table_; }
  bool has_versions() const { return table_.is_dimension || timeline_.scenario().has_versions; }

  // These four are called before something is sent. The first is false if the key is taken.
  bool offer(const Row& row, bool may_be_late);
  Row offer_next_version(const Key& key, int32_t value);
  // One of the key's last two versions, if it has any.
  std::optional<Row> offer_again(const Key& key, bool is_older);
  void offer_deletion(const Key& key, int32_t version);

  void on_outcome(const Row& row, partition::Outcome outcome, Moment sent_at);
  // An UPDATE or DELETE of that version has said whether it found it.
  void on_edit(const Key& key, int32_t version, State after, bool was_found, Moment sent_at);
  // The statement that made it has returned, and named the saved windows that it may miss.
  void note_promised(const Key& key, State state);
  // It was refused, because its time is closed.
  void on_refusal(const Key& key, State after, Moment sent_at);
  // Rows from `from` on, read by a query that began then. In a restored table, later erasures count too.
  void check_scan(std::span<const Row> rows, Timestamp from, Moment began, Moment erased_by = {},
                  Moment copied_by = {});
  // After a last scan, while nothing is being sent: what that did not find never happened.
  void close();
  // For a table that goes back to a state between those moments.
  void rewind(Moment earliest, Moment latest);

  // The late records of `period` may now move into the table. Those that are known to be late must.
  void begin_restatement(TimeRange period);
  void end_restatement();
  // A restored table finishes the call that its backup met, as a new leader does. So it may save a late
  // record that raced the call, though close() found that the original did not. The moments are the backup's.
  bool only_copy_may_have(const Row& row, Moment began, Moment ended) const;

  State known_state(const Key& key, Moment at) const;
  // The first version of a record that has had an outcome, or that is known to be saved, near `time`.
  std::optional<Row> answered_near(Timestamp time, bool saved) const;
  // The latest event time of a record that is surely in the table.
  std::optional<Timestamp> newest_time() const;
  bool may_be_erased(const Key& key) const;
  bool is_erased(const Key& key, Moment by) const;
  bool may_have_happened(const Key& key, const Change& change) const;
  auto within(TimeRange times) const {
    return std::ranges::subrange(keys_.lower_bound({times.begin}), keys_.lower_bound({times.end}));
  }
  // By their times.
  const std::map<Timestamp, const History*>& rows_of(int32_t id) const { return by_id_.at(id); }

 private:
  std::string show(const Key& key) const;
  Timestamp kept_from() const { return table_.is_dimension ? kBeginningOfTime : timeline_.kept_from(); }
  bool may_have_vanished(const Key& key) const { return key.time < kept_from() || may_be_erased(key); }
  History& history_of(const Key& key);
  Change* find(const Key& key, State state);
  bool allows(const Row& row, const Change& change, partition::Outcome outcome, Moment sent_at) const;
  bool stays_late(const Key& key, const Change& change) const;
  void note_known(const Key& key, Change& change) const;
  void withdraw(const Key& key, State state);

  const TableSpec& table_;
  const Timeline& timeline_;
  std::map<Key, History> keys_;
  std::array<std::map<Timestamp, const History*>, Scenario::kMetersMax> by_id_;
  std::set<Key> last_seen_;
  TimeRange restated_{kEndOfTime, kEndOfTime};
  Timing restatement_;
  std::vector<Key> to_restate_;
  std::map<std::pair<Key, State>, Moment>
      unrestated_;  // Those that it might have saved, and when they were sent.
};

}  // namespace millrace::simulation
