// Writes windows to a Kafka topic, a message for each row, and each row once.
#pragma once

#include "publication/sent_rows.h"
#include "publication/sink.h"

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
  Task<> add(WindowPart part) override;
  Task<> commit() override;

 private:
  Task<> begin_replacement(Timestamp end);
  Task<> end_replacement(const window::Event& event);
  Task<> send(const window::Event& event, Messages messages);
  Task<> flush();
  // Has `sent_` know the window at `end`. If given, `found` gets the windows from there on that have
  // messages.
  Task<> read_back(Timestamp end, std::set<Timestamp>* found = nullptr);
  Task<int64_t> find_start(TopicReader& reader, int32_t partition, TopicReader::Offsets offsets,
                           Timestamp end);

  Runtime& runtime_;
  std::unique_ptr<Topic> topic_;
  std::string id_;
  bool has_sent_;
  Observer& observer_;
  // Workers use these two, one at a time.
  std::shared_ptr<SentRows> sent_;
  std::shared_ptr<Replacement> replacement_;  // While a window comes whole.
  Timestamp last_end_;                        // The topic has no message of a later window.
  std::vector<MessageRun> unwritten_;
  size_t unwritten_bytes_ = 0;
  uint64_t uncommitted_ = 0;
  MemoryCharge charge_;
};

}  // namespace millrace::publication
