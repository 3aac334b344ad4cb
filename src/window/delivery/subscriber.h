// One subscriber's views, in one stream of events.
#pragma once

#include <list>

#include "window/delivery/view_subscription.h"

namespace millrace::window {

class Subscriber final : public Subscription {
 public:
  Subscriber(const Context& context, Channels& channels, Backlog& backlog, const SubscribeRequest& request);

  Task<std::vector<EventPtr>> next() override { return outbox_.take(); }
  Future<> evicted() const override { return outbox_.evicted(); }

 private:
  Task<> report_progress(Signal& heartbeat);

  Outbox outbox_;
  std::list<ViewSubscription> views_;
  TaskScope tasks_;
};

}  // namespace millrace::window
