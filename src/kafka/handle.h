// librdkafka's clients. Each has a thread and a pipe for every broker of its cluster, whether or not it talks
// to it, so a node's readers share them, and they are counted.
#pragma once

#include <condition_variable>
#include <set>

#include "base/time.h"
#include "kafka/bookmark.h"
#include "kafka/connection.h"

struct rd_kafka_s;

namespace millrace::kafka {

inline constexpr std::string_view kTooManyClients = "53300";
// A handle that has this property is a producer.
inline constexpr const char* kTransactionalId = "transactional.id";

// For a new client, which must connect and log in first.
inline constexpr Duration kFirstAnswerWithin = 10s;

enum class Purpose : uint8_t {
  kReading,  // Shared by a subscription's readers. The next two are shared by all that connect alike.
  kLooking,  // For second readings, which would lose a reader its place.
  kGauging,  // For asking what partitions there are, and where they end.
  kWriting,  // A publication's own.
};

struct Tuning {
  Purpose purpose;
  size_t queue_bytes;                // For what is fetched ahead.
  Duration fetch_wait;               // Unless the connection has its own.
  bool tells_fetch_offsets = false;  // Its user must then ask for complaints regularly, or reports pile up.

  // librdkafka stops fetching into a queue that has either this much.
  size_t queued_value_bytes() const { return queue_bytes; }
  size_t queued_messages() const { return queue_bytes / 256; }
  // Of a full queue, with its own record of each message.
  size_t memory_bytes() const { return 3 * queue_bytes; }
};

// Thread-safe.
class Handle {
 public:
  // Throws kInvalidParameter if librdkafka would not accept the values. Connects to nothing.
  static void check(const Properties& properties);

  explicit Handle(Properties properties);
  Handle(const Handle&) = delete;
  ~Handle();

  rd_kafka_s* get() const { return client_; }

  // A client has one place in each partition. This waits until nobody else has any of these.
  void claim(const std::set<TopicPartition>& partitions);
  void release(const TopicPartition& partition);

  // librdkafka's code for why the first of a producer's messages has failed, or zero.
  int write_error() const { return write_error_; }
  // Where it would fetch next in each partition, as of the last second. This alone shows that it gets on
  // through aborted messages. It needs Tuning::tells_fetch_offsets. A partition that is not fetched keeps its
  // last.
  Offsets fetch_offsets();

  void complain(std::string_view complaint);
  // The last thing that librdkafka complained of, if there have been more than `heard`, which is updated.
  std::string complaint_after(uint64_t& heard);

 private:
  std::mutex mutex_;
  std::condition_variable released_;
  std::set<TopicPartition> claimed_;
  std::string statistics_;  // librdkafka's latest, as JSON.
  const bool has_flawed_scram_;
  std::string complaint_;
  uint64_t complaints_ = 0;
  std::atomic<int> write_error_ = 0;
  rd_kafka_s* client_;
};

// Those of a node. Thread-safe.
class Handles : public std::enable_shared_from_this<Handles> {
 public:
  // A pipe, and perhaps a socket.
  static constexpr size_t kDescriptorsPerThread = 3;

  explicit Handles(size_t descriptors_max) : threads_max_(descriptors_max / kDescriptorsPerThread) {}

  // One that is open already, if it will do. Throws kTooManyClients.
  std::shared_ptr<Handle> open(Properties connection, const Tuning& tuning);
  // Tells how many brokers a cluster has. Throws kTooManyClients while there is no room for that.
  void note_brokers(const Properties& connection, size_t brokers);

  // Those of handles that are closing count too.
  size_t threads() const;
  size_t threads_max() const { return threads_max_; }

 private:
  struct Cluster {
    size_t threads_per_handle(std::string_view servers) const;

    size_t brokers = 12;  // Until it has said.
    size_t handles = 0;
  };

  size_t count_threads() const;
  void check_room(size_t more_threads) const;

  const size_t threads_max_;
  std::mutex opening_;
  std::map<Properties, std::weak_ptr<Handle>> open_;
  mutable std::mutex counting_;
  std::map<std::string, Cluster> clusters_;  // By bootstrap.servers.
};

}  // namespace millrace::kafka
