// One node's replica of the group that elects the merger of a shard of a table's views.
#pragma once

#include "consensus/small_group.h"
#include "partition/table/table.h"

namespace millrace::partition {

// All that it replicates is one note, which means nothing to this layer.
class ShardGroup : private consensus::SmallMachine {
 public:
  ShardGroup(consensus::Host& groups, const TableDef& table, PartitionId id);

  void follow_table(const TableDef& table) { group_->group().set_voters(table.replicas(id_.index)); }
  // Stops the replica, and deletes its log and file.
  void destroy();
  void set_may_rest(bool may_rest) { group_->group().set_may_rest(may_rest); }

  // Nothing unless this replica leads. It differs after any break.
  std::optional<consensus::Term> leading_in() const { return leading_in_; }
  // A hint, or empty.
  Address leader() const { return group_ ? group_->group().leader().value_or("") : ""; }
  // Notified when leading_in() changes.
  Signal& changed() { return changed_; }

  const Bytes& note() const { return note_; }
  Task<Result<>> write_note(Bytes note);

  // Set by the merger while this replica leads: it has the panes of every window that ends by this. Retention
  // waits for it.
  std::optional<Timestamp> merged_through;
  // Likewise, for the node's metrics: how far its finals trail the watermark.
  std::optional<Duration> finals_behind;

 private:
  Bytes apply(consensus::LogIndex index, Bytes command) override;
  Bytes save() const override { return note_; }
  void load(Bytes saved) override { note_ = Bytes::copy_of(saved.view()); }
  void on_leading(bool leading) override;

  consensus::Host& groups_;
  consensus::GroupId id_;
  std::optional<consensus::Term> leading_in_;
  Bytes note_;
  Signal changed_;
  std::optional<consensus::SmallGroup> group_;
};

}  // namespace millrace::partition
