// What a publication knows of its Kafka topic. The topic is the only record of which rows were sent, and this
// shows whether it still is a whole one. See journal/publication-modes.md.
#pragma once

#include <span>

#include "base/time.h"
#include "publication/destination.h"

namespace millrace::publication {

// It is saved before each commit, so no committed message lies beyond it.
struct TopicMark {
  using Offsets = std::span<const TopicReader::Offsets>;

  // The messages before `offset` are of windows that end by `last_end`.
  struct Landmark {
    int64_t offset = 0;
    Timestamp last_end;

    bool operator==(const Landmark&) const = default;
  };

  struct Partition {
    // No message before this offset is of a later window.
    Timestamp last_end_before(int64_t offset) const;

    int64_t begin = 0;  // No message of the publication lies before this.
    int64_t end = 0;
    bool awaits_marker = false;  // The end of the last transaction takes one more offset.
    // The messages of the windows that the saved cursor has not passed lie from here on.
    int64_t in_doubt_from = 0;
    Timestamp last_end = kBeginningOfTime;  // It has had no message of a later window.
    // Oldest first. They lie before its longest pauses, where the next message tells little of a deleted one.
    std::vector<Landmark> landmarks;

    bool operator==(const Partition&) const = default;
  };

  // For a topic that has none of the publication's messages.
  static TopicMark of_unused(std::string topic, bool is_log, Offsets now);
  // For one that may have any, of the windows that end by `last_end`.
  static TopicMark of_used(std::string topic, bool is_log, Offsets now, Timestamp last_end);
  // For another topic or mode, which has nothing of the windows that have been sent.
  TopicMark moved_to(std::string next_topic, bool next_is_log, Offsets now) const;

  // `written` counts the messages since `end` was noted.
  bool is_made_anew(Offsets now, uint64_t written) const;
  bool is_widened(Offsets now) const { return !is_log && now.size() > partitions.size(); }
  bool is_cut(Offsets now) const;
  // Whether Kafka may have deleted a message of a window that ends after `through`, which is the cursor's.
  bool is_cut_after(Timestamp through, Offsets now) const;

  // No transaction is open.
  void note_ends(Offsets now);
  // Likewise, if a sender that keeps no mark may have written since, of windows that end by
  // `written_through`.
  void note_unmarked(Offsets now, Timestamp written_through, Timestamp through);
  // A transaction is about to commit, whose windows end by `written_through`. `through` is the cursor's.
  void note_written(Offsets now, Timestamp written_through, Timestamp through);

  std::string topic;    // Empty until a sender has reached it.
  bool is_log = false;  // Its mode is append. Only the first partition is used then.
  std::vector<Partition> partitions;
  Timestamp last_end = kBeginningOfTime;  // No later window has been sent.
  // The windows that end by this were sent to an earlier topic, or in another mode.
  Timestamp lost_through = kBeginningOfTime;
  std::string fault;  // What has made the topic unfit for good.

  bool operator==(const TopicMark&) const = default;
};

}  // namespace millrace::publication
