#include "window/subscribe/subscriber.h"

#include "base/handle.h"

namespace millrace::window {
namespace {

constexpr Duration kPurgeCheckPeriod = 50ms;
// A VACUUM waits this long for a subscriber that reads nothing.
constexpr Duration kStallPatience = 5s;

}  // namespace

Subscriber::Subscriber(const Context& context, Channels& channels, Backlog& backlog, All& all,
                       const SubscribeRequest& request)
    : runtime_(context.runtime),
      began_at_(runtime_.now()),
      place_(on_release([&all, place = all.insert(all.end(), this)] { all.erase(place); })),
      outbox_(context.runtime, backlog, request.is_reading) {
  std::map<uint32_t, ViewSubscription::Options> options;
  for (const ViewPtr& view : request.views) {
    const auto from =
        request.from.transform([&](Timestamp shown) { return shown + window_of(view->plan).lag(); });
    options[view->id] = {
        {request.emit, request.json, {}, request.copies_from, request.before_change, request.deflates},
        {},
        from,
        from.has_value()};
    options[view->id].sending.gives_empty_finals =
        request.gives_empty_finals && !request.policies.contains(view->id);
  }
  for (const auto& [view, filter] : request.filters) options.at(view).sending.filter = filter;
  for (const auto& [view, policy] : request.policies) options.at(view).sending.policy = policy;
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

Task<std::monostate> Subscriber::purge(Runtime& runtime, const All& all, PurgeSubscribers request) {
  const Future<> ended(runtime);
  std::shared_ptr<void> awaited = on_release([ended] { ended.set(); });
  for (Subscriber* one : all) {
    const auto views = std::views::values(one->views_);
    if (one->began_at_ < Instant(request.began_before) &&
        std::ranges::count(views, request.table, &ViewSubscription::table) > 0)
      one->tasks_.spawn(one->catch_up_or_end(request, awaited));
  }
  awaited.reset();
  co_await ended;
  co_return {};
}

// Its events until that restatement may have erased rows. They cannot be filtered, since a row need not show
// its key. It loses nothing by being ended, since it can resume.
Task<> Subscriber::catch_up_or_end(PurgeSubscribers request, std::shared_ptr<void> awaited) {
  const std::shared_ptr<void> until_done = std::move(awaited);
  const auto has_followed = [&](const ViewSubscription& view) {
    return view.table() != request.table || view.has_followed(request.restated);
  };
  const Instant asked_at = runtime_.now();
  std::optional<uint64_t> stale;  // How many of the outbox's events.
  for (Instant read_at = asked_at; !outbox_.evicted().ready(); co_await sleep(runtime_, kPurgeCheckPeriod)) {
    if (!stale && std::ranges::all_of(std::views::values(views_), has_followed)) stale = outbox_.added();
    if (stale && outbox_.delivered() >= *stale) co_return;
    const Instant now = runtime_.now();
    // Two restatements in a row may each wait for half of the patience.
    for (ViewSubscription& view : std::views::values(views_)) {
      if (now - asked_at > PurgeSubscribers::kPatience / 2 && !has_followed(view)) view.hurry_changes();
    }
    read_at = outbox_.is_reading() ? now : std::max(read_at, outbox_.taken_at());
    if (now - read_at < kStallPatience && now - asked_at < PurgeSubscribers::kPatience) continue;
    ++runtime_.metrics()["window_subscribers_evicted_total"];
    outbox_.evict(Error(
        sqlstate::kUnavailable,
        "VACUUM has ended this subscription, since it was behind an erasure: resume from its last cursor"));
  }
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
