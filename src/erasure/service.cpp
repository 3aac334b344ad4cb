#include "erasure/service.h"

#include <spdlog/spdlog.h>

#include "consensus/snapshots.h"
#include "erasure/protocol.h"
#include "erasure/vacuum.h"
#include "partition/host/hosted_table.h"
#include "window/merging/purge.h"

namespace millrace::erasure {
namespace {

using partition::TableId;

constexpr Duration kAnswerWithin = 1s;
constexpr Duration kForgottenAfter = 1min;
constexpr Duration kLogPurgePeriod = 12h;
constexpr Duration kPauseMin = 20ms;
constexpr Duration kPauseMax = 2s;

// Those of their colocated dimensions too.
std::vector<std::string> list_trees(Disk& disk, const std::set<TableId>& tables) {
  std::vector<std::string> directories;
  for (const TableId table : tables) {
    const std::string parent = partition::directory_of(table);
    for (const std::string& tree : disk.list(parent)) {
      if (std::isdigit(tree.front()) != 0) directories.push_back(fmt::format("{}/{}", parent, tree));
    }
  }
  return directories;
}

// All that is, or once was, a component of one of the tables.
std::set<std::string> list_components(Disk& disk, const std::set<TableId>& tables) {
  std::set<std::string> paths;
  const auto add = [&](std::string_view directory, const auto& is_wanted) {
    for (const std::string& name : disk.list(std::string(directory))) {
      if (is_wanted(name)) paths.insert(fmt::format("{}/{}", directory, name));
    }
  };
  for (const TableId table : tables) {
    add(consensus::Snapshots::kStagingDirectory,
        [prefix = fmt::format("{}-", table)](std::string_view name) { return name.starts_with(prefix); });
  }
  for (const std::string& tree : list_trees(disk, tables))
    add(tree, [](std::string_view name) { return name.ends_with(".component"); });
  add(lsm::Storage::kTrash, [](std::string_view /*any*/) { return true; });
  return paths;
}

// A file that has gone may only have moved to the trash, with its tree.
std::set<std::string> remains_of(Disk& disk, std::set<std::string> paths) {
  bool may_have_moved = false;
  std::erase_if(paths, [&](const std::string& path) {
    if (disk.exists(path)) return false;
    may_have_moved |= !path.starts_with(lsm::Storage::kTrash);
    return true;
  });
  if (may_have_moved) paths.merge(list_components(disk, {}));
  return paths;
}

// What one VACUUM has this node do.
class NodePurge {
 public:
  NodePurge(Context context, consensus::Host& groups, Purge request)
      : context_(context),
        runtime_(context.runtime()),
        groups_(groups),
        request_(std::move(request)),
        ended_(runtime_) {
    Rpc& rpc = context.router.rpc();
    rpc.send(rpc.self(), ForgetErased{request_.table, request_.restated});
    tasks_.spawn(run());
  }

  TableId table() const { return request_.table; }
  bool is_done() const { return is_done_; }
  bool is_forgotten() const { return runtime_.now() - asked_at_ > kForgottenAfter; }

  Task<bool> answer() {
    asked_at_ = runtime_.now();
    // It may have taken a replica or panes from a node that was not done.
    const bool is_undone = is_done_ && (swept_replicas() != swept_ || !co_await purge_panes());
    if (is_undone && std::exchange(is_done_, false)) tasks_.spawn(run());
    if (!is_done_) co_await ended_.wait_for(kAnswerWithin);
    co_return is_done_;
  }

 private:
  using Replicas = std::vector<Sweeps::key_type>;

  Task<> run() {
    while (!is_done_) {
      try {
        co_await purge();
        is_done_ = true;
      } catch (const Error& error) {
        spdlog::debug("cannot purge erased records for now: {}", error.message());
      }
      if (!is_done_) co_await sleep(runtime_, kAnswerWithin);
    }
    ended_.notify();
  }

