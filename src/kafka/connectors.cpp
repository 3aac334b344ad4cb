#include "kafka/connectors.h"

#include "kafka/blocking.h"
#include "kafka/consumer.h"
#include "kafka/producer.h"

namespace millrace::kafka {
namespace {

constexpr size_t kQueueBytesMin = size_t{32} << 10;
constexpr size_t kQueueBytesMax = size_t{2} << 20;

// librdkafka times its waits by the time of day, so they last for hours if that is set back.
template <class Work, class T = std::invoke_result_t<Work&, std::stop_token>>
Task<T> watched(BlockingCalls& calls, Work work) {
  return calls.run(std::move(work), 40s);
}

// Waits for the brokers. Consumers of one purpose and size share a client.
std::shared_ptr<Consumer> open_consumer(const std::shared_ptr<Handles>& handles,
                                        const publication::TopicAddress& address, Purpose purpose) {
  const size_t bytes = std::clamp(std::bit_ceil(address.room_bytes), kQueueBytesMin, kQueueBytesMax);
  return closing_aside<Consumer>(handles, for_consumers(parse_producer_connection(address.connection)),
                                 Tuning{purpose, bytes, 10ms});
}

class BackReader final : public publication::TopicReader {
 public:
  BackReader(BlockingCalls& calls, std::string topic, std::shared_ptr<Consumer> consumer)
      : calls_(calls), topic_(std::move(topic)), consumer_(std::move(consumer)) {}

  Task<Fetched> read(int32_t partition, Offsets offsets) override {
    return watched(calls_, [consumer = consumer_, partition = TopicPartition{topic_, partition}, offsets](
                               const std::stop_token&) { return consumer->read_back(partition, offsets); });
  }

 private:
  BlockingCalls& calls_;
  std::string topic_;
  std::shared_ptr<Consumer> consumer_;
};

class Topic final : public publication::Topic {
 public:
  Topic(BlockingCalls& calls, std::shared_ptr<Handles> handles, publication::TopicAddress address)
      : calls_(calls), handles_(std::move(handles)), address_(std::move(address)) {}

  Task<> fence() override {
    std::tie(producer_, gauge_) =
        co_await watched(calls_, [handles = handles_, address = address_](const std::stop_token& stop) {
          auto gauge = open_consumer(handles, address, Purpose::kGauging);
          auto producer =
              closing_aside<Producer>(handles, parse_producer_connection(address.connection), address);
          producer->fence(stop);
          return std::pair(producer, gauge);
        });
  }

  Task<> write(std::vector<publication::MessageRun> runs) override {
    return watched(calls_, [producer = producer_, runs = std::move(runs)](const std::stop_token& stop) {
      producer->write(runs, stop);
    });
  }

  Task<> commit() override {
    return watched(calls_, [producer = producer_](const std::stop_token& stop) { producer->commit(stop); });
  }

  Task<std::optional<publication::CleanupPolicy>> cleanup_policy() override {
    return watched(calls_,
                   [producer = producer_](const std::stop_token&) { return producer->cleanup_policy(); });
  }

  Task<std::vector<publication::TopicReader::Offsets>> offsets() override {
    return watched(calls_, [gauge = gauge_, topic = address_.topic](const std::stop_token&) {
      const std::vector<TopicPartition> partitions =
          or_throw(gauge->list_partitions(topic, kFirstAnswerWithin));
      const Offsets firsts = gauge->first_offsets(partitions);
      const Offsets ends = gauge->end_offsets(partitions);
      if (partitions.empty() || firsts.size() != partitions.size() || ends.size() != partitions.size())
        throw Error(sqlstate::kUnavailable, "topic {} does not tell where its partitions end", topic);
      std::vector<publication::TopicReader::Offsets> all;
      all.reserve(partitions.size());
      for (const TopicPartition& partition : partitions)
        all.push_back({firsts.at(partition), ends.at(partition)});
      return all;
    });
  }

  Task<std::unique_ptr<publication::TopicReader>> open_reader() override {
    return watched(calls_, [&calls = calls_, handles = handles_, address = address_](const std::stop_token&) {
      return std::unique_ptr<publication::TopicReader>(std::make_unique<BackReader>(
          calls, address.topic, open_consumer(handles, address, Purpose::kLooking)));
    });
  }

 private:
  BlockingCalls& calls_;
  std::shared_ptr<Handles> handles_;
  publication::TopicAddress address_;
  std::shared_ptr<Producer> producer_;
  std::shared_ptr<Consumer> gauge_;
};

std::string check_connection(std::string_view text) {
  const Properties properties = parse_producer_connection(text);
  Handle::check(properties);
  return properties.at("bootstrap.servers");
}

}  // namespace

publication::Connectors connectors(BlockingCalls& calls, std::shared_ptr<Handles> handles) {
  return {check_connection,
          [&calls, handles = std::move(handles)](publication::TopicAddress address) {
            return std::make_unique<Topic>(calls, handles, std::move(address));
          },
          [&calls](HttpRequest request) {
            return calls.run([request = std::move(request)](const std::stop_token& stop) {
              return send_http(request, stop);
            });
          }};
}

}  // namespace millrace::kafka
