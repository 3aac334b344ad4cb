#include "window/delivery/channel.h"

namespace millrace::window {
namespace {

constexpr Duration kRenderingsKeptFor = 2s;
constexpr size_t kRenderingsMax = 64;

}  // namespace

Channel::Channel(Runtime& runtime, SharedView view, Timestamp through, uint32_t restated)
    : runtime_(runtime), view_(std::move(view)), changed_(runtime) {
  bulletin_.skip_to(through, restated);
}

void Channel::apply(News news) {
  bulletin_.apply(std::move(news), runtime_.now());
  changed_.notify();
}

void Channel::tick() {
  const Instant now = runtime_.now();
  bulletin_.trim(now);
  if (revision_subscribers == 0) bulletin_.drop_provisional();
  while (!renderings_.empty() && now - renderings_.front()->started > kRenderingsKeptFor)
    renderings_.pop_front();
}

Task<std::vector<EventPtr>> Channel::events_for(Delivery delivery, Priority priority) {
  const auto found = std::ranges::find(renderings_, delivery, &Rendering::delivery);
  const auto rendering = found != renderings_.end()
                             ? *found
                             : std::make_shared<Rendering>(delivery, runtime_.now(), Signal(runtime_));
  if (found == renderings_.end()) {
    if (subscribers > 1) renderings_.push_back(rendering);
    if (renderings_.size() > kRenderingsMax) renderings_.pop_front();
    ++runtime_.metrics()["window_renderings_total"];
    // Not a task of this subscriber's, which may leave while others wait.
    const auto events = std::make_shared<std::vector<EventPtr>>();
    runtime_.submit(
        priority, [events, view = view_, delivery] { *events = render(*view, delivery); },
        [events, rendering] {
          rendering->events = std::move(*events);
          rendering->done.notify();
        });
  }
  if (!rendering->events) co_await rendering->done.wait();
  co_return *rendering->events;
}

}  // namespace millrace::window
