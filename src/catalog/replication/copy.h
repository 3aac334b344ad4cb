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

  // Empty if the file is missing or damaged. Throws Error.
  static std::optional<State> read(Disk& disk);

  // Reads the disk. `publish` is called with each state that the rest of the node may use. The file is
  // written anew at `file_age_max`, in case it has been damaged. `prepare` comes before each write.
  Copy(Runtime& runtime, Duration file_age_max, std::function<Task<>(StatePtr)> prepare,
       std::function<void(StatePtr)> publish);

  const StatePtr& newest() const { return newest_; }
  // Notified when that changes.
  Signal& advanced() { return advanced_; }

  // Whether the last try to write it failed, so that a restart would bring back an older one.
  bool is_unsaved() const { return is_unsaved_; }

  // This copy has changes that the catalog went on without, in that term, so it takes no later state: that
  // would have the node delete what it holds by those changes.
  void on_left_behind(std::function<void(consensus::Term)> handler) { on_left_behind_ = std::move(handler); }

  // A survivor of the last recovery had this version, so the catalog must not go on from an older one.
  void require(uint64_t version) { required_version_ = version; }
  bool is_recent_enough() const { return newest_->version >= required_version_; }

  // Both ignore what is no news. `change` led to `state` from the version before, and may be empty.
  void advance(StatePtr state, Bytes change = {});
  // False if changes are missing between this copy and the update, or if it has been left behind.
  bool absorb(const Update& update);

  // For a copy that is at `version`.
  Update update_from(uint64_t version) const;
  // Likewise, but only a notice if it is large.
  Update small_update_from(uint64_t version) const;

 private:
  Task<> keep_saved();
  Task<bool> save(StatePtr state);

  Runtime& runtime_;
  Duration file_age_max_;
  std::function<Task<>(StatePtr)> prepare_;
  std::function<void(StatePtr)> publish_;
  StatePtr newest_ = std::make_shared<State>();
  std::deque<Bytes> recent_;  // The last changes before newest_.
  size_t recent_bytes_ = 0;
  std::function<void(consensus::Term)> on_left_behind_ = [](consensus::Term /*term*/) {};
  uint64_t required_version_ = 0;
  bool is_unsaved_ = false;
  Signal advanced_;
  TaskScope tasks_;
};

}  // namespace millrace::catalog
