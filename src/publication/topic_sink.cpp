#include "publication/topic_sink.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "format/print.h"
#include "publication/change_log.h"

namespace millrace::publication {
namespace {

// The producer takes several times the text of a batch, so that follows the room.
constexpr size_t kBatchBytesMin = size_t{16} << 10;
constexpr size_t kBatchBytesMax = size_t{1} << 20;
constexpr size_t kIndexBytesMin = size_t{64} << 10;
// The index serves only readings that follow each other, since a topic may be made again.
constexpr Duration kIndexKeptFor = 30s;
// A topic that must be compacted is looked at this often, even if there is nothing to send.
constexpr Duration kCheckPeriod = 5s;
constexpr std::string_view kCompacted = "compact";  // With "compact,delete", Kafka deletes by age too.

// What kOriginHeader says. `last_end` never falls along a partition, so it shows how far back to read.
struct Origin {
  // Nothing for another's message.
  static std::optional<Origin> parse(const std::string& text, const std::string& id) {
    const std::vector<absl::string_view> words = absl::StrSplit(text, ' ');
    std::array<int64_t, 3> times{};
    if (words.size() < 3 || words.size() > 4 || words[0] != id) return std::nullopt;
    for (size_t i = 1; i < words.size(); ++i) {
      if (!absl::SimpleAtoi(words[i], &times[i - 1])) return std::nullopt;
    }
    if (!window::kUsableTime.contains(timestamp(times[0]))) return std::nullopt;
    return Origin{timestamp(times[0]), timestamp(times[1]),
                  words.size() == 4 ? std::optional(timestamp(times[2])) : std::nullopt};
  }

  std::string to_string(std::string_view id) const {
    const std::string text = fmt::format("{} {} {}", id, micros(end), micros(last_end));
    return clears_before ? fmt::format("{} {}", text, micros(*clears_before)) : text;
  }

