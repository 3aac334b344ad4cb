#include "window/export/patch_writer.h"

#include "window/definition/marks.h"

namespace millrace::window {
namespace {

constexpr size_t kPatchBytesMax = 4 << 20;  // As Patch::kRowsMax.
// A head takes about the room of so many rows.
constexpr uint64_t kRowsPerHead = 8;
constexpr uint64_t kSpareRows = 32;

}  // namespace

// A patch takes in those before it that are not much larger, so a window has few and a row is copied seldom.
Task<bool> PatchWriter::write(Patch patch) {
  const TimeRange window = patch.window.result().window;
  Head& head = patch.window.head;
  if (patch.rows.rows == 0 &&
      patch.counted_through <= std::max(head.counted_through, marks_.restatements.done))
    co_return true;
  RowRun all{.count = patch.rows.rows, .bytes = patch.rows.memory_bytes()};
  size_t kept = head.patches.size();
  for (size_t run = kept; run-- > 0;) {
    if (kept == run + 1 && head.patches[run].count <= 2 * all.count) kept = run;
    all.count += head.patches[run].count;
    all.bytes += head.patches[run].bytes;
  }
  const bool writes_anew =
      all.count > std::min<size_t>(head.rows.count / 2, Patch::kRowsMax) || all.bytes > kPatchBytesMax;
  if (writes_anew) kept = 0;

  SavedWindow joined = patch.window;
  joined.head.patches.erase(joined.head.patches.begin(),
                            joined.head.patches.begin() + static_cast<std::ptrdiff_t>(kept));
  SavedPages pages = std::move((co_await reader_.open(saved_in_, {std::move(joined)}, {})).front());
  if (!pages.patch) co_return false;
  pages.patch = co_await offload(context_.runtime, Priority::kScan,
                                 [view = view_, both = std::array{*pages.patch, patch.rows}] {
                                   return SavedLayout(view->plan).newest(both);
                                 });

  const uint64_t rewritten =
      head.rows_rewritten + kRowsPerHead + (writes_anew ? head.rows.count : pages.patch->rows);
  head.patches.resize(kept);
  if (writes_anew) {
    head = co_await writer_.add_rows(as_window_version(std::move(pages)));
  } else if (pages.patch->rows > 0) {
    head.patches.push_back(co_await writer_.add_patch(window.end, std::move(*pages.patch)));
  }
  if (!view_->is_stacked() || is_restated(window, marks_, Dependencies::of(*view_)))
    head.status = Status::kRestated;
  head.counted_through = patch.counted_through;
  head.rows_rewritten = rewritten;
  has_wasted_room_ |= rewritten > head.rows.count + kSpareRows;
  co_await writer_.add_head(head_number(marks_.restatements.done), window.end, std::move(head));
  co_return true;
}

}  // namespace millrace::window
