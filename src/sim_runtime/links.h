// The simulated network. A link delivers each lane in order, or breaks.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>

#include "base/network.h"
#include "base/time.h"

namespace millrace::sim {

class World;

class Links {
 public:
  // A link breaks when a message has been held up this long.
  static constexpr Duration kTimeout = 3s;

  explicit Links(World& world) : world_(world) {}

  void send(const Address& from, const Address& to, Bytes message, Lane lane);
  size_t queued_bytes(const Address& from, const Address& to) const;
  uint64_t messages_sent() const { return messages_sent_; }

  void cut(const Address& from, const Address& to) { cuts_.emplace(from, to); }
  void heal() { cuts_.clear(); }
  void sever(const Address& a, const Address& b);
  // The process at `address` has ended. If `silently`, its peers find out only when they next send.
  void close_all(const Address& address, bool silently);

 private:
  using Ends = std::pair<Address, Address>;

  struct Message {
    Duration sent;
    Duration due;
    Bytes bytes;
  };

  struct Queue {
    std::deque<Message> messages;
    Duration free_at{};  // When the link will be open, and have taken all of them.
  };

  // One direction of a link. It exists while its sender believes in the link.
  struct Direction {
    Ends ends;
    std::array<Queue, kLaneCount> lanes;
    size_t queued_bytes = 0;
    bool stale = false;  // The other end has forgotten the link.

    Queue& operator[](Lane lane) { return lanes[std::to_underlying(lane)]; }
  };

  std::shared_ptr<Direction>& open_direction(const Address& from, const Address& to);
  Duration shake_hands(const Address& from, const Address& to);
  void deliver_after(const std::shared_ptr<Direction>& direction, Lane lane, Duration delay);
  void deliver(const std::shared_ptr<Direction>& direction, Lane lane);
  void report_break(const Address& to, const Address& peer);
  Duration latency(const Address& from, const Address& to);

  World& world_;
  std::map<Ends, std::shared_ptr<Direction>> directions_;
  std::set<Ends> cuts_;
  uint64_t messages_sent_ = 0;
};

}  // namespace millrace::sim
