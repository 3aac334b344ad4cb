#include "window/subscribe/subscriber.h"

namespace millrace::window {

Subscriber::Subscriber(const Context& context, Channels& channels, Backlog& backlog,
                       const SubscribeRequest& request)
    : outbox_(context.runtime, backlog, request.is_reading) {
  std::map<uint32_t, ViewSubscription::Options> options;
  for (const ViewPtr& view : request.views) {
    const auto from =
        request.from.transform([&](Timestamp shown) { return shown + window_of(view->plan).lag(); });
    options[view->id] = {{request.emit, request.json, {}, request.copies_from, request.before_change},
                         {},
                         from,
                         from.has_value()};
  }
  for (const auto& [view, filter] : request.filters) options.at(view).sending.filter = filter;
  if (options.empty()) throw Error(sqlstate::kInvalidParameter, "name a view to subscribe to");
  for (const std::string& text : request.after) {
    Cursor cursor = Cursor::parse(text);
    if (cursor.cluster != context.catalog.state()->cluster)
      throw Error(sqlstate::kInvalidParameter, "cursor \"{}\" belongs to another cluster", text);
    const auto found = options.find(cursor.view);
    if (found == options.end())
      throw Error(sqlstate::kInvalidParameter, "cursor \"{}\" belongs to another view", text);
    if (found->second.after) throw Error(sqlstate::kInvalidParameter, "a view can have only one cursor");
    if (text.contains('~')) {
      const Timestamp began_after = std::exchange(cursor.began_after, kBeginningOfTime);
      found->second.from = std::min(began_after, found->second.from.value_or(kEndOfTime));
      found->second.chose_beginning = std::exchange(cursor.chose_beginning, false);
    }
    found->second.after = cursor;
  }
  std::vector<ViewSubscription*> in_order;
  for (const ViewPtr& view : request.views) {
    const auto [place, is_new] = views_.try_emplace(view->id, context, channels, outbox_,
                                                    context.views.compiled(view), options.at(view->id));
    if (is_new) in_order.push_back(&place->second);
  }
  for (ViewSubscription* view : in_order) tasks_.spawn(view->run());
  tasks_.spawn(report_progress(channels.heartbeat()));
}

std::string Subscriber::cursor_suffix(const Event& event) const {
  return event.cursor.empty() ? "" : views_.at(event.view->id).cursor_suffix();
}

Task<> Subscriber::report_progress(Signal& heartbeat) {
  while (true) {
    co_await heartbeat.wait();
    co_await outbox_.backlog().pacer().wait(Pacer::For::kNotices);
    // All or none, since there may be more views than the outbox has room for.
    const bool has_room = outbox_.has_room();
    for (auto& [id, view] : views_) {
      if (has_room) view.report_progress();
    }
  }
}

}  // namespace millrace::window
