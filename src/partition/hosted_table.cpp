#include "partition/hosted_table.h"

#include <algorithm>
#include <deque>

#include "column/bit_pack.h"
#include "lsm/keys.h"
#include "partition/clock/client.h"
#include "partition/placement.h"

namespace millrace::partition {
namespace {

constexpr Duration kReadWaitMax = 1s;
// Slices stay in memory for this long after the watermark has passed them, since that is when mergers come
// for their last rows.
constexpr Duration kSettleDelay = 3s;

void check_request(const TableDef& table, const WriteRows& request) {
  const Batch& rows = request.rows;
  std::ranges::for_each(request.feeds.names, check_feed_name);
  if (!request.feeds.covers(rows.rows)) throw Error(sqlstate::kProtocolViolation, "a row lacks its feed");
  if (request.aside_as && !is_set_aside(*request.aside_as))
    throw Error(sqlstate::kProtocolViolation, "that is no reason to set rows aside");
  if (!request.unparsed()) {
    check_records(table, rows);
  } else if (rows.columns.size() != 1 || rows.columns[0].type.id != TypeId::kText) {
    throw Error(sqlstate::kProtocolViolation, "unparsed rows are one text column");
  }
}

Timestamp earliest_of(const Column& times) {
  return times.size() == 0 ? kEndOfTime : timestamp(frame_of(times.as<int64_t>()).low);
}

}  // namespace

HostedTable::HostedTable(Router& router, consensus::Host& groups, lsm::Scheduler& scheduler,
                         lsm::Courier& courier, Pacer& pacer, OutcomeTotals& totals, TablePtr table)
    : router_(router),
      groups_(groups),
      context_{router.runtime(), router, scheduler, courier, pacer, std::move(table)},
      totals_(totals) {}

const std::shared_ptr<ClockFollower>& HostedTable::clock() {
  if (!context_.clock) {
    context_.clock = std::make_shared<ClockFollower>(router_, table()->id, [this] { return describe(); });
    tasks_.spawn(follow_clock());
  }
  return context_.clock;
}

void HostedTable::update(TablePtr table) {
  context_.table = table;
  const Address& self = router_.rpc().self();
  for (const PartitionId id : table->partition_ids()) {
    const bool held = must_hold(groups_, *table, id, self);
    const auto replica = replicas_.find(id);
    if (replica == replicas_.end()) {
      if (!held) continue;
      clock();
      replicas_[id] = std::make_shared<Replica>(context_, groups_, id, self);
    } else if (held) {
      replica->second->follow_table();
    } else {
      replica->second->destroy();
      replicas_.erase(replica);
    }
  }

  if (!must_hold(groups_, *table, kClock, self)) {
    if (clock_replica_) std::exchange(clock_replica_, nullptr)->destroy();
  } else if (clock_replica_) {
    clock_replica_->follow_table(table);
  } else {
    clock();
    clock_replica_ = std::make_shared<ClockReplica>(groups_, table);
  }
}

void HostedTable::follow_views(ViewDemands views) {
  views_ = std::move(views);
  if (clock_replica_) clock_replica_->follow_views(views_);
}

void HostedTable::destroy() {
  tasks_.cancel();
  for (const auto& [id, replica] : std::exchange(replicas_, {})) replica->destroy();
  if (clock_replica_) std::exchange(clock_replica_, nullptr)->destroy();
  if (context_.clock) context_.clock->stop();
}

HostedTable::~HostedTable() {
  if (context_.clock) context_.clock->stop();
}

Redirect HostedTable::redirect(PartitionId partition) const {
  const auto replica = replicas_.find(partition);
  if (replica != replicas_.end()) return replica->second->redirect();
  // All its replicas may have moved since the caller last saw the catalog.
  if (partition != kClock && partition >= table()->partitions.size()) return {partition, {}};
  const auto& nodes = table()->replicas(partition);
  const auto up =
      std::ranges::find_if(nodes, [&](const Address& node) { return router_.rpc().can_reach(node); });
  return {partition, up == nodes.end() ? "" : *up};
}

Redirects HostedTable::redirects(const std::set<PartitionId>& partitions) const {
  Redirects all;
  for (const PartitionId partition : partitions) all.push_back(redirect(partition));
  return all;
}

NodeReport HostedTable::describe() const {
  NodeReport report{.restated = UINT32_MAX, .views = views_};
  for (const auto& [id, replica] : replicas_) {
    if (replica->leader() == nullptr || !replica->group().has_majority()) continue;
    report.leads.push_back(id);
    const Header& header = replica->store().header();
    report.restated = std::min(report.restated, header.restated);
    report.changed.insert(report.changed.end(), header.changed.begin(), header.changed.end());
  }
  // The next restatement starts only when the clock has heard all of this one, so a mix is never used.
  coalesce(report.changed);
  return report;
}

Task<> HostedTable::follow_clock() {
  std::deque<std::pair<Instant, Timestamp>> watermarks;
  for (;;) {
    co_await context_.clock->changed().wait();
    for (const auto& [id, replica] : replicas_) replica->follow_clock();

    const Instant now = context_.runtime.now();
    const std::optional<Timestamp> watermark = context_.clock->reading().marks.watermark;
    if (watermark && (watermarks.empty() || now - watermarks.back().first >= 400ms)) {
      watermarks.emplace_back(now, *watermark);
    }
    const Timestamp settled_before = context_.settled_before;
    for (; !watermarks.empty() && now - watermarks.front().first >= kSettleDelay; watermarks.pop_front()) {
      context_.settled_before = watermarks.front().second;
    }
    if (context_.settled_before == settled_before) continue;
    for (const auto& [id, replica] : replicas_) replica->follow_settling();
  }
}

Task<WriteRows::Reply> HostedTable::write(WriteRows request) {
  const TablePtr table = context_.table;
  const size_t entry_bytes = entry_bytes_max(*table, request);
  if (entry_bytes > WriteRows::kBytesMax)
    throw Error(sqlstate::kLimitExceeded, "one write may hold {} bytes", WriteRows::kBytesMax);
  check_request(*table, request);
  std::vector<PartitionId> partitions = partitions_of(*table, request.rows, request.unparsed());
  const size_t rows = request.rows.rows;
  const size_t bytes = request.rows.memory_bytes();
  const std::shared_ptr<void> admitted = context_.pacer.admit(rows, request.batch_rows, bytes);
  if (!admitted) {
    request = {};
    const std::set<PartitionId> refused(partitions.begin(), partitions.end());
    std::exchange(partitions, {});
    totals_.add(Outcome::kUnacknowledged, rows);
    co_await context_.pacer.wait_for_room(bytes);
    co_return WriteRows::Reply{std::vector(rows, Outcome::kUnacknowledged), redirects(refused)};
  }

  const Future<Outcomes> answer(context_.runtime);
  const Timestamp earliest =
      request.aside_as ? kEndOfTime : earliest_of(request.rows.columns[table->event_time]);
  auto write = std::make_shared<Write>(std::move(request.rows), earliest, entry_bytes,
                                       std::move(request.feeds), answer);
  write->aside_as = request.aside_as;
  // A client's right was checked by this node's catalog.
  write->epoch = std::min(request.epoch.value_or(table->epoch), table->epoch);
  // The feed client sends each partition's rows together, but nothing depends on that.
  for (uint32_t begin = 0, end = 0; begin < partitions.size(); begin = end) {
    while (end < partitions.size() && partitions[end] == partitions[begin]) ++end;
    const auto replica = replicas_.find(partitions[begin]);
    if (replica == replicas_.end() || replica->second->leader() == nullptr) continue;
    replica->second->leader()->submit(write, lsm::consecutive(end - begin, begin));
  }
  write.reset();

  Outcomes outcomes = co_await answer;
  WriteRows::Reply reply{.outcomes = std::move(outcomes.of_rows), .epoch = outcomes.epoch};
  const OutcomeCounts counts = count_outcomes(reply.outcomes);
  for (size_t i = 0; i < counts.size(); ++i) totals_.add(static_cast<Outcome>(i), counts[i]);
  if (counts[std::to_underlying(Outcome::kUnacknowledged)] == 0) co_return reply;
  std::set<PartitionId> unfinished;
  for (size_t row = 0; row < partitions.size(); ++row) {
    if (reply.outcomes[row] == Outcome::kUnacknowledged) unfinished.insert(partitions[row]);
  }
  reply.redirected = redirects(unfinished);
  co_return reply;
}

Task<Views> HostedTable::read(std::vector<PartitionId> partitions, ReadLevel level) {
  Views views;
  const Instant deadline = context_.runtime.now() + kReadWaitMax;
  const auto read_one = [&](PartitionId partition) -> Task<> {
    std::optional<View> view;
    if (const auto found = replicas_.find(partition); found != replicas_.end()) {
      const std::shared_ptr<Replica> replica = found->second;
      view = co_await replica->read(level, deadline);
    }
    if (view) {
      views.served.push_back(std::move(*view));
    } else {
      views.redirected.push_back(redirect(partition));
    }
  };
  std::vector<Task<>> reads;
  reads.reserve(partitions.size());
  for (const PartitionId partition : partitions) reads.push_back(read_one(partition));
  co_await when_all(context_.runtime, std::move(reads));
  std::ranges::sort(views.served, {}, &View::partition);
  co_return views;
}

}  // namespace millrace::partition
