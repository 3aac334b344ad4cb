#include "kafka/consumer.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <librdkafka/rdkafka.h>

#include <ranges>

#include "format/print.h"
#include "format/printable.h"
#include "kafka/owned.h"

namespace millrace::kafka {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kBrokerTimeoutMillis = kBrokerTimeout / 1ms;
constexpr int32_t kNoLeader = -1;
constexpr std::chrono::milliseconds kWaitForFirst = 500ms;
// Large batches are what makes a record cheap in every later stage.
constexpr std::chrono::milliseconds kWaitForMore = 50ms;

using PartitionList = Owned<rd_kafka_topic_partition_list_t, rd_kafka_topic_partition_list_destroy>;
using Event = Owned<rd_kafka_event_t, rd_kafka_event_destroy>;

void expect_success(rd_kafka_resp_err_t code, std::string_view what) {
  if (code == RD_KAFKA_RESP_ERR_NO_ERROR) return;
  const bool missing = code == RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART;
  throw Error(missing ? kNoSuchPartition : sqlstate::kUnavailable, "{}: {}", what, rd_kafka_err2str(code));
}

std::string_view bytes_at(const void* data, size_t size) { return {static_cast<const char*>(data), size}; }

Landmark landmark_of(const rd_kafka_message_t& message) {
  // In a busy partition, many in a row have the same.
  thread_local std::optional<int64_t> time;
  thread_local uint32_t of_time = 0;
  if (const int64_t own = rd_kafka_message_timestamp(&message, nullptr); time != own)
    of_time = checksum(std::to_string(time.emplace(own)));
  return {message.offset, checksum(bytes_at(message.payload, message.len), of_time)};
}

// Values lie one after another in the broker's answer, which another thread has read long ago.
void prefetch_next_values(const rd_kafka_message_t& message) {
  constexpr size_t kAheadBytes = 1024;
  constexpr size_t kLineBytes = 64;
  const uintptr_t ahead = std::bit_cast<uintptr_t>(message.payload) + kAheadBytes;
  for (size_t at = 0; at < std::min(message.len + kLineBytes, kAheadBytes); at += kLineBytes)
    __builtin_prefetch(std::bit_cast<const char*>(ahead + at));
}

size_t count_braces(std::string_view text) {
  size_t count = 0;
  for (size_t at = 0; (at = text.find('{', at)) != std::string_view::npos; ++at) ++count;
  return count;
}

void print_headers(const rd_kafka_message_t& message, Buffer& json) {
  rd_kafka_headers_t* headers = nullptr;
  if (rd_kafka_message_headers(&message, &headers) != RD_KAFKA_RESP_ERR_NO_ERROR) return;
  const char* name = nullptr;
  const void* value = nullptr;
  size_t size = 0;
  json.put('{');
  for (size_t i = 0; rd_kafka_header_get_all(headers, i, &name, &value, &size) == RD_KAFKA_RESP_ERR_NO_ERROR;
       ++i) {
    if (i > 0) json.put(',');
    format::print_json_string(json, format::printable(name, SIZE_MAX));
    json.put(':');
    value != nullptr ? format::print_json_string(json, format::printable(bytes_at(value, size), SIZE_MAX))
                     : json.append("null");
  }
  json.put('}');
}

// Empty if it has none.
std::string_view header_of(const rd_kafka_message_t& message, const char* name) {
  rd_kafka_headers_t* headers = nullptr;
  const void* value = nullptr;
  size_t size = 0;
  if (rd_kafka_message_headers(&message, &headers) == RD_KAFKA_RESP_ERR_NO_ERROR)
    rd_kafka_header_get_last(headers, name, &value, &size);
  return bytes_at(value, size);
}

void add_whole(const rd_kafka_message_t& message, MessageList& list) {
  Buffer headers;
  print_headers(message, headers);
  list.add({message.offset, rd_kafka_message_timestamp(&message, nullptr),
            message.key != nullptr ? std::optional(bytes_at(message.key, message.key_len)) : std::nullopt,
            bytes_at(message.payload, message.len), headers.view()});
}

// A landmark is committed as its offset's metadata, which Kafka's tools clear when they move an offset.
std::string to_metadata(const std::optional<Landmark>& landmark) {
  return landmark ? fmt::format("millrace {} {}", landmark->offset, landmark->fingerprint) : "millrace";
}

Bookmark bookmark_of(int64_t offset, absl::string_view metadata) {
  const std::vector<absl::string_view> words = absl::StrSplit(metadata, ' ');
  if (words.empty() || words[0] != "millrace") return {.next_offset = offset, .is_foreign = true};
  Landmark landmark;
  const bool has_one = words.size() == 3 && absl::SimpleAtoi(words[1], &landmark.offset) &&
                       absl::SimpleAtoi(words[2], &landmark.fingerprint);
  return {offset, has_one ? std::optional(landmark) : std::nullopt};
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
    const std::string metadata = to_metadata(bookmark.last_message);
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

Consumer::Consumer(std::shared_ptr<Handles> handles, Properties connection, Tuning tuning)
    : handles_(std::move(handles)),
      connection_(std::move(connection)),
      tuning_(tuning),
      handle_(handles_->open(connection_, tuning)),
      messages_(rd_kafka_queue_new(handle_->get()), rd_kafka_queue_destroy),
      commits_(rd_kafka_queue_new(handle_->get()), rd_kafka_queue_destroy) {}

Consumer::~Consumer() {
  while (!started_.empty()) stop(started_.begin()->first);
}

void Consumer::DestroyMessage::operator()(rd_kafka_message_t* message) const {
  rd_kafka_message_destroy(message);
}

std::shared_ptr<rd_kafka_topic_t> Consumer::open_topic(const std::string& name) const {
  rd_kafka_topic_t* topic = rd_kafka_topic_new(handle_->get(), name.c_str(), nullptr);
  if (topic == nullptr) expect_success(rd_kafka_last_error(), "topic " + name);
  return {topic, rd_kafka_topic_destroy};
}

Result<std::vector<TopicPartition>> Consumer::list_partitions(const std::string& topic, Duration patience) {
  const Result<Leaders> leaders = list_leaders(topic, patience);
  if (!leaders) return std::unexpected(leaders.error());
  const auto partitions = std::views::keys(*leaders);
  return std::vector(partitions.begin(), partitions.end());
}

Result<Consumer::Leaders> Consumer::list_leaders(const std::string& name, Duration patience) {
  const std::string what = "topic " + name;
  const std::shared_ptr<rd_kafka_topic_t> topic = open_topic(name);
  const rd_kafka_metadata_t* answer = nullptr;
  expect_success(rd_kafka_metadata(handle_->get(), 0, topic.get(), &answer, patience / 1ms), what);
  const Owned<const rd_kafka_metadata_t, rd_kafka_metadata_destroy> metadata(answer);
  handles_->note_brokers(connection_, metadata->broker_cnt);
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

Offsets Consumer::offsets_at(const std::vector<TopicPartition>& partitions, int64_t end) {
  if (partitions.empty()) return {};
  const PartitionList list = list_of(partitions, end);
  expect_success(rd_kafka_offsets_for_times(handle_->get(), list.get(), kBrokerTimeoutMillis),
                 "asking for offsets");
  Offsets offsets;
  for (const rd_kafka_topic_partition_t& found : entries_of(list)) {
    if (found.offset >= 0) offsets[{found.topic, found.partition}] = found.offset;
  }
  return offsets;
}

Bookmarks Consumer::committed(const std::vector<TopicPartition>& partitions) {
  if (partitions.empty()) return {};
  const PartitionList list = list_of(partitions, RD_KAFKA_OFFSET_INVALID);
  expect_success(rd_kafka_committed(handle_->get(), list.get(), kBrokerTimeoutMillis),
                 "asking for the group's offsets");
  Bookmarks bookmarks;
  for (const rd_kafka_topic_partition_t& found : entries_of(list)) {
    if (found.offset < 0) continue;
    bookmarks[{found.topic, found.partition}] =
        bookmark_of(found.offset, {static_cast<const char*>(found.metadata), found.metadata_size});
  }
  return bookmarks;
}

void Consumer::assign(const std::vector<TopicPartition>& partitions, const Bookmarks& bookmarks,
                      const Landmarks& beacons) {
  Offsets starts;
  for (const TopicPartition& partition : partitions)
    starts[partition] =
        bookmarks.contains(partition) ? bookmarks.at(partition).next_offset : RD_KAFKA_OFFSET_BEGINNING;
  start(starts);
  beacons_.insert(beacons.begin(), beacons.end());
}

// These are librdkafka's older calls. Its assignments have one queue for a whole client, and in 2.0.2 keep
// that from ever closing once a topic has been deleted.
void Consumer::start(const Offsets& offsets) {
  decltype(started_) topics;
  for (const TopicPartition& partition : std::views::keys(offsets)) {
    topics[partition] = open_topic(partition.topic);
    stop(partition);
  }
  const auto partitions = std::views::keys(offsets);
  handle_->claim({partitions.begin(), partitions.end()});
  started_.merge(topics);
  for (const auto& [partition, offset] : offsets) {
    if (rd_kafka_consume_start_queue(started_.at(partition).get(), partition.number, offset,
                                     messages_.get()) != 0)
      expect_success(rd_kafka_last_error(), "topic " + partition.topic);
  }
}

// What the queue has of it is never received.
void Consumer::stop(const TopicPartition& partition) {
  const auto entry = started_.extract(partition);
  if (!entry) return;
  rd_kafka_consume_stop(entry.mapped().get(), entry.key().number);
  beacons_.erase(entry.key());
  handle_->release(entry.key());
}

Consumer::Received Consumer::receive(Clock::time_point deadline) {
  Received message(rd_kafka_consume_queue(messages_.get(), 0));
  if (!message) {
    const Clock::time_point now = Clock::now();
    if (now < deadline) message.reset(rd_kafka_consume_queue(messages_.get(), ((deadline - now) / 1ms) + 1));
  }
  if (!message) return message;
  taken_bytes_ += message->len;
  if (++taken_messages_ > tuning_.queued_messages() / 4 || taken_bytes_ > tuning_.queued_value_bytes() / 4)
    wake_fetchers();
  return message;
}

// Having found the queue full, a broker's thread does not look again for up to a second, unless it gets
// something else to do.
void Consumer::wake_fetchers() {
  taken_messages_ = taken_bytes_ = 0;
  if (waking_.valid() && waking_.wait_for(0s) != std::future_status::ready) return;
  const auto started = std::views::keys(started_);
  waking_ = std::async(std::launch::async, [this, partitions = std::vector(started.begin(), started.end())] {
    return end_offsets(partitions);
  });
}

Polled Consumer::poll(PollLimits limits) {
  Polled polled;
  TopicPartition last;
  Messages* run = nullptr;  // Of `last`. Messages come in long runs.
  const rd_kafka_topic_t* topic = nullptr;
  std::optional<Landmark> beacon;
  Clock::time_point deadline = Clock::now() + kWaitForFirst;
  is_drained_ = false;
  for (size_t bytes = 0, records = 0; bytes < limits.bytes && records < limits.records;) {
    const Received message = receive(deadline);
    if (!message) {
      is_drained_ = true;
      break;
    }
    if (message->rkt == nullptr || message->partition < 0) {
      handle_->complain(rd_kafka_message_errstr(message.get()));
      continue;
    }
    if (run == nullptr) deadline = Clock::now() + kWaitForMore;
    if (run == nullptr || message->partition != last.number || message->rkt != topic) {
      last = partition_of(*message);
      topic = message->rkt;
      run = &polled[last];
      beacon = beacons_.contains(last) ? std::optional(beacons_.at(last)) : std::nullopt;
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
      run->stop_offset = message->offset;
      stop(last);
    } else {
      prefetch_next_values(*message);
      run->next_offset = message->offset + 1;
      const Landmark landmark = landmark_of(*message);
      if (!run->first) run->first = landmark;
      if (landmark == beacon) {
        run->digest = {};
        run->starts_at_beacon = true;
      }
      run->digest.add(landmark);
      bytes += sizeof(Landmark);
      if (message->len == 0) continue;
      const std::string_view value = bytes_at(message->payload, message->len);
      const size_t before = run->with_values.bytes();
      limits.only_values ? run->with_values.add_value(message->offset, value)
                         : add_whole(*message, run->with_values);
      bytes += run->with_values.bytes() - before;
      records += std::max<size_t>(count_braces(value), 1);
    }
  }
  return polled;
}

void Consumer::commit(const Bookmarks& bookmarks) {
  if (!bookmarks.empty())
    expect_success(
        rd_kafka_commit_queue(handle_->get(), list_of(bookmarks).get(), commits_.get(), nullptr, nullptr),
        "committing");
}

void Consumer::commit_and_wait(const Bookmarks& bookmarks) {
  if (!bookmarks.empty())
    expect_success(rd_kafka_commit(handle_->get(), list_of(bookmarks).get(), 0), "committing");
}

std::map<TopicPartition, Digest> Consumer::read_again(Stretches stretches, Duration patience) {
  if (stretches.empty()) return {};
  Offsets starts;
  for (const auto& [partition, stretch] : stretches) starts[partition] = stretch.first;
  start(starts);

  std::map<TopicPartition, Digest> found;
  const auto patiently = [&] { return Clock::now() + patience; };
  std::set<TopicPartition> cut_short;
  Offsets reached = starts;
  const auto has_skipped_messages = [&] {
    Offsets fetching = handle_->fetch_offsets();
    bool has_moved = false;
    for (const TopicPartition& partition : std::views::keys(stretches)) {
      has_moved |= fetching[partition] > reached[partition];
      reached[partition] = std::max(reached[partition], fetching[partition]);
    }
    return has_moved;
  };
  for (Clock::time_point deadline = patiently(); !stretches.empty();) {
    const Received message = receive(deadline);
    if (!message) {
      if (!has_skipped_messages()) break;
      deadline = patiently();
      continue;
    }
    const bool present = message->err == RD_KAFKA_RESP_ERR_NO_ERROR;
    if (!present && message->err != RD_KAFKA_RESP_ERR__PARTITION_EOF &&
        message->err != RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET)
      continue;
    const auto wanted = stretches.find(partition_of(*message));
    if (wanted == stretches.end()) continue;
    const auto& [partition, stretch] = *wanted;
    // An earlier look may have gone on to a wild offset, behind a damaged batch.
    if (message->err == RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET &&
        (message->offset < stretch.first || message->offset > stretch.last))
      continue;
    Digest& digest = found[partition];
    reached[partition] = message->offset + 1;
    // A new leader's high watermark may lag for a moment, so the rest is awaited.
    if (message->err == RD_KAFKA_RESP_ERR__PARTITION_EOF && message->offset <= stretch.last) {
      cut_short.insert(partition);
      continue;
    }
    cut_short.erase(partition);
    deadline = patiently();
    if (present && message->offset <= stretch.last) digest.add(landmark_of(*message));
    if (present && message->offset < stretch.last) continue;
    stop(partition);
    stretches.erase(wanted);
  }
  for (const auto& [partition, stretch] : stretches) {
    stop(partition);
    if (!cut_short.contains(partition)) found.erase(partition);
  }
  while (receive({})) {  // Frees what was fetched in vain.
  }
  return found;
}

publication::TopicReader::Fetched Consumer::read_back(const TopicPartition& partition,
                                                      publication::TopicReader::Offsets offsets) {
  constexpr size_t kBytesMax = size_t{256} << 10;
  constexpr std::chrono::seconds kPatience = 15s;
  if (!started_.contains(partition) || offsets.first != read_back_to_) {
    while (!started_.empty()) stop(started_.begin()->first);
    start({{partition, offsets.first}});
    read_back_heard_at_ = Clock::now();
  }
  publication::TopicReader::Fetched fetched{.next = offsets.first};
  for (size_t bytes = 0; fetched.next < offsets.end && bytes < kBytesMax;) {
    const Received message = receive(Clock::now() + kBrokerTimeout);
    if (!message && Clock::now() - read_back_heard_at_ < kPatience) break;
    read_back_heard_at_ = Clock::now();
    // librdkafka gives nothing while it passes aborted messages, however many there are. It is doing that if
    // the broker answers, and lets it read further.
    if (!message && end_offsets({partition})[partition] > fetched.next) break;
    if (!message ||
        (message->err != RD_KAFKA_RESP_ERR_NO_ERROR && message->err != RD_KAFKA_RESP_ERR__PARTITION_EOF)) {
      throw Error(sqlstate::kUnavailable, "reading partition {} of topic {}: {}", partition.number,
                  partition.topic,
                  message ? rd_kafka_message_errstr(message.get()) : "a transaction is open");
    }
    // That end is where the first open transaction begins, so there may be more to wait for.
    const bool is_end = message->err == RD_KAFKA_RESP_ERR__PARTITION_EOF;
    fetched.next = message->offset + (is_end ? 0 : 1);
    if (is_end || message->offset >= offsets.end) continue;
    fetched.messages.push_back({{std::string(bytes_at(message->key, message->key_len)),
                                 std::string(bytes_at(message->payload, message->len))},
                                std::string(header_of(*message, publication::kOriginHeader))});
    bytes += sizeof(publication::TopicReader::Stored) + message->key_len + message->len;
  }
  read_back_to_ = fetched.next;
  if (fetched.next >= offsets.end) stop(partition);
  return fetched;
}

Offsets Consumer::take_committed() {
  Offsets committed;
  while (const Event event{rd_kafka_queue_poll(commits_.get(), 0)}) {
    if (const rd_kafka_resp_err_t code = rd_kafka_event_error(event.get());
        code != RD_KAFKA_RESP_ERR_NO_ERROR) {
      handle_->complain(fmt::format("committing: {}", rd_kafka_err2str(code)));
      continue;
    }
    const rd_kafka_topic_partition_list_t* offsets = rd_kafka_event_topic_partition_list(event.get());
    for (const rd_kafka_topic_partition_t& entry : std::span(offsets->elems, offsets->cnt)) {
      if (entry.err == RD_KAFKA_RESP_ERR_NO_ERROR) {
        committed[{entry.topic, entry.partition}] = entry.offset;
      } else {
        handle_->complain(
            fmt::format("committing for topic {}: {}", entry.topic, rd_kafka_err2str(entry.err)));
      }
    }
  }
  return committed;
}

}  // namespace millrace::kafka
