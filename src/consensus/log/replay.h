// Reads the shared log back when a node starts.
#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>

#include "base/time.h"
#include "consensus/log/frame.h"

namespace millrace::consensus {

struct Segment {
  SegmentName name;
  std::shared_ptr<File> file;
  uint64_t first_sequence = 0;
  uint64_t bytes = 0;
  Instant started_at;                                          // Or checked by the replay.
  boost::container::flat_map<GroupId, LogIndex> last_indexes;  // No entry here has a higher index.
};

struct LogContents {
  NodeRecord node;
  std::map<GroupId, GroupLog> groups;
  std::deque<Segment> segments;
  uint64_t last_sequence = 0;
  uint64_t last_frame_offset = 0;  // In the last segment.
  // Frames are missing before the last good one, which no crash can cause. A bad frame at the very end is
  // either torn or damaged, and only the witness can tell which.
  bool damaged = false;
};

// Keeps every good frame, and of each group the entries that still form one log. Removes files that hold
// nothing.
LogContents replay_log(Disk& disk);

}  // namespace millrace::consensus
