#include "window/subscribe/paged_window.h"

namespace millrace::window {

PagedWindow::PagedWindow(const Context& context, Channel& channel, SharedView view,
                         SharedWindowVersion window_version, Priority priority, Required required)
    : context_(context),
      channel_(channel),
      view_(std::move(view)),
      window_version_(std::move(window_version)),
      priority_(priority),
      required_(required) {}

Task<SharedPages::Part> PagedWindow::next() {
  if (!rest_) {
    std::optional<Error> loss;
    try {
      co_return co_await next_shared();
    } catch (const Error& error) {
      if (!last_part_) throw;
      loss = error;
    }
    shared_ = nullptr;
    rest_.emplace(context_, view_, window_version_, std::bind_front(&PagedWindow::make_reader, this));
    co_await rest_->go_on_after(last_part_->result, *loss);
  }
  while (true) {
    const auto some = std::make_shared<WindowVersion>(co_await rest_->next());
    const bool more = rest_->has_more() && !some->result.error;
    if (!more || some->result.rows.rows > 0) co_return {some, more};
  }
}

Task<SharedPages::Part> PagedWindow::next_shared() {
  while (true) {
    if (!shared_) shared_ = channel_.pages(window_version_, rows_given_, priority_);
    if (const std::optional<SharedPages::Part> part = co_await shared_->part_from(rows_given_)) {
      window_version_ = shared_->window_version();
      rows_given_ += part->rows->result.rows.rows;
      last_part_ = part->rows;
      co_return *part;
    }
    shared_ = nullptr;
  }
}

std::unique_ptr<WindowReader> PagedWindow::make_reader(TimeRange ends) const {
  auto reader = std::make_unique<WindowReader>(context_, view_, ReadRequest{view_->def, ends});
  reader->require(required_);
  return reader;
}

}  // namespace millrace::window
