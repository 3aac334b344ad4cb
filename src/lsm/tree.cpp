#include "lsm/tree.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "base/handle.h"
#include "lsm/merge_policy.h"
#include "lsm/snapshot_state.h"
#include "lsm/upkeep.h"

namespace millrace::lsm {
namespace {

FlushedTimes flushed_after(const Components& components, uint64_t generation) {
  FlushedTimes times;
  for (const ComponentPtr& component : components) {
    if (component->generation > generation) times.add(component->info.extent);
  }
  return times;
}

// Those rows of a replayed entry that the checkpoint does not hold.
Rows unsaved_rows(const Checkpoint& checkpoint, Position position, std::span<const int64_t> times) {
  Rows rows;
  for (uint32_t row = 0; row < times.size(); ++row) {
    const auto slice = std::ranges::upper_bound(checkpoint.unsaved, timestamp(times[row]), {},
                                                [](const UnsavedSlice& unsaved) { return unsaved.time.end; });
    if (slice != checkpoint.unsaved.end() && slice->time.contains(timestamp(times[row])) &&
        position >= slice->first)
      rows.push_back(row);
  }
  return rows;
}

}  // namespace

class Tree::Impl {
 public:
  Impl(Scheduler& scheduler, std::string directory, Shape shape, OnDamage on_damage)
      : scheduler(scheduler),
        runtime(scheduler.storage()->runtime),
        store(scheduler.storage(), directory, [this](const Error& error) { report_damage(error); }),
        directory_(std::move(directory)),
        on_damage_(std::move(on_damage)) {
    try {
      store.load();
    } catch (const Error& error) {
      if (!error.is(sqlstate::kDamaged)) throw;
      damaged = true;
      notice_ = runtime.after(0us, [this, error] { announce(error); });
    }
    restore(std::move(shape));
    if (!damaged) start_upkeep();
  }

  ~Impl() { scheduler.account_memory(accounted_bytes_, 0); }

  // Makes memory what it would be after a restart.
  void restore(Shape shape) {
    const Checkpoint& checkpoint = store.checkpoint();
    contents.emplace(Contents{store, MemoryTable(std::move(shape), scheduler.storage()->tuning),
                              checkpoint.durable, store.cutoff()});
    memory().widen(checkpoint.types);
    if (!checkpoint.carried.empty()) memory().restore_strays(from_bytes<Batch>(checkpoint.carried));
    positions_known_after = checkpoint.through;
    account_memory();
  }

  void start_upkeep() {
    upkeep.emplace(scheduler, *contents, [this] { account_memory(); });
  }

  void account_memory() {
    const size_t bytes = memory().memory_bytes();
    if (bytes != accounted_bytes_) scheduler.account_memory(std::exchange(accounted_bytes_, bytes), bytes);
  }

  MemoryTable& memory() { return contents->memory; }

  const FlushedTimes& flushed_times() {
    if (flushed_times_of_.lock() != store.components()) {
      flushed_times_of_ = store.components();
      flushed_times_ = flushed_after(*store.components(), 0);
    }
    return flushed_times_;
  }

  Task<> install(Bytes meta, std::vector<std::string> paths) {
    upkeep.reset();
    notice_ = nullptr;
    installing_ = true;
    const auto resume = on_release([this] {
      installing_ = false;
      if (!damaged) start_upkeep();
    });
    co_await store.install(std::move(meta), std::move(paths));
    restore(memory().shape());
    damaged = false;
    ++runtime.metrics()["lsm_installs_total"];
  }

  Scheduler& scheduler;
  Runtime& runtime;
  Store store;
  std::optional<Contents> contents;
  Position positions_known_after = 0;
  bool damaged = false;

 private:
  void report_damage(const Error& error) {
    if (std::exchange(damaged, true)) return;
    upkeep.reset();
    if (!installing_) announce(error);
  }

  // The owner may destroy the tree.
  void announce(const Error& error) {
    spdlog::error("{}: {}", directory_, error.message());
    ++runtime.metrics()["lsm_damage_found_total"];
    if (on_damage_) std::invoke(OnDamage(on_damage_), error);
  }

