// What the commands ask of nodes. It has them reach any path or endpoint, so all of it needs an administrator
// of the whole cluster.
#pragma once

#include "backup/archive/manifest.h"
#include "partition/table/doubtful_rows.h"
#include "window/definition/spec.h"

namespace millrace::backup {

// A node that fails is noticed by its silence, long before this.
inline constexpr Duration kCopyTimeMax = 24h;

// The node opens the location itself. It must find `proof` there, or it has only a namesake.
struct Direct {
  Location location;
  std::string proof;
};

// The caller makes the node's calls to the store, which it fetches by NextStoreCall.
struct Relayed {
  uint64_t channel = 0;
};

using Access = std::variant<Direct, Relayed>;

// Has a partition's leader store what the location lacks of it.
struct SavePartition {
  struct Reply {
    partition::Redirects redirected;  // If so, there is nothing else.
    SavedPartition saved;
    uint64_t written_bytes = 0;
  };

  static constexpr std::string_view kName = "backup.save";

  uint64_t cluster = 0;
  partition::TableId table = 0;
  partition::PartitionId partition = 0;
  // Of the table and of its colocated dimensions. It fails with kChangedMeanwhile if one has more.
  std::map<partition::TableId, uint32_t> columns;
  std::optional<SavedPartition> previous;  // From the same log.
  Access access;
  Since<7> since_7;
  bool saves_dropped_receipts = true;  // Only nodes of 0.5.1 read it, and may refuse the request without it.

  Permission permission() const { return {Right::kAdmin}; }
};

// As Replica::is_restored() and can_restore(). One that needs a snapshot again does not count as restored.
struct CheckRestored {
  struct Reply {
    bool is_restored = false;
    bool can_restore = false;
  };

  static constexpr std::string_view kName = "backup.check";

  partition::TableId table = 0;
  partition::PartitionId partition = 0;

  Permission permission() const { return {Right::kAdmin}; }
};

// The erasures that later backups know of.
struct LaterErasures {
  std::vector<StoredFile> receipts;
  std::vector<StoredFile> applied;  // The receipts that the backup has itself.
  Int128 secret = 0;
  Rows columns;  // Of the key.
  // If the table has saved windows, and the receipts are of their records.
  std::optional<window::WindowSpec> window;
  Rows old_columns;  // Of the key, in windows that are not converted yet. Empty if there can be none.
  Since<7> since_7;
  std::vector<Batch> given;  // Further receipts, which are in no file.
  // The backup. An erasure without `before` that was made since takes all the key's rows, whatever their
  // times.
  Timestamp began_at = kEndOfTime;
  std::map<partition::TableId, uint32_t> version_columns;  // Of the colocated dimensions.
  // Only the command of 0.5.1 sends these, where later ones set `drops_invalid_texts`.
  std::optional<Batch> all_keys;
  Retired<std::map<partition::TableId, std::vector<std::string>>, 8> key_names;
  Since<8> since_8;
  // A key has been erased since the backup, in any partition, and any partition may have its invalid rows.
  bool drops_invalid_texts = false;
  Since<9> since_9;
  std::optional<Bytes> erased_keys;  // Those keys, from ErasedKeyList::packed(). Earlier commands send none.
  partition::DoubtfulRows doubtful = partition::DoubtfulRows::kAsk;
};

// Has a replica fetch an image and give it to its partition, if it can. The table must be one that is being
// restored.
struct RestorePartition {
  static constexpr std::string_view kName = "backup.restore";
  using Reply = std::monostate;

  partition::TableId table = 0;
  partition::PartitionId partition = 0;
  SavedPartition saved;
  std::optional<TimeRange> only;  // Then it takes just the records of this time.
  // The new ids of its colocated dimensions. The partition soon drops any others.
  std::map<partition::TableId, partition::TableId> dimensions;
  LaterErasures erasures;
  Access access;

  Permission permission() const { return {Right::kAdmin}; }
};

struct StoreCall {
  enum class Kind : uint8_t { kGet, kPut, kList };

  uint64_t number = 0;
  Kind kind = Kind::kGet;
  std::string key;
  Bytes contents;
};

// Gives the result of a relayed call, and waits for another.
struct NextStoreCall {
  static constexpr std::string_view kName = "backup.next_call";
  using Reply = StoreCall;

  uint64_t channel = 0;
  uint64_t answered = 0;  // The number of that call. Zero at first.
  std::optional<Bytes> result;

  Permission permission() const { return {Right::kAdmin}; }
};

}  // namespace millrace::backup
