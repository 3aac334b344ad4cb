#include "kafka/consumer.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <librdkafka/rdkafka.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <syslog.h>

#include <array>
#include <future>
#include <ranges>

#include "base/bytes.h"
#include "runtime/descriptor.h"

namespace millrace::kafka {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kBrokerTimeoutMillis = 3000;
constexpr int32_t kNoLeader = -1;
constexpr std::chrono::milliseconds kWaitForFirst = 500ms;
// Large batches are what makes a record cheap in every later stage.
constexpr std::chrono::milliseconds kWaitForMore = 50ms;
// librdkafka decompresses a whole answer at once, whatever its queue holds.
constexpr size_t kExpansion = 32;
constexpr size_t kFetchBytesMin = 1 << 20;

template <auto kDestroy>
struct Destroy {
  void operator()(auto* object) const { kDestroy(object); }
};

template <class T, auto kDestroy>
using Owned = std::unique_ptr<T, Destroy<kDestroy>>;

using Config = Owned<rd_kafka_conf_t, rd_kafka_conf_destroy>;
using PartitionList = Owned<rd_kafka_topic_partition_list_t, rd_kafka_topic_partition_list_destroy>;
using Message = Owned<rd_kafka_message_t, rd_kafka_message_destroy>;
using ErrorText = std::array<char, 512>;

void set(const Config& config, const Properties& properties) {
  for (const auto& [name, value] : properties) {
    ErrorText error{};
    if (rd_kafka_conf_set(config.get(), name.c_str(), value.c_str(), error.data(), error.size()) !=
        RD_KAFKA_CONF_OK) {
      throw Error(sqlstate::kInvalidParameter, "CONNECTION has a value that {} cannot take", name);
    }
  }
}

// Before 2.8.0, librdkafka takes a whole chain of certificates only from a file. That must last until the
// consumer is made.
std::unique_ptr<Descriptor> move_certificates_to_file(Properties& properties) {
  const auto chain = properties.extract("ssl.certificate.pem");
  if (!chain) return nullptr;
  auto file = std::make_unique<Descriptor>(::memfd_create("certificates", MFD_CLOEXEC));
  if (::write(file->number(), chain.mapped().data(), chain.mapped().size()) != std::ssize(chain.mapped()))
    throw_io_error("keep", "ssl.certificate.pem");
  properties["ssl.certificate.location"] = fmt::format("/proc/self/fd/{}", file->number());
  return file;
}

void expect_success(rd_kafka_resp_err_t code, std::string_view what) {
  if (code == RD_KAFKA_RESP_ERR_NO_ERROR) return;
  const bool missing = code == RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART;
  throw Error(missing ? kNoSuchPartition : sqlstate::kUnavailable, "{}: {}", what, rd_kafka_err2str(code));
}

void expect_success(rd_kafka_error_t* result) {
  const Owned<rd_kafka_error_t, rd_kafka_error_destroy> error(result);
  if (error) throw Error(sqlstate::kUnavailable, "{}", rd_kafka_error_string(error.get()));
}

Message receive(rd_kafka_t* handle, Clock::time_point deadline) {
  const Clock::time_point now = Clock::now();
  return Message(now < deadline ? rd_kafka_consumer_poll(handle, ((deadline - now) / 1ms) + 1) : nullptr);
}

Landmark landmark_of(const rd_kafka_message_t& message) {
  const uint32_t of_time = checksum(std::to_string(rd_kafka_message_timestamp(&message, nullptr)));
  return {message.offset, checksum({static_cast<const char*>(message.payload), message.len}, of_time)};
}

// A landmark is committed as its offset's metadata, which Kafka's tools clear when they move an offset.
std::string to_metadata(Landmark landmark) {
  return fmt::format("millrace {} {}", landmark.offset, landmark.fingerprint);
}

std::optional<Landmark> from_metadata(absl::string_view text) {
  const std::vector<absl::string_view> words = absl::StrSplit(text, ' ');
  Landmark landmark;
  const bool ours = words.size() == 3 && words[0] == "millrace" &&
                    absl::SimpleAtoi(words[1], &landmark.offset) &&
                    absl::SimpleAtoi(words[2], &landmark.fingerprint);
  return ours ? std::optional(landmark) : std::nullopt;
}

TopicPartition partition_of(const rd_kafka_message_t& message) {
  return {rd_kafka_topic_name(message.rkt), message.partition};
}

PartitionList list_of(const Offsets& offsets) {
  PartitionList list(rd_kafka_topic_partition_list_new(offsets.size()));
  for (const auto& [partition, offset] : offsets)
    rd_kafka_topic_partition_list_add(list.get(), partition.topic.c_str(), partition.number)->offset = offset;
  return list;
}

PartitionList list_of(const std::vector<TopicPartition>& partitions, int64_t offset) {
  Offsets offsets;
  for (const TopicPartition& partition : partitions) offsets[partition] = offset;
  return list_of(offsets);
}

PartitionList list_of(const Bookmarks& bookmarks) {
  PartitionList list(rd_kafka_topic_partition_list_new(bookmarks.size()));
  for (const auto& [partition, bookmark] : bookmarks) {
    auto* entry = rd_kafka_topic_partition_list_add(list.get(), partition.topic.c_str(), partition.number);
    entry->offset = bookmark.next_offset;
    if (!bookmark.last_message) continue;
    const std::string metadata = to_metadata(*bookmark.last_message);
    entry->metadata = ::strdup(metadata.c_str());  // The list frees it.
    entry->metadata_size = metadata.size();
  }
  return list;
}

// The entries of an answer. Throws if one has failed.
std::span<const rd_kafka_topic_partition_t> entries_of(const PartitionList& list) {
  const std::span entries(list->elems, list->cnt);
  for (const rd_kafka_topic_partition_t& entry : entries)
    expect_success(entry.err, fmt::format("partition {} of topic {}", entry.partition, entry.topic));
  return entries;
}

}  // namespace

