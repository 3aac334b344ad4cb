// Copying a cluster's contents to a directory or a bucket, and from there into a cluster of any size.
//
// All of it runs in a client, and throws Error.
#pragma once

#include "backup/store/object_store.h"
#include "catalog/replication/client.h"
#include "partition/table/doubtful_rows.h"

namespace millrace::backup {

// Gets a line for people as each part is done.
using Report = std::function<void(const std::string&)>;

// The cluster that a command works on.
struct Session {
  using IsMade = std::function<bool(const catalog::State&)>;

  Rpc& rpc;
  std::vector<Address> seeds;
  Report report;

  Runtime& runtime() const { return rpc.runtime(); }
  // If its node fails, it is sent again through another, unless the catalog shows that it has been made.
  Task<> change(catalog::Administer request, IsMade is_made) const;
  // With all that depends on it.
  Task<> drop(std::string table, partition::TableId id) const;
  // This process writes the cluster's layout from then on.
  Task<catalog::State> state() const;
};

// A location, and this process's way to it.
struct Place {
  Location location;
  ObjectStore& store;
};

struct Taken {
  std::string name;
  bool is_whole = true;  // Otherwise it leaves out tables that are being restored.
};

// The backup holds every change acknowledged before the call, and perhaps later ones. For each table it also
// holds a watermark that all its partitions had logged.
Task<Taken> save(Session session, Place place);

// Removes the backups of the incarnation that took `latest`, but for the newest `count`. Then deletes the
// files that no backup needs, unless a backup or a restore is running there.
Task<> keep_newest(Runtime& runtime, ObjectStore& store, Taken latest, size_t count, Report report);

struct RestoreOptions {
  std::string backup;    // The newest, if it is empty.
  std::string table;     // If given, only this one and its materialized views.
  std::string new_name;  // For that table, which then comes without its views.
  bool with_subscriptions = true;
  // Whether to go on although some erasures cannot be learnt. Their keys may then come back.
  bool accepts_missing_erasures = false;
  // Whether the erasures that only a table's original or another of its copies knows count for that table. If
  // there are any, the restore fails unless this is given.
  std::optional<bool> applies_erasures_of_copies;
  partition::DoubtfulRows doubtful_rows = partition::DoubtfulRows::kAsk;  // See backup/node/doubtful_rows.h.
};

// The cluster must have none of the tables, views and subscriptions that it is to get.
Task<> restore(Session session, Place place, RestoreOptions options);

// As in "1.5 GB".
std::string size_as_text(uint64_t bytes);

}  // namespace millrace::backup
