#include "window/subscribe/shared_pages.h"

#include "base/bugs.h"
#include "base/memory_gate.h"

namespace millrace::window {

SharedPages::SharedPages(const Context& context, SharedView view, SharedWindowVersion window_version,
                         Priority priority, size_t kept_bytes_max)
    : context_(context),
      view_(std::move(view)),
      window_version_(std::move(window_version)),
      priority_(priority),
      kept_bytes_max_(kept_bytes_max),
      changed_(context.runtime),
      charge_(context) {
  tasks_.spawn(read());
}

Task<std::optional<SharedPages::Part>> SharedPages::part_from(size_t row) {
  if (!can_go_on_from(row)) co_return std::nullopt;
  wanted_row_ = std::max(wanted_row_, row);
  changed_.notify();
  for (; row >= first_row_; co_await changed_.wait()) {
    for (const auto& [part, end_row] : kept_) {
      if (end_row <= row && part.more) continue;
      const WindowResult& result = part.rows->result;
      const size_t had = row - (end_row - result.rows.rows);
      co_return had == 0 ? part
                         : Part{std::make_shared<WindowVersion>(slice_of(result, had, SIZE_MAX)), part.more};
    }
    if (error_) throw Error(*error_);
  }
  co_return std::nullopt;
}

// It keeps one part ahead, which is merged while the one before is printed.
Task<> SharedPages::read() {
  size_t bytes = 0;
  try {
    std::shared_ptr<void> turn;
    if (is_near_memory_limit(context_.runtime))
      turn = co_await wait_for_memory(context_.runtime, BulkWork::kPages);
    if (needs_spooling(context_, *view_, *window_version_))
      window_version_ = co_await PageReader(context_, view_, window_version_, priority_).spooled();
    PageReader reader(context_, view_, window_version_, priority_);
    for (size_t rows = 0; kept_.empty() || kept_.back().part.more;) {
      const size_t bytes_max = context_.memory->is_short() ? 0 : kept_bytes_max_;
      for (; kept_.size() > 1 && bytes > bytes_max && kept_.front().end_row <= wanted_row_;
           kept_.pop_front()) {
        first_row_ = kept_.front().end_row;
        charge_.set(bytes -= kept_.front().part.rows->memory_bytes());
      }
      if (kept_.size() > 1 && kept_[kept_.size() - 2].end_row > wanted_row_) {
        co_await changed_.wait();
        continue;
      }
      const auto some = std::make_shared<WindowVersion>(co_await reader.next());
      const bool more = reader.has_more() && !some->result.error;
      if (more && some->result.rows.rows == 0) continue;
      kept_.push_back({{some, more}, rows += some->result.rows.rows});
      charge_.set(bytes += some->memory_bytes());
      changed_.notify();
    }
  } catch (const std::exception& thrown) {
    const Error error = as_error(context_.runtime, thrown);
    error_ = error;
    changed_.notify();
  }
}

}  // namespace millrace::window
