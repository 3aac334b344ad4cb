#include "kafka/reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <thread>

#include "base/handle.h"
#include "format/readers/local_times.h"
#include "lsm/rows/shape.h"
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
// For a second reading. It is doubled whenever it runs out, or a slow link would never be read.
constexpr Duration kPatienceMin = 3s;
constexpr int64_t kSlownessMax = 16;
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

Reader::Reader(catalog::Service& catalog, feed::Client& feeds, const catalog::SourceDef& source,
               Settings settings, std::function<Properties()> connection, uint32_t number)
    : catalog_(catalog),
      feeds_(feeds),
      router_(feeds.router()),
      runtime_(router_.runtime()),
      source_(source.id),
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
    if (consumer_) committed_.merge(consumer_->take_committed());
    consumer_.reset();
    scout_.reset();
    gauge_.reset();
    discovered_.clear();
    unmarked_.clear();
    positions_.clear();
    co_await sleep(runtime_, kRetryDelay);
  }
}

Task<> Reader::connect_and_read() {
  const Properties properties = connection_();
  starts_at_latest_ = properties.at(catalog::SourceDef::kOffsetReset) == "latest";
  std::tie(consumer_, scout_, gauge_) =
      co_await blocking(runtime_, [properties, bytes = queue_bytes(runtime_)] {
        return std::tuple(open_consumer(properties, Consumer::Purpose::kReading, bytes),
                          open_consumer(properties, Consumer::Purpose::kLooking, bytes),
                          open_consumer(properties, Consumer::Purpose::kGauging, bytes));
      });
  co_await both(runtime_, both(runtime_, keep_watching(), note_bookmarks()), keep_reading());
}

// The feeds of all readers are opened before this one reads, so that the first to start cannot move the
// watermark past what the others have yet to read.
Task<> Reader::discover() {
  std::vector<TopicPartition> found = co_await list_partitions();
  if (std::erase_if(found, [&](const TopicPartition& partition) { return discovered_.contains(partition); }) <
      discovered_.size()) {
    throw Error(kNoSuchPartition, "a topic has lost partitions, so it has been deleted or made anew");
  }
  if (found.empty()) co_return;
  if (starts_at_latest_ && discovered_.empty()) {
    for (const std::string& topic : settings_.topics) co_await skip_history(topic, found);
  }
  FeedStates states;
  for (const partition::FeedStatus& feed : co_await partition::list_feeds(router_, table_))
    states[feed.feed] = feed.state;
  // Taken first, since an offset that is committed meanwhile is not in the answer.
  const std::set<TopicPartition> known = with_offsets(found);
  Bookmarks starts =
      co_await blocking(runtime_, [consumer = consumer_, found] { return consumer->committed(found); });
  // Kafka deletes a topic's offsets with it. A feed is closed if an earlier subscription has read it.
  const auto forgotten = std::ranges::find_if(found, [&](const TopicPartition& partition) {
    return !starts.contains(partition) && !replaced_.contains(partition) &&
           (states[feed_of(partition)] == "closed" || (is_mine(partition) && known.contains(partition)));
  });
  if (forgotten != found.end()) {
    co_await note_loss(
        fmt::format("{} has lost its offset, as when a topic is made anew, and is read from its beginning",
                    feed_of(*forgotten)));
  }
  for (const TopicPartition& partition : replaced_) starts.erase(partition);
  co_await open_feeds(found, states, starts);
  co_await close_lost_feeds(found, std::move(states));

  std::vector<TopicPartition> mine;
  std::ranges::copy_if(found, std::back_inserter(mine), std::bind_front(&Reader::is_mine, this));
  for (const TopicPartition& partition : mine) {
    const auto start = starts.contains(partition) ? std::optional(starts.at(partition)) : std::nullopt;
    if (start && start->next_offset > 0 && !start->last_message) unmarked_.insert(partition);
    positions_.insert_or_assign(partition, Position{Trail(start), std::nullopt, runtime_.now()});
  }
  co_await blocking(runtime_,
                    [consumer = consumer_, scout = scout_, topics = settings_.topics, mine, starts] {
                      // Or its first look would wait up to a second to learn of them.
                      for (const std::string& topic : topics) std::ignore = scout->list_partitions(topic);
                      consumer->assign(mine, starts);
                      return true;
                    });
  discovered_.insert(found.begin(), found.end());
  status_.partitions = positions_.size();
}

