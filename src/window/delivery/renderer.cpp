#include "window/delivery/renderer.h"

#include "base/stoppable.h"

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
    tasks_.spawn(run(rendering, priority));
  }
  if (!rendering->events) co_await rendering->done.wait();
  co_return *rendering->events;
}

// Not a task of any one subscriber's, which may leave while others wait.
Task<> Renderer::run(std::shared_ptr<Rendering> rendering, Priority priority) {
  rendering->events = co_await offload_stoppable(
      runtime_, priority, [view = view_, filter = filter_, delivery = rendering->delivery] {
        return render(*view, filter, delivery);
      });
  rendering->done.notify();
}

void Renderer::tick() {
  while (!renderings_.empty() && runtime_.now() - renderings_.front()->started > kRenderingsKeptFor)
    renderings_.pop_front();
}

}  // namespace millrace::window