void Consumer::check(const Properties& properties) { set(Config(rd_kafka_conf_new()), properties); }

Consumer::Consumer(Properties properties, Purpose purpose, size_t queue_bytes) {
  const std::unique_ptr<Descriptor> certificates = move_certificates_to_file(properties);
  Config config(rd_kafka_conf_new());
  set(config, {{"client.id", "millrace"},
               {"enable.auto.commit", "false"},
               {"enable.partition.eof", "true"},
               {"check.crcs", "true"},
               {"fetch.wait.max.ms", "100"},
               {"reconnect.backoff.max.ms", "2000"},
               {"socket.keepalive.enable", "true"},
               {"queued.min.messages", "1000000"},
               {"queued.max.messages.kbytes", std::to_string(queue_bytes >> 10)},
               {"fetch.max.bytes", std::to_string(std::max(queue_bytes / kExpansion, kFetchBytesMin))}});
  set(config, properties);
  // Whatever the subscription says, this is asked only when an offset is out of range, which must be told.
  set(config, {{"auto.offset.reset", "error"}});
  if (purpose == Purpose::kLooking)
    set(config, {{"fetch.wait.max.ms", "10"},
                 {"queued.min.messages", "1000"},
                 {"max.partition.fetch.bytes", "262144"}});
  if (purpose == Purpose::kGauging) set(config, {{"isolation.level", "read_uncommitted"}});
  rd_kafka_conf_set_opaque(config.get(), this);
  rd_kafka_conf_set_log_cb(
      config.get(), [](const rd_kafka_t* handle, int level, const char* /*facility*/, const char* text) {
        if (level <= LOG_WARNING) static_cast<Consumer*>(rd_kafka_opaque(handle))->complain(text);
      });
  rd_kafka_conf_set_offset_commit_cb(config.get(), [](rd_kafka_t* /*handle*/, rd_kafka_resp_err_t code,
                                                      rd_kafka_topic_partition_list_t* offsets,
                                                      void* opaque) {
    auto& self = *static_cast<Consumer*>(opaque);
    if (code != RD_KAFKA_RESP_ERR_NO_ERROR)
      return self.complain(fmt::format("committing: {}", rd_kafka_err2str(code)));
    for (const rd_kafka_topic_partition_t& entry : std::span(offsets->elems, offsets->cnt)) {
      if (entry.err != RD_KAFKA_RESP_ERR_NO_ERROR) {
        self.complain(fmt::format("committing for topic {}: {}", entry.topic, rd_kafka_err2str(entry.err)));
        continue;
      }
      const std::scoped_lock lock(self.mutex_);
      self.committed_.insert({entry.topic, entry.partition});
    }
  });

  ErrorText error{};
  handle_ = rd_kafka_new(RD_KAFKA_CONSUMER, config.get(), error.data(), error.size());
  if (handle_ == nullptr) throw Error(sqlstate::kInvalidParameter, "{}", error.data());
  std::ignore = config.release();  // The handle has taken it.
  rd_kafka_poll_set_consumer(handle_);
}

Consumer::~Consumer() { rd_kafka_destroy(handle_); }

Result<std::vector<TopicPartition>> Consumer::list_partitions(const std::string& topic) {
  const Result<Leaders> leaders = list_leaders(topic);
  if (!leaders) return std::unexpected(leaders.error());
  const auto partitions = std::views::keys(*leaders);
  return std::vector(partitions.begin(), partitions.end());
}