  Task<> purge() {
    or_throw(co_await context_.catalog.sync());  // That deletes the replicas which have moved away.
    co_await until([this] -> Task<bool> { co_return (swept_ = swept_replicas()).has_value(); });
    co_await groups_.purge_log();
    co_await until([this] { return purge_panes(); });
    co_await await_deletions();
  }

  Task<> until(std::function<Task<bool>()> holds) {
    for (Duration pause = kPauseMin; !co_await holds(); pause = std::min(pause + pause / 8, kPauseMax))
      co_await sleep(runtime_, pause);
  }

  // Null if this node has none.
  partition::Replica* find(Sweeps::key_type group) const {
    if (!catalog::find(context_.catalog.state()->tables, group.first)) return nullptr;
    const partition::HostedTable::Replicas& replicas = context_.partitions.find(group.first)->replicas();
    const auto found = replicas.find(group.second);
    return found == replicas.end() ? nullptr : found->second.get();
  }

  // Nothing unless that is all of them.
  std::optional<Replicas> swept_replicas() const {
    Replicas held;
    bool are_swept = true;
    for (const auto& [group, sweep] : request_.sweeps) {
      partition::Replica* const replica = find(group);
      if (replica == nullptr) continue;
      held.push_back(group);
      partition::Store* const store = replica->store_of(*context_.router.table(group.first));
      are_swept &= store != nullptr && store->finish_sweep(sweep);
    }
    return are_swept ? std::optional(held) : std::nullopt;
  }

  Task<bool> purge_panes() const {
    Rpc& rpc = context_.router.rpc();
    co_return (
        co_await rpc.call(rpc.self(), window::PurgePanes{request_.table, request_.restated}, kForgottenAfter))
        .value_or(false);
  }

  // A component that has been replaced stays for as long as a query or a peer reads it.
  Task<> await_deletions() {
    std::set tables{request_.table};
    for (const auto& [group, sweep] : request_.sweeps) tables.insert(group.first);
    Disk& disk = runtime_.disk();
    std::set<std::string> paths = co_await offload(runtime_, Priority::kScan,
                                                   [&disk, tables] { return list_components(disk, tables); });
    co_await until([&] -> Task<bool> {
      for (const TableId table : tables) {
        if (!catalog::find(context_.catalog.state()->tables, table)) continue;
        for (const auto& [partition, replica] : context_.partitions.find(table)->replicas()) {
          for (const std::string& path : replica->store().paths()) paths.erase(path);
        }
      }
      paths = co_await offload(runtime_, Priority::kScan,
                               [&disk, paths] mutable { return remains_of(disk, std::move(paths)); });
      const bool are_gone = paths.empty();
      co_return are_gone;
    });
    co_await offload(runtime_, Priority::kScan, [&disk, tables] {
      std::vector<std::string> directories = list_trees(disk, tables);
      directories.emplace_back(lsm::Storage::kTrash);
      for (const std::string& directory : directories) {
        if (disk.exists(directory)) disk.sync_directory(directory);
      }
    });
  }

  Context context_;
  Runtime& runtime_;
  consensus::Host& groups_;
  Purge request_;
  std::optional<Replicas> swept_;
  bool is_done_ = false;
  Instant asked_at_ = runtime_.now();
  Signal ended_;
  TaskScope tasks_;
};

}  // namespace

class Service::Impl {
 public:
  Impl(Context context, consensus::Host& groups) : context_(context), groups_(groups) {
    Rpc& rpc = context.router.rpc();
    handlers_ = {
        rpc.serve<Purge>([this](Caller /*caller*/, Purge request) { return answer(std::move(request)); }),
        rpc.serve<IsPurging>([this](Caller /*caller*/, IsPurging request) -> Task<bool> {
          co_return std::ranges::any_of(std::views::values(purges_), [&](const auto& purge) {
            return purge->table() == request.table && !purge->is_done() && !purge->is_forgotten();
          });
        }),
        rpc.serve<PurgeLog>([this](Caller /*caller*/, PurgeLog /*request*/) -> Task<bool> {
          or_throw(co_await context_.catalog.sync());
          co_await groups_.purge_log();
          co_return true;
        }),
        rpc.listen<VacuumIsDue>(
            [this](const Address& /*from*/, VacuumIsDue notice) { start_vacuum(notice.table); })};
    tasks_.spawn(review_regularly());
    tasks_.spawn(purge_log_regularly());
  }

