// The links to the nodes that share a group with this one: one envelope per peer per turn, and one heartbeat
// per peer for all groups.
#pragma once

#include <map>

#include "base/rpc.h"
#include "consensus/continuity.h"
#include "consensus/raft/messages.h"

namespace millrace::consensus {

class Peers {
 public:
  enum class Event : uint8_t { kLost, kFound, kRestarted };

  using Messages = std::vector<std::pair<GroupId, Message>>;

  struct Listener {
    std::function<void(const Address& from, Messages messages)> on_messages;
    std::function<void(const Address& peer, Event event)> on_event;
    std::function<Testimony(const Address& to)> testify = [](const Address&) { return Testimony{}; };
    // Comes first for each envelope. Its messages are dropped unless this returns true.
    std::function<bool(const Address& from, const Testimony& testimony, bool has_heard_me)> on_testimony =
        [](const Address&, const Testimony&, bool) { return true; };
  };

  static constexpr Duration kTickInterval = 100ms;

  Peers(Rpc& rpc, Listener listener);

  // False too if the peer says that it does not hear this node.
  // Asking keeps the peer watched for a while. One that is new gets the benefit of the doubt.
  bool hears(const Address& peer) { return watch(peer).heard; }
  // Those that have spoken lately.
  std::vector<Address> in_touch() const;
  void send(const Address& to, GroupId group, Message message);
  void flush();
  // From here on this passes for another process. Nothing that the old one had to say or to hear gets
  // through.
  void begin_anew();
  // When the peer last spoke.
  Instant heard_at(const Address& peer) const;
  void tick();

 private:
  struct Envelope;

  struct Peer {
    uint64_t run = 0;  // Names the peer's process. Zero until it has spoken.
    bool heard = true;
    bool silent = false;     // Though watched, and for so long that it is lost.
    int watched_sweeps = 0;  // How many more it stays watched for.
    Instant heard_at;
    Instant sent_at;
    Messages queue;
    size_t queued_bytes = 0;

    bool watched() const { return watched_sweeps > 0; }
  };

  Peer& watch(const Address& address);
  void receive(const Address& from, Envelope envelope);
  bool send_late_heartbeats();
  void lose(const Address& address);
  void send_envelope(const Address& to, Peer& peer);

  Rpc& rpc_;
  Listener listener_;
  uint64_t run_;
  std::map<Address, Peer> peers_;
  Instant ticked_at_;
  Instant swept_at_;
  Metrics::Value& envelopes_sent_;
  std::shared_ptr<void> listening_;
  std::shared_ptr<void> testifying_;
  std::shared_ptr<void> going_between_;
  std::shared_ptr<void> watching_links_;
  Timer pulse_;
};

}  // namespace millrace::consensus
