#include "window/delivery/relay.h"

#include "base/handle.h"
#include "window/delivery/reader.h"
#include "window/marks.h"
#include "window/merging/protocol.h"

namespace millrace::window {
namespace {

// Mergers are chosen again this often, and at once when one fails to answer.
constexpr Duration kTick = 1s;
constexpr Duration kHeartbeat = 1500ms;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

Relay::Relay(const Context& context, Roster& roster)
    : context_(context), roster_(roster), woken_(context.runtime), heartbeat_(context.runtime) {
  tasks_.spawn(run());
  tasks_.spawn(beat());
}

std::shared_ptr<Channel> Relay::join(const SharedView& view, bool wants_revisions,
                                     const partition::Marks& marks) {
  Followed& followed = followed_[view->id()];
  if (!followed.channel) {
    const Timestamp closed = closed_through(view->windows, marks.seal());
    followed.channel = std::make_shared<Channel>(
        context_.runtime, view, closed_through(view->windows, std::max(closed - 1us, kBeginningOfTime)),
        marks.restatements_done());
    if (view->depends_on_window) followed.tasks.spawn(revise_here(followed.channel));
  }
  const std::shared_ptr<Channel> channel = followed.channel;
  ++channel->subscribers;
  channel->revision_subscribers += wants_revisions;
  wake();
  return {on_release([channel, wants_revisions] {
            --channel->subscribers;
            channel->revision_subscribers -= wants_revisions;
          }),
          channel.get()};
}

int Relay::subscribers(ViewId view) const {
  const auto found = followed_.find(view);
  return found == followed_.end() ? 0 : found->second.channel->subscribers;
}

void Relay::wake() {
  is_woken_ = true;
  woken_.notify();
}

Task<> Relay::run() {
  while (true) {
    if (!is_woken_) co_await woken_.wait_for(followed_.empty() ? Duration(1h) : kTick);
    // Subscribers tend to come many at a time.
    if (is_woken_) co_await sleep(context_.runtime, 5ms);
    is_woken_ = false;
    std::erase_if(followed_, [](const auto& followed) { return followed.second.channel->subscribers == 0; });
    route();
  }
}

Task<> Relay::beat() {
  while (true) {
    co_await sleep(context_.runtime, kHeartbeat);
    heartbeat_.notify();
    for (const auto& [id, followed] : followed_) followed.channel->tick();
  }
}

void Relay::route() {
  std::map<FamilyId, Address> mergers;
  std::map<Address, std::map<ViewId, bool>> routes;
  for (const auto& [id, followed] : followed_) {
    const View& view = *followed.channel->view();
    Address& merger = mergers[view.family];
    if (merger.empty()) merger = roster_.merger_to_ask(view);
    routes[merger][id] = followed.channel->revision_subscribers > 0;
  }
  std::erase_if(lines_, [&](const auto& line) { return !routes.contains(line.first); });
  for (auto& [merger, views] : routes) {
    Line& line = lines_[merger];
    if (line.views == views) continue;
    line.tasks.cancel();
    line.views = std::move(views);
    line.tasks.spawn(follow(merger, line));
  }
}

bool Relay::can_reach(partition::TableId table) const {
  try {
    const std::shared_ptr<partition::ClockFollower> clock = context_.partitions.clock(table);
    return clock->in_touch() && clock->reading().unavailable.empty();
  } catch (const Error&) {
    return false;
  }
}

Task<> Relay::follow(Address merger, const Line& line) {
  Runtime& runtime = context_.runtime;
  Instant fine_at = runtime.now();
  int bad_replies = 0;  // In a row. A single one that was slow to come shows only that the merger is busy.
  while (true) {
    Follow request;
    for (const auto& [id, revisions] : line.views)
      request.views.push_back(followed_.at(id).channel->bulletin().seen(id, revisions));
    const Result<Follow::Reply> reply = co_await context_.rpc.call(merger, request, kMergerTimeout);
    // If the merger goes on missing what the rest of the cluster can reach, the fault is the merger's.
    if (reply &&
        std::ranges::none_of(reply->cut_off, [&](partition::TableId table) { return can_reach(table); })) {
      fine_at = runtime.now();
      bad_replies = 0;
    } else if (++bad_replies > 1 && runtime.now() - fine_at > kWaitMax + kRetryDelay) {
      ++runtime.metrics()["window_mergers_avoided_total"];
      roster_.avoid(merger);
      wake();
    }
    if (!reply) {
      wake();
      co_await sleep(runtime, kRetryDelay);
    } else if (!reply->news.empty()) {
      std::vector<News> all_news = co_await offload(
          runtime, Priority::kPane, [bytes = reply->news] { return from_bytes<std::vector<News>>(bytes); });
      for (News& news : all_news) followed_.at(news.view).channel->apply(std::move(news));
    }
  }
}

// A view that has no panes has no merger to revise it.
Task<> Relay::revise_here(std::shared_ptr<Channel> channel) {
  const SharedView view = channel->view();
  const Bulletin& bulletin = channel->bulletin();
  for (co_await sleep(context_.runtime, kRetryDelay);;
       co_await sleep(context_.runtime, view->revise_every())) {
    if (channel->revision_subscribers == 0) continue;
    WindowReader reader(context_, roster_, view,
                        {view->def, {.begin = bulletin.through() + 1us}, true, false, true});
    News news{view->id(), bulletin.through(), bulletin.through(), bulletin.restated()};
    try {
      while (news.provisional.size() < kRevisedWindowsMax) {
        std::optional<WindowResult> result = co_await reader.next_with_records();
        if (!result || is_closed(result->status)) break;
        if (news.provisional.size() + 1 == kRevisedWindowsMax) news.revised_from = result->window.end;
        news.provisional.push_back(std::make_shared<Edition>(std::move(*result)));
      }
    } catch (const Error&) {
      continue;
    }
    channel->apply(std::move(news));
  }
}

}  // namespace millrace::window
