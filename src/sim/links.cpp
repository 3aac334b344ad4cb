#include "sim/links.h"

#include "sim/process.h"
#include "sim/world.h"

namespace millrace::sim {
namespace {

constexpr Duration kRetransmitInterval = 100ms;

}  // namespace

void Links::send(const Address& from, const Address& to, Bytes message) {
  ++messages_sent_;
  const Duration now = world_.elapsed();
  const bool is_new = !lanes_.contains({from, to});
  const auto& lane = open_lane(from, to);
  if (is_new) lane->free_at = now + shake_hands(from, to);
  lane->free_at = std::max(lane->free_at, now) + world_.machine(from).process().time_on_link(message.size());
  const Duration delay = lane->free_at - now + latency();
  lane->queued_bytes += message.size();
  lane->messages.push_back({now, now + delay, std::move(message)});
  if (lane->messages.size() == 1) deliver_after(lane, delay);
}

size_t Links::queued_bytes(const Address& from, const Address& to) const {
  const auto found = lanes_.find({from, to});
  return found == lanes_.end() ? 0 : found->second->queued_bytes;
}

void Links::sever(const Address& a, const Address& b) {
  for (const Ends& ends : {Ends(a, b), Ends(b, a)}) {
    if (lanes_.erase(ends) > 0) report_break(ends.first, ends.second);
  }
}

void Links::close_all(const Address& address, bool silently) {
  for (auto next = lanes_.lower_bound({address, ""}); next != lanes_.end() && next->first.first == address;) {
    const Address peer = next->first.second;
    const bool unnoticed = silently || cuts_.contains(next->first);
    next = lanes_.erase(next);
    const auto back = lanes_.find({peer, address});
    if (back == lanes_.end()) continue;
    if (unnoticed) {
      back->second->stale = true;
    } else {
      lanes_.erase(back);
      report_break(peer, address);
      next = lanes_.lower_bound({address, peer});
    }
  }
}

std::shared_ptr<Links::Lane>& Links::open_lane(const Address& from, const Address& to) {
  auto& lane = lanes_[{from, to}];
  if (!lane) lane = std::make_shared<Lane>(Ends(from, to));
  return lane;
}

Duration Links::shake_hands(const Address& from, const Address& to) {
  const Duration here = world_.machine(from).process().shake_hands();
  const auto target = world_.machines_.find(to);
  if (target == world_.machines_.end() || !target->second->running() || cuts_.contains({from, to}))
    return here;
  return std::max(here, target->second->process().shake_hands());
}

void Links::deliver_after(const std::shared_ptr<Lane>& lane, Duration delay) {
  world_.schedule(delay, [this, weak = std::weak_ptr(lane)] {
    if (const auto alive = weak.lock()) deliver(alive);
  });
}

void Links::deliver(const std::shared_ptr<Lane>& lane) {
  const auto& [from, to] = lane->ends;
  const auto found = world_.machines_.find(to);
  Machine* target = found == world_.machines_.end() ? nullptr : found->second.get();
  if (cuts_.contains(lane->ends) || (target && !target->powered_)) {
    if (world_.elapsed() - lane->messages.front().sent >= kTimeout) return sever(from, to);
    return deliver_after(lane, kRetransmitInterval);
  }
  if (!target || !target->running() || lane->stale ||
      world_.random().chance(world_.conditions.break_chance)) {
    return sever(from, to);
  }

  // A restarted sender's new link shows the receiver that the old one is dead.
  if (open_lane(to, from)->stale) {
    lanes_.erase({to, from});
    report_break(to, from);
    open_lane(to, from);
  }
  do {
    lane->queued_bytes -= lane->messages.front().bytes.size();
    target->process().receive(from, std::move(lane->messages.front().bytes));
    lane->messages.pop_front();
  } while (!lane->messages.empty() && lane->messages.front().due <= world_.elapsed());
  if (!lane->messages.empty()) deliver_after(lane, lane->messages.front().due - world_.elapsed());
}

void Links::report_break(const Address& to, const Address& peer) {
  world_.machine(to).process().receive_break(peer);
}

Duration Links::latency() {
  return world_.random().between(world_.conditions.latency_min, world_.conditions.latency_max);
}

}  // namespace millrace::sim
