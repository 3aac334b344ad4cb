#include "kafka/reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <thread>

#include "partition/clock/client.h"
#include "server/record_stream.h"
#include "server/running.h"

namespace millrace::kafka {
namespace {

using feed::Outcome;
using feed::Progress;

constexpr Duration kWatchPeriod = 1s;
constexpr Duration kSweepPeriod = 5s;
constexpr Duration kRetryDelay = 1s;
constexpr size_t kFeedsAtOnce = 32;

// A reader's share of the node's memory, for what librdkafka has fetched ahead.
size_t queue_bytes(Runtime& runtime) {
  return std::clamp(runtime.memory().limit_bytes() / 64, size_t{2} << 20, size_t{128} << 20);
}

// As offload(), for a call that waits for a broker and so must not occupy a worker.
template <class Work, class T = std::invoke_result_t<Work&>>
Task<T> blocking(Runtime& runtime, Work work) {
  const Future<Result<T>> result(runtime);
  std::thread([&runtime, result, work = std::move(work)] {
    const auto give = [&](Result<T> outcome) {
      runtime.post([result, outcome = std::move(outcome)]() mutable { result.set(std::move(outcome)); });
    };
    try {
      give(work());
    } catch (...) {
      give(std::unexpected(server::current_error()));
    }
  }).detach();
  co_return or_throw(co_await result);
}

// Closing waits for the brokers too, whichever thread lets go last.
std::shared_ptr<Consumer> open_consumer(const Properties& properties, Consumer::Purpose purpose,
                                        size_t queue_bytes) {
  return {std::make_unique<Consumer>(properties, purpose, queue_bytes).release(),
          [](Consumer* consumer) { std::thread([owned = std::unique_ptr<Consumer>(consumer)] {}).detach(); }};
}

Task<> both(Runtime& runtime, Task<> first, Task<> second) {
  std::vector<Task<>> tasks;
  tasks.push_back(std::move(first));
  tasks.push_back(std::move(second));
  return when_all(runtime, std::move(tasks));
}

}  // namespace

Reader::Reader(feed::Client& feeds, const catalog::SourceDef& source, Settings settings,
               std::function<Properties()> connection, uint32_t number)
    : feeds_(feeds),
      router_(feeds.router()),
      runtime_(router_.runtime()),
      subscription_(source.name),
      table_(source.table),
      settings_(std::move(settings)),
      connection_(std::move(connection)),
      number_(number) {
  tasks_.spawn(run());
}

Task<> Reader::run() {
  while (true) {
    if (const std::optional<Error> error = co_await server::failure_of(connect_and_read()))
      note_health(error->message());
    consumer_.reset();
    scout_.reset();
    discovered_.clear();
    positions_.clear();
    co_await sleep(runtime_, kRetryDelay);
  }
}

Task<> Reader::connect_and_read() {
  const Properties properties = connection_();
  starts_at_latest_ = properties.at(catalog::SourceDef::kOffsetReset) == "latest";
  std::tie(consumer_, scout_) = co_await blocking(runtime_, [properties, bytes = queue_bytes(runtime_)] {
    return std::pair(open_consumer(properties, Consumer::Purpose::kReading, bytes),
                     open_consumer(properties, Consumer::Purpose::kLooking, bytes / 2));
  });
  co_await both(runtime_, keep_watching(), keep_reading());
}

// The feeds of all readers are opened before this one reads, so that the first to start cannot move the
// watermark past what the others have yet to read.
Task<> Reader::discover() {
  std::vector<TopicPartition> found = co_await blocking(
      runtime_,
      [consumer = consumer_, topics = settings_.topics] { return consumer->list_partitions(topics); });
  if (std::erase_if(found, [&](const TopicPartition& partition) { return discovered_.contains(partition); }) <
      discovered_.size()) {
    throw Error(kNoSuchPartition, "a topic has lost partitions, so it has been made anew");
  }
  if (found.empty()) co_return;
  if (starts_at_latest_ && discovered_.empty()) {
    for (const std::string& topic : settings_.topics) co_await skip_history(topic, found);
  }
  co_await for_each_index(runtime_, found.size(), kFeedsAtOnce,
                          [&](size_t i) { return partition::open_feed(router_, table_, feed_of(found[i])); });

  std::vector<TopicPartition> mine;
  for (const TopicPartition& partition : found) {
    const size_t topic = std::ranges::find(settings_.topics, partition.topic) - settings_.topics.begin();
    if ((topic + partition.number) % settings_.readers == number_) mine.push_back(partition);
  }
  Bookmarks starts =
      co_await blocking(runtime_, [consumer = consumer_, mine] { return consumer->committed(mine); });
  for (const TopicPartition& partition : mine) {
    if (replaced_.contains(partition)) starts.erase(partition);
    const auto start = starts.contains(partition) ? std::optional(starts.at(partition)) : std::nullopt;
    positions_.insert_or_assign(partition, Position{Trail(start), std::nullopt, runtime_.now()});
  }
  co_await blocking(
      runtime_, [consumer = consumer_, scout = scout_, topics = settings_.topics, mine, starts] {
        scout->list_partitions(topics);  // Or its first look would wait up to a second to learn of them.
        consumer->assign(mine, starts);
        return true;
      });
  discovered_.insert(found.begin(), found.end());
  status_.partitions = positions_.size();
}

// Only the subscription's very first start skips anything, by committing the ends of all the topic's
// partitions before it opens their feeds. A partition that has no offset later on is new, or has lost it. The
// ends are asked for first, so that those which any reader commits date from before all reading.
Task<> Reader::skip_history(std::string topic, std::vector<TopicPartition> partitions) {
  std::erase_if(partitions, [&](const TopicPartition& partition) { return partition.topic != topic; });
  const Offsets ends = co_await blocking(
      runtime_, [consumer = consumer_, partitions] { return consumer->end_offsets(partitions); });
  for (const partition::FeedStatus& feed : co_await partition::list_feeds(router_, table_)) {
    if (feed.state != "closed" && feed.feed.starts_with(feed_prefix(subscription_) + topic + '/')) co_return;
  }
  Bookmarks starts;
  for (const auto& [partition, end] : ends) starts[partition] = {end};
  co_await blocking(runtime_, [consumer = consumer_, partitions, starts] {
    if (consumer->committed(partitions).empty()) consumer->commit_and_wait(starts);
    return true;
  });
}

// The next load is fetched and parsed while the last is written.
Task<> Reader::keep_reading() {
  for (Load load;;) {
    Task<> delivery = deliver(std::exchange(load, {}));
    co_await both(runtime_, std::move(delivery), fetch(load));
  }
}

Task<> Reader::fetch(Load& load) {
  auto polled = co_await blocking(
      runtime_, [consumer = consumer_, bytes = queue_bytes(runtime_) / 8] { return consumer->poll(bytes); });
  for (const auto& [partition, messages] : polled)
    positions_.at(partition).trail.note_fetched(messages.reached, runtime_.now());
  load.confirmed = co_await check_trails();
  // Taken after the wait, so that a message may use a column that was added meanwhile.
  load.table = router_.table(table_);
  format::ReadOptions options = server::read_options_for(*load.table);
  options.values = settings_.values;
  if (polled.empty()) co_return;
  load.parcels = co_await offload(runtime_, Priority::kIntake, [polled = std::move(polled), options] {
    std::vector<Parcel> parcels;
    parcels.reserve(polled.size());
    for (const auto& [partition, messages] : polled)
      parcels.push_back({partition, decode(messages.payloads, options), messages.reached.next_offset});
    return parcels;
  });
}

// Throws if a log is no longer the one that was read, or if one that has moved cannot be checked.
Task<Bookmarks> Reader::check_trails() {
  const bool sweep = runtime_.now() >= sweep_at_ && status_.state == "running";
  if (sweep) sweep_at_ = runtime_.now() + kSweepPeriod;
  std::vector<TopicPartition> due;
  Landmarks landmarks;
  for (const auto& [partition, position] : positions_) {
    if (!sweep && !position.trail.is_due(runtime_.now())) continue;
    due.push_back(partition);
    if (const std::optional<Landmark> landmark = position.trail.landmark()) landmarks[partition] = *landmark;
  }
  std::map<TopicPartition, bool> agrees;
  if (!landmarks.empty())
    agrees = co_await blocking(runtime_, [scout = scout_, landmarks] { return scout->look_for(landmarks); });

  std::optional<Error> doubt;
  Bookmarks confirmed;
  for (const TopicPartition& partition : due) {
    Trail& trail = positions_.at(partition).trail;
    if (landmarks.contains(partition) && !agrees.contains(partition)) {
      if (trail.has_moved()) doubt = Error(sqlstate::kUnavailable, "{} does not answer", feed_of(partition));
    } else if (landmarks.contains(partition) && !agrees.at(partition)) {
      replaced_.insert(partition);
      doubt = Error(kNoSuchPartition,
                    "{} no longer has the message at offset {}, and is read again from its beginning",
                    feed_of(partition), landmarks.at(partition).offset);
      note_loss(doubt->message());
    } else if (const std::optional<Bookmark> bookmark = trail.confirm(runtime_.now())) {
      confirmed[partition] = *bookmark;
    }
  }
  if (doubt) throw Error(*doubt);
  co_return confirmed;
}

Task<> Reader::deliver(Load load) {
  std::vector<Task<>> deliveries;
  deliveries.reserve(load.parcels.size());
  for (Parcel& parcel : load.parcels) deliveries.push_back(deliver(load.table, std::move(parcel)));
  co_await when_all(runtime_, std::move(deliveries));
  consumer_->commit(load.confirmed);
  for (const auto& [partition, bookmark] : load.confirmed) replaced_.erase(partition);
}

Task<> Reader::deliver(partition::TablePtr table, Parcel parcel) {
  Position& position = positions_.at(parcel.partition);
  auto& [records, invalid, last_cause] = parcel.decoded;
  if (records.rows > 0 || !invalid.empty()) {
    position.last_message_at = runtime_.now();
    feed::Request request =
        feeds_.begin(std::move(table), feed_of(parcel.partition), {.named_fields = settings_.values});
    if (!invalid.empty()) {
      status_.last_invalid = fmt::format("{}: {}", feed_of(parcel.partition), last_cause);
      co_await request.write_invalid(std::move(invalid), feed::Request::kForever, true);
    }
    if (records.rows > 0) co_await request.write(std::move(records), feed::Request::kForever);
    const feed::Tally tally = request.tally();
    if (tally[Outcome::kUnacknowledged] > 0) throw Error(sqlstate::kUnavailable, "rows are unacknowledged");
    co_await request.finish();
    status_.saved += tally[Outcome::kSaved];
    status_.duplicate += tally[Outcome::kDuplicate];
    status_.set_aside += tally.set_aside();
  }
  position.acknowledged = parcel.next_offset;
}

Task<> Reader::keep_watching() {
  for (std::string complaint;;) {
    const std::optional<Error> error = co_await server::failure_of(watch());
    // librdkafka tells of a cause once, such as a certificate that it does not trust.
    if (std::string latest = consumer_->take_complaint(); !latest.empty() || !error)
      complaint = std::move(latest);
    if (error) status_.lag.reset();
    if (error && error->is(kNoSuchPartition) && !discovered_.empty()) throw Error(*error);
    note_loss(consumer_->take_loss());
    note_health(!error              ? complaint
                : complaint.empty() ? error->message()
                                    : fmt::format("{} ({})", error->message(), complaint));
    co_await sleep(runtime_, kWatchPeriod);
  }
}

// Speaks for the partitions that deliver nothing. One that has been read to its end takes the progress of the
// feed that is furthest ahead, never the clock's, since the topic may be carrying history. That progress is
// read before Kafka is asked, so whatever was produced before it is known to be in.
Task<> Reader::watch() {
  co_await discover();
  std::map<std::string, std::optional<Timestamp>> progress;
  std::optional<Timestamp> furthest;
  const std::vector<partition::FeedStatus> feeds = co_await partition::list_feeds(router_, table_);
  for (const partition::FeedStatus& feed : feeds) {
    progress[feed.feed] = feed.progress;
    if (feed.state != "closed") furthest = std::max(furthest, feed.progress);
  }
  const auto mine = std::views::keys(positions_);
  const Offsets ends =
      co_await blocking(runtime_, [consumer = consumer_, partitions = std::vector(mine.begin(), mine.end())] {
        return consumer->end_offsets(partitions);
      });

  status_.lag = 0;
  std::vector<Task<>> reports;
  for (const auto& [partition, end] : ends) {
    const auto& [trail, acknowledged, last_message_at] = positions_.at(partition);
    status_.lag = status_.lag && acknowledged
                      ? std::optional(*status_.lag + std::max<int64_t>(end - *acknowledged, 0))
                      : std::nullopt;
    const Duration quiet = runtime_.now() - last_message_at;
    if (acknowledged < end) {
      // It waits its turn behind other partitions' backlogs, which must not count as silence.
      if (quiet >= kWatchPeriod) reports.push_back(report(partition, {Progress::Kind::kUnchanged}));
    } else if (settings_.idle_after && quiet >= *settings_.idle_after && furthest &&
               progress[feed_of(partition)] < furthest) {
      reports.push_back(report(partition, {Progress::Kind::kStated, *furthest}));
    }
  }
  co_await when_all(runtime_, std::move(reports));
}

Task<> Reader::report(TopicPartition partition, Progress progress) {
  feed::Request request = feeds_.begin(router_.table(table_), feed_of(partition));
  co_await request.finish(progress);
}

void Reader::note_health(std::string error) {
  if (!error.empty()) {
    ++runtime_.metrics()["kafka_errors_total"];
    if (status_.error.empty()) spdlog::warn("subscription {}: {}", subscription_, error);
  }
  status_.state = error.empty() ? "running" : "failing";
  status_.error = std::move(error);
}

void Reader::note_loss(std::string loss) {
  if (loss.empty()) return;
  ++runtime_.metrics()["kafka_losses_total"];
  spdlog::error("subscription {}: Kafka may have deleted messages before they were read: {}", subscription_,
                loss);
  status_.last_loss = std::move(loss);
}

std::string Reader::feed_of(const TopicPartition& partition) const {
  return fmt::format("{}{}/{}", feed_prefix(subscription_), partition.topic, partition.number);
}

}  // namespace millrace::kafka
