#include "window/subscribe/renderer.h"

#include "base/bugs.h"
#include "base/stoppable.h"

namespace millrace::window {
namespace {

constexpr Duration kRenderingsKeptFor = 2s;
constexpr size_t kRenderingsMax = 64;
// A few milliseconds of work, so that other views' finals come between a large one's jobs.
constexpr size_t kEventsPerJob = 4;
// More than there are workers, or those would wait for the event loop after each.
constexpr size_t kJobsPerWorker = 4;

// One change can bring thousands of these, and on a busy node each job waits for a processor twice.
bool is_empty_restatement(const Delivery& delivery) {
  return delivery.is_restated && delivery.window_version->result.rows.rows == 0 && !delivery.previous &&
         delivery.changes.empty() && !delivery.deflates;
}

}  // namespace

Renderer::Renderer(const Context& context, Backlog& backlog, SharedView view,
                   const std::optional<expr::Expr>& filter)
    : runtime_(context.runtime),
      backlog_(backlog),
      spill_(context.spill),
      view_(std::move(view)),
      filter_(filter) {}

Task<Rendered> Renderer::events_for(Delivery delivery, Priority priority) {
  if (is_empty_restatement(delivery)) co_return render(*view_, filter_, delivery);
  co_return (co_await rendering_of(std::move(delivery), priority))->rendered;
}

Task<SharedSpool> Renderer::spool_for(Delivery delivery, Priority priority) {
  delivery.is_spooled = true;
  co_return (co_await rendering_of(std::move(delivery), priority))->spool;
}

Task<uint64_t> Renderer::digest_of(WindowResult result) const {
  co_return co_await offload_stoppable(runtime_, Priority::kScan, [view = view_, filter = filter_, result] {
    return window::digest_of(*view, filter, result);
  });
}

Task<std::shared_ptr<Renderer::Rendering>> Renderer::rendering_of(Delivery delivery, Priority priority) {
  const auto found = std::ranges::find_if(
      renderings_, [&](const Kept& kept) { return kept.rendering->delivery == delivery; });
  const auto rendering = found != renderings_.end()
                             ? found->rendering
                             : std::make_shared<Rendering>(delivery, runtime_.now(), Signal(runtime_));
  if (found == renderings_.end()) {
    if (weak_from_this().use_count() > 1) renderings_.push_back({rendering});
    if (renderings_.size() > kRenderingsMax) renderings_.pop_front();
    ++runtime_.metrics()["window_renderings_total"];
    tasks_.spawn(run(rendering, priority));
  } else if (delivery.more && ++found->takers >= weak_from_this().use_count()) {
    renderings_.erase(found);  // A window's pages would push out all other renderings.
  }
  if (!rendering->is_done) co_await rendering->done.wait();
  if (rendering->failure) throw Error(*rendering->failure);
  co_return rendering;
}

// Not a task of any one subscriber's, which may leave while others wait.
Task<> Renderer::run(std::shared_ptr<Rendering> rendering, Priority priority) {
  try {
    co_await fill(*rendering, priority);
  } catch (const std::exception& thrown) {
    rendering->failure = as_error(runtime_, thrown);
  }
  rendering->is_done = true;
  count(rendering);
  rendering->done.notify();
}

Task<> Renderer::fill(Rendering& rendering, Priority priority) {
  if (rendering.delivery.is_spooled) {
    const auto spooled = [view = view_, filter = filter_, delivery = rendering.delivery, space = spill_] {
      const auto spool = std::make_shared<Spool>(space);
      render(*view, filter, delivery, *spool);
      return spool;
    };
    rendering.spool = co_await offload_stoppable(runtime_, priority, spooled);
  } else if (rendering.delivery.json &&
             rendering.delivery.window_version->result.rows.rows > kEventsPerJob * Event::kRowsMax) {
    rendering.rendered = co_await render_in_parallel(rendering.delivery, priority);
  } else {
    rendering.rendered = co_await offload_stoppable(
        runtime_, priority, [view = view_, filter = filter_, delivery = rendering.delivery] {
          return render(*view, filter, delivery);
        });
  }
}

Task<Rendered> Renderer::render_in_parallel(Delivery delivery, Priority priority) {
  const Drafts drafts = co_await offload_stoppable(
      runtime_, priority,
      [view = view_, filter = filter_, delivery] { return draft(*view, filter, delivery); });
  Rendered rendered{std::vector<EventPtr>(drafts.events.size()), drafts.digest};
  const auto print = [&](size_t job) -> Task<> {
    const auto rest = std::span(drafts.events).subspan(job * kEventsPerJob);
    std::vector<Draft> some(rest.begin(),
                            rest.begin() + std::min<ptrdiff_t>(std::ssize(rest), kEventsPerJob));
    const std::vector<EventPtr> events = co_await offload(
        runtime_, priority, [view = view_, some = std::move(some), deflates = delivery.deflates] {
          std::vector<EventPtr> events;
          events.reserve(some.size());
          for (const Draft& one : some)
            events.push_back(std::make_shared<Event>(with_json(*view, one, deflates)));
          return events;
        });
    std::ranges::copy(events, &rendered.events[job * kEventsPerJob]);
  };
  co_await for_each_index(runtime_, (drafts.events.size() + kEventsPerJob - 1) / kEventsPerJob,
                          kJobsPerWorker * runtime_.worker_count(), print);
  co_return rendered;
}

void Renderer::count(const std::shared_ptr<Rendering>& rendering) {
  const auto kept = std::ranges::find(renderings_, rendering, &Kept::rendering);
  if (kept == renderings_.end()) return;
  size_t bytes = 0;
  for (const SharedWindowVersion& window_version :
       {rendering->delivery.window_version, rendering->delivery.previous})
    bytes += window_version ? window_version->memory_bytes() : 0;
  kept->counted = backlog_.keep(rendering->rendered.events, bytes, [this, kept] { renderings_.erase(kept); });
}

void Renderer::tick() {
  while (!renderings_.empty() && runtime_.now() - renderings_.front().rendering->started > kRenderingsKeptFor)
    renderings_.pop_front();
}

}  // namespace millrace::window
