#include "partition/host/hosted_table.h"

#include <algorithm>
#include <deque>

#include "base/spill_space.h"
#include "base/unexpected.h"
#include "partition/clock/client.h"
#include "partition/clock/closed_time.h"
#include "partition/host/unheard.h"
#include "partition/table/placement.h"
#include "partition/table/small_dimension.h"

namespace millrace::partition {
namespace {

constexpr Duration kReadWaitMax = 1s;
// An unheard write has waited for the clock once already.
constexpr Duration kTellingPatience = 100ms;
// Slices stay in memory for this long after the watermark has passed them, since that is when mergers come
// for their last rows.
constexpr Duration kSettleDelay = 3s;
// Each look at a small dimension costs its group a round, so a node that only follows looks seldom.
constexpr Duration kDimensionWatchPeriod = 500ms;
constexpr Duration kWarmCopyAgeMax = 5s;

// What a Write holds for each row, beyond its frame.
constexpr size_t kWriteBytesPerRow = 20;
// A NULL takes next to nothing in a frame, and its column's width once it is unpacked. So rows that are wider
// than this count for the rest.
constexpr size_t kNarrowRowBytes = 256;

size_t bytes_of(const WriteRows& request) {
  return request.frames.size() + request.feeds.bytes() + aside_bytes_of(request.spellings, request.reading) +
         (request.replacements ? request.replacements->memory_bytes() : 0);
}

UnheardWrites taken_unheard(const HostedTable::Replicas& replicas) {
  UnheardWrites all;
  for (const auto& [id, replica] : replicas) {
    if (replica->leader() == nullptr) continue;
    for (const UnheardWrite& write : replica->leader()->header().unheard) add_unheard(all, write);
  }
  return all;
}

}  // namespace

HostedTable::HostedTable(Router& router, consensus::Host& groups, lsm::Scheduler& scheduler,
                         lsm::ComponentTransport& transport, AdmissionQueue& admission_queue,
                         GroupCommit& group_commit, std::shared_ptr<ChangeLogPools> change_logs,
                         DimensionCopies& dimension_copies, ClockPoll& poll, OutcomeTotals& totals,
                         TablePtr table)
    : router_(router),
      groups_(groups),
      poll_(poll),
      context_{
          router.runtime(),       router,           scheduler,       transport, admission_queue, group_commit,
          std::move(change_logs), dimension_copies, std::move(table)},
      totals_(totals) {
  context_.views = &views_;
}

const std::shared_ptr<ClockFollower>& HostedTable::clock() {
  if (!context_.clock) {
    context_.clock = std::make_shared<ClockFollower>(router_, table()->id, [this] { return describe(); });
    context_.log_recorder.emplace(router_, table()->id, context_.clock);
    tasks_.spawn(follow_clock());
  }
  return context_.clock;
}

const TablePtr& HostedTable::table(TableId id) const {
  if (id == table()->id) return table();
  const auto found = context_.colocated.tables.find(id);
  if (found != context_.colocated.tables.end()) return found->second;
  throw Error(sqlstate::kUnavailable, "this node does not know table {}", id);
}

LogRecorder& HostedTable::log_recorder() {
  clock();
  return *context_.log_recorder;
}

void HostedTable::update(TablePtr table) {
  context_.table = table;
  note_use();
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
      lsm::TrashBatch trash(context_.runtime);
      replica->second->destroy(trash);
      replicas_.erase(replica);
    }
  }

  if (!must_hold(groups_, *table, kClock, self)) {
    lsm::TrashBatch trash(context_.runtime);
    if (clock_replica_) std::exchange(clock_replica_, nullptr)->destroy(trash);
  } else if (clock_replica_) {
    clock_replica_->follow_table(table);
  } else {
    clock();
    clock_replica_ = std::make_shared<ClockReplica>(groups_, router_, context_.group_commit, poll_, table);
  }

  shard_groups_.resize(table->shards.size());
  for (uint32_t index = 0; std::shared_ptr<ShardGroup>& group : shard_groups_) {
    const PartitionId id = shard_group(index++);
    if (!must_hold(groups_, *table, id, self)) {
      if (group) std::exchange(group, nullptr)->destroy();
    } else if (group) {
      group->follow_table(*table);
    } else {
      group = std::make_shared<ShardGroup>(groups_, *table, id);
    }
  }
}

