#include "partition/host/host.h"

#include <algorithm>

#include "base/handle.h"
#include "partition/host/hosted_table.h"
#include "partition/host/restore_gate.h"
#include "partition/host/unheard.h"
#include "partition/replica/colocated_store.h"
#include "partition/routing/audit_notes.h"
#include "partition/table/placement.h"

namespace millrace::partition {
namespace {

std::optional<Slowdown::Cause> shortage_of(const lsm::Scheduler& scheduler) {
  if (scheduler.has_room()) return std::nullopt;
  return scheduler.has_disk_room() ? Slowdown::Cause::kMemory : Slowdown::Cause::kDiskSpace;
}

// What the audit log calls a request by which an administrator changes a table. Empty for any other.
std::string_view audited_as(const auto& /*request*/) { return {}; }
std::string_view audited_as(const RestatePeriod& /*request*/) { return "RESTATE"; }

std::string_view audited_as(const WriteRows& write) {
  if (!write.replacements) return {};
  return write.replacements->columns.empty() ? "DELETE" : "UPDATE";
}

std::string_view audited_as(const ClockCommand& command) {
  // A backup's hold changes no record or result.
  if (command.permission().right != Right::kAdmin ||
      std::holds_alternative<ClockCommand::HoldRecords>(command.action) ||
      std::holds_alternative<ClockCommand::ReleaseRecords>(command.action))
    return {};
  return std::holds_alternative<ClockCommand::Seal>(command.action) ? "SEAL" : "ALTER CLOCK";
}

// As Rpc::serve(), for a request about a table.
template <class Request>
std::shared_ptr<void> serve_table(const Host& host, Router& router, auto handler) {
  return router.rpc().serve<Request>(
      [&host, &router, handler](Caller caller, Request request) -> Task<typename Request::Reply> {
        const TablePtr table = host.find(request.table)->table();
        const bool is_of_restore =
            table->is_restoring &&
            RestoreGate{*table, is_client(router.runtime().network(), caller.address)}(request);
        if (table->is_restoring && !is_of_restore) co_await refuse_while_restoring(router, table->id);
        if (const std::string_view action = audited_as(request); !action.empty() && !is_of_restore)
          co_await note_request(router.rpc(), caller, request.table, action);
        co_return co_await handler(std::move(caller), std::move(request));
      });
}

}  // namespace

Host::Host(Router& router, consensus::Host& groups, lsm::Scheduler& scheduler, ChangeLogTuning change_logs)
    : router_(router),
      groups_(groups),
      scheduler_(scheduler),
      transport_(router.rpc()),
      admission_queue_(
          router.runtime(), [&scheduler] { return shortage_of(scheduler); },
          [&scheduler] { return scheduler.pressure(); }, [&scheduler] { return scheduler.is_stuck(); },
          [this](TableId table) { return finals_are_late_ && finals_are_late_(table); },
          [this] { return change_logs_->sealed.has_room_for_late_rows(); }),
      group_commit_(router.runtime()),
      change_logs_(std::make_shared<ChangeLogPools>(router.runtime().memory(), change_logs)),
      dimension_copies_(std::make_unique<DimensionCopies>(router)),
      poll_(router.rpc()),
      totals_(router.runtime().metrics()),
      orphan_cleaner_(groups),
      dimension_pool_(std::make_shared<DimensionPool>(router.runtime())) {
  Rpc& rpc = router.rpc();
  handlers_.push_back(serve_table<WriteRows>(*this, router, std::bind_front(&Host::write, this)));
  handlers_.push_back(
      rpc.serve<CheckLeading>([this](Caller /*caller*/, CheckLeading request) -> Task<Redirects> {
        co_return find(request.table)->not_led(request.table, std::move(request.partitions));
      }));
  handlers_.push_back(rpc.serve<TellOfWrites>([this](Caller /*caller*/, TellOfWrites request) {
    std::shared_ptr<HostedTable> table = find(request.table);
    return log_unheard(router_.runtime(), std::move(table), std::move(request));
  }));
  handlers_.push_back(rpc.serve<AwaitLevel>([this](Caller /*caller*/, AwaitLevel request) -> Task<Redirects> {
    const std::shared_ptr<HostedTable> table = find(request.table);
    co_return (co_await table->read(request.table, std::move(request.partitions), request.level)).redirected;
  }));
  handlers_.push_back(
      rpc.serve<FollowHead>([this](Caller /*caller*/, FollowHead request) -> Task<FollowHead::Reply> {
        const std::shared_ptr<ClockFollower> follower = clock(request.follow.table);
        co_return co_await follower->serve(std::move(request));
      }));
  handlers_.push_back(rpc.serve<RecordThroughHead>(
      [this](Caller /*caller*/, RecordThroughHead request) -> Task<RecordThroughHead::Reply> {
        const std::shared_ptr<HostedTable> table = find(request.record.table);
        co_return co_await table->log_recorder().serve(std::move(request));
      }));
  handlers_.push_back(
      rpc.serve<ReadHeaders>([this](Caller /*caller*/, ReadHeaders request) -> Task<ReadHeaders::Reply> {
        co_return headers(request);
      }));
  handlers_.push_back(serve_table<RestatePeriod>(
      *this, router, [this](Caller /*caller*/, RestatePeriod request) -> Task<RestatePeriod::Reply> {
        const std::shared_ptr<HostedTable> table = find(request.table);
        co_return co_await table->restate(std::move(request));
      }));
  handlers_.push_back(serve_table<FindRecords>(
      *this, router, [this](Caller /*caller*/, FindRecords request) -> Task<FindRecords::Reply> {
        const std::shared_ptr<HostedTable> table = find(request.table);
        co_return co_await table->find(std::move(request));
      }));
  handlers_.push_back(rpc.serve<FetchDimension>(
      [this](Caller /*caller*/, FetchDimension request) -> Task<FetchDimension::Reply> {
        Views views = co_await read(request.table, {0}, {.confirmed = true});
        if (views.served.empty()) co_return FetchDimension::Reply{std::move(views.redirected)};
        co_return co_await dimension_copies_->serve(request, std::move(views.served.front()));
      }));
  handlers_.push_back(serve_table<ErasureCommand>(
      *this, router, [this](Caller /*caller*/, ErasureCommand command) -> Task<ErasureCommand::Reply> {
        const std::shared_ptr<HostedTable> table = find(command.table);
        co_return co_await table->answer(std::move(command));
      }));
  handlers_.push_back(rpc.listen<WakeFollower>([this](const Address& /*from*/, WakeFollower notice) {
    if (const auto found = tables_.find(notice.table); found != tables_.end()) found->second->clock()->wake();
  }));
  serve_clock<ReportFeed>();
  serve_clock<FollowClock>();
  serve_clock<RecordLogs>();
  serve_clock<ClockCommand>();
}

Host::~Host() = default;

template <class Request>
void Host::serve_clock() {
  using Reply = Request::Reply;
  handlers_.push_back(
      serve_table<Request>(*this, router_, [this](Caller /*caller*/, Request request) -> Task<Reply> {
        const std::shared_ptr<ClockReplica> clock = find(request.table)->clock_replica();
        const TableId table = request.table;
        Reply reply;
        if (clock) reply = co_await clock->serve(std::move(request));
        if (reply.answer) co_return reply;
        find(table)->note_use();
        reply.whereabouts = find(table)->redirect(kClock).whereabouts;
        co_return reply;
      }));
}

std::shared_ptr<HostedTable> Host::find(TableId table) const {
  const auto dimension = colocated_.find(table);
  const auto found = tables_.find(dimension == colocated_.end() ? table : dimension->second->colocate_with);
  if (found == tables_.end()) throw Error(sqlstate::kUnavailable, "this node does not know table {}", table);
  return found->second;
}

void Host::update(TablePtr table) {
  if (table->colocate_with != 0) {
    colocated_[table->id] = table;
    return;
  }
  std::shared_ptr<HostedTable>& hosted = tables_[table->id];
  if (hosted && hosted->table() == table) return;
  if (!hosted)
    hosted =
        std::make_shared<HostedTable>(router_, groups_, scheduler_, transport_, admission_queue_,
                                      group_commit_, change_logs_, *dimension_copies_, poll_, totals_, table);
  hosted->update(table);
  orphan_cleaner_.sweep(table->id);
}

void Host::follow_views(TableId table, ViewDemands views) {
  if (colocated_.contains(table)) return;
  const bool joins_others = views.small_dimensions != find(table)->views().small_dimensions;
  find(table)->follow_views(std::move(views));
  if (joins_others) forget_spare_dimensions();
}

void Host::forget_spare_dimensions() {
  std::set<TableId> joined;
  for (const auto& [id, hosted] : tables_)
    joined.insert(hosted->views().small_dimensions.begin(), hosted->views().small_dimensions.end());
  dimension_copies_->forget_unless([&](TableId dimension) { return joined.contains(dimension); });
}

void Host::follow_dimensions(TableId table, std::map<TableId, JoinSides> joined) {
  if (colocated_.contains(table)) return;
  const std::shared_ptr<HostedTable> hosted = find(table);
  ColocatedDimensions dimensions{.epoch = hosted->table()->epoch, .joined = std::move(joined)};
  for (const auto& [id, dimension] : colocated_) {
    if (dimension->colocate_with == table) dimensions.tables[id] = dimension;
  }
  hosted->follow_dimensions(std::move(dimensions), dimension_pool_);
}

void Host::drop(const std::set<TableId>& tables) {
  if (tables.empty()) return;
  {
    lsm::TrashBatch trash(router_.runtime());
    for (const TableId table : tables) {
      colocated_.erase(table);
      const auto hosted = tables_.extract(table);
      if (!hosted) continue;
      hosted.mapped()->destroy(trash);
      trash.remove(directory_of(table));
    }
  }
  groups_.forget_if([&](consensus::GroupId id) { return tables.contains(id.table); });
  for (const TableId table : tables) orphan_cleaner_.sweep(table);
  forget_spare_dimensions();
}

void Host::drop_strays() {
  orphan_cleaner_.start();
  const auto may_go = [&](consensus::GroupId id) { return id.table != 0; };
  for (const consensus::GroupId id : groups_.groups()) {
    if (may_go(id) && groups_.find(id) == nullptr) groups_.drop(id);
  }
  groups_.forget_if([&](consensus::GroupId id) { return may_go(id) && !tables_.contains(id.table); });
}

Task<WriteRows::Reply> Host::write(Caller caller, WriteRows request) {
  const std::shared_ptr<HostedTable> table = find(request.table);
  group_commit_.follow_relay(request.gathered_for);
  const bool is_trusted =
      request.is_restored || router_.runtime().network().credentials(caller.address) == nullptr;
  if (table->table(request.table)->options.version_column)
    request.on_conflict.corrects &= router_.rpc().allows(caller, {Right::kUpdate, request.table});
  const bool may_correct = request.on_conflict.corrects && !request.replacements;
  CorrectionWatch watch(router_, *table->table(request.table),
                        may_correct ? author_of(router_.rpc(), caller) : std::nullopt);
  const bool is_audited_by_sender = request.on_conflict.is_audited;
  request.on_conflict.is_audited &= watch.is_audited();
  WriteRows::Reply reply = co_await table->write(std::move(request), caller.address, is_trusted);
  // This node audits a client's corrections, and the client only has to send them again.
  if (is_audited_by_sender && std::exchange(reply.needs_audit, false)) co_await watch.announce();
  co_await watch.finish(reply.outcomes, !reply.in_doubt.empty());
  co_return reply;
}

Task<Views> Host::read(TableId table, std::vector<PartitionId> partitions, ReadLevel level) {
  const std::shared_ptr<HostedTable> hosted = find(table);
  // Views are made only once their table has its records, but before their saved windows are back.
  if (hosted->table()->is_restoring && hosted->table()->rollup)
    co_await refuse_while_restoring(router_, table);
  co_return co_await hosted->read(table, std::move(partitions), level);
}

lsm::Snapshot Host::stored(TableId table, PartitionId partition) const {
  const std::shared_ptr<HostedTable> hosted = find(table);
  const auto replica = hosted->replicas().find(partition);
  return replica == hosted->replicas().end() || colocated_.contains(table)
             ? lsm::Snapshot()
             : replica->second->store().records().disk_snapshot();
}

ReadHeaders::Reply Host::headers(const ReadHeaders& request) const {
  ReadHeaders::Reply headers;
  const std::shared_ptr<HostedTable> table = find(request.table);
  for (const auto& [partition, replica] : table->replicas()) {
    if (request.partitions.contains(partition)) headers[partition] = replica->store().header();
  }
  return headers;
}

std::shared_ptr<ClockFollower> Host::clock(TableId table) { return find(table)->clock(); }

std::shared_ptr<ShardGroup> Host::shard_group(TableId table, uint32_t index) const {
  const auto found = tables_.find(table);
  if (found == tables_.end() || index >= found->second->shard_groups().size()) return nullptr;
  return found->second->shard_groups()[index];
}

std::shared_ptr<void> Host::yield_to_finals(FeedScheduler::FinalsAreLate are_late) {
  finals_are_late_ = std::move(are_late);
  return on_release([this] { finals_are_late_ = nullptr; });
}

bool Host::has_handed_over_for_its_disk(TableId table) const {
  const auto hosted = tables_.find(table);
  if (hosted == tables_.end()) return false;
  const auto replicas = std::views::values(hosted->second->replicas());
  return std::ranges::none_of(replicas, [](const auto& replica) { return replica->group().leading(); }) &&
         std::ranges::any_of(replicas, [](const auto& replica) {
           return replica->group().status().waiting == consensus::GroupStatus::kDiskHangs;
         });
}

std::vector<ReplicaStatus> Host::status() const {
  constexpr std::string_view kRoles[] = {"leader", "follower", "recovering"};
  std::vector<ReplicaStatus> status;
  for (const auto& [table, hosted] : tables_) {
    for (const auto& [partition, replica] : hosted->replicas()) {
      const consensus::GroupStatus group = replica->group().status();
      const auto add = [&](TableId id, const Store& store) {
        const lsm::Stats stats = store.records().stats();
        status.push_back({id, partition, std::string(kRoles[static_cast<size_t>(group.role)]), group.waiting,
                          stats.records, stats.disk_bytes, stats.components, stats.merge_backlog_bytes});
      };
      add(table, replica->store());
      for (const AttachedDimension& dimension : replica->store().header().colocated)
        add(dimension.id, replica->store().colocated(dimension.id)->rows);
    }
  }
  return status;
}

}  // namespace millrace::partition
