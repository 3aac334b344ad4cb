// A roll-up's windows as the records of a stream table. See docs/internals/formats/window.md.
#pragma once

#include "partition/clock/reading.h"
#include "window/definition/variants.h"
#include "window/results/window_version.h"

namespace millrace::window {

// The table's columns. Those from kFirstOfRow on have a saved row, as SavedLayout says.
struct SavedColumn {
  enum : uint8_t { kPage, kNumber, kWindowEnd, kWeight, kHead, kFirstOfRow };
};

// Rows of one window that were written together. Their numbers are negative and consecutive.
struct RowRun {
  int64_t first = 0;
  uint64_t count = 0;
  uint64_t bytes = 0;  // In memory.
};

// Says which rows make a window. It is written after them, so a window changes all at once.
struct Head {
  static constexpr uint32_t kNoStates = UINT32_MAX;
  // A window's first page, its patches and its heads have page 0, and so one partition.
  static constexpr uint32_t kPageRows = 1 << 14;
  static constexpr size_t kPartBytesMax = 1 << 20;

  bool is_small() const { return rows.count <= kPageRows && rows.bytes <= kPartBytesMax; }

  Timestamp window_start;
  Status status = Status::kFinal;
  std::optional<Error> error;
  std::vector<std::string> missing_feeds;
  RowRun rows;                     // In the window's order.
  uint32_t part_rows = kPageRows;  // So many of those take about kPartBytesMax at most.
  std::vector<RowRun> patches;     // Each replaces, adds or removes some groups. Oldest first.
  // The states count no change of a later restatement. They count all of those that have been patched in.
  uint32_t counted_through = kNoStates;
  uint64_t rows_rewritten = 0;  // By all the patching since it was computed.
  uint32_t fencing_token = 0;   // Its writer's. That one's rows have it as their weight.
};

// Of a window's heads, the one with the highest number counts. Those below this are of earlier releases.
inline constexpr int64_t kFirstHeadNumber = int64_t{1} << 40;
// That of a head that includes `restated` restatements. The one before it is for a head that only voids those
// before, and yields to a result. The one after it is for the same result, with its patches folded in.
constexpr int64_t head_number(uint32_t restated) { return kFirstHeadNumber + 4 * int64_t{restated} + 1; }

struct HeadRecord {
  uint32_t restated() const { return static_cast<uint32_t>(number % kFirstHeadNumber / (is_old() ? 2 : 4)); }
  bool is_old() const { return number < kFirstHeadNumber; }

  int64_t number = 0;
  Timestamp window_end;
  int64_t weight = 0;  // The bytes that are fetched along with it.
  Bytes head;
  uint32_t fence = 0;  // Its partition's, when it was the head that counts.
};

struct SavedWindow {
  // Without rows.
  WindowResult result() const;
  // Those that its error may quote. False if that changes nothing.
  bool forget_erased_values(const partition::ClockState& marks, Duration reach);

  HeadRecord record;
  Head head;
};

// A saved row says whether its group was removed. The keys that the view does not show follow, then the
// view's outputs, and then the states that those do not show. A view that lacks those reads a prefix.
class SavedLayout {
 public:
  static constexpr uint32_t kIsRemoved = 0;

  explicit SavedLayout(const ViewPlan& plan);

  const std::vector<Type>& types() const { return types_; }
  uint32_t column_of_key(uint32_t key) const { return keys_[key]; }

  // None of these is for the event loop.
  Batch rows_of(const WindowResult& result) const;
  Batch removals_of(const Batch& keys) const;
  Batch keys_of(const Batch& rows) const;
  // `window` with these rows, of which none is removed.
  WindowResult result_of(WindowResult window, const Batch& rows) const;

  // The last row of each group, in the order of their keys.
  Batch newest(std::span<const Batch> patches) const;
  // `rows` without the groups of `patch`, and with its rows from `begin` to `end` that are not removed.
  Batch patched(const Batch& rows, const Batch& patch, size_t begin, size_t end) const;

 private:
  std::vector<Type> types_;
  std::vector<uint32_t> keys_;
  uint32_t first_output_ = 0;
};

// The table for a view of `source`. It lives on that one's nodes, and `turn` chooses among them.
partition::TableDef define_saved_windows(const partition::TableDef& source, const catalog::ViewDef& view,
                                         partition::Rollup rollup, size_t turn);

}  // namespace millrace::window