Result<Consumer::Leaders> Consumer::list_leaders(const std::string& name) {
  const std::string what = "topic " + name;
  const Owned<rd_kafka_topic_t, rd_kafka_topic_destroy> topic(rd_kafka_topic_new(handle_, name.c_str(), {}));
  if (!topic) expect_success(rd_kafka_last_error(), what);
  const rd_kafka_metadata_t* answer = nullptr;
  expect_success(rd_kafka_metadata(handle_, 0, topic.get(), &answer, kBrokerTimeoutMillis), what);
  const Owned<const rd_kafka_metadata_t, rd_kafka_metadata_destroy> metadata(answer);
  Leaders leaders;
  for (const rd_kafka_metadata_topic_t& found : std::span(metadata->topics, metadata->topic_cnt)) {
    if (found.err != RD_KAFKA_RESP_ERR_NO_ERROR)
      return fail(kNoSuchPartition, "{}: {}", what, rd_kafka_err2str(found.err));
    for (int32_t number = 0; number < found.partition_cnt; ++number) leaders[{name, number}] = kNoLeader;
    for (const rd_kafka_metadata_partition_t& partition : std::span(found.partitions, found.partition_cnt)) {
      if (const auto entry = leaders.find({name, partition.id}); entry != leaders.end())
        entry->second = partition.leader;
    }
  }
  return leaders;
}

Offsets Consumer::first_offsets(const std::vector<TopicPartition>& partitions) {
  return offsets_at(partitions, RD_KAFKA_OFFSET_BEGINNING);
}

Offsets Consumer::end_offsets(const std::vector<TopicPartition>& partitions) {
  return offsets_at(partitions, RD_KAFKA_OFFSET_END);
}

// librdkafka gives all the offsets of a call or none, so each leader gets a call, and all at the same time.
Ends Consumer::reachable_ends(const std::vector<TopicPartition>& partitions) {
  // A consumer that does not fetch might not learn of new partitions and leaders for minutes.
  std::set<std::string> topics;
  for (const TopicPartition& partition : partitions) topics.insert(partition.topic);
  Leaders leaders;
  for (const std::string& topic : topics) leaders.merge(list_leaders(topic).value_or(Leaders()));
  std::map<int32_t, std::vector<TopicPartition>> shares;
  for (const TopicPartition& partition : partitions)
    shares[leaders.contains(partition) ? leaders.at(partition) : kNoLeader].push_back(partition);

  std::vector<std::future<Offsets>> answers;
  answers.reserve(shares.size());
  for (const std::vector<TopicPartition>& share : std::views::values(shares))
    answers.push_back(std::async(std::launch::async, [this, &share] { return end_offsets(share); }));
  Ends ends;
  for (std::future<Offsets>& answer : answers) {
    try {
      ends.offsets.merge(answer.get());
    } catch (const Error& error) {
      if (!error.is(sqlstate::kUnavailable)) throw;
      ends.failure = error;
    }
  }
  return ends;
}

Ends Consumer::high_watermarks(const std::vector<TopicPartition>& partitions) {
  // Nothing else takes its errors off the queue.
  while (Message(rd_kafka_consumer_poll(handle_, 0))) {
  }
  return reachable_ends(partitions);
}

Offsets Consumer::offsets_at(const std::vector<TopicPartition>& partitions, int64_t end) {
  if (partitions.empty()) return {};
  const PartitionList list = list_of(partitions, end);
  expect_success(rd_kafka_offsets_for_times(handle_, list.get(), kBrokerTimeoutMillis), "asking for offsets");
  Offsets offsets;
  for (const rd_kafka_topic_partition_t& found : entries_of(list)) {
    if (found.offset >= 0) offsets[{found.topic, found.partition}] = found.offset;
  }
  return offsets;
}

Bookmarks Consumer::committed(const std::vector<TopicPartition>& partitions) {
  if (partitions.empty()) return {};
  const PartitionList list = list_of(partitions, RD_KAFKA_OFFSET_INVALID);
  expect_success(rd_kafka_committed(handle_, list.get(), kBrokerTimeoutMillis),
                 "asking for the group's offsets");
  Bookmarks bookmarks;
  for (const rd_kafka_topic_partition_t& found : entries_of(list)) {
    if (found.offset < 0) continue;
    bookmarks[{found.topic, found.partition}] = {
        found.offset, from_metadata({static_cast<const char*>(found.metadata), found.metadata_size})};
  }
  return bookmarks;
}

void Consumer::assign(const std::vector<TopicPartition>& partitions, const Bookmarks& bookmarks) {
  if (partitions.empty()) return;
  Offsets starts;
  for (const TopicPartition& partition : partitions)
    starts[partition] =
        bookmarks.contains(partition) ? bookmarks.at(partition).next_offset : RD_KAFKA_OFFSET_BEGINNING;
  expect_success(rd_kafka_incremental_assign(handle_, list_of(starts).get()));
}

