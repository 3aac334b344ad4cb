// What publications need of the world outside the cluster. The simulation has its own of each.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/task.h"
#include "base/time.h"
#include "runtime/http_client.h"

namespace millrace::publication {

struct TopicMessage {
  std::string key;
  std::string value;      // Empty for a tombstone.
  bool replaces = false;  // The topic has, or may have had, another row with this key.
};

// Messages that have the same headers.
struct MessageRun {
  std::vector<std::pair<std::string, std::string>> headers;
  std::vector<TopicMessage> messages;
  std::string subject;               // For an error.
  std::optional<int32_t> partition;  // By default each message's key decides.
};

// By which a publication knows its own messages again.
inline constexpr const char* kOriginHeader = "millrace.origin";

// Gives only committed messages.
class TopicReader {
 public:
  struct Offsets {
    int64_t first = 0;
    int64_t end = 0;
  };

  struct Stored {
    TopicMessage message;
    std::string origin;  // Empty if it lacks that header.
  };

  struct Fetched {
    std::vector<Stored> messages;
    int64_t next = 0;
  };

  virtual ~TopicReader() = default;

  // The first few of these, in order. It waits for open transactions among them. While it is passing aborted
  // messages it may give none, and `next` may then be where it began.
  virtual Task<Fetched> read(int32_t partition, Offsets offsets) = 0;
};

// How Kafka removes a topic's messages.
struct CleanupPolicy {
  std::string name;  // The topic's cleanup.policy.
  // Its delete.retention.ms: a tombstone outlives the rows that it removes by at least this. Zero if unknown.
  Duration tombstones_kept_for{};
};

// One transactional producer of a Kafka topic. Once a call has thrown or been cancelled, it is of no more
// use.
class Topic {
 public:
  virtual ~Topic() = default;

  // Call it first. When it returns, the transactions of all earlier producers with this one's id have ended,
  // and those can commit no more.
  virtual Task<> fence() = 0;
  // Begins a transaction, if none is open.
  // When it returns, the brokers have all the messages.
  virtual Task<> write(std::vector<MessageRun> runs) = 0;
  virtual Task<> commit() = 0;
  // Nothing if the brokers have no way to tell.
  virtual Task<std::optional<CleanupPolicy>> cleanup_policy() = 0;

  // These two may run beside the others, and fail without harm to them.
  // By partition. The ends count the messages of open transactions too.
  virtual Task<std::vector<TopicReader::Offsets>> offsets() = 0;
  virtual Task<std::unique_ptr<TopicReader>> open_reader() = 0;
};

struct TopicAddress {
  std::string connection;  // As the user gave it, with its passwords.
  std::string topic;
  std::string producer_id;
  size_t room_bytes = 0;  // Its readers fetch about this much ahead.
};

struct Connectors {
  // Gives the brokers. Throws kInvalidParameter, with a message that repeats nothing of a secret.
  std::function<std::string(std::string_view connection)> check_connection;
  std::function<std::unique_ptr<Topic>(TopicAddress)> open_topic;
  // As send_http(). It may be cancelled.
  std::function<Task<Result<HttpResponse>>(HttpRequest)> send_http;
};

}  // namespace millrace::publication
