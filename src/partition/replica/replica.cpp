#include "partition/replica/replica.h"

#include <spdlog/spdlog.h>

#include "base/spill_space.h"
#include "base/unexpected.h"
#include "partition/clock/client.h"
#include "partition/replica/colocated_store.h"
#include "partition/replica/restate.h"

namespace millrace::partition {

Replica::Replica(TableContext& context, consensus::Host& groups, PartitionId partition, const Address& self)
    : context_(context),
      groups_(groups),
      partition_(partition),
      id_(group_id(context.table->id, partition)),
      store_(context.scheduler, paths_of(context.table->id, partition), *context.table, context.change_logs,
             [this](const Error& damage) {
               if (group_ != nullptr) group_->rebuild(damage.message());
             }),
      changed_(context.runtime) {
  group_ = &groups_.open(id_, group_options(*context.table, partition), *this);
  store_.mirror(context.transport, [this, self] {
    const std::optional<Address> leader = group_->leader();
    return leader == self || awaited_image_ ? std::nullopt : leader;
  });
  store_.records().set_log(std::bind_front(&Replica::reread, this));
  if (store_.damaged()) group_->rebuild("its manifest is damaged, or names files that are missing");
  follow_table();
}

Replica::~Replica() {
  log_reads_.cancel();
  if (group_ != nullptr) groups_.close(id_);
}

void Replica::destroy(lsm::TrashBatch& trash) {
  on_leading(false);
  log_reads_.cancel();
  group_ = nullptr;
  groups_.drop(id_);
  store_.destroy(trash);
}

void Replica::follow_table() {
  store_.records().expect_to_lead(is_heir());
  if (!installing_) store_.widen(*context_.table);
  if (leader_) leader_->follow_table();
  group_->set_voters(context_.table->replicas(partition_));
}

void Replica::follow_clock() {
  // A full follower is sent no entries while the others have room, so only the clock tells it the cutoff.
  if (!leader_ && !installing_ && !context_.scheduler.has_disk_room())
    store_.expire_before(context_.clock->reading().marks.kept_from());
  store_.trim_change_logs(context_.runtime.now());
  maintain_dimensions();
  if (!leader_) return;
  leader_->follow_clock();
  // Rows that were set aside are too few to fall due, and would keep the log after the records have left it.
  store_.persist_through(store_.records().durable_position());
}

void Replica::maintain_dimensions() {
  if (installing_ || !context_.dimension_pool || !store_.has_colocated()) return;
  store_.maintain_dimensions(context_.dimension_pool, group_->leading() ? Role::kLeader
                                                      : is_heir()       ? Role::kHeir
                                                                        : Role::kOther);
}

bool Replica::has_joined_colocated() const {
  return std::ranges::all_of(std::views::keys(context_.colocated.tables), [this](TableId id) {
    const auto joined = context_.colocated.joined.find(id);
    if (joined == context_.colocated.joined.end()) return true;
    const auto traces_changes = [&](const AttachedDimension& logged) {
      return logged.id == id && logged.sides.includes(joined->second);
    };
    return store_.colocated(id) != nullptr && store_.colocated(id)->in_effect() &&
           std::ranges::any_of(store_.header().colocated, traces_changes);
  });
}

// Null unless this replica has a leader for that table.
Store* Replica::led_store(TableId table) {
  if (!leader_ || leader_->of(table) == nullptr) return nullptr;
  return table == id_.table ? &store_ : &store_.colocated(table)->rows;
}

// Voters stand for election in their order, so the others are unlikely to need their entries' rows.
bool Replica::is_heir() const {
  const std::optional<Address> leader = group_->leader();
  Rpc& rpc = context_.router.rpc();
  const Replicas& replicas = context_.table->replicas(partition_);
  const auto heir = std::ranges::find_if(replicas, [&](const Address& node) {
    return node == rpc.self() || (node != leader.value_or(replicas.front()) && rpc.can_reach(node));
  });
  return heir != replicas.end() && *heir == rpc.self();
}

Task<std::vector<std::pair<lsm::Position, Bytes>>> Replica::reread(lsm::Position first, lsm::Position last) {
  auto commands = co_await group_->reread(first, last);
  if (!commands) group_->rebuild(commands.error().message());
  std::vector<std::pair<lsm::Position, Bytes>> entries = or_throw(std::move(commands));
  for (auto& [position, bytes] : entries) bytes = from_bytes<Entry>(std::move(bytes)).records;
  co_return entries;
}

bool Replica::may_rest(Timestamp due) {
  if (is_restating_) return false;
  if (!leader_ || due <= store_.header().cutoff) return true;
  const Snapshot view = store_.view(partition_);
  return !view.records.extent({.end = due}) && !view.aside.extent({.end = due});
}

void Replica::set_resting(bool rests) {
  group_->set_may_rest(rests);
  // Only views read it, and it is trimmed as the clock goes.
  if (rests) store_.clear_change_logs();
}

void Replica::follow_settling() {
  store_.records().expect_to_lead(is_heir());
  if (!installing_) store_.records().flush_before(context_.settled_before);
}

Task<std::optional<bool>> Replica::restate(TimeRange period, uint64_t token, Instant deadline) {
  while (leader_) {
    if (std::ranges::count(restated_calls_, token) > 0) co_return true;
    if (!context_.scheduler.has_disk_room() || group_->lives_on_reserve())
      throw Error(SpillSpace::kDiskFull, "the table's disks are too full for a restatement");
    if (!is_restating_) start_restating(period, token);
    if (co_await changed_.wait_until(deadline)) continue;
    if (restating_failure_) throw Error(*restating_failure_);
    co_return false;
  }
  co_return std::nullopt;
}

void Replica::start_restating(TimeRange period, std::optional<uint64_t> token) {
  is_restating_ = true;
  begin_restating(*leader_, period);
  restatement_.spawn(run_restating(token));
}

// A call that was given up half way would leave records both saved and set aside, so it is tried until it
// ends.
Task<> Replica::run_restating(std::optional<uint64_t> token) {
  constexpr size_t kCallsKept = 64;
  constexpr Duration kRetryPauseMax = 10s;
  for (Duration pause = 100ms;; pause = std::min(2 * pause, kRetryPauseMax)) {
    try {
      co_await restate_partition(context_, partition_, *leader_, store_, changed_);
      break;
    } catch (const Error& error) {
      if (!restating_failure_)
        spdlog::warn("restating partition {} of {} failed, and will be tried again: {}", partition_,
                     context_.table->name, error.message());
      restating_failure_ = Error(error.code(), "{}; the restatement goes on by itself", error.message());
    }
    co_await sleep(context_.runtime, pause);
  }
  is_restating_ = false;
  restating_failure_.reset();
  if (token) restated_calls_.push_back(*token);
  if (restated_calls_.size() > kCallsKept) restated_calls_.erase(restated_calls_.begin());
  changed_.notify();
}

Task<std::optional<Snapshot>> Replica::read(TableId table, ReadLevel level, Instant deadline) {
  if (level.confirmed && (!leader_ || !co_await group_->read_index())) co_return std::nullopt;
  if (leader_ && store_.header().fence < level.fence)
    leader_->amend([&](PartitionState& header) { header.fence = std::max(header.fence, level.fence); });
  if (leader_ && leader_->header().read_mark < level.read_through)
    leader_->amend([&](PartitionState& header) { header.read_mark = level.read_through; });
  const consensus::Term term = leading_.term;
  const std::optional<consensus::LogIndex> joined_at =
      leader_ && level.joins
          ? leader_->follow_small_dimensions(level.awaited_among(context_.views->small_dimensions))
          : 0;
  while (leader_ && !store_.damaged() && joined_at && (!level.joins || leading_.term == term)) {
    const Store* store = led_store(table);
    const PartitionState& header = (store != nullptr ? *store : store_).header();
    if (store != nullptr && store_.knows_dimensions() && (!level.joins || has_joined_colocated()) &&
        header.seal >= level.sealed_through && header.restated >= level.restated &&
        header.read_mark >= level.read_through && header.fence >= level.fence &&
        header.epoch >= level.epoch && header.retention_epoch >= level.retention_epoch &&
        leading_.last_command >= *joined_at) {
      Snapshot view = store->view(partition_);
      if (store == &store_) leader_->small_dimensions().add_to(view);
      view.header.doubted_in = leader_->header().doubted_in;  // It may have yet to log that.
      view.last_loss = leading_.last_loss;
      view.through_last_change = leading_;
      view.through_last_change.last_command = last_change_;
      // Whoever has seen a change of a dimension must find it in the views too.
      while (store_.colocated(table) != nullptr && store_.colocated(table)->settled_at() < view.position) {
        if (!co_await changed_.wait_until(deadline)) co_return std::nullopt;
      }
      co_return view;
    }
    leader_->hurry_seal(level.sealed_through);
    if (!co_await changed_.wait_until(deadline)) break;
  }
  co_return std::nullopt;
}

Task<std::optional<FoundRecords>> Replica::find(TableId table, Batch keys) {
  const auto leads = [this, table, term = leading_.term] {
    return led_store(table) != nullptr && leading_.term == term;
  };
  if (!leads() || !co_await group_->read_index() || !leads()) co_return std::nullopt;
  std::optional<FoundRecords> found =
      co_await find_in_tree(context_.runtime, led_store(table)->records(), std::move(keys), leads);
  if (!found) co_return std::nullopt;
  for (const consensus::LogIndex staged = leader_->last_proposed(); leading_.last_command < staged;) {
    co_await changed_.wait();
    if (!leads()) co_return std::nullopt;
  }
  co_return found;
}

void Replica::apply(consensus::LogIndex index, Bytes command) {
  const auto entry = from_bytes<Entry>(command);
  if (stop_for_image(index, entry)) return;
  if (entry.changes_rows()) note_change(index, command);
  if (leader_) {
    const uint64_t changes = store_.header().change_count;
    leader_->commit(index);
    leading_.last_command = index;
    if (store_.header().change_count != changes) last_change_ = index;
  } else {
    store_.follow(index, entry, context_.runtime.now());
  }
  changed_.notify();
}

void Replica::on_leading(bool leading) {
  restatement_.cancel();
  is_restating_ = false;
  restating_failure_.reset();
  restated_calls_.clear();
  taking_over_.cancel();
  context_.clock->note_use();
  if (leader_) context_.admission_queue.dismiss(context_.table->id);
  leader_.reset();
  if (leading) taking_over_.spawn(take_over());
  changed_.notify();
}

Task<> Replica::take_over() {
  // The term's first entry has been applied, and is no command.
  leading_ = {partition_, group_->term(), group_->members().last_loss, group_->applied() - 1};
  const Instant began = context_.runtime.now();
  try {
    co_await store_.catch_up();
  } catch (const Error& error) {
    note_if_unexpected(context_.runtime.metrics(), error,
                       {sqlstate::kDamaged, sqlstate::kIo, sqlstate::kUnavailable});
    co_return;  // The replica is being rebuilt, and another will lead.
  }
  if (const Duration took = context_.runtime.now() - began; took >= 100ms)
    spdlog::info("took over partition {} of {} in {} ms", partition_, context_.table->name, took / 1ms);
  leading_.first_seal = store_.header().seal;
  leading_.last_command = last_change_ = std::min(store_.records().position(), leading_.inherited);
  leader_ = std::make_unique<Leader>(context_, *group_, store_);
  follow_clock();
  if (const std::optional<TimeRange> period = store_.header().restating)
    start_restating(*period, std::nullopt);
  changed_.notify();
  if (leader_->is_in_doubt()) taking_over_.spawn(resolve_doubt());
  co_await catch_up_with_epoch();
}

Task<> Replica::resolve_doubt() {
  LogRecorder& recorder = *context_.log_recorder;
  const Leading log = leading_;
  for (co_await recorder.record({log}); !recorder.has(log); co_await recorder.record({log}))
    co_await sleep(context_.runtime, 50ms);
  leader_->end_doubt(recorder.seal());
}

// A leader whose catalog is behind its log takes no write.
Task<> Replica::catch_up_with_epoch() {
  const auto tables_behind = [this] {
    std::vector tables{context_.table};
    std::ranges::copy(std::views::values(context_.colocated.tables), std::back_inserter(tables));
    std::erase_if(tables, [this](const TablePtr& table) {
      return led_store(table->id) == nullptr || led_store(table->id)->header().epoch <= table->epoch;
    });
    return tables;
  };
  while (!tables_behind().empty() && !co_await context_.router.refresh())
    co_await sleep(context_.runtime, 100ms);
  // Only a loss that was accepted leaves the catalog itself behind.
  for (const TablePtr& table : tables_behind())
    leader_->of(table->id)->amend([&](PartitionState& header) { header.epoch = table->epoch; });
}

Task<> Replica::install(consensus::ReceivedSnapshot snapshot) {
  if (awaited_image_ && snapshot.index < awaited_image_->position)
    throw Error(sqlstate::kUnavailable, "that replica has not been restored yet");
  installing_ = true;
  const std::shared_ptr<void> until_done(nullptr, [this](void* /*unused*/) { installing_ = false; });
  rows_changed_by_.reset();
  co_await store_.install(std::move(snapshot));
  awaited_image_.reset();
  store_.widen(*context_.table);
}

}  // namespace millrace::partition
