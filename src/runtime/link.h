// One TCP connection that carries checksummed messages, in the clear or under TLS.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <optional>

#include "base/network.h"
#include "base/time.h"
#include "runtime/resolver.h"
#include "runtime/tls.h"

namespace millrace {

// A frame is a mark, a 32-bit size, a CRC-32C of the message seeded with that size, and the message. The
// first message each way is a small greeting, which must come within a few seconds.
class Link : public std::enable_shared_from_this<Link> {
 public:
  using Socket = boost::asio::ip::tcp::socket;

  // What a failure points to.
  enum class Blame : uint8_t {
    kOutage,
    kSetup,
    kSetupIfRepeated,  // A peer that is killed at the wrong moment does the same, but only once.
  };

  // None is called from within a call to the link, nor after close().
  struct Events {
    std::function<void(Link&, Bytes)> on_greeting;
    std::function<void(Link&, Bytes)> on_message;
    std::function<bool(Link&)> may_be_large;  // The message that is arriving.
    std::function<void(Link&, std::string_view why, Blame)> on_failure;
  };

  Link(Socket socket, const Events& events);

  // `tls` may be null. An accepted link uses it only if the peer starts TLS. With `account`, nothing is
  // sent to a port that another account listens on.
  void dial(Resolver& resolver, const Address& address, TlsContext tls, std::optional<uid_t> account);
  void accept(TlsContext tls);
  void send(Bytes message);
  void close();
  // Fails the link once the peer has had time to read what was sent.
  void close_soon() { fail_after(1s, "refused"); }

  // While quiet, a few arriving bytes do not wake the loop. They are read after the next rouse(), which says
  // whether there are any.
  void set_quiet(bool quiet);
  bool rouse();

  uint64_t read_bytes() const { return read_bytes_; }
  // When it was made, or last read anything.
  std::chrono::steady_clock::time_point heard_at() const { return heard_at_; }
  size_t queued_bytes() const { return queued_bytes_; }
  bool encrypted() const { return tls_.has_value(); }
  bool peer_has_certificate();
  bool peer_is_local() const;
  bool dialled_by(uid_t account) const;

 private:
  using ErrorCode = boost::system::error_code;

  struct FrameHeader {
    std::array<char, 3> protocol = {'M', 'R', 'C'};
    char version = '3';
    uint32_t size = 0;
    uint32_t checksum = 0;
  };

  // Makes a completion handler that fails the link on an error, and otherwise calls `next`.
  template <class Next>
  auto then(Next next);
  template <class Action>
  void with_stream(Action action);

  void connect(const Resolver::Addresses& addresses, uint16_t port);
  void on_connected();
  void secure(boost::asio::ssl::stream_base::handshake_type side);
  void start();
  void fail_after(Duration delay, std::string why, Blame blame = Blame::kOutage);
  void on_error(ErrorCode error);
  void fail(std::string_view why, Blame blame = Blame::kOutage);

  void set_wake_bytes(int bytes);
  void read();
  void on_read(size_t count);
  // False if nothing more is to be read.
  bool begin_frame(std::string_view header);
  void deliver();
  void write();
  void on_written(size_t count);

  Socket socket_;
  const Events& events_;
  boost::asio::steady_timer deadline_;
  TlsContext context_;
  std::optional<uid_t> account_;
  std::optional<boost::asio::ssl::stream<Socket&>> tls_;
  bool dialled_ = false;
  bool started_ = false;
  bool greeted_ = false;
  bool closed_ = false;

  bool quiet_ = false;
  int wake_bytes_ = 1;
  uint64_t read_bytes_ = 0;
  std::chrono::steady_clock::time_point heard_at_ = std::chrono::steady_clock::now();
  Buffer staging_;                    // Bytes read, but not yet placed in a message.
  std::optional<FrameHeader> frame_;  // Of the message that is arriving.
  Buffer message_;

  std::deque<Bytes> outgoing_;
  Buffer tail_;  // Headers and small messages that follow `outgoing_`.
  size_t queued_bytes_ = 0;
  bool writing_ = false;
};

}  // namespace millrace
