// A sealed set on this node's disk, so that a restart of all of a shard's replicas does not have to read a
// long window's records again.
//
// It is a cache: sealed panes say which of the table's changes they have, so an old copy is still true, and a
// file that is missing or damaged costs only a scan. These calls block, and throw only as the disk does.
#pragma once

#include "base/disk.h"
#include "window/definition/shard.h"
#include "window/merging/sealed_panes.h"

namespace millrace::window {

// Immutable, and safe on any thread. Run one call at a time.
class PaneFiles {
 public:
  PaneFiles(Disk& disk, Shard shard, SharedPaneSet set);

  // `directories` are those in use.
  static void remove_all_but(Disk& disk, const std::set<std::string>& directories);
  static void remove_all_if_short_of_room(Disk& disk);

  const std::string& directory() const { return directory_; }
  // Whether so much has been sealed since `saved` that reading it again would delay a final.
  bool is_due(const SealedPanes& sealed_set, Reach saved) const;

  // Writes only the panes that the files lack.
  void save(const SealedPanes& sealed_set) const;
  // Nothing unless it has all the panes of the last save.
  std::optional<PaneCopy> load() const;
  void remove() const;

 private:
  std::string path_of(std::string_view name) const;

  Disk* disk_;
  SharedPaneSet set_;
  std::string directory_;
};

}  // namespace millrace::window
