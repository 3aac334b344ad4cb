#include "erasure/service.h"

#include <spdlog/spdlog.h>

#include "catalog/replication/rejoin.h"
#include "erasure/old_files.h"
#include "erasure/protocol.h"
#include "erasure/vacuum.h"
#include "partition/clock/client.h"
#include "partition/host/hosted_table.h"
#include "window/merging/purge.h"
#include "window/subscribe/purge.h"

namespace millrace::erasure {
namespace {

using partition::TableId;

constexpr Duration kAnswerWithin = 1s;
constexpr Duration kForgottenAfter = 1min;
constexpr Duration kLogPurgePeriod = 12h;
constexpr Duration kPauseMin = 20ms;
constexpr Duration kPauseMax = 2s;

// What one VACUUM has this node do.
class NodePurge {
 public:
  // Readers that began before `erased_at` may have the erased rows.
  NodePurge(Context context, consensus::Host& groups, Purge request, std::optional<Instant> erased_at)
      : context_(context),
        runtime_(context.runtime()),
        groups_(groups),
        request_(std::move(request)),
        erased_at_(erased_at),
        ended_(runtime_) {
    Rpc& rpc = context.router.rpc();
    rpc.send(rpc.self(), ForgetErased{request_.table, request_.restated});
    tasks_.spawn(run());
  }

  TableId table() const { return request_.table; }
  const Sweeps& sweeps() const { return request_.sweeps; }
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
    co_await until([this] { return end_readers(); });  // First, since they keep old files open.
    or_throw(co_await context_.catalog.sync());        // That deletes the replicas which have moved away.
    co_await purge_subscribers();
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

  std::set<TableId> tables() const {
    std::set tables{request_.table};
    for (const auto& [group, sweep] : request_.sweeps) tables.insert(group.first);
    return tables;
  }

  Task<bool> end_readers() const {
    if (!erased_at_) co_return true;
    Rpc& rpc = context_.router.rpc();
    co_return (
        co_await rpc.call(rpc.self(), EndReaders{tables(), erased_at_->time_since_epoch()}, kForgottenAfter))
        .value_or(false);
  }

  Task<> purge_subscribers() const {
    if (!erased_at_) co_return;
    const std::shared_ptr<const catalog::State> state = context_.catalog.state();
    std::map<TableId, uint32_t> restated{{request_.table, request_.restated}};
    // The VACUUM of a small dimension has had those restated already.
    for (const TableId table : tables_joining(*state, request_.table)) {
      if (table != request_.table)
        restated[table] = (co_await partition::read_clock(context_.router, table)).marks.restatements_done();
    }
    Rpc& rpc = context_.router.rpc();
    for (const auto& [table, number] : restated) {
      const window::PurgeSubscribers request{table, number, erased_at_->time_since_epoch()};
      or_throw(co_await rpc.call(rpc.self(), request, 2 * window::PurgeSubscribers::kPatience));
    }
  }

  Task<bool> purge_panes() const {
    Rpc& rpc = context_.router.rpc();
    co_return (
        co_await rpc.call(rpc.self(), window::PurgePanes{request_.table, request_.restated}, kForgottenAfter))
        .value_or(false);
  }

