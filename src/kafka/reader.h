// Moves one share of a subscription's Kafka partitions into its table.
#pragma once

#include <set>

#include "catalog/service.h"
#include "feed/client.h"
#include "kafka/consumer.h"
#include "kafka/protocol.h"
#include "kafka/rule.h"
#include "kafka/trail.h"

namespace millrace::kafka {

// What a node's readers share.
struct Surroundings {
  catalog::Service& catalog;
  feed::Client& feeds;
  std::shared_ptr<Handles> handles;
  std::shared_ptr<query::QueryPool> query_pool;
  format::MakeSpoolFile make_spool_file;
};

// It runs from its construction, and starts again from the committed offsets after any error. Two readers of
// one share do no harm: each sends an unbroken run that begins within what is saved already.
class Reader {
 public:
  // `connection` is called for each try, and its Error is reported as any other.
  Reader(const Surroundings& surroundings, const catalog::SourceDef& source, Settings settings, Rule rule,
         std::function<Properties()> connection, uint32_t number);

  const ReaderStatus& status() const { return status_; }

  // It saves nothing more than it has begun to, and commits that, since a successor with other options would
  // make other records of the same messages.
  void finish();
  bool has_finished() const { return finishing_.size() == 0 || runtime_.now() >= gives_up_at_; }

 private:
  static constexpr Duration kWatchPeriod = 1s;
  static constexpr Duration kRetryDelay = 1s;
  // Not a failure: the reader only has to start again.
  static constexpr std::string_view kStartAgain = "57P01";

  // Whatever was produced before the furthest feed had this progress lies before this offset.
  struct Goal {
    int64_t end = 0;
    std::optional<Timestamp> furthest;
  };

  struct Position {
    Trail trail;
    std::optional<int64_t> acknowledged;  // Every message before this offset has its outcome.
    Instant last_message_at;
    std::string trouble;                   // Why it last stopped, until it gets further.
    std::optional<Instant> resumes_at;     // While it is stopped.
    bool is_behind = false;                // When Kafka was last asked.
    int64_t end = 0;                       // Likewise, or 0 if it did not answer.
    std::optional<Instant> wanting_since;  // Since when Kafka has had more, and none has come.
    Instant next_beacon_at;
    Instant fetched_at;
    std::shared_ptr<Run> run;              // While records wait in it.
    std::optional<Goal> goal;              // Kept until it has been reached.
    std::optional<int64_t> lost_landmark;  // The offset of one that Kafka is known to have deleted.
  };

  struct Parcel {
    TopicPartition partition;
    std::vector<Decoded> decoded;  // By each rule, of which the last is the present one.
    std::shared_ptr<Run> run;
    std::optional<int64_t> first_offset;  // Of the messages for that rule, if it makes records of any.
    int64_t next_offset;
  };

  struct Load {
    partition::TablePtr table;  // The definition that the records follow.
    feed::Terms terms;
    std::vector<Parcel> parcels;
    Bookmarks confirmed;  // To be committed once this load and those before it are saved.
  };

  using FeedStates = std::map<std::string, std::string>;

  Task<> run();
  Task<> commit_and_stop();
  void note_commits();
  Task<> connect_and_read();
  Task<std::shared_ptr<Consumer>> open_consumer(Purpose purpose);
  Task<> discover();
  Task<> rewind(std::vector<TopicPartition> partitions, Bookmarks& starts);
  Task<std::vector<TopicPartition>> list_partitions();
  Task<Offsets> readable_ends(std::vector<TopicPartition> partitions);
  Task<> skip_history(std::string topic, std::vector<TopicPartition> partitions);
  Task<> open_feeds(std::vector<TopicPartition> partitions, FeedStates states, Bookmarks starts,
                    Offsets ends);
  Task<> note_gaps_of_added(std::vector<TopicPartition> found, FeedStates states, Bookmarks starts);
  Task<> hold_watermark(std::vector<TopicPartition> partitions);
  Task<> close_lost_feeds(std::vector<TopicPartition> found, FeedStates states);

  Task<> keep_reading();
  Task<> fetch(Load& load);
  Task<Polled> poll(Load& load);
  Task<Schemas> find_schemas(std::shared_ptr<const Polled> polled, Formats formats);
  Task<> start_fetching();
  Task<bool> is_in_range(TopicPartition partition, int64_t offset);
  Task<> note_polled(TopicPartition partition, const Messages& messages);
  Task<> deliver(Load load);
  Task<> deliver(const Load& load, Parcel parcel);
  Task<> write(const Load& load, TopicPartition partition, Decoded decoded);
  Task<> note_reading(const Load& load);
  void note_outcomes(const feed::Tally& tally);