void HostedTable::follow_views(ViewDemands views) {
  context_.window_size = views.window_size;
  context_.window_ends = {std::exchange(views.window_ends.of_view, {}), views.window_ends.stacks,
                          views.window_ends.views};
  context_.saves_windows_of = views.saves_windows_of;
  views_ = std::move(views);
  if (!views_.longest_view.empty()) note_use();
  // A few nodes with wrong clocks may be most of a small table's, so all tell it the time.
  if (views_.nodes > 0 && views_.nodes <= NodeReports::kFewNodes) clock();
  if (clock_replica_) clock_replica_->follow_views(views_);
  if (views_.small_dimensions.empty()) {
    dimension_watch_.cancel();
  } else if (dimension_watch_.size() == 0) {
    dimension_watch_.spawn(watch_small_dimensions());
  }
}

// Reads do not depend on this. It has changes restated while nobody reads, and keeps the heirs' copies warm.
Task<> HostedTable::watch_small_dimensions() {
  for (;; co_await sleep(context_.runtime, kDimensionWatchPeriod)) {
    if (replicas_.empty()) continue;
    const bool leads = std::ranges::any_of(std::views::values(replicas_),
                                           [](const auto& replica) { return replica->leader() != nullptr; });
    const Instant fresh_from = context_.runtime.now() - (leads ? kDimensionWatchPeriod : kWarmCopyAgeMax);
    std::vector<TableId> stale = views_.small_dimensions;
    std::erase_if(stale, [&](TableId dimension) {
      const DimensionCopies::Copy* copy = context_.dimension_copies.latest(dimension);
      return copy != nullptr && copy->asked_at > fresh_from;
    });
    co_await context_.dimension_copies.refresh(std::move(stale));
    for (const auto& [id, replica] : replicas_) {
      if (replica->leader() != nullptr) replica->leader()->follow_small_dimensions({});
    }
  }
}

Task<bool> HostedTable::find_closed_time() {
  const std::vector<TablePtr> tables = closing_tables_;
  try {
    const Timestamp before = co_await closed_before(router_, tables);
    if (tables != closing_tables_) co_return false;
    context_.closed_before = std::max(context_.closed_before, before);
    co_return true;
  } catch (const Error& error) {
    note_if_unexpected(router_.runtime().metrics(), error,
                       {sqlstate::kUndefinedTable, sqlstate::kUnavailable});
    co_return false;
  }
}

void HostedTable::follow_closing_tables(std::vector<TablePtr> tables) {
  if (tables == closing_tables_) return;
  closing_tables_ = std::move(tables);
  // Writes that are waiting already are judged by this.
  context_.closed_before = kBeginningOfTime;
  for (const TablePtr& table : closing_tables_)
    context_.closed_before =
        std::max(context_.closed_before, table->options.frozen_before.value_or(kBeginningOfTime));
}

// It is measured only when what has been written since the last time may have filled it.
Task<> HostedTable::check_room_in_dimension(size_t bytes) {
  if (dimension_bytes_ >= SmallDimension::kBytesMax) {
    const Views views = co_await read(table()->id, {0}, {});
    if (views.served.empty()) co_return;
    auto measure = [table = table(), records = views.served.front().records] {
      return read_dimension(*table, records).memory_bytes();
    };
    dimension_bytes_ = co_await offload(context_.runtime, Priority::kIntake, std::move(measure));
  }
  if (dimension_bytes_ >= SmallDimension::kBytesMax) {
    throw Error(sqlstate::kLimitExceeded,
                "dimension \"{}\" has reached {} MiB; a large one needs colocate_with", table()->name,
                SmallDimension::kBytesMax >> 20);
  }
  dimension_bytes_ += bytes;
}

void HostedTable::follow_dimensions(ColocatedDimensions colocated, std::shared_ptr<DimensionPool> pool) {
  context_.dimension_pool = std::move(pool);
  const ColocatedDimensions before = std::exchange(context_.colocated, std::move(colocated));
  const auto& [epoch, tables, joined] = context_.colocated;
  if (before.epoch == epoch && before.tables == tables && before.joined == joined) return;
  note_use();
  for (const auto& [id, replica] : replicas_) replica->follow_clock();
}

