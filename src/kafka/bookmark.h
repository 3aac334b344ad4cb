// Places in Kafka's logs.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace millrace::kafka {

struct TopicPartition {
  std::string topic;
  int32_t number = 0;

  auto operator<=>(const TopicPartition&) const = default;
};

// A message that was read. An offset alone does not say which log it counts in: the topic may have been made
// anew, or cut short and filled again. While the message is still there, neither has happened.
struct Landmark {
  int64_t offset = 0;
  uint32_t fingerprint = 0;

  bool operator==(const Landmark&) const = default;
};

// The messages from one offset to another, both included.
struct Stretch {
  int64_t first = 0;
  int64_t last = 0;
};

// Has the message before that offset. The marker of a transaction may lie between.
inline Stretch just_before(int64_t offset) { return {std::max<int64_t>(offset - 2, 0), offset - 1}; }

// Of a run of messages, to tell whether a second reading gave the same.
struct Digest {
  void add(Landmark message) {
    if (!last) first = message.offset;
    sum += uint64_t{message.fingerprint} * (2 * static_cast<uint64_t>(message.offset) + 1);
    last = message;
  }

  void add(const Digest& next) {
    if (!next.last) return;
    if (!last) first = next.first;
    sum += next.sum;
    last = next.last;
  }

  bool operator==(const Digest&) const = default;

  int64_t first = 0;
  std::optional<Landmark> last;  // Nothing if there are no messages.
  uint64_t sum = 0;
};

// Where to read on.
struct Bookmark {
  int64_t next_offset = 0;
  std::optional<Landmark> last_message;
  bool is_foreign = false;  // No reader committed it.

  bool operator==(const Bookmark&) const = default;
};

using Offsets = std::map<TopicPartition, int64_t>;
using Stretches = std::map<TopicPartition, Stretch>;
using Landmarks = std::map<TopicPartition, Landmark>;
using Bookmarks = std::map<TopicPartition, Bookmark>;

}  // namespace millrace::kafka
