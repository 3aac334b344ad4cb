#include "runtime/stream.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <boost/asio/ssl/context.hpp>
#include <boost/container/small_vector.hpp>

namespace millrace {
namespace {

constexpr size_t kReceivedBytes = 64 << 10;
constexpr char kTlsHandshakeByte = 0x16;

bool would_block() { return errno == EAGAIN || errno == EINTR; }

auto tls_failure() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return fail(sqlstate::kProtocolViolation, "{}", reason ? reason : "the peer ended TLS");
}

}  // namespace

// OpenSSL's view of the socket: it reads what has been received, and writes into the scratch.
const BIO_METHOD* Stream::transport() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "stream");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* place, size_t size, size_t* count) {
      std::string_view& input = static_cast<Stream*>(BIO_get_data(bio))->undecrypted_;
      *count = input.copy(place, size);
      input.remove_prefix(*count);
      if (*count == 0) BIO_set_retry_read(bio);
      return *count > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t size, size_t* count) {
      static_cast<Stream*>(BIO_get_data(bio))->scratch_.encrypted.append({data, size});
      *count = size;
      return 1;
    });
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

Stream::Stream(int socket, Side side, TlsContext tls, Scratch& scratch)
    : socket_(socket), scratch_(scratch), session_(nullptr, SSL_free), context_(std::move(tls)) {
  scratch_.received.reserve(kReceivedBytes);
  if (context_) phase_ = Phase::kAwaitingFirstByte;
  if (!context_ || side == Side::kAccepted) return;
  start_tls(side);
  if (!shake_hands()) hang_up();
}

void Stream::start_tls(Side side) {
  session_.reset(SSL_new(context_->native_handle()));
  BIO* bio = BIO_new(transport());
  if (!session_ || bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  SSL_set_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS);  // So that sessions pass the same warm ones around.
  side == Side::kDialled ? SSL_set_connect_state(session_.get()) : SSL_set_accept_state(session_.get());
  if (side != Side::kDialled)
    SSL_set_verify(session_.get(), SSL_VERIFY_NONE, nullptr);  // No client has a certificate.
  scratch_.decrypted.reserve(SSL3_RT_MAX_PLAIN_LENGTH);
  phase_ = Phase::kShakingHands;
}

bool Stream::peer_has_secret() const { return session_ && SSL_session_reused(session_.get()) == 1; }

bool Stream::holds_input() const { return !undecrypted_.empty(); }

Result<Stream::Arrival> Stream::read(std::span<char> place) {
  if (!holds_input()) {
    const Result<Arrival> arrival = receive(encrypted() ? std::span<char>() : place);
    if (arrival && phase_ == Phase::kAwaitingFirstByte && !arrival->rest.empty()) {
      phase_ = Phase::kOpen;
      if (arrival->rest.front() == kTlsHandshakeByte) start_tls(Side::kAccepted);
    }
    if (!arrival || !encrypted()) return arrival;
    undecrypted_ = arrival->rest;
  }
  return phase_ == Phase::kShakingHands ? shake_hands() : decrypt();
}

Result<Stream::Arrival> Stream::receive(std::span<char> place) {
  std::array<iovec, 2> places{{{place.data(), place.size()}, {scratch_.received.data(), kReceivedBytes}}};
  msghdr message{.msg_iov = places.data(), .msg_iovlen = places.size()};
  const ssize_t count = place.empty() ? recv(socket(), scratch_.received.data(), kReceivedBytes, MSG_DONTWAIT)
                                      : recvmsg(socket(), &message, MSG_DONTWAIT);
  if (count == 0) return fail(sqlstate::kUnavailable, "the connection was closed");
  if (count < 0) {
    if (would_block()) return Arrival{};
    return fail(sqlstate::kUnavailable, "{}", std::generic_category().message(errno));
  }
  const size_t placed = std::min<size_t>(count, place.size());
  const std::string_view rest(scratch_.received.data(), count - placed);
  return Arrival{placed, rest, rest.size() == kReceivedBytes};
}

Result<Stream::Arrival> Stream::shake_hands() {
  ERR_clear_error();
  if (SSL_do_handshake(session_.get()) == 1) phase_ = Phase::kOpen;
  send_encrypted();  // After a failure, that tells the peer why.
  return phase_ == Phase::kOpen || SSL_want_read(session_.get()) ? Result<Arrival>() : tls_failure();
}

// One whole record at most, so OpenSSL keeps nothing back but the start of the next.
Result<Stream::Arrival> Stream::decrypt() {
  const bool filled = undecrypted_.end() == scratch_.received.data() + kReceivedBytes;
  size_t count = 0;
  const int result = SSL_read_ex(session_.get(), scratch_.decrypted.data(), SSL3_RT_MAX_PLAIN_LENGTH, &count);
  send_encrypted();
  if (result != 1 && !SSL_want_read(session_.get())) return tls_failure();
  return Arrival{0, {scratch_.decrypted.data(), count}, filled};
}

Stream::Output Stream::output() const {
  int waiting_bytes = 0;
  ioctl(socket(), SIOCOUTQ, &waiting_bytes);
  return {taken_bytes_ - waiting_bytes, static_cast<size_t>(waiting_bytes)};
}

void Stream::flush() {
  if (blocked()) send(std::array{std::exchange(unsent_, {}).share()});
}

void Stream::write(Pieces pieces) {
  if (!encrypted()) return send(pieces);
  for (size_t count = 0; const Bytes& piece : pieces) {
    if (SSL_write_ex(session_.get(), piece.data(), piece.size(), &count) != 1) hang_up();
  }
  send_encrypted();
}

void Stream::send_encrypted() {
  if (scratch_.encrypted.empty()) return;
  send(std::array{Bytes(nullptr, scratch_.encrypted.view())});
  scratch_.encrypted.truncate(0);
}

void Stream::hang_up() const { shutdown(socket(), SHUT_RDWR); }

void Stream::send(Pieces pieces) {
  ssize_t count = 0;
  if (!blocked()) {
    boost::container::small_vector<iovec, 32> places;
    for (const Bytes& piece : pieces) places.push_back({const_cast<char*>(piece.data()), piece.size()});
    const msghdr message{.msg_iov = places.data(), .msg_iovlen = places.size()};
    count = sendmsg(socket(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count < 0 && !would_block()) return hang_up();
  }
  for (size_t taken = std::max<ssize_t>(count, 0); const Bytes& piece : pieces) {
    const size_t skipped = std::min(taken, piece.size());
    taken_bytes_ += skipped;
    unsent_.append(piece.view().substr(skipped));
    taken -= skipped;
  }
}

}  // namespace millrace
