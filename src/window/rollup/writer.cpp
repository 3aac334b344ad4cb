#include "window/rollup/writer.h"

#include "window/delivery/pages.h"

namespace millrace::window {
namespace {

constexpr Duration kWritePatience = 30s;
constexpr size_t kWaitingBytesMax = 2 << 20;
constexpr size_t kRowsAtOnce = 8 * Piece::kPageRows;
// A table's clock finds what has expired at least every 10 s.
constexpr Duration kExpiryPatience = 15s;

}  // namespace

WindowWriter::WindowWriter(const Context& context, feed::Client& feeds, SharedView view,
                           partition::TableId saved_in, int64_t revision)
    : context_(context),
      view_(std::move(view)),
      revision_(revision),
      request_(feeds.begin(context.router.table(saved_in), "")),
      charge_(context) {}

Task<> WindowWriter::add(SharedEdition edition) {
  const WindowResult& result = edition->result;
  // With more memory it would have had rows, so its records must stay.
  if (result.error && result.error->is(sqlstate::kOutOfMemory)) throw Error(*result.error);
  SavedPages pages{.revision = static_cast<int64_t>(context_.runtime.random())};
  if (edition->is_paged()) {
    for (PageReader reader(context_, view_, edition); reader.has_more();)
      co_await add_pages(co_await reader.next(), pages);
  } else if (!fits_in_head(result)) {
    co_await add_pages(result, pages);
  }
  if (pages.count > 0) edition = std::make_shared<Edition>(slice_of(result, 0, 0));
  charge_.set(waiting_bytes_ += edition->memory_bytes());
  waiting_.emplace_back(std::move(edition), pages.count > 0 ? pages : SavedPages());
  if (waiting_bytes_ >= kWaitingBytesMax) co_await flush();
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
                                    for (const auto& [edition, pages] : all)
                                      heads.push_back(head_of(*view, edition->result, revision, pages));
                                    return heads;
                                  }));
  context_.runtime.metrics()["window_finals_saved_total"] += static_cast<int64_t>(count);
  charge_.set(waiting_bytes_ = 0);
}

Task<> WindowWriter::finish(Timestamp through) {
  co_await flush();
  if (expired_through_) co_await give_up_expired();
  co_await request_.finish({feed::Progress::Kind::kStated, through});
}

Task<> WindowWriter::write(std::vector<SavedRecord> records) {
  using enum partition::Outcome;
  const std::vector<partition::Outcome> outcomes = co_await request_.write(as_batch(records), kWritePatience);
  for (size_t i = 0; i < records.size(); ++i) {
    if (outcomes[i] == kExpired) {
      expired_through_ = std::max(expired_through_, {records[i].window_end});
    } else if (outcomes[i] != kSaved && outcomes[i] != kDuplicate && outcomes[i] != kConflict) {
      throw Error(sqlstate::kUnavailable, "a window came back {}", name_of(outcomes[i]));
    }
  }
}

// A leader goes by the time alone. Only the table's clock can tell that the time has not leapt.
Task<> WindowWriter::give_up_expired() {
  const partition::TableId table = request_.table()->id;
  for (const Instant deadline = context_.runtime.now() + kExpiryPatience;
       context_.runtime.now() < deadline;) {
    const partition::Marks marks = (co_await partition::read_clock(context_.router, table)).marks;
    if (marks.cutoff > *expired_through_) co_return;
    if (marks.expiring_before > *expired_through_)
      co_return co_await partition::expire(context_.router, table, *expired_through_ + 1us);
    co_await sleep(context_.runtime, 1s);
  }
  throw Error(sqlstate::kUnavailable, "a window came back expired, and the table's clock does not agree");
}

}  // namespace millrace::window
