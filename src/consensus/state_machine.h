// What a group replicates.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/disk.h"
#include "base/task.h"
#include "consensus/types.h"

namespace millrace::consensus {

struct SnapshotFile {
  // No slashes. Until the node restarts, a machine must never use one name for two different contents.
  std::string name;
  std::shared_ptr<File> file;
};

// A machine's durable state, to be sent to another replica.
struct Snapshot {
  LogIndex index = 0;  // The machine's durable_index().
  Bytes meta;          // Up to 64 MiB. It travels in one message.
  std::vector<SnapshotFile> files;
  bool shares_names =
      false;  // A name means the same contents on every replica, so any of them can send the file.
};

// A Snapshot that has arrived. Its files are synced.
struct ReceivedSnapshot {
  LogIndex index = 0;
  Bytes meta;
  std::vector<std::string> paths;  // In the order of Snapshot::files. Empty for one that the machine holds().
};

// Called on the loop, and never from inside a call to the Group or the Host. It may call the Group.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Each committed command after durable_index(), once and in order. Indexes have gaps, where the group
  // logged something for itself. The bytes have no alignment and may share a large buffer: copy what is kept.
  virtual void apply(LogIndex index, Bytes command) = 0;

  // Between true and false, every command applied is one that was proposed here in that time. After false,
  // those that are outstanding may still be applied, or others may take their indexes.
  virtual void on_leading(bool leading) = 0;

  // The last command whose effects would survive a power loss. The log up to it may go. It is polled.
  virtual LogIndex durable_index() const = 0;

  // Asks that durable_index() soon reach `index`, a command that has been applied. Repeated until it does.
  virtual void persist_through(LogIndex index) = 0;

  // It cannot persist until it has applied this, so the log takes commands up to here even when it is full.
  // It must have been committed.
  virtual LogIndex awaited_index() const { return 0; }

  // While true, it is asked to persist, and is given no more commands than it has stored.
  virtual bool short_of_memory() const { return false; }

  // While true, the replica leads only if no other can.
  virtual bool cannot_persist() const { return false; }

  // Whether its own snapshot() is of no use.
  virtual bool damaged() const { return false; }

  // The state as of durable_index(). It must be cheap.
  virtual Snapshot snapshot() = 0;

  // Whether the machine already has a sound copy of a peer's file, which then need not be fetched.
  virtual bool holds(const std::string& /*name*/) const { return false; }

  // A snapshot that the machine has come by itself. It is installed instead of a peer's, when one is needed.
  virtual std::optional<ReceivedSnapshot> take_prepared_snapshot() { return std::nullopt; }

  // Replaces all state, atomically and durably, so that durable_index() is the snapshot's index, even if that
  // is lower than before. Nothing is applied meanwhile. Take the files by renaming them: those that are left
  // are removed. Throwing Error, as for a bad checksum, fetches a snapshot from another replica.
  virtual Task<> install(ReceivedSnapshot snapshot) = 0;
};

}  // namespace millrace::consensus
