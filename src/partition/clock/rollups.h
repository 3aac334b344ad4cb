// How far a table's roll-ups, the views that outlive its records, have saved their windows, and so which
// records retention must leave alone. See journal/rollups.md.
#pragma once

#include <functional>

#include "partition/clock/restatement_log.h"
#include "partition/clock/view_windows.h"
#include "partition/table/table.h"

namespace millrace::partition {

// The windows that end by `through` are saved as they were after restatement `restated`.
struct SavedWindows {
  uint32_t restated = 0;
  Timestamp through = kBeginningOfTime;

  auto operator<=>(const SavedWindows&) const = default;
};

struct RollupMark {
  static constexpr TimeRange kNoneWritten{kEndOfTime, kBeginningOfTime};

  uint32_t view = 0;  // The id of its plan.
  std::string name;
  TableId saved_in = 0;
  Duration window_size{};
  // Retention had cut into the windows that start earlier before they could be saved.
  Timestamp from = kEndOfTime;
  SavedWindows saved;
  Since<6> since_6;
  uint32_t meaning = 0;  // Rollup's.
  // The windows that start earlier had lost their records when that last rose, and are as they were.
  Timestamp old_meaning_before = kBeginningOfTime;
  // Otherwise it is computed from another roll-up's windows, and only its saver can tell `from`.
  bool needs_records = true;
  Since<7> since_7;
  // From the end of the first window that was saved to that of the last, once a saver has told.
  std::optional<TimeRange> written;
  Retired<std::optional<Timestamp>, 8> settled;
  Since<9> since_9;
  Duration reach{};  // Its view's. `window_size` includes it.

  bool operator==(const RollupMark&) const = default;
};

// Where the views' windows end. Each node makes its own, so it is not encoded.
struct WindowEnds {
  // A view that is stacked on a roll-up.
  struct Stack {
    uint32_t view;    // The id of its plan.
    uint32_t source;  // That of the nearest roll-up under it.
    Duration source_retention;
    std::function<Timestamp(Timestamp cutoff)> last_cut_end;  // Of the last window that starts before that.
  };

  // By the id of a view's plan: the end of the last saved window that a cutoff cuts into, if any does.
  std::map<uint32_t, std::function<Timestamp(const RollupMark&, Timestamp cutoff)>> of_view;
  std::vector<Stack> stacks;
  std::shared_ptr<const ViewWindows> views;  // Null if the table has none.

  void encode(Buffer& /*out*/) const {}
  static WindowEnds decode(Reader& /*in*/) { return {}; }
};

class RollupMarks {
 public:
  std::span<const RollupMark> all() const { return all_; }
  // Null if the view is no roll-up.
  const RollupMark* of_view(uint32_t view) const;

  // Keeps what is known of those that remain. `cutoff` is the table's.
  void follow(std::vector<RollupMark> wanted, Timestamp cutoff);
  void note_saved(TableId saved_in, SavedWindows saved, Timestamp from,
                  std::optional<TimeRange> written = {});

  // The time before which a new record might belong to a saved window that has lost others to `cutoff`, and
  // so cannot be computed again.
  Timestamp frozen_before(Timestamp cutoff, const WindowEnds& ends) const;
  Timestamp frozen_before(const RollupMark& rollup, Timestamp cutoff, const WindowEnds& ends) const;

  void encode(Buffer& out) const { millrace::encode(out, all_); }
  static RollupMarks decode(Reader& in);
  bool operator==(const RollupMarks&) const = default;

 private:
  std::vector<RollupMark> all_;
};

}  // namespace millrace::partition