// A topic that has never been read has no feeds to hold the watermark for it, so all the others wait for it.
Task<std::vector<TopicPartition>> Reader::list_partitions() {
  std::vector<TopicPartition> found;
  std::string missing;
  for (const std::string& topic : settings_.topics) {
    const auto [some] = co_await blocking(
        runtime_, [consumer = consumer_, topic] { return std::tuple(consumer->list_partitions(topic)); });
    if (some) {
      found.insert(found.end(), some->begin(), some->end());
      continue;
    }
    missing = some.error().message();
    if (with_offsets({{topic, 0}}).empty()) throw Error(kNoSuchPartition, "{}", missing);
  }
  missing_topic_ = std::move(missing);
  co_return found;
}

// Only the very first start under the subscription's name skips anything, by committing the ends of all the
// topic's partitions before it opens their feeds. A partition that has no offset later on is new, or has lost
// it. The ends are asked for first, so that those which any reader commits date from before all reading.
Task<> Reader::skip_history(std::string topic, std::vector<TopicPartition> partitions) {
  std::erase_if(partitions, [&](const TopicPartition& partition) { return partition.topic != topic; });
  const Offsets ends = co_await blocking(
      runtime_, [consumer = consumer_, partitions] { return consumer->end_offsets(partitions); });
  for (const partition::FeedStatus& feed : co_await partition::list_feeds(router_, table_)) {
    if (is_feed_of(feed.feed, subscription_, topic)) co_return;
  }
  Bookmarks starts;
  for (const auto& [partition, end] : ends) starts[partition] = {end};
  co_await blocking(runtime_, [consumer = consumer_, partitions, starts] {
    if (consumer->committed(partitions).empty()) consumer->commit_and_wait(starts);
    return true;
  });
}

// One that is known already, and has nothing to read, is left as it is: it may have timed out.
Task<> Reader::open_feeds(std::vector<TopicPartition> partitions, FeedStates states, Bookmarks starts) {
  std::vector<TopicPartition> known;
  std::ranges::copy_if(partitions, std::back_inserter(known), [&](const TopicPartition& partition) {
    const std::string& state = states[feed_of(partition)];
    return (state == "open" || state == "silent") && starts.contains(partition);
  });
  const Ends ends = co_await blocking(runtime_, [consumer = consumer_, known] {
    try {
      return consumer->reachable_ends(known);
    } catch (const Error&) {
      return Ends();  // Reading must start all the same, so all are opened.
    }
  });
  std::erase_if(partitions, [&](const TopicPartition& partition) {
    return ends.offsets.contains(partition) && ends.offsets.at(partition) == starts.at(partition).next_offset;
  });
  co_await for_each_index(runtime_, partitions.size(), kFeedsAtOnce, [&](size_t i) {
    return partition::open_feed(router_, table_, feed_of(partitions[i]));
  });
}

// A topic that is made anew may have fewer partitions, and the others' feeds would hold the watermark.
Task<> Reader::close_lost_feeds(std::vector<TopicPartition> found, FeedStates states) {
  std::set<std::string> topics;
  for (const TopicPartition& partition : found) {
    topics.insert(partition.topic);
    states.erase(feed_of(partition));
  }
  for (const TopicPartition& partition : discovered_) states.erase(feed_of(partition));
  std::vector<std::string> lost;
  for (const auto& [feed, state] : states) {
    const auto is_of = [&](const std::string& topic) { return is_feed_of(feed, subscription_, topic); };
    if (state != "closed" && std::ranges::any_of(topics, is_of)) lost.push_back(feed);
  }
  if (!lost.empty()) co_await partition::retire_feeds(router_, table_, std::move(lost));
}

// Takes the message before each such offset for its landmark. The marker of a transaction may lie between.
Task<> Reader::find_landmarks() {
  Stretches before;
  for (const TopicPartition& partition : std::exchange(unmarked_, {})) {
    const int64_t offset = positions_.at(partition).trail.fetched()->next_offset;
    before[partition] = {std::max<int64_t>(offset - 2, 0), offset - 1};
  }
  if (before.empty()) co_return;
  for (const auto& [partition, digest] : co_await blocking(
           runtime_, [scout = scout_, before] { return scout->read_again(before, kPatienceMin); }))
    positions_.at(partition).trail = Trail(Bookmark{before.at(partition).last + 1, digest.last});
}

// The next load is fetched and parsed while the last is written.
Task<> Reader::keep_reading() {
  for (Load load;;) {
    Task<> delivery = deliver(std::exchange(load, {}));
    co_await both(runtime_, std::move(delivery), fetch(load));
  }
}

