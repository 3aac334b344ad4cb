// Makes the events of those of a node's subscribers that have the same view and filter, once for all.
#pragma once

#include <list>

#include "window/definition/context.h"
#include "window/subscribe/backlog.h"
#include "window/subscribe/render.h"

namespace millrace::window {

// Only its subscribers may own it.
class Renderer : public std::enable_shared_from_this<Renderer> {
 public:
  Renderer(const Context& context, Backlog& backlog, SharedView view,
           const std::optional<expr::Expr>& filter);

  // Subscribers that are at the same place share one rendering.
  Task<Rendered> events_for(Delivery delivery, Priority priority);
  // The same, on disk. Throws if that fails or is full.
  Task<SharedSpool> spool_for(Delivery delivery, Priority priority);
  Task<uint64_t> digest_of(WindowResult result) const;
  // Call every second or two.
  void tick();

 private:
  struct Rendering {
    Delivery delivery;
    Instant started;
    Signal done;
    bool is_done = false;
    Rendered rendered;
    SharedSpool spool;
    std::optional<Error> failure;
  };

  struct Kept {
    std::shared_ptr<Rendering> rendering;
    std::shared_ptr<void> counted;  // Once it is done.
    int64_t takers = 1;
  };

  Task<std::shared_ptr<Rendering>> rendering_of(Delivery delivery, Priority priority);
  Task<> run(std::shared_ptr<Rendering> rendering, Priority priority);
  Task<> fill(Rendering& rendering, Priority priority);
  Task<Rendered> render_in_parallel(Delivery delivery, Priority priority);
  void count(const std::shared_ptr<Rendering>& rendering);

  Runtime& runtime_;
  Backlog& backlog_;
  std::shared_ptr<SpillSpace> spill_;
  SharedView view_;
  std::optional<expr::Evaluator> filter_;
  std::list<Kept> renderings_;
  TaskScope tasks_;
};

}  // namespace millrace::window
