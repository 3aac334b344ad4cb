// A sealed set on this node's disk, so that a restart of all of a shard's replicas does not have to read a
// long window's records again.
//
// It is a cache: a sealed pane is a function of the table's log, so an old copy is still true, and a file
// that is missing or damaged costs only a scan. These calls block, and throw only as the disk does.
#pragma once

#include "base/disk.h"
#include "window/definition/shard.h"
#include "window/merging/sealed_panes.h"

namespace millrace::window {

// Immutable, and safe on any thread. Run one call at a time.
class PaneFiles {
 public:
  PaneFiles(Disk& disk, Shard shard, SharedPaneSet set);

  // `directories` are those of the shelves in use.
  static void remove_all_but(Disk& disk, const std::set<std::string>& directories);
  static void remove_all_if_short_of_room(Disk& disk);

  const std::string& directory() const { return directory_; }
  // Whether so much has been sealed since `saved` that reading it again would delay a final.
  bool is_due(const SealedPanes& sealed_set, Reach saved) const;

  // Adds the panes that follow `saved`, and removes those that no window needs any more.
  void save(const SealedPanes& sealed_set, Reach saved) const;
  // Nothing unless it has all that the windows need as of some moment.
  std::optional<SealedPanes> load() const;

 private:
  std::string path_of(Timestamp begin) const;
  std::vector<std::string> pane_files() const;

  Disk* disk_;
  SharedPaneSet set_;
  std::string directory_;
};

}  // namespace millrace::window