Task<> Reader::fetch(Load& load) {
  co_await resume_stopped();
  // A record takes every column's width once it is decoded, however short its message is.
  const size_t records = queue_bytes(runtime_) / lsm::slot_bytes(types_of(router_.table(table_)->schema)) + 1;
  auto polled = co_await blocking(runtime_, [consumer = consumer_, bytes = queue_bytes(runtime_) / 8,
                                             records] { return consumer->poll(bytes, records); });
  committed_.merge(consumer_->take_committed());
  co_await find_landmarks();
  for (const auto& [partition, messages] : polled) co_await note_polled(partition, messages);
  std::erase_if(polled, [](const auto& entry) { return !entry.second.next_offset; });
  load.confirmed = co_await check_trails();
  if (polled.empty()) co_return;
  const auto messages = std::make_shared<const decltype(polled)>(std::move(polled));
  const auto clearing = on_release([this] { awaited_.clear(); });
  while (true) {
    // Taken after the wait, so that a message may use a column that was added meanwhile.
    load.table = router_.table(table_);
    const format::ReadOptions options =
        server::read_options_for(*load.table, settings_.values, settings_.conventions);
    load.terms = server::terms_for(options);
    try {
      load.parcels =
          co_await offload(runtime_, Priority::kIntake, [messages, options, bytes = queue_bytes(runtime_)] {
            std::vector<Parcel> parcels;
            parcels.reserve(messages->size());
            for (const auto& [partition, some] : *messages)
              parcels.push_back({partition, decode(some.payloads, options, bytes), *some.next_offset});
            return parcels;
          });
      co_return;
    } catch (const format::MissingZone& refusal) {
      // Setting the message aside would only be followed by the whole topic. Meanwhile watch() keeps the
      // feeds open.
      awaited_ = fmt::format("waiting for a zone: {}", refusal.message());
      note_health(awaited_);
    }
    while (!router_.table(table_)->options.zone) co_await catalog_.changes().wait_for(kWatchPeriod);
  }
}

Task<> Reader::resume_stopped() {
  std::vector<TopicPartition> due;
  Bookmarks starts;
  for (auto& [partition, position] : positions_) {
    if (!position.resumes_at || *position.resumes_at > runtime_.now()) continue;
    position.resumes_at.reset();
    due.push_back(partition);
    if (position.trail.fetched()) starts[partition] = *position.trail.fetched();
  }
  if (due.empty()) co_return;
  co_await blocking(runtime_, [consumer = consumer_, due, starts] {
    consumer->assign(due, starts);
    return true;
  });
}

Task<> Reader::note_polled(TopicPartition partition, const Messages& messages) {
  Position& position = positions_.at(partition);
  if (messages.next_offset) {
    position.trail.note_fetched(*messages.next_offset, messages.digest, runtime_.now());
    position.trouble.clear();
  }
  if (!messages.stop) co_return;
  if (messages.stop->is(kOutOfRange)) {
    co_await note_loss(fmt::format("the offset of {} is out of range, and it is read from its beginning",
                                   feed_of(partition)));
    position.trail = Trail(std::nullopt);
    position.resumes_at = runtime_.now();
  } else {
    position.trouble = fmt::format("{}: {}", feed_of(partition), messages.stop->message());
    position.resumes_at = runtime_.now() + kRetryDelay;
  }
}

