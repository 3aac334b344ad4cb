// Tells one subscriber how restatements have changed the windows of one view that it has had.
#pragma once

#include <deque>

#include "base/bugs.h"
#include "window/definition/changed_windows.h"
#include "window/subscribe/sender.h"

namespace millrace::window {

// It runs beside the sending of finals, which never waits for it. Instead it waits for them: it begins a
// restatement only once the subscriber has had every window that this alters. So no later final can lack it.
// One that the cursor has begun already goes on at once, so the subscription must see to that for its finals.
class ChangeFollower {
 public:
  // A window comes whole no more often than this. Under Emit::kChanges that holds only for large ones.
  static constexpr Duration kWholePeriod = 30s;
  // A change whose rows have taken this long is announced without them.
  static constexpr Duration kAnnounceAfter = 45s;

  struct Start {
    Timestamp began_after;  // These two are as in Cursor.
    bool chose_beginning;
    uint32_t exact_after;  // As in the result log, for the windows that the subscriber came with.
  };

  // Destroy it only while `sender` is paused.
  ChangeFollower(const Context& context, SharedView view, Channel& channel, Outbox& outbox, Sender& sender,
                 Start start);

  // The subscription is about to send this window as restated by itself, which counts for kWholePeriod.
  void note_restated(Timestamp end);
  // Large windows that have just been sent whole no longer hold up the next restatement.
  void hurry();
  // The subscriber gets this version of a window.
  void note_version(const WindowVersion& window_version);
  // Windows that end by this are about to be read for it.
  void note_read(Timestamp through) { read_through_ = std::max(read_through_, through); }

  // Whatever it sends from now on has this restatement. The cursor is behind it while windows wait.
  uint32_t followed() const { return std::max(followed_, sender_.cursor().restated); }

 private:
  // Changed windows that wait for their kWholePeriod to pass, by the last restatement that they surely have.
  using Waiting = std::map<uint32_t, EndSet>;

  // What the subscriber lacks of the restatements through `number`.
  struct Restatement {
    // The cursor goes no further, so that one which resumes still gets the windows that were waiting.
    uint32_t completes() const { return waiting.empty() ? number : waiting.begin()->first; }

    uint32_t number = 0;
    Timestamp finals_through = kBeginningOfTime;  // These must be sent first.
    EndSet announced;                             // They are before restate_within, or a chosen beginning.
    EndSet altered;                               // The others.
    EndSet to_read;
    EndSet covering;                            // Those of them that come only so that none stands out.
    bool is_bulk = false;                       // Records have been added all over a long time.
    Timestamp sent_through = kBeginningOfTime;  // By a try that failed. The cursor may not have moved.
    Waiting waiting;
    std::map<Timestamp, std::vector<WindowChange>> rows;  // By end.
    Stamp place = 0;                                      // In the result log's changes, after these.
  };

  Task<> run();
  Task<> await_mergers();
  Task<> announce_overdue();
  Task<> follow_next();
  Task<> await_rest_of_batch();
  ChangedWindows changed(ChangeSpan span) const;
  std::optional<Restatement> next_restatement() const;
  EndSet emptied_early(const Restatement& restatement) const;
  Task<TouchedWindows> find_touched(uint32_t after, uint32_t through);
  Task<> leave_out_unchanged(Restatement& restatement);
  Task<> leave_out_hidden(Restatement& restatement);
  Task<> leave_out_hidden(Restatement& restatement, TimeRange unknown);
  bool must_withhold(Timestamp end) const;
  Task<EndSet> reconsider(EndSet ends, uint32_t number);
  Task<> cover_overtaken(Restatement& restatement);
  void cover(Restatement& restatement, const EndSet& unexplained, TimeRange unknown);
  void note_told(TimeRange ends);
  [[noreturn]] void start_over();
  EndSet all_waiting() const;
  Timestamp unknown_after(const Restatement& restatement) const;
  Timestamp horizon_at(Timestamp seal) const;
  void leave_waiting(Restatement& restatement) const;
  Instant next_due(const EndSet& ends) const;
  Instant next_due() const;
  EndSet sent_lately() const;
  Task<> send(Restatement restatement);
  Task<> send_rows_before(Timestamp end, Restatement& restatement);
  Task<> send_read(EndSet runs, uint32_t number);
  bool has_windows(const EndSet& ends) const;
  TimeRange period_of(const EndSet& ends) const;

  const Context& context_;
  SharedView view_;
  Channel& channel_;
  Outbox& outbox_;
  Sender& sender_;
  Start start_;
  Stamp place_ = 0;
  Instant bulk_counts_until_;
  uint32_t followed_ = 0;  // The subscriber has the restatements through this, but for `waiting_`.
  Waiting waiting_;
  // Under a policy, the windows that may come whole: a visible row has changed, or all of their day comes.
  EndSet tellable_;
  std::optional<Restatement> begun_;  // If it sends whole windows, and has not ended.
  // When, and which ends, were read to be sent whole. Of the last kWholePeriod.
  std::deque<std::pair<Instant, TimeRange>> sent_whole_;
  // Under a policy, those of them that do not tell of hidden changes: they came, or were tellable.
  std::deque<std::pair<Instant, TimeRange>> told_whole_;
  // The subscriber may have had windows that end by this before the mergers sealed them. Their row changes
  // hold for those only after that restatement.
  Timestamp ahead_through_;
  uint32_t ahead_until_ = 0;
  // By end, the WindowVersion::last_move of the subscriber's windows that are ahead of its restatement.
  std::map<Timestamp, uint32_t> last_moves_;
  Timestamp unknown_through_ = kBeginningOfTime;  // It stands for those that did not fit there.
  // A window that was found empty has no version, so nobody knows which moves have emptied it.
  Timestamp read_through_ = kBeginningOfTime;
  // These were found empty by a read whose restatement removes nothing there, and so got no message.
  EndSet passed_over_;
  Signal hurried_{context_.runtime};
  GuardedScope tasks_{context_.runtime, [this](const Error& error) { outbox_.fail(error); }};
};

}  // namespace millrace::window
