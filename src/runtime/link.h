// One TCP connection that carries checksummed messages, in the clear or under TLS.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <optional>

#include "base/time.h"
#include "runtime/endpoint.h"
#include "runtime/link_poller.h"
#include "runtime/resolver.h"

namespace millrace {

// The first message each way is a small greeting, which must come within a few seconds.
class Link : public std::enable_shared_from_this<Link> {
 public:
  using Socket = boost::asio::ip::tcp::socket;

  // What a failure points to.
  enum class Blame : uint8_t {
    kOutage,
    kSetup,
    kSetupIfRepeated,  // A peer that is killed at the wrong moment does the same, but only once.
  };

  // None is called from within a call by the link's owner, nor after close().
  struct Events {
    std::function<void(Link&, Bytes)> on_greeting;
    std::function<void(Link&, Bytes)> on_message;
    std::function<bool(Link&)> may_be_large;  // The message that is arriving.
    std::function<void(Link&, std::string_view why, Blame)> on_failure;
  };

  Link(boost::asio::io_context& io, LinkPoller& poller, const Events& events);

  // `tls` may be null. An accepted link uses it only if the peer starts TLS. With `account`, nothing is
  // sent to a port that another account listens on.
  void dial(Resolver& resolver, const Address& address, TlsContext tls, std::optional<uid_t> account);
  void accept(Socket socket, TlsContext tls);
  void greet(const Bytes& greeting) { send({&greeting, 1}, Lane::kUrgent); }
  void send(Pieces message, Lane lane);
  void close();
  void hang_up() { give_up("it is silent"); }
  // Fails the link once the peer has had time to read what was sent.
  void close_soon() { fail_after(1s, "refused"); }

  // A quiet link is read only by LinkPoller::collect(), or to finish a message that it has begun.
  void set_quiet(bool quiet);

  // Turns of an overloaded loop are long. A node's link must be emptied in each, or the heartbeats in it grow
  // stale.
  void lead_to_node() { turn_bytes_max_ = 32 << 20; }

  // For the poller.
  void read();
  void write();

  // When it was made, or last read anything.
  std::chrono::steady_clock::time_point heard_at() const { return heard_at_; }
  size_t queued_bytes() const { return outbox_.bytes(); }
  // These three as Network's.
  Instant partly_heard_at() const;
  bool is_transferring();
  bool is_amid_transfer() const;
  bool encrypted() const { return stream_ && stream_->encrypted(); }
  bool peer_has_secret() const { return stream_ && stream_->peer_has_secret(); }
  bool peer_has_old_secret() const { return stream_ && stream_->peer_has_old_secret(); }
  bool peer_is_local() const { return ends_->remote.address().is_loopback(); }
  std::string peer_host() const { return host_of(ends_->remote).to_string(); }
  bool dialled_by(uid_t account) const;

  Address peer;  // Empty until an accepted link has been admitted.
  bool rests_on_old_secret = false;

 private:
  enum class Phase : uint8_t {
    kDialling,
    kGreeting,
    kOpen,
    kFailing,  // It reads no more, and its failure is about to be reported.
    kClosed
  };

  // What only the start and the end of a link need.
  struct Ends {
    boost::asio::steady_timer deadline;
    Stream::Side side = Stream::Side::kAccepted;
    boost::asio::ip::tcp::endpoint local;
    boost::asio::ip::tcp::endpoint remote;
  };

  // A message that is arriving.
  struct Arriving {
    Buffer bytes;
    uint32_t left = 0;  // After its whole frames.
  };

  void connect(const Resolver::Addresses& addresses, uint16_t port, TlsContext tls,
               std::optional<uid_t> account);
  void on_connected(Socket socket, TlsContext tls, std::optional<uid_t> account);
  bool note_ends(const Socket& socket);
  void start(Socket socket, TlsContext tls);
  void fail_after(Duration delay, std::string why, Blame blame = Blame::kOutage);
  void give_up(std::string why, Blame blame = Blame::kOutage);
  void on_error(const Error& error);
  void fail(std::string_view why, Blame blame = Blame::kOutage);

  bool is_reading() const { return phase_ == Phase::kGreeting || phase_ == Phase::kOpen; }
  bool is_in_message() const { return frame_missing_ > 0 || arriving_[frame_.lane].left > 0; }
  bool was_given_up() const;
  void rewatch();
  void write_soon();
  void take(std::string_view input);
  void begin_frame();
  void end_frame();

  LinkPoller& poller_;
  const Events& events_;
  Phase phase_ = Phase::kDialling;
  LinkPoller::Watch watch_ = LinkPoller::Watch::kNone;
  bool quiet_ = false;
  bool write_due_ = false;
  bool has_read_part_ = false;    // Of a message, since is_transferring().
  uint64_t delivered_bytes_ = 0;  // As of then.
  uint32_t turn_bytes_max_ =
      1 << 20;  // After reading or writing this much, it lets the others have their turn.
  std::chrono::steady_clock::time_point heard_at_ = std::chrono::steady_clock::now();
  std::optional<Stream> stream_;

  FrameHeader frame_;
  uint32_t header_missing_ = sizeof(FrameHeader);  // Bytes of `frame_`,
  uint32_t frame_missing_ = 0;                     // and then of what follows it.
  std::array<Arriving, kLaneCount> arriving_;
  Outbox outbox_;
  std::unique_ptr<Ends> ends_;
};

}  // namespace millrace
