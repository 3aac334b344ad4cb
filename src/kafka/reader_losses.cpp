// How a reader tells of messages that Kafka has deleted unread. The subscription keeps the loss, and the
// windows that may lack records name the feed in missing_feeds. Both are done before the feed's progress or
// its offset passes the loss.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "kafka/blocking.h"
#include "kafka/reader.h"
#include "partition/clock/client.h"

namespace millrace::kafka {

// Returns once it is stored, so that no offset passes a loss that could be forgotten.
Task<> Reader::note_loss(std::string loss) {
  spdlog::error("subscription {}: Kafka may have deleted messages before they were read: {}", subscription_,
                loss);
  or_throw(co_await catalog_.change(catalog::NoteReading{.source = source_, .losses = {{number_, loss}}}));
  ++runtime_.metrics()["kafka_losses_total"];
}

Task<> Reader::note_out_of_range(TopicPartition partition) {
  co_await note_loss(
      fmt::format("the offset of {} is out of range, and it is read from its beginning", feed_of(partition)));
  Offsets firsts = co_await blocking(
      runtime_, [consumer = consumer_, partition] { return consumer->first_offsets({partition}); });
  Position& position = positions_.at(partition);
  position.has_gap = firsts[partition] > position.trail.next_offset();
  if (!position.has_gap) {
    unnamed_losses_.insert(partition);
    co_await name_losses();
  }
  forget_reach(partition);
  position.trail = Trail(std::nullopt);
  position.is_known_log = position.is_end_fresh = false;
  position.resumes_at = runtime_.now();
}

// These have lost messages at an unknown place, so all that is known is that they were produced before now.
Task<> Reader::name_losses() {
  while (!unnamed_losses_.empty()) {
    const TopicPartition partition = *unnamed_losses_.begin();
    co_await name_as_missing(partition, runtime_.wall_time());
    unnamed_losses_.erase(partition);
  }
}

// The lost messages came just before the parcel's, so they were at most the table's lateness ahead of its
// first records. Several are looked at, since one may be a straggler.
Task<> Reader::name_gap(const Load& load, const Parcel& parcel) {
  constexpr size_t kRecords = 10;
  std::optional<int64_t> reached;
  for (const Decoded& decoded : parcel.decoded) {
    if (!decoded.has_records()) continue;
    const Batch records =
        decoded.earlier.empty() ? decoded.records : from_bytes<Batch>(decoded.earlier[0].records);
    const auto times = records.columns[load.table->event_time].as<int64_t>();
    for (size_t row = 0; row < std::min<size_t>(records.rows, kRecords); ++row)
      reached = std::max<std::optional<int64_t>>(reached, times[row]);
  }
  const int64_t now = micros(runtime_.wall_time());
  return name_as_missing(parcel.partition, timestamp(std::min(reached.value_or(now), now) + 1));
}

// From the feed's progress on, since the windows before that have all its records or are final already.
Task<> Reader::name_as_missing(TopicPartition partition, Timestamp through) {
  const partition::KnownFeeds known = co_await partition::known_feeds(router_, table_);
  const auto feed = std::ranges::find(known.feeds, feed_of(partition), &partition::FeedStatus::feed);
  if (feed == known.feeds.end()) co_return;  // A dimension has no feeds.
  const partition::Absence absence{feed->feed,
                                   std::max(feed->progress, known.watermark).value_or(kBeginningOfTime),
                                   through + router_.table(table_)->options.lateness};
  if (absence.after < absence.through) co_await partition::restore_absences(router_, table_, {absence});
}

}  // namespace millrace::kafka
