// What a replica holds of one colocated dimension.
//
// A change of it takes two entries of the partition's log. The first has the rows, which scans then see. The
// second makes them take effect in views' joins, and has the records that this touches. Between the two the
// dimension is *pending*, and takes no further rows. One that no view joins needs only the first.
#pragma once

#include "partition/replica/dimension_cache.h"
#include "partition/replica/store.h"

namespace millrace::partition {

// As far as its Store needs it.
TableDef table_of(const AttachedDimension& dimension);

// What an entry does to a dimension with this key.
struct DimensionChange {
  // `logged` is an Entry::records.
  DimensionChange(const Bytes& logged, std::span<const uint32_t> key);

  Batch added;
  Batch deleted;  // The columns of the key.
  Batch keys;     // Likewise, of both.
};

class ColocatedStore {
 public:
  // They begin with that of the partition's records, and a dot.
  static std::vector<std::string> directories_of(const std::string& partition, TableId dimension);

  ColocatedStore(lsm::Scheduler& scheduler, const std::string& directory, const AttachedDimension& dimension,
                 const lsm::OnDamage& on_damage, Store& owner);

  // These two are as for a Store, but count the entries before it was attached.
  lsm::Position position() const { return std::max(rows.records().position(), attached.attached_at); }
  lsm::Position durable_position() const { return std::max(rows.durable_position(), attached.attached_at); }
  // `entry` is the partition's. Followers too decode the rows at once, so every replica can give its states.
  void apply(lsm::Position position, const Entry& entry, bool is_staged, Instant now);

  // The partition's state is now that of the same position, or else is not.
  void follow_header(bool is_in_step);
  // The rows have been replaced.
  void forget_states();

  // What views join. Null if none does, or if the replica has begun to follow in the midst of a change.
  const DimensionPtr& in_effect() const { return in_effect_; }
  // The last position at which it was not pending.
  lsm::Position settled_at() const { return settled_at_; }
  // The keys that have changed since.
  const std::vector<Batch>& pending_keys() const { return pending_keys_; }

  AttachedDimension attached;
  // Its files stay until a restart would not look for them.
  std::optional<lsm::Position> detached_at;
  Store rows;
  DimensionCache cache;

 private:
  DimensionPtr in_effect_;
  lsm::Position settled_at_ = 0;
  std::vector<Batch> pending_keys_;
};

}  // namespace millrace::partition
