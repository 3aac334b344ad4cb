#include "server/remote.h"

#include "catalog/service.h"
#include "query/service.h"
#include "server/access.h"

namespace millrace::server {

RemoteViews::RemoteViews(Rpc& rpc, const Services& services)
    : services_(services),
      handlers_{rpc.serve<WatchRequest>(std::bind_front(&RemoteViews::watch, this)),
                rpc.serve<VerifyRequest>(
                    [this](const Caller&, VerifyRequest request) { return verify(request); })} {}

Task<WatchRequest::Reply> RemoteViews::watch(Caller caller, WatchRequest request) {
  const Key key(caller.address, request.view, request.id);
  const auto user = catalog::find(services_.catalog.state()->users, caller.user);
  catalog::ReadRights rights(
      services_.runtime, services_.catalog, user ? catalog::Login::of(*user) : catalog::Login(),
      catalog::Relations{{request.view, services_.catalog.state()->name_of(request.view).value_or("")}});
  std::unique_ptr<window::Subscription> subscription;
  if (const auto resting = resting_.extract(key);
      resting && !resting.mapped().subscription->evicted().ready()) {
    subscription = std::move(resting.mapped().subscription);
  } else if (request.continues) {
    throw Error(sqlstate::kUnavailable, "the subscription has lapsed");
  } else {
    window::SubscribeRequest wanted{
        {co_await find_view(request.view)}, request.emit, request.after, request.from, true};
    wanted.is_reading = [this, client = caller.address] {
      return services_.runtime.network().queued_bytes(client) > 0;
    };
    if (request.where) co_await services_.queries.add_filter(wanted, *request.where, caller.user);
    subscription = services_.windows.subscribe(std::move(wanted));
  }
  WatchRequest::Reply events = co_await subscription->next();
  for (window::EventPtr& event : events) {
    const std::string suffix = subscription->cursor_suffix(*event);
    if (suffix.empty()) continue;
    window::Event own = *event;
    own.cursor += suffix;
    Buffer json;
    for (const std::string_view piece : json_pieces(*event, suffix)) json.append(piece);
    own.json = json.share();
    event = std::make_shared<window::Event>(std::move(own));
  }
  // Whoever has the secret is no user.
  if (user) {
    co_await rights.check();
    window::hide_records(events, rights);
  }
  resting_[key] = {std::move(subscription),
                   lapse_after(services_.runtime, caller.address, 30s, [this, key] { resting_.erase(key); })};
  co_return events;
}

Task<window::Verification> RemoteViews::verify(VerifyRequest request) {
  co_return co_await services_.windows.verify(co_await find_view(request.view), request.ends,
                                              request.windows_max);
}

Task<window::ViewPtr> RemoteViews::find_view(uint32_t id) {
  require_ready(services_);
  if (!catalog::find(services_.catalog.state()->views, id)) or_throw(co_await services_.catalog.sync());
  or_throw(co_await services_.catalog.confirm_definitions({&id, 1}));  // It may have been replaced.
  window::ViewPtr view = catalog::find(services_.catalog.state()->views, id);
  if (!view) throw Error(sqlstate::kUndefinedTable, "the view has been dropped");
  co_return view;
}

}  // namespace millrace::server