  // A component that has been replaced stays for as long as a query or a peer reads it.
  Task<> await_deletions() {
    const std::set<TableId> tables = this->tables();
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
  std::optional<Instant> erased_at_;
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
        rpc.serve<IsPurging>(
            [this](Caller /*caller*/, IsPurging request) { return answer(std::move(request)); }),
        rpc.serve<NoteErased>([this](Caller /*caller*/, NoteErased notice) -> Task<std::monostate> {
          for (const auto& [group, rule] : notice.last_rules)
            erased_[group] = {std::max(erased_[group].last_rule, rule), context_.runtime().now()};
          co_return {};
        }),
        rpc.serve<PurgeLog>([this](Caller /*caller*/, PurgeLog /*request*/) -> Task<bool> {
          or_throw(co_await context_.catalog.sync());
          co_await groups_.purge_log();
          co_return true;
        }),
        rpc.serve<ListSetAside>([this](Caller /*caller*/, ListSetAside /*request*/) { return set_aside(); }),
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

  struct Erased {
    lsm::Position last_rule = 0;
    Instant heard_at;
  };

  // When the last of the purge's erasures had ended. One that this node has not heard of may have ended just
  // now. Nothing if it has none.
  std::optional<Instant> erased_at(const Purge& purge) const {
    std::optional<Instant> latest;
    for (const auto& [group, rule] : purge.last_rules.value_or(purge.sweeps)) {
      const auto known = erased_.find(group);
      const bool has_heard = known != erased_.end() && known->second.last_rule >= rule;
      latest = std::max(latest, {has_heard ? known->second.heard_at : context_.runtime().now()});
    }
    return latest;
  }

  Duration vacuum_after() const { return context_.partitions.tuning().vacuum_after; }

  Task<bool> answer(Purge request) {
    std::shared_ptr<NodePurge>& known = purges_[request.token];
    if (!known) known = std::make_shared<NodePurge>(context_, groups_, request, erased_at(request));
    const std::shared_ptr<NodePurge> purge = known;
    if (!co_await purge->answer()) co_return false;
    for (const auto& [group, sweep] : purge->sweeps()) purged_[group] = std::max(purged_[group], sweep);
    co_return true;
  }

  Task<std::vector<std::string>> set_aside() const {
    Runtime& runtime = context_.runtime();
    return offload(runtime, Priority::kIntake,
                   [&disk = runtime.disk()] { return catalog::folders_set_aside(disk); });
  }

  Task<bool> answer(IsPurging request) {
    if (!co_await repeat_purge(request.table, std::move(request.purged))) co_return true;
    if (!(co_await set_aside()).empty()) co_return true;
    co_return std::ranges::any_of(std::views::values(purges_), [&](const auto& purge) {
      return purge->table() == request.table && !purge->is_done() && !purge->is_forgotten();
    });
  }

  // True once this node has seen those sweeps through since its start.
  Task<bool> repeat_purge(TableId table, Sweeps sweeps) {
    if (std::ranges::all_of(sweeps, [&](const auto& sweep) { return purged_[sweep.first] >= sweep.second; }))
      co_return true;
    // Its readers have all begun since the node's start, and so after those erasures.
    Purge purge{.token = checksum(to_bytes(sweeps).view()),
                .table = table,
                .sweeps = std::move(sweeps),
                .last_rules = Positions()};
    if (!purges_.contains(purge.token) && context_.catalog.state()->views.has_any_of(table))
      purge.restated = (co_await partition::read_clock(context_.router, table)).marks.restatements_done();
    co_return co_await answer(std::move(purge));
  }

  // Nobody need ask for that.
  Task<> repeat_purges(std::map<TableId, Sweeps> all) {
    for (const auto& [table, sweeps] : all) {
      try {
        while (!co_await repeat_purge(table, sweeps)) co_await sleep(context_.runtime(), kPauseMin);
      } catch (const Error& error) {
        spdlog::debug("cannot look for erased records for now: {}", error.message());
      }
    }
  }

  Task<> review_regularly() {
    const Duration period = std::min<Duration>(vacuum_after() / 4, 1min);
    for (Duration pause = std::min<Duration>(period, 1s);; pause = std::min(pause + pause / 4, period)) {
      co_await sleep(context_.runtime(), pause);
      std::erase_if(purges_, [](const auto& purge) { return purge.second->is_forgotten(); });
      std::erase_if(vacuums_, [](const auto& running) { return running.second.task.size() == 0; });
      review_replicas();
    }
  }

  // Followers ask for a VACUUM too, so one wrong clock cannot put it off.
  void review_replicas() {
    const std::shared_ptr<const catalog::State> state = context_.catalog.state();
    const auto is_dropped = [&](const auto& entry) {
      return entry.first.first < state->next_id && !catalog::find(state->tables, entry.first.first);
    };
    std::erase_if(purged_, is_dropped);
    std::erase_if(erased_, is_dropped);
    const Timestamp due = context_.runtime().wall_time() - vacuum_after();
    std::map<TableId, Sweeps> purged;
    for (const auto& [name, table] : state->tables) {
      if (table->is_restoring) continue;
      TableId source = table->colocate_with != 0 ? table->colocate_with : table->id;
      if (table->rollup) source = catalog::find(state->views, table->rollup->view)->table;
      bool is_due = false;
      for (const auto& [partition, replica] : context_.partitions.find(table->id)->replicas()) {
        const partition::Store* const store = replica->store_of(*table);
        if (store == nullptr) continue;
        const partition::ErasureProgress& progress = store->header().erasures;
        is_due |= progress.unpurged_since < due || needs_mending(*table, progress);
        if (progress.purged_through > 0) purged[source][{table->id, partition}] = progress.purged_through;
      }
      partition::Router& router = context_.router;
      if (is_due)
        router.rpc().send(router.leader(*router.table(source), partition::kClock), VacuumIsDue{source});
    }
    if (repeating_.size() == 0) repeating_.spawn(repeat_purges(std::move(purged)));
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
  Sweeps purged_;                                          // Since this node began.
  std::map<Positions::key_type, Erased> erased_;
  std::map<TableId, Running> vacuums_;
  TaskScope repeating_;
  std::vector<std::shared_ptr<void>> handlers_;
  TaskScope tasks_;
};

Service::Service(catalog::Service& catalog, consensus::Host& groups, partition::Host& partitions,
                 partition::Router& router)
    : impl_(std::make_unique<Impl>(Context{catalog, partitions, router}, groups)) {}

Service::~Service() = default;

}  // namespace millrace::erasure
