#include "window/merging/slow_view.h"

#include "base/bugs.h"

#include <spdlog/spdlog.h>

namespace millrace::window {

SlowView::SlowView(const Context& context, ResultLogSet& log_set, size_t piece_bytes_max)
    : runtime_(context.runtime),
      log_set_(log_set),
      finals_{Publisher(context, log_set, piece_bytes_max, nullptr, Publisher::For::kOneSlowView)},
      revisions_{Publisher(context, log_set, piece_bytes_max, nullptr, Publisher::For::kOneSlowView)} {}

void SlowView::publish_finals(Served view, PaneSnapshot holding, partition::ClockState marks) {
  enqueue(finals_, try_finals(std::move(view), std::move(holding), std::move(marks)));
}

void SlowView::revise(Served view, PaneSnapshot holding, Timestamp event_time, bool is_whole) {
  enqueue(revisions_, try_revisions(std::move(view), std::move(holding), event_time, is_whole));
}

void SlowView::enqueue(Lane& lane, Task<> work) {
  lane.next.emplace(std::move(work));
  if (lane.running.size() == 0) lane.running.spawn(run(lane));
}

Task<> SlowView::run(Lane& lane) {
  while (lane.next) {
    Task<> work = std::move(*lane.next);
    lane.next.reset();
    co_await work;
  }
}

Task<> SlowView::try_finals(Served view, PaneSnapshot holding, partition::ClockState marks) {
  try {
    co_await finals_.publisher.publish_finals(std::move(holding), marks, std::vector{view});
  } catch (const std::exception& thrown) {
    const Error error = as_error(runtime_, thrown);
    spdlog::warn("finals of view {} are left to its readers: {}", view.binding->view->def->name,
                 error.message());
    finals_.publisher.clear();
    if (pass_over(view.outlet->result_log, view.binding->view->windows, marks)) log_set_.announce();
  }
}

Task<> SlowView::try_revisions(Served view, PaneSnapshot holding, Timestamp event_time, bool is_whole) {
  Publisher& publisher = revisions_.publisher;
  try {
    std::vector<Publisher::Revision> revisions =
        co_await publisher.prepare(*holding.panes->set, std::vector{view});
    co_await publisher.revise(std::move(holding), event_time, is_whole, std::move(revisions));
  } catch (const std::exception& thrown) {
    const Error error = as_error(runtime_, thrown);
    spdlog::warn("view {} could not be revised: {}", view.binding->view->def->name, error.message());
    publisher.clear();
  }
}

}  // namespace millrace::window
