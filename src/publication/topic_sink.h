// Writes windows to a Kafka topic, a message for each row, and each row once.
#pragma once

#include "publication/sent_rows.h"
#include "publication/sink.h"
#include "publication/topic_index.h"

namespace millrace::publication {

// The topic itself is the record of what has been sent. Each change of a window is compared with it, from
// memory or by reading it back. So a sender may start from a cursor that is behind the topic.
class TopicSink final : public Sink {
 public:
  struct Options {
    std::string id;  // Of the publication, unique among all clusters.
    bool has_sent;   // Whether any sender may have written to the topic.
    Room room;
  };

  TopicSink(Runtime& runtime, std::unique_ptr<Topic> topic, Options options, Observer& observer);

  Task<std::set<Timestamp>> open(Timestamp through) override;
  void start_over(Timestamp first_end, const ViewFormat& format, uint32_t restated) override;
  Task<> prepare(Timestamp end) override;
  Task<> add(WindowPart part) override;
  Task<> commit() override;
  Task<std::set<Timestamp>> clear(TimeRange ends, const window::Event& next) override;
  void forget() override;

 private:
  struct Known {
    std::shared_ptr<SentRows> rows;
    TimeRange ends{kEndOfTime, kEndOfTime};  // Theirs, for the event loop to read.
    // Kafka may have deleted messages of those that end by this, when its partitions began at these offsets.
    Timestamp lost_through = kBeginningOfTime;
    std::vector<int64_t> first_offsets;
  };

  Known make_known(TimeRange ends, bool may_lack_some = false) const;
  // Points `current_` at what the topic has of that window.
  Task<> begin_window(Timestamp end);
  Task<> begin_replacement(Timestamp end);
  Task<> end_replacement(const window::Event& event);
  Task<> send(const window::Event& event, Messages messages);
  void disown(const Known& known, TimeRange ends, const ViewFormat& format, uint32_t restatement);
  Task<> flush();
  // The result knows at least the first of `ends`. If given, `found` gets all of them that have messages.
  Task<Known> read_back(TimeRange ends, std::set<Timestamp>* found = nullptr);
  Task<int64_t> find_start(TopicReader& reader, int32_t partition, TopicReader::Offsets offsets,
                           Timestamp end);

  Runtime& runtime_;
  std::unique_ptr<Topic> topic_;
  std::string id_;
  bool has_sent_;
  Observer& observer_;
  Room room_;
  size_t batch_bytes_;
  Known recent_;    // The latest windows, and those to come.
  Known older_;     // Some before those.
  Known prepared_;  // To replace `older_`. It has no rows while it is being read.
  Known* current_ = nullptr;
  TopicIndex index_;
  Instant read_back_at_;                      // When the last reading ended.
  std::shared_ptr<Replacement> replacement_;  // While a window comes whole.
  Timestamp last_end_;                        // The topic has no message of a later window.
  std::vector<MessageRun> unwritten_;
  size_t unwritten_bytes_ = 0;
  uint64_t uncommitted_ = 0;
  std::set<Timestamp> uncommitted_ends_;
  Signal committed_;
  MemoryCharge charge_;
};

}  // namespace millrace::publication
