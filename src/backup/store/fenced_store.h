// An object store for writers that may have been deposed without knowing it.
#pragma once

#include "backup/store/object_store.h"

namespace millrace::backup {

// New contents for one object, which nobody sees before commit(). It holds a few MiB of them at most. Once a
// call has thrown or been cancelled, it is of no more use, and a commit() may yet take effect.
class Replacement {
 public:
  virtual ~Replacement() = default;

  // Whether there was such an object when it began.
  virtual bool has_predecessor() const = 0;
  virtual Task<> append(Bytes bytes) = 0;
  // Replaces the object whole, and leaves no earlier version of it.
  virtual Task<> commit() = 0;
};

class FencedStore : public ObjectStore {
 public:
  // Of the replacements of one key that take effect, each has begun after the one before it took effect. The
  // others throw. So whatever is read after this call is no older than what the object has now.
  //
  // A bucket tells objects apart by their contents, so contents must never come back. And MinIO fences nobody
  // once an object is gone, so empty it and do not remove it. The store must outlive the result.
  virtual Task<std::unique_ptr<Replacement>> replace(std::string key) = 0;
};

inline Error replaced_by_another(std::string_view key) {
  return {sqlstate::kStoreFailed, "{} is being written by another node too", key};
}

}  // namespace millrace::backup
