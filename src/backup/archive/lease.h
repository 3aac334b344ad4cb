// Keeps the deletion of a location's files apart from those who use them.
//
// Each side writes its lease and then looks for the other's, so at least one sees the other. A lease that is
// no longer renewed expires, by the store's own clock. Its holder stops relying on it in half that time.
#pragma once

#include "backup/store/object_store.h"

namespace millrace::backup {

class Lease {
 public:
  enum class Kind : uint8_t { kUse, kDelete };

  static constexpr Duration kLifetime = 30s;

  Lease(Runtime& runtime, ObjectStore& store, Kind kind) : runtime_(runtime), store_(store), kind_(kind) {}

  // Of its object, since the last take().
  const std::string& key() const { return key_; }

  // Writes the lease, and keeps renewing it. Call it again to start afresh after a lapse.
  Task<> take();
  // Whether nobody can have taken it for expired since take().
  bool is_unbroken() const;
  void check_unbroken() const;
  // Runs `work`, but cancels it and throws if the lease lapses.
  Task<> while_unbroken(Task<> work);
  // Runs `work`, and then gives the lease up, even if that throws.
  Task<> release_after(Task<> work);

  // Returns once no lease of the other kind is left.
  Task<> await_rivals();
  // Likewise, but it returns true as soon as one of them is renewed.
  Task<bool> has_living_rival();

 private:
  Task<> keep_renewing();
  Task<std::vector<ObjectInfo>> rivals();

  Runtime& runtime_;
  ObjectStore& store_;
  Kind kind_;
  std::string key_;
  // By the wall clock, which goes on while a machine is suspended. Empty after a lapse.
  std::optional<Timestamp> renewed_at_;
  TaskScope renewing_;
};

}  // namespace millrace::backup
