// One subscriber's views, in one stream of events.
#pragma once

#include <list>
#include <map>

#include "base/bugs.h"
#include "window/subscribe/purge.h"
#include "window/subscribe/view_subscription.h"

namespace millrace::window {

class Subscriber final : public Subscription {
 public:
  using All = std::list<Subscriber*>;

  // It is in `all` for as long as it lives.
  Subscriber(const Context& context, Channels& channels, Backlog& backlog, All& all,
             const SubscribeRequest& request);

  // Answers that request.
  static Task<std::monostate> purge(Runtime& runtime, const All& all, PurgeSubscribers request);

  Task<std::vector<EventPtr>> next() override { return outbox_.take(); }
  Future<> evicted() const override { return outbox_.evicted(); }
  std::string cursor_suffix(const Event& event) const override;

 private:
  Task<> report_progress(Signal& heartbeat);
  Task<> catch_up_or_end(PurgeSubscribers request, std::shared_ptr<void> awaited);

  Runtime& runtime_;
  Instant began_at_;
  std::shared_ptr<void> place_;  // In `all`.
  Outbox outbox_;
  std::map<uint32_t, ViewSubscription> views_;  // By id.
  GuardedScope tasks_{runtime_, [this](const Error& error) { outbox_.fail(error); }};
};

}  // namespace millrace::window
