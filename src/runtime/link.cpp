#include "runtime/link.h"

#include <netinet/tcp.h>

#include "runtime/connect.h"
#include "runtime/endpoint.h"
#include "runtime/socket_owner.h"
#include "runtime/tcp_state.h"

namespace millrace {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using ErrorCode = boost::system::error_code;
using Watch = LinkPoller::Watch;

constexpr Duration kGreetingTimeout = 10s;
// A failure to connect is reported this much later, which paces callers that retry at once.
constexpr Duration kRedialPause = 20ms;
constexpr size_t kStrangerBytesMax = size_t{16} << 10;
// So many may be pings, which the kernel of a paused peer takes too.
constexpr size_t kShortBytesMax = 1024;
constexpr size_t kQueuedBytesMax = size_t{256} << 20;
constexpr int kTcpRtoMinMicros = 45;  // TCP_RTO_MIN_US. Linux before 6.15 refuses it, and that is all.

void tune(tcp::socket& socket) {
  const auto set = [&](int level, int name, int value) {
    setsockopt(socket.native_handle(), level, name, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  // What the kernel has taken, no urgent message can overtake.
  set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, FrameHeader::kBytesMax);
  // Without this, TCP's backoff would keep a link silent long after a cut has healed.
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, 3000);
  // A lost packet would hold up its request for 200 ms. This just outlasts a delayed acknowledgement.
  set(IPPROTO_TCP, kTcpRtoMinMicros, 50'000);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
}

}  // namespace

Link::Link(asio::io_context& io, LinkPoller& poller, const Events& events)
    : poller_(poller), events_(events), ends_(std::make_unique<Ends>(asio::steady_timer(io))) {}

void Link::dial(Resolver& resolver, const Address& address, TlsContext tls, std::optional<uid_t> account) {
  ends_->side = Stream::Side::kDialled;
  const Result<HostPort> target = parse_address(address);
  if (!target) return give_up(target.error().message());

  resolver.resolve(target->host, [self = shared_from_this(), port = target->port, tls = std::move(tls),
                                  account](Result<Resolver::Addresses> found) {
    if (self->phase_ != Phase::kDialling) return;
    found ? self->connect(*found, port, tls, account) : self->give_up(found.error().message());
  });
}

void Link::connect(const Resolver::Addresses& addresses, uint16_t port, TlsContext tls,
                   std::optional<uid_t> account) {
  std::vector<tcp::endpoint> endpoints;
  for (const asio::ip::address& address : addresses) endpoints.emplace_back(address, port);
  connect_to_any(ends_->deadline.get_executor(), std::move(endpoints),
                 [self = shared_from_this(), tls = std::move(tls), account](Result<Socket> socket) {
                   if (self->phase_ != Phase::kDialling) return;
                   socket ? self->on_connected(std::move(*socket), tls, account)
                          : self->give_up(socket.error().message());
                 });
}

void Link::on_connected(Socket socket, TlsContext tls, std::optional<uid_t> account) {
  if (!note_ends(socket)) return;
  // Dialling a free local port can pick that same port, and so keep its owner out.
  if (ends_->local == ends_->remote) {
    ErrorCode ignored;
    std::ignore = socket.set_option(Socket::linger(true, 0), ignored);
    return fail("nothing listens there");
  }
  // The greeting has a password in it.
  if (!tls && !peer_is_local()) return fail("another machine needs TLS: pass --ca-file", Blame::kSetup);
  if (account && listener_owner(ends_->remote) != account)
    return give_up("nodes of different accounts need a --secret-file", Blame::kSetupIfRepeated);
  start(std::move(socket), std::move(tls));
}

void Link::accept(Socket socket, TlsContext tls) {
  if (note_ends(socket)) start(std::move(socket), std::move(tls));
}

bool Link::note_ends(const Socket& socket) {
  ErrorCode error;
  ends_->remote = socket.remote_endpoint(error);
  if (!error) ends_->local = socket.local_endpoint(error);
  if (error) give_up(error.message());
  return !error;
}

void Link::start(Socket socket, TlsContext tls) {
  tune(socket);
  stream_.emplace(socket.release(), ends_->side, std::move(tls), poller_.scratch);
  phase_ = Phase::kGreeting;
  fail_after(kGreetingTimeout, "no greeting");
  rewatch();
  write_soon();
}

bool Link::dialled_by(uid_t account) const {
  return connection_owner(ends_->remote, ends_->local) == account;
}

bool Link::is_transferring() {
  if (phase_ != Phase::kOpen) return false;
  const Stream::Output output = stream_->output();
  const bool has_delivered = std::exchange(delivered_bytes_, output.delivered_bytes) < output.delivered_bytes;
  return std::exchange(has_read_part_, false) || (has_delivered && output.waiting_bytes > kShortBytesMax);
}

bool Link::is_amid_transfer() const {
  constexpr size_t kMuchBytes = 64 << 10;
  return phase_ == Phase::kOpen &&
         (is_in_message() || outbox_.bytes() + stream_->output().waiting_bytes > kMuchBytes);
}

Instant Link::partly_heard_at() const {
  return phase_ == Phase::kOpen && is_in_message() ? std::chrono::floor<Duration>(heard_at_) : Instant::min();
}

void Link::close() {
  phase_ = Phase::kClosed;
  ends_->deadline.cancel();
  rewatch();
  stream_.reset();
}

void Link::fail_after(Duration delay, std::string why, Blame blame) {
  ends_->deadline.expires_after(delay);
  ends_->deadline.async_wait([self = shared_from_this(), why = std::move(why), blame](ErrorCode cancelled) {
    if (!cancelled) self->fail(why, blame);
  });
}

void Link::give_up(std::string why, Blame blame) {
  phase_ = Phase::kFailing;
  rewatch();
  fail_after(kRedialPause, std::move(why), blame);
}

void Link::on_error(const Error& error) {
  if (phase_ == Phase::kOpen) return fail(error.message());
  if (ends_->side == Stream::Side::kAccepted) return give_up(error.message());
  const std::string_view advice =
      encrypted() ? "check that both ends run one release, and have the same secret or its authority"
                  : "it may run an older release";
  give_up(fmt::format("{} ({}); {}", encrypted() ? "TLS failed" : "it hung up", error.message(), advice),
          error.is(sqlstate::kProtocolViolation) ? Blame::kSetup : Blame::kSetupIfRepeated);
}

void Link::fail(std::string_view why, Blame blame) {
  if (phase_ == Phase::kClosed) return;
  close();
  events_.on_failure(*this, why, blame);
}

void Link::set_quiet(bool quiet) {
  quiet_ = quiet;
  rewatch();
}

void Link::rewatch() {
  Watch wanted = Watch::kNone;
  if (is_reading()) {
    const bool has_output = stream_->blocked() || (stream_->may_write() && !outbox_.empty() && !write_due_);
    wanted = has_output                   ? Watch::kForInputAndRoom
             : quiet_ && !is_in_message() ? Watch::kQuietly
                                          : Watch::kForInput;
  }
  if (wanted == watch_ || poller_.rewatch(*this, stream_->socket(), std::exchange(watch_, wanted), wanted))
    return;
  watch_ = Watch::kNone;
  phase_ = Phase::kFailing;
  fail_after(kRedialPause, "the kernel cannot watch more sockets", Blame::kSetup);
}

bool Link::was_given_up() const {
  return ends_->side == Stream::Side::kAccepted && is_reading() && poller_.pauses().is_in_aftermath() &&
         has_hung_up(stream_->socket());
}

// The rest of a frame goes straight to its place, and whatever follows it to the stream's scratch.
void Link::read() {
  if (was_given_up()) return on_error(Error(sqlstate::kUnavailable, "the connection was closed"));
  heard_at_ = std::chrono::steady_clock::now();
  for (size_t total = 0; is_reading();) {
    Buffer& message = arriving_[frame_.lane].bytes;
    const Result<Stream::Arrival> arrival = stream_->read({message.data() + message.size(), frame_missing_});
    if (!arrival) return on_error(arrival.error());
    if (arrival->placed > 0) {
      message.extend(arrival->placed);
      frame_missing_ -= arrival->placed;
      if (frame_missing_ == 0) end_frame();
    }
    take(arrival->rest);
    total += arrival->placed + arrival->rest.size();
    if (is_reading() && !stream_->holds_input() && (!arrival->maybe_more || total >= turn_bytes_max_)) break;
  }
  has_read_part_ |= is_in_message();
  if (phase_ == Phase::kGreeting) write_soon();  // The handshake may have ended.
  rewatch();
}

void Link::take(std::string_view input) {
  while (!input.empty() && is_reading()) {
    const std::string_view part = input.substr(0, header_missing_ > 0 ? header_missing_ : frame_missing_);
    input.remove_prefix(part.size());
    if (header_missing_ > 0) {
      part.copy(reinterpret_cast<char*>(&frame_ + 1) - header_missing_, part.size());
      header_missing_ -= part.size();
      if (header_missing_ > 0) return;
      begin_frame();
    } else {
      arriving_[frame_.lane].bytes.append(part);
      frame_missing_ -= part.size();
    }
    if (frame_missing_ == 0 && is_reading()) end_frame();
  }
}

void Link::begin_frame() {
  Arriving& message = arriving_[frame_.lane];
  if (frame_.protocol != FrameHeader().protocol || frame_.left > Network::kMessageBytesMax) {
    return fail("it is not the --listen port of a node",
                ends_->side == Stream::Side::kDialled ? Blame::kSetup : Blame::kOutage);
  }
  if (frame_.version != FrameHeader().version) {
    greet({});  // Its header tells the peer as much.
    write();
    return give_up("it runs another release; upgrade all nodes and clients together", Blame::kSetup);
  }
  if (message.left == 0) {
    if (frame_.left > kStrangerBytesMax && !events_.may_be_large(*this)) return fail("it has not logged in");
    message.bytes.reserve(frame_.left);
  } else if (message.left != frame_.left) {
    return fail("a frame does not continue its message", Blame::kSetup);
  }
  frame_missing_ = frame_.bytes();
}

void Link::end_frame() {
  Arriving& arriving = arriving_[frame_.lane];
  const std::string_view bytes = arriving.bytes.view().substr(arriving.bytes.size() - frame_.bytes());
  if (!encrypted() && checksum(bytes, frame_.seed()) != frame_.checksum)
    return fail("a message failed its checksum", Blame::kSetup);
  header_missing_ = sizeof(FrameHeader);
  arriving.left = frame_.left - frame_.bytes();
  if (arriving.left > 0) return;

  Bytes message = std::exchange(arriving.bytes, {}).share();
  if (std::exchange(phase_, Phase::kOpen) == Phase::kOpen)
    return events_.on_message(*this, std::move(message));
  ends_->deadline.cancel();
  events_.on_greeting(*this, std::move(message));
}

void Link::send(Pieces message, Lane lane) {
  if (phase_ >= Phase::kFailing) return;
  if (outbox_.bytes() > kQueuedBytesMax) return give_up("its queue is full");
  outbox_.add(message, lane);
  write_soon();
}

void Link::write_soon() {
  if (is_reading() && !std::exchange(write_due_, true)) poller_.write_soon(shared_from_this());
}

void Link::write() {
  write_due_ = false;
  if (!is_reading()) return;
  stream_->flush();
  Parcel& parcel = poller_.parcel;
  for (size_t total = 0; total < turn_bytes_max_ && !outbox_.empty() && stream_->may_write();
       parcel.clear()) {
    outbox_.take(parcel, !encrypted());
    stream_->write(parcel.pieces());
    total += parcel.bytes();
  }
  rewatch();
}

}  // namespace millrace
