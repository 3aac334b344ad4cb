// One node's replica of a table clock.
#pragma once

#include "consensus/small_group.h"
#include "lsm/disk/trash_batch.h"
#include "partition/clock/timekeeper.h"

namespace millrace::partition {

class ClockPoll;
class GroupCommit;

// Its requests throw Error if they are refused. It must outlive them, but destroy() ends them soon.
class ClockReplica : private consensus::SmallMachine {
 public:
  ClockReplica(consensus::Host& groups, Router& router, GroupCommit& group_commit, ClockPoll& poll,
               TablePtr table);

  void follow_table(TablePtr table);
  void follow_views(ViewDemands views) { views_ = std::move(views); }
  void set_may_rest(bool may_rest) { group_->group().set_may_rest(may_rest); }
  // Stops the replica, and deletes its log and file.
  void destroy(lsm::TrashBatch& trash);

  Task<ReportFeed::Reply> serve(ReportFeed request);
  Task<FollowClock::Reply> serve(FollowClock request);
  Task<RecordLogs::Reply> serve(RecordLogs request);
  Task<ClockCommand::Reply> serve(ClockCommand request);

 private:
  // What exists while this replica leads.
  struct Term {
    NodeReports node_reports;
    Timekeeper timekeeper;
    Instant began_at;
    // Rounds of advancing and committing that have begun, that have ended, and that somebody waits for.
    uint64_t rounds_begun = 0;
    uint64_t rounds_ended = 0;
    uint64_t rounds_wanted = 0;
    bool has_news = true;
    // The newest catalog that anybody has told of, and the table's options in it.
    uint64_t heard_version = 0;
    std::optional<TableOptions> heard_options;
    bool has_heard_a_voter = false;  // Other than this node.
    Instant needed_at = began_at;    // By a caller, or by a node that may not rest.
    // While the clock rests it has no rounds, and this is its answer.
    std::optional<ClockReading> resting_reading;
    bool is_asking = false;       // See ask_after_writes().
    uint64_t urgent_version = 0;  // The last that followers must hear of at once.

    void hear_options(const ViewDemands& views);
  };

  Bytes apply(consensus::LogIndex index, Bytes command) override;
  Bytes save() const override { return to_stored(committed_); }
  void load(Bytes saved) override { committed_ = ClockRecord::from_saved(std::move(saved)); }
  void on_leading(bool leading) override;

  Task<> keep_time();
  Task<> rest(Term& term);
  Task<> ask_after_writes(Term& term);
  bool must_log_writes(const FeedReport& report) const;
  Task<bool> report_loss();
  // Each gives nothing, or false, if `term` ends first.
  Task<std::optional<Moment>> await_moment(std::shared_ptr<Term> term);
  Task<bool> commit_soon(std::shared_ptr<Term> term);

  // Ends a rest, and puts off the next. Returns the term, or null.
  std::shared_ptr<Term> wake();
  void wake_followers();
  bool may_rest(const Moment& moment) const;
  void poll_clocks();
  size_t clocks_expected() const;
  bool knows_options() const;
  TableOptions options() const;
  std::optional<Moment> moment() const;
  ClockReading reading(const Moment& moment) const;
  template <class Reply>
  Reply redirect() const {
    return {std::nullopt, group_ ? group_->group().leader().value_or("") : ""};
  }

  consensus::Host& groups_;
  Router& router_;
  GroupCommit& group_commit_;
  ClockPoll& poll_;
  Runtime& runtime_;
  TablePtr table_;
  size_t table_nodes_ = 0;
  ViewDemands views_;
  ClockRecord committed_;
  std::shared_ptr<Term> term_;
  Signal news_;      // Wakes keep_time().
  Signal progress_;  // Wakes requests that wait for a round, for the cluster's time, or for the term's end.
  Signal changed_;   // Wakes followers.
  std::optional<consensus::SmallGroup> group_;
  TaskScope tasks_;
};

}  // namespace millrace::partition
