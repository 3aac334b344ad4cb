// A roll-up's windows as the records of a stream table. See docs/internals/formats/window.md.
#pragma once

#include "window/definition/view.h"
#include "window/results/window_version.h"

namespace millrace::window {

// A window counts as saved once its head is. That is written last, and holds the rows unless they need pages.
struct SavedRecord {
  static constexpr int32_t kHead = 0;
  enum Field : uint8_t { kPage, kRevision, kWindowEnd, kDecodedBytes, kData, kFields };

  static SavedRecord in(const Batch& records, size_t row);

  int32_t page = kHead;
  // Of a window's heads, the highest counts. Pages have a random number here, which their head repeats, so
  // that those of two writers never mix.
  int64_t revision = 0;
  Timestamp window_end;
  int64_t decoded_bytes = 0;
  Bytes data;
};

// The revision of a head that includes `restated` restatements. The one before it is for a head that only
// voids those before, and yields to a result.
constexpr int64_t head_revision(uint32_t restated) { return 2 * int64_t{restated} + 1; }

// The table for a view of `source`. It lives on that one's nodes, and `turn` chooses among them.
partition::TableDef define_saved_windows(const partition::TableDef& source, std::string_view view,
                                         partition::Rollup rollup, size_t turn);
Batch as_batch(std::span<const SavedRecord> records);

// None of these is for the event loop.

// Whether a head can hold the window's rows.
bool fits_in_head(const WindowResult& result);
// Holds the result's rows unless there are `pages`.
SavedRecord head_of(const View& view, const WindowResult& result, int64_t revision, SavedPages pages);
// The rows of `part`, as the pages that follow `pages`.
std::vector<SavedRecord> pages_of(const View& view, const WindowResult& part, SavedPages pages);

WindowVersion from_head(const View& view, const SavedRecord& head, partition::TableId saved_in);
// `window` with the page's rows.
WindowResult from_page(const View& view, WindowResult window, const SavedRecord& page);

}  // namespace millrace::window
