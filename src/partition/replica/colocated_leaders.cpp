#include "partition/replica/colocated_leaders.h"

#include "lsm/rows/keys.h"
#include "partition/replica/colocated_store.h"
#include "partition/replica/rejoin.h"

namespace millrace::partition {
namespace {

// Entries that come during a search are read on a worker, but the last few must be on the event loop.
constexpr int kRoundsOnWorker = 3;
// A small change takes effect at a beat, and so shares its syncs and messages. A load would be slowed down.
constexpr size_t kKeysAwaitingBeatMax = 256;
constexpr Duration kRetryPause = 100ms;

}  // namespace

struct ColocatedLeaders::Led {
  Led(TableId id, const TableContext& facts) : id(id), context(facts.for_dimension()) {}

  TableId id;
  TableContext context;
  std::optional<Leader> leader;           // Once this node's catalog has the dimension.
  std::vector<PendingOutcomes> outcomes;  // They are answered when their change takes effect.
  std::optional<Future<>> committed;      // Likewise.
  bool is_rejoining = false;
  std::vector<std::pair<consensus::LogIndex, Bytes>> unsearched;  // The records proposed meanwhile.
  TaskScope tasks;
};

ColocatedLeaders::ColocatedLeaders(Leader& partition)
    : partition_(partition), committed_(partition.context_.runtime) {}

ColocatedLeaders::~ColocatedLeaders() = default;

Leader* ColocatedLeaders::find(TableId id) const {
  const auto found = led_.find(id);
  return found == led_.end() || !found->second->leader ? nullptr : &*found->second->leader;
}

AttachedDimension* ColocatedLeaders::attached(TableId id) const {
  std::vector<AttachedDimension>& all = partition_.header_.colocated;
  const auto found = std::ranges::find(all, id, &AttachedDimension::id);
  return found == all.end() ? nullptr : &*found;
}

void ColocatedLeaders::follow_catalog() {
  const ColocatedDimensions& known = partition_.context_.colocated;
  // After a loss the trees may be ahead of the log, and a restore brings its own.
  if (known.epoch != partition_.header_.epoch || partition_.context_.table->is_restoring ||
      partition_.group_.next_index() <= partition_.store_.seen_through())
    return;
  std::vector<AttachedDimension> all = partition_.header_.colocated;
  std::erase_if(all, [&](const AttachedDimension& dimension) {
    return dimension.epoch < known.epoch && !known.tables.contains(dimension.id);
  });
  for (const auto& [id, table] : known.tables) {
    if (attached(id) == nullptr)
      all.push_back(
          {id, types_of(table->schema), table->key, partition_.group_.next_index(), false, known.epoch});
  }
  for (AttachedDimension& dimension : all) {
    if (const auto joined = known.joined.find(dimension.id); joined != known.joined.end()) {
      if (!dimension.is_joined || dimension.epoch < known.epoch) dimension.sides = joined->second;
      dimension.sides.add(joined->second);
      dimension.is_joined = true;
      dimension.epoch = known.epoch;
    } else if (dimension.epoch < known.epoch && !dimension.is_pending()) {
      dimension.is_joined = false;
    }
  }
  if (all != partition_.header_.colocated)
    partition_.amend([&](PartitionState& header) { header.colocated = std::move(all); });
}

void ColocatedLeaders::follow() {
  follow_catalog();
  std::erase_if(led_, [&](const auto& entry) { return attached(entry.first) == nullptr; });
  const TableContext& facts = partition_.context_;
  for (const AttachedDimension& dimension : partition_.header_.colocated) {
    ColocatedStore* store = partition_.store_.colocated(dimension.id);
    if (store == nullptr) continue;
    std::unique_ptr<Led>& led = led_[dimension.id];
    if (!led) led = std::make_unique<Led>(dimension.id, facts);
    if (dimension.is_pending()) start_rejoin(*led);

    const auto table = facts.colocated.tables.find(dimension.id);
    if (table == facts.colocated.tables.end()) continue;
    if (std::exchange(led->context.table, table->second) != table->second) store->rows.widen(*table->second);
    if (!led->leader) led->leader.emplace(led->context, partition_.group_, store->rows, this);
    led->leader->follow_table();
  }
}

Timestamp ColocatedLeaders::pending_from() const {
  Timestamp from = kEndOfTime;
  for (const AttachedDimension& dimension : partition_.header_.colocated)
    from = std::min(from, dimension.pending_from);
  return from;
}

void ColocatedLeaders::note_proposed(consensus::LogIndex index, const Bytes& records) {
  for (const auto& [id, led] : led_) {
    if (led->is_rejoining && !records.empty()) led->unsearched.emplace_back(index, records);
  }
}

void ColocatedLeaders::note_committed() {
  if (led_.size() < partition_.header_.colocated.size()) follow();
  committed_.notify();
}

bool ColocatedLeaders::is_pending(TableId id) const { return attached(id)->is_pending(); }

void ColocatedLeaders::log(TableId id, const Entry& entry, std::vector<PendingOutcomes> outcomes,
                           std::optional<Future<>> committed) {
  AttachedDimension& dimension = *attached(id);
  if (dimension.is_joined && !entry.records.empty()) {
    if (const Batch keys = DimensionChange(entry.records, dimension.key).keys; keys.rows > 0)
      dimension.pending_from = std::min(dimension.pending_from, lsm::extent_of(keys.columns.back()).begin);
  }
  Led& led = *led_.at(id);
  if (dimension.is_pending()) {
    std::ranges::move(std::exchange(outcomes, {}), std::back_inserter(led.outcomes));
    if (committed) led.committed = std::exchange(committed, std::nullopt);
  }
  // A backup leaves out the entries without rows, so this one must itself say what it has rows of.
  partition_.header_changed_ = true;
  partition_.log_entry({partition_.group_.next_index(),
                        {.dimension = id, .nested = to_bytes(entry)},
                        std::move(outcomes),
                        std::move(committed)},
                       {}, LateRows(kBeginningOfTime, kBeginningOfTime));
  if (dimension.is_pending()) start_rejoin(led);
}

void ColocatedLeaders::start_rejoin(Led& led) {
  if (!std::exchange(led.is_rejoining, true)) led.tasks.spawn(rejoin(led));
}

Task<> ColocatedLeaders::rejoin(Led& led) {
  Runtime& runtime = partition_.context_.runtime;
  const lsm::Tree& records = partition_.store_.records();
  co_await sleep(runtime, 0us);  // The beat may have more of its rows.
  for (const consensus::LogIndex last = partition_.last_proposed(); records.position() < last;)
    co_await committed_.wait();

  const ColocatedStore& store = *partition_.store_.colocated(led.id);
  const Timestamp from = attached(led.id)->pending_from;
  const JoinSides sides = attached(led.id)->sides;
  size_t changed_keys = 0;
  for (const Batch& keys : store.pending_keys()) changed_keys += keys.rows;
  const auto search = std::make_shared<RejoinSearch>(
      *partition_.context_.table, records.shape().types, records.snapshot(),
      RejoinSearch::Change{store.rows.records().shape().types, from, store.in_effect(), store.cache.state(),
                           store.pending_keys(), sides});
  std::erase_if(led.unsearched, [&](const auto& entry) { return entry.first <= records.position(); });
  // Finals or reads may be waiting.
  const Priority priority =
      from >= partition_.header_.seal || !store.in_effect() ? Priority::kPane : Priority::kScan;
  while (co_await offload(runtime, priority, [search] { return search->step(); })) {
  }
  for (int round = 0; round < kRoundsOnWorker && !led.unsearched.empty(); ++round) {
    co_await offload(runtime, Priority::kIntake, [search, entries = std::exchange(led.unsearched, {})] {
      for (const auto& [index, logged] : entries) search->add_entry(logged, true);
    });
  }
  if (changed_keys <= kKeysAwaitingBeatMax) co_await partition_.context_.group_commit.next_beat();
  while (!partition_.group_.leading() || partition_.group_.is_exhausted())
    co_await sleep(runtime, kRetryPause);
  for (const auto& [index, logged] : std::exchange(led.unsearched, {})) search->add_entry(logged, false);
  led.is_rejoining = false;
  // A view that has come meanwhile may join records that the search has passed over.
  sides.includes(attached(led.id)->sides) ? log_rejoin(led, *search) : start_rejoin(led);
}

void ColocatedLeaders::log_rejoin(Led& led, const RejoinSearch& search) {
  const std::optional<Batch> records = search.records();
  Metrics& metrics = partition_.context_.runtime.metrics();
  LateRows late = partition_.start_late_rows();
  const Timestamp expired_before = partition_.limits_at(partition_.context_.clock->time()).expired_before;
  if (records) {
    late.add_rejoined(led.id, *records, partition_.context_.table->event_time, expired_before);
    metrics["dimension_records_rejoined_total"] += records->rows;
  } else if (!lsm::is_empty(search.extent())) {
    late.add_rejoined(led.id, search.extent(), expired_before);
    ++metrics["dimension_periods_rejoined_total"];
  }
  // An entry's changes are of one dimension, or else of records.
  if (partition_.doubted_ || partition_.small_dimensions_.has_differences())
    partition_.log_entry({partition_.group_.next_index()}, {}, partition_.start_late_rows());
  attached(led.id)->pending_from = kEndOfTime;
  partition_.header_changed_ = true;
  partition_.log_entry({partition_.group_.next_index(),
                        {},
                        std::exchange(led.outcomes, {}),
                        std::exchange(led.committed, std::nullopt)},
                       {}, late);
}

}  // namespace millrace::partition
