// One reader's use of a librdkafka client. It is told which partitions to read, and has a queue of its own.
#pragma once

#include <future>

#include "kafka/handle.h"
#include "kafka/message.h"
#include "publication/destination.h"

struct rd_kafka_queue_s;
struct rd_kafka_topic_s;
struct rd_kafka_message_s;

namespace millrace::kafka {

inline constexpr std::string_view kNoSuchPartition = "42704";
inline constexpr std::string_view kOutOfRange = "22003";
inline constexpr Duration kBrokerTimeout = 3s;

// Where the logs end, for the partitions whose brokers have answered.
struct Ends {
  Offsets offsets;
  std::optional<Error> failure;  // Why some are missing.
};

// Calls that wait for a broker say so, and throw kUnavailable if it does not answer. Destroying it may also
// wait. Several threads may use it at once, but only one may assign, poll or read again.
class Consumer {
 public:
  struct PollLimits {
    size_t bytes;
    size_t records;  // As many messages as may hold this many JSON objects.
    bool only_values;
  };

  // Throws kTooManyClients.
  Consumer(std::shared_ptr<Handles> handles, Properties connection, Tuning tuning);
  Consumer(const Consumer&) = delete;
  ~Consumer();

  // Waits. Fails with what a broker has against this topic alone, such as that it is missing.
  Result<std::vector<TopicPartition>> list_partitions(const std::string& topic,
                                                      Duration patience = kBrokerTimeout);
  // Wait. For each partition, the offset of its oldest message, and the one that its next will have. Only for
  // kGauging does the latter count what an open transaction keeps from readers.
  Offsets first_offsets(const std::vector<TopicPartition>& partitions);
  Offsets end_offsets(const std::vector<TopicPartition>& partitions);
  // Waits. As end_offsets(), but a broker that fails takes only its own partitions out of the answer.
  Ends reachable_ends(const std::vector<TopicPartition>& partitions);

  // Waits. The group's, for those that have one.
  Bookmarks committed(const std::vector<TopicPartition>& partitions);

  // Waits. Starts to read these too, or afresh: each from its bookmark, or else from its beginning.
  void assign(const std::vector<TopicPartition>& partitions, const Bookmarks& bookmarks,
              const Landmarks& beacons = {});
  // Waits a moment for a first message, and then briefly for more, until it reaches a limit.
  Polled poll(PollLimits limits);
  // As Handle::fetch_offsets().
  int64_t fetch_offset(const TopicPartition& partition) const { return handle_->fetch_offsets()[partition]; }
  // Whether the last poll took all that there was.
  bool is_drained() const { return is_drained_; }
  // No other offsets are ever committed. The first only starts to, and a failure is a complaint.
  void commit(const Bookmarks& bookmarks);
  void commit_and_wait(const Bookmarks& bookmarks);
  // The commits that Kafka has confirmed since the previous call.
  Offsets take_committed();

  // Waits. For each partition that answers, what it has of the stretch; nothing, unless it has its start.
  // It ends when no partition has got further for `patience`.
  std::map<TopicPartition, Digest> read_again(Stretches stretches, Duration patience);

  // Waits. As publication::TopicReader::read(). It reads no other partition from then on.
  publication::TopicReader::Fetched read_back(const TopicPartition& partition,
                                              publication::TopicReader::Offsets offsets);

  // The last thing that librdkafka complained of since the previous call, and is retrying by itself.
  std::string take_complaint() { return handle_->complaint_after(complaints_heard_); }

 private:
  using Leaders = std::map<TopicPartition, int32_t>;
  struct DestroyMessage {
    void operator()(rd_kafka_message_s* message) const;
  };
  using Received = std::unique_ptr<rd_kafka_message_s, DestroyMessage>;

  std::shared_ptr<rd_kafka_topic_s> open_topic(const std::string& name) const;
  Result<Leaders> list_leaders(const std::string& topic, Duration patience = kBrokerTimeout);
  Offsets offsets_at(const std::vector<TopicPartition>& partitions, int64_t end);
  void start(const Offsets& offsets);
  void stop(const TopicPartition& partition);
  Received receive(std::chrono::steady_clock::time_point deadline);
  void wake_fetchers();

  std::shared_ptr<Handles> handles_;
  Properties connection_;
  Tuning tuning_;
  std::shared_ptr<Handle> handle_;
  std::shared_ptr<rd_kafka_queue_s> messages_;
  std::shared_ptr<rd_kafka_queue_s> commits_;
  std::map<TopicPartition, std::shared_ptr<rd_kafka_topic_s>> started_;
  Landmarks beacons_;
  int64_t read_back_to_ = 0;  // Where read_back() would go on.
  std::chrono::steady_clock::time_point read_back_heard_at_;
  uint64_t complaints_heard_ = 0;
  std::atomic<bool> is_drained_ = false;
  // Since the fetchers were last woken.
  size_t taken_messages_ = 0;
  size_t taken_bytes_ = 0;
  std::future<Offsets> waking_;
};

}  // namespace millrace::kafka
