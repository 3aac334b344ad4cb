// A connected socket, in the clear or under TLS.
#pragma once

#include <openssl/bio.h>

#include "base/network.h"
#include "runtime/descriptor.h"
#include "runtime/tls.h"

namespace millrace {

// No call blocks, and each makes one system call for any number of TLS records.
class Stream {
 public:
  // Shared by all the streams of a loop, so that it stays in the cache and an idle stream holds no memory.
  struct Scratch {
    Buffer received;
    Buffer decrypted;
    Buffer encrypted;
  };

  enum class Side : uint8_t { kDialled, kAccepted };

  struct Arrival {
    size_t placed = 0;
    std::string_view rest;    // Follows what was placed. It lies in the scratch.
    bool maybe_more = false;  // In the socket.
  };

  struct Output {
    uint64_t delivered_bytes = 0;  // To the peer's kernel.
    size_t waiting_bytes = 0;      // In this one.
  };

  // Takes over `socket`. `tls` may be null. An accepted stream uses it only if the peer starts TLS.
  Stream(int socket, Side side, TlsContext tls, Scratch& scratch);

  int socket() const { return socket_.number(); }
  bool encrypted() const { return session_ != nullptr; }
  bool peer_has_secret() const;
  bool peer_has_old_secret() const { return session_ && is_by_old_secret(session_.get()); }

  // Reads some of what has come, the first of it perhaps straight into `place`. Fails with kProtocolViolation
  // if it is TLS that objects.
  Result<Arrival> read(std::span<char> place);
  // While this is true, read() must be called before another stream is used.
  bool holds_input() const;

  // Sends what it can of earlier writes.
  void flush();
  // Whether the socket has left some of that untaken.
  bool blocked() const { return !unsent_.empty(); }
  bool may_write() const { return !blocked() && phase_ == Phase::kOpen; }
  // Only if may_write(). What the socket does not take is copied. A failure is left for read() to report,
  // after the peer's last words.
  void write(Pieces pieces);
  Output output() const;

 private:
  enum class Phase : uint8_t { kAwaitingFirstByte, kShakingHands, kOpen };

  static const BIO_METHOD* transport();

  void start_tls(Side side);
  Result<Arrival> receive(std::span<char> place);
  Result<Arrival> shake_hands();
  Result<Arrival> decrypt();
  void send_encrypted();
  void send(Pieces pieces);
  void hang_up() const;

  Descriptor socket_;
  Phase phase_ = Phase::kOpen;
  Scratch& scratch_;
  std::unique_ptr<SSL, void (*)(SSL*)> session_;
  std::string_view undecrypted_;
  uint64_t taken_bytes_ = 0;  // By the socket, in all.
  Buffer unsent_;
  TlsContext context_;
};

}  // namespace millrace
