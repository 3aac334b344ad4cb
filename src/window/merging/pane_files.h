// A shard's sealed sets on this node's disk, so that a restart of all of its replicas does not have to read a
// long window's records again. The sets share their files, so a save takes a few syncs however many there
// are.
//
// It is a cache: sealed panes say which of the table's changes they have, so an old copy is still true, and a
// file that is missing or damaged costs only a scan. These calls block, and throw only as the disk does.
#pragma once

#include "base/disk.h"
#include "window/definition/shard.h"
#include "window/merging/sealed_panes.h"

namespace millrace::window {

// As of one save. Immutable, and safe on any thread. Run one save at a time.
class PaneFiles {
 public:
  // `directories` are those in use.
  static void remove_all_but(Disk& disk, const std::set<std::string>& directories);
  static void remove_all_if_short_of_room(Disk& disk);

  // These three do no I/O.
  static std::string directory_of(partition::TableId table, Shard shard);
  static bool suits(const SealedPanes& sealed_set);
  // Whether so much has been sealed since `saved` that reading it again would delay a final.
  static bool is_due(const SealedPanes& sealed_set, Reach saved);

  PaneFiles(Disk& disk, std::string directory);

  auto sets() const { return std::views::keys(manifest_.sets); }
  // Nothing if it lacks the set. It does no I/O.
  std::optional<Reach> reach_of(PaneSetId set) const;
  // Whether the set's panes there begin before `time`. It does no I/O.
  bool has_time_before(PaneSetId set, Timestamp time) const;
  // Nothing unless all of the set's panes are there and sound.
  std::optional<PaneCopy> load(PaneSetId set) const;
  // Leaves just these sets. It writes only the panes that the files lack, and all those of `damaged` sets.
  PaneFiles save(std::span<const SealedPanes> sets, const std::set<PaneSetId>& damaged) const;
  PaneFiles remove() const;

 private:
  class Writer;

  // Some panes of one set, in one file.
  struct Section {
    uint64_t file = 0;
    uint64_t offset = 0;
    uint64_t size = 0;
    uint32_t checksum = 0;
    std::vector<PaneId> ids;  // Of those that are still in use, in order.
  };

  struct Set {
    SealedState state;
    std::vector<Section> sections;
  };

  struct Manifest {
    std::map<PaneSetId, Set> sets;
    std::map<uint64_t, uint64_t> pane_bytes;  // By file: of all that it was given.
    uint64_t last_file = 0;
  };

  std::string path_of(std::string_view name) const;
  Manifest worth_keeping(std::span<const SealedPanes> sets, const std::set<PaneSetId>& damaged,
                         std::span<const std::string> names) const;

  Disk* disk_;
  std::string directory_;
  Manifest manifest_;
};

}  // namespace millrace::window