// Throws if a log is no longer the one that was read, or if one that has moved cannot be checked.
Task<Bookmarks> Reader::check_trails() {
  const bool sweep = runtime_.now() >= sweep_at_ && status_.lag;
  if (sweep) sweep_at_ = runtime_.now() + kSweepPeriod;
  std::vector<TopicPartition> due;
  Stretches stretches;
  for (const auto& [partition, position] : positions_) {
    // One that waits its turn is checked when it moves. A look costs a whole fetch there.
    const bool is_swept = sweep && !position.is_behind;
    if (unmarked_.contains(partition) || (!is_swept && !position.trail.is_due(runtime_.now()))) continue;
    due.push_back(partition);
    if (const Digest& read = position.trail.unchecked(); read.last)
      stretches[partition] = {read.first, read.last->offset};
  }
  std::map<TopicPartition, Digest> found;
  const auto has_moved = [&](const TopicPartition& partition) {
    return positions_.at(partition).trail.has_moved();
  };
  const Duration patience = kPatienceMin * (std::ranges::any_of(due, has_moved) ? slowness_ : 1);
  if (!stretches.empty())
    found = co_await blocking(
        runtime_, [scout = scout_, stretches, patience] { return scout->read_again(stretches, patience); });
  std::vector<TopicPartition> changed;
  for (const auto& [partition, digest] : found) {
    if (digest != positions_.at(partition).trail.unchecked()) changed.push_back(partition);
  }
  const Offsets expired = co_await expired_among(changed);
  const std::set<TopicPartition> unproven = co_await unproven_among(expired, patience);

  std::optional<Error> doubt;
  Bookmarks confirmed;
  for (const TopicPartition& partition : due) {
    Trail& trail = positions_.at(partition).trail;
    if (stretches.contains(partition) && !found.contains(partition)) {
      if (!trail.has_moved()) continue;
      doubt = Error(sqlstate::kUnavailable, "{} does not answer", feed_of(partition));
      slowness_ = std::min<int64_t>(2 * patience / kPatienceMin, kSlownessMax);
    } else if (std::ranges::binary_search(changed, partition) && !expired.contains(partition)) {
      doubt = Error(kNoSuchPartition,
                    "{} no longer has the messages from offset {}, and is read again from its beginning",
                    feed_of(partition), stretches.at(partition).first);
      co_await note_loss(doubt->message());
      replaced_.insert(partition);
    } else if (unproven.contains(partition)) {
      doubt = Error(kNoSuchPartition,
                    "{} may no longer be the log that was read, and is read again from its beginning",
                    feed_of(partition));
      replaced_.insert(partition);
    } else if (const std::optional<Bookmark> bookmark = trail.confirm(runtime_.now())) {
      confirmed[partition] = *bookmark;
    }
  }
  if (doubt) throw Error(*doubt);
  co_return confirmed;
}

// The first offsets of those whose messages Kafka's retention has taken since they were read. A topic that is
// made anew may start as late, but the group's offsets go with the old one.
Task<Offsets> Reader::expired_among(std::vector<TopicPartition> changed) {
  Offsets expired;
  if (changed.empty()) co_return expired;
  const std::set<TopicPartition> known = with_offsets(changed);
  const auto [firsts, committed] = co_await blocking(runtime_, [consumer = consumer_, changed] {
    return std::pair(consumer->first_offsets(changed), consumer->committed(changed));
  });
  for (const auto& [partition, first] : firsts) {
    const bool is_forgotten = !committed.contains(partition) && known.contains(partition);
    if (first > positions_.at(partition).trail.unchecked().first && !is_forgotten) expired[partition] = first;
  }
  co_return expired;
}

// With the landmark gone, nothing says which log this is. But no message is skipped if what it still has, up
// to the last one fetched, is just what was fetched.
Task<std::set<TopicPartition>> Reader::unproven_among(Offsets expired, Duration patience) {
  Stretches rests;
  for (const auto& [partition, first] : expired) {
    const std::optional<Landmark>& last = positions_.at(partition).trail.fresh().last;
    if (last && first <= last->offset) rests[partition] = {first, last->offset};
  }
  std::set<TopicPartition> unproven;
  if (rests.empty()) co_return unproven;
  auto found = co_await blocking(
      runtime_, [scout = scout_, rests, patience] { return scout->read_again(rests, patience); });
  for (const TopicPartition& partition : std::views::keys(rests)) {
    if (found[partition] != positions_.at(partition).trail.fresh()) unproven.insert(partition);
  }
  co_return unproven;
}

Task<> Reader::deliver(Load load) {
  std::vector<Task<>> deliveries;
  deliveries.reserve(load.parcels.size());
  for (Parcel& parcel : load.parcels) deliveries.push_back(deliver(load, std::move(parcel)));
  co_await when_all(runtime_, std::move(deliveries));
  consumer_->commit(load.confirmed);
  for (const auto& [partition, bookmark] : load.confirmed) replaced_.erase(partition);
}

