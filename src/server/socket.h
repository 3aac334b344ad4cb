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

inline constexpr Instant kNoDeadline = Instant::max();

class Socket {
 public:
  class Impl;

  explicit Socket(std::unique_ptr<Impl> impl);
  Socket(Socket&&) noexcept;
  ~Socket();

  bool from_loopback() const;
  bool encrypted() const;
  // Whether the peer has closed its end. Does not wait.
  bool hung_up() const;

  // Waits for the first byte, and leaves it unread.
  Task<bool> starts_with_tls(Instant deadline);
  Task<> accept_tls(TlsContext context, Instant deadline);

  // Appends at least one byte to `out`, or returns false at the deadline.
  Task<bool> read(Buffer& out, Instant deadline);
  // Sends the pieces in order, with as few system calls as it can.
  Task<> write(std::vector<std::string_view> pieces);
  Task<> write(std::string_view bytes) { return write(std::vector{bytes}); }

  // Ends our side, and discards what the peer still sends. Closing at once would reset the connection, and
  // the peer could lose our last words.
  Task<> close_gently();

 private:
  std::unique_ptr<Impl> impl_;
};

class Listener {
 public:
  // Throws if it cannot listen there.
  Listener(boost::asio::io_context& io, Runtime& runtime, const Address& address);
  ~Listener();

  Task<Socket> accept();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace millrace::server
