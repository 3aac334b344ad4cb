// A transactional producer of one topic.
#pragma once

#include <stop_token>

#include "kafka/handle.h"
#include "publication/destination.h"

struct rd_kafka_error_s;
struct rd_kafka_topic_s;

namespace millrace::kafka {

// Its calls are those of publication::Topic. They wait for the brokers, and so does destroying it.
class Producer {
 public:
  // Throws kTooManyClients.
  Producer(std::shared_ptr<Handles> handles, Properties connection, const publication::TopicAddress& address);
  Producer(const Producer&) = delete;
  ~Producer();

  void fence(const std::stop_token& stop);
  void write(const std::vector<publication::MessageRun>& runs, const std::stop_token& stop);
  void commit(const std::stop_token& stop);
  std::optional<publication::CleanupPolicy> cleanup_policy();

 private:
  // Throws if the topic is missing. Gives a broker that is up.
  int32_t find_broker();
  void produce(const publication::MessageRun& run, const publication::TopicMessage& message);
  void flush(const std::stop_token& stop);
  void finish(rd_kafka_error_s* (*call)(rd_kafka_s*, int), std::string_view what,
              const std::stop_token& stop);
  [[noreturn]] void fail(std::string_view what, std::string_view why);

  std::shared_ptr<Handles> handles_;
  Properties connection_;
  std::shared_ptr<Handle> handle_;
  std::shared_ptr<rd_kafka_topic_s> topic_;
  bool is_in_transaction_ = false;
};

}  // namespace millrace::kafka
