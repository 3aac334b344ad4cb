// Where backups are kept: objects that are written whole, under keys such as "data/7/a".
#pragma once

#include <variant>

#include "base/async.h"
#include "base/error.h"

namespace millrace::sqlstate {
inline constexpr std::string_view kStoreFailed = "58000";
inline constexpr std::string_view kStoreRefused = "55006";  // It keeps a version that was to be removed.
inline constexpr std::string_view kBadObject = "58P01";     // It is missing or damaged.
}  // namespace millrace::sqlstate

namespace millrace::backup {

// A store may list an object that is still being written, under a key that ends like this.
inline constexpr std::string_view kDraftSuffix = ".part";

// Keys are also read from manifests and sent by nodes, and must not lead out of the location.
inline void check_key(std::string_view key) {
  if (key.starts_with('/') || key.contains(".."))
    throw Error(sqlstate::kBadObject, "\"{}\" is not a key of a backup", key);
}

struct ObjectInfo {
  std::string key;
  uint64_t bytes = 0;
  Timestamp modified_at;  // By the store's clock.
};

struct Directory {
  std::string path;   // Absolute.
  uint32_t user = 0;  // Its files are private, so only this user's processes may make them.

  bool operator==(const Directory&) const = default;
};

// It holds secrets, and must be neither stored nor logged.
struct Bucket {
  std::string url;     // Of the bucket itself, without a slash at the end.
  std::string prefix;  // Empty, or with one.
  std::string region;
  std::string access_key;
  std::string secret_key;
  std::string session_token;
  std::string authorities;  // As in HttpRequest.

  bool operator==(const Bucket&) const = default;
};

using Location = std::variant<Directory, Bucket>;

// What a call has done is durable, and shows in every later call by anybody. Each throws kStoreFailed once
// trying again has not helped.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Empty if there is no such object.
  virtual Task<std::optional<Bytes>> get(std::string key) = 0;
  virtual Task<> put(std::string key, Bytes contents) = 0;
  // A missing object is no error.
  virtual Task<> remove(std::string key) = 0;
  // `prefix` is empty or ends in a slash. It may stop once it has found `enough`.
  virtual Task<std::vector<ObjectInfo>> list(std::string prefix, size_t enough) = 0;
  Task<std::vector<ObjectInfo>> list_all(std::string prefix) { return list(std::move(prefix), SIZE_MAX); }

  // A bucket with versioning keeps the bytes of an object that has been removed or replaced. So these two are
  // as list_all() and remove(), but they also reach such bytes. A key may be listed several times.
  virtual Task<std::vector<ObjectInfo>> list_versions(std::string prefix) {
    return list_all(std::move(prefix));
  }
  virtual Task<> remove_versions(std::string key) { return remove(std::move(key)); }

  // Its own location, with current credentials if it can renew them. `failure` is what another process has
  // met there, if anything.
  virtual Task<Location> renewed(Location location, std::string /*failure*/) { co_return location; }
};

// Touches nothing yet. Throws kStoreFailed for a location that this process cannot use.
using OpenStore = std::function<std::unique_ptr<ObjectStore>(const Location&)>;

}  // namespace millrace::backup
