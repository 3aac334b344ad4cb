// Writes windows to a Kafka topic, a message for each row, and each row once.
#pragma once

#include "publication/options.h"
#include "publication/sent_rows.h"
#include "publication/sink.h"
#include "publication/topic_index.h"
#include "publication/topic_mark.h"
#include "window/definition/end_set.h"

namespace millrace::publication {

// The topic itself is the record of what has been sent. Each change of a window is compared with it, from
// memory or by reading it back. So a sender may start from a cursor that is behind the topic.
// If a window comes whole and Kafka has deleted some of its messages, nobody knows which keys have left. A
// log then says to clear the window, and any other publication stops, unless no row can have left.
class TopicSink final : public Sink {
 public:
  struct Options {
    std::string id;  // Of the publication, unique among all clusters.
    std::string topic;
    Mode mode;
    bool has_sent;       // Whether any sender may have written to the topic.
    bool may_be_behind;  // Whether a loss may have taken the position back.
    Room room;
    Timestamp closed_through = kBeginningOfTime;  // No earlier sender has had a later window.
  };

  // The publication's position.
  struct Progress {
    TopicMark& mark;
    // Whether a message has surely been committed to the mark's topic, which compaction cannot remove.
    bool& has_message;
    std::function<Timestamp()> through;  // Of the cursor that would be saved now.
    std::function<Task<>()> save;
    // Whether these windows still have a row for each key that was sent. If a change that it has yet to hear
    // of proves that wrong, the cursor does not pass that change.
    std::function<bool(TimeRange ends)> vouch_for;
  };

  TopicSink(Runtime& runtime, std::unique_ptr<Topic> topic, Options options, Progress progress,
            Observer& observer);

  Task<std::set<Timestamp>> open(Timestamp through) override;
  void start_over(Timestamp first_end, const ViewFormat& format, uint32_t restated) override;
  Task<> prepare(Timestamp end) override;
  Task<> add(WindowPart part) override;
  Task<> commit() override;
  Task<std::set<Timestamp>> clear(TimeRange ends, const window::Event& next) override;
  void forget() override;

 private:
  using Offsets = std::vector<TopicReader::Offsets>;

  struct Known {
    // The first stretch of `some` whose windows may have rows that are not known.
    TimeRange partial_in(TimeRange some) const;
    bool is_partial(Timestamp end) const { return end <= lost_through && !cleared.contains(end); }

    std::shared_ptr<SentRows> rows;
    TimeRange ends{kEndOfTime, kEndOfTime};     // Theirs, for the event loop to read.
    Timestamp lost_through = kBeginningOfTime;  // Kafka may have deleted messages of those that end by this.
    window::EndSet cleared;  // Of these, it has all since they were cleared or vouched for.
  };

  struct Reading {
    Known known;
    uint64_t digest = 0;  // Of the keys of the messages that `known` was given.
  };

  bool needs_compaction() const { return !mark_.is_log && options_.mode != Mode::kUnstated; }
  std::string origin_id() const { return mark_.is_log ? options_.id + "-log" : options_.id; }
  Task<> choose_mode(const Offsets& offsets, Timestamp through);
  // Throws unless the topic is still the one that has what was sent, with `written` more messages.
  Task<> check_topic(const Offsets& offsets, uint64_t written);
  Known make_known(TimeRange ends) const;
  // Points `current_` at what the topic has of that window.
  Task<> begin_window(Timestamp end);
  Task<> begin_replacement(Timestamp end);
  Task<> end_replacement(const window::Event& event);
  Task<> send(const window::Event& event, Messages messages);
  void queue(MessageRun run);
  void disown(Known& known, TimeRange ends, const window::ViewPtr& view, uint32_t restatement);
  Task<> flush();
  // The result knows at least the first of `ends`. If given, `found` gets all of them that have messages.
  Task<Known> read_back(TimeRange ends, std::set<Timestamp>* found = nullptr);
  Task<Reading> read_once(TopicReader& reader, const Offsets& partitions, const TopicMark& mark,
                          TimeRange ends, std::set<Timestamp>* found);
  void move_mark(bool is_log, const Offsets& offsets);
  Task<int64_t> find_start(TopicReader& reader, int32_t partition, TopicReader::Offsets offsets,
                           Timestamp end);

  Runtime& runtime_;
  std::unique_ptr<Topic> topic_;
  Options options_;
  Progress progress_;
  TopicMark& mark_ = progress_.mark;
  Observer& observer_;
  const Room& room_ = options_.room;
  size_t batch_bytes_;
  Known recent_;    // The latest windows, and those to come.
  Known older_;     // Some before those.
  Known prepared_;  // To replace `older_`. It has no rows while it is being read.
  Known* current_ = nullptr;
  TopicIndex index_;
  Instant read_back_at_;                      // When the last reading ended.
  std::shared_ptr<Replacement> replacement_;  // While a window comes whole.
  Timestamp last_end_;                        // The topic has no message of a later window.
  std::optional<Instant> policy_checked_at_;
  Duration tombstones_kept_for_{};      // As of then.
  bool has_unchecked_reading_ = false;  // It may have been of a topic that was made anew.
  bool has_met_own_message_ = false;
  std::vector<MessageRun> unwritten_;
  size_t unwritten_bytes_ = 0;
  uint64_t uncommitted_ = 0;
  bool ends_with_tombstone_ = false;  // Of those.
  std::set<Timestamp> uncommitted_ends_;
  Signal committed_;
  MemoryCharge charge_;
};

}  // namespace millrace::publication
