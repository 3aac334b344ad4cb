// One connection that follows a few views.
#pragma once

#include "grid/check/checker.h"
#include "grid/load/target.h"

namespace millrace::grid {

// Where subscribers report. They call it from their own threads.
struct Listener {
  // Gets every window message.
  std::function<void(simdjson::dom::element)> on_window;
  std::function<void(int64_t window_end)> on_final;
  Findings& wrong;
  // From when a probe was due to be sent until it was counted: under emit=changes, and otherwise.
  Delays& restated;
  Delays& restated_whole;
  // Between two revisions of a view, until the load ends.
  Delays& revision_gaps;
  bool keeps_finals = true;
  std::atomic<int64_t> final_rows = 0;
  std::atomic<int64_t> provisional_rows = 0;
  std::atomic<int64_t> revisions = 0;  // Of one window each.
  std::atomic<int64_t> provisional_rows_checked = 0;
  std::atomic<int64_t> resumptions = 0;
  std::atomic<Instant> last_restated_at = Instant::min();
};

class Subscriber {
 public:
  Subscriber(const Target& target, Listener& listener, size_t number, bool follows_changes)
      : target_(target), listener_(listener), number_(number), follows_changes_(follows_changes) {}

  void add_view(Finals finals);
  // Follows the views until stopped. When a node fails, it goes on from its cursors on the next.
  void run(const std::stop_token& stop);

  // These two may be asked from any thread.
  bool connected() const { return connected_; }
  // Whether every window up to the workload's end is final.
  bool complete() const { return incomplete_views_ == 0; }

  // Once run() has returned.
  void collect(std::vector<const Finals*>& out) const;

 private:
  struct Stream {
    Finals finals;
    std::string cursor;
    int64_t final_through = INT64_MIN;
    Answer partial;                 // Of a final that comes in several messages.
    std::vector<GroupKey> removed;  // Likewise.
    int64_t probes_counted = 0;
    std::map<int64_t, Answer> provisional;  // By the ends of the sampled windows that are open.
    std::optional<Instant> revised_at;
  };

  std::string url() const;
  void on_message(simdjson::dom::element message);
  void on_revision(Stream& stream, simdjson::dom::element message);
  void check_provisional(Stream& stream, int64_t end, const Answer& final_rows);
  void on_final(Stream& stream, simdjson::dom::element message);
  void on_changed(Stream& stream, simdjson::dom::element message);
  void read_rows(const Stream& stream, simdjson::dom::element message, Answer& rows,
                 std::vector<GroupKey>& removed);
  void time_probes(Stream& stream, const Answer& rows);
  void advance(Stream& stream, int64_t final_through);

  const Target& target_;
  Listener& listener_;
  size_t number_;
  bool follows_changes_;
  std::map<std::string, Stream, std::less<>> streams_;
  std::atomic<bool> connected_ = false;
  std::atomic<size_t> incomplete_views_ = 0;
};

}  // namespace millrace::grid
