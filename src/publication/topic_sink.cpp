#include "publication/topic_sink.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "format/print.h"
#include "window/definition/end_set.h"

namespace millrace::publication {
namespace {

// The producer takes several times the text of a batch, so that follows the room.
constexpr size_t kBatchBytesMin = size_t{16} << 10;
constexpr size_t kBatchBytesMax = size_t{1} << 20;
constexpr size_t kIndexBytesMin = size_t{64} << 10;
// The index serves only readings that follow each other, since a topic may be made again.
constexpr Duration kIndexKeptFor = 30s;

// What kOriginHeader says. `last_end` never falls along a partition, so it shows how far back to read.
struct Origin {
  // Nothing for another's message.
  static std::optional<Origin> parse(const std::string& text, const std::string& id) {
    const std::vector<absl::string_view> words = absl::StrSplit(text, ' ');
    int64_t end = 0;
    int64_t last_end = 0;
    if (words.size() != 3 || words[0] != id || !absl::SimpleAtoi(words[1], &end) ||
        !absl::SimpleAtoi(words[2], &last_end) || !window::kUsableTime.contains(timestamp(end)))
      return std::nullopt;
    return Origin{timestamp(end), timestamp(last_end)};
  }

  std::string to_string(std::string_view id) const {
    return fmt::format("{} {} {}", id, micros(end), micros(last_end));
  }

