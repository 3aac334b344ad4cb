#include "window/read/lasting_pages.h"

#include "window/read/reader.h"

namespace millrace::window {
namespace {

// In a row, with no row given between them.
constexpr int kLossesMax = 4;

// Whether some groups of one version of a closed window may be given with the others of another. Each record
// then counts once, and all join the same rows.
bool can_mix_versions(const Context& context, const View& view) {
  const partition::TablePtr table = context.router.table(view.table());
  return !view.is_stacked() && !view.ranking && view.def->dimensions.empty() && view.def->reach == 0us &&
         std::ranges::none_of(view.plan.keys, [&](const expr::Expr& key) { return can_change(key, *table); });
}

}  // namespace

bool may_pass(const Error& error) { return error.is(sqlstate::kUnavailable) || error.is(sqlstate::kIo); }

// The rows of an open window are in no order. Those of a top are all fetched before the first is given.
bool needs_spooling(const Context& context, const View& view, const WindowVersion& window_version) {
  if (!window_version.is_paged() || window_version.spool || window_version.saved) return false;
  return !is_closed(window_version.result.status) || (!view.ranking && !can_mix_versions(context, view));
}

LastingPages::LastingPages(const Context& context, SharedView view, SharedWindowVersion window_version,
                           MakeReader make_reader)
    : context_(context),
      view_(std::move(view)),
      make_reader_(std::move(make_reader)),
      window_(window_version->result.window),
      status_(window_version->result.status) {
  take(std::move(window_version));
}

// Null stands for a window without records.
void LastingPages::take(SharedWindowVersion window_version) {
  pages_.reset();
  unpaged_.reset();
  if (!window_version) {
    unpaged_ = {window_, status_};
    return;
  }
  if (last_key_.rows == 0) status_ = window_version->result.status;
  if (window_version->is_paged()) {
    pages_.emplace(context_, view_, std::move(window_version));
  } else {
    unpaged_ = window_version->result;
  }
}

Task<WindowResult> LastingPages::next() {
  while (true) {
    std::optional<Error> loss;
    try {
      WindowResult part;
      if (pages_) {
        part = co_await pages_->next();
      } else {
        part = std::exchange(unpaged_, {}).value();
      }
      if (losses_ > 0) part = after_key(part, last_key_);
      if (!part.error) part.status = status_;
      note_given(part);
      co_return part;
    } catch (const Error& error) {
      loss = error;
    }
    co_await read_again(*loss);
  }
}

Task<WindowResult> LastingPages::whole() {
  while (pages_) {
    std::optional<Error> loss;
    try {
      co_return co_await pages_->whole();
    } catch (const Error& error) {
      loss = error;
    }
    co_await read_again(*loss);
  }
  co_return std::exchange(unpaged_, {}).value();
}

Task<> LastingPages::go_on_after(const WindowResult& given, Error loss) {
  note_given(given);
  return read_again(std::move(loss));
}

void LastingPages::note_given(const WindowResult& part) {
  if (part.keys.rows == 0) return;
  last_key_ = part.keys.take(Rows{static_cast<uint32_t>(part.keys.rows - 1)});
  losses_ = 0;
}

Task<> LastingPages::read_again(Error loss) {
  const bool has_begun = last_key_.rows > 0;
  if (!may_pass(loss) || ++losses_ > kLossesMax ||
      (has_begun && !(is_closed(status_) && can_mix_versions(context_, *view_))))
    throw Error(loss);
  ++context_.runtime.metrics()["window_pages_lost_total"];
  pages_.reset();
  const std::unique_ptr<WindowReader> reader = make_reader_({window_.end, window_.end + 1us});
  SharedWindowVersion again = co_await reader->next_of_any_size();
  if (reader->last_retired())
    throw Error(sqlstate::kUnavailable, "retention has taken a large window while it was being read");
  if (has_begun && again && !is_closed(again->result.status)) throw loss_during_read(*view_);
  take(std::move(again));
}

}  // namespace millrace::window
