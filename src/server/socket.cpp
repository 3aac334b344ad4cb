#include "server/socket.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl/context.hpp>

#include "base/async.h"
#include "runtime/endpoint.h"
#include "runtime/tcp_state.h"

namespace millrace::server {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// False if the deadline came first.
template <class Waitable>
Task<bool> wait_until_ready(Runtime& runtime, Waitable& socket, tcp::socket::wait_type what,
                            Instant deadline) {
  const Future<bool> ready(runtime);
  socket.async_wait(what, [ready](boost::system::error_code error) {
    if (error != asio::error::operation_aborted) ready.set(true);
  });
  Timer timer;
  if (deadline != kNoDeadline) timer = runtime.after(deadline - runtime.now(), [ready] { ready.set(false); });
  if (co_await ready) co_return true;
  socket.cancel();
  co_return false;
}

class TcpSocket final : public Socket {
 public:
  TcpSocket(Runtime& runtime, tcp::socket socket) : runtime_(runtime), socket_(std::move(socket)) {
    boost::system::error_code error;  // The peer may be gone already, which the first read will find.
    std::ignore = socket_.non_blocking(true, error);
    std::ignore = socket_.set_option(tcp::no_delay(true), error);
    std::ignore = socket_.set_option(tcp::socket::keep_alive(true), error);
    // A peer that has vanished is noticed in two minutes, and not in the kernel's two hours.
    for (const auto& [option, value] : {std::pair(TCP_KEEPIDLE, 60), {TCP_KEEPINTVL, 10}, {TCP_KEEPCNT, 6}}) {
      setsockopt(descriptor(), IPPROTO_TCP, option, &value, sizeof value);
    }
    const asio::ip::address peer = host_of(socket_.remote_endpoint(error));
    from_loopback_ = peer.is_loopback();
    client_ = peer.to_string();
  }

  Channel channel() const override { return {from_loopback_, encrypted(), client_}; }

  bool hung_up() override { return has_hung_up(descriptor()); }

  bool has_sent_within(Duration time) override {
    const std::optional<Duration> age = time_since(descriptor(), &tcp_info::tcpi_last_data_sent);
    return age && *age < time;
  }

  Instant input_arrived_at() const override { return input_arrived_at_; }

  void refuse_if_given_up() override {
    if (!has_outlived_pause_ || !hung_up()) return;
    throw Error(sqlstate::kUnavailable,
                "the request waited for this node, and its connection was closed meanwhile; send it again");
  }

  void set_idle(bool idle) override { idle_since_ = idle ? std::optional(runtime_.now()) : std::nullopt; }
  std::optional<Instant> idle_since() const override { return idle_since_; }
  void hang_up() override { ::shutdown(descriptor(), SHUT_RDWR); }

  Task<bool> starts_with_tls(Instant deadline) override {
    constexpr char kHandshakeRecord = 0x16;
    char first = 0;
    while (::recv(descriptor(), &first, 1, MSG_PEEK) < 0 && errno == EAGAIN) {
      if (!co_await wait(tcp::socket::wait_read, deadline)) throw Disconnected();
    }
    co_return first == kHandshakeRecord;
  }

  Task<> accept_tls(TlsContext context, Instant deadline) override {
    tls_.reset(SSL_new(context->native_handle()));
    SSL_set_options(tls_.get(), SSL_OP_NO_RENEGOTIATION);
    SSL_set_fd(tls_.get(), descriptor());
    if (co_await drive_tls([this] { return SSL_accept(tls_.get()); }, deadline) == 0) throw Disconnected();
  }

  Task<bool> read(Buffer& out, size_t bytes_max, Instant deadline) override {
    return encrypted() ? read_tls(out, bytes_max, deadline) : read_plain(out, bytes_max, deadline);
  }

  Task<> write(std::vector<std::string_view> pieces) override {
    co_await (encrypted() ? write_tls(pieces) : write_plain(pieces));
  }

  Task<> close_gently(uint64_t announced_bytes) override {
    if (encrypted()) SSL_shutdown(tls_.get());
    ::shutdown(descriptor(), SHUT_WR);
    Buffer discarded;
    // TLS makes them longer, so the last are left to the next loop.
    while (announced_bytes > 0 && co_await read_plain(discarded, kUsualReadBytes, runtime_.now() + 30s)) {
      announced_bytes -= std::min<uint64_t>(announced_bytes, discarded.size());
      discarded.truncate(0);
    }
    const Instant end = runtime_.now() + 30s;
    while (runtime_.now() < end && co_await read_plain(discarded, kUsualReadBytes, runtime_.now() + 2s))
      discarded.truncate(0);
  }

 private:
  static constexpr size_t kReadBytesMin = size_t{4} << 10;
  static constexpr size_t kReadBytesMax = size_t{256} << 10;
  static constexpr int kTlsRecordBytes = 16 << 10;

  bool encrypted() const { return tls_ != nullptr; }
  int descriptor() { return socket_.native_handle(); }

  // Before anything is sent, the kernel counts from the handshake. Its clock ticks at least every 10 ms.
  Instant earliest_handshake() {
    const Instant now = runtime_.now();
    const std::optional<Duration> age = time_since(descriptor(), &tcp_info::tcpi_last_data_sent);
    return age ? now - *age - 10ms : Instant::min();
  }

  // Nothing on a connection has waited through a pause that ended before its handshake.
  Pause last_pause() {
    const Pause pause = runtime_.last_pause();
    return pause.ended < connected_at_ ? Pause{} : pause;
  }