void HostedTable::destroy(lsm::TrashBatch& trash) {
  tasks_.cancel();
  dimension_watch_.cancel();
  telling_.cancel();
  for (const auto& [id, replica] : std::exchange(replicas_, {})) replica->destroy(trash);
  if (clock_replica_) std::exchange(clock_replica_, nullptr)->destroy(trash);
  for (const std::shared_ptr<ShardGroup>& group : std::exchange(shard_groups_, {})) {
    if (group) group->destroy();
  }
  if (context_.clock) context_.clock->stop();
}

HostedTable::~HostedTable() {
  if (context_.clock) context_.clock->stop();
}

Redirect HostedTable::redirect(PartitionId partition) const {
  if (partition != kClock && partition >= table()->partitions.size()) return {partition, {}};
  const auto replica = replicas_.find(partition);
  return {partition,
          replica == replicas_.end() ? "" : replica->second->leader_hint(),
          {table()->version, table()->holders(partition)}};
}

Redirects HostedTable::redirects(std::vector<PartitionId> partitions) const {
  std::ranges::sort(partitions);
  partitions.erase(std::ranges::unique(partitions).begin(), partitions.end());
  Redirects all;
  for (const PartitionId partition : partitions) all.push_back(redirect(partition));
  return all;
}

// The clock's edge may still be that of a shorter retention.
Timestamp HostedTable::expiring_before() const {
  const std::optional<Duration> retention = table()->options.deletes_after();
  if (!context_.clock || !retention) return kBeginningOfTime;
  return std::clamp(context_.clock->time().earliest - *retention, kBeginningOfTime,
                    context_.clock->reading().marks.expiring_before);
}

NodeReport HostedTable::describe() const {
  NodeReport report{.restated = UINT32_MAX,
                    .views = views_,
                    .epoch = table()->epoch,
                    .slowdowns = context_.admission_queue.slowdowns(table()->id),
                    .may_rest = may_rest()};
  for (uint32_t shard = 0; shard < shard_groups_.size(); ++shard) {
    const std::shared_ptr<ShardGroup>& group = shard_groups_[shard];
    if (group && group->merged_through) report.merged[shard] = *group->merged_through;
  }
  const Timestamp edge = expiring_before();
  for (const auto& [id, replica] : replicas_) {
    if (replica->leader() == nullptr || !replica->group().has_majority()) continue;
    report.leads.push_back(id);
    const PartitionState& header = replica->store().header();
    report.restated = std::min(report.restated, header.restated);
    if (header.restated > 0)
      std::ranges::copy(header.changes.after(header.restated - 1, header.restated),
                        std::back_inserter(report.changed));
    report.has_pending |= header.has_pending() || replica->leader()->has_uncommitted_changes();
    report.unchanged_before = std::min(report.unchanged_before, replica->leader()->unchanged_before());
    report.cutoff = std::max(report.cutoff, header.shown_from());
    report.seal = std::min(report.seal, header.seal);
    report.last_seal = std::max(report.last_seal, header.seal);
    report.last_restated = std::max(report.last_restated, header.restated);
    report.logs.push_back(replica->leading());
    for (const UnheardWrite& write : replica->leader()->header().unheard) add_unheard(report.unheard, write);
    if (header.shown_from() >= edge) continue;
    if (const auto expiring = replica->store().records().snapshot().extent({header.shown_from(), edge}))
      report.expiring_end = std::max(report.expiring_end, expiring->end);
  }
  if (const auto& windows = views_.window_ends.views;
      windows && windows->keeps_seconds_whole && report.expiring_end > kBeginningOfTime)
    report.expiring_end = floor_to(report.expiring_end - 1us, 1s) + 1s;
  // The next restatement starts only when the clock has heard all of this one, so a mix is never used.
  coalesce(report.changed, RestatementLog::kLimits.changes_per_entry);
  return report;
}