  Timestamp end;       // Of the message's window.
  Timestamp last_end;  // No message before it is of a later window.
};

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

TopicSink::TopicSink(Runtime& runtime, std::unique_ptr<Topic> topic, Options options, Observer& observer)
    : runtime_(runtime),
      topic_(std::move(topic)),
      id_(std::move(options.id)),
      has_sent_(options.has_sent),
      observer_(observer),
      room_(std::move(options.room)),
      batch_bytes_(std::clamp(room_.bytes / 2, kBatchBytesMin, kBatchBytesMax)),
      recent_(make_known({})),
      index_(std::max(room_.bytes, kIndexBytesMin), runtime.memory()),
      committed_(runtime),
      charge_(runtime.memory()) {}

TopicSink::Known TopicSink::make_known(TimeRange ends, bool may_lack_some) const {
  return {std::make_shared<SentRows>(ends, may_lack_some, room_, runtime_.memory()), ends};
}

Task<std::set<Timestamp>> TopicSink::open(Timestamp through) {
  co_await topic_->fence();
  last_end_ = through;
  std::set<Timestamp> later;
  if (has_sent_) recent_ = co_await read_back({.begin = through + 1us}, &later);
  if (!later.empty()) last_end_ = *later.rbegin();
  co_return later;
}

void TopicSink::start_over(Timestamp first_end, const ViewFormat& format, uint32_t restated) {
  disown(recent_, {.begin = first_end}, format, restated);
  recent_.lost_through = kBeginningOfTime;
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
    if (event.whole) disown(*current_, {end, end + 1us}, *part.format, event.restatement.value());
    if (event.whole && end <= last_end_) co_await begin_replacement(end);
  }
  last_end_ = std::max(last_end_, end);
  for (size_t first = 0; first < part.size();) {
    auto [count, news] = co_await offload(
        runtime_, Priority::kRevision,
        [part, first, end, bytes = batch_bytes_, sent = current_->rows, replacement = replacement_] {
          Messages messages = messages_of(part, first, bytes);
          const size_t count = messages.size();
          // The mergers send what differs from any version that they gave out.
          if (!part.event->whole) sent->drop_repeats(end, messages);
          sent->note(end, messages);
          return std::pair(count,
                           replacement ? replacement->filter(std::move(messages)) : std::move(messages));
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
  MessageRun run{headers_of(event), std::move(messages),
                 "the window that ends at " + format::to_rfc3339(micros(event.window.end))};
  run.headers.emplace_back(kOriginHeader, Origin{event.window.end, last_end_}.to_string(id_));
  if (!event.missing_feeds.empty())
    run.headers.emplace_back("missing_feeds", json_array_of(event.missing_feeds));
  for (const TopicMessage& message : run.messages)
    unwritten_bytes_ += message.key.size() + message.value.size();
  uncommitted_ += run.messages.size();
  unwritten_.push_back(std::move(run));
  if (unwritten_bytes_ >= batch_bytes_) co_await flush();
}

// A row whose message Kafka has deleted can get no tombstone, since nobody knows its key. So consumers are
// told to drop all such rows of these windows. Those that the view still has are sent again.
void TopicSink::disown(const Known& known, TimeRange ends, const ViewFormat& format, uint32_t restatement) {
  if (ends.begin > known.lost_through) return;
  MessageRun& run = unwritten_.emplace_back(
      headers_of({.view = format.view(), .restatement = restatement, .status = window::Status::kRestated}));
  run.headers.emplace_back("clear", fmt::format(R"({{{},"offsets":[{}]}})", ViewFormat::around(ends),
                                                fmt::join(known.first_offsets, ",")));
  run.messages.push_back({format.key_of_no_row(std::max(ends.begin, Timestamp()) + 1us)});
  run.subject = "a tombstone";
  ++uncommitted_;
}

Task<> TopicSink::flush() {
  if (unwritten_.empty()) co_return;
  unwritten_bytes_ = 0;
  co_await topic_->write(std::exchange(unwritten_, {}));
  observer_.note_answer(0);
}

Task<> TopicSink::commit() {
  if (uncommitted_ > 0) {
    co_await flush();
    co_await topic_->commit();
    observer_.note_answer(std::exchange(uncommitted_, 0));
  }
  uncommitted_ends_.clear();
  committed_.notify();
}

Task<std::set<Timestamp>> TopicSink::clear(TimeRange ends, const window::Event& next) {
  std::set<Timestamp> found;
  for (; ends.begin < std::min(ends.end, last_end_ + 1us); ends.begin = current_->ends.end) {
    co_await begin_window(ends.begin);
    if (ends.begin <= current_->lost_through)
      disown(*current_, window::intersection(ends, current_->ends), ViewFormat(next.view),
             next.restatement.value());
    found.merge(co_await offload(runtime_, Priority::kRevision,
                                 [sent = current_->rows, ends] { return sent->windows_in(ends); }));
  }
  co_return found;
}

void TopicSink::forget() {
  recent_ = make_known({.begin = last_end_ + 1us});
  older_ = prepared_ = {};
}

Task<TopicSink::Known> TopicSink::read_back(TimeRange ends, std::set<Timestamp>* found) {
  const std::unique_ptr<TopicReader> reader = co_await topic_->open_reader();
  const std::vector<TopicReader::Offsets> partitions = co_await reader->offsets();
  const bool is_cut =
      std::ranges::any_of(partitions, [](TopicReader::Offsets each) { return each.first > 0; });
  const std::shared_ptr<SentRows> sent = make_known(ends, is_cut).rows;
  Known known{sent};
  if (runtime_.now() - read_back_at_ > kIndexKeptFor) index_.clear();
  for (int32_t partition = 0; partition < std::ssize(partitions); ++partition) {
    TopicReader::Offsets left = partitions[partition];
    known.first_offsets.push_back(left.first);
    std::optional<Timestamp> lost_through;
    if (left.first == 0) lost_through = kBeginningOfTime;
    for (left.first = co_await find_start(*reader, partition, left, ends.begin); left.first < left.end;) {
      if (lost_through) left.first = index_.next_wanted(partition, left.first, sent->known());
      if (left.first >= left.end) break;
      TopicReader::Fetched fetched = co_await reader->read(partition, left);
      observer_.note_answer(0);
      runtime_.metrics()["publication_read_back_messages_total"] += std::ssize(fetched.messages);
      const TopicReader::Offsets stretch{std::exchange(left.first, fetched.next), fetched.next};
      for (size_t i = 0; i < fetched.messages.size() && !lost_through; ++i) {
        if (const auto origin = Origin::parse(fetched.messages[i].origin, id_))
          lost_through = origin->last_end;
      }
      const std::set<Timestamp> seen = co_await offload(
          runtime_, Priority::kRevision, [sent, id = id_, ends, messages = std::move(fetched.messages)] {
            std::set<Timestamp> seen;
            for (const auto& [message, header] : messages) {
              const std::optional<Origin> origin = Origin::parse(header, id);
              if (!origin) continue;
              if (ends.contains(origin->end)) sent->recall(origin->end, message);
              seen.insert(origin->end);
            }
            return seen;
          });
      index_.note(partition, stretch, seen);
      if (found != nullptr) found->insert(seen.lower_bound(ends.begin), seen.lower_bound(ends.end));
    }
    known.lost_through = std::max(known.lost_through, lost_through.value_or(kEndOfTime));
  }
  co_await offload(runtime_, Priority::kRevision, [sent] { sent->end_recall(); });
  known.ends = sent->known();
  read_back_at_ = runtime_.now();
  if (known.ends == ends) index_.clear();  // No reading need follow.
  co_return known;
}

// An offset before which the partition has no message of a window from `end` on. It looks ever further back.
Task<int64_t> TopicSink::find_start(TopicReader& reader, int32_t partition, TopicReader::Offsets offsets,
                                    Timestamp end) {
  const int64_t first_step = std::clamp<int64_t>(room_.bytes / 256, 1, 1024);
  for (int64_t back = first_step; offsets.end - back > offsets.first; back *= 2) {
    const TopicReader::Fetched fetched =
        co_await reader.read(partition, {offsets.end - back, offsets.end - back + first_step});
    const auto is_before = [&](const TopicReader::Stored& stored) {
      const std::optional<Origin> origin = Origin::parse(stored.origin, id_);
      return origin && origin->last_end < end;
    };
    if (std::ranges::any_of(fetched.messages, is_before)) co_return offsets.end - back;
  }
  co_return offsets.first;
}

}  // namespace millrace::publication
