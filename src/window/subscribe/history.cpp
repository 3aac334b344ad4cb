#include "window/subscribe/history.h"

#include "base/bugs.h"

namespace millrace::window {
namespace {

// A subscriber that falls further behind the others than this reads for itself.
constexpr size_t kKeptBytesMax = size_t{16} << 20;

}  // namespace

History::History(const Context& context, const SharedView& view, Timestamp after, Timestamp through,
                 Terms terms, std::shared_ptr<const Subtotals> subtotals)
    : context_(context),
      through_(through),
      terms_(terms),
      reader_(std::make_unique<WindowReader>(context, view,
                                             ReadRequest{view->def, {after + 1us, through + 1us}})),
      windows_(after),
      extended_(context.runtime),
      charge_(context) {
  ++context.runtime.metrics()["window_history_reads_total"];
  // A record can be late for a stacked view's source, and in time for its own first final.
  reader_->require({through, terms.restated, terms.takes_rows, view->is_stacked(), terms.sends_after, true});
  reader_->use(std::move(subtotals));
  reader_->include_empty(terms.including_empty);
  if (!terms.only.empty()) reader_->keep_to(terms.only);
  reader_->join_convoys([this] {
    if (!std::exchange(awaits_leaders_, true)) extended_.notify();
  });
}

bool History::can_go_on_from(Timestamp after, const Terms& terms) const {
  return !is_abandoned_ && terms.restated <= terms_.restated && (terms_.takes_rows || !terms.takes_rows) &&
         terms.only.ranges() == terms_.only.ranges() && terms.including_empty == terms_.including_empty &&
         terms.sends_after >= terms_.sends_after && windows_.from() <= after &&
         (after < windows_.through() || (after == windows_.through() && reader_));
}

Task<> History::extend() {
  if (tasks_.size() == 0) {
    const Future<bool> extended = extended_.wait();
    tasks_.spawn(read());
    co_await extended;
  } else {
    co_await extended_.wait();
  }
  if (error_) throw Error(*error_);
}

// Not a task of any one subscriber's, which may leave while others wait.
Task<> History::read() {
  const Instant now = reading_since_ = context_.runtime.now();
  windows_.trim(
      now, std::min({kKeptBytesMax, context_.memory->limit_bytes / 16, Readers::of(context_).share_bytes()}));
  windows_.drop_finals_through(spooled_through_);
  try {
    for (bool has_ready = true; has_ready; has_ready = reader_ && reader_->has_window_version()) {
      SharedWindowVersion window_version = co_await reader_->next_of_any_size();
      last_retired_ = reader_->last_retired();
      if (window_version) {
        if (window_version->spool) spooled_through_ = window_version->result.window.end;
        windows_.add_final(std::move(window_version), now);
      } else {
        windows_.advance(through_);
        reader_ = nullptr;
      }
    }
  } catch (const std::exception& thrown) {
    const Error error = as_error(context_.runtime, thrown);
    error_ = error;
    reader_ = nullptr;
  }
  awaits_leaders_ = false;
  charge_.set(windows_.memory_bytes());
  extended_.notify();
}

}  // namespace millrace::window
