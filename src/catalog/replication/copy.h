// The newest committed state that a node knows, in memory and on disk.
#pragma once

#include <deque>

#include "base/async.h"
#include "catalog/model/losses.h"
#include "catalog/protocol.h"

namespace millrace::catalog {

using StatePtr = std::shared_ptr<const State>;

// A state that changes tables, nodes or users is written before it is published, so that a restart does not
// bring back a replica or a right that was taken away. Changes to views come in bursts, and are written
// later.
class Copy {
 public:
  static constexpr const char* kPath = "catalog";

  struct Stored {
    State state;
    Since<3> since_3;
    Leftovers leftovers;
  };
  // Empty if the file is missing or damaged. Throws Error.
  static std::optional<Stored> read(Disk& disk);

  // Reads the disk. `publish` is called with each state that the rest of the node may use. The file is
  // written anew at `file_age_max`, in case it has been damaged.
  Copy(Runtime& runtime, Duration file_age_max, std::function<void(StatePtr)> publish);

  const StatePtr& newest() const { return newest_; }
  // Notified when that changes.
  Signal& advanced() { return advanced_; }

  // As of the last state that was published.
  const Leftovers& leftovers() const { return leftovers_; }
  // Soon publishes that state again, without the leftovers that are lost.
  void discard_lost_tables();

  // Whether the last try to write it failed, so that a restart would bring back an older one.
  bool is_unsaved() const { return is_unsaved_; }

  // The latest version that was refused, since it knew nothing of this copy's last loss. It is that of nodes
  // which the loss left out. Their floors would have replicas deleted that have gone on since.
  uint64_t rival_version() const { return rival_version_; }

  // Both ignore what is no news. `change` led to `state` from the version before, and may be empty.
  void advance(StatePtr state, Bytes change = {});
  // False if changes are missing between this copy and the update, or if it is a rival's.
  bool absorb(const Update& update);

  // For a copy that is at `version`.
  Update update_from(uint64_t version) const;

 private:
  Task<> keep_saved();
  Task<bool> save(StatePtr state, Leftovers leftovers);

  Runtime& runtime_;
  Duration file_age_max_;
  std::function<void(StatePtr)> publish_;
  StatePtr newest_ = std::make_shared<State>();
  std::deque<Bytes> recent_;  // The last changes before newest_.
  size_t recent_bytes_ = 0;
  uint64_t rival_version_ = 0;
  Leftovers leftovers_;
  bool must_discard_ = false;
  bool is_unsaved_ = false;
  Signal advanced_;
  TaskScope tasks_;
};

}  // namespace millrace::catalog
