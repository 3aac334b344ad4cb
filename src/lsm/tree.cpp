#include "lsm/tree.h"

#include <spdlog/spdlog.h>

#include "base/handle.h"
#include "column/prefetch.h"
#include "lsm/background/merge_policy.h"
#include "lsm/background/upkeep.h"
#include "lsm/copy/mirror.h"
#include "lsm/read/snapshot_state.h"
#include "lsm/read/stored_keys.h"
#include "lsm/rows/keys.h"
#include "lsm/rows/logged_rows.h"

namespace millrace::lsm {
namespace {

constexpr size_t kEncodedBytesMax = 64 << 10;

}  // namespace

class Tree::Impl {
 public:
  Impl(Scheduler& scheduler, std::string directory, Shape shape, OnDamage on_damage)
      : runtime(scheduler.storage()->runtime),
        store(scheduler.storage(), directory, [this](const Error& error) { report_damage(error); }),
        contents(scheduler, store, std::move(shape)),
        upkeep(scheduler, contents),
        directory_(std::move(directory)),
        on_damage_(std::move(on_damage)) {
    try {
      store.load();
      contents.restart();
    } catch (const Error& error) {
      if (!error.is(sqlstate::kDamaged) && !error.is(sqlstate::kIo)) throw;
      damaged = true;
      stop_background();
      notice_ = runtime.after(0us, [this, error] { announce(error); });
    }
  }

  void set_source(ComponentTransport& transport, Source source) {
    transport_ = &transport;
    source_ = std::move(source);
    if (!paused_) start_background();
  }

  void stop_background() {
    mirror.reset();
    paused_ = upkeep.pause();
  }

  void stop_following() {
    if (mirror) mirror->stop_following();
    upkeep.set_following(false);
  }

  // For a call that needs every row in memory.
  Contents& caught_up() {
    stop_following();
    while (contents.has_deferred()) {
      const Position applied = contents.applied().position;
      contents.replay_some();
      invariant(contents.applied().position > applied,
                "rows that were left to the log are caught up with first");
    }
    return contents;
  }

  Snapshot snapshot_with(std::vector<SliceView> slices) {
    return Snapshot(std::make_shared<Snapshot::State>(
        Snapshot::State{contents.memory().shape(), contents.latest().position, store.generation(),
                        contents.cutoff(), contents.positions_known_after(), std::move(slices),
                        store.records(), contents.tombstones(), store.receipts()}));
  }

  const StoredKeys& stored_keys() {
    // Not by the manifest's version: an install can bring the same one, with other copies of its components.
    if (stored_keys_of_.lock() != store.components()) {
      stored_keys_ = StoredKeys(*store.components());
      stored_keys_of_ = store.components();
    }
    return stored_keys_;
  }

  // Gives each row the verdict that it is to have unless its key is in memory.
  void presume(const Offer& offer, std::span<const int64_t> times, std::span<const uint32_t> hashes,
               Verdict* verdicts) {
    const TimeRange insertable = offer.rules.insertable;
    const bool any_flushed = vectorized([=, begin = micros(insertable.begin), end = micros(insertable.end),
                                         flushed_end = micros(stored_keys().end())] {
      Verdict* __restrict const to = verdicts;
      bool early = false;
      for (size_t i = 0; i < times.size(); ++i) {
        early |= times[i] < flushed_end;
        const bool within = times[i] >= begin && times[i] < end;
        to[i] = within ? Verdict::kInserted : Verdict::kAbsent;
      }
      return early;
    });
    const uint64_t searched = offer.rules.searched.value_or(0);
    if (!any_flushed || searched == store.generation()) return;
    for (const uint32_t row : stored_keys().maybe_among(consecutive(times.size()), times, hashes, searched))
      verdicts[row] = Verdict::kUnknown;
  }

  Task<> install(Bytes meta, std::vector<std::string> paths) {
    stop_background();
    notice_ = nullptr;
    installing_ = true;
    const auto resume = on_release([this] {
      installing_ = false;
      if (!damaged) start_background();
    });
    co_await store.install(std::move(meta), std::move(paths));
    contents.restart();
    upkeep.forget_requests();
    // Another component may have failed a check while this ran.
    if (std::ranges::any_of(*store.components(),
                            [](const ComponentPtr& c) { return c->failed_check.load(); })) {
      throw Error(sqlstate::kDamaged, "a component that was kept is damaged");
    }
    damaged = false;
    ++runtime.metrics()["lsm_installs_total"];
  }

  Runtime& runtime;
  Store store;
  Contents contents;
  Upkeep upkeep;
  std::optional<Mirror> mirror;
  bool damaged = false;

