// Messages between processes. Use Rpc, which is built on this.
#pragma once

#include <functional>
#include <string>

#include "base/access.h"
#include "base/bytes.h"
#include "base/time.h"

namespace millrace {

// "host:port". A node's advertised address is also its name in the cluster.
using Address = std::string;

// An urgent message overtakes the ordinary ones that wait for the same link, even one that is half sent.
// It still waits for what has been handed to the kernel, which on a slow line is many seconds' worth. So a
// client may also send apart, over a second connection, which the node takes for another client.
enum class Lane : uint8_t { kUrgent, kOrdinary, kApart };
inline constexpr size_t kLaneCount = 2;  // Of one connection.

// A message to send, in pieces that need not be copied together first.
using Pieces = std::span<const Bytes>;

inline size_t size_of(Pieces message) {
  size_t bytes = 0;
  for (const Bytes& piece : message) bytes += piece.size();
  return bytes;
}

inline Bytes joined(Pieces message) {
  if (message.size() == 1) return message.front();
  Buffer whole;
  whole.reserve(size_of(message));
  for (const Bytes& piece : message) whole.append(piece.view());
  return whole.share();
}

// Messages arrive whole, checked and in their lane's order, or the link breaks and some are lost. Links open
// on demand.
class Network {
 public:
  static constexpr size_t kMessageBytesMax = size_t{256} << 20;

  struct Receiver {
    // `from` is a node's advertised address or, for a client, a name that send() accepts while it is linked.
    std::function<void(const Address& from, Bytes message)> on_message;
    std::function<void(const Address& peer)> on_link_broken;
    // Asked before room is made for a large message. If not, the link is broken.
    std::function<bool(const Address& peer)> is_trusted = [](const Address&) { return true; };
  };

  virtual ~Network() = default;

  // Empty in a client, which does not listen.
  virtual const Address& self() const = 0;
  virtual void set_receiver(Receiver receiver) = 0;
  // Never blocks, and never calls the receiver. Messages sent in one turn of the loop leave together. A link
  // whose queue overflows is broken.
  virtual void send(const Address& to, Pieces message, Lane lane) = 0;
  void send(const Address& to, const Bytes& message) { send(to, Pieces(&message, 1), Lane::kOrdinary); }
  virtual size_t queued_bytes(const Address& to) const = 0;
  // Whether a long message, to or from `peer`, has got further since the last time that this was asked.
  virtual bool is_transferring(const Address& /*peer*/) { return false; }
  // Whether a message from `peer` has come in part, or much has yet to reach it.
  virtual bool is_amid_transfer(const Address& /*peer*/) const { return false; }
  // When a message from `peer` that has come only in part last got further, if there is one.
  virtual Instant partly_heard_at(const Address& /*peer*/) const { return Instant::min(); }
  // Breaks the link soon, and sends nothing more of what waits for it.
  virtual void hang_up(const Address& /*peer*/) {}
  // What a linked client presented, unchecked. Null if `peer` is a node.
  virtual const Credentials* credentials(const Address& peer) const = 0;

  // Lets a client's messages wait for collect(), so that they do not each wake the loop. It is only a
  // hint, and has no effect on a node.
  virtual void set_quiet(const Address& /*client*/, bool /*quiet*/) {}
  // Delivers what quiet clients have sent. Not from within a call to the receiver.
  virtual void collect() {}
};

}  // namespace millrace
