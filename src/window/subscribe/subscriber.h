// One subscriber's views, in one stream of events.
#pragma once

#include <map>

#include "window/subscribe/view_subscription.h"

namespace millrace::window {

class Subscriber final : public Subscription {
 public:
  Subscriber(const Context& context, Channels& channels, Backlog& backlog, const SubscribeRequest& request);

  Task<std::vector<EventPtr>> next() override { return outbox_.take(); }
  Future<> evicted() const override { return outbox_.evicted(); }
  std::string cursor_suffix(const Event& event) const override;

 private:
  Task<> report_progress(Signal& heartbeat);

  Outbox outbox_;
  std::map<uint32_t, ViewSubscription> views_;  // By id.
  TaskScope tasks_;
};

}  // namespace millrace::window