 private:
  void start_background() {
    paused_ = nullptr;
    if (transport_ != nullptr) mirror.emplace(*transport_, directory_, source_, contents, upkeep);
  }

  void report_damage(const Error& error) {
    if (std::exchange(damaged, true)) return;
    stop_background();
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
  ComponentTransport* transport_ = nullptr;
  Source source_;
  std::shared_ptr<void> paused_;  // While damaged, installing or destroyed.
  Timer notice_;
  bool installing_ = false;
  StoredKeys stored_keys_;
  std::weak_ptr<const Components> stored_keys_of_;
};

Tree::Tree(Scheduler& scheduler, std::string directory, Shape shape, OnDamage on_damage)
    : impl_(std::make_unique<Impl>(scheduler, std::move(directory), std::move(shape), std::move(on_damage))) {
}

Tree::~Tree() = default;

const Shape& Tree::shape() const { return impl_->contents.memory().shape(); }

void Tree::widen(std::span<const Type> types) { impl_->contents.memory().widen(types); }
void Tree::set_same_record(SameRecord same_record) {
  impl_->contents.memory().set_same_record(std::move(same_record));
}

Bytes Tree::admit(Position position, std::span<const Offer> offers) {
  Contents& contents = impl_->caught_up();
  if (offers.empty()) return {};
  contents.memory().prefetch_slices();
  Offered offered(offers);
  for (size_t i = 0; i < offers.size(); ++i) {
    const size_t start = offered.starts[i];
    impl_->presume(offers[i], std::span(offered.times).subspan(start, offers[i].rows.size()),
                   std::span(offered.hashes).subspan(start, offers[i].rows.size()),
                   offered.verdicts.data() + start);
  }
  Bytes staged = contents.memory().admit(position, offered, impl_->runtime.now());
  contents.account_memory();
  offered.give_verdicts();
  return staged;
}

uint64_t Tree::sift(const Arrival& arrival, RowSpan rows, std::span<Verdict> verdicts) const {
  impl_->upkeep.expect_late_rows();
  for (const uint32_t row : rows) verdicts[row] = Verdict::kAbsent;
  for (const uint32_t row :
       impl_->stored_keys().maybe_among(Rows(rows.begin(), rows.end()), arrival.times(), arrival.hashes(), 0))
    verdicts[row] = Verdict::kUnknown;
  return impl_->store.generation();
}

Position Tree::look_up(const Probe& probe, std::span<Finding> findings) {
  Contents& contents = impl_->caught_up();
  const auto times = probe.rows.columns[shape().time].as<int64_t>();
  const Bytes hashes = identity_hashes(probe.rows, shape().key, shape().time);
  std::map<uint64_t, Rows> by_search;
  const auto [for_disk, last_position] = contents.memory().look_up(probe, hashes.as<uint32_t>(), findings);
  for (const uint32_t row : for_disk) {
    if (findings[row].searched != impl_->store.generation()) by_search[findings[row].searched].push_back(row);
  }
  contents.account_memory();
  for (auto& [searched, rows] : by_search) {
    for (const uint32_t row :
         impl_->stored_keys().maybe_among(std::move(rows), times, hashes.as<uint32_t>(), searched))
      findings[row].verdict = Verdict::kUnknown;
  }
  const ErasureRules& rules = *contents.memory().tombstones().view()->rules;
  if (rules.empty()) return last_position;
  const auto read = [&](uint32_t column) { return probe.rows.columns[column]; };
  for (const uint32_t row : rules.among(read)) findings[row] = {};
  for (size_t row = 0; const Position erased_at : rules.whole_erasures_of(read)) {
    if (Finding& finding = findings[row++]; finding.last_tombstone < erased_at)
      finding.deleted_version = kNoVersion;
  }
  return last_position;
}

Bytes Tree::correct(Position position, const Batch& added, const Batch& hidden) {
  if (added.rows + hidden.rows == 0) return {};
  Contents& contents = impl_->caught_up();
  contents.memory().hide(position, hidden);
  contents.memory().add(position, added, impl_->runtime.now());
  contents.account_memory();
  return encode_corrections(added, hidden);
}

Bytes Tree::erase(Position position, Erasure erasure) {
  Bytes logged = encode_erasure(erasure);
  impl_->caught_up().append(position, {.erasure = std::make_shared<Erasure>(std::move(erasure))});
  return logged;
}

bool Tree::is_sweeping() const { return impl_->contents.memory().tombstones().view()->sweeps.is_running(); }

bool Tree::finish_sweep(Position position) {
  const Checkpoint& checkpoint = impl_->store.checkpoint();
  if (!damaged() && checkpoint.sweeps.ended >= checkpoint.earlier_positions + position) return true;
  if (this->position() >= position) persist_through(position);
  if (impl_->mirror) impl_->mirror->wake();
  return false;
}

Task<> Tree::add_receipts(Batch receipts) {
  const ComponentPtr component = co_await impl_->upkeep.write_receipts([receipts] { return receipts; });
  if (component) co_await impl_->store.apply({.added = {component}});
}

void Tree::prefetch() const { millrace::prefetch(impl_.get(), sizeof(Impl)); }

void Tree::append(Position position, const Batch& batch) {
  impl_->caught_up().append(position, {batch, consecutive(batch.rows)});
}

void Tree::commit(Position position, Bytes note) {
  impl_->caught_up().commit({position, std::move(note)});
  impl_->upkeep.check_strays();
}

void Tree::commit_encoded(Position position, std::string_view rows) {
  impl_->contents.defer({position}, rows);
  if (impl_->contents.deferred_bytes() < kEncodedBytesMax) return;
  impl_->caught_up();
  impl_->upkeep.check_strays();
}

void Tree::discard_staged() {
  impl_->contents.memory().discard_staged();
  impl_->contents.account_memory();
}

void Tree::mirror(ComponentTransport& transport, Source source) {
  impl_->set_source(transport, std::move(source));
}

void Tree::defer(Position position, std::string_view rows, Bytes note) {
  impl_->contents.defer({position, std::move(note)}, rows);
  impl_->upkeep.set_following(true);
  if (impl_->mirror) impl_->mirror->keep_following();
}

void Tree::set_log(Reread reread) { impl_->contents.set_log(std::move(reread)); }

void Tree::expect_to_lead(bool expected) { impl_->contents.expect_to_lead(expected); }

Task<> Tree::catch_up() {
  if (impl_->contents.is_worth_workers()) {
    impl_->stop_following();
    const std::shared_ptr<void> paused = impl_->upkeep.pause();
    co_await impl_->contents.replay_on_workers();
  }
  for (;;) {
    impl_->stop_following();
    co_await impl_->contents.fetch_and_replay_some();
    if (!impl_->contents.has_deferred()) co_return;
    co_await sleep(impl_->runtime, 0us);
    co_await impl_->upkeep.await_room();
  }
}

Position Tree::position() const { return impl_->contents.latest().position; }

const Bytes& Tree::note() const { return impl_->contents.latest().note; }

Position Tree::durable_position() const { return impl_->store.checkpoint().durable.position; }

Position Tree::seen_through() const { return std::max(position(), impl_->store.checkpoint().through); }

void Tree::flush_before(Timestamp time) { impl_->upkeep.flush_before(time); }

void Tree::persist_through(Position position) { impl_->upkeep.persist_through(position); }

void Tree::drop_before(Timestamp cutoff) { impl_->contents.drop_before(cutoff); }

Timestamp Tree::cutoff() const { return impl_->contents.cutoff(); }

Snapshot Tree::snapshot() const { return impl_->snapshot_with(impl_->caught_up().memory().views()); }

Snapshot Tree::disk_snapshot() const { return impl_->snapshot_with({}); }

Stats Tree::stats() const {
  const Components& components = *impl_->store.components();
  int64_t records = static_cast<int64_t>(impl_->contents.unflushed_rows()) - impl_->contents.hidden_rows();
  for (const ComponentPtr& component : *impl_->store.records())
    records += static_cast<int64_t>(component->info.rows);
  return {.records = static_cast<uint64_t>(std::max<int64_t>(records, 0)),
          .memory_bytes = impl_->contents.memory_bytes(),
          .disk_bytes = bytes_of(components) + impl_->store.checkpoint().carried.size(),
          .components = components.size(),
          .merge_backlog_bytes = impl_->upkeep.merge_backlog_bytes()};
}

bool Tree::damaged() const { return impl_->damaged; }

Export Tree::export_durable() const { return impl_->store.export_all(); }

std::vector<std::string> Tree::paths() const { return impl_->store.paths(); }

bool Tree::holds(std::string_view name) const { return impl_->store.find_whole(name) != nullptr; }

Task<> Tree::install(Bytes meta, std::vector<std::string> paths) {
  return impl_->install(std::move(meta), std::move(paths));
}

void Tree::destroy(TrashBatch& trash) {
  impl_->stop_background();
  try {
    impl_->store.destroy(trash);
  } catch (const Error& error) {
    spdlog::warn("cannot delete a dropped tree: {}", error.message());
  }
}

}  // namespace millrace::lsm
