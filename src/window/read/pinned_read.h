// Makes several pulls see one moment: one snapshot of each partition, and one version of each small
// dimension.
//
// A read needs that if it takes a window's groups a slice at a time, since a record could move between two
// slices. It also does once it has found a dimension changing under it. Leaders keep the snapshots in their
// PinnedSnapshots. The version is one that some partition has logged, so a restatement follows if it is
// replaced.
#pragma once

#include "window/source/pull.h"

namespace millrace::window {

class PinnedRead {
 public:
  // The moment will be later than `marks`. Nothing is asked about the partitions in `missing`.
  PinnedRead(const Context& context, SharedView view, partition::ClockState marks,
             std::span<const partition::PartitionId> missing);

  // Pins the snapshots now, if the view joins any dimension. Otherwise the first pull does.
  Task<> begin();
  // Never ends. A view on a view may read only saved windows for longer than leaders wait for a pull.
  Task<> keep_pinned() const;

  void apply_to(PullTerms& terms) const;
  void note_answer(const PanesFound& found);
  // Whether some leaders have answered, so that one which has lost its snapshot may refuse.
  bool has_begun() const { return positions_.has_value(); }
  const partition::ClockState& marks() const { return marks_; }

 private:
  SurveyRecords request(partition::ReadLevel level, bool only_renews) const;

  const Context& context_;
  SharedView view_;
  partition::ClockState marks_;
  std::vector<partition::PartitionId> partitions_;
  uint64_t id_;
  std::optional<ChangePositions> positions_;
  std::vector<NamedVersion> versions_;
};

}  // namespace millrace::window