  // These are in reader_rules.cpp.
  Task<> decode_into(Load& load, std::shared_ptr<const Polled> polled);
  Task<std::shared_ptr<const BoundRule>> bound(Rule rule);
  Task<std::shared_ptr<const BoundRule>> bound_if_it_fits(Rule rule);
  Polled runs_to_take();
  std::vector<catalog::SourceDef::Pass> passes_of(const TopicPartition& partition) const;
  Task<std::vector<catalog::SourceDef::Pass>> earlier_passes(TopicPartition partition,
                                                             const MessageList& messages);
  Task<> end_passes(std::vector<TopicPartition> partitions, Bookmarks starts);
  void begin_pass(const TopicPartition& partition, int64_t offset, catalog::NoteReading& note) const;

  // These are in reader_checks.cpp.
  Task<std::map<TopicPartition, Digest>> read_again(Stretches stretches, Duration patience);
  Task<> find_landmarks();
  Task<Landmarks> place_beacons(std::vector<TopicPartition> partitions, int64_t backlog_min);
  Task<std::set<TopicPartition>> beacons_seen(std::vector<TopicPartition> partitions, Duration patience);
  Task<Bookmarks> check_trails();
  Task<Offsets> expired_among(std::vector<TopicPartition> changed);
  Task<std::set<TopicPartition>> unproven_among(Offsets expired, Duration patience);
  Task<> note_lost_landmarks(Offsets expired);
  Task<> check_for_stalls();
  void note_stall();

  Task<> keep_watching();
  Task<> watch();
  Task<> report(TopicPartition partition, feed::Progress progress);
  void note_health(std::string error);
  Task<> note_loss(std::string loss);
  Task<> note_bookmarks();

  std::shared_ptr<const catalog::SourceDef> source() const;
  std::set<TopicPartition> with_offsets(const std::vector<TopicPartition>& partitions) const;
  bool is_mine(const TopicPartition& partition) const;
  std::string feed_of(const TopicPartition& partition) const;

  catalog::Service& catalog_;
  feed::Client& feeds_;
  std::shared_ptr<Handles> handles_;
  std::shared_ptr<query::QueryPool> query_pool_;
  format::MakeSpoolFile make_spool_file_;
  partition::Router& router_;
  Runtime& runtime_;
  uint32_t source_;
  std::string subscription_;
  partition::TableId table_;
  Settings settings_;
  Rule rule_;
  uint32_t rule_number_ = number_of(rule_);
  std::function<Properties()> connection_;
  uint32_t number_;
  size_t queue_bytes_;  // Its share of the node's memory, for what librdkafka has fetched ahead.

  Properties properties_;
  std::shared_ptr<Registry> registry_;
  std::map<uint32_t, std::shared_ptr<const BoundRule>> bound_;  // By their numbers.
  partition::TablePtr bound_for_;
  // Set once a broker has seemed to need longer than a fetch's usual wait, as for remote storage.
  std::optional<Instant> stalled_at_;
  bool scout_waits_long_ = false;
  // Of about its latest thousand records.
  double recent_records_ = 0;
  double recently_set_aside_ = 0;

  std::shared_ptr<Consumer> consumer_;
  std::shared_ptr<Consumer> scout_;  // Reads again what the other has read.
  std::shared_ptr<Consumer>
      gauge_;  // Asks what logs there are, and where they end. The others are opened once it has an answer.
  Instant sweep_at_;                     // When it next looks in the partitions that have not moved.
  std::set<TopicPartition> replaced_;    // To be read from the beginning, whatever is committed.
  std::set<TopicPartition> discovered_;  // Of all readers.
  std::set<TopicPartition> unmarked_;    // Their offsets were set without a landmark.
  std::set<TopicPartition> committed_;   // By this reader, whether or not the catalog knows.
  int64_t slowness_ = 1;
  std::string missing_topic_;
  std::string awaited_;  // Why what has been fetched cannot be read yet.
  std::map<TopicPartition, Position> positions_;
  ReaderStatus status_;
  Bookmarks uncommitted_;  // Of what is saved, until Kafka has confirmed them.
  bool is_delivering_ = false;
  Instant gives_up_at_;  // On finishing.
  TaskScope tasks_;
  TaskScope finishing_;
};

}  // namespace millrace::kafka
