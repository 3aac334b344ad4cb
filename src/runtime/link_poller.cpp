#include "runtime/link_poller.h"

#include <boost/container/static_vector.hpp>

#include "base/prefetch.h"
#include "runtime/link.h"

namespace millrace {
namespace {

constexpr size_t kEventsMax = 64;

}  // namespace

LinkPoller::LinkPoller(boost::asio::io_context& io, PostQueue& posts)
    : posts_(posts), alarm_(io, waking_.descriptor()) {
  await_events();
}

LinkPoller::~LinkPoller() { alarm_.release(); }

bool LinkPoller::rewatch(Link& link, int socket, Watch before, Watch after) {
  if (before != Watch::kNone) set_for(before).remove(socket);
  quiet_count_ -= before == Watch::kQuietly ? 1 : 0;
  if (after == Watch::kNone) return true;
  if (!set_for(after).add(socket, after == Watch::kForInputAndRoom ? EPOLLIN | EPOLLOUT : EPOLLIN, &link))
    return false;
  quiet_count_ += after == Watch::kQuietly ? 1 : 0;
  return true;
}

void LinkPoller::write_soon(std::shared_ptr<Link> link) {
  to_write_.push_back(std::move(link));
  if (to_write_.size() > 1) return;
  posts_.add_last([this] {
    for (const std::shared_ptr<Link>& waiting : std::exchange(to_write_, {})) waiting->write();
  });
}

void LinkPoller::collect() {
  for (size_t served = 0; served < quiet_count_ && serve(quiet_) == kEventsMax;) served += kEventsMax;
}

void LinkPoller::await_events() {
  alarm_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                    [this](boost::system::error_code cancelled) {
                      if (cancelled) return;
                      posts_.take_turn([this] { serve(waking_); });
                      await_events();
                    });
}

size_t LinkPoller::serve(const PollSet& set) {
  std::array<epoll_event, kEventsMax> room;
  const std::span<epoll_event> events = set.ready(room);
  for (const epoll_event& event : events) prefetch_object(*static_cast<Link*>(event.data.ptr));
  // One link's message may close another.
  boost::container::static_vector<std::shared_ptr<Link>, kEventsMax> links;
  for (const epoll_event& event : events)
    links.push_back(static_cast<Link*>(event.data.ptr)->shared_from_this());
  for (size_t i = 0; i < events.size(); ++i) {
    if ((events[i].events & ~EPOLLOUT) != 0) links[i]->read();
    if ((events[i].events & EPOLLOUT) != 0) links[i]->write();
    if (&set == &waking_) posts_.pulse_if_due();
  }
  return events.size();
}

}  // namespace millrace
