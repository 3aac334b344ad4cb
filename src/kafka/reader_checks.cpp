// How a reader makes sure that each log is the one that it has been reading, and that it gets what is there.
#include <algorithm>
#include <ranges>

#include "kafka/blocking.h"
#include "kafka/reader.h"

namespace millrace::kafka {
namespace {

constexpr Duration kSweepPeriod = 5s;
constexpr int64_t kSlownessMax = 16;
constexpr Duration kStall = 6s;
constexpr Duration kLongWaitsLast = 60s;

}  // namespace

Task<std::map<TopicPartition, Digest>> Reader::read_again(Stretches stretches, Duration patience) {
  if (stretches.empty()) co_return std::map<TopicPartition, Digest>();
  co_return co_await blocking(
      runtime_, [scout = scout_, stretches, patience] { return scout->read_again(stretches, patience); });
}

Task<bool> Reader::is_in_range(TopicPartition partition, int64_t offset) {
  return blocking(runtime_, [consumer = consumer_, partition, offset] {
    return consumer->first_offsets({partition})[partition] <= offset &&
           offset <= consumer->end_offsets({partition})[partition];
  });
}

// Takes the message before each such offset for its landmark.
Task<> Reader::find_landmarks() {
  Stretches before;
  for (const TopicPartition& partition : std::exchange(unmarked_, {}))
    before[partition] = just_before(positions_.at(partition).trail.fetched()->next_offset);
  for (const auto& [partition, digest] : co_await read_again(before, kPatienceMin))
    positions_.at(partition).trail = Trail(Bookmark{before.at(partition).last + 1, digest.last});
}

// For each log, a committed message shortly before its end in `ends`. Logs may end in aborted messages, so
// the search reaches further back each time, but leaves most of the backlog alone.
Task<Landmarks> Reader::find_last_messages(Offsets ends) {
  Landmarks found;
  for (int64_t span = 2; !ends.empty(); span *= 16) {
    Stretches stretches;
    for (const auto& [partition, end] : std::exchange(ends, {})) {
      if (2 * span <= end - positions_.at(partition).trail.next_offset())
        stretches[partition] = {end - span, end - 1};
    }
    for (const auto& [partition, digest] : co_await read_again(stretches, kPatienceMin)) {
      if (digest.last) {
        found[partition] = *digest.last;
      } else {
        ends[partition] = stretches.at(partition).last + 1;
      }
    }
  }
  co_return found;
}

// For those that are so far behind. The ones that get one must then be fetched afresh.
Task<Landmarks> Reader::place_beacons(std::vector<TopicPartition> partitions, int64_t backlog_min) {
  std::erase_if(partitions, [&](const TopicPartition& partition) {
    const Position& position = positions_.at(partition);
    return position.trail.beacon() || position.trail.has_moved() ||
           runtime_.now() < position.next_beacon_at ||
           position.end - position.trail.next_offset() < backlog_min;
  });
  const Instant began = runtime_.now();
  // A look behind an open transaction would get no answer until that has ended.
  Offsets ends = co_await readable_ends(partitions);
  std::erase_if(ends, [&](const auto& entry) {
    return entry.second - positions_.at(entry.first).trail.next_offset() < backlog_min;
  });
  Landmarks beacons = co_await find_last_messages(std::move(ends));
  Stretches landmarks;
  for (const TopicPartition& partition : partitions) {
    Position& position = positions_.at(partition);
    // The reader stands still while it searches, so searches that find nothing get a tenth of its time.
    const Duration wasted = beacons.contains(partition) ? 0s : runtime_.now() - began;
    position.next_beacon_at = runtime_.now() + std::max(kWatchPeriod, 10 * wasted);
    if (const Digest& read = position.trail.unchecked(); read.last && beacons.contains(partition))
      landmarks[partition] = {read.first, read.last->offset};
  }
  // Only now does a landmark show that the beacon is in the same log.
  auto found = co_await read_again(landmarks, kPatienceMin);
  std::erase_if(beacons, [&](const auto& entry) {
    return found[entry.first] != positions_.at(entry.first).trail.unchecked();
  });
  for (const auto& [partition, beacon] : beacons) positions_.at(partition).trail.set_beacon(beacon);
  co_return beacons;
}

// The others lose theirs.
Task<std::set<TopicPartition>> Reader::beacons_seen(std::vector<TopicPartition> partitions,
                                                    Duration patience) {
  Stretches beacons;
  for (const TopicPartition& partition : partitions) {
    if (const std::optional<Landmark>& beacon = positions_.at(partition).trail.beacon())
      beacons[partition] = {beacon->offset, beacon->offset};
  }
  auto found = co_await read_again(beacons, patience);
  std::set<TopicPartition> seen;
  for (const TopicPartition& partition : std::views::keys(beacons)) {
    Trail& trail = positions_.at(partition).trail;
    if (found[partition].last == trail.beacon()) {
      seen.insert(partition);
    } else {
      trail.set_beacon(std::nullopt);
    }
  }
  co_return seen;
}

// Throws if a log is no longer the one that was read, or if one that has moved cannot be checked.
Task<Bookmarks> Reader::check_trails() {
  const bool sweep = runtime_.now() >= sweep_at_ && status_.lag;
  if (sweep) sweep_at_ = runtime_.now() + kSweepPeriod;
  std::vector<TopicPartition> due;
  for (const auto& [partition, position] : positions_) {
    // One that waits its turn is checked when it moves. A look costs a whole fetch there.
    const bool is_swept = sweep && !position.is_behind;
    if (unmarked_.contains(partition) || (!is_swept && !position.trail.has_moved())) continue;
    due.push_back(partition);
  }
  const auto has_moved = [&](const TopicPartition& partition) {
    return positions_.at(partition).trail.has_moved();
  };
  const Duration patience = kPatienceMin * (std::ranges::any_of(due, has_moved) ? slowness_ : 1);
  const std::set<TopicPartition> proven = co_await beacons_seen(due, patience);
  Stretches stretches;
  for (const TopicPartition& partition : due) {
    if (const Digest& read = positions_.at(partition).trail.unchecked();
        read.last && !proven.contains(partition))
      stretches[partition] = {read.first, read.last->offset};
  }
  const std::map<TopicPartition, Digest> found = co_await read_again(stretches, patience);
  std::vector<TopicPartition> changed;
  for (const auto& [partition, digest] : found) {
    if (digest != positions_.at(partition).trail.unchecked()) changed.push_back(partition);
  }
  const Offsets expired = co_await expired_among(changed);
  const std::set<TopicPartition> unproven = co_await unproven_among(expired, patience);
  co_await note_lost_landmarks(expired);

  std::optional<Error> doubt;
  Bookmarks confirmed;
  for (const TopicPartition& partition : due) {
    Trail& trail = positions_.at(partition).trail;
    if (stretches.contains(partition) && !found.contains(partition)) {
      if (!trail.has_moved()) continue;
      doubt = no_answer_from(partition, patience);
    } else if (std::ranges::binary_search(changed, partition) && !expired.contains(partition)) {
      doubt = Error(kNoSuchPartition,
                    "{} no longer has the messages from offset {}, and is read again from its beginning",
                    feed_of(partition), stretches.at(partition).first);
      co_await note_loss(doubt->message());
      replaced_.insert(partition);
      unnamed_losses_.insert(partition);
      forget_reach(partition);
      co_await name_losses();
    } else if (unproven.contains(partition)) {
      doubt = Error(kNoSuchPartition,
                    "{} may no longer be the log that was read, and is read again from its beginning",
                    feed_of(partition));
      replaced_.insert(partition);
      forget_reach(partition);
    } else if (const std::optional<Bookmark> bookmark = trail.confirm()) {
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

// A log that still ends where it was left has only met its retention. One that has grown as well may be a new
// one, whose first messages nobody has read.
Task<> Reader::note_lost_landmarks(Offsets expired) {
  std::vector<TopicPartition> lost;
  for (const TopicPartition& partition : std::views::keys(expired)) {
    const Position& position = positions_.at(partition);
    const Digest& read = position.trail.unchecked();
    if (read != position.trail.fresh() && position.lost_landmark != read.first) lost.push_back(partition);
  }
  for (const auto& [partition, end] : co_await readable_ends(lost)) {
    Position& position = positions_.at(partition);
    position.lost_landmark = position.trail.unchecked().first;
    if (!position.trail.fresh().last && end <= position.trail.next_offset()) continue;
    co_await note_loss(fmt::format(
        "{} has deleted offset {}, the last that was read, and has grown; if the topic was made anew, "
        "its messages up to there are missing",
        feed_of(partition), *position.lost_landmark));
    position.has_gap = true;
  }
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
  auto found = co_await read_again(rests, patience);
  for (const TopicPartition& partition : std::views::keys(rests)) {
    if (found[partition] != positions_.at(partition).trail.fresh()) unproven.insert(partition);
  }
  co_return unproven;
}

// Before 3.8, Kafka gives a read from remote storage only the fetch's own wait, and then answers with
// nothing. A long wait would delay every second reading, so it is used only when it seems to be needed.
Task<> Reader::check_for_stalls() {
  if (scout_waits_long_ && runtime_.now() - *stalled_at_ > kLongWaitsLast &&
      std::ranges::none_of(positions_,
                           [](const auto& entry) { return entry.second.wanting_since.has_value(); })) {
    scout_waits_long_ = false;
    scout_ = co_await open_consumer(Purpose::kLooking);
  }
  std::vector<TopicPartition> starved;
  for (auto& [partition, position] : positions_) {
    if (!position.wanting_since || !position.trouble.empty() ||
        runtime_.now() - *position.wanting_since < kStall)
      continue;
    position.wanting_since.reset();
    // librdkafka gives nothing while it skips aborted messages.
    const int64_t offset = consumer_->fetch_offset(partition);
    if (offset <= std::max(std::exchange(position.fetch_offset, offset), position.trail.next_offset()))
      starved.push_back(partition);
  }
  // These ends leave out what is behind an open transaction.
  for (const auto& [partition, end] : co_await readable_ends(starved)) {
    Position& position = positions_.at(partition);
    if (end <= position.trail.next_offset()) continue;
    position.trouble = fmt::format(
        "{} has messages, but its broker sends none; if they are in remote storage, raise fetch.wait.max.ms",
        feed_of(partition));
    if (stalled_at_) continue;
    note_stall();
    throw Error(kStartAgain, "");
  }
}

Error Reader::no_answer_from(const TopicPartition& partition, Duration patience) {
  if (positions_.at(partition).end > 0) note_stall();  // Its broker does answer other questions.
  slowness_ = std::min<int64_t>(2 * patience / kPatienceMin, kSlownessMax);
  return Error(sqlstate::kUnavailable, "{} does not answer", feed_of(partition));
}

void Reader::note_stall() {
  stalled_at_ = runtime_.now();
  scout_waits_long_ = true;
}

}  // namespace millrace::kafka
