// Puts one view's windows into one subscriber's outbox, and so knows what that subscriber has.
#pragma once

#include "window/subscribe/channel.h"
#include "window/subscribe/outbox.h"
#include "window/subscribe/sent_windows.h"

namespace millrace::window {

// All that a subscriber under a policy may learn of the times at which hidden rows have changed.
TimeRange whole_days(TimeRange times);

// Two tasks may send at once, and each window's messages stay together.
class Sender {
 public:
  struct Options {
    Emit emit = Emit::kAll;
    bool json = false;
    std::optional<expr::Expr> filter;
    std::optional<Timestamp> copies_from;  // These three are as in SubscribeRequest.
    std::function<Task<>(Timestamp end)> before_change;
    bool deflates = false;
    std::optional<expr::Expr> policy;  // The part of `filter` that hides rows from the user.
    bool gives_empty_finals = true;  // Otherwise a final whose rows all fail `filter` is as one without rows.
  };

  Sender(const Context& context, Outbox& outbox, Options options);

  const Options& options() const { return options_; }
  // Whether it can be sent just the rows that differ.
  bool sends_rows() const;
  bool keeps_copy() const { return options_.copies_from.has_value(); }
  // Nobody knows which windows had the records that a loss or a deletion took. So of those that end in
  // `ends`, these are sent even if they have none.
  TimeRange sent_even_if_empty(TimeRange ends) const;
  // Those before them of which one that keeps a copy may have rows. They are for send_emptied().
  TimeRange emptied_in_bulk(TimeRange ends) const;
  const Cursor& cursor() const { return cursor_; }
  // Notified when cursor().through has moved, or a restatement has ended.
  Signal& advanced() { return advanced_; }
  // The subscriber has no claim to windows that start earlier: they had been cut into when it began.
  Timestamp retained_from() const { return retained_from_; }
  // The `through` of the last cursor that came with a window or a changed period, or with the subscriber.
  // Only the closed windows after it are known to be empty.
  std::optional<Timestamp> given_through() const { return given_through_; }
  // Of the windows that it has sent.
  Timestamp earliest_end() const { return earliest_end_; }
  // It may have any version of the windows that end by this, so the mergers cannot tell whether they differ.
  Timestamp unsure_through() const { return std::max(sent_.doubted_through(), cursor_.former_rows_through); }
  // No other message of this view may be added meanwhile.
  bool is_within_window() const { return is_within_window_; }

  // Call it first, and again for each query that replaces the view's. `channel` must last while it sends.
  void begin(SharedView view, Channel& channel, Cursor cursor, Timestamp retained_from, bool is_resumed);
  // While the result lives nothing is sent, so a task that sends may be cancelled.
  Task<Turns::Turn> pause() { return posting_.take(); }

  // The next window that has records.
  Task<> send_final(SharedWindowVersion window_version, Priority priority, bool more_follows = false);
  // No window between the cursor and `through` has records.
  Task<> pass_empty(Timestamp through);
  // An empty message for the newest closed window, which has had none.
  Task<> renew_cursor(Status status);

  // Sends the first provisional window that the subscriber has an older version of. False if there is none.
  // It passes over those that end by `ends_after`, or are from before the erasure with that number.
  Task<bool> send_revision(const ResultLog& result_log, Timestamp ends_after, uint32_t last_erasure);
  // The result log revises only the newest open windows, and the subscriber keeps its rows of the others.
  // This is the end of the first whose rows are from before the erasure with that number.
  std::optional<Timestamp> first_behind_erasure(const ResultLog& result_log, uint32_t erasure) const;
  // Removes the rows of an open window. If they are no longer known, it ends the subscription and throws.
  Task<> withdraw_revision(Timestamp end, Status status);
  // Removes all the provisional rows that it has.
  Task<> withdraw_revisions();

