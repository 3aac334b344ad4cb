// What every replica of a partition holds: its records, those set aside, and its header.
#pragma once

#include "consensus/state_machine.h"
#include "lsm/rows/manifest.h"
#include "lsm/tree.h"
#include "partition/routing/snapshot.h"

namespace millrace::partition {

class ColocatedStore;
class DimensionPool;

enum class Role : uint8_t { kLeader, kHeir, kOther };

// A log entry. The leader has decided every row's outcome, so applying it decides nothing.
struct Entry {
  Bytes header;  // A stored PartitionState, or nothing if it is as before.
  // Each is as in lsm/rows/logged_rows.h, or nothing. Followers leave them encoded.
  Bytes records;
  Bytes aside;
  Bytes changes;  // LoggedChanges, or nothing.
  // A colocated dimension and an Entry for its own Store, or zero and nothing.
  TableId dimension = 0;
  Bytes nested;
  Since<8> since_8;
  Bytes open_changes;  // As `changes`, between the seal and the read mark.

  // Otherwise a backup can do without it.
  bool changes_rows() const { return !records.empty() || !aside.empty() || !nested.empty(); }

  static Entry decode(Reader& in);
};

class Store {
 public:
  Store(lsm::Scheduler& scheduler, const std::vector<std::string>& directories, const TableDef& table,
        std::shared_ptr<ChangeLogPools> change_logs, const lsm::OnDamage& on_damage);
  ~Store();

  lsm::Tree& records() { return records_; }
  const lsm::Tree& records() const { return records_; }
  const lsm::Tree& aside() const { return aside_; }
  const PartitionState& header() const { return header_; }
  const ChangeLog& change_log() const { return change_log_; }
  const ChangeLog& open_change_log() const { return open_change_log_; }
  void set_changes_taken_through(uint64_t count) { change_log_.set_taken_through(count); }
  // These two are as in ChangeLog, for both.
  void trim_change_logs(Instant now);
  void clear_change_logs();
  bool damaged() const;
  Snapshot view(PartitionId partition) const;

  bool has_colocated() const { return !colocated_.empty(); }
  // Null unless the header has it.
  ColocatedStore* colocated(TableId dimension) const;
  // Itself, or that of a colocated dimension. Null as above.
  Store* of(const TableDef& table);
  // Until then a view() lacks some states, or has those of another position.
  bool knows_dimensions() const;
  // Keeps their indexes and files. Call it every second or so, but not during install().
  void maintain_dimensions(const std::shared_ptr<DimensionPool>& pool, Role role);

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
  lsm::Position seen_through() const;
  void persist_through(lsm::Position position);
  bool finish_sweep(lsm::Position position);
  // Of its components.
  std::vector<std::string> paths() const;
  consensus::Snapshot snapshot() const;
  bool holds(std::string_view file) const;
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
  friend class ColocatedStore;

  // Its own two, and then two for each colocated dimension of `header`.
  auto trees(this auto& self, const PartitionState& header);
  // By the header that is on disk. A snapshot has their manifests and files, in this order.
  std::vector<const lsm::Tree*> durable_trees() const;
  struct Effect;
  Effect effect_of(lsm::Position position, const Entry& entry) const;
  void conclude(lsm::Position position, const Entry& entry, Effect effect, bool is_staged, Instant now);
  void log_changes(ChangeLog& log, LoggedChanges logged, const std::optional<Dimensions>& before, Instant now,
                   uint32_t previous) const;
  PartitionState noted_header() const;
  // From the trees, whose contents are new. The colocated dimensions' too.
  void take_up_header();
  void adopt(PartitionState header);

  void discard_unattached_files();
  void attach(const PartitionState& header);
  void follow_attachments();
  void refresh_dimensions();
  void let_go_of_states(std::optional<Instant> before);

  lsm::Scheduler& scheduler_;
  std::string directory_;
  std::shared_ptr<ChangeLogPools> change_logs_;
  lsm::OnDamage on_damage_;
  lsm::Tree records_;
  lsm::Tree aside_;
  PartitionState header_;
  ChangeLog change_log_;
  ChangeLog open_change_log_;
  lsm::Position logged_through_ = 0;  // The last entry that those have been told of.
  std::map<TableId, std::unique_ptr<ColocatedStore>> colocated_;
  bool is_in_step_ = true;  // Whether those are at the position of `records_`.
  Dimensions dimensions_;   // As in Snapshot.
};

}  // namespace millrace::partition

// An entry names no layout, so one without open changes ends before them, as in layout 7.
template <>
millrace::Bytes millrace::to_bytes(const partition::Entry& value);
