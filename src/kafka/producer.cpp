#include "kafka/producer.h"

#include <absl/strings/numbers.h>

#include <librdkafka/rdkafka.h>

#include "kafka/owned.h"

namespace millrace::kafka {
namespace {

using Clock = std::chrono::steady_clock;
using Failure = Owned<rd_kafka_error_t, rd_kafka_error_destroy>;

constexpr int kBrokerTimeoutMillis = 3000;
constexpr int kStepMillis = 500;  // Between looks at the stop token.
constexpr std::chrono::seconds kPatience = 15s;
constexpr size_t kQueuedBytesMax = size_t{4} << 20;
constexpr size_t kBytesPerMessage = 256;  // Besides its text.

Properties with_id(Properties connection, const std::string& id) {
  connection[kTransactionalId] = id;
  connection["delivery.report.only.error"] = "true";
  return connection;
}

}  // namespace

Producer::Producer(std::shared_ptr<Handles> handles, Properties connection,
                   const publication::TopicAddress& address)
    : handles_(std::move(handles)),
      connection_(with_id(std::move(connection), address.producer_id)),
      handle_(handles_->open(connection_, {Purpose::kWriting})) {
  rd_kafka_topic_t* topic = rd_kafka_topic_new(handle_->get(), address.topic.c_str(), nullptr);
  if (topic == nullptr) fail("opening the topic", rd_kafka_err2str(rd_kafka_last_error()));
  topic_.reset(topic, rd_kafka_topic_destroy);
}

// A transaction that is left open keeps consumers waiting, until it times out or another producer starts.
Producer::~Producer() {
  if (is_in_transaction_)
    rd_kafka_error_destroy(rd_kafka_abort_transaction(handle_->get(), kBrokerTimeoutMillis));
  rd_kafka_purge(handle_->get(), RD_KAFKA_PURGE_F_QUEUE | RD_KAFKA_PURGE_F_INFLIGHT);
}

void Producer::fail(std::string_view what, std::string_view why) {
  uint64_t heard = 0;
  const std::string complaint = handle_->complaint_after(heard);
  if (complaint.empty() || complaint.contains(why)) throw Error(sqlstate::kUnavailable, "{}: {}", what, why);
  throw Error(sqlstate::kUnavailable, "{}: {} ({})", what, why, complaint);
}

// After a timeout these calls go on in the background, and may be made again to wait for that.
void Producer::finish(rd_kafka_error_t* (*call)(rd_kafka_t*, int), std::string_view what,
                      const std::stop_token& stop) {
  const Clock::time_point deadline = Clock::now() + kPatience;
  while (const Failure failure{call(handle_->get(), kStepMillis)}) {
    if (rd_kafka_error_is_retriable(failure.get()) == 0 || stop.stop_requested() || Clock::now() >= deadline)
      fail(what, rd_kafka_error_string(failure.get()));
  }
}

int32_t Producer::find_broker() {
  const std::string what = fmt::format("topic {}", rd_kafka_topic_name(topic_.get()));
  const rd_kafka_metadata_t* answer = nullptr;
  if (const rd_kafka_resp_err_t code =
          rd_kafka_metadata(handle_->get(), 0, topic_.get(), &answer, kFirstAnswerWithin / 1ms);
      code != RD_KAFKA_RESP_ERR_NO_ERROR)
    fail(what, rd_kafka_err2str(code));
  const Owned<const rd_kafka_metadata_t, rd_kafka_metadata_destroy> metadata(answer);
  handles_->note_brokers(connection_, metadata->broker_cnt);
  for (const rd_kafka_metadata_topic_t& topic : std::span(metadata->topics, metadata->topic_cnt)) {
    if (topic.err != RD_KAFKA_RESP_ERR_NO_ERROR) fail(what, rd_kafka_err2str(topic.err));
  }
  if (metadata->broker_cnt == 0) fail(what, "no broker is up");
  return metadata->brokers[0].id;
}

std::optional<publication::CleanupPolicy> Producer::cleanup_policy() {
  constexpr std::string_view kWhat = "asking for the topic's cleanup.policy";
  const Owned<rd_kafka_AdminOptions_t, rd_kafka_AdminOptions_destroy> options(
      rd_kafka_AdminOptions_new(handle_->get(), RD_KAFKA_ADMIN_OP_DESCRIBECONFIGS));
  std::array<char, 256> ignored{};
  rd_kafka_AdminOptions_set_request_timeout(options.get(), kFirstAnswerWithin / 1ms, ignored.data(),
                                            ignored.size());
  // Any broker can tell, and by default it would wait for the controller.
  rd_kafka_AdminOptions_set_broker(options.get(), find_broker(), ignored.data(), ignored.size());
  const Owned<rd_kafka_ConfigResource_t, rd_kafka_ConfigResource_destroy> topic(
      rd_kafka_ConfigResource_new(RD_KAFKA_RESOURCE_TOPIC, rd_kafka_topic_name(topic_.get())));
  const Owned<rd_kafka_queue_t, rd_kafka_queue_destroy> queue(rd_kafka_queue_new(handle_->get()));
  rd_kafka_ConfigResource_t* asked = topic.get();
  rd_kafka_DescribeConfigs(handle_->get(), &asked, 1, options.get(), queue.get());
  const Owned<rd_kafka_event_t, rd_kafka_event_destroy> answer(
      rd_kafka_queue_poll(queue.get(), kPatience / 1ms));
  if (!answer) fail(kWhat, "the brokers do not answer");
  const rd_kafka_resp_err_t code = rd_kafka_event_error(answer.get());
  if (code == RD_KAFKA_RESP_ERR__UNSUPPORTED_FEATURE) return std::nullopt;
  if (code != RD_KAFKA_RESP_ERR_NO_ERROR) fail(kWhat, rd_kafka_err2str(code));

  size_t count = 0;
  const rd_kafka_ConfigResource_t** topics =
      rd_kafka_DescribeConfigs_result_resources(rd_kafka_event_DescribeConfigs_result(answer.get()), &count);
  if (count == 0) return std::nullopt;
  if (const rd_kafka_resp_err_t refusal = rd_kafka_ConfigResource_error(topics[0]);
      refusal != RD_KAFKA_RESP_ERR_NO_ERROR)
    fail(kWhat, rd_kafka_err2str(refusal));
  const rd_kafka_ConfigEntry_t** entries = rd_kafka_ConfigResource_configs(topics[0], &count);
  std::optional<std::string> policy;
  int64_t kept_ms = 0;
  for (const rd_kafka_ConfigEntry_t* entry : std::span(entries, count)) {
    const std::string_view name = rd_kafka_ConfigEntry_name(entry);
    const char* value = rd_kafka_ConfigEntry_value(entry);
    if (value == nullptr) continue;
    if (name == "cleanup.policy") policy = value;
    if (name == "delete.retention.ms" && !absl::SimpleAtoi(value, &kept_ms)) kept_ms = 0;
  }
  if (!policy) return std::nullopt;
  // Some topics have the largest number, which no Duration can hold.
  return publication::CleanupPolicy{*policy, 1ms * std::clamp<int64_t>(kept_ms, 0, Duration::max() / 1ms)};
}

void Producer::fence(const std::stop_token& stop) {
  find_broker();  // Writing would tell of a missing topic only after half a minute.
  if (!stop.stop_requested()) finish(rd_kafka_init_transactions, "starting transactions", stop);
}

void Producer::write(const std::vector<publication::MessageRun>& runs, const std::stop_token& stop) {
  if (!std::exchange(is_in_transaction_, true)) {
    if (const Failure failure{rd_kafka_begin_transaction(handle_->get())})
      fail("beginning a transaction", rd_kafka_error_string(failure.get()));
  }
  size_t queued_bytes = 0;
  for (const publication::MessageRun& run : runs) {
    size_t header_bytes = kBytesPerMessage;
    for (const auto& [name, value] : run.headers) header_bytes += name.size() + value.size();
    for (const publication::TopicMessage& message : run.messages) {
      produce(run, message);
      queued_bytes += header_bytes + message.key.size() + message.value.size();
      if (queued_bytes < kQueuedBytesMax) continue;
      flush(stop);
      queued_bytes = 0;
    }
  }
  flush(stop);
}

void Producer::produce(const publication::MessageRun& run, const publication::TopicMessage& message) {
  Owned<rd_kafka_headers_t, rd_kafka_headers_destroy> headers(rd_kafka_headers_new(run.headers.size()));
  for (const auto& [name, value] : run.headers)
    rd_kafka_header_add(headers.get(), name.data(), std::ssize(name), value.data(), std::ssize(value));
  const auto memory = [](const std::string& text) {
    return decltype(rd_kafka_vu_t::u){
        .mem = {text.empty() ? nullptr : const_cast<char*>(text.data()), text.size()}};
  };
  const rd_kafka_vu_t parts[] = {
      {RD_KAFKA_VTYPE_RKT, {.rkt = topic_.get()}},
      {RD_KAFKA_VTYPE_PARTITION, {.i32 = run.partition.value_or(RD_KAFKA_PARTITION_UA)}},
      {RD_KAFKA_VTYPE_MSGFLAGS, {.i = RD_KAFKA_MSG_F_COPY}},
      {RD_KAFKA_VTYPE_KEY, memory(message.key)},
      {RD_KAFKA_VTYPE_VALUE, memory(message.value)},
      {RD_KAFKA_VTYPE_HEADERS, {.headers = headers.get()}}};
  if (const Failure failure{rd_kafka_produceva(handle_->get(), parts, std::size(parts))})
    fail("writing " + run.subject, rd_kafka_error_string(failure.get()));
  std::ignore = headers.release();  // The message has taken them.
}

void Producer::flush(const std::stop_token& stop) {
  const Clock::time_point deadline = Clock::now() + kPatience;
  while (rd_kafka_flush(handle_->get(), kStepMillis) != RD_KAFKA_RESP_ERR_NO_ERROR) {
    if (stop.stop_requested() || Clock::now() >= deadline) fail("writing", "the brokers do not answer");
  }
  if (const int code = handle_->write_error(); code != 0)
    fail("writing", rd_kafka_err2str(static_cast<rd_kafka_resp_err_t>(code)));
}

void Producer::commit(const std::stop_token& stop) {
  finish(rd_kafka_commit_transaction, "committing", stop);
  is_in_transaction_ = false;
}

}  // namespace millrace::kafka
