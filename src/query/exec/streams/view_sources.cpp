// A view's history, and subscriptions to it, as rows.
#include <fmt/ranges.h>

#include <deque>
#include <set>

#include "base/handle.h"
#include "column/builder.h"
#include "format/print.h"
#include "partition/clock/client.h"
#include "query/engine.h"
#include "query/exec/core/page.h"
#include "query/exec/streams/sources.h"
#include "query/exec/streams/subscription_source.h"
#include "query/parse/errors.h"
#include "window/definition/plan.h"

namespace millrace::query {
namespace {

void add_constant(Batch& batch, const Expr& value) {
  batch.columns.push_back(expr::repeat(value, batch.rows));
}

Expr text_or_null(std::string_view text) { return text.empty() ? expr::null(expr::kText) : expr::text(text); }

Expr listed(std::span<const std::string> feeds) {
  return text_or_null(fmt::format("{}", fmt::join(feeds, ",")));
}

// Gives the start once. Whenever it is asked for more, it checks that the cutoff has not passed that since.
class ViewStart : public Stream {
 public:
  ViewStart(Run& run, window::ViewPtr view) : run_(run), view_(std::move(view)) {}

  Task<std::optional<Batch>> next() override {
    if (from_) {
      co_await check();
      co_return std::nullopt;
    }
    const window::WholeWindows whole = co_await run_.engine.windows.whole_windows(view_);
    if (!whole.warning.empty()) run_.warn(Error(code::kWarning, "{}", whole.warning));
    from_ = whole.from;
    Batch start{.rows = 1};
    add_constant(start, expr::constant(expr::kTimestamp, micros(whole.from)));
    co_return start;
  }

 private:
  // The clock has every cutoff before any partition does. This node's copy of it may not.
  Task<> check() {
    const Timestamp cutoff =
        (co_await partition::read_clock(run_.engine.router(), view_->table)).marks.cutoff;
    if (cutoff > kBeginningOfTime && view_->whole_from(cutoff) > *from_) {
      throw Error(sqlstate::kUnavailable,
                  "retention removed records of view \"{}\" while it was being read; read it again",
                  view_->name);
    }
  }

  Run& run_;
  window::ViewPtr view_;
  std::optional<Timestamp> from_;
};

class ViewStream : public Stream {
 public:
  ViewStream(Run& run, window::ReadRequest request)
      : run_(run), view_(request.view), reading_(run.engine.windows.read(std::move(request))) {}

  // Small windows go many to a batch, unless the query may want only the first few.
  Task<std::optional<Batch>> next() override {
    std::optional<Batch> first = co_await next_window();
    if (!first || first->rows >= kSmallRows || windows_read_ < kSingleWindows || !reading_->has_ready())
      co_return first;
    BatchBuilder all(types_of(*first));
    all.append(*first);
    while (all.size() < kSmallRows && reading_->has_ready()) {
      if (const std::optional<Batch> rows = co_await next_window()) all.append(*rows);
    }
    co_return all.view();
  }

 private:
  static constexpr size_t kSmallRows = 2048;
  static constexpr size_t kSingleWindows = 64;

  Task<std::optional<window::WindowResult>> next_result() {
    std::optional<Error> failure;
    try {
      co_return co_await reading_->next();
    } catch (const Error& error) {
      if (!window::may_quote_a_record(error)) throw;
      failure = error;
    }
    co_await run_.rights->check();
    throw window::may_see_records(*run_.rights, *view_) ? *failure
                                                        : window::without_records(*failure, *view_);
  }

  Task<std::optional<Batch>> next_window() {
    ++windows_read_;
    std::optional<window::WindowResult> result = co_await next_result();
    if (const std::optional<Error> missing = reading_->warning(); missing && !std::exchange(warned_, true)) {
      run_.warn(Error(code::kWarning, "the result is incomplete: {}", missing->message()));
    }
    if (windows_read_ == 1) {
      if (const std::string cut = reading_->cut_window_warning(); !cut.empty())
        run_.warn(Error(code::kWarning, "{}", cut));
    }
    if (!result) co_return std::nullopt;
    run_.memory->usage()->rows_read += result->rows.rows;
    result->rows.columns.resize(view_->columns.size());
    add_constant(result->rows, expr::text(name_of(result->status)));
    add_constant(result->rows, listed(result->missing_feeds));
    warn_of_missing_feeds(*result);
    co_return std::move(result->rows);
  }