 private:
  struct Running {
    Instant began_at;
    TaskScope task;
  };

  Duration vacuum_after() const { return context_.partitions.tuning().vacuum_after; }

  Task<bool> answer(Purge request) {
    std::shared_ptr<NodePurge>& known = purges_[request.token];
    if (!known) known = std::make_shared<NodePurge>(context_, groups_, std::move(request));
    const std::shared_ptr<NodePurge> purge = known;
    co_return co_await purge->answer();
  }

  Task<> review_regularly() {
    for (;;) {
      co_await sleep(context_.runtime(), std::min<Duration>(vacuum_after() / 4, 1min));
      std::erase_if(purges_, [](const auto& purge) { return purge.second->is_forgotten(); });
      std::erase_if(vacuums_, [](const auto& running) { return running.second.task.size() == 0; });
      const std::shared_ptr<const catalog::State> state = context_.catalog.state();
      for (const auto& [name, table] : state->tables) {
        if (table->is_restoring || !is_due(*table)) continue;
        TableId source = table->colocate_with != 0 ? table->colocate_with : table->id;
        if (table->rollup) source = catalog::find(state->views, table->rollup->view)->table;
        partition::Router& router = context_.router;
        router.rpc().send(router.leader(*router.table(source), partition::kClock), VacuumIsDue{source});
      }
    }
  }

  // See PurgeLog.
  Task<> purge_log_regularly() {
    for (;;) {
      co_await sleep(context_.runtime(), jittered(context_.runtime(), kLogPurgePeriod));
      try {
        co_await groups_.purge_log();
      } catch (const Error& error) {
        spdlog::warn("cannot purge the log: {}", error.message());
      }
    }
  }

  // Followers ask too, so one wrong clock cannot put it off.
  bool is_due(const partition::TableDef& table) const {
    const Timestamp due = context_.runtime().wall_time() - vacuum_after();
    return std::ranges::any_of(std::views::values(context_.partitions.find(table.id)->replicas()),
                               [&](const auto& replica) {
                                 const partition::Store* const store = replica->store_of(table);
                                 return store != nullptr && store->header().erasures.unpurged_since < due;
                               });
  }

  // One that waits for a node begins again now and then, so that the others sweep later erasures in time.
  void start_vacuum(TableId table) {
    Running& running = vacuums_[table];
    const Instant now = context_.runtime().now();
    if (running.task.size() > 0 && now - running.began_at < vacuum_after()) return;
    running.began_at = now;
    running.task.cancel();
    running.task.spawn(try_to_vacuum(table));
  }

  Task<> try_to_vacuum(TableId table) {
    try {
      co_await vacuum(context_, table);
    } catch (const Error& error) {
      spdlog::warn("erased records are yet to be purged, which will be tried again: {}", error.message());
    }
  }

  Context context_;
  consensus::Host& groups_;
  std::map<uint64_t, std::shared_ptr<NodePurge>> purges_;  // By token.
  std::map<TableId, Running> vacuums_;
  std::vector<std::shared_ptr<void>> handlers_;
  TaskScope tasks_;
};

Service::Service(catalog::Service& catalog, consensus::Host& groups, partition::Host& partitions,
                 partition::Router& router)
    : impl_(std::make_unique<Impl>(Context{catalog, partitions, router}, groups)) {}

Service::~Service() = default;

}  // namespace millrace::erasure
