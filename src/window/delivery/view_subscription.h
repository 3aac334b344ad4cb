// One subscriber's way through one view's results.
#pragma once

#include "window/delivery/backlog.h"
#include "window/delivery/channel.h"
#include "window/service.h"

namespace millrace::window {

// A subscription's events that have yet to be taken.
class Outbox {
 public:
  Outbox(Runtime& runtime, Backlog& backlog, ReadingTest is_reading);

  bool has_room() const;
  // False if the deadline came first.
  Task<bool> wait_for_room(Instant deadline);
  Task<> wait_for_room();
  // If `more_follows`, the subscriber is not woken for it while there is room.
  void add(EventPtr event, bool more_follows = false);
  // Ends the subscription, once the events before have been taken.
  void fail(Error error);
  // Also says that the subscriber is done with those taken before.
  Task<std::vector<EventPtr>> take();
  Future<> evicted() const { return evicted_; }
  Backlog& backlog() const { return backlog_; }

 private:
  void evict();

  Backlog& backlog_;
  Backlog::Account account_;
  Future<> evicted_;
  std::vector<EventPtr> events_;
  size_t taken_ = 0;
  size_t rows_ = 0;
  size_t events_bytes_ = 0;
  std::optional<Error> error_;
  Signal filled_;
  Signal emptied_;
};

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

 private:
  enum class Stage : uint8_t { kStarting, kBetweenWindows, kWithinWindow };

  struct Sent {
    SharedEdition edition;
    uint32_t revision = 0;
  };

  Task<> start();
  void note_retention(const partition::Marks& marks);
  Task<> move_to(SharedView successor);
  Task<Timestamp> before_newest_final(Timestamp watermark);
  Task<bool> step();
  Task<> send_live(SharedEdition final);
  Task<> send_history(Timestamp through);
  Task<> send_restated(partition::Restatement restatement);
  // Those of the windows that end in `ends` which are sent after a loss even if they are empty.
  TimeRange worth_announcing(TimeRange ends) const;
  Task<> withdraw_after(Timestamp watermark);
  Task<bool> send_all(Timestamp after, Timestamp through, History::Terms terms, Timestamp retained_from,
                      std::function<Cursor(Timestamp end)> cursor_after);
  Task<bool> send_closed(SharedEdition edition, Cursor next, Priority priority, bool has_room);
  Task<> send_pages(Delivery delivery);
  Task<bool> send_revision();
  Task<> revise(Sent& sent, SharedEdition edition);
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
  // The mergers may no longer have the pages of the bulletin's finals that end by this.
  Timestamp unpaged_through_ = kBeginningOfTime;
  std::map<Timestamp, Sent> provisional_;  // By end.
  bool needs_room_ = false;                // For the next window of history.
  uint32_t revision_max_ = 0;
  Timestamp closed_through_ = kBeginningOfTime;  // The furthest that the bulletin has been.
  Timestamp reported_through_ = kBeginningOfTime;
};

}  // namespace millrace::window
