// One subscriber's way through one view's results.
#pragma once

#include "window/service.h"
#include "window/subscribe/channel.h"
#include "window/subscribe/outbox.h"

namespace millrace::window {

// It works only while the outbox has room, and decides what comes next only then, so a slow subscriber costs
// nothing but its place.
class ViewSubscription {
 public:
  struct Options {
    bool finals_only = false;
    bool json = false;
    std::optional<Cursor> after;
    std::optional<Timestamp> from;
    std::optional<expr::Expr> filter;
  };

  ViewSubscription(const Context& context, Channels& channels, Outbox& outbox, SharedView view,
                   Options options);

  // Never ends, except by failing the outbox.
  Task<> run();
  void report_progress();
  Timestamp began_after() const { return began_after_; }

 private:
  enum class Stage : uint8_t { kStarting, kBetweenWindows, kWithinWindow };

  enum class Posted : uint8_t { kNothing, kPart, kEnd };  // Of a window.

  // All that it lacks, through the restatement with this number.
  struct Restatement {
    uint32_t number;
    std::vector<partition::Change> changes;
    Timestamp retained_from;
    std::optional<partition::Loss> loss;
  };

  struct Restating {
    uint32_t number = 0;
    std::optional<Result<>> outcome;
  };

  struct Sent {
    SharedWindowVersion window_version;
    uint32_t revision = 0;
  };

  Task<> start();
  void note_retention(const partition::ClockState& marks);
  Task<> move_to(SharedView successor);
  Task<Timestamp> before_newest_final(Timestamp watermark);
  Task<bool> step();
  Task<> follow_restatements();
  void begin_restatement(const partition::ClockState& marks);
  Task<> run_restatement(Restatement restatement);
  bool can_overtake() const;
  Cursor cursor_after_final(Timestamp end) const;
  Task<> send_live(SharedWindowVersion final);
  Task<> send_history(Timestamp through);
  Task<> send_restated(Restatement restatement);
  // Those of the windows that end in `ends` which are sent after a loss even if they are empty.
  TimeRange worth_announcing(TimeRange ends) const;
  Task<> withdraw_after(Timestamp watermark);
  Task<bool> send_all(Timestamp after, Timestamp through, History::Terms terms, Timestamp retained_from,
                      std::function<Cursor(Timestamp end)> cursor_after);
  Task<> send_closed(SharedWindowVersion window_version, Cursor next, Priority priority);
  Task<> send_pages(Delivery delivery);
  Task<Posted> post(Delivery delivery, Priority priority, bool more_follows = false);
  Task<bool> send_revision();
  Task<> revise(Sent& sent, SharedWindowVersion window_version);
  void advance(Timestamp through);
  Cursor as_given(Cursor cursor) const;

  const Context& context_;
  Channels& channels_;
  Outbox& outbox_;
  SharedView view_;
  Options options_;
  Stage stage_ = Stage::kStarting;
  std::shared_ptr<Channel> channel_;    // Null at first.
  std::shared_ptr<Renderer> renderer_;  // Likewise.
  Cursor cursor_;
  // Windows that start earlier had been cut into before the subscription began.
  Timestamp retained_from_ = kBeginningOfTime;
  // Windows that start earlier were going before any restatement that it has yet to send was done.
  Timestamp restatable_from_ = kBeginningOfTime;
  // It has been sent no window that ends by this.
  Timestamp began_after_ = options_.from.value_or(kBeginningOfTime);
  std::optional<Timestamp> replaced_from_;  // The start of the next window of the query that it is leaving.
  // The mergers may no longer have the pages of the result log's finals that end by this.
  Timestamp unpaged_through_ = kBeginningOfTime;
  std::map<Timestamp, Sent> provisional_;  // By end.
  uint32_t revision_max_ = 0;
  Timestamp closed_through_ = kBeginningOfTime;  // The furthest that the result log has been.
  Timestamp reported_through_ = kBeginningOfTime;

  Turns posting_;  // One closed window at a time.
  std::optional<Restating> restating_;
  Signal restatement_ended_;
  // Of the restatements that it lacks, it has seen those through the first, and none through the second is a
  // loss.
  uint32_t checked_through_ = 0;
  uint32_t lossless_through_ = 0;
  std::optional<Instant> overtaking_from_;  // While it lacks any.
  TaskScope restating_tasks_;
};

}  // namespace millrace::window
