// The one rule by which elections, commits and reads are decided: a quorum is a majority of recognised
// voters, or all voters.
//
// A voter is recognised if the membership names the lineage that it answers under. It then remembers all that
// it was ever counted for, as Raft assumes. Any other may have forgotten, so it counts only together with all
// the rest, of which one at least shared each of its earlier majorities. If most are known to have lost their
// disks, a whole majority may have forgotten, and only a Rescue lets the group go on.
#pragma once

#include <boost/container/small_vector.hpp>

#include "consensus/types.h"

namespace millrace::consensus {

// With fewer, a voter that has lost its disk and one that has missed a commit would be all the voters.
inline constexpr size_t kVotersMin = 3;

constexpr size_t majority_of(size_t voters) { return voters / 2 + 1; }

class Quorum {
 public:
  struct Answer {
    uint64_t value = 0;  // Such as the index that it has synced. Zero for no answer.
    bool recognised = false;
    // False while it awaits a snapshot. Its log is then true, but no copy of the data.
    bool has_state = true;
    bool is_emptied = false;  // See Raft::is_emptied().
  };

  // Call once for each voter.
  void add(Answer answer) {
    counted_.push_back(answer.recognised && answer.has_state ? answer.value : 0);
    least_ = std::min(least_, answer.value);
    copies_ += answer.has_state ? 1 : 0;
    emptied_ += answer.is_emptied ? 1 : 0;
  }

  // The greatest value that a quorum has reached.
  uint64_t value() {
    const size_t majority = majority_of(counted_.size());
    std::sort(counted_.begin(), counted_.end(), std::greater());
    return copies_ < majority ? 0 : std::max(counted_[majority - 1], emptied_ < majority ? least_ : 0);
  }

 private:
  boost::container::small_vector<uint64_t, 8> counted_;
  uint64_t least_ = UINT64_MAX;
  size_t copies_ = 0;
  size_t emptied_ = 0;
};

}  // namespace millrace::consensus
