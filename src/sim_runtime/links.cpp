#include "sim_runtime/links.h"

#include "sim_runtime/process.h"
#include "sim_runtime/world.h"

namespace millrace::sim {
namespace {

constexpr Duration kRetransmitInterval = 100ms;

}  // namespace

void Links::send(const Address& from, const Address& to, Bytes message, Lane lane) {
  ++messages_sent_;
  const Duration now = world_.elapsed();
  const bool is_new = !directions_.contains({from, to});
  const auto& direction = open_direction(from, to);
  Queue& urgent = (*direction)[Lane::kUrgent];
  Queue& ordinary = (*direction)[Lane::kOrdinary];
  if (is_new) urgent.free_at = ordinary.free_at = now + shake_hands(from, to);
  const Duration time_on_link = world_.machine(from).process().time_on_link(message.size());
  ordinary.free_at = std::max(ordinary.free_at, now) + time_on_link;
  if (lane == Lane::kUrgent) urgent.free_at = std::max(urgent.free_at, now) + time_on_link;

  Queue& queue = (*direction)[lane];
  const Duration delay = queue.free_at - now + latency(from, to);
  direction->queued_bytes += message.size();
  queue.messages.push_back({now, now + delay, std::move(message)});
  if (queue.messages.size() == 1) deliver_after(direction, lane, delay);
}

size_t Links::queued_bytes(const Address& from, const Address& to) const {
  const auto found = directions_.find({from, to});
  return found == directions_.end() ? 0 : found->second->queued_bytes;
}

void Links::sever(const Address& a, const Address& b) {
  for (const Ends& ends : {Ends(a, b), Ends(b, a)}) {
    if (directions_.erase(ends) > 0) report_break(ends.first, ends.second);
  }
}

void Links::close_all(const Address& address, bool silently) {
  for (auto next = directions_.lower_bound({address, ""});
       next != directions_.end() && next->first.first == address;) {
    const Address peer = next->first.second;
    const bool unnoticed = silently || cuts_.contains(next->first);
    next = directions_.erase(next);
    const auto back = directions_.find({peer, address});
    if (back == directions_.end()) continue;
    if (unnoticed) {
      back->second->stale = true;
    } else {
      directions_.erase(back);
      report_break(peer, address);
      next = directions_.lower_bound({address, peer});
    }
  }
}

std::shared_ptr<Links::Direction>& Links::open_direction(const Address& from, const Address& to) {
  auto& direction = directions_[{from, to}];
  if (!direction) direction = std::make_shared<Direction>(Ends(from, to));
  return direction;
}

Duration Links::shake_hands(const Address& from, const Address& to) {
  const Duration here = world_.machine(from).process().shake_hands();
  const auto target = world_.machines_.find(to);
  if (target == world_.machines_.end() || !target->second->running() || cuts_.contains({from, to}))
    return here;
  return std::max(here, target->second->process().shake_hands());
}

void Links::deliver_after(const std::shared_ptr<Direction>& direction, Lane lane, Duration delay) {
  world_.schedule(delay, [this, lane, weak = std::weak_ptr(direction)] {
    if (const auto alive = weak.lock()) deliver(alive, lane);
  });
}

void Links::deliver(const std::shared_ptr<Direction>& direction, Lane lane) {
  std::deque<Message>& messages = (*direction)[lane].messages;
  const auto& [from, to] = direction->ends;
  const auto found = world_.machines_.find(to);
  Machine* target = found == world_.machines_.end() ? nullptr : found->second.get();
  if (cuts_.contains(direction->ends) || (target && !target->powered_)) {
    if (world_.elapsed() - messages.front().sent >= kTimeout) return sever(from, to);
    return deliver_after(direction, lane, kRetransmitInterval);
  }
  if (!target || !target->running() || direction->stale ||
      world_.random().chance(world_.conditions.break_chance)) {
    return sever(from, to);
  }

  // A restarted sender's new link shows the receiver that the old one is dead.
  if (open_direction(to, from)->stale) {
    directions_.erase({to, from});
    report_break(to, from);
    open_direction(to, from);
  }
  do {
    direction->queued_bytes -= messages.front().bytes.size();
    target->process().receive(from, std::move(messages.front().bytes));
    messages.pop_front();
  } while (!messages.empty() && messages.front().due <= world_.elapsed());
  if (!messages.empty()) deliver_after(direction, lane, messages.front().due - world_.elapsed());
}

void Links::report_break(const Address& to, const Address& peer) {
  world_.machine(to).process().receive_break(peer);
}

Duration Links::latency(const Address& from, const Address& to) {
  const auto target = world_.machines_.find(to);
  return world_.random().between(world_.conditions.latency_min, world_.conditions.latency_max) +
         world_.machine(from).distance + (target == world_.machines_.end() ? 0s : target->second->distance);
}

}  // namespace millrace::sim
