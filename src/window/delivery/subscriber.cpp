#include "window/delivery/subscriber.h"

namespace millrace::window {

Subscriber::Subscriber(const Context& context, Channels& channels, Backlog& backlog,
                       const SubscribeRequest& request)
    : outbox_(context.runtime, backlog, request.is_reading) {
  std::map<uint32_t, ViewSubscription::Options> options;
  for (const ViewPtr& view : request.views)
    options[view->id] = {request.finals_only, request.json, {}, request.from};
  for (const auto& [view, filter] : request.filters) options.at(view).filter = filter;
  if (options.empty()) throw Error(sqlstate::kInvalidParameter, "name a view to subscribe to");
  for (const std::string& text : request.after) {
    const Cursor cursor = Cursor::parse(text);
    if (cursor.cluster != 0 && cursor.cluster != context.catalog.state()->cluster)
      throw Error(sqlstate::kInvalidParameter, "cursor \"{}\" belongs to another cluster", text);
    const auto found = options.find(cursor.view);
    if (found == options.end())
      throw Error(sqlstate::kInvalidParameter, "cursor \"{}\" belongs to another view", text);
    if (found->second.after) throw Error(sqlstate::kInvalidParameter, "a view can have only one cursor");
    found->second.after = cursor;
  }
  for (const ViewPtr& view : request.views) {
    if (const auto taken = options.extract(view->id)) {
      views_.emplace_back(context, channels, outbox_, context.views.compiled(view), taken.mapped());
    }
  }
  for (ViewSubscription& view : views_) tasks_.spawn(view.run());
  tasks_.spawn(report_progress(channels.heartbeat()));
}

Task<> Subscriber::report_progress(Signal& heartbeat) {
  while (true) {
    co_await heartbeat.wait();
    // All or none, since there may be more views than the outbox has room for.
    const bool has_room = outbox_.has_room();
    for (ViewSubscription& view : views_) {
      if (has_room) view.report_progress();
    }
  }
}

}  // namespace millrace::window
