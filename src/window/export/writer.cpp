#include "window/export/writer.h"

#include "window/read/pages.h"
#include "window/read/recomputation.h"

namespace millrace::window {
namespace {

constexpr Duration kWritePatience = 30s;
constexpr size_t kWaitingBytesMax = 2 << 20;
constexpr size_t kRowsAtOnce = 8 * Piece::kPageRows;

bool wants_memory(const WindowResult& window) {
  return window.error && window.error->is(sqlstate::kOutOfMemory);
}

WindowResult failed(const WindowResult& window, Error error) {
  return {.window = window.window,
          .status = Status::kFailed,
          .error = std::move(error),
          .missing_feeds = window.missing_feeds};
}

}  // namespace

WindowWriter::WindowWriter(const Context& context, feed::Client& feeds, SharedView view,
                           partition::TableId saved_in, int64_t revision)
    : context_(context),
      view_(std::move(view)),
      revision_(revision),
      request_(feeds.begin(context.router.table(saved_in), "")),
      charge_(context) {}

Task<> WindowWriter::add(SharedWindowVersion window_version, const partition::ClockState& marks) {
  const auto no_pages = [&] {
    return SavedPages{.revision = static_cast<int64_t>(context_.runtime.random())};
  };
  SavedPages pages = no_pages();
  WindowResult head = co_await copy_pages(window_version, pages);
  if (wants_memory(head)) head = co_await compute_pages(head.window, marks, pages = no_pages());
  // With more memory it would have had rows, so its records must stay.
  if (wants_memory(head)) throw Error(*head.error);
  if (head.error || pages.count == 0) pages = {};
  window_version = std::make_shared<WindowVersion>(std::move(head));
  charge_.set(waiting_bytes_ += window_version->memory_bytes());
  waiting_.emplace_back(std::move(window_version), pages);
  if (waiting_bytes_ >= kWaitingBytesMax) co_await flush();
}

Task<WindowResult> WindowWriter::copy_pages(SharedWindowVersion window_version, SavedPages& pages) {
  const WindowResult& window = window_version->result;
  if (window_version->is_paged() && !window.error) {
    for (PageReader reader(context_, view_, window_version); reader.has_more();) {
      const WindowResult part = co_await reader.next();
      if (part.error) co_return failed(window, *part.error);
      co_await add_pages(part, pages);
    }
  } else if (!fits_in_head(window)) {
    co_await add_pages(window, pages);
  }
  co_return pages.count > 0 ? slice_of(window, 0, 0) : window;
}

Task<WindowResult> WindowWriter::compute_pages(TimeRange window, const partition::ClockState& marks,
                                               SavedPages& pages) {
  for (Recomputation recomputation(context_, view_, {});;) {
    const auto [part, is_last] = co_await recomputation.take_part(window, marks);
    if (part.error) co_return part;
    co_await add_pages(part, pages);
    if (is_last) co_return slice_of(part, 0, 0);
  }
}

Task<> WindowWriter::add_pages(WindowResult part, SavedPages& pages) {
  for (size_t begin = 0; begin < part.rows.rows; begin += kRowsAtOnce) {
    std::vector<SavedRecord> records =
        co_await offload(context_.runtime, Priority::kScan,
                         [view = view_, rows = slice_of(part, begin, begin + kRowsAtOnce), pages] {
                           return pages_of(*view, rows, pages);
                         });
    pages.count += records.size();
    co_await write(std::move(records));
  }
}

Task<> WindowWriter::flush() {
  if (waiting_.empty()) co_return;
  const size_t count = waiting_.size();
  co_await write(co_await offload(context_.runtime, Priority::kScan,
                                  [view = view_, revision = revision_, all = std::exchange(waiting_, {})] {
                                    std::vector<SavedRecord> heads;
                                    heads.reserve(all.size());
                                    for (const auto& [window_version, pages] : all)
                                      heads.push_back(
                                          head_of(*view, window_version->result, revision, pages));
                                    return heads;
                                  }));
  context_.runtime.metrics()["window_finals_saved_total"] += static_cast<int64_t>(count);
  charge_.set(waiting_bytes_ = 0);
}

Task<> WindowWriter::finish(Timestamp through) {
  co_await flush();
  co_await request_.finish({feed::Progress::Kind::kStated, through});
}

Task<> WindowWriter::write(std::vector<SavedRecord> records) {
  using enum partition::Outcome;
  const std::vector<partition::Outcome> outcomes = co_await request_.write(as_batch(records), kWritePatience);
  for (const partition::Outcome outcome : outcomes) {
    // Only the cutoff makes one expired, and retention alone moves that.
    if (outcome != kSaved && outcome != kDuplicate && outcome != kConflict && outcome != kExpired)
      throw Error(sqlstate::kUnavailable, "a window came back {}", name_of(outcome));
  }
}

}  // namespace millrace::window