void Consumer::unassign(const TopicPartition& partition) {
  expect_success(rd_kafka_incremental_unassign(handle_, list_of(Offsets{{partition, 0}}).get()));
}

std::map<TopicPartition, Messages> Consumer::poll(size_t bytes_max, size_t records_max) {
  std::map<TopicPartition, Messages> polled;
  TopicPartition last;
  Messages* run = nullptr;  // Of `last`. Messages come in long runs.
  Clock::time_point deadline = Clock::now() + kWaitForFirst;
  for (size_t bytes = 0, records = 0; bytes < bytes_max && records < records_max;) {
    const Message message = receive(handle_, deadline);
    if (!message) break;
    if (message->rkt == nullptr || message->partition < 0) {
      // That all brokers are down comes after the cause, and would hide it.
      if (message->err != RD_KAFKA_RESP_ERR__ALL_BROKERS_DOWN)
        complain(rd_kafka_message_errstr(message.get()));
      continue;
    }
    if (run == nullptr) deadline = Clock::now() + kWaitForMore;
    if (run == nullptr || message->partition != last.number ||
        rd_kafka_topic_name(message->rkt) != last.topic) {
      last = partition_of(*message);
      run = &polled[last];
    }
    if (run->stop) continue;
    if (message->err == RD_KAFKA_RESP_ERR__PARTITION_EOF) {
      // The end may lie past the last message, since the markers of transactions have offsets too.
      run->next_offset = message->offset;
    } else if (message->err != RD_KAFKA_RESP_ERR_NO_ERROR) {
      // librdkafka would go on behind a damaged batch.
      run->stop =
          Error(message->err == RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET ? kOutOfRange : sqlstate::kUnavailable,
                "{}", rd_kafka_message_errstr(message.get()));
      unassign(last);
    } else {
      run->next_offset = message->offset + 1;
      run->digest.add(landmark_of(*message));
      if (message->len > 0) {
        const std::string& payload =
            run->payloads.emplace_back(static_cast<const char*>(message->payload), message->len);
        records += std::ranges::count(payload, '{');
      }
      bytes += sizeof(std::string) + message->len;
    }
  }
  return polled;
}

void Consumer::commit(const Bookmarks& bookmarks) {
  if (!bookmarks.empty()) expect_success(rd_kafka_commit(handle_, list_of(bookmarks).get(), 1), "committing");
}

void Consumer::commit_and_wait(const Bookmarks& bookmarks) {
  if (!bookmarks.empty()) expect_success(rd_kafka_commit(handle_, list_of(bookmarks).get(), 0), "committing");
}

std::map<TopicPartition, Digest> Consumer::read_again(Stretches stretches, Duration patience) {
  if (stretches.empty()) return {};
  Offsets starts;
  for (const auto& [partition, stretch] : stretches) starts[partition] = stretch.first;
  expect_success(rd_kafka_incremental_assign(handle_, list_of(starts).get()));

  std::map<TopicPartition, Digest> found;
  const auto patiently = [&] { return Clock::now() + patience; };
  std::set<TopicPartition> cut_short;
  for (Clock::time_point deadline = patiently(); !stretches.empty();) {
    const Message message = receive(handle_, deadline);
    if (!message) break;
    const bool present = message->err == RD_KAFKA_RESP_ERR_NO_ERROR;
    if (!present && message->err != RD_KAFKA_RESP_ERR__PARTITION_EOF &&
        message->err != RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET)
      continue;
    const auto wanted = stretches.find(partition_of(*message));
    if (wanted == stretches.end()) continue;
    const auto& [partition, stretch] = *wanted;
    Digest& digest = found[partition];
    // A new leader's high watermark may lag for a moment, so the rest is awaited.
    if (message->err == RD_KAFKA_RESP_ERR__PARTITION_EOF && message->offset <= stretch.last) {
      cut_short.insert(partition);
      continue;
    }
    cut_short.erase(partition);
    deadline = patiently();
    if (present && message->offset <= stretch.last) digest.add(landmark_of(*message));
    if (present && message->offset < stretch.last) continue;
    unassign(partition);
    stretches.erase(wanted);
  }
  for (const auto& [partition, stretch] : stretches) {
    unassign(partition);
    if (!cut_short.contains(partition)) found.erase(partition);
  }
  return found;
}

std::set<TopicPartition> Consumer::take_committed() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(committed_, {});
}

std::string Consumer::take_complaint() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(complaint_, {});
}

void Consumer::complain(std::string_view complaint) {
  spdlog::debug("librdkafka: {}", complaint);
  const std::scoped_lock lock(mutex_);
  complaint_ = complaint;
}

}  // namespace millrace::kafka
