#include "node/storage.h"

#include "catalog/model/colocation.h"
#include "catalog/replication/rejoin.h"
#include "consensus/snapshots.h"
#include "node/load_meter.h"
#include "partition/host/hosted_table.h"
#include "query/bind/validity.h"
#include "upgrade/catalog.h"
#include "upgrade/recoveries.h"
#include "window/definition/demands.h"
#include "window/merging/pane_files.h"

namespace millrace::node {
namespace {

// The log writes as it opens, so a node on a full disk starts only if the scraps go first.
Runtime& with_prepared_disk(Runtime& runtime) {
  catalog::finish_setting_aside(runtime.disk());
  consensus::Snapshots::discard_all(runtime.disk());
  window::PaneFiles::remove_all_if_short_of_room(runtime.disk());
  runtime.disk().remove(std::string(lsm::Storage::kTrash));
  upgrade::convert_recoveries(runtime.disk(), runtime.network().self());
  return runtime;
}

}  // namespace

Storage::Storage(Runtime& runtime, const Options& options)
    : rpc(with_prepared_disk(runtime)),
      groups(rpc, options.log),
      catalog(rpc, groups, options.catalog, {upgrade::converted_to_run, query::check_validity}),
      scheduler(runtime, options.trees, [this] { return groups.log_pressure(); }),
      router(
          rpc,
          [this](partition::TableId id) {
            const auto found = tables_.find(id);
            return found == tables_.end() ? nullptr : found->second;
          },
          [this]() -> Task<bool> { co_return (co_await catalog.sync()).has_value(); },
          [this] {
            const auto nodes = std::views::transform(catalog.state()->nodes, &catalog::NodeDef::address);
            return std::vector(nodes.begin(), nodes.end());
          }),
      partitions(router, groups, scheduler, options.change_logs),
      feeds(router),
      gate_(rpc, catalog) {
  router.set_flat_nodes_max(options.flat_nodes_max);
  catalog.start([this](const catalog::State& state) { follow(state); });
  serving_ = rpc.serve<Inspect>([this](Caller, Inspect) -> Task<Inspect::Reply> { co_return inspect(); });
  serving_pauses_ = rpc.serve<lsm::PauseMerges>([this](Caller, lsm::PauseMerges pause) -> Task<bool> {
    scheduler.pause_merges(pause.time);
    co_return true;
  });
  tasks_.spawn(keep_reporting_sizes());
  tasks_.spawn(keep_reporting_load(*this));
}

Task<> Storage::keep_reporting_sizes() {
  Runtime& runtime = rpc.runtime();
  for (;;) {
    // Nodes that started together do not report together.
    co_await sleep(runtime, 30s + Duration(runtime.random() % Duration(30s).count()));
    catalog::GroupBytes bytes;
    for (const partition::ReplicaStatus& replica : partitions.status()) {
      const auto table = tables_.find(replica.table);
      if (replica.role != "leader" || table == tables_.end()) continue;
      const partition::TableId holder = table->second->colocate_with;
      bytes[{holder != 0 ? holder : replica.table, replica.partition}] += replica.bytes;
    }
    catalog.report_sizes(std::move(bytes));
  }
}

void Storage::follow(const catalog::State& state) {
  const auto before = std::exchange(tables_, {});
  for (const auto& [name, table] : state.tables) tables_[table->id] = table;
  std::set<partition::TableId> dropped;
  for (const auto& [id, table] : before) {
    if (!tables_.contains(id)) dropped.insert(id);
  }
  partitions.drop(dropped);
  partitions.follow_nodes(window::nodes_that_keep_time(state));
  for (const auto& [id, table] : tables_) partitions.update(table);
  for (const auto& [id, views] : window::demands_of(state)) partitions.follow_views(id, views);
  for (const auto& [id, table] : tables_) {
    partitions.follow_dimensions(id, state.views.joins_of(id));
    if (partition::is_small_dimension(*table))
      partitions.find(id)->follow_closing_tables(catalog::closing_tables(state, table));
  }

  // Those that were placed here while the node was down are known only from a current catalog.
  if (ready() && (!first_groups_ || !catalog.is_introduced())) first_groups_ = groups.groups();
  if (first_groups_)
    std::erase_if(*first_groups_, [&](consensus::GroupId id) { return groups.find(id) == nullptr; });

  // Only a catalog that is known to be current can say that a replica on the disk is no longer wanted.
  if (catalog.has_synced() && !std::exchange(strays_dropped_, true)) partitions.drop_strays();
}

// An empty replica cannot tell whether it has lost its disk or is new, but one that is placed here later is
// new.
size_t Storage::replicas_unable_to_vote() const {
  using Standing = consensus::GroupStatus::Standing;
  return std::ranges::count_if(groups.groups(), [&](consensus::GroupId id) {
    const consensus::Group* group = groups.find(id);
    if (group == nullptr) return false;
    const consensus::GroupStatus status = group->status();
    if (status.standing == Standing::kLeaving) return false;
    if (status.standing == Standing::kRecognised)
      return status.role == consensus::GroupStatus::Role::kRecovering;
    return std::ranges::binary_search(*first_groups_, id);
  });
}

Inspect::Reply Storage::inspect() const {
  Inspect::Reply reply{.catalog_version = catalog.state()->version,
                       .memory_bytes = rpc.runtime().memory().used_bytes(),
                       .free_disk_bytes = rpc.runtime().disk().free_bytes(),
                       .doubted = catalog.is_doubted(),
                       .has_moves_ahead = catalog.has_moves_ahead(),
                       .is_recovering = catalog.is_recovering()};
  if (catalog.stop()) reply.stopped = catalog.stop()->reason;
  for (const consensus::GroupId id : groups.groups()) {
    if (const consensus::Group* group = groups.find(id)) reply.replicas[id] = group->status();
  }
  return reply;
}

}  // namespace millrace::node
