// Messages as they were fetched.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "kafka/bookmark.h"

namespace millrace::kafka {

struct Message {
  int64_t offset = 0;
  int64_t timestamp_millis = -1;  // Negative if it has none.
  std::optional<std::string_view> key;
  std::string_view value;
  std::string_view headers;  // A JSON object, or empty.
};

// Keeps their bytes together.
class MessageList {
 public:
  void add(const Message& message) {
    entries_.push_back({message.offset, message.timestamp_millis, bytes_.size(),
                        static_cast<uint32_t>(message.value.size()),
                        static_cast<uint32_t>(message.headers.size()),
                        message.key ? static_cast<int32_t>(message.key->size()) : -1});
    for (const std::string_view part : {message.value, message.headers, message.key.value_or("")})
      bytes_.append(part);
  }

  // Nearly all messages come this way, so it builds no Message.
  void add_value(int64_t offset, std::string_view value) {
    entries_.emplace_back(offset, -1, bytes_.size(), static_cast<uint32_t>(value.size()), 0, -1);
    bytes_.append(value);
  }

  size_t size() const { return entries_.size(); }
  size_t bytes() const { return bytes_.size(); }

  Message operator[](size_t index) const {
    const Entry& entry = entries_[index];
    const char* value = bytes_.data() + entry.begin;
    const char* headers = value + entry.value_bytes;
    Message message{
        entry.offset, entry.timestamp_millis, {}, {value, entry.value_bytes}, {headers, entry.header_bytes}};
    if (entry.key_bytes >= 0) message.key.emplace(headers + entry.header_bytes, entry.key_bytes);
    return message;
  }

 private:
  struct Entry {
    int64_t offset;
    int64_t timestamp_millis;
    size_t begin;
    uint32_t value_bytes;
    uint32_t header_bytes;
    int32_t key_bytes;
  };

  std::vector<Entry> entries_;
  Buffer bytes_;
};

// Consecutive messages of one partition. There are none if only its end was reached, or it stopped at once.
struct Messages {
  MessageList with_values;
  std::optional<Landmark> first;
  Digest digest;
  bool starts_at_beacon = false;  // The digest does, since the beacon was among them. See Trail.
  std::optional<int64_t> next_offset;
  // Why the partition is no longer read, until it is assigned again. kOutOfRange if its log lacks the offset.
  std::optional<Error> stop;
  int64_t stop_offset = 0;  // The one that librdkafka was fetching.
};

using Polled = std::map<TopicPartition, Messages>;

}  // namespace millrace::kafka
