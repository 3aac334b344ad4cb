// One node's replica of one partition.
#pragma once

#include "partition/replica/find_records.h"
#include "partition/replica/image.h"
#include "partition/replica/leader.h"
#include "partition/table/placement.h"

namespace millrace::partition {

class Replica : private consensus::StateMachine {
 public:
  Replica(TableContext& context, consensus::Host& groups, PartitionId partition, const Address& self);
  ~Replica() override;

  consensus::Group& group() const { return *group_; }
  const Store& store() const { return store_; }
  // As in ChangeLog. It does nothing unless this replica leads.
  void note_changes_taken(uint64_t through) {
    if (leader_ && through > store_.change_log().taken_through())
      store_.set_changes_taken_through(std::min(through, store_.header().change_count));
  }
  // Null unless this replica leads.
  Leader* leader() const { return leader_.get(); }
  // Only while it does.
  const Leading& leading() const { return leading_; }
  Address leader_hint() const { return group_->leader().value_or(""); }

  // Each is called when what it names has changed.
  void follow_table();
  void follow_clock();
  void follow_settling();
  // Whether it needs nothing of the clock, if the records before `due` are about to expire.
  bool may_rest(Timestamp due);
  void set_resting(bool rests);

  // `table` is its own, or a colocated dimension. Empty if this replica does not lead, or does not reach
  // `level` by `deadline`.
  Task<std::optional<Snapshot>> read(TableId table, ReadLevel level, Instant deadline);
  // Likewise. See FindRecords.
  Task<std::optional<FoundRecords>> find(TableId table, Batch keys);

  // Runs this partition's share of the CALL restate that `token` names, after any other's. Returns whether it
  // has ended by `deadline`; it goes on if not. Empty if this replica does not lead.
  Task<std::optional<bool>> restate(TimeRange period, uint64_t token, Instant deadline);

  // As in Store::of(), and null while a snapshot is installed.
  Store* store_of(const TableDef& table) { return installing_ ? nullptr : store_.of(table); }

  // With every change that was acknowledged before the call. Empty if this replica does not lead.
  Task<std::optional<Image>> take_image();
  // As consensus::Group::reread(), but it throws, and is safe beside destroy().
  Task<LogEntries> read_log(lsm::Position first, lsm::Position last);

  // Whether this replica has durably taken a restored image.
  bool is_restored() const;
  // Whether it leads a partition that has had none, or waits for one that its log has announced.
  bool can_restore() const { return group_ != nullptr && !is_restored() && (leader_ || awaited_image_); }
  // Gives the partition the contents of a Store::hand_over(), and the header that they had. It returns once
  // this replica has them or can no longer take them, so ask is_restored().
  Task<> restore(consensus::ReceivedSnapshot files, PartitionState header, bool needs_vacuum);

  // Stops the replica, which then leads nothing and whose reads end, and deletes its log and files.
  void destroy(lsm::TrashBatch& trash);

 private:
  void apply(consensus::LogIndex index, Bytes command) override;
  void on_leading(bool leading) override;
  consensus::LogIndex durable_index() const override { return store_.durable_position(); }
  void persist_through(consensus::LogIndex index) override { store_.persist_through(index); }
  consensus::LogIndex awaited_index() const override { return store_.seen_through(); }
  bool short_of_memory() const override { return context_.scheduler.overflows(); }
  bool cannot_persist() const override { return context_.scheduler.is_stuck(); }
  bool damaged() const override { return store_.damaged() || awaited_image_; }
  consensus::Snapshot snapshot() override { return store_.snapshot(); }
  bool holds(const std::string& file) const override { return store_.holds(file); }
  std::optional<consensus::ReceivedSnapshot> take_prepared_snapshot() override;
  Task<> install(consensus::ReceivedSnapshot snapshot) override;

  void note_change(consensus::LogIndex index, const Bytes& command);
  Task<> flush_if_idle();
  bool stop_for_image(consensus::LogIndex index, const Entry& entry);

  bool is_heir() const;
  bool has_joined_colocated() const;
  Store* led_store(TableId table);
  void maintain_dimensions();
  Task<std::vector<std::pair<lsm::Position, Bytes>>> reread(lsm::Position first, lsm::Position last);
  Task<> take_over();
  Task<> resolve_doubt();
  Task<> catch_up_with_epoch();
  void start_restating(TimeRange period, std::optional<uint64_t> token);
  Task<> run_restating(std::optional<uint64_t> token);

  TableContext& context_;
  consensus::Host& groups_;
  PartitionId partition_;
  consensus::GroupId id_;
  Store store_;
  consensus::Group* group_ = nullptr;
  bool installing_ = false;  // The store takes no other change meanwhile.
  Signal changed_;           // On every entry applied, and every change of leadership.
  std::unique_ptr<Leader> leader_;
  Leading leading_;
  consensus::LogIndex last_change_ = 0;  // No later entry has had one.
  bool is_restating_ = false;
  std::optional<Error> restating_failure_;  // Why the running call had to be tried again, if it had to.
  std::vector<uint64_t> restated_calls_;    // The tokens of the latest to have ended here.
  TaskScope taking_over_;
  TaskScope restatement_;

  std::optional<EntryDigest> rows_changed_by_;
  Instant rows_changed_at_;
  std::optional<lsm::Commit> awaited_image_;  // The entry at which it has stopped, and its header.
  std::optional<consensus::ReceivedSnapshot> prepared_image_;
  TaskScope log_reads_;
};

}  // namespace millrace::partition
