// Places in Kafka's logs.
#pragma once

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

// Where to read on.
struct Bookmark {
  int64_t next_offset = 0;
  std::optional<Landmark> last_message;

  bool operator==(const Bookmark&) const = default;
};

using Offsets = std::map<TopicPartition, int64_t>;
using Landmarks = std::map<TopicPartition, Landmark>;
using Bookmarks = std::map<TopicPartition, Bookmark>;

}  // namespace millrace::kafka
