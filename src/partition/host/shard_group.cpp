#include "partition/host/shard_group.h"

#include "partition/table/placement.h"

namespace millrace::partition {

ShardGroup::ShardGroup(consensus::Host& groups, const TableDef& table, PartitionId id)
    : groups_(groups), id_(group_id(table.id, id)), changed_(groups.runtime()) {
  group_.emplace(groups, id_, group_options(table, id), paths_of(table.id, id).front(),
                 static_cast<SmallMachine&>(*this));
  follow_table(table);
}

void ShardGroup::destroy() {
  on_leading(false);
  group_.reset();
  groups_.drop(id_);
}

Task<Result<>> ShardGroup::write_note(Bytes note) {
  if (!group_) co_return fail(sqlstate::kUnavailable, "this node no longer has the shard");
  const Result<Bytes> applied = co_await group_->propose(std::move(note));
  co_return applied ? Result<>() : std::unexpected(applied.error());
}

Bytes ShardGroup::apply(consensus::LogIndex /*index*/, Bytes command) {
  load(std::move(command));
  return {};
}

void ShardGroup::on_leading(bool leading) {
  leading_in_ = leading ? std::optional(group_->group().term()) : std::nullopt;
  changed_.notify();
}

}  // namespace millrace::partition