  void warn_of_missing_feeds(const window::WindowResult& result) {
    for (const std::string& feed : result.missing_feeds) {
      if (!feeds_warned_of_.insert(feed).second) continue;
      run_.warn(Error(
          code::kWarning,
          "the window ending at {} was closed without feed \"{}\"; the column missing_feeds shows all such",
          format::to_rfc3339(micros(window::window_of(view_->plan).shown(result.window).end)), feed));
    }
  }

  Run& run_;
  window::ViewPtr view_;
  std::unique_ptr<window::Reading> reading_;
  size_t windows_read_ = 0;
  bool warned_ = false;
  std::set<std::string> feeds_warned_of_;
};

// A window stays in memory for as long as its reader takes. Once too many do, further ones wait on disk.
class SpillingWindows : public Stream {
 public:
  SpillingWindows(Run& run, std::unique_ptr<Stream> windows) : run_(run), windows_(std::move(windows)) {}

  Task<std::optional<Batch>> next() override {
    Runtime& runtime = run_.engine.runtime();
    if (pages_.empty()) {
      counted_.reset();
      std::optional<Batch> rows = co_await windows_->next();
      if (!rows || try_to_count(*rows)) co_return rows;
      pages_ = co_await offload(runtime, Priority::kScan, [memory = run_.memory, all = std::move(*rows)] {
        return spill_backwards(memory, all);
      });
    }
    PagePtr page = std::move(pages_.back());
    pages_.pop_back();
    co_return co_await read(runtime, std::move(page));
  }

 private:
  // Reads go on with full disks, within the memory for queries.
  static PagePtr spill_or_charge(const MemoryPtr& memory, const Batch& rows) {
    try {
      return spill(memory, rows);
    } catch (const Error& error) {
      if (!error.is(code::kDiskFull) && !error.is(sqlstate::kIo)) throw;
      return std::make_shared<Page>(memory, to_bytes(rows), Page::Place::kMemory);
    }
  }

  static Pages spill_backwards(const MemoryPtr& memory, const Batch& rows) {
    const size_t page_rows =
        1 + rows.rows * memory->batch_bytes_max(rows.columns.size()) / rows.memory_bytes();
    Pages pages;
    for (size_t first = 0; first < rows.rows; first += page_rows)
      pages.push_back(spill_or_charge(memory, rows.slice(first, std::min(first + page_rows, rows.rows))));
    std::ranges::reverse(pages);
    return pages;
  }

  bool try_to_count(const Batch& rows) {
    const std::shared_ptr<QueryPool> pool = run_.engine.pool;
    const size_t bytes = rows.memory_bytes();
    const size_t bytes_max = pool->budget.limit_bytes() / 32;
    if (pool->window_bytes > bytes_max && bytes > pool->batch_bytes_max(rows.columns.size())) return false;
    pool->window_bytes += bytes;
    counted_ = on_release([pool, bytes] { pool->window_bytes -= bytes; });
    return true;
  }

  Run& run_;
  std::unique_ptr<Stream> windows_;
  std::shared_ptr<void> counted_;
  Pages pages_;
};

class SubscriptionStream : public Stream {
 public:
  SubscriptionStream(Run& run, window::SubscribeRequest request)
      : run_(run),
        outputs_(window::parse_plan(request.views.front()->plan).outputs),
        subscription_(run.engine.windows.subscribe(std::move(request))) {
    tasks_.spawn(await_eviction());
  }

  Task<std::optional<Batch>> next() override {
    while (ready_.empty()) {
      run_.working_since.reset();
      run_.leave_place();
      std::vector<window::EventPtr> events = co_await subscription_->next();
      co_await run_.take_place();
      co_await run_.rights->check();
      run_.working_since = run_.engine.runtime().now();
      window::hide_records(events, *run_.rights);
      for (const window::EventPtr& event : events) {
        if (event->type != window::Event::Type::kProgress) take(*event);
      }
    }
    Batch rows = std::move(ready_.front());
    ready_.pop_front();
    co_return rows;
  }

 private:
  Task<> await_eviction() {
    co_await subscription_->evicted();
    ready_.clear();
    try {
      co_await subscription_->next();
    } catch (const Error& error) {
      run_.eviction = error;
    }
  }

