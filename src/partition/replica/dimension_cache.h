// Keeps one replica's rows of a dimension indexed in memory, while it leads or is next to, and there is room.
#pragma once

#include "base/semaphore.h"
#include "partition/replica/store.h"
#include "partition/table/dimension_index.h"

namespace millrace::partition {

class StoredDimension;

// The memory that a node's indexes share.
class DimensionPool {
 public:
  explicit DimensionPool(Runtime& runtime);

  size_t used_bytes() const { return *used_bytes_; }
  size_t free_bytes() const { return bytes_max_ - std::min(used_bytes(), bytes_max_); }
  bool is_half_full() const { return free_bytes() < bytes_max_ / 2; }
  // For any thread.
  DimensionIndex::Account account() const;

  Runtime& runtime;
  Semaphore builds;
  Instant leader_lacked_room_at = Instant::min();

 private:
  size_t bytes_max_;
  std::shared_ptr<std::atomic<size_t>> used_bytes_;
};

class DimensionCache {
 public:
  // `tree` never defers its entries. `on_replaced` is called when state() has become another with the same
  // rows. If it is given a time, the states from before that should be let go.
  using OnReplaced = std::function<void(std::optional<Instant>)>;
  DimensionCache(const lsm::Tree& tree, OnReplaced on_replaced)
      : tree_(tree), on_replaced_(std::move(on_replaced)) {}

  // The tree's present rows. Without an index, it reads them where they are stored.
  DimensionPtr state() const;
  // The tree has just committed this. See DimensionIndex::add_change().
  void add_change(const Batch& deleted, const Batch& added);
  // The tree has changed in some other way.
  void clear();
  // Builds or drops the index, as is due. Call it every second or so.
  void maintain(const std::shared_ptr<DimensionPool>& pool, Role role);

 private:
  bool is_urgent() const { return role_ == Role::kLeader && !base_; }
  size_t bytes_to_build() const;
  bool is_build_due(Instant now) const;
  Task<> build();
  Task<DimensionIndex::BasePtr> read_base();
  void renew_stored_state();
  void replace_state(Instant now);

  const lsm::Tree& tree_;
  OnReplaced on_replaced_;
  std::shared_ptr<DimensionPool> pool_;
  Role role_ = Role::kOther;
  DimensionIndex::BasePtr base_;
  size_t base_rows_ = 0;
  DimensionIndex::Layers layers_;
  // While a base is being read, how many of the layers it has the changes of.
  std::optional<size_t> layers_in_build_;
  // The states that were given out meanwhile for lack of one, and their layers.
  mutable std::vector<std::pair<std::weak_ptr<StoredDimension>, DimensionIndex::Layers>> unindexed_;
  bool is_building_ = false;
  size_t row_bytes_ = 0;  // What a build has been seen to take.
  mutable DimensionPtr state_;
  Instant replaced_at_;
  Instant unindexed_at_;  // When it last had no index.
  Instant let_go_before_;
  Instant next_build_at_;
  TaskScope tasks_;
};

}  // namespace millrace::partition
