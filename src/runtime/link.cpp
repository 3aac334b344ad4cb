#include "runtime/link.h"

#include <netinet/tcp.h>

#include <boost/asio/post.hpp>
#include <boost/container/static_vector.hpp>

#include "runtime/connect.h"
#include "runtime/endpoint.h"
#include "runtime/socket_owner.h"

namespace millrace {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr Duration kGreetingTimeout = 10s;
// A failure to connect is reported this much later, which paces callers that retry at once.
constexpr Duration kRedialPause = 20ms;
constexpr size_t kStrangerBytesMax = size_t{16} << 10;
constexpr size_t kStagingBytes = size_t{32} << 10;
// Messages up to this size are copied together, which is cheaper than one more piece in a gathered write.
constexpr size_t kCopiedBytesMax = 2048;
constexpr int kQuietBytes = 128 << 10;
constexpr size_t kQueuedBytesMax = size_t{256} << 20;
constexpr size_t kPiecesMax = 64;  // Asio passes no more to one system call.
constexpr char kTlsHandshakeByte = 0x16;

void tune(tcp::socket& socket) {
  const auto set = [&](int level, int name, int value) {
    setsockopt(socket.native_handle(), level, name, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  // Without this, TCP's backoff would keep a link silent long after a cut has healed.
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, 3000);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
}

}  // namespace

Link::Link(Socket socket, const Events& events)
    : socket_(std::move(socket)), events_(events), deadline_(socket_.get_executor()) {}

template <class Next>
auto Link::then(Next next) {
  return [self = shared_from_this(), next = std::move(next)](ErrorCode error, auto... results) {
    if (self->closed_) return;
    error ? self->on_error(error) : next(results...);
  };
}

template <class Action>
void Link::with_stream(Action action) {
  tls_ ? action(*tls_) : action(socket_);
}

void Link::dial(Resolver& resolver, const Address& address, TlsContext tls, std::optional<uid_t> account) {
  dialled_ = true;
  context_ = std::move(tls);
  account_ = account;
  const Result<HostPort> target = parse_address(address);
  if (!target) return fail_after(kRedialPause, target.error().message());

  resolver.resolve(
      target->host, [self = shared_from_this(), port = target->port](Result<Resolver::Addresses> found) {
        if (self->closed_) return;
        found ? self->connect(*found, port) : self->fail_after(kRedialPause, found.error().message());
      });
}

void Link::connect(const Resolver::Addresses& addresses, uint16_t port) {
  std::vector<tcp::endpoint> endpoints;
  for (const asio::ip::address& address : addresses) endpoints.emplace_back(address, port);
  connect_to_any(socket_.get_executor(), std::move(endpoints),
                 [self = shared_from_this()](Result<Socket> socket) {
                   if (self->closed_) return;
                   if (!socket) return self->fail_after(kRedialPause, socket.error().message());
                   self->socket_ = std::move(*socket);
                   self->on_connected();
                 });
}

void Link::on_connected() {
  // Dialling a free local port can pick that same port, and so keep its owner out.
  ErrorCode error;
  const tcp::endpoint remote = socket_.remote_endpoint(error);
  if (error) return on_error(error);
  if (socket_.local_endpoint(error) == remote) {
    std::ignore = socket_.set_option(Socket::linger(true, 0), error);
    return fail("nothing listens there");
  }
  // The greeting has a password in it.
  if (!context_ && !peer_is_local()) return fail("another machine needs TLS: pass --ca-file", Blame::kSetup);
  if (account_ && listener_owner(remote) != account_) {
    return fail_after(kRedialPause, "nodes of different accounts need a --secret-file",
                      Blame::kSetupIfRepeated);
  }
  tune(socket_);
  fail_after(kGreetingTimeout, "no greeting");
  context_ ? secure(asio::ssl::stream_base::client) : start();
}

void Link::accept(TlsContext tls) {
  context_ = std::move(tls);
  tune(socket_);
  fail_after(kGreetingTimeout, "no greeting");
  const auto first = std::make_shared<char>();
  const auto begin = [this, first](size_t) {
    const bool starts_tls = context_ && *first == kTlsHandshakeByte;
    starts_tls ? secure(asio::ssl::stream_base::server) : start();
  };
  socket_.async_receive(asio::buffer(first.get(), 1), Socket::message_peek, then(begin));
}

void Link::secure(asio::ssl::stream_base::handshake_type side) {
  tls_.emplace(socket_, *context_).async_handshake(side, then([this] { start(); }));
}

void Link::start() {
  started_ = true;
  staging_.reserve(kStagingBytes);
  read();
  write();
}

bool Link::peer_has_certificate() {
  return tls_ && SSL_get0_peer_certificate(tls_->native_handle()) != nullptr;
}

bool Link::peer_is_local() const {
  ErrorCode error;
  return socket_.remote_endpoint(error).address().is_loopback() && !error;
}

bool Link::dialled_by(uid_t account) const {
  ErrorCode error;
  return connection_owner(socket_.remote_endpoint(error), socket_.local_endpoint(error)) == account;
}

void Link::close() {
  closed_ = true;
  deadline_.cancel();
  ErrorCode ignored;
  std::ignore = socket_.close(ignored);
}

void Link::fail_after(Duration delay, std::string why, Blame blame) {
  deadline_.expires_after(delay);
  deadline_.async_wait([self = shared_from_this(), why = std::move(why), blame](ErrorCode cancelled) {
    if (!cancelled) self->fail(why, blame);
  });
}

void Link::on_error(ErrorCode error) {
  if (greeted_) return fail(error.message());
  if (!dialled_ || (!tls_ && !started_)) return fail_after(kRedialPause, error.message());
  const bool is_hang_up = error.category() != asio::error::get_ssl_category();
  const std::string_view advice =
      tls_ ? "check that both ends run one release, and have the same secret or its authority"
           : "it may run an older release";
  fail_after(kRedialPause,
             fmt::format("{} ({}); {}", tls_ ? "TLS failed" : "it hung up", error.message(), advice),
             is_hang_up ? Blame::kSetupIfRepeated : Blame::kSetup);
}

void Link::fail(std::string_view why, Blame blame) {
  if (closed_) return;
  close();
  events_.on_failure(*this, why, blame);
}

void Link::set_quiet(bool quiet) {
  quiet_ = quiet;
  set_wake_bytes(quiet && !frame_ ? kQuietBytes : 1);
}

bool Link::rouse() {
  ErrorCode error;
  if (socket_.available(error) == 0) return false;
  set_wake_bytes(1);
  return true;
}

// Lowering the mark makes the kernel report bytes that are there already. An error or a close always wakes.
void Link::set_wake_bytes(int bytes) {
  if (std::exchange(wake_bytes_, bytes) == bytes) return;
  ErrorCode ignored;
  std::ignore = socket_.set_option(Socket::receive_low_watermark(bytes), ignored);
}

// The rest of a message goes straight to its place, and whatever follows it to the staging buffer.
void Link::read() {
  const size_t missing = frame_ ? frame_->size - message_.size() : 0;
  const std::array places = {
      asio::buffer(message_.data() + message_.size(), missing),
      asio::buffer(staging_.data() + staging_.size(), kStagingBytes - staging_.size())};
  with_stream(
      [&](auto& stream) { stream.async_read_some(places, then([this](size_t count) { on_read(count); })); });
}

void Link::on_read(size_t count) {
  const size_t placed = frame_ ? std::min(count, frame_->size - message_.size()) : 0;
  read_bytes_ += count;
  heard_at_ = std::chrono::steady_clock::now();
  message_.extend(placed);
  staging_.extend(count - placed);

  std::string_view rest = staging_.view();
  while (!closed_) {
    if (!frame_) {
      if (rest.size() < sizeof(FrameHeader)) break;
      if (!begin_frame(rest)) return;
      rest.remove_prefix(sizeof(FrameHeader));
    }
    const std::string_view part = rest.substr(0, frame_->size - message_.size());
    message_.append(part);
    rest.remove_prefix(part.size());
    if (message_.size() < frame_->size) break;
    deliver();
  }
  std::memmove(staging_.data(), rest.data(), rest.size());
  staging_.truncate(rest.size());
  if (closed_) return;
  set_quiet(quiet_);
  read();
}

bool Link::begin_frame(std::string_view header) {
  frame_ = FrameHeader();
  std::memcpy(&*frame_, header.data(), sizeof(FrameHeader));
  if (frame_->protocol != FrameHeader().protocol || frame_->size > Network::kMessageBytesMax) {
    fail("it is not the --listen port of a node", dialled_ ? Blame::kSetup : Blame::kOutage);
  } else if (frame_->version != FrameHeader().version) {
    send({});  // Its header tells the peer as much.
    fail_after(kRedialPause, "it runs another release; upgrade all nodes and clients together",
               Blame::kSetup);
  } else if (frame_->size > kStrangerBytesMax && !events_.may_be_large(*this)) {
    fail("it has not logged in");
  } else {
    message_.reserve(frame_->size);
    return true;
  }
  return false;
}

void Link::deliver() {
  const FrameHeader frame = *std::exchange(frame_, std::nullopt);
  Bytes message = std::exchange(message_, {}).share();
  if (checksum(message.view(), frame.size) != frame.checksum)
    return fail("a message failed its checksum", Blame::kSetup);
  if (std::exchange(greeted_, true)) return events_.on_message(*this, std::move(message));
  deadline_.cancel();
  events_.on_greeting(*this, std::move(message));
}

void Link::send(Bytes message) {
  if (queued_bytes_ > kQueuedBytesMax) {
    // From here on the link has a gap, so it must send nothing more.
    queued_bytes_ = SIZE_MAX / 2;
    return asio::post(socket_.get_executor(),
                      [self = shared_from_this()] { self->fail("its queue is full"); });
  }
  const auto size = static_cast<uint32_t>(message.size());
  queued_bytes_ += sizeof(FrameHeader) + size;
  tail_.put(FrameHeader{.size = size, .checksum = checksum(message.view(), size)});
  if (size <= kCopiedBytesMax) {
    tail_.append(message.view());
  } else {
    outgoing_.push_back(std::exchange(tail_, {}).share());
    outgoing_.push_back(std::move(message));
  }
  if (!started_ || std::exchange(writing_, true)) return;
  asio::post(socket_.get_executor(), [self = shared_from_this()] { self->write(); });
}

void Link::write() {
  if (!tail_.empty()) outgoing_.push_back(std::exchange(tail_, {}).share());
  writing_ = !outgoing_.empty();
  if (!writing_ || closed_) return;
  boost::container::static_vector<asio::const_buffer, kPiecesMax> pieces;
  for (size_t next = 0; next < std::min(outgoing_.size(), kPiecesMax); ++next) {
    pieces.emplace_back(outgoing_[next].data(), outgoing_[next].size());
  }
  with_stream([&](auto& stream) {
    stream.async_write_some(pieces, then([this](size_t count) { on_written(count); }));
  });
}

void Link::on_written(size_t count) {
  queued_bytes_ -= count;
  while (count > 0 && count >= outgoing_.front().size()) {
    count -= outgoing_.front().size();
    outgoing_.pop_front();
  }
  if (count > 0) outgoing_.front() = outgoing_.front().slice(count);
  write();
}

}  // namespace millrace
