#include "publication/topic_mark.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "window/definition/end_set.h"

namespace millrace::publication {
namespace {

constexpr size_t kLandmarksMax = 8;

// Call it before the partition's `last_end` moves on to `next_end`.
void add_landmark(TopicMark::Partition& partition, TopicReader::Offsets before, Timestamp next_end) {
  std::vector<TopicMark::Landmark>& landmarks = partition.landmarks;
  if (window::kUsableTime.contains(partition.last_end) && partition.last_end < next_end)
    landmarks.push_back({before.end, partition.last_end});
  std::erase_if(landmarks, [&](const TopicMark::Landmark& each) { return each.offset < before.first; });
  if (landmarks.size() <= kLandmarksMax) return;
  const auto pause_after = [&](size_t i) {
    return (i + 1 < landmarks.size() ? landmarks[i + 1].last_end : next_end) - landmarks[i].last_end;
  };
  const size_t least = std::ranges::min(std::views::iota(size_t{0}, landmarks.size()), {}, pause_after);
  landmarks.erase(landmarks.begin() + static_cast<ptrdiff_t>(least));
}

// Returns whether the partition has new messages. The arguments are those of note_written().
bool note_growth(TopicMark::Partition& partition, TopicReader::Offsets now, Timestamp written_through,
                 Timestamp through) {
  const int64_t first_written = partition.end + (partition.awaits_marker ? 1 : 0);
  if (partition.last_end <= through) partition.in_doubt_from = first_written;
  if (now.end <= first_written) return false;
  add_landmark(partition, {now.first, first_written}, written_through);
  partition.last_end = written_through;
  return true;
}

}  // namespace

Timestamp TopicMark::Partition::last_end_before(int64_t offset) const {
  const auto landmark = std::ranges::lower_bound(landmarks, offset, {}, &Landmark::offset);
  return landmark == landmarks.end() ? last_end : landmark->last_end;
}

TopicMark TopicMark::of_unused(std::string topic, bool is_log, Offsets now) {
  TopicMark mark{std::move(topic), is_log};
  for (const TopicReader::Offsets& offsets : is_log ? now.first(1) : now)
    mark.partitions.push_back({.begin = offsets.end, .end = offsets.end, .in_doubt_from = offsets.end});
  return mark;
}

TopicMark TopicMark::of_used(std::string topic, bool is_log, Offsets now, Timestamp last_end) {
  TopicMark mark = of_unused(std::move(topic), is_log, now);
  mark.last_end = last_end;
  for (Partition& partition : mark.partitions) partition = {.end = partition.end, .last_end = last_end};
  return mark;
}

TopicMark TopicMark::moved_to(std::string next_topic, bool next_is_log, Offsets now) const {
  TopicMark mark = of_unused(std::move(next_topic), next_is_log, now);
  mark.last_end = mark.lost_through = last_end;
  return mark;
}

// librdkafka does not tell a topic's id. But neither retention nor compaction ever moves an end back.
bool TopicMark::is_made_anew(Offsets now, uint64_t written) const {
  uint64_t growth = 0;
  for (size_t i = 0; i < std::min(partitions.size(), now.size()); ++i) {
    if (now[i].end < partitions[i].end) return true;
    growth += now[i].end - partitions[i].end;
  }
  return now.size() < partitions.size() || (growth < written && !is_widened(now));
}

// Compaction leaves a partition's first offset as it is.
bool TopicMark::is_cut(Offsets now) const {
  for (size_t i = 0; i < std::min(partitions.size(), now.size()); ++i) {
    if (now[i].first > partitions[i].begin) return true;
  }
  return false;
}

bool TopicMark::is_cut_after(Timestamp through, Offsets now) const {
  for (size_t i = 0; i < std::min(partitions.size(), now.size()); ++i) {
    if (partitions[i].last_end > through && now[i].first > partitions[i].in_doubt_from) return true;
  }
  return false;
}

void TopicMark::note_ends(Offsets now) {
  for (size_t i = 0; i < std::min(partitions.size(), now.size()); ++i) {
    if (std::exchange(partitions[i].end, now[i].end) < now[i].end) partitions[i].awaits_marker = false;
  }
}

void TopicMark::note_unmarked(Offsets now, Timestamp written_through, Timestamp through) {
  written_through = std::max(written_through, last_end);
  for (size_t i = 0; i < std::min(partitions.size(), now.size()); ++i) {
    if (note_growth(partitions[i], now[i], written_through, through)) last_end = written_through;
  }
  note_ends(now);
}

void TopicMark::note_written(Offsets now, Timestamp written_through, Timestamp through) {
  for (size_t i = 0; i < std::min(partitions.size(), now.size()); ++i) {
    if (!note_growth(partitions[i], now[i], written_through, through)) continue;
    partitions[i].end = now[i].end;
    partitions[i].awaits_marker = true;
  }
  last_end = written_through;
}

}  // namespace millrace::publication
