#include "partition/replica/dimension_cache.h"

#include "base/unexpected.h"
#include "lsm/rows/keys.h"
#include "partition/replica/stored_dimension.h"

namespace millrace::partition {
namespace {

constexpr size_t kLayersMax = 12;
// A record whose series has a change costs some ten times as much.
constexpr size_t kBaseRowsPerChange = 32;
constexpr size_t kBaseRowsPerOldChange = 512;
constexpr Duration kOldAfter = 10s;
// States without an index pin files, for which a VACUUM waits. So the change log keeps those only this long.
constexpr Duration kUnindexedKeptMax = 30s;
constexpr Duration kDeletedRowsKeptMax = 1h;
constexpr Duration kBuildPause = 1s;
constexpr Duration kRetryPause = 5s;
constexpr size_t kSmallChangeBytes = 4096;  // Such a one is no reason to give up an index.
constexpr size_t kStepRows = 256 << 10;

// Reads all of a tree, in steps.
struct Reading {
  // Returns whether there is more.
  bool step() {
    for (const size_t end = rows.size() + kStepRows; !cursors.empty() && rows.size() < end;) {
      const std::optional<Batch> batch = cursors.back()->next();
      batch ? rows.append(*batch) : cursors.pop_back();
      if (rows.memory_bytes() > bytes_max) return false;
    }
    return !cursors.empty();
  }

