// A librdkafka consumer that is told which partitions to read.
#pragma once

#include <mutex>
#include <set>

#include "base/time.h"
#include "kafka/bookmark.h"
#include "kafka/connection.h"

struct rd_kafka_s;

namespace millrace::kafka {

inline constexpr std::string_view kNoSuchPartition = "42704";
inline constexpr std::string_view kOutOfRange = "22003";

// Consecutive messages of one partition. There are none if only its end was reached, or it stopped at once.
struct Messages {
  std::vector<std::string> payloads;
  Digest digest;
  std::optional<int64_t> next_offset;
  // Why the partition is no longer read, until it is assigned again. kOutOfRange if its log lacks the offset.
  std::optional<Error> stop;
};

// Where the logs end, for the partitions whose brokers have answered.
struct Ends {
  Offsets offsets;
  std::optional<Error> failure;  // Why some are missing.
};

// Several threads may use it at once. Calls that wait for a broker say so, and throw kUnavailable if it does
// not answer. Destroying it may also wait.
class Consumer {
 public:
  // Throws kInvalidParameter if librdkafka would not accept the values. Connects to nothing.
  static void check(const Properties& properties);

  enum class Purpose : uint8_t {
    kReading,  // Holds about `queue_bytes` that poll() has not taken yet.
    kLooking,  // For read_again(), which would lose a reader its place.
    kGauging,  // For high_watermarks().
  };

  Consumer(Properties properties, Purpose purpose, size_t queue_bytes);
  Consumer(const Consumer&) = delete;
  ~Consumer();

  // Waits. Fails with what a broker has against this topic alone, such as that it is missing.
  Result<std::vector<TopicPartition>> list_partitions(const std::string& topic);
  // Wait. For each partition, the offset of its oldest message, and the one that its next will have.
  Offsets first_offsets(const std::vector<TopicPartition>& partitions);
  Offsets end_offsets(const std::vector<TopicPartition>& partitions);
  // Waits. As end_offsets(), but a broker that fails takes only its own partitions out of the answer.
  Ends reachable_ends(const std::vector<TopicPartition>& partitions);
  // Waits. The same, counting what an open transaction keeps from readers, as the others may not.
  Ends high_watermarks(const std::vector<TopicPartition>& partitions);

  // Waits. The group's, for those that have one.
  Bookmarks committed(const std::vector<TopicPartition>& partitions);

  // Starts to read these too: each from its bookmark, or else from its beginning.
  void assign(const std::vector<TopicPartition>& partitions, const Bookmarks& bookmarks);
  // Waits a moment for a first message, and then briefly for more, up to about `bytes_max`, or as many as
  // may hold `records_max` JSON objects.
  std::map<TopicPartition, Messages> poll(size_t bytes_max, size_t records_max);
  // No other offsets are ever committed. The first only starts to, and a failure is a complaint.
  void commit(const Bookmarks& bookmarks);
  void commit_and_wait(const Bookmarks& bookmarks);
  // Those for which Kafka has confirmed a commit since the previous call, as far as poll() has heard.
  std::set<TopicPartition> take_committed();

  // Waits. For each partition that answers, what it has of the stretch; nothing, unless it has its start.
  // It ends when no message has come for `patience`.
  std::map<TopicPartition, Digest> read_again(Stretches stretches, Duration patience);

  // The last thing that librdkafka complained of since the previous call, and is retrying by itself.
  std::string take_complaint();

 private:
  using Leaders = std::map<TopicPartition, int32_t>;

  Result<Leaders> list_leaders(const std::string& topic);
  Offsets offsets_at(const std::vector<TopicPartition>& partitions, int64_t end);
  void complain(std::string_view complaint);
  void unassign(const TopicPartition& partition);

  std::mutex mutex_;
  std::string complaint_;
  std::set<TopicPartition> committed_;
  rd_kafka_s* handle_;
};

}  // namespace millrace::kafka
