// What a node's subscribers to one view share: its live results, its history, and the rendering of both.
#pragma once

#include "window/merging/shard_combiner.h"
#include "window/subscribe/history.h"
#include "window/subscribe/renderer.h"
#include "window/subscribe/shared_pages.h"
#include "window/subscribe/touched_windows.h"

namespace millrace::window {

class Channel {
 public:
  // The end of the last final that a subscriber has been sent, or kEndOfTime if it has stopped reading.
  using Place = std::function<Timestamp()>;

  // It starts with the newest window that `marks` closes, or at a recent `cursor`.
  Channel(const Context& context, SharedView view, std::shared_ptr<ShardCombiner> combiner,
          const partition::ClockState& marks, const std::optional<Cursor>& cursor);

  // The caller counts as a subscriber for as long as it keeps the result.
  static std::shared_ptr<Channel> join(std::shared_ptr<Channel> channel, Emit emit, Place place);

  const ResultLog& result_log() const { return outlet_->result_log; }
  // The groups that results are waiting for.
  const std::vector<partition::PartitionId>& missing() const { return combiner_->log_set().missing(); }
  // As this node last heard them. They may be behind or ahead of the result log.
  const partition::ClockFollower& clock() const { return *clock_; }
  const partition::ClockState& marks() const { return clock_->reading().marks; }
  // Notified when the result log has changed, or the marks have a new loss.
  const std::optional<Error>& failure() const { return outlet_->failure; }
  Signal& changed() { return outlet_->changed; }
  // Notified when either has a new restatement.
  Signal& restated() { return restated_; }
  Readers::Use& use() { return *use_; }
  TouchedWindowFinder& touched_windows() { return touched_windows_; }
  // Call every second or two.
  void tick();

  // One that can go on from `after`. If it is new, it ends at `through`.
  std::shared_ptr<History> history(Timestamp after, Timestamp through, const History::Terms& terms);
  // `view` is this one, under the name by which the subscriber knows it.
  std::shared_ptr<Renderer> renderer(Backlog& backlog, const SharedView& view,
                                     const std::optional<expr::Expr>& filter);
  // Pages of a closed window that can go on from `row`.
  std::shared_ptr<SharedPages> pages(const SharedWindowVersion& window_version, size_t row,
                                     Priority priority);

 private:
  void note_audience();
  Duration sending_behind() const;
  Task<> fetch_revisions();
  Task<> fetch_revision(SharedWindowVersion paged);
  Task<> follow_log();
  Task<> follow_clock();
  Task<> revise_here();

  const Context& context_;
  SharedView view_;
  std::shared_ptr<ShardCombiner> combiner_;
  std::shared_ptr<partition::ClockFollower> clock_;
  SharedOutlet outlet_;
  Signal restated_;
  std::shared_ptr<const Subtotals> subtotals_;
  std::shared_ptr<Readers::Use> use_;
  TouchedWindowFinder touched_windows_{context_, view_};
  std::map<Emit, int> subscribers_;
  std::list<Place> places_;
  Timestamp began_after_;  // The end of the window before the newest that was closed then.
  Timestamp delivered_;    // The earliest of those that counts, as of the last tick.
  std::map<const WindowVersion*, std::weak_ptr<SharedPages>> pages_;
  std::vector<std::pair<std::shared_ptr<History>, Instant>> histories_;  // With when each was last in use.
  std::map<std::pair<std::string, std::optional<expr::Expr>>, std::weak_ptr<Renderer>> renderers_;
  TaskScope tasks_;
};

// All of a node's channels, and the combiners that feed them.
class Channels {
 public:
  explicit Channels(const Context& context);
  ~Channels();

  std::shared_ptr<Channel> join(const SharedView& view, Emit emit, const partition::ClockState& marks,
                                const std::optional<Cursor>& cursor, Channel::Place place);
  std::shared_ptr<ShardCombiner> combiner(partition::TableId table, ShardCombiner::For audience);
  // The end of the newest record before `time`, if there is one and every partition can tell.
  Task<std::optional<Timestamp>> records_end(partition::TableId table, Timestamp time) {
    return surveys_.get({table, time});
  }
  // The changes after restatement `number`, also pending ones, in the partitions that answer.
  Task<std::vector<partition::Change>> changes_after(partition::TableId table, uint32_t number) {
    return change_surveys_.get({table, number});
  }

  // Notified when every subscriber is due to be told of progress.
  Signal& heartbeat() { return heartbeat_; }

 private:
  Task<> beat();

  const Context& context_;
  std::map<std::pair<partition::TableId, ShardCombiner::For>, std::shared_ptr<ShardCombiner>> combiners_;
  std::map<ViewId, std::weak_ptr<Channel>> channels_;
  SharedCalls<std::pair<partition::TableId, Timestamp>, std::optional<Timestamp>> surveys_;
  SharedCalls<std::pair<partition::TableId, uint32_t>, std::vector<partition::Change>> change_surveys_;
  Signal heartbeat_;
  TaskScope tasks_;
};

}  // namespace millrace::window
