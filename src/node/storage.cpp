#include "node/storage.h"

#include "window/demands.h"

namespace millrace::node {

Storage::Storage(Runtime& runtime, const Options& options)
    : rpc(runtime),
      groups(rpc, options.log),
      catalog(rpc, groups, options.catalog),
      scheduler(runtime, options.trees),
      router(
          rpc,
          [this](partition::TableId id) {
            const auto found = tables_.find(id);
            return found == tables_.end() ? nullptr : found->second;
          },
          [this]() -> Task<bool> { co_return (co_await catalog.sync()).has_value(); }),
      partitions(router, groups, scheduler),
      feeds(router),
      gate_(rpc, catalog) {
  catalog.start([this](const catalog::State& state) { follow(state); });
  serving_ = rpc.serve<Inspect>([this](Caller, Inspect) -> Task<Inspect::Reply> { co_return inspect(); });
  serving_pauses_ = rpc.serve<lsm::PauseMerges>([this](Caller, lsm::PauseMerges pause) -> Task<bool> {
    scheduler.pause_merges(pause.time);
    co_return true;
  });
  tasks_.spawn(keep_reporting_sizes());
}

Task<> Storage::keep_reporting_sizes() {
  Runtime& runtime = rpc.runtime();
  for (;;) {
    // Nodes that started together do not report together.
    co_await sleep(runtime, 30s + Duration(runtime.random() % Duration(30s).count()));
    catalog::GroupBytes bytes;
    for (const partition::ReplicaStatus& replica : partitions.status()) {
      if (replica.role == "leader") bytes[{replica.table, replica.partition}] = replica.bytes;
    }
    catalog.report_sizes(std::move(bytes));
  }
}

void Storage::follow(const catalog::State& state) {
  const auto before = std::exchange(tables_, {});
  for (const auto& [name, table] : state.tables) tables_[table->id] = table;
  for (const auto& [id, table] : before) {
    if (!tables_.contains(id)) partitions.drop(id);
  }
  for (const auto& [id, table] : tables_) partitions.update(table);
  for (const auto& [id, views] : window::demands_of(state)) partitions.follow_views(id, views);

  // Only a catalog that is known to be current can say that a replica on the disk is no longer wanted.
  if (catalog.has_synced() && !std::exchange(strays_dropped_, true)) partitions.drop_strays();
}

Inspect::Reply Storage::inspect() const {
  Inspect::Reply reply{.catalog_version = catalog.state()->version,
                       .memory_bytes = rpc.runtime().memory().used_bytes(),
                       .free_disk_bytes = rpc.runtime().disk().free_bytes()};
  for (const consensus::GroupId id : groups.groups()) {
    if (const consensus::Group* group = groups.find(id)) reply.replicas[id] = group->status();
  }
  return reply;
}

}  // namespace millrace::node