  std::string directory_;
  OnDamage on_damage_;
  Timer notice_;
  bool installing_ = false;
  size_t accounted_bytes_ = 0;
  FlushedTimes flushed_times_;
  std::weak_ptr<const Components> flushed_times_of_;

 public:
  std::optional<Upkeep> upkeep;  // None while damaged or installing.
};

Tree::Tree(Scheduler& scheduler, std::string directory, Shape shape, OnDamage on_damage)
    : impl_(std::make_unique<Impl>(scheduler, std::move(directory), std::move(shape), std::move(on_damage))) {
}

Tree::~Tree() = default;

const Shape& Tree::shape() const { return impl_->memory().shape(); }

void Tree::widen(std::span<const Type> types) { impl_->memory().widen(types); }

void Tree::admit(Position position, const Batch& batch, RowSpan rows, const AdmitRules& rules,
                 std::span<Verdict> verdicts) {
  const FlushedTimes unsearched = rules.searched && *rules.searched < impl_->store.generation()
                                      ? flushed_after(*impl_->store.components(), *rules.searched)
                                      : FlushedTimes();
  impl_->memory().admit(position, batch, rows, rules.insertable,
                        rules.searched ? unsearched : impl_->flushed_times(), verdicts, impl_->runtime.now());
  impl_->account_memory();
}

void Tree::append(Position position, const Batch& batch) {
  if (position <= this->position() || batch.rows == 0) return;
  const Checkpoint& checkpoint = impl_->store.checkpoint();
  Rows rows;
  if (position <= checkpoint.through) {
    rows = unsaved_rows(checkpoint, position, batch.columns[shape().time].as<int64_t>());
  } else {
    rows.resize(batch.rows);
    std::iota(rows.begin(), rows.end(), 0);
  }
  impl_->memory().append(position, batch, rows, impl_->runtime.now());
  impl_->account_memory();
}

Batch Tree::staged(Position position) const { return impl_->memory().staged(position); }

void Tree::commit(Position position, Bytes note) {
  Commit& committed = impl_->contents->committed;
  if (position <= committed.position) return;
  impl_->memory().commit(position, committed);
  committed = {position, std::move(note)};
  if (impl_->upkeep) impl_->upkeep->check_strays();
}

void Tree::discard_staged() {
  impl_->memory().discard_staged();
  impl_->account_memory();
}

Position Tree::position() const { return impl_->contents->committed.position; }

const Bytes& Tree::note() const { return impl_->contents->committed.note; }

Position Tree::durable_position() const { return impl_->store.checkpoint().durable.position; }

void Tree::flush_before(Timestamp time) {
  if (impl_->upkeep) impl_->upkeep->flush_before(time);
}

void Tree::persist_through(Position position) {
  if (impl_->upkeep) impl_->upkeep->persist_through(position);
}

void Tree::drop_before(Timestamp cutoff) {
  impl_->contents->cutoff = std::max(impl_->contents->cutoff, cutoff);
}

Snapshot Tree::snapshot() const {
  return Snapshot(std::make_shared<Snapshot::State>(
      Snapshot::State{shape(), position(), impl_->store.generation(), impl_->contents->cutoff,
                      impl_->positions_known_after, impl_->memory().views(), impl_->store.components()}));
}

Stats Tree::stats() const {
  const Components& components = *impl_->store.components();
  Stats stats{.records = impl_->memory().committed_rows(),
              .memory_bytes = impl_->memory().memory_bytes(),
              .disk_bytes = bytes_of(components) + impl_->store.checkpoint().carried.size(),
              .components = components.size(),
              .merge_backlog_bytes = impl_->upkeep ? impl_->upkeep->merge_backlog_bytes() : 0};
  for (const ComponentPtr& component : components) stats.records += component->info.rows;
  return stats;
}

bool Tree::damaged() const { return impl_->damaged; }

Export Tree::export_durable() const { return impl_->store.export_all(); }

Task<> Tree::install(Bytes meta, std::vector<std::string> paths) {
  return impl_->install(std::move(meta), std::move(paths));
}

void Tree::destroy() {
  impl_->upkeep.reset();
  try {
    impl_->store.destroy();
  } catch (const Error& error) {
    spdlog::warn("cannot delete a dropped tree: {}", error.message());
  }
}

}  // namespace millrace::lsm