  Timestamp end;                           // Of the message's window.
  Timestamp last_end;                      // No message before it is of a later window.
  std::optional<Timestamp> clears_before;  // If given, it clears the windows that end from `end` to this.
};

// What some messages of a topic were about.
struct Recalled {
  std::set<Timestamp> ends;
  window::EndSet cleared;
  uint64_t digest = 0;  // The sum of a checksum of each key in a known window.
};

Recalled recall(SentRows& sent, std::vector<TopicReader::Stored> messages, const std::string& id,
                bool is_log) {
  Recalled recalled;
  for (auto& [message, header] : messages) {
    const std::optional<Origin> origin = Origin::parse(header, id);
    if (!origin) continue;
    if (origin->clears_before) {
      sent.clear({origin->end, *origin->clears_before});
      recalled.cleared.add({origin->end, *origin->clears_before});
      continue;
    }
    recalled.ends.insert(origin->end);
    if (!sent.knows(origin->end)) continue;
    recalled.digest += checksum(message.key);
    if (is_log) from_change(message);
    sent.recall(origin->end, message);
  }
  return recalled;
}

std::vector<std::pair<std::string, std::string>> headers_of(const window::Event& event) {
  return {{"view", event.view->name},
          {"status", std::string(name_of(event.status))},
          {"restatement", std::to_string(event.restatement.value())}};
}

// About `bytes_max` of the part's rows, from `first` on.
Messages messages_of(const WindowPart& part, size_t first, size_t bytes_max) {
  const window::Event& event = *part.event;
  const std::string bounds = ViewFormat::bounds_of(event.window);
  Messages messages;
  Buffer text;
  for (size_t next = first, bytes = 0; next < part.size() && bytes < bytes_max;
       ++next, bytes += text.size()) {
    const bool has_left = next < event.removed.rows;
    const size_t row = has_left ? next : next - event.removed.rows;
    text.truncate(0);
    part.format->write_key(text, bounds, has_left ? event.removed : event.rows, row);
    const size_t key_bytes = text.size();
    if (!has_left) part.format->write_row(text, event.rows, row);
    messages.push_back(
        {std::string(text.view().substr(0, key_bytes)), std::string(text.view().substr(key_bytes))});
  }
  return messages;
}

}  // namespace

TopicSink::TopicSink(Runtime& runtime, std::unique_ptr<Topic> topic, Options options, Progress progress,
                     Observer& observer)
    : runtime_(runtime),
      topic_(std::move(topic)),
      options_(std::move(options)),
      progress_(std::move(progress)),
      observer_(observer),
      batch_bytes_(std::clamp(room_.bytes / 2, kBatchBytesMin, kBatchBytesMax)),
      recent_(make_known({})),
      index_(std::max(room_.bytes, kIndexBytesMin), runtime.memory()),
      committed_(runtime),
      charge_(runtime.memory()) {}

TimeRange TopicSink::Known::partial_in(TimeRange some) const {
  if (lost_through < some.end) some.end = lost_through + 1us;
  if (cleared.contains(some.begin)) some.begin = cleared.stretch_around(some.begin).end;
  return some;
}

TopicSink::Known TopicSink::make_known(TimeRange ends) const {
  return {std::make_shared<SentRows>(ends, room_, runtime_.memory()), ends};
}

Task<std::set<Timestamp>> TopicSink::open(Timestamp through) {
  co_await topic_->fence();
  const Offsets offsets = co_await topic_->offsets();
  co_await choose_mode(offsets, through);
  co_await check_topic(offsets, 0);
  if (options_.mode == Mode::kUnstated) {
    mark_.note_unmarked(offsets, options_.closed_through, through);  // As a sender of 0.5.1 may have.
  } else {
    mark_.note_ends(offsets);
  }
  last_end_ = std::max(through, mark_.last_end);
  std::set<Timestamp> later;
  if (!options_.has_sent) co_return later;
  recent_ = co_await read_back({.begin = through + 1us}, &later);
  // Then all of it has been read. It is another topic of that name, though its offsets have not shown that.
  if (progress_.has_message && !options_.may_be_behind && !has_met_own_message_) {
    mark_.lost_through = mark_.last_end;
    recent_.lost_through = std::max(recent_.lost_through, mark_.last_end);
  }
  // The offsets are read again, since retention may have moved during the reading.
  if (!options_.may_be_behind && !mark_.is_cut_after(through, co_await topic_->offsets()))
    recent_.lost_through = mark_.lost_through;
  // Only a mark that is new, or that a loss has taken back, can be behind the topic.
  if (!later.empty() && *later.rbegin() > mark_.last_end) {
    mark_.last_end = last_end_ = *later.rbegin();
    for (TopicMark::Partition& partition : mark_.partitions) partition.last_end = last_end_;
  }
  co_return later;
}

// A publication keeps its mode once it has one, whatever becomes of the topic, unless it is told to append.
Task<> TopicSink::choose_mode(const Offsets& offsets, Timestamp through) {
  if (mark_.topic.empty()) {
    // One that has sent without a mark is from before there were modes.
    const bool is_old = options_.has_sent && !options_.may_be_behind;
    bool is_log = options_.mode == Mode::kAppend && !is_old;
    if (options_.mode == Mode::kByTopic) {
      const std::optional<CleanupPolicy> policy = co_await topic_->cleanup_policy();
      is_log = !policy || policy->name != kCompacted;
    }
    const Timestamp last_end = is_old ? std::max(through, options_.closed_through) : through;
    mark_ = options_.has_sent ? TopicMark::of_used(options_.topic, is_log, offsets, last_end)
                              : TopicMark::of_unused(options_.topic, is_log, offsets);
  }
  const bool is_log = mark_.is_log || options_.mode == Mode::kAppend;
  if (mark_.topic != options_.topic || is_log != mark_.is_log) move_mark(is_log, offsets);
}

void TopicSink::move_mark(bool is_log, const Offsets& offsets) {
  mark_ = mark_.moved_to(options_.topic, is_log, offsets);
  progress_.has_message = false;
}

Task<> TopicSink::check_topic(const Offsets& offsets, uint64_t written) {
  const bool is_made_anew = mark_.is_made_anew(offsets, written);
  std::string_view fault;
  if (needs_compaction() && mark_.is_cut(offsets)) fault = "has been cut";
  if (mark_.is_widened(offsets)) fault = "has been given more partitions";
  if (is_made_anew) fault = "has been made anew";
  if (!fault.empty() && mark_.fault.empty()) {
    // The messages that are now aborted lengthen the topic, so the next sender might not see the fault.
    if (mark_.last_end == kBeginningOfTime || (is_made_anew && !needs_compaction())) {
      move_mark(mark_.is_log, offsets);
    } else {
      mark_.fault = fault;
    }
    co_await progress_.save();
    if (mark_.fault.empty()) throw Error(sqlstate::kUnavailable, "topic {} {}", options_.topic, fault);
  }
  if (!mark_.fault.empty()) {
    throw Error(kUnfitDestination,
                "topic {} {}, so rows that leave could miss their tombstones; give the publication another "
                "topic, or mode = 'append'",
                options_.topic, mark_.fault);
  }
  if (!needs_compaction() || policy_checked_at_ > runtime_.now() - kCheckPeriod) co_return;
  const std::optional<CleanupPolicy> policy = co_await topic_->cleanup_policy();
  if (policy && policy->name != kCompacted) {
    throw Error(
        kUnfitDestination,
        "mode = 'upsert' needs a compacted topic, but {} has cleanup.policy={}; set that to compact, or "
        "use mode = 'append'",
        options_.topic, policy->name);
  }
  tombstones_kept_for_ = policy ? policy->tombstones_kept_for : Duration();
  policy_checked_at_ = runtime_.now();
}

void TopicSink::start_over(Timestamp first_end, const ViewFormat& format, uint32_t restated) {
  disown(recent_, {.begin = first_end}, format.view(), restated);
}

Task<> TopicSink::prepare(Timestamp end) {
  while (end < recent_.ends.begin && !older_.ends.contains(end) &&
         !(prepared_.rows && prepared_.ends.contains(end))) {
    const TimeRange ends{end, recent_.ends.begin};
    if (uncommitted_ends_.lower_bound(ends.begin) != uncommitted_ends_.lower_bound(ends.end)) {
      co_await committed_.wait();
      continue;
    }
    prepared_ = {.ends = ends};
    try {
      Known known = co_await read_back(ends);
      // Unless one of those windows has been written meanwhile.
      if (prepared_.ends == ends) prepared_ = std::move(known);
    } catch (const Error&) {
      break;  // add() tries again, and its failure is reported.
    }
  }
}

Task<> TopicSink::begin_window(Timestamp end) {
  if (recent_.ends.end != kEndOfTime) older_ = std::exchange(recent_, make_known({.begin = last_end_ + 1us}));
  current_ = recent_.ends.contains(end) ? &recent_ : &older_;
  if (prepared_.ends.contains(end)) {
    if (Known prepared = std::exchange(prepared_, {}); prepared.rows) older_ = std::move(prepared);
  }
  const bool is_known = current_->ends.contains(end);
  if (!is_known) co_await commit();
  // A reading may have begun during the commit.
  if (prepared_.ends.contains(end)) prepared_ = {};
  uncommitted_ends_.insert(end);
  if (is_known) co_return;
  older_ = {};
  older_ = co_await read_back({end, recent_.ends.begin});
}

Task<> TopicSink::add(WindowPart part) {
  const window::Event& event = *part.event;
  const Timestamp end = event.window.end;
  if (event.error) {
    throw Error(kWouldSkip, "the window that ends at {} has failed: {}", format::to_rfc3339(micros(end)),
                event.error->message());
  }
  if (part.is_first) {
    co_await begin_window(end);
    if (event.whole) disown(*current_, {end, end + 1us}, event.view, event.restatement.value());
    // One change can bring thousands of windows that were empty and still are.
    const bool stays_empty =
        part.size() == 0 && !event.more && current_->rows->windows_in({end, end + 1us}).empty();
    if (event.whole && end <= last_end_ && !stays_empty) co_await begin_replacement(end);
  }
  last_end_ = std::max(last_end_, end);
  for (size_t first = 0; first < part.size();) {
    auto [count, news] =
        co_await offload(runtime_, Priority::kRevision,
                         [part, first, end, bytes = batch_bytes_, sent = current_->rows,
                          is_partial = current_->is_partial(end), replacement = replacement_] {
                           Messages messages = messages_of(part, first, bytes);
                           const size_t count = messages.size();
                           // The mergers send what differs from any version that they gave out.
                           if (!part.event->whole) sent->drop_repeats(end, is_partial, messages);
                           sent->note(end, messages);
                           return std::pair(count, replacement ? replacement->filter(std::move(messages))
                                                               : std::move(messages));
                         });
    first += count;
    co_await send(event, std::move(news));
  }
  if (replacement_ && !event.more) co_await end_replacement(event);
  current_->ends = current_->rows->known();
}

Task<> TopicSink::begin_replacement(Timestamp end) {
  charge_.set(2 * room_.bytes);
  replacement_ = co_await offload(runtime_, Priority::kRevision, [sent = current_->rows, room = room_, end] {
    return std::make_shared<Replacement>(sent->take(end), room);
  });
}

Task<> TopicSink::end_replacement(const window::Event& event) {
  const auto next = [sent = current_->rows, replacement = std::exchange(replacement_, nullptr),
                     end = event.window.end] {
    std::optional<Messages> messages = replacement->next();
    if (messages) sent->note(end, *messages);
    return messages;
  };
  while (std::optional<Messages> messages = co_await offload(runtime_, Priority::kRevision, next))
    co_await send(event, std::move(*messages));
  charge_.set(0);
}

Task<> TopicSink::send(const window::Event& event, Messages messages) {
  if (messages.empty()) co_return;
  if (mark_.is_log) std::ranges::for_each(messages, to_change);
  MessageRun run{headers_of(event), std::move(messages),
                 "the window that ends at " + format::to_rfc3339(micros(event.window.end))};
  run.headers.emplace_back(kOriginHeader, Origin{event.window.end, last_end_}.to_string(origin_id()));
  if (!event.missing_feeds.empty())
    run.headers.emplace_back("missing_feeds", json_array_of(event.missing_feeds));
  queue(std::move(run));
  if (unwritten_bytes_ >= batch_bytes_) co_await flush();
}

void TopicSink::queue(MessageRun run) {
  // Kafka keeps no order between partitions, and a clear must come after the rows that it removes.
  if (mark_.is_log) run.partition = 0;
  for (const TopicMessage& message : run.messages)
    unwritten_bytes_ += message.key.size() + message.value.size();
  uncommitted_ += run.messages.size();
  ends_with_tombstone_ = run.messages.back().value.empty();
  unwritten_.push_back(std::move(run));
}

// Takes back those of these windows whose keys are not all known. Any rows that they still have must follow.
void TopicSink::disown(Known& known, TimeRange ends, const window::ViewPtr& view, uint32_t restatement) {
  ends = known.partial_in(window::intersection(ends, {.begin = window::kUsableTime.begin}));
  if (window::is_empty(ends)) return;
  if (!mark_.is_log) {
    if (!options_.may_be_behind && progress_.vouch_for(ends)) return known.cleared.add(ends);
    throw Error(kWouldSkip,
                "Kafka has deleted messages, or an earlier topic has them, perhaps of any window {}, so rows "
                "that leave those can get no tombstones, unless the publication is given mode = 'append'",
                window::kUsableTime.contains(known.lost_through)
                    ? "through " + format::to_rfc3339(micros(known.lost_through))
                    : "that was sent");
  }
  MessageRun run{headers_of({.view = view, .restatement = restatement, .status = window::Status::kRestated}),
                 {clearing(ends)},
                 "a clear"};
  run.headers.emplace_back(kOriginHeader, Origin{ends.begin, last_end_, ends.end}.to_string(origin_id()));
  queue(std::move(run));
  known.rows->clear(ends);
  known.cleared.add(ends);
}

Task<> TopicSink::flush() {
  if (unwritten_.empty()) co_return;
  unwritten_bytes_ = 0;
  co_await topic_->write(std::exchange(unwritten_, {}));
  observer_.note_answer(0);
}

Task<> TopicSink::commit() {
  co_await flush();
  const bool is_check_due = std::exchange(has_unchecked_reading_, false) ||
                            (needs_compaction() && policy_checked_at_ <= runtime_.now() - kCheckPeriod);
  Offsets offsets;
  if (uncommitted_ > 0 || is_check_due) {
    offsets = co_await topic_->offsets();
    co_await check_topic(offsets, uncommitted_);
  }
  if (uncommitted_ > 0) {
    mark_.note_written(offsets, last_end_, progress_.through());
    // It stops at any cut, so it need not tell which windows that has reached.
    if (needs_compaction()) {
      for (TopicMark::Partition& partition : mark_.partitions) partition.landmarks.clear();
    }
    // Compaction spares the last message, unless that is a tombstone.
    if (ends_with_tombstone_) progress_.has_message = false;
    co_await progress_.save();
    co_await topic_->commit();
    progress_.has_message = !ends_with_tombstone_;
    observer_.note_answer(std::exchange(uncommitted_, 0));
  }
  uncommitted_ends_.clear();
  committed_.notify();
}

Task<std::set<Timestamp>> TopicSink::clear(TimeRange ends, const window::Event& next) {
  std::set<Timestamp> found;
  for (; ends.begin < std::min(ends.end, last_end_ + 1us); ends.begin = current_->ends.end) {
    co_await begin_window(ends.begin);
    if (const TimeRange known = window::intersection(ends, current_->ends);
        !window::is_empty(current_->partial_in(known))) {
      disown(*current_, known, next.view, next.restatement.value());
      // No reading of those windows may miss it.
      prepared_ = {};
      co_await commit();
    }
    found.merge(co_await offload(runtime_, Priority::kRevision,
                                 [sent = current_->rows, ends] { return sent->windows_in(ends); }));
  }
  co_return found;
}

void TopicSink::forget() {
  recent_ = make_known({.begin = last_end_ + 1us});
  older_ = prepared_ = {};
}

// A reading may get a row, and then miss its tombstone, if compaction removes both meanwhile. Kafka rules
// that out for one that is quick enough. Any other counts only once the next finds that no message has gone.
Task<TopicSink::Known> TopicSink::read_back(TimeRange ends, std::set<Timestamp>* found) {
  const std::unique_ptr<TopicReader> reader = co_await topic_->open_reader();
  Offsets partitions = co_await topic_->offsets();
  partitions.resize(std::min(partitions.size(), mark_.partitions.size()));
  const TopicMark mark = mark_;
  if (runtime_.now() - read_back_at_ > kIndexKeptFor) index_.clear();
  for (std::optional<uint64_t> last_digest;;) {
    const Instant began_at = runtime_.now();
    Reading reading = co_await read_once(*reader, partitions, mark, ends, found);
    const bool may_miss_tombstones = !mark.is_log && runtime_.now() - began_at >= tombstones_kept_for_;
    if (may_miss_tombstones && std::exchange(last_digest, reading.digest) != reading.digest) continue;
    read_back_at_ = runtime_.now();
    has_unchecked_reading_ = true;
    if (reading.known.ends == ends) index_.clear();  // No reading need follow.
    co_return std::move(reading.known);
  }
}

Task<TopicSink::Reading> TopicSink::read_once(TopicReader& reader, const Offsets& partitions,
                                              const TopicMark& mark, TimeRange ends,
                                              std::set<Timestamp>* found) {
  Reading reading{make_known(ends)};
  Known& known = reading.known;
  known.lost_through = mark.lost_through;
  const std::shared_ptr<SentRows> sent = known.rows;
  const std::vector<TopicMark::Partition>& marks = mark.partitions;
  for (int32_t partition = 0; partition < std::ssize(partitions); ++partition) {
    TopicReader::Offsets left = partitions[partition];
    // If it has been cut, the first message that is left shows which windows those before it can be of.
    std::optional<Timestamp> lost_through;
    if (left.first <= marks[partition].begin) lost_through = kBeginningOfTime;
    for (left.first = co_await find_start(reader, partition, left, ends.begin); left.first < left.end;) {
      if (lost_through) left.first = index_.next_wanted(partition, left.first, sent->known());
      if (left.first >= left.end) break;
      TopicReader::Fetched fetched = co_await reader.read(partition, left);
      observer_.note_answer(0);
      runtime_.metrics()["publication_read_back_messages_total"] += std::ssize(fetched.messages);
      const TopicReader::Offsets stretch{std::exchange(left.first, fetched.next), fetched.next};
      for (size_t i = 0; i < fetched.messages.size() && !lost_through; ++i) {
        if (const auto origin = Origin::parse(fetched.messages[i].origin, origin_id()))
          lost_through = origin->last_end;
      }
      const auto [seen, cleared, digest] = co_await offload(
          runtime_, Priority::kRevision,
          [sent, id = origin_id(), is_log = mark_.is_log, messages = std::move(fetched.messages)] mutable {
            return recall(*sent, std::move(messages), id, is_log);
          });
      reading.digest += digest;
      has_met_own_message_ |= !seen.empty() || !cleared.empty();
      known.cleared.merge(cleared);
      if (cleared.empty()) index_.note(partition, stretch, seen);
      if (found != nullptr) found->insert(seen.lower_bound(ends.begin), seen.lower_bound(ends.end));
    }
    const Timestamp last_end =
        options_.may_be_behind ? kEndOfTime : marks[partition].last_end_before(partitions[partition].first);
    known.lost_through = std::max(known.lost_through, std::min(lost_through.value_or(last_end), last_end));
  }
  co_await offload(runtime_, Priority::kRevision, [sent] { sent->end_recall(); });
  known.ends = sent->known();
  co_return reading;
}

// An offset before which the partition has no message of a window from `end` on. It looks ever further back.
Task<int64_t> TopicSink::find_start(TopicReader& reader, int32_t partition, TopicReader::Offsets offsets,
                                    Timestamp end) {
  const int64_t first_step = std::clamp<int64_t>(room_.bytes / 256, 1, 1024);
  for (int64_t back = first_step; offsets.end - back > offsets.first; back *= 2) {
    const TopicReader::Fetched fetched =
        co_await reader.read(partition, {offsets.end - back, offsets.end - back + first_step});
    const auto is_before = [&](const TopicReader::Stored& stored) {
      const std::optional<Origin> origin = Origin::parse(stored.origin, origin_id());
      return origin && origin->last_end < end;
    };
    if (std::ranges::none_of(fetched.messages, is_before)) continue;
    has_met_own_message_ = true;
    co_return offsets.end - back;
  }
  co_return offsets.first;
}

}  // namespace millrace::publication