  // Between these two, the windows that the restatements through `number` have altered are sent in order.
  // With another number than the cursor's, it begins from the first.
  void begin_restatement(uint32_t number);
  void end_restatement();
  // None is left to send that ends by `through`.
  void restate_through(Timestamp through);
  // Sends nothing if the subscriber is known to have it so. Under Emit::kChanges, sends only the rows that
  // differ if those are known. False if it has sent nothing. `check` may throw to prevent the message. It is
  // called once no notice can come first.
  Task<bool> send_restated(SharedWindowVersion window_version, std::function<void()> check = nullptr);
  // This node may not know what the subscriber has of the windows that end by this.
  Timestamp unknown_through() const { return std::max(unsure_through(), sent_.complete_after()); }
  // Whether a window that is read again can be compared with what the subscriber has.
  bool has_baseline(Timestamp end) const;
  // Whether the subscriber is known to have that window without rows, with or without a message.
  bool has_empty(Timestamp end) const { return sent_.find(end).digest == 0; }
  // Whether the subscriber has a version of that window to which rows can be added.
  bool can_take_rows(Timestamp end, Timestamp began_after) const;
  // All of one window, in order. They make one message. False if the window has come into doubt meanwhile.
  Task<bool> send_rows(std::vector<WindowChange> changes);
  // Tells of a period whose rows are not sent. That completes the windows that end by `restating_through`.
  Task<> send_changed(TimeRange period, Timestamp restating_through);
  // What that would name, and put in doubt. Under a policy it is widened to whole_days().
  TimeRange as_announced(TimeRange period) const;
  // No window that ends in `ends` has rows. The cursor stays.
  Task<> send_emptied(TimeRange ends);

  // After a loss, no window counts as unchanged.
  void forget_windows();
  // Empties a window whose final is void.
  Task<> withdraw(TimeRange window);
  // The windows that end after `through` will have finals again.
  Task<> go_back_to(Timestamp through);

  // Adds it at once, with the cursor as it is. Not within a window.
  void send_progress(Event progress) { notify(std::move(progress)); }

 private:
  struct Revised {
    // What the subscriber has. Null if that is nothing, or is no longer known.
    SharedWindowVersion had() const { return baseline ? *baseline : window_version; }

    SharedWindowVersion window_version;
    Baselines::Baseline baseline;  // In its place, once the window is no longer revised.
    uint32_t revision = 0;
    std::optional<uint32_t> rows_as_of;  // The Basis::restated of the oldest rows that it may have.
    bool has_unknown_rows = false;       // No revision can remove them.
  };

  // What has gone into the outbox for a window, or for one page of it.
  struct Posted {
    enum class Reach : uint8_t { kNothing, kPart, kEnd };

    Reach reach = Reach::kNothing;
    bool has_failed = false;
    uint64_t digest = 0;
    bool is_in_doubt = false;  // Its rows may be of several versions.
  };

  Timestamp first_copied() const { return std::min(*options_.copies_from, earliest_end_); }
  Task<Turns::Turn> take_turn();
  void notify(Event event);
  Task<> close_emptied(Timestamp through);
  void advance(Timestamp through);
  Delivery delivery_of(SharedWindowVersion window_version, uint32_t revision, const Cursor& next) const;
  Cursor after_restated(Timestamp end) const;
  Task<bool> send_closed(Delivery delivery, Priority priority, bool more_follows = false);
  Task<uint64_t> digest_of_pages(SharedWindowVersion window_version);
  Task<Posted> post_pages(Delivery delivery, Priority priority);
  Task<Posted> post(Delivery delivery, Priority priority, bool more_follows = false);
  Task<> revise(Revised& revised, SharedWindowVersion window_version);
  Cursor as_given(Cursor cursor) const;

  const Context& context_;
  Outbox& outbox_;
  Options options_;
  SharedView view_;
  std::shared_ptr<partition::ClockFollower> clock_;
  Channel* channel_ = nullptr;
  std::shared_ptr<Renderer> renderer_;
  Cursor cursor_;
  Signal advanced_;
  Timestamp retained_from_ = kBeginningOfTime;
  std::optional<Timestamp> given_through_;
  Timestamp earliest_end_ = kEndOfTime;
  uint32_t restatement_ = 0;  // What messages carry. It follows the cursor only between them, so never falls.
  SentWindows sent_;
  std::map<Timestamp, Revised> provisional_;  // By end.
  Turns posting_;
  bool is_within_window_ = false;
};

}  // namespace millrace::window
