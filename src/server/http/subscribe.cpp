// GET /v1/subscribe

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <deque>
#include <ranges>

#include "catalog/model/names.h"
#include "format/parse.h"
#include "query/bind/view_advice.h"
#include "query/service.h"
#include "server/http/call.h"
#include "server/running.h"
#include "window/definition/cursor.h"
#include "window/service.h"

namespace millrace::server::http {
namespace {

constexpr std::string_view kEventStream = "text/event-stream";
constexpr Duration kIdPeriod = 10s;

std::string error_line(const Error& error) {
  return fmt::format("{{\"type\":\"error\",\"error\":{}}}\n", to_json(error));
}

bool accepts_gzip(const Request& request) {
  std::string accepted = absl::AsciiStrToLower(std::string(request.header("accept-encoding")));
  std::erase_if(accepted, absl::ascii_isspace);
  for (const std::string& one : std::vector<std::string>(absl::StrSplit(accepted, ','))) {
    const std::pair<std::string, std::string> coding = absl::StrSplit(one, ";q=");
    double weight = 1;
    if (coding.first == "gzip")
      return (coding.second.empty() || absl::SimpleAtod(coding.second, &weight)) && weight > 0;
  }
  return false;
}

// The last one given for each.
std::map<uint32_t, std::string> by_view(const std::vector<std::string>& cursors) {
  std::map<uint32_t, std::string> last;
  for (const std::string& cursor : cursors) last[window::Cursor::parse(cursor).view] = cursor;
  return last;
}

Task<window::SubscribeRequest> subscription_of(const Call& call) {
  const Request& request = call.request;
  request.allow_parameters({"view", "emit", "after", "from", "where"});
  window::SubscribeRequest wanted{
      .emit = window::parse_emit(request.parameter("emit").value_or("all")),
      .after = request.parameter_list("after"),
      .json = true,
      .is_reading = [&call] { return call.connection.socket().has_sent_within(window::kStall); }};
  wanted.deflates = accepts_gzip(request);
  if (const auto from = request.parameter("from")) wanted.from = timestamp(format::parse_timestamp(*from));
  if (const std::string id(request.header("last-event-id")); !id.empty()) {
    // A browser that reconnects repeats its URL, and adds the last id that it got, which is newer.
    const std::vector<std::string> newer = absl::StrSplit(id, ',', absl::SkipEmpty());
    wanted.after.insert(wanted.after.end(), newer.begin(), newer.end());
    const auto newest = by_view(wanted.after);
    wanted.after.clear();
    for (const auto& [view, cursor] : newest) wanted.after.push_back(cursor);
  }
  // A view may have been replaced, or made anew.
  if (catalog::Service& catalog = call.services.catalog; !co_await catalog.sync()) {
    std::vector<uint32_t> known;
    for (const std::string& name : request.parameter_list("view"))
      known.push_back(catalog.state()->id_of(key_named(*catalog.state(), name)).value_or(kEveryRelation));
    or_throw(co_await catalog.confirm_definitions(known));
  }
  for (const std::string& name : request.parameter_list("view")) {
    const auto state = co_await call.catalog_for(Right::kRead, name);
    window::ViewPtr view = catalog::find(state->views, key_named(*state, name));
    if (!view) {
      throw query::not_a_view(*state, key_named(*state, name),
                              {sqlstate::kUndefinedTable, "view \"{}\" does not exist", name});
    }
    call.require(Right::kRead, view->id, view->name);
    if (std::ranges::count(wanted.views, view) == 0) wanted.views.push_back(std::move(view));
  }
  if (wanted.views.empty())
    throw Error(sqlstate::kInvalidParameter, "name at least one view, as in ?view=load");
  co_return wanted;
}

// Events are sent as the bytes that all of this node's subscribers share.
class Subscriber {
 public:
  Subscriber(const Call& call, window::SubscribeRequest wanted, catalog::Restrictions restrictions)
      : call_(call),
        as_events_(asks_for_events(call.request)),
        gzip_(wanted.deflates ? std::make_optional<format::GzipStream>() : std::nullopt),
        rights_(call.services.runtime, call.services.catalog, call.login, relations_of(wanted)),
        cursors_(by_view(wanted.after)),
        subscription_(call.services.windows.subscribe(std::move(wanted))) {
    rights_.rely_on(std::move(restrictions));
  }

