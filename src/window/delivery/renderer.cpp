#include "window/delivery/renderer.h"

namespace millrace::window {
namespace {

constexpr Duration kRenderingsKeptFor = 2s;
constexpr size_t kRenderingsMax = 64;

}  // namespace

Renderer::Renderer(Runtime& runtime, SharedView view, const std::optional<expr::Expr>& filter)
    : runtime_(runtime), view_(std::move(view)), filter_(filter) {}

Task<std::vector<EventPtr>> Renderer::events_for(Delivery delivery, Priority priority) {
  const auto found = std::ranges::find(renderings_, delivery, &Rendering::delivery);
  const auto rendering = found != renderings_.end()
                             ? *found
                             : std::make_shared<Rendering>(delivery, runtime_.now(), Signal(runtime_));
  if (found == renderings_.end()) {
    if (weak_from_this().use_count() > 1 && !delivery.more) renderings_.push_back(rendering);
    if (renderings_.size() > kRenderingsMax) renderings_.pop_front();
    ++runtime_.metrics()["window_renderings_total"];
    // Not a task of this subscriber's, which may leave while others wait.
    const auto events = std::make_shared<std::vector<EventPtr>>();
    runtime_.submit(
        priority,
        [events, view = view_, filter = filter_, delivery] { *events = render(*view, filter, delivery); },
        [events, rendering] {
          rendering->events = std::move(*events);
          rendering->done.notify();
        });
  }
  if (!rendering->events) co_await rendering->done.wait();
  co_return *rendering->events;
}

void Renderer::tick() {
  while (!renderings_.empty() && runtime_.now() - renderings_.front()->started > kRenderingsKeptFor)
    renderings_.pop_front();
}

}  // namespace millrace::window
