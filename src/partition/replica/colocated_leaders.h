// The part of a partition's leader that serves its colocated dimensions.
//
// Each has a Leader of its own, which judges rows as any table's. Its entries are wrapped in the partition's.
// See colocated_store.h for the two entries of a change.
#pragma once

#include "partition/replica/leader.h"

namespace millrace::partition {

class RejoinSearch;

class ColocatedLeaders {
 public:
  explicit ColocatedLeaders(Leader& partition);
  ~ColocatedLeaders();

  // Null until the dimension has been attached.
  Leader* find(TableId id) const;
  // Brings the log in line with the catalog, and the dimensions' leaders with that and the clock.
  void follow();
  // The earliest time that a change which has yet to take effect may touch.
  Timestamp pending_from() const;

  // The partition's leader has proposed an entry, or committed one.
  void note_proposed(consensus::LogIndex index, const Bytes& records);
  void note_committed();

  // These are for the dimensions' leaders.
  Limits limits_at(ClusterTime time) const { return partition_.limits_at(time); }
  bool is_stalled() const { return partition_.is_stalled(); }
  const Store& store() const { return partition_.store_; }
  Eraser& eraser() const { return partition_.eraser(); }
  bool is_pending(TableId id) const;
  void log(TableId id, const Entry& entry, std::vector<PendingOutcomes> outcomes,
           std::optional<Future<>> committed);

 private:
  struct Led;

  AttachedDimension* attached(TableId id) const;
  void follow_catalog();
  void start_rejoin(Led& led);
  Task<> rejoin(Led& led);
  void log_rejoin(Led& led, const RejoinSearch& search);

  Leader& partition_;
  Signal committed_;
  std::map<TableId, std::unique_ptr<Led>> led_;
};

}  // namespace millrace::partition