bool HostedTable::may_rest() const {
  if (!views_.longest_view.empty() || table()->rollup || table()->is_restoring ||
      table()->options.idle_advance || !context_.clock)
    return false;
  const std::optional<Duration> retention = table()->options.deletes_after();
  // The next report comes before any record is due that is later than this.
  const Timestamp due =
      retention
          ? std::min(context_.clock->time().latest - *retention + 2 * ClockFollower::kRestPeriod, kEndOfTime)
          : kBeginningOfTime;
  return std::ranges::all_of(std::views::values(replicas_),
                             [&](const auto& replica) { return replica->may_rest(due); });
}

void HostedTable::set_resting(bool rests) {
  if (std::exchange(rests_, rests) == rests) return;
  for (const auto& [id, replica] : replicas_) replica->set_resting(rests);
  if (clock_replica_) clock_replica_->set_may_rest(rests);
  for (const std::shared_ptr<ShardGroup>& group : shard_groups_) {
    if (group) group->set_may_rest(rests);
  }
}

Task<> HostedTable::follow_clock() {
  std::deque<std::pair<Instant, Timestamp>> watermarks;
  for (;;) {
    co_await context_.clock->changed().wait();
    set_resting(context_.clock->rests());
    for (const auto& [id, replica] : replicas_) replica->follow_clock();
    if (telling_.size() == 0 && !taken_unheard(replicas_).empty()) telling_.spawn(tell_of_all_taken());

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

const std::shared_ptr<TableMetrics>& HostedTable::metrics(TableId id) {
  std::shared_ptr<TableMetrics>& found = metrics_[id];
  if (!found) found = std::make_shared<TableMetrics>();
  return found;
}

Task<WriteRows::Reply> HostedTable::write(WriteRows request, const Address& sender, bool is_trusted) {
  note_use();
  const TableId id = request.table;
  size_t rows = 0;
  for (const RowFrame& frame : RowFrame::all_in(request.frames.view())) rows += frame.rows();
  if (bytes_of(request) + rows * aside_bytes_per_row(*table(id)) > WriteRows::kBytesMax)
    throw Error(sqlstate::kLimitExceeded, "one write may hold {} bytes", WriteRows::kBytesMax);
  TableMetrics& measured = *metrics(id);
  const uint32_t weight = measured.writes.next_weight();
  const Instant arrived_at = weight > 0 ? context_.runtime.now() : Instant();
  if (weight > 0) measured.writes.note_sample(arrived_at);
  const auto count = [&](Outcome outcome, uint64_t records) {
    totals_.add(outcome, records);
    measured.records[std::to_underlying(outcome)] += records;
  };

  context_.group_commit.hear(sender);
  const std::vector<PartitionId> partitions = request.partitions;
  const bool is_edit = request.replacements.has_value();
  if (is_small_dimension(*table()) && !(is_edit && request.replacements->columns.empty()))
    co_await check_room_in_dimension(bytes_of(request) + rows * lsm::slot_bytes(types_of(table()->schema)));
  // One that has come to the wrong node is told so at once.
  const bool leads_any = std::ranges::any_of(partitions, std::bind_front(&HostedTable::leader_of, this, id));
  const auto is_stalled = [&](PartitionId partition) {
    return is_edit && leader_of(id, partition) != nullptr && leader_of(id, partition)->is_stalled();
  };
  UnheardWrites unheard = std::exchange(request.unheard, {});
  if (!leads_any || id != table()->id) unheard.clear();
  for (UnheardWrite& write : unheard) {
    check_feed_name(write.feed);
    write.taken_at = kEndOfTime;
  }
  if (!unheard.empty() && clock()->in_touch() && co_await tell_clock(unheard, kTellingPatience))
    unheard.clear();
  const bool can_judge = leads_any && !std::ranges::all_of(partitions, is_stalled) &&
                         (closing_tables_.empty() || co_await find_closed_time());
  AdmissionQueue::Place place = can_judge ? co_await await_turn(request, sender, rows) : nullptr;
  if (!place) {
    count(Outcome::kUnacknowledged, rows);
    co_return WriteRows::Reply{.outcomes = std::vector(rows, Outcome::kUnacknowledged),
                               .redirected = redirects(partitions),
                               .is_stalled = std::ranges::any_of(partitions, is_stalled)};
  }

  const std::shared_ptr<void> admitted = context_.group_commit.admit(rows, request.batch_rows);
  check_dropped_columns(*table(id), request.epoch, request.dropped_columns);
  const Future<Outcomes> answer(context_.runtime);
  std::vector<RowFrame> frames = RowFrame::all_in(request.frames.view());
  auto write = std::make_shared<Write>(*table(id), std::move(request), std::move(frames), answer);
  if (!is_trusted) write->check_values(table(id)->rules);
  write->place = std::move(place);
  for (const UnheardWrite& taken : unheard) {
    for (const PartitionId partition : partitions) {
      if (Leader* leader = leader_of(id, partition)) take_unheard(*this, *leader, taken);
    }
  }
  submit(id, std::exchange(write, nullptr), partitions);
  Outcomes outcomes = co_await answer;
  if (outcomes.is_fenced) throw Error(WriteRows::kFenced, "a newer writer has taken over");
  if (outcomes.meets_misdated_erasure) {
    throw Error(kTimeInDoubt,
                "a key of these rows has an erasure that is dated in the future, so its rows were not saved; "
                "once the nodes' clocks are right, an administrator must CALL redate_erasures('{}', time)",
                table()->name);
  }
  const OutcomeCounts counts = count_outcomes(outcomes.of_rows);
  if (is_edit)
    context_.runtime.metrics()["records_edited_total"] += counts[std::to_underlying(Outcome::kCorrected)];
  for (size_t i = 0; i < counts.size() && !is_edit && !table()->rollup; ++i)
    count(static_cast<Outcome>(i), counts[i]);
  if (weight > 0 && counts[std::to_underlying(Outcome::kUnacknowledged)] < rows)
    measured.acknowledgements.add(context_.runtime.now() - arrived_at, weight);
  std::vector<PartitionId> unfinished;
  for (const uint32_t frame : outcomes.unfinished_frames) unfinished.push_back(partitions[frame]);
  co_return WriteRows::Reply{.outcomes = std::move(outcomes.of_rows),
                             .redirected = redirects(unfinished),
                             .epoch = outcomes.epoch,
                             .deleted_through = std::move(outcomes.deleted_through),
                             .in_doubt = std::move(outcomes.in_doubt),
                             .needs_audit = outcomes.needs_audit,
                             .is_stalled = std::ranges::any_of(unfinished, is_stalled)};
}

Redirects HostedTable::not_led(TableId table, std::vector<PartitionId> partitions) const {
  note_use();
  std::erase_if(partitions, std::bind_front(&HostedTable::leader_of, this, table));
  return redirects(std::move(partitions));
}

Leader* HostedTable::leader_of(TableId table, PartitionId partition) const {
  const auto replica = replicas_.find(partition);
  Leader* leader = replica == replicas_.end() ? nullptr : replica->second->leader();
  return leader == nullptr ? nullptr : leader->of(table);
}

Task<AdmissionQueue::Place> HostedTable::await_turn(WriteRows& request, const Address& sender, size_t rows) {
  const TableDef& written = *table(request.table);
  FeedKey feed{written.id};
  if (request.feeds.names.size() == 1) feed.feed = request.feeds.names.front();
  check_feed_name(feed.feed);
  if (feed.feed.empty()) feed.sender = sender;
  // Before the seal there are only resends and late records.
  const bool is_awaited = !written.valid_from && request.event_time >= clock()->reading().marks.seal() &&
                          request.event_time < kEndOfTime;
  const bool is_late =
      context_.window_size > 0s && request.event_time.value_or(kEndOfTime) < clock()->reading().marks.seal();
  const size_t bytes = bytes_of(request);
  const size_t width = request.aside_as ? 0 : lsm::slot_bytes(types_of(written.schema));
  const size_t row_bytes = kWriteBytesPerRow + width - std::min(width, kNarrowRowBytes);
  return context_.admission_queue.admit(
      {std::move(feed), is_awaited ? request.event_time : std::nullopt, bytes, bytes + rows * row_bytes,
       std::clamp<Duration>(request.age, 0s, 24h), written.rollup.has_value(), is_late},
      [&request] { request = {}; });
}

void HostedTable::submit(TableId table, const std::shared_ptr<Write>& write,
                         std::span<const PartitionId> partitions) {
  const Instant now = context_.runtime.now();
  for (uint32_t frame = 0; frame < partitions.size(); ++frame) {
    if (Leader* leader = leader_of(table, partitions[frame])) leader->submit(Part::whole(write, frame, now));
  }
}

Task<RestatePeriod::Reply> HostedTable::restate(RestatePeriod request) {
  note_use();
  RestatePeriod::Reply reply;
  const Instant deadline = context_.runtime.now() + kReadWaitMax;
  const auto restate_one = [&](size_t i) -> Task<> {
    const PartitionId partition = request.partitions[i];
    std::optional<bool> has_ended;
    if (const auto found = replicas_.find(partition); found != replicas_.end()) {
      const std::shared_ptr<Replica> replica = found->second;
      has_ended = co_await replica->restate(request.period, request.token, deadline);
    }
    if (!has_ended) reply.redirected.push_back(redirect(partition));
    if (has_ended == false) reply.running.push_back(partition);
  };
  co_await for_each_index(context_.runtime, request.partitions.size(), request.partitions.size(),
                          restate_one);
  co_return reply;
}

Task<ErasureCommand::Reply> HostedTable::answer(ErasureCommand command) {
  const PartitionId partition = command.partition;
  std::optional<ErasureCommand::Answer> answer;
  // Their caller holds retention, which may be what would make room.
  const bool cannot_wait = std::holds_alternative<ErasureCommand::Erase>(command.action) ||
                           std::holds_alternative<ErasureCommand::EraseInvalid>(command.action);
  const auto is_full = [&] {
    const auto held = replicas_.find(partition);
    return cannot_wait && held != replicas_.end() && held->second->group().leading() &&
           (!context_.scheduler.has_disk_room() || held->second->group().lives_on_reserve());
  };
  // A log is also full for a moment when it has outrun the flushes, and then makes room by itself.
  const auto stays_full = [&] -> Task<bool> {
    for (int looks = 0; is_full(); co_await sleep(context_.runtime, 50ms)) {
      if (++looks > 20) co_return true;
    }
    co_return false;
  };
  const Error refusal(SpillSpace::kDiskFull, "the table's disks are too full for an erasure");
  if (co_await stays_full()) throw Error(refusal);
  const bool leads = !(co_await read(command.table, {partition}, {.confirmed = true})).served.empty();
  if (Leader* leader = leader_of(command.table, partition); leads && leader != nullptr) {
    const auto outcome = leader->eraser().start(std::move(command.action));
    const auto watch_disks = [&] -> Task<> {
      while (!co_await stays_full()) co_await sleep(context_.runtime, 1s);
      outcome.set(std::unexpected(refusal));
    };
    TaskScope watching;
    watching.spawn(watch_disks());
    answer = or_throw(co_await outcome);
  }
  if (answer) co_return {std::move(answer)};
  Redirect elsewhere = redirect(partition);
  co_return {std::nullopt, std::move(elsewhere.leader), std::move(elsewhere.whereabouts)};
}

Task<FindRecords::Reply> HostedTable::find(FindRecords request) {
  FindRecords::Reply reply;
  const auto find_in = [&](PartitionId partition, Batch keys) -> Task<> {
    std::optional<FoundRecords> found;
    if (const auto held = replicas_.find(partition); held != replicas_.end()) {
      const std::shared_ptr<Replica> replica = held->second;
      found = co_await replica->find(request.table, std::move(keys));
    }
    found ? reply.found.push_back(std::move(*found)) : reply.redirected.push_back(redirect(partition));
  };
  std::vector<Task<>> searches;
  searches.reserve(request.keys.size());
  for (auto& [partition, keys] : request.keys) searches.push_back(find_in(partition, std::move(keys)));
  co_await when_all(context_.runtime, std::move(searches));
  co_return reply;
}

Task<Views> HostedTable::read(TableId table, std::vector<PartitionId> partitions, ReadLevel level) {
  note_use();
  Views views;
  if (const std::vector<TableId> awaited = level.awaited_among(views_.small_dimensions);
      !awaited.empty() && !co_await context_.dimension_copies.refresh(awaited))
    co_return Views{.redirected = redirects(std::move(partitions))};
  const Instant deadline = context_.runtime.now() + kReadWaitMax;
  const auto read_one = [&](PartitionId partition) -> Task<> {
    std::optional<Snapshot> view;
    if (const auto found = replicas_.find(partition); found != replicas_.end()) {
      const std::shared_ptr<Replica> replica = found->second;
      view = co_await replica->read(table, level, deadline);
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
  std::ranges::sort(views.served, {}, &Snapshot::partition);
  if (level.sealed_through > kBeginningOfTime) {
    co_await record_unheard(views, level.sealed_through);
    co_await record_changes(views);
  }
  co_return views;
}

std::optional<TableId> HostedTable::lacked_dimension(const ReadLevel& level, Instant began) const {
  for (const TableId id : level.awaited_among(views_.small_dimensions)) {
    const DimensionCopies::Copy* const copy = context_.dimension_copies.latest(id);
    if (copy == nullptr || copy->asked_at < began) return id;
  }
  return std::nullopt;
}

Duration HostedTable::age_of_dimension(TableId dimension) const {
  const DimensionCopies::Copy* const copy = context_.dimension_copies.latest(dimension);
  return copy == nullptr ? 0us : context_.runtime.now() - copy->asked_at;
}

Task<std::optional<uint64_t>> HostedTable::tell_clock(UnheardWrites writes, Duration patience) {
  const auto make_request = [&] { return ClockCommand{table()->id, ClockCommand::NoteUnheard{writes}}; };
  const auto answer = co_await ask_role(router_, table()->id, kClock, patience, 2 * patience, make_request);
  co_return answer ? std::optional(answer->reading.version) : std::nullopt;
}

Task<std::optional<uint64_t>> HostedTable::tell_of_taken(UnheardWrites writes) {
  const std::optional<uint64_t> version = co_await tell_clock(writes, kReadWaitMax);
  if (!version) co_return version;
  const auto is_told = [&](const UnheardWrite& taken) {
    return std::ranges::any_of(writes, [&](const UnheardWrite& told) {
      return told.sender == taken.sender && told.senders_age >= taken.senders_age &&
             told.taken_at <= taken.taken_at;
    });
  };
  for (const auto& [id, replica] : replicas_) {
    if (Leader* leader = replica->leader();
        leader != nullptr && std::ranges::any_of(leader->header().unheard, is_told))
      leader->amend([&](PartitionState& header) {
        std::erase_if(header.unheard, is_told);
        header.unheard_told_in = *version;
      });
  }
  co_return version;
}

Task<> HostedTable::tell_of_all_taken() {
  try {
    co_await tell_of_taken(taken_unheard(replicas_));
  } catch (const Error& error) {
    note_if_unexpected(router_.runtime().metrics(), error,
                       {sqlstate::kUndefinedTable, sqlstate::kUnavailable});
  }
}

// A final gets no time that a write may still reach, until the clock knows of that write.
Task<> HostedTable::record_unheard(Views& views, Timestamp sealed_through) {
  const auto is_passed = [&](const Snapshot& view) {
    return std::ranges::any_of(view.header.unheard,
                               [&](const UnheardWrite& write) { return write.taken_at < sealed_through; });
  };
  UnheardWrites writes;
  for (const Snapshot& view : views.served | std::views::filter(is_passed))
    std::ranges::copy(view.header.unheard, std::back_inserter(writes));
  if (writes.empty()) co_return;
  if (const std::optional<uint64_t> version = co_await tell_of_taken(std::move(writes))) {
    for (Snapshot& view : views.served) view.header.unheard_told_in = *version;
    co_return;
  }
  for (const Snapshot& view : views.served | std::views::filter(is_passed))
    views.redirected.push_back(redirect(view.partition));
  std::erase_if(views.served, is_passed);
}

// A final counts no change that its partition could lose without the clock's noticing.
Task<> HostedTable::record_changes(Views& views) {
  std::vector<Leading> logs;
  for (const Snapshot& view : views.served) {
    if (view.header.changes.earliest_after(clock()->reading().marks.restatements_done()) < kEndOfTime)
      logs.push_back(view.through_last_change);
  }
  if (logs.empty()) co_return;
  co_await log_recorder().record(logs);
  for (const Leading& log : logs) {
    if (log_recorder().has(log)) continue;
    views.served.erase(std::ranges::find(views.served, log.partition, &Snapshot::partition));
    views.redirected.push_back(redirect(log.partition));
  }
}

}  // namespace millrace::partition
