// Which windows have messages in each stretch of a topic that has been read. A restatement of more windows
// than SentRows holds reads the topic many times, and would otherwise read all the later windows each time.
#pragma once

#include <map>
#include <set>

#include "base/memory.h"
#include "base/time.h"
#include "publication/destination.h"

namespace millrace::publication {

class TopicIndex {
 public:
  TopicIndex(size_t bytes_max, MemoryBudget& budget) : bytes_max_(bytes_max), charge_(budget) {}

  // Does nothing once it is full.
  void note(int32_t partition, TopicReader::Offsets offsets, const std::set<Timestamp>& ends);
  // The first offset from `offset` on that may have a message of a window that ends in `ends`.
  int64_t next_wanted(int32_t partition, int64_t offset, TimeRange ends) const;
  void clear();

 private:
  struct Stretch {
    int64_t end;
    std::vector<Timestamp> ends;  // Sorted.
  };

  const Stretch* find(int32_t partition, int64_t offset) const;

  size_t bytes_max_;
  std::map<std::pair<int32_t, int64_t>, Stretch> stretches_;  // By partition and first offset.
  MemoryCharge charge_;
};

}  // namespace millrace::publication
