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
  size_t queue_bytes = 0;  // What each may have fetched ahead. It falls as they become more.
};

// It runs from its construction, and starts again from the committed offsets after any error. Two readers of
// one share do no harm: each sends an unbroken run that begins within what is saved already.
class Reader {
 public:
  // `connection` is called for each try, and its Error is reported as any other.
  // `is_first` says that no earlier reader has written records which no pass has.
  // `confirm_place` fails if a reader of this number may have started elsewhere before the call.
  Reader(const Surroundings& surroundings, const catalog::SourceDef& source, Settings settings, Rule rule,
         std::function<Properties()> connection, uint32_t number, bool is_first,
         std::function<Task<Result<>>()> confirm_place);

  const ReaderStatus& status() const { return status_; }

  // It saves nothing more than it has begun to, closes the passes that are saved whole, and commits. The
  // reader of a disabled subscription does that by itself, as soon as all are.
  void finish();
  bool is_finishing() const { return gives_up_at_.has_value(); }
  bool has_finished() const {
    return gives_up_at_ && (finishing_.size() == 0 || runtime_.now() >= gives_up_at_);
  }

 private:
  static constexpr Duration kWatchPeriod = 1s;
  static constexpr Duration kRetryDelay = 1s;
  // For a second reading. It is doubled whenever it runs out, or a slow link would never be read.
  static constexpr Duration kPatienceMin = 3s;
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
    bool gives_progress = true;            // Whether its latest rows did.
    std::string trouble;                   // Why it last stopped, until it gets further.
    std::optional<Instant> resumes_at;     // While it is stopped.
    bool is_behind = false;                // When Kafka was last asked.
    int64_t end = 0;                       // Likewise, or 0 if it did not answer.
    bool is_end_fresh = false;             // Kafka has answered since the last poll.
    std::optional<Instant> wanting_since;  // Since when Kafka has had more, and none has come.
    Instant next_beacon_at;
    std::optional<Passes> passes;          // As the catalog has them, once it has been taken over.
    bool is_known_log = false;             // Whether reading goes on from a committed landmark.
    std::optional<Goal> goal;              // Kept until it has been reached.
    std::optional<int64_t> lost_landmark;  // The offset of one that Kafka is known to have deleted.
    bool has_gap = false;      // Kafka may have deleted unread ones just before those that come next.
    int64_t fetch_offset = 0;  // librdkafka's, when it last seemed to have stalled.
  };

  // How far the present rule has come in a partition. Each end is the offset after the last message.
  struct Reach {
    int64_t first = INT64_MAX;  // Of the messages of which this reader has made records.
    int64_t own_end = 0;        // Likewise.
    int64_t others_end = 0;     // Of those of which earlier readers may have.
    int64_t saved_end = 0;      // Of those that are known to have their outcomes.
    std::optional<Landmark> witness;

    int64_t end() const { return std::max(own_end, others_end); }
  };

  // The first so many of the table's.
  struct Columns {
    size_t count;
    std::optional<uint32_t> open;

    auto operator<=>(const Columns&) const = default;
  };

  struct Parcel {
    TopicPartition partition;
    std::vector<Decoded> decoded;  // By each rule, of which the last is the present one.
    std::optional<Stretch> own;    // Has the messages of which that rule has made records.
    std::optional<Landmark> first_message;
    int64_t next_offset;
    bool follows_gap = false;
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
  Task<> note_out_of_range(TopicPartition partition);
  Task<> deliver(Load load);
  Task<> deliver(const Load& load, Parcel parcel);
  Task<> write(const Load& load, TopicPartition partition, Decoded decoded);
  Task<feed::Tally> send(const Load& load, TopicPartition partition, Decoded decoded, feed::Purpose purpose);
  void note_outcomes(const feed::Tally& tally);

  // These are in reader_rules.cpp.
  Task<> decode_into(Load& load, std::shared_ptr<const Polled> polled);
  Passes earlier_passes(const TopicPartition& partition, const MessageList& messages) const;
  Task<std::shared_ptr<const BoundRule>> bound(Rule rule, Columns columns);
  Task<std::shared_ptr<const BoundRule>> bound_if_it_fits(Rule rule, Columns columns);

  // These are in reader_passes.cpp.
  Passes passes_of(const TopicPartition& partition) const;
  void replace_passes(const TopicPartition& partition, Passes before, Passes after,
                      catalog::NoteReading& note) const;
  Task<> store(catalog::NoteReading note);
  Task<> heed_offsets(Bookmarks starts);
  Task<> take_over();
  Task<> drop_passes_of_other_logs(Offsets ends);
  Task<> settle_passes(Offsets ends);
  void forget_reach(const TopicPartition& partition);
  void open_last(Passes& passes, Reach& reach) const;
  Passes passes_with(const TopicPartition& partition, const std::optional<Stretch>& own);
  bool add_to_note(const Parcel& parcel, catalog::NoteReading& note);
  Task<> note_reading(const Load& load);
  void adopt_passes(const catalog::NoteReading& stored);
  Task<> keep_trying_catalog();
  bool may_close(const Reach& reach) const;
  bool may_close_all(const catalog::SourceDef& source) const;
  Task<> finish_when_saved();
  Task<> close_passes();

  // These are in reader_checks.cpp.
  Task<std::map<TopicPartition, Digest>> read_again(Stretches stretches, Duration patience);
  Task<> find_landmarks();
  Task<Landmarks> find_last_messages(Offsets ends);
  Task<Landmarks> place_beacons(std::vector<TopicPartition> partitions, int64_t backlog_min);
  Task<std::set<TopicPartition>> beacons_seen(std::vector<TopicPartition> partitions, Duration patience);
  Task<Bookmarks> check_trails();
  Task<Offsets> expired_among(std::vector<TopicPartition> changed);
  Task<std::set<TopicPartition>> unproven_among(Offsets expired, Duration patience);
  Task<> note_lost_landmarks(Offsets expired);
  Task<> check_for_stalls();
  void note_stall();
  Error no_answer_from(const TopicPartition& partition, Duration patience);

  Task<> keep_watching();
  Task<> watch();
  Task<> report(TopicPartition partition, feed::Progress progress);
  void note_health(std::string error);
  Task<> note_loss(std::string loss);
  Task<> name_losses();
  Task<> name_gap(const Load& load, const Parcel& parcel);
  Task<> name_as_missing(TopicPartition partition, Timestamp through);
  Task<> note_bookmarks();

  std::shared_ptr<const catalog::SourceDef> source() const;
  std::set<TopicPartition> with_offsets(const std::vector<TopicPartition>& partitions) const;
  bool is_mine(const TopicPartition& partition) const;
  std::string feed_of(const TopicPartition& partition) const;

  catalog::Service& catalog_;
  feed::Client& feeds_;
  std::shared_ptr<Handles> handles_;
  std::shared_ptr<query::QueryPool> query_pool_;
  partition::Router& router_;
  Runtime& runtime_;
  uint32_t source_;
  std::string subscription_;
  partition::TableId table_;
  Settings settings_;
  Rule rule_;
  uint32_t rule_number_ = catalog::number_of(rule_);
  std::function<Properties()> connection_;
  uint32_t number_;
  std::function<Task<Result<>>()> confirm_place_;
  std::optional<uint64_t> reading_;  // The number of the one that it has to finish.
  bool is_first_;
  const size_t& queue_bytes_allowed_;
  size_t queue_bytes_ = 0;  // What that was when it connected.
  MemoryCharge charge_{runtime_.memory()};

  Properties properties_;
  std::shared_ptr<Registry> registry_;
  std::map<std::pair<uint32_t, Columns>, std::shared_ptr<const BoundRule>> bound_;  // By their numbers.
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
  std::map<TopicPartition, Reach> reaches_;  // They outlast a new start.
  bool knows_all_reaches_ = false;           // It has had one for every partition of its share.
  bool lacks_zone_ = false;
  std::set<TopicPartition> unnamed_losses_;    // Their feeds have yet to be named as missing.
  bool lacks_catalog_ = false;                 // From a change that failed, until the catalog answers.
  std::set<TopicPartition> awaiting_catalog_;  // They are not fetched meanwhile.
  // They have set a message aside meanwhile that the catalog should know of. So their offsets are not
  // committed, and this reader or the next reads it again.
  std::set<TopicPartition> with_unnoted_invalid_;
  ReaderStatus status_;
  Bookmarks uncommitted_;  // Of what is saved, until Kafka has confirmed them.
  bool is_delivering_ = false;
  std::optional<Instant> gives_up_at_;  // On finishing.
  TaskScope tasks_;
  TaskScope finishing_;
};

}  // namespace millrace::kafka
