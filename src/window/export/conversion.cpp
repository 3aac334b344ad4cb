#include "window/export/conversion.h"

#include <spdlog/spdlog.h>

#include "window/export/writer.h"
#include "window/read/saved.h"

namespace millrace::window {

Task<TimeRange> convert_some(const Context& context, feed::Client& feeds, SharedView view,
                             partition::TableId saved_in, TimeRange ends, Timestamp saved_through,
                             std::optional<uint32_t> token) {
  const Instant until = context.runtime.now() + 1s;
  SavedReader reader(context, view, false);
  std::optional<WindowWriter> writer;
  while (!is_empty(ends) && context.runtime.now() < until) {
    auto [windows, rest] = co_await reader.list(saved_in, ends, token.value_or(0));
    const partition::ClockState& marks = context.partitions.clock(view->table())->reading().marks;
    for (SavedWindow& window : std::exchange(windows, {})) {
      if ((token && (window.forget_erased_values(marks, view->def->reach) || !window.head.patches.empty())) ||
          window.record.is_old())
        windows.push_back(std::move(window));
    }
    const std::vector<SharedWindowVersion> loaded = co_await reader.load(saved_in, windows, {});
    if (loaded.size() < windows.size()) rest = ends;
    for (size_t i = 0; i < loaded.size(); ++i) {
      const HeadRecord& old = windows[i].record;
      if (i > 0 && context.runtime.now() >= until) {
        rest = {old.window_end, ends.end};
        break;
      }
      if (!writer) writer.emplace(context, feeds, view, saved_in, token);
      try {
        Head head = co_await writer->add_rows(loaded[i]);
        head.counted_through = windows[i].head.counted_through;
        const int64_t number =
            old.is_old() ? head_number(old.restated()) - 1 + old.number % 2 : old.number + 1;
        co_await writer->add_head(number, old.window_end, std::move(head));
      } catch (const Error& error) {
        if (!error.is(sqlstate::kDamaged)) throw;
        spdlog::warn("a saved window stays as it is: {}", error.message());
      }
    }
    ends = intersection(rest, {.begin = reader.cutoff()});
  }
  if (writer) co_await writer->finish(saved_through);
  co_return ends;
}

}  // namespace millrace::window
