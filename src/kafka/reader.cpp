#include "kafka/reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/handle.h"
#include "format/readers/invalid_key.h"
#include "format/readers/local_times.h"
#include "kafka/blocking.h"
#include "lsm/rows/shape.h"
#include "partition/clock/client.h"
#include "server/running.h"

namespace millrace::kafka {
namespace {

using feed::Outcome;
using feed::Progress;

constexpr size_t kFeedsAtOnce = 32;
constexpr size_t kLoadBytesWanted = size_t{256} << 10;  // Each load costs several round trips.
// A shorter one is as quickly read twice.
constexpr int64_t kBacklogMin = 1000;
// A successor may have another broker or password, because these no longer work.
constexpr Duration kFinishingMax = 30s;

bool gives_progress(const feed::Tally& tally) {
  return tally.accepted() + tally.set_aside() > tally[Outcome::kInvalid] + tally[Outcome::kFuture];
}

Task<> both(Runtime& runtime, Task<> first, Task<> second) {
  std::vector<Task<>> tasks;
  tasks.push_back(std::move(first));
  tasks.push_back(std::move(second));
  return when_all(runtime, std::move(tasks));
}

}  // namespace

Reader::Reader(const Surroundings& surroundings, const catalog::SourceDef& source, Settings settings,
               Rule rule, std::function<Properties()> connection, uint32_t number, bool is_first,
               std::function<Task<Result<>>()> confirm_place)
    : catalog_(surroundings.catalog),
      feeds_(surroundings.feeds),
      handles_(surroundings.handles),
      query_pool_(surroundings.query_pool),
      router_(feeds_.router()),
      runtime_(router_.runtime()),
      source_(source.id),
      subscription_(source.name),
      table_(source.table),
      settings_(std::move(settings)),
      rule_(std::move(rule)),
      connection_(std::move(connection)),
      number_(number),
      confirm_place_(std::move(confirm_place)),
      reading_(source.reading.unfinished.contains(number) ? std::optional(source.reading.number)
                                                          : std::nullopt),
      is_first_(is_first),
      queue_bytes_allowed_(surroundings.queue_bytes) {
  if (settings_.is_enabled) {
    ++runtime_.metrics()["kafka_readers_started_total"];
  } else {
    status_.state = "stopping";
    tasks_.spawn(finish_when_saved());
  }
  tasks_.spawn(run());
  tasks_.spawn(keep_trying_catalog());
}

Task<> Reader::run() {
  while (true) {
    if (const std::optional<Error> error = co_await server::failure_of(connect_and_read());
        error && !error->is(kStartAgain))
      note_health(error->message());
    if (consumer_) note_commits();
    uncommitted_.clear();
    consumer_.reset();
    scout_.reset();
    gauge_.reset();
    discovered_.clear();
    unmarked_.clear();
    positions_.clear();
    charge_.set(0);
    co_await sleep(runtime_, kRetryDelay);
  }
}

void Reader::finish() {
  if (gives_up_at_) return;
  gives_up_at_ = runtime_.now() + kFinishingMax;
  finishing_.spawn(commit_and_stop());
}

Task<> Reader::commit_and_stop() {
  do {
    co_await sleep(runtime_, 5ms);
  } while (is_delivering_);
  tasks_.cancel();
  while (co_await server::failure_of(close_passes())) co_await catalog_.changes().wait_for(kRetryDelay);
  if (consumer_) note_commits();
  const auto commit = [this]() -> Task<> {
    co_await blocking(runtime_, [consumer = consumer_, bookmarks = uncommitted_] {
      consumer->commit_and_wait(bookmarks);
      return true;
    });
  };
  if (uncommitted_.empty()) co_return;
  while (co_await server::failure_of(commit())) co_await sleep(runtime_, kRetryDelay);
}

void Reader::note_commits() {
  for (const auto& [partition, offset] : consumer_->take_committed()) {
    committed_.insert(partition);
    if (uncommitted_.contains(partition) && uncommitted_.at(partition).next_offset == offset)
      uncommitted_.erase(partition);
  }
}

Task<> Reader::connect_and_read() {
  co_await catalog_.sync_if_out_of_touch();
  properties_ = connection_();
  queue_bytes_ = queue_bytes_allowed_;
  registry_ = std::make_shared<Registry>(take_registry_access(properties_));
  gauge_ = co_await open_consumer(Purpose::kGauging);
  co_await both(runtime_, both(runtime_, keep_watching(), note_bookmarks()), keep_reading());
}

Task<std::shared_ptr<Consumer>> Reader::open_consumer(Purpose purpose) {
  Tuning tuning = purpose == Purpose::kLooking
                      ? Tuning{purpose, queue_bytes_ / 4, scout_waits_long_ ? 1000ms : 10ms}
                      : Tuning{purpose, queue_bytes_, stalled_at_ ? 1000ms : 100ms};
  tuning.tells_fetch_offsets = purpose != Purpose::kGauging;
  return blocking(runtime_, [handles = handles_, properties = properties_, tuning] {
    return closing_aside<Consumer>(handles, properties, tuning);
  });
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
  if (!scout_) scout_ = co_await open_consumer(Purpose::kLooking);
  if (!consumer_) consumer_ = co_await open_consumer(Purpose::kReading);
  if (properties_.at(catalog::SourceDef::kOffsetReset) == "latest" && discovered_.empty()) {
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
  std::vector<TopicPartition> forgotten;
  std::ranges::copy_if(found, std::back_inserter(forgotten), [&](const TopicPartition& partition) {
    return !starts.contains(partition) && !replaced_.contains(partition) &&
           (states[feed_of(partition)] == "closed" || (is_mine(partition) && known.contains(partition)));
  });
  if (!forgotten.empty()) {
    co_await note_loss(
        fmt::format("{} has lost its offset, as when a topic is made anew, and is read from its beginning",
                    feed_of(forgotten.front())));
  }
  for (const TopicPartition& partition : forgotten) {
    unnamed_losses_.insert(partition);
    if (is_mine(partition)) forget_reach(partition);
  }
  co_await note_gaps_of_added(found, states, starts);
  for (const TopicPartition& partition : replaced_) starts.erase(partition);
  co_await heed_offsets(starts);
  co_await rewind(found, starts);
  Offsets ends = co_await readable_ends(found);
  co_await open_feeds(found, states, starts, ends);
  co_await name_losses();
  co_await hold_watermark(found);
  co_await close_lost_feeds(found, std::move(states));

  co_await blocking(runtime_, [scout = scout_, topics = settings_.topics] {
    // Or its first look would wait up to a second to learn of them.
    for (const std::string& topic : topics) std::ignore = scout->list_partitions(topic);
    return true;
  });
  for (const TopicPartition& partition : found) {
    if (!is_mine(partition)) continue;
    const auto start = starts.contains(partition) ? std::optional(starts.at(partition)) : std::nullopt;
    if (start && start->next_offset > 0 && !start->last_message) unmarked_.insert(partition);
    positions_.insert_or_assign(partition, Position{.trail = Trail(start),
                                                    .last_message_at = runtime_.now(),
                                                    .resumes_at = runtime_.now(),
                                                    .end = ends.contains(partition) ? ends.at(partition) : 0,
                                                    .is_end_fresh = ends.contains(partition),
                                                    .is_known_log = start && start->last_message});
  }
  discovered_.insert(found.begin(), found.end());
  status_.partitions = positions_.size();
}

// Moves the group's offsets back, as REFRESH PUBLICATION has asked.
Task<> Reader::rewind(std::vector<TopicPartition> partitions, Bookmarks& starts) {
  const std::shared_ptr<const catalog::SourceDef> stored = source();
  catalog::NoteReading note{.source = source_};
  Bookmarks earlier;
  for (const TopicPartition& partition : partitions) {
    const auto asked = stored->rewinds.find(feed_of(partition));
    if (asked == stored->rewinds.end() || !is_mine(partition)) continue;
    note.rewound.insert(*asked);
    if (starts.contains(partition) && asked->second < starts[partition].next_offset)
      earlier[partition] = {asked->second};
  }
  if (note.rewound.empty()) co_return;
  const auto moved = std::views::keys(earlier);
  // What Kafka has deleted since was read once, and so is not lost.
  for (const auto& [partition, first] :
       co_await blocking(runtime_, [consumer = consumer_, moved = std::vector(moved.begin(), moved.end())] {
         return consumer->first_offsets(moved);
       })) {
    int64_t& offset = earlier[partition].next_offset;
    offset = std::clamp(first, offset, starts[partition].next_offset);
  }
  for (const auto& [partition, bookmark] : earlier) starts[partition] = bookmark;
  co_await blocking(runtime_, [consumer = consumer_, earlier] {
    consumer->commit_and_wait(earlier);
    return true;
  });
  or_throw(co_await catalog_.change(std::move(note)));
}

// Of those whose brokers answer. Reading must go on without the others.
Task<Offsets> Reader::readable_ends(std::vector<TopicPartition> partitions) {
  if (partitions.empty()) co_return Offsets();
  co_return co_await blocking(runtime_, [consumer = consumer_, partitions] {
    try {
      return consumer->reachable_ends(partitions).offsets;
    } catch (const Error&) {
      return Offsets();
    }
  });
}

// A topic that has never been read has no feeds to hold the watermark for it, so all the others wait for it.
Task<std::vector<TopicPartition>> Reader::list_partitions() {
  std::vector<TopicPartition> found;
  std::string missing;
  for (const std::string& topic : settings_.topics) {
    const auto [some] = co_await blocking(
        runtime_, [gauge = gauge_, topic] { return std::tuple(gauge->list_partitions(topic)); });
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
  if (!with_offsets(partitions).empty()) co_return;  // A dimension has no feeds.
  Bookmarks starts;
  Stretches before;
  for (const auto& [partition, end] : ends) {
    starts[partition] = {end};
    if (end > 0) before[partition] = just_before(end);
  }
  // Or a reader that took over at once could not tell if the topic had been replaced.
  for (const auto& [partition, digest] : co_await read_again(before, kPatienceMin))
    starts[partition].last_message = digest.last;
  co_await blocking(runtime_, [consumer = consumer_, partitions, starts] {
    if (consumer->committed(partitions).empty()) consumer->commit_and_wait(starts);
    return true;
  });
}

// One that is known already, and has nothing to read, is left as it is: it may have timed out.
Task<> Reader::open_feeds(std::vector<TopicPartition> partitions, FeedStates states, Bookmarks starts,
                          Offsets ends) {
  std::erase_if(partitions, [&](const TopicPartition& partition) {
    const std::string& state = states[feed_of(partition)];
    return (state == "open" || state == "silent") && starts.contains(partition) && ends.contains(partition) &&
           ends.at(partition) == starts.at(partition).next_offset;
  });
  co_await for_each_index(runtime_, partitions.size(), kFeedsAtOnce, [&](size_t i) {
    return partition::open_feed(router_, table_, feed_of(partitions[i]));
  });
}

// All messages of a partition that was added to a topic being read are wanted, even if no reader ran then.
Task<> Reader::note_gaps_of_added(std::vector<TopicPartition> found, FeedStates states, Bookmarks starts) {
  std::erase_if(found, [&](const TopicPartition& partition) {
    const TopicPartition oldest{partition.topic, 0};
    return starts.contains(partition) || !states[feed_of(partition)].empty() ||
           states[feed_of(oldest)].empty() || (!starts.contains(oldest) && !discovered_.contains(oldest));
  });
  if (found.empty()) co_return;
  for (const auto& [partition, first] :
       co_await blocking(runtime_, [gauge = gauge_, found] { return gauge->first_offsets(found); })) {
    if (first == 0) continue;
    co_await note_loss(fmt::format("{} was added, and begins only at offset {}", feed_of(partition), first));
    unnamed_losses_.insert(partition);
  }
}

// The clock does not wait for a feed that has only been behind the watermark, which it takes for a load of
// history. But a backlog leads up to the present, so each feed says that it stands at the watermark.
Task<> Reader::hold_watermark(std::vector<TopicPartition> partitions) {
  if (partitions.empty()) co_return;
  const partition::KnownFeeds known = co_await partition::known_feeds(router_, table_);
  if (!known.watermark) co_return;
  std::set<std::string> open;
  for (const partition::FeedStatus& feed : known.feeds) {
    if (feed.state != "silent" && feed.state != "closed") open.insert(feed.feed);
  }
  std::erase_if(partitions, [&](const TopicPartition& partition) {
    return !is_mine(partition) || !open.contains(feed_of(partition));
  });
  const auto hold = [&](size_t i) -> Task<> {
    const std::optional<Error> error =
        co_await server::failure_of(report(partitions[i], {Progress::Kind::kStated, *known.watermark}));
    // The feed is waited for even if that progress is refused, as it is once clocks have been set back.
    if (error && error->is(sqlstate::kUnavailable)) throw Error(*error);
  };
  co_await for_each_index(runtime_, partitions.size(), kFeedsAtOnce, hold);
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

// The next load is fetched and parsed while the last is written.
Task<> Reader::keep_reading() {
  while (discovered_.empty()) co_await sleep(runtime_, 20ms);
  for (Load load;;) {
    Task<> delivery = deliver(std::exchange(load, {}));
    co_await both(runtime_, std::move(delivery), fetch(load));
  }
}

Task<Polled> Reader::poll(Load& load) {
  co_await take_over();
  co_await find_landmarks();
  co_await start_fetching();
  const auto has_transform = [](const auto& rule) { return rule.second.contains("transform"); };
  // A record takes every column's width once it is decoded, however short its message is.
  const Consumer::PollLimits limits{
      .bytes = std::max(queue_bytes_ / 8, std::min(queue_bytes_, kLoadBytesWanted)),
      .records = queue_bytes_ / lsm::slot_bytes(types_of(router_.table(table_)->schema)) + 1,
      .only_values = settings_.transform.empty() && std::ranges::none_of(source()->rules, has_transform)};
  Polled polled = std::move(*co_await blocking(
      runtime_, [consumer = consumer_, limits] { return std::make_shared<Polled>(consumer->poll(limits)); }));
  note_commits();
  charge_.set(consumer_->is_drained() ? 0 : Tuning{.queue_bytes = queue_bytes_}.memory_bytes());
  if (queue_bytes_ != queue_bytes_allowed_) throw Error(kStartAgain, "");
  for (const auto& [partition, messages] : polled) co_await note_polled(partition, messages);
  std::erase_if(polled, [](const auto& entry) { return !entry.second.next_offset; });
  if (consumer_->is_drained()) co_await check_for_stalls();
  load.confirmed = co_await check_trails();
  co_return polled;
}

Task<> Reader::fetch(Load& load) {
  const auto polled = std::make_shared<const Polled>(co_await poll(load));
  // Setting a message aside for want of these would only be followed by the whole topic. Meanwhile watch()
  // keeps the feeds open.
  const auto clearing = on_release([this] { awaited_.clear(); });
  try {
    if (!polled->empty()) co_await decode_into(load, polled);
    awaited_.clear();
  } catch (const format::MissingZone& refusal) {
    lacks_zone_ = true;
    awaited_ = fmt::format("waiting for a zone: {}", refusal.message());
    note_health(awaited_);
  }
  while (!awaited_.empty()) co_await catalog_.changes().wait();  // A zone brings another reader.
}

Task<Schemas> Reader::find_schemas(std::shared_ptr<const Polled> polled, Formats formats) {
  while (formats.needs_registry()) {
    try {
      co_return co_await blocking(runtime_, [registry = registry_, polled, formats] {
        SchemaIds ids;
        for (const auto& [partition, messages] : *polled)
          add_schemas_used(messages.with_values, partition.topic, formats, ids);
        return registry->find(ids);
      });
    } catch (const Error& error) {
      awaited_ = fmt::format("waiting for the schema registry: {}", error.message());
      note_health(awaited_);
    }
    co_await sleep(runtime_, kRetryDelay);
  }
  co_return Schemas();
}

// Of the partitions that are new or were stopped, and of those that have fallen far behind. The latter lose
// what was fetched ahead.
Task<> Reader::start_fetching() {
  std::vector<TopicPartition> due;
  std::vector<TopicPartition> running;
  for (auto& [partition, position] : positions_) {
    if (awaiting_catalog_.contains(partition)) {
      position.trouble =
          fmt::format("{}: waiting for the catalog, which has no majority", feed_of(partition));
      continue;
    }
    if (!position.passes || unmarked_.contains(partition) || position.resumes_at > runtime_.now()) continue;
    (std::exchange(position.resumes_at, std::nullopt) ? due : running).push_back(partition);
  }
  Landmarks beacons = co_await place_beacons(due, kBacklogMin);
  for (const auto& entry :
       co_await place_beacons(running, 4 * Tuning{.queue_bytes = queue_bytes_}.queued_messages())) {
    beacons.insert(entry);
    due.push_back(entry.first);
  }
  if (due.empty()) co_return;
  Bookmarks starts;
  for (const TopicPartition& partition : due) {
    if (const std::optional<Bookmark>& fetched = positions_.at(partition).trail.fetched())
      starts[partition] = *fetched;
  }
  co_await blocking(runtime_, [consumer = consumer_, due, starts, beacons] {
    consumer->assign(due, starts, beacons);
    return true;
  });
}

Task<> Reader::note_polled(TopicPartition partition, const Messages& messages) {
  Position& position = positions_.at(partition);
  if (messages.next_offset) {
    position.trail.note_fetched(messages);
    position.wanting_since.reset();
    position.trouble.clear();
  }
  if (!messages.stop) co_return;
  // Behind a damaged batch, librdkafka may fetch from a wild offset. It may tell of that after a stop, or
  // before it has told of the damage.
  const bool may_be_wild = !position.trouble.empty() || messages.stop_offset != position.trail.next_offset();
  if (messages.stop->is(kOutOfRange) && may_be_wild &&
      co_await is_in_range(partition, position.trail.next_offset())) {
    position.resumes_at = runtime_.now() + kRetryDelay;
  } else if (messages.stop->is(kOutOfRange)) {
    co_await note_out_of_range(partition);
  } else {
    position.trouble = fmt::format("{}: {}", feed_of(partition), messages.stop->message());
    position.resumes_at = runtime_.now() + kRetryDelay;
  }
}

Task<> Reader::deliver(Load load) {
  while (finishing_.size() > 0) co_await sleep(runtime_, kRetryDelay);  // Until it is cancelled.
  is_delivering_ = true;
  const auto ending = on_release([this] { is_delivering_ = false; });
  co_await note_reading(load);
  std::vector<Task<>> deliveries;
  deliveries.reserve(load.parcels.size());
  for (Parcel& parcel : load.parcels) deliveries.push_back(deliver(load, std::move(parcel)));
  co_await when_all(runtime_, std::move(deliveries));
  for (const TopicPartition& partition : with_unnoted_invalid_) load.confirmed.erase(partition);
  consumer_->commit(load.confirmed);
  for (const auto& [partition, bookmark] : load.confirmed) {
    replaced_.erase(partition);
    uncommitted_[partition] = bookmark;
  }
}

Task<> Reader::deliver(const Load& load, Parcel parcel) {
  if (parcel.follows_gap) co_await name_gap(load, parcel);
  for (Decoded& decoded : parcel.decoded) {
    if (decoded.has_records() || !decoded.invalid.empty())
      co_await write(load, parcel.partition, std::move(decoded));
  }
  positions_.at(parcel.partition).acknowledged = parcel.next_offset;
  if (const auto reach = reaches_.find(parcel.partition); reach != reaches_.end())
    reach->second.saved_end = std::max(reach->second.saved_end, parcel.next_offset);
}

// A partition whose rows give no progress must pass for silent, or it would hold the watermark for ever. Only
// their outcomes tell, so after such rows its feed hears of none until some have given progress.
Task<> Reader::write(const Load& load, TopicPartition partition, Decoded decoded) {
  std::optional<feed::Tally> unreported;
  if (!positions_.at(partition).gives_progress) {
    unreported = co_await send(load, partition, decoded, feed::Purpose::kResend);
    if (!gives_progress(*unreported)) co_return note_outcomes(*unreported);
  }
  positions_.at(partition).last_message_at = runtime_.now();
  const feed::Tally tally = co_await send(load, partition, std::move(decoded), feed::Purpose::kDeliver);
  positions_.at(partition).gives_progress = gives_progress(tally);
  note_outcomes(unreported.value_or(tally));
}

Task<feed::Tally> Reader::send(const Load& load, TopicPartition partition, Decoded decoded,
                               feed::Purpose purpose) {
  load.terms.authorise();
  feed::Request request = feeds_.begin(load.table, feed_of(partition), load.terms, purpose);
  if (!decoded.invalid.empty()) {
    status_.last_invalid =
        fmt::format("{}: {}", feed_of(partition), format::cause_without_key(decoded.causes.back()));
    co_await request.write_invalid(std::move(decoded.invalid), feed::Request::kForever, true,
                                   std::move(decoded.causes));
  }
  for (Decoded::Packed& part : decoded.earlier) {
    Batch unpacked = co_await offload(runtime_, Priority::kIntake,
                                      [bytes = part.records] { return from_bytes<Batch>(bytes); });
    co_await request.write(std::move(unpacked), feed::Request::kForever, {}, std::move(part.spellings));
  }
  if (decoded.records.rows > 0)
    co_await request.write(std::move(decoded.records), feed::Request::kForever, {},
                           std::move(decoded.spellings));
  const feed::Tally tally = request.tally();
  if (tally[Outcome::kUnacknowledged] > 0) throw Error(sqlstate::kUnavailable, "rows are unacknowledged");
  co_await request.finish();
  co_return tally;
}

void Reader::note_outcomes(const feed::Tally& tally) {
  constexpr double kRecent = 1000;
  const uint64_t records = std::reduce(tally.rows.begin(), tally.rows.end());
  if (records == 0) return;
  status_.saved += tally[Outcome::kSaved] + tally[Outcome::kCorrected];
  status_.duplicate += tally[Outcome::kDuplicate] + tally[Outcome::kSuperseded] + tally[Outcome::kErased];
  status_.set_aside += tally.set_aside();
  runtime_.metrics()["kafka_set_aside_total"] += tally.set_aside();
  const double kept = std::exp(-static_cast<double>(records) / kRecent);
  recent_records_ = kept * recent_records_ + static_cast<double>(records);
  recently_set_aside_ = kept * recently_set_aside_ + static_cast<double>(tally.set_aside());
  status_.sets_most_aside = 2 * recently_set_aside_ > recent_records_;
}

Task<> Reader::keep_watching() {
  for (std::string complaint;;) {
    const std::optional<Error> error = co_await server::failure_of(watch());
    // librdkafka tells of a cause once, such as a certificate that it does not trust.
    if (scout_) scout_->take_complaint();
    const std::string of_gauge = gauge_->take_complaint();
    std::string latest = consumer_ ? consumer_->take_complaint() : "";
    if (latest.empty() && error) latest = of_gauge;
    if (!latest.empty() || !error) complaint = std::move(latest);
    if (error && (error->is(kTooManyClients) || error->is(kStartAgain))) throw Error(*error);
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
  const auto is_asked_back = [&](const auto& entry) {
    return source()->rewinds.contains(feed_of(entry.first));
  };
  if (std::ranges::any_of(positions_, is_asked_back)) throw Error(kStartAgain, "");
  std::map<std::string, std::optional<Timestamp>> progress;
  std::optional<Timestamp> furthest;
  const partition::KnownFeeds known = co_await partition::known_feeds(router_, table_);
  for (const partition::FeedStatus& feed : known.feeds) {
    progress[feed.feed] = feed.progress;
    if (feed.state != "closed") furthest = std::max(furthest, feed.progress);
  }
  const auto mine = std::views::keys(positions_);
  // As after a recovery in which the clock forgot them.
  std::vector<TopicPartition> unheld;
  std::ranges::copy_if(mine, std::back_inserter(unheld), [&](const TopicPartition& partition) {
    return known.watermark && positions_.at(partition).is_behind && !known.is_waited_for(feed_of(partition));
  });
  co_await hold_watermark(std::move(unheld));
  const Ends ends =
      co_await blocking(runtime_, [gauge = gauge_, partitions = std::vector(mine.begin(), mine.end())] {
        return gauge->reachable_ends(partitions);
      });

  status_.lag = 0;
  if (ends.failure) status_.lag.reset();
  for (auto& [partition, position] : positions_) {
    position.end = ends.offsets.contains(partition) ? ends.offsets.at(partition) : 0;
    position.is_end_fresh = ends.offsets.contains(partition);
    if (!position.wanting_since) position.wanting_since = runtime_.now();
    if (position.end <= position.trail.next_offset()) position.wanting_since.reset();
  }
  std::vector<Task<>> reports;
  for (const auto& [partition, end] : ends.offsets) {
    Position& position = positions_.at(partition);
    const std::optional<int64_t>& acknowledged = position.acknowledged;
    // One that has been stopped since this reader started has acknowledged nothing.
    const std::optional<int64_t> reached =
        acknowledged || position.trouble.empty() || !position.trail.fetched() ? acknowledged
                                                                              : position.trail.next_offset();
    status_.lag = status_.lag && reached ? std::optional(*status_.lag + std::max<int64_t>(end - *reached, 0))
                                         : std::nullopt;
    const Duration quiet = runtime_.now() - position.last_message_at;
    position.is_behind = acknowledged < end;
    // A busy partition always has a few messages on their way, and they may give no record.
    if (!position.is_behind || !position.goal) position.goal = Goal{end, furthest};
    if (acknowledged < position.goal->end) {
      // It waits its turn behind other partitions' backlogs, or for a transaction, which must not count as
      // silence.
      if (quiet >= kWatchPeriod) reports.push_back(report(partition, {Progress::Kind::kUnchanged}));
      continue;
    }
    const std::optional<Timestamp> passed = std::exchange(*position.goal, {end, furthest}).furthest;
    if (settings_.idle_after && quiet >= *settings_.idle_after && progress[feed_of(partition)] < passed)
      reports.push_back(
          report(partition, {.kind = Progress::Kind::kStated, .time = *passed, .is_presumed = true}));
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
  status_.state = !error.empty() ? "failing" : settings_.is_enabled ? "running" : "stopping";
  status_.error = std::move(error);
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
  return reader_of(partition, settings_) == number_;
}

std::string Reader::feed_of(const TopicPartition& partition) const {
  return feed_prefix(subscription_, partition.topic) + std::to_string(partition.number);
}

}  // namespace millrace::kafka
