// What every replica of a partition holds: its records, those set aside, and its header.
#pragma once

#include "consensus/state_machine.h"
#include "lsm/tree.h"
#include "partition/view.h"

namespace millrace::partition {

// A log entry. The leader has decided every row's outcome, so applying it decides nothing.
struct Entry {
  Bytes header;   // An encoded Header.
  Bytes records;  // An encoded Batch, or nothing. Followers leave it encoded.
  Batch aside;
};

class Store {
 public:
  Store(lsm::Scheduler& scheduler, const std::vector<std::string>& directories, const TableDef& table,
        const lsm::Tree::OnDamage& on_damage);

  lsm::Tree& records() { return records_; }
  const lsm::Tree& records() const { return records_; }
  const Header& header() const { return header_; }
  bool damaged() const { return records_.damaged() || aside_.damaged(); }
  View view(PartitionId partition) const;

  // Takes on columns that were added to the table.
  void widen(const TableDef& table);
  // For the leader, which has staged the entry's records already.
  void commit(lsm::Position position, const Entry& entry);
  void follow(lsm::Position position, const Entry& entry);

  lsm::Position durable_position() const;
  void persist_through(lsm::Position position);
  consensus::Snapshot snapshot() const;
  Task<> install(consensus::ReceivedSnapshot snapshot);
  void destroy();

 private:
  void apply_rest(lsm::Position position, const Entry& entry);
  void adopt(const Bytes& header);

  lsm::Tree records_;
  lsm::Tree aside_;
  Header header_;
};

}  // namespace millrace::partition
