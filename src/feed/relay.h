// Keeping messages and log entries full in a large cluster.
//
// Rows are hashed over all nodes, so among dozens of nodes a request has only a few rows for each. The
// sender then hands each branch's share to its agent, which puts all senders' rows together and
// delivers them. A sender has a link to each branch, and a leader gets one message a beat.
#pragma once

#include "feed/delivery.h"
#include "partition/admission/group_commit.h"

namespace millrace::feed {

// Rows for any partitions. The answer comes within about two seconds, and leaves unacknowledged what could
// not be delivered by then. A relay that is full answers kBusy.
struct RelayRows {
  static constexpr std::string_view kName = "feed.relay";
  using Reply = Delivery;

  partition::TableId table;
  std::string feed;
  Batch rows;
  // These as in WriteRows.
  std::optional<partition::Epoch> epoch;
  Bytes reading;
  format::Spellings spellings;
  partition::OnConflict on_conflict;
  Since<9> since_9;
  partition::UnheardWrites unheard;
  uint32_t dropped_columns = 0;

  Permission permission() const { return {Right::kWrite, table}; }
};

// Fills in the outcomes that it learns by `deadline`, which are some of `whole`. `write` is one feed's, and
// `partitions` has each row's. False if the sender should go to the leaders instead: relays are not worth it,
// or one has refused the rows, on which the leaders have the last word, or its catalog stays behind. A relay
// that fails, or is full, is never a reason.
Task<bool> send_through_relays(partition::Router& router, const partition::TableDef& table,
                               const Shipment& write, std::span<const partition::PartitionId> partitions,
                               Instant deadline, std::span<partition::Outcome> outcomes, Delivery& whole);

// Serves RelayRows and PassOnReport on a node.
class Relay {
 public:
  explicit Relay(partition::Router& router);

 private:
  struct Passenger {
    RelayRows request;
    Future<Result<RelayRows::Reply>> answer;
  };

  // Rows travel together only if their fields were read alike, and their conflicts are treated alike.
  using Party = std::tuple<partition::TableId, std::string, partition::OnConflict>;

  Task<RelayRows::Reply> answer(Caller caller, RelayRows request);
  bool is_slow(const partition::TableDef& table) const;
  bool is_beat_to_skip() const;
  Task<> depart(partition::TablePtr table, Party party);

  partition::Router& router_;
  std::map<Party, std::vector<Passenger>> waiting_;
  partition::GroupCommit pacer_;
  MemoryCharge charge_;  // For their rows.
  TaskScope tasks_;
  std::shared_ptr<void> serving_;
  std::shared_ptr<void> passing_on_;
};

}  // namespace millrace::feed