  Task<> run() {
    std::vector<window::EventPtr> events = co_await next();
    call_.connection.begin_stream(
        {.content_type = as_events_ ? kEventStream : "application/x-ndjson",
         .headers = fmt::format("X-Accel-Buffering: no\r\nVary: Accept-Encoding\r\n{}",
                                gzip_ ? "Content-Encoding: gzip\r\n" : "")});
    std::vector<Task<>> tasks;
    tasks.push_back(follow(std::move(events)));
    tasks.push_back(hang_up_if_evicted());
    const Error error = *co_await failure_of(when_all(call_.services.runtime, std::move(tasks)));
    call_.audit_failure("SUBSCRIBE", error);
    const std::string line = error_line(error);
    if (as_events_) add("data: ");
    add(line);
    if (as_events_) add("\n");
    if (gzip_) gzip_->finish();
    co_await flush();
    co_await call_.connection.end_stream();
  }

 private:
  Task<> follow(std::vector<window::EventPtr> events) {
    while (true) {
      co_await send(std::move(events));
      events = co_await next();
    }
  }

  Task<std::vector<window::EventPtr>> next() {
    std::vector<window::EventPtr> events = co_await subscription_->next();
    co_await rights_.check();
    window::hide_records(events, rights_);
    co_return events;
  }

  // The client is not reading, so it cannot be told why.
  Task<> hang_up_if_evicted() const {
    co_await subscription_->evicted();
    throw Disconnected();
  }

  Task<> send(std::vector<window::EventPtr> events) {
    std::deque<std::string> texts;
    for (const window::EventPtr& event : events) {
      const std::string& suffix = texts.emplace_back(subscription_->cursor_suffix(*event));
      if (as_events_) {
        if (!event->cursor.empty() && needs_id(*event, suffix)) add(texts.emplace_back(id_line()));
        add("data: ");
      }
      if (gzip_) gzip_->add(event->json_head);
      for (const std::string_view piece : json_pieces(*event, suffix)) add(piece);
      if (as_events_) add("\n");
    }
    co_await flush();
  }

  void add(std::string_view text) {
    if (!text.empty()) gzip_ ? gzip_->add(text) : pieces_.push_back(text);
  }

  Task<> flush() { return call_.connection.stream(gzip_ ? gzip_->take() : std::exchange(pieces_, {})); }

  // Progress gives a view its first cursor, so that a reconnection skips nothing, and keeps that of a quiet
  // view ahead of retention. Ids are too long to come with each.
  bool needs_id(const window::Event& event, const std::string& suffix) {
    const bool is_first = cursors_.insert_or_assign(event.view->id, event.cursor + suffix).second;
    return is_first || event.type != window::Event::Type::kProgress ||
           call_.services.runtime.now() >= id_due_;
  }

  // An id holds the newest cursor of every view.
  std::string id_line() {
    id_due_ = call_.services.runtime.now() + kIdPeriod;
    return fmt::format("id: {}\n", fmt::join(std::views::values(cursors_), ","));
  }

  static catalog::Relations relations_of(const window::SubscribeRequest& wanted) {
    catalog::Relations views;
    for (const window::ViewPtr& view : wanted.views) views[view->id] = view->name;
    return views;
  }

  const Call& call_;
  bool as_events_;
  std::optional<format::GzipStream> gzip_;
  std::vector<std::string_view> pieces_;  // In its stead.
  catalog::ReadRights rights_;

  std::map<uint32_t, std::string> cursors_;  // By view.
  Instant id_due_;
  std::unique_ptr<window::Subscription> subscription_;
};

}  // namespace

bool asks_for_events(const Request& request) {
  return request.path == "/v1/subscribe" && request.header("accept").contains(kEventStream);
}

Task<> ask_to_subscribe_again(Connection& connection, Error error) {
  co_await connection.respond({.content_type = kEventStream}, fmt::format("data: {}\n", error_line(error)));
}

Task<> get_subscribe(const Call& call) {
  window::SubscribeRequest wanted = co_await subscription_of(call);
  catalog::Restrictions restrictions =
      co_await call.services.queries.add_filters(wanted, call.request.parameter("where"), call.login.user);
  Subscriber subscriber(call, std::move(wanted), std::move(restrictions));
  co_await subscriber.run();
}

}  // namespace millrace::server::http
