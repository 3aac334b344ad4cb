// What every replica of a partition holds: its records, those set aside, and its header.
#pragma once

#include "consensus/state_machine.h"
#include "lsm/rows/manifest.h"
#include "lsm/tree.h"
#include "partition/routing/snapshot.h"

namespace millrace::partition {

// A log entry. The leader has decided every row's outcome, so applying it decides nothing.
struct Entry {
  Bytes header;  // A stored PartitionState, or nothing if it is as before.
  // Each is as in lsm/rows/logged_rows.h, or nothing. Followers leave them encoded.
  Bytes records;
  Bytes aside;
  Bytes changes;  // LoggedChanges, or nothing.

  // Otherwise a backup can do without it.
  bool changes_rows() const { return !records.empty() || !aside.empty(); }

  static Entry decode(Reader& in);
};

class Store {
 public:
  Store(lsm::Scheduler& scheduler, const std::vector<std::string>& directories, const TableDef& table,
        std::shared_ptr<ChangeLogPool> change_logs, const lsm::OnDamage& on_damage);

  lsm::Tree& records() { return records_; }
  const lsm::Tree& records() const { return records_; }
  const lsm::Tree& aside() const { return aside_; }
  const PartitionState& header() const { return header_; }
  ChangeLog& change_log() { return change_log_; }
  bool damaged() const { return records_.damaged() || aside_.damaged(); }
  Snapshot view(PartitionId partition) const;

  // Takes on columns that were added to the table.
  void widen(const TableDef& table);
  // As in lsm::Tree.
  void mirror(lsm::ComponentTransport& transport, const lsm::Source& source);
  Task<> catch_up();
  // For the leader, which has staged the entry's records already.
  void commit(lsm::Position position, const Entry& entry, Instant now);
  void follow(lsm::Position position, const Entry& entry, Instant now);
  // Takes on a cutoff that the table's clock has committed, ahead of the log.
  void expire_before(Timestamp cutoff);

  lsm::Position durable_position() const;
  lsm::Position seen_through() const { return std::max(records_.seen_through(), aside_.seen_through()); }
  void persist_through(lsm::Position position);
  consensus::Snapshot snapshot() const;
  bool holds(std::string_view file) const { return records_.holds(file) || aside_.holds(file); }
  Task<> install(consensus::ReceivedSnapshot snapshot);
  void destroy(lsm::TrashBatch& trash);

  // Its durable state, for another store to install from where the files lie. Only the destructor may follow.
  consensus::ReceivedSnapshot hand_over() const;
  // `snapshot`, which leaves nothing to its log, as the state after `entry` of another log.
  static consensus::ReceivedSnapshot moved_to(consensus::ReceivedSnapshot snapshot, const lsm::Commit& entry,
                                              uint64_t random);
  // Describes the files of a snapshot, in order.
  static std::vector<lsm::ComponentInfo> files_of(const Bytes& meta);

 private:
  // In the order of their directories, and of a snapshot's manifests and files.
  auto trees(this auto& self) { return std::array{&self.records_, &self.aside_}; }
  Bytes take_header(const Entry& entry, Instant now);
  void adopt(const Bytes& header);

  lsm::Tree records_;
  lsm::Tree aside_;
  PartitionState header_;
  ChangeLog change_log_;
};

}  // namespace millrace::partition
