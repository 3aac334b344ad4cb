// One view's live results on a node that has subscribers to it.
#pragma once

#include "window/context.h"
#include "window/delivery/render.h"

namespace millrace::window {

class Channel {
 public:
  Channel(Runtime& runtime, SharedView view, Timestamp through, uint32_t restated);

  const SharedView& view() const { return view_; }
  const Bulletin& bulletin() const { return bulletin_; }
  // Notified when the bulletin has changed.
  Signal& changed() { return changed_; }

  void apply(News news);
  // Call every second or two.
  void tick();

  // Subscribers that are at the same place share one rendering.
  Task<std::vector<EventPtr>> events_for(Delivery delivery, Priority priority);

  int subscribers = 0;
  int revision_subscribers = 0;

 private:
  struct Rendering {
    Delivery delivery;
    Instant started;
    Signal done;
    std::optional<std::vector<EventPtr>> events;
  };

  Runtime& runtime_;
  SharedView view_;
  Bulletin bulletin_;
  Signal changed_;
  std::deque<std::shared_ptr<Rendering>> renderings_;
};

}  // namespace millrace::window
