#include "server/remote.h"

#include "catalog/model/row_security.h"
#include "catalog/service.h"
#include "query/service.h"
#include "server/access.h"

namespace millrace::server {
namespace {

// To check after a wait. None for whoever has the secret, who is no user.
std::optional<catalog::ReadRights> rights_of(const Services& services, const Caller& caller, uint32_t view) {
  if (caller.user.empty()) return std::nullopt;
  const auto state = services.catalog.state();
  const auto user = catalog::find(state->users, caller.user);
  return catalog::ReadRights(services.runtime, services.catalog,
                             user ? catalog::Login::of_request(*user) : catalog::Login(),
                             catalog::Relations{{view, state->name_of(view).value_or("")}});
}

// An earlier release prints a bytea, but would take a time for damaged data.
void check_readable(const catalog::ViewDef& view, const Caller& caller) {
  const auto is_time = [](const Field& column) { return column.type.id == TypeId::kTimeOfDay; };
  if (caller.layout_max >= 9 || std::ranges::none_of(view.columns, is_time)) return;
  throw Error(sqlstate::kUnsupported,
              "view \"{}\" has a column of the type time, so watch it with the program of release {}",
              view.name, release());
}

}  // namespace

RemoteViews::RemoteViews(Rpc& rpc, const Services& services)
    : services_(services),
      handlers_{rpc.serve<WatchRequest>(std::bind_front(&RemoteViews::watch, this)),
                rpc.serve<VerifyRequest>(std::bind_front(&RemoteViews::verify, this))} {}

Task<WatchRequest::Reply> RemoteViews::watch(Caller caller, WatchRequest request) {
  const Key key(caller.address, caller.user, request.view, request.id);
  std::optional<catalog::ReadRights> rights = rights_of(services_, caller, request.view);
  Watch watch;
  auto& [subscription, restrictions, expiry] = watch;
  if (const auto resting = resting_.extract(key);
      resting && !resting.mapped().subscription->evicted().ready()) {
    watch = std::move(resting.mapped());
    expiry = nullptr;
  } else if (request.continues) {
    throw Error(sqlstate::kUnavailable, "the subscription has lapsed");
  } else {
    auto view = co_await find_view(request.view);
    check_readable(*view, caller);
    window::SubscribeRequest wanted{{std::move(view)}, request.emit, request.after, request.from, true};
    wanted.is_reading = [this, client = caller.address] {
      return services_.runtime.network().queued_bytes(client) > 0;
    };
    restrictions = co_await services_.queries.add_filters(wanted, request.where, caller.user);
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
  if (rights) {
    rights->rely_on(restrictions);
    co_await rights->check();
    window::hide_records(events, *rights);
  }
  expiry = lapse_after(services_.runtime, caller.address, 30s, [this, key] { resting_.erase(key); });
  resting_[key] = std::move(watch);
  co_return events;
}

Task<window::Verification> RemoteViews::verify(Caller caller, VerifyRequest request) {
  std::optional<catalog::ReadRights> rights = rights_of(services_, caller, request.view);
  const window::ViewPtr view = co_await find_view(request.view);
  if (rights && rights->is_restricted(view->id)) throw catalog::denied_by_policies(view->name);
  window::Verification verification;
  const auto compare = [&]() -> Task<> {
    verification = co_await services_.windows.verify(view, request.ends, request.windows_max);
  };
  co_await services_.queries.within_limits(caller.user, compare());
  if (rights) co_await rights->check();
  co_return verification;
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