  // A large window's last part may be empty, so each part's last row waits to see if it gets the cursor.
  void take(const window::Event& event) {
    if (Batch row = std::exchange(last_row_, {}); row.rows > 0 && !event.error) {
      add_rows(event, std::move(row), false, event.rows.rows == 0);
      if (event.rows.rows == 0) return;
    }
    if (const size_t count = event.rows.rows; event.whole && event.more && count > 0) {
      last_row_ = event.rows.slice(count - 1, count);
      return add_rows(event, event.rows.slice(0, count - 1), false, false);
    }
    add(event);
  }

  void add(const window::Event& event) {
    if (event.type == window::Event::Type::kChanged || (event.error && is_closed(event.status)))
      return add_rows(event, window_alone(event.window), false, true);
    // Only a row can say that the rows which were sent for this window no longer hold.
    if (event.whole && event.rows.rows == 0) return add_rows(event, window_alone(event.window), true, true);
    add_rows(event, event.removed, true, event.rows.rows == 0);
    add_rows(event, event.rows, false, true);
  }

  // A row that is NULL except for the window's edges.
  Batch window_alone(TimeRange window) const {
    Batch row{.rows = 1};
    for (const Expr& output : outputs_) {
      const Timestamp edge = output.index == window::ViewPlan::kWindowStart ? window.begin : window.end;
      add_constant(row, is_window_edge(output) ? expr::constant(expr::kTimestamp, micros(edge))
                                               : expr::null(output.type));
    }
    return row;
  }

  void add_rows(const window::Event& event, Batch rows, bool removed, bool ends_event) {
    if (rows.rows == 0) return;
    run_.memory->usage()->rows_read += rows.rows;
    rows.columns.resize(outputs_.size());  // The view may have been replaced by one with more.
    add_constant(rows,
                 expr::text(event.type == window::Event::Type::kChanged ? "changed" : name_of(event.status)));
    add_constant(rows, expr::constant(expr::kBigint, int64_t{event.revision}));
    add_constant(rows, expr::boolean(removed));
    add_constant(rows, listed(event.missing_feeds));
    add_constant(rows, text_or_null(event.error ? event.error->message() : ""));
    // Resuming from a cursor skips its whole window, so only the window's last row has it.
    ColumnBuilder cursors(expr::kText);
    cursors.add_nulls(rows.rows - 1);
    cursors.append(
        expr::repeat(text_or_null(ends_event ? event.cursor + subscription_->cursor_suffix(event) : "")), 0,
        1);
    rows.columns.push_back(cursors.view());
    for (const Timestamp edge : {event.window.begin, event.window.end})
      add_constant(rows, expr::constant(expr::kTimestamp, micros(edge)));
    add_constant(rows, event.restatement ? expr::constant(expr::kBigint, int64_t{*event.restatement})
                                         : expr::null(expr::kBigint));
    add_constant(rows, expr::boolean(event.whole));
    ready_.push_back(std::move(rows));
  }

  Run& run_;
  std::vector<Expr> outputs_;
  std::unique_ptr<window::Subscription> subscription_;
  std::deque<Batch> ready_;
  Batch last_row_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<Stream> open_view(Run& run, window::ReadRequest request) {
  request.allow_incomplete = run.allow_incomplete;
  const bool in_parts = request.in_parts;
  auto windows = std::make_unique<ViewStream>(run, std::move(request));
  if (!in_parts) return windows;
  return std::make_unique<SpillingWindows>(run, std::move(windows));
}

std::unique_ptr<Stream> open_start_of_view(Run& run, window::ViewPtr view) {
  return std::make_unique<ViewStart>(run, std::move(view));
}

Schema subscription_columns(const catalog::ViewDef& view) {
  Schema columns = view.columns;
  columns.insert(columns.end(), {{"window_status", expr::kText},
                                 {"revision", expr::kBigint},
                                 {"removed", expr::kBoolean},
                                 {"missing_feeds", expr::kText},
                                 {"error", expr::kText},
                                 {"cursor", expr::kText},
                                 {"window_start", expr::kTimestamp},
                                 {"window_end", expr::kTimestamp},
                                 {"restatement", expr::kBigint},
                                 {"whole", expr::kBoolean}});
  return columns;
}

std::unique_ptr<Stream> open_subscription(Run& run, window::SubscribeRequest request) {
  request.is_reading = std::bind_front(run.has_read_within, window::kStall);
  return std::make_unique<SubscriptionStream>(run, std::move(request));
}

}  // namespace millrace::query
