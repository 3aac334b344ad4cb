// TCP connections for Tasks, with or without TLS.
//
// Asio only reports readiness; the reads and writes are made here. So no buffer is ever lent out, and a task
// may be cancelled wherever it waits.
#pragma once

#include "base/task.h"
#include "server/server.h"

namespace millrace::server {

// Thrown when the peer has gone or the connection has failed. There is nobody left to tell.
struct Disconnected : std::exception {};

inline constexpr size_t kUsualReadBytes = size_t{128} << 10;
inline constexpr Instant kNoDeadline = Instant::max();

struct Channel {
  bool from_loopback = false;
  bool encrypted = false;
  std::string_view client;  // Its IP address, while the socket lives.
};

class Socket {
 public:
  virtual ~Socket() = default;

  virtual Channel channel() const = 0;
  // Whether the peer has closed its end. Does not wait.
  virtual bool hung_up() = 0;
  // Whether any bytes have left for the peer in that long. None do while it reads nothing and is full.
  virtual bool has_sent_within(Duration time) = 0;
  // When input was last read, or the beginning of a pause of the node, if that input may be as old.
  virtual Instant input_arrived_at() const = 0;
  // Throws Error in the latter case, if the peer has closed its end. It may have given up and had another
  // node do the same, which must not happen again now. Call it after a read.
  virtual void refuse_if_given_up() = 0;

  // While a connection has no session and no request, a full port may close it to take another.
  virtual void set_idle(bool idle) = 0;
  virtual std::optional<Instant> idle_since() const = 0;
  // Makes whatever waits for the peer throw Disconnected.
  virtual void hang_up() = 0;

  // Waits for the first byte, and leaves it unread.
  virtual Task<bool> starts_with_tls(Instant deadline) = 0;
  virtual Task<> accept_tls(TlsContext context, Instant deadline) = 0;

  // Appends at least one byte to `out`, and not much more than `bytes_max`; or returns false at the deadline.
  virtual Task<bool> read(Buffer& out, size_t bytes_max, Instant deadline) = 0;
  // Sends the pieces in order, with as few system calls as it can.
  virtual Task<> write(std::vector<std::string_view> pieces) = 0;

  // Ends our side, and discards what the peer still sends. Closing at once would reset the connection, and
  // the peer could lose our last words. It waits for `announced_bytes` as long as they keep coming, and for
  // others only a while.
  virtual Task<> close_gently(uint64_t announced_bytes) = 0;
};

class Listener {
 public:
  // Throws if it cannot listen there.
  Listener(boost::asio::io_context& io, Runtime& runtime, const Address& address);
  ~Listener();

  Task<std::unique_ptr<Socket>> accept();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace millrace::server
