#include "consensus/peers.h"

#include "consensus/envelope.h"
#include "consensus/protocol.h"

namespace millrace::consensus {
namespace {

constexpr Duration kHeartbeatInterval = 150ms;
constexpr Duration kSilenceMax = 1s;
constexpr Duration kSweepInterval = 10s;
constexpr size_t kEnvelopeBytes = 4 << 20;

}  // namespace

Peers::Peers(Rpc& rpc, Listener listener)
    : rpc_(rpc),
      listener_(std::move(listener)),
      run_(rpc.runtime().random() | 1),
      ticked_at_(rpc.runtime().now()),
      swept_at_(ticked_at_),
      envelopes_sent_(rpc.runtime().metrics()["raft_envelopes_sent_total"]),
      listening_(rpc.listen<Envelope>(
          [this](const Address& from, Envelope envelope) { receive(from, std::move(envelope)); })),
      testifying_(rpc.serve<HasLost>([this](Caller /*caller*/, HasLost request) -> Task<bool> {
        const auto peer = peers_.find(request.peer);
        // One that has gone deaf still sends its heartbeats.
        co_return peer != peers_.end() && (peer->second.silent || rpc_.suspects(request.peer));
      })),
      going_between_(rpc.serve<Reaches>([this](Caller /*caller*/, Reaches request) -> Task<bool> {
        // A detour does not go on by another.
        co_return !rpc_.suspects(request.peer) &&
            (co_await rpc_.call(request.peer, HasLost{}, Rpc::kSilenceMax)).has_value();
      })),
      watching_links_(rpc.on_link_broken([this](const Address& peer) { lose(peer); })),
      pulse_(rpc.runtime().keep_pulse([this] { return send_late_heartbeats(); })) {}

Peers::Peer& Peers::watch(const Address& address) {
  const auto [found, added] = peers_.try_emplace(address);
  if (added) found->second.heard_at = rpc_.runtime().now();
  found->second.watched_sweeps = 2;  // A group that rests asks only once in a sweep.
  return found->second;
}

std::vector<Address> Peers::in_touch() const {
  std::vector<Address> addresses;
  for (const auto& [address, peer] : peers_) {
    if (peer.heard && peer.run != 0) addresses.push_back(address);
  }
  return addresses;
}

void Peers::send(const Address& to, GroupId group, Message message) {
  Peer& peer = watch(to);
  peer.queued_bytes += kOverheadBytes;
  for (const Entry& entry : entries_of(message)) peer.queued_bytes += kOverheadBytes + entry.data.size();
  peer.queue.emplace_back(group, std::move(message));
  if (peer.queued_bytes >= kEnvelopeBytes) send_envelope(to, peer);
}

void Peers::flush() {
  for (auto& [address, peer] : peers_) {
    if (!peer.queue.empty()) send_envelope(address, peer);
  }
}

void Peers::begin_anew() {
  run_ = rpc_.runtime().random() | 1;
  for (auto& [address, peer] : peers_) {
    peer.queue.clear();
    peer.queued_bytes = 0;
  }
}

Instant Peers::heard_at(const Address& peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? rpc_.runtime().now() : found->second.heard_at;
}

void Peers::send_envelope(const Address& to, Peer& peer) {
  Envelope envelope{{run_, peer.run, peer.watched(), peer.silent, listener_.testify(to)},
                    std::move(peer.queue)};
  const std::vector<Bytes> data = envelope.detach_data();
  rpc_.send(to, envelope, data);
  peer.queued_bytes = 0;
  peer.queue = std::move(envelope.messages);
  peer.queue.clear();
  peer.sent_at = rpc_.runtime().now();
  ++envelopes_sent_;
}

void Peers::receive(const Address& from, Envelope envelope) {
  const Envelope::Head& head = envelope.head;
  const bool is_current = listener_.on_testimony(from, head.testimony, head.to_run == run_);
  const auto [found, added] = peers_.try_emplace(from);
  Peer& peer = found->second;
  peer.heard_at = rpc_.runtime().now();
  peer.silent = false;
  // Behind a one-way cut the peer goes on talking, so calls to it would take far longer to fail by
  // themselves, and a leader to step down.
  const bool is_mutual = !head.unheard || head.to_run != run_;
  if (!is_mutual) {
    rpc_.give_up_on(from);
    lose(from);
  }
  const bool was_heard = std::exchange(peer.heard, is_mutual);
  const bool new_run = std::exchange(peer.run, head.from_run) != head.from_run;
  if (new_run) {
    peer.queue.clear();
    listener_.on_event(from, Event::kRestarted);
  }
  // Two nodes may disagree on whether they share a group, and then only one of them sends heartbeats unasked.
  const bool owes_heartbeat =
      head.watching && !peer.watched() && peer.heard_at - peer.sent_at >= kTickInterval;
  // Answer at once, so that the peer need not wait for a heartbeat to learn of this process.
  if (head.to_run != run_ || new_run || !was_heard || owes_heartbeat) send_envelope(from, peer);
  if (is_mutual && (new_run || !was_heard)) listener_.on_event(from, Event::kFound);
  if (!is_current || (head.to_run != run_ && head.to_run != 0)) return;
  listener_.on_messages(from, std::move(envelope.messages));
}

void Peers::lose(const Address& address) {
  const auto found = peers_.find(address);
  if (found == peers_.end() || !std::exchange(found->second.heard, false)) return;
  ++rpc_.runtime().metrics()["raft_peers_lost_total"];
  send_envelope(address, found->second);  // If only the link broke, this makes a new one.
  listener_.on_event(address, Event::kLost);
}

// A loop that is too busy to tick is slow, not gone. If that lasts, its groups notice: see kGroupSilenceMax.
bool Peers::send_late_heartbeats() {
  if (rpc_.runtime().now() - ticked_at_ < 2 * kTickInterval) return false;
  for (auto& [address, peer] : peers_) {
    if (peer.watched()) send_envelope(address, peer);
  }
  return true;
}

void Peers::tick() {
  const Instant now = rpc_.runtime().now();
  // Time in which this loop did not run is no evidence against a peer: its messages may be waiting unread.
  const Duration stall = std::max(now - std::exchange(ticked_at_, now) - 2 * kTickInterval, Duration::zero());
  for (auto& [address, peer] : peers_) {
    peer.heard_at = std::min(peer.heard_at + stall, now);
    // On a slow link, its heartbeats wait behind a long message.
    if (peer.heard && now - peer.heard_at > kHeartbeatInterval)
      peer.heard_at = std::max(peer.heard_at, rpc_.runtime().network().partly_heard_at(address));
    const bool quiet = now - peer.heard_at > kSilenceMax;
    peer.silent = quiet && peer.watched();
    if (quiet) lose(address);
    if (now - peer.sent_at >= kHeartbeatInterval && peer.watched()) send_envelope(address, peer);
  }
  if (now - swept_at_ < kSweepInterval) return;
  swept_at_ = now;
  std::erase_if(peers_, [](const auto& peer) { return !peer.second.watched(); });
  for (auto& [address, peer] : peers_) --peer.watched_sweeps;
}

}  // namespace millrace::consensus