  std::vector<std::unique_ptr<lsm::Cursor>> cursors;
  BatchBuilder rows;
  size_t bytes_max;
};

}  // namespace

DimensionPool::DimensionPool(Runtime& runtime)
    : runtime(runtime),
      builds(runtime, 1),
      bytes_max_(runtime.memory().limit_bytes() / 5),
      used_bytes_(std::make_shared<std::atomic<size_t>>()) {}

DimensionIndex::Account DimensionPool::account() const {
  return [used = used_bytes_, &budget = runtime.memory()](size_t bytes) {
    const auto charge = std::make_shared<MemoryCharge>(budget);
    charge->set(bytes);
    *used += bytes;
    return on_release([used, charge] { *used -= charge->bytes(); });
  };
}

DimensionPtr DimensionCache::state() const {
  if (state_) return state_;
  if (base_) return state_ = std::make_shared<DimensionIndex>(base_, layers_);
  const auto stored = std::make_shared<StoredDimension>(tree_.snapshot(), tree_.shape());
  if (layers_in_build_) unindexed_.emplace_back(stored, layers_);
  return state_ = stored;
}

void DimensionCache::add_change(const Batch& deleted, const Batch& added) {
  state_ = nullptr;
  if (!base_ && !layers_in_build_) return;
  if (added.memory_bytes() > std::max(pool_->free_bytes(), kSmallChangeBytes)) return clear();
  DimensionIndex::add_change(layers_, layers_in_build_.value_or(0), tree_.shape().key, deleted, added,
                             pool_->account());
}

void DimensionCache::clear() {
  tasks_.cancel();
  is_building_ = false;
  layers_in_build_.reset();
  base_ = nullptr;
  layers_.clear();
  unindexed_.clear();
  state_ = nullptr;
}

void DimensionCache::maintain(const std::shared_ptr<DimensionPool>& pool, Role role) {
  pool_ = pool;
  const Instant now = pool->runtime.now();
  if (std::exchange(role_, role) > role) next_build_at_ = now;
  const bool is_wanted =
      role == Role::kLeader || (role == Role::kHeir && pool->leader_lacked_room_at + 2 * kRetryPause < now);
  if (!is_wanted && (base_ || is_building_)) {
    clear();
    replace_state(now);
  } else if (!base_ && now - replaced_at_ > kOldAfter) {
    // A state without an index pins files, which may have been merged since.
    replaced_at_ = now;
    renew_stored_state();
  }
  if (!base_) unindexed_at_ = now;
  if (const Instant before = std::min(unindexed_at_, now - kUnindexedKeptMax); before > let_go_before_) {
    let_go_before_ = before;
    on_replaced_(before);
  }
  pool->runtime.metrics()["dimension_index_bytes"] = static_cast<int64_t>(pool->used_bytes());
  if (is_wanted && is_build_due(now) && !std::exchange(is_building_, true)) tasks_.spawn(build());
}

bool DimensionCache::is_build_due(Instant now) const {
  const size_t changes = DimensionIndex::rows_of(layers_);
  return now >= next_build_at_ &&
         (!base_ || layers_.size() > kLayersMax ||
          (changes > 0 && now - replaced_at_ > kDeletedRowsKeptMax) ||
          changes * (now - replaced_at_ > kOldAfter ? kBaseRowsPerOldChange : kBaseRowsPerChange) >
              base_rows_);
}

Task<> DimensionCache::build() {
  Semaphore::Permit turn;
  if (!is_urgent() || bytes_to_build() >= pool_->free_bytes()) turn = co_await pool_->builds.acquire();
  layers_in_build_ = layers_.size();
  DimensionIndex::BasePtr base;
  try {
    base = co_await read_base();
  } catch (const Error& error) {
    note_if_unexpected(pool_->runtime.metrics(), error,
                       {sqlstate::kDamaged, sqlstate::kIo, sqlstate::kOutOfMemory});
    base = nullptr;  // If the tree is damaged, it has told its owner.
  }
  const Instant now = pool_->runtime.now();
  ++pool_->runtime.metrics()[base ? "dimension_indexes_built_total" : "dimension_indexes_refused_total"];
  const size_t built_layers = std::exchange(layers_in_build_, std::nullopt).value();
  is_building_ = false;
  next_build_at_ = now + (base ? kBuildPause : kRetryPause);
  for (const auto& [state, layers] : std::exchange(unindexed_, {})) {
    if (const auto stored = base ? state.lock() : nullptr)
      stored->use_index(std::make_shared<DimensionIndex>(base, layers));
  }
  // The old one serves for as long as it beats the disk. There may be room once it has gone.
  if (!base && base_ && layers_.size() < 4 * kLayersMax && pool_->free_bytes() > 0) co_return;
  if (!base && role_ == Role::kLeader) pool_->leader_lacked_room_at = now;
  layers_.erase(layers_.begin(), base ? layers_.begin() + built_layers : layers_.end());
  if (!base_) unindexed_at_ = now;
  if (std::exchange(base_, base) != base) replace_state(now);
}

size_t DimensionCache::bytes_to_build() const {
  return tree_.stats().records *
         (DimensionIndex::kRowBytesMin + std::max(row_bytes_, lsm::slot_bytes(tree_.shape().types)));
}

// Null if there is no room.
Task<DimensionIndex::BasePtr> DimensionCache::read_base() {
  const size_t count = tree_.stats().records;
  if (bytes_to_build() >= pool_->free_bytes() || count >= INT32_MAX / 2) co_return nullptr;

  const std::vector<Type> types = tree_.shape().types;
  const auto reading = std::make_shared<Reading>(Reading{
      .rows = BatchBuilder(types), .bytes_max = pool_->free_bytes() - count * DimensionIndex::kRowBytesMin});
  const std::shared_ptr<void> charge = pool_->account()(bytes_to_build());
  if (!base_) renew_stored_state();
  Runtime& runtime = pool_->runtime;
  const Priority priority = is_urgent() ? Priority::kFlush : Priority::kScan;
  co_await offload(runtime, priority, [reading, rows = tree_.snapshot(), count, width = types.size()] {
    reading->cursors = rows.scan({.columns = lsm::consecutive(width)});
    reading->rows.reserve(count);
  });
  while (co_await offload(runtime, priority, [reading] { return reading->step(); })) {
  }
  base_rows_ = reading->rows.size();
  row_bytes_ = base_rows_ == 0 ? 0 : reading->rows.borrow().memory_bytes() / base_rows_;
  if (!reading->cursors.empty()) co_return nullptr;
  co_return co_await offload(
      runtime, priority, [reading, key = tree_.shape().key, account = pool_->account()] {
        return DimensionIndex::build(key, std::exchange(reading->rows, BatchBuilder({})).view(), account);
      });
}

void DimensionCache::renew_stored_state() {
  state_ = nullptr;
  on_replaced_(std::nullopt);
}

void DimensionCache::replace_state(Instant now) {
  state_ = nullptr;
  const Instant before = std::exchange(replaced_at_, now);
  on_replaced_(pool_->is_half_full() ? std::optional(base_ ? before : now) : std::nullopt);
}

}  // namespace millrace::partition
