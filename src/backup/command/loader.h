// The part of a restore that depends on how the backup stores rows.
#pragma once

#include "backup/archive/manifest.h"
#include "backup/command/commands.h"
#include "feed/client.h"
#include "partition/host/restore_gate.h"

namespace millrace::backup {

inline constexpr const char* kFeed = partition::kRestoreFeed;
inline constexpr Duration kWritePatience = 10min;

// A table that a restore has created.
class NewTable {
 public:
  explicit NewTable(const Session& session)
      : router(session.rpc, [this](auto) { return def; }), session_(session) {}

  // It is marked as being restored.
  Task<> create(partition::TableDef table, size_t partitions, catalog::RowSecurity row_security = {});
  // Throws if it has been dropped.
  Task<> refresh();
  // Likewise, but it asks only now and then, for less, and does without an answer.
  Task<> follow_moves();
  Task<> alter(std::function<void(partition::TableDef&)> edit);

  partition::TablePtr def;  // Null until it is created.
  // The ids of its colocated dimensions, by those in the backup.
  std::map<partition::TableId, partition::TableId> dimensions;
  partition::Router router;
  feed::Client feeds{router};

 private:
  const Session& session_;
  Instant next_look_at_;
};

// In each call, `original` is the table as the backup's catalog has it.
class Loader {
 public:
  virtual ~Loader() = default;

  // Gives `table` at least the records of `kept`, and a roll-up's table no others. Returns how many.
  virtual Task<uint64_t> load_records(const partition::TableDef& original, NewTable& table,
                                      TimeRange kept) = 0;
  // Once the table has its own options.
  virtual Task<uint64_t> load_aside(const partition::TableDef& original, NewTable& table) = 0;
  // For a roll-up that has no SavedTable::saved_from.
  virtual Task<bool> has_saved_windows(const partition::TableDef& original, TimeRange ends) = 0;
};

// What the options choose of a backup's contents, converted to this release. Its relations get the keys
// that they have in a cluster of `layout`.
Contents narrowed(Contents contents, const RestoreOptions& options, const Session& session, uint32_t layout);

// Makes all that the catalog of such contents has.
Task<> restore_contents(const Session& session, Contents contents, Loader& loader);

}  // namespace millrace::backup
