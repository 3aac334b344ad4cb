// One subscriber's way through one view's results.
#pragma once

#include "window/service.h"
#include "window/subscribe/change_follower.h"

namespace millrace::window {

// It works only while the outbox has room, and decides what comes next only then, so a slow subscriber costs
// nothing but its place. It sends finals and revisions itself, and leaves changed windows to its followers.
class ViewSubscription {
 public:
  struct Options {
    Sender::Options sending;
    std::optional<Cursor> after;
    std::optional<Timestamp> from;
    bool chose_beginning = false;  // As in Cursor.
  };

  ViewSubscription(const Context& context, Channels& channels, Outbox& outbox, SharedView view,
                   Options options);

  // Never ends, except by failing the outbox.
  Task<> run();
  void report_progress();
  partition::TableId table() const { return view_->table(); }
  // Whether all that it sends from now on has that restatement.
  bool has_followed(uint32_t restated) const;
  // For one that is taking too long to get there.
  void hurry_changes();
  std::string cursor_suffix() const { return Cursor::suffix_for(began_after_, chose_beginning_); }

 private:
  enum class Stage : uint8_t {
    kStarting,   // It has yet to find its place, in the view's first query or in one that replaced it.
    kFollowing,  // It sends finals, and `changes_` runs beside it.
    kMending,    // It sends what a loss has changed, and nothing else.
  };

  Task<> start();
  void check_edges(const Cursor& cursor, const partition::ClockState& marks) const;
  Task<Timestamp> before_newest_final(Timestamp watermark);
  Task<Timestamp> newest_visible(Timestamp closed);
  void begin_following(const partition::ClockState& marks);
  Task<> stop_following(Stage next);
  Task<> move_to(SharedView successor);
  Task<> mend();
  bool lacks_loss() const;
  std::optional<Timestamp> first_behind_erasure() const;
  Task<bool> step();
  Task<> send_final(SharedWindowVersion final, Priority priority, bool more_follows = false);
  Task<> send_live(SharedWindowVersion final);
  Task<> send_history(Timestamp through);
  bool needs_new_cursor() const;

  const Context& context_;
  Channels& channels_;
  Outbox& outbox_;
  SharedView view_;
  std::optional<Cursor> after_;
  std::optional<Timestamp> from_;
  Timestamp began_after_;  // It has been sent no final that ends by this.
  bool chose_beginning_;

  Stage stage_ = Stage::kStarting;
  std::shared_ptr<Channel> channel_;  // Null at first.
  Sender sender_;
  uint32_t last_loss_ = 0;     // That it has followed. A result log that lacks it is of no use.
  uint32_t last_erasure_ = 0;  // Before it began to follow.
  // The result log's finals that end by this may lack a change that the cursor claims, or have lost their
  // pages.
  Timestamp history_through_ = kBeginningOfTime;
  Timestamp closed_through_ = kBeginningOfTime;  // The furthest that the result log has been.
  Timestamp reported_through_ = kBeginningOfTime;
  // Before it resumed, progress may have passed windows as far as this, which were empty then.
  Timestamp passed_through_ = kBeginningOfTime;
  Instant history_waits_until_;
  bool is_renewing_cursor_ = false;  // No progress may overtake that window.
  std::optional<ChangeFollower> changes_;
};

}  // namespace millrace::window