Task<> Reader::deliver(const Load& load, Parcel parcel) {
  Position& position = positions_.at(parcel.partition);
  auto& [earlier, records, spellings, invalid, last_cause] = parcel.decoded;
  if (!earlier.empty() || records.rows > 0 || !invalid.empty()) {
    position.last_message_at = runtime_.now();
    feed::Request request = feeds_.begin(load.table, feed_of(parcel.partition), load.terms);
    if (!invalid.empty()) {
      status_.last_invalid = fmt::format("{}: {}", feed_of(parcel.partition), last_cause);
      co_await request.write_invalid(std::move(invalid), feed::Request::kForever, true);
    }
    for (Decoded::Packed& part : earlier) {
      Batch unpacked = co_await offload(runtime_, Priority::kIntake,
                                        [bytes = part.records] { return from_bytes<Batch>(bytes); });
      co_await request.write(std::move(unpacked), feed::Request::kForever, {}, std::move(part.spellings));
    }
    if (records.rows > 0)
      co_await request.write(std::move(records), feed::Request::kForever, {}, std::move(spellings));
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
    std::string trouble = awaited_.empty() ? missing_topic_ : awaited_;
    for (const auto& [partition, position] : positions_) {
      if (trouble.empty()) trouble = position.trouble;
    }
    note_health(!error              ? (trouble.empty() ? complaint : trouble)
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
  const Ends ends =
      co_await blocking(runtime_, [gauge = gauge_, partitions = std::vector(mine.begin(), mine.end())] {
        return gauge->high_watermarks(partitions);
      });

  status_.lag = 0;
  if (ends.failure) status_.lag.reset();
  std::vector<Task<>> reports;
  for (const auto& [partition, end] : ends.offsets) {
    Position& position = positions_.at(partition);
    const std::optional<int64_t>& acknowledged = position.acknowledged;
    status_.lag = status_.lag && acknowledged
                      ? std::optional(*status_.lag + std::max<int64_t>(end - *acknowledged, 0))
                      : std::nullopt;
    const Duration quiet = runtime_.now() - position.last_message_at;
    position.is_behind = acknowledged < end;
    if (position.is_behind) {
      // It waits its turn behind other partitions' backlogs, or for a transaction, which must not count as
      // silence.
      if (quiet >= kWatchPeriod) reports.push_back(report(partition, {Progress::Kind::kUnchanged}));
    } else if (settings_.idle_after && quiet >= *settings_.idle_after && furthest &&
               progress[feed_of(partition)] < furthest) {
      reports.push_back(report(partition, {Progress::Kind::kStated, *furthest}));
    }
  }
  co_await when_all(runtime_, std::move(reports));
  if (ends.failure) throw Error(*ends.failure);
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

// Returns once it is stored, so that no offset passes a loss that could be forgotten.
Task<> Reader::note_loss(std::string loss) {
  spdlog::error("subscription {}: Kafka may have deleted messages before they were read: {}", subscription_,
                loss);
  or_throw(co_await catalog_.change(catalog::NoteReading{.source = source_, .losses = {{number_, loss}}}));
  ++runtime_.metrics()["kafka_losses_total"];
}

// Stores which partitions have offsets, so that any later reader can tell when one has gone.
Task<> Reader::note_bookmarks() {
  const auto note = [this](std::vector<TopicPartition> partitions) -> Task<> {
    catalog::NoteReading reading{.source = source_};
    for (const auto& [partition, bookmark] : co_await blocking(
             runtime_, [consumer = consumer_, partitions] { return consumer->committed(partitions); }))
      reading.bookmarked.insert(feed_of(partition));
    if (!reading.bookmarked.empty()) or_throw(co_await catalog_.change(std::move(reading)));
  };
  while (true) {
    co_await sleep(runtime_, kWatchPeriod / 4);
    std::vector<TopicPartition> unnoted;
    for (const auto& [partition, position] : positions_) {
      if (position.acknowledged && !source()->bookmarked.contains(feed_of(partition)))
        unnoted.push_back(partition);
    }
    // Reading goes on while Kafka or the catalog does not answer this.
    if (!unnoted.empty()) std::ignore = co_await server::failure_of(note(std::move(unnoted)));
  }
}

std::shared_ptr<const catalog::SourceDef> Reader::source() const {
  const auto found = catalog::find(catalog_.state()->sources, source_);
  if (!found) throw Error(sqlstate::kUndefinedObject, "the subscription has been dropped");
  return found;
}

// Those that are known to have had an offset in Kafka.
std::set<TopicPartition> Reader::with_offsets(const std::vector<TopicPartition>& partitions) const {
  const std::shared_ptr<const catalog::SourceDef> stored = source();
  std::set<TopicPartition> known;
  for (const TopicPartition& partition : partitions) {
    if (committed_.contains(partition) || stored->bookmarked.contains(feed_of(partition)))
      known.insert(partition);
  }
  return known;
}

bool Reader::is_mine(const TopicPartition& partition) const {
  const size_t topic = std::ranges::find(settings_.topics, partition.topic) - settings_.topics.begin();
  return (topic + partition.number) % settings_.readers == number_;
}

std::string Reader::feed_of(const TopicPartition& partition) const {
  return feed_prefix(subscription_, partition.topic) + std::to_string(partition.number);
}

}  // namespace millrace::kafka