  Task<bool> wait_for_input(Instant deadline) {
    // Requests can lie behind the peer's earlier ones for long after a pause.
    const bool is_backlog = input_arrived_at_ < last_pause().ended && has_input(descriptor());
    if (!co_await wait(tcp::socket::wait_read, deadline)) co_return false;
    const Instant now = runtime_.now();
    const Pause pause = last_pause();
    input_arrived_at_ = is_backlog ? pause.began : pause.date_input(now);
    has_outlived_pause_ = input_arrived_at_ < now;
    co_return true;
  }

  Task<bool> wait(tcp::socket::wait_type what, Instant deadline) {
    return wait_until_ready(runtime_, socket_, what, deadline);
  }

  // Repeats an OpenSSL call until it succeeds, and returns its result: zero at the deadline.
  template <class Call>
  Task<int> drive_tls(Call call, Instant deadline) {
    while (true) {
      ERR_clear_error();
      const int result = call();
      if (result > 0) co_return result;
      const int error = SSL_get_error(tls_.get(), result);
      if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) throw Disconnected();
      const auto what = error == SSL_ERROR_WANT_READ ? tcp::socket::wait_read : tcp::socket::wait_write;
      if (!co_await wait(what, deadline)) co_return 0;
    }
  }

  Task<bool> read_plain(Buffer& out, size_t bytes_max, Instant deadline) {
    // Waiting first, even for a fast sender, gives the loop's other work its turn.
    while (co_await wait_for_input(deadline)) {
      const size_t size = out.size();
      const size_t room = std::min(read_bytes_, bytes_max);
      const ssize_t got = ::recv(descriptor(), out.extend(room), room, 0);
      out.truncate(size + std::max<ssize_t>(got, 0));
      if (got == 0 || (got < 0 && errno != EAGAIN && errno != EINTR)) throw Disconnected();
      if (got < 0) continue;
      read_bytes_ = std::clamp<size_t>(4 * got, kReadBytesMin, kReadBytesMax);
      co_return true;
    }
    co_return false;
  }

  Task<bool> read_tls(Buffer& out, size_t bytes_max, Instant deadline) {
    if (SSL_has_pending(tls_.get()) == 0 && !co_await wait_for_input(deadline)) co_return false;
    const auto read_record = [&] {
      const size_t size = out.size();
      const int got = SSL_read(tls_.get(), out.extend(kTlsRecordBytes), kTlsRecordBytes);
      out.truncate(size + std::max(got, 0));
      return got;
    };
    int got = co_await drive_tls(read_record, deadline);
    if (got == 0) co_return false;
    for (size_t total = 0; got == kTlsRecordBytes && total < bytes_max; total += got) got = read_record();
    co_return true;
  }

  Task<> write_plain(std::span<std::string_view> pieces) {
    std::vector<iovec> vectors;
    while (!pieces.empty()) {
      vectors.clear();
      for (const std::string_view piece : pieces.first(std::min<size_t>(pieces.size(), IOV_MAX))) {
        vectors.push_back({const_cast<char*>(piece.data()), piece.size()});
      }
      const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
      const ssize_t result = ::sendmsg(descriptor(), &message, MSG_NOSIGNAL);
      if (result < 0 && errno != EAGAIN && errno != EINTR) throw Disconnected();
      size_t sent = std::max<ssize_t>(result, 0);
      for (; !pieces.empty() && pieces.front().size() <= sent; pieces = pieces.subspan(1)) {
        sent -= pieces.front().size();
      }
      if (pieces.empty()) break;
      pieces.front().remove_prefix(sent);
      co_await wait(tcp::socket::wait_write, kNoDeadline);
    }
  }

  // OpenSSL cannot gather, and each call costs a record and a system call, so small pieces are joined.
  Task<> write_tls(std::span<const std::string_view> pieces) {
    std::string record;
    const auto send = [&] { return SSL_write(tls_.get(), record.data(), static_cast<int>(record.size())); };
    for (std::string_view piece : pieces) {
      while (record.size() + piece.size() >= kTlsRecordBytes) {
        const size_t room = kTlsRecordBytes - record.size();
        record += piece.substr(0, room);
        piece.remove_prefix(room);
        co_await drive_tls(send, kNoDeadline);
        record.clear();
      }
      record += piece;
    }
    if (!record.empty()) co_await drive_tls(send, kNoDeadline);
  }

  Runtime& runtime_;
  tcp::socket socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  bool from_loopback_ = false;
  std::string client_;
  std::optional<Instant> idle_since_;
  Instant connected_at_ = earliest_handshake();
  Instant input_arrived_at_ = last_pause().date_input(runtime_.now());
  bool has_outlived_pause_ = false;
  size_t read_bytes_ = kReadBytesMin;  // Follows the sender's pace, so that quiet connections stay small.
};

}  // namespace

class Listener::Impl {
 public:
  Runtime& runtime;
  tcp::acceptor acceptor;
};

Listener::Listener(asio::io_context& io, Runtime& runtime, const Address& address)
    : impl_(std::make_unique<Impl>(runtime, listen_on(io, address))) {
  impl_->acceptor.non_blocking(true);
}

Listener::~Listener() = default;

Task<std::unique_ptr<Socket>> Listener::accept() {
  while (true) {
    co_await wait_until_ready(impl_->runtime, impl_->acceptor, tcp::socket::wait_read, kNoDeadline);
    boost::system::error_code error;
    tcp::socket socket = impl_->acceptor.accept(error);
    if (!error) co_return std::make_unique<TcpSocket>(impl_->runtime, std::move(socket));
    if (error == asio::error::would_block || error == asio::error::connection_aborted) continue;
    spdlog::warn("cannot accept a client: {}", error.message());
    co_await sleep(impl_->runtime, 1s);
  }
}

}  // namespace millrace::server
