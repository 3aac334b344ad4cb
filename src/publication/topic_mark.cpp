#include "publication/topic_mark.h"

#include <algorithm>
#include <utility>

namespace millrace::publication {

TopicMark TopicMark::of_unused(std::string topic, bool is_log, Offsets now) {
  TopicMark mark{std::move(topic), is_log};
  for (const TopicReader::Offsets& offsets : is_log ? now.first(1) : now)
    mark.partitions.push_back({.begin = offsets.end, .end = offsets.end, .in_doubt_from = offsets.end});
  return mark;
}

TopicMark TopicMark::of_used(std::string topic, bool is_log, Offsets now, Timestamp last_end) {
  TopicMark mark = of_unused(std::move(topic), is_log, now);
  mark.last_end = last_end;
  for (size_t i = 0; i < mark.partitions.size(); ++i)
    mark.partitions[i] = {.end = now[i].end, .in_doubt_from = now[i].first, .last_end = last_end};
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

void TopicMark::note_written(Offsets now, Timestamp written_through, Timestamp through) {
  for (size_t i = 0; i < std::min(partitions.size(), now.size()); ++i) {
    Partition& partition = partitions[i];
    const int64_t first_written = partition.end + (partition.awaits_marker ? 1 : 0);
    if (partition.last_end <= through) partition.in_doubt_from = first_written;
    if (now[i].end <= first_written) continue;
    partition.end = now[i].end;
    partition.awaits_marker = true;
    partition.last_end = written_through;
  }
  last_end = written_through;
}

}  // namespace millrace::publication
