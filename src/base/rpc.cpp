#include "base/rpc.h"

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "base/client_event.h"
#include "base/handle.h"
#include "base/log.h"

namespace millrace {
namespace {

enum class Kind : uint8_t {
  kRequest,
  kReply,
  kFailure,
  kCancel,
  kMessage,
  kPing,
  kPong,
  kForward,
  kForwarded,
  kUnheard,  // A ping from one who has long heard nothing from the receiver.
  kIdentify,
  kIdentity,  // The answer to that. Both pass between clusters.
  kStranger,  // The answer to a request from another cluster.
  kRelay      // From layout 7.
};

// The body of a kForward, which asks a node to make a call for the sender, and of the kForwarded that it
// makes.
struct Forwarding {
  Address peer;  // The one to call, or the one called for.
  Duration timeout;
  Bytes request;
};

// The body of a kRelay, which is a kForward with further to go.
struct Relaying {
  Address caller;
  std::vector<Address> route;  // From the next node to the one that is called.
  Duration timeout;
  Bytes request;
};

struct Header {
  uint64_t call = 0;
  uint32_t method = 0;
  Kind kind : 8;
  uint32_t cluster : 24 = 0;  // A tag for the sender's cluster, or zero if it belongs to none.
};

// Silence is counted in ticks and not in time, so that a node that was itself paused blames nobody.
constexpr int kSilentTicksMax = 5;
constexpr Duration kTick = Rpc::kSilenceMax / kSilentTicksMax;
// A peer that talks but does not answer may be behind a one-way cut, or just have much to send first.
constexpr int kUnansweredTicksMax = 8;
constexpr size_t kBackloggedBytes = 64 << 10;
// A client would have to begin a long transfer again, so it sits out a stall of its own line.
constexpr int kStalledTicksMax = 25;
// Others notice a dead peer within this of each other, so after it their word that it lives is good.
constexpr Duration kDetourAfter = 400ms;
constexpr size_t kDetourNodesMax = 4;
// How long a peer is probed after suspects() has asked about it, and remembered after its link broke.
constexpr Duration kInterest = 10s;
// A node that misses this many peers, and hears nobody at all, is itself cut off. It then dials no others,
// until it hears from one or has forgotten those.
constexpr size_t kMissedPeersWhenCutOff = 8;

Result<> check_size(std::string_view what, size_t bytes) {
  if (bytes <= Network::kMessageBytesMax) return {};
  return fail(sqlstate::kLimitExceeded, "a {} of {} bytes is too large to send", what, bytes);
}

}  // namespace

class Rpc::Impl : public std::enable_shared_from_this<Impl> {
 public:
  using Server = std::function<Task<Encoded>(Address, Bytes)>;
  using Listener = std::function<void(const Address&, Bytes)>;

  // A random first number keeps a reply to an earlier run of this process from matching a new call.
  explicit Impl(Runtime& runtime)
      : runtime_(runtime), network_(runtime.network()), next_call_(runtime.random()) {
    network_.set_receiver({
        .on_message = [this](const Address& from, Bytes message) { receive(from, message); },
        .on_link_broken = [this](const Address& peer) { link_broke(peer); },
        .is_trusted = [this](const Address& peer) { return pass_gate(peer, Permission{}).has_value(); },
    });
  }

  ~Impl() {
    network_.set_receiver({[](const Address&, Bytes) {}, [](const Address&) {}});
  }

  Task<Result<Bytes>> call(Address to, Frame frame, Duration timeout) {
    if (is_cut_off_ && to != network_.self()) return fail_after(std::min(timeout, kTick), std::move(to));
    const auto peer = peers_.find(to);
    if (peer == peers_.end() || peer->second.via.empty() || !frame.is_tagged)
      return call_directly(std::move(to), Kind::kRequest, std::move(frame), timeout);
    return call_through(peer->second.via, std::move(to), std::move(frame), timeout);
  }

  Task<Result<Bytes>> fail_after(Duration delay, Address to) {
    co_await sleep(runtime_, delay);
    co_return fail(sqlstate::kUnavailable, "this node hears no other, so it did not call node {}", to);
  }

  Task<Result<Bytes>> call_through(std::vector<Address> via, Address to, Frame frame, Duration timeout) {
    suspects(to);
    const Bytes request = frame.bytes.share().slice(kHeaderBytes);
    const Kind kind = via.size() == 1 ? Kind::kForward : Kind::kRelay;
    via.push_back(to);
    frame.bytes =
        kind == Kind::kForward
            ? with_header_room(Forwarding{to, timeout, request})
            : with_header_room(Relaying{network_.self(), {via.begin() + 1, via.end()}, timeout, request});
    Result<Bytes> outcome = co_await call_directly(via.front(), kind, std::move(frame), timeout);
    if (!outcome && outcome.error().is(sqlstate::kUnavailable)) watch(to).via.clear();
    co_return outcome;
  }

  Task<Result<Bytes>> call_directly(Address to, Kind kind, Frame frame, Duration timeout) {
    if (const Result<> fits = check_size("request", frame.bytes.size()); !fits)
      co_return std::unexpected(fits.error());
    const uint64_t id = next_call_++;
    const Future<Result<Bytes>> outcome(runtime_);
    const Lane lane = frame.lane == Lane::kApart ? Lane::kApart : Lane::kOrdinary;
    Peer& peer = watch(to);
    peer.calls.emplace(id, Call{outcome, lane, frame.outlasts_silence, ticks_, peer.transfer_ticks,
                                time_out(to, id, timeout)});
    const auto forget = while_alive([to, id, lane](Impl& self) { self.abandon(to, id, lane); });
    transmit_as(frame.is_tagged ? cluster_ : 0, to, lane, {id, frame.method, kind}, std::move(frame.bytes));
    co_return co_await outcome;
  }

  // `to` must last as long as the call.
  Timer time_out(const Address& to, uint64_t id, Duration timeout) {
    return runtime_.after(timeout, [this, &to, id] {
      Peer& peer = peers_.at(to);
      Call& call = peer.calls.at(id);
      const int64_t excused = peer.transfer_ticks - std::exchange(call.transfer_ticks, peer.transfer_ticks);
      if (excused == 0 || call.lane == Lane::kApart)
        return call.outcome.set(fail(sqlstate::kUnavailable, "node {} did not answer in time", to));
      call.timer = time_out(to, id, excused * kTick);
    });
  }

  void transmit(const Address& to, Lane lane, Header header,
                Buffer bytes = with_header_room(std::monostate{}), Pieces tail = {}) {
    transmit_as(cluster_, to, lane, header, std::move(bytes), tail);
  }

  void transmit_as(ClusterTag tag, const Address& to, Lane lane, Header header, Buffer bytes,
                   Pieces tail = {}) {
    static_assert(sizeof header == kHeaderBytes);
    header.cluster = tag;
    std::memcpy(bytes.data(), &header, sizeof header);
    boost::container::small_vector<Bytes, 16> pieces;
    pieces.push_back(bytes.share());
    pieces.insert(pieces.end(), tail.begin(), tail.end());
    const Pieces message(pieces.data(), pieces.size());
    if (const Result<> fits = check_size("message", size_of(message)); !fits)
      return logger().warn("sending nothing to {}: {}", to, fits.error().message());
    if (lane == Lane::kApart && !network_.self().empty()) lane = Lane::kOrdinary;
    if (to != network_.self()) return network_.send(to, message, lane);
    later([whole = joined(message)](Impl& self) { self.receive(self.network_.self(), whole); });
  }

  std::shared_ptr<void> serve(uint32_t method, Lane lane, Server server) {
    invariant(services_.emplace(method, std::make_unique<Service>(lane, std::move(server))).second,
              "a request has one handler");
    return while_alive([method](Impl& self) { self.withdraw(method); });
  }

  std::shared_ptr<void> listen(uint32_t method, Listener listener) {
    invariant(listeners_.emplace(method, std::move(listener)).second, "a message has one handler");
    return while_alive([method](Impl& self) { self.listeners_.erase(method); });
  }

  std::shared_ptr<void> on_link_broken(std::function<void(const Address&)> handler) {
    const uint64_t id = next_observer_++;
    observers_.emplace(id, std::move(handler));
    return while_alive([id](Impl& self) { self.observers_.erase(id); });
  }

  bool suspects(const Address& address) {
    if (address == network_.self()) return false;
    if (is_cut_off_) return true;
    Peer& peer = watch(address);
    peer.probed_until = runtime_.now() + kInterest;
    return peer.suspected_since.has_value();
  }

  bool doubts(const Address& address) {
    const auto found = peers_.find(address);
    if (found == peers_.end() || address == network_.self()) return false;
    Peer& peer = found->second;
    const bool answers_pings = peer.has_spoken && peer.silent_ticks <= 2 && peer.unanswered_ticks <= 3;
    if (peer.calls.empty() || peer.suspected_since || answers_pings) return false;
    if (!std::exchange(peer.pinged, true)) transmit(address, Lane::kUrgent, {.kind = Kind::kPing});
    return true;
  }

  void give_up_on(const Address& address) {
    Peer& peer = watch(address);
    suspect(peer);
    peer.remembered_until = runtime_.now() + kInterest;
    peer.silent_ticks = peer.unanswered_ticks = 1;
    for (const auto& [id, call] : peer.calls) {
      if (!call.outlasts_silence)
        call.outcome.set(fail(sqlstate::kUnavailable, "node {} is silent", address));
    }
    // Or the calls' next tries would wait behind requests that nobody wants any more.
    if (network_.self().empty() && network_.queued_bytes(address) > kBackloggedBytes)
      network_.hang_up(address);
  }

  bool can_reach(const Address& address) const {
    const auto peer = peers_.find(address);
    return peer == peers_.end() || !peer->second.suspected_since || !peer->second.via.empty();
  }

  void detour(const Address& address, const Address& via) {
    if (!suspects(address) || network_.self().empty() || via == network_.self()) return;
    std::vector<Address> route;
    if (suspects(via)) {
      route = watch(via).via;
      if (route.empty() || route.size() == kDetourNodesMax) return;
    }
    route.push_back(via);
    Peer& peer = watch(address);
    if (runtime_.now() - *peer.suspected_since < kDetourAfter || std::ranges::count(route, address) > 0 ||
        (!peer.via.empty() && peer.via.size() < route.size()))
      return;
    ++runtime_.metrics()["rpc_detours_total"];
    peer.via = std::move(route);
  }

  // A request that came while this node was empty may be meant for a cluster that had its address.
  void set_cluster(ClusterTag tag) {
    const ClusterTag before = std::exchange(cluster_, tag);
    if (before == tag) return;
    // Their answers would be ignored.
    if (before != 0) fail_all_calls();
    const auto is_foreign = [this](const Answer& answer) { return is_other_cluster(answer.cluster); };
    for (const auto& answer : take_answers(is_foreign)) {
      if (!answer->sent)
        transmit(answer->caller, Lane::kUrgent, {.call = answer->call, .kind = Kind::kStranger});
    }
  }

  void fail_all_calls() {
    for (auto& [address, peer] : peers_) {
      for (const auto& [id, call] : std::exchange(peer.calls, {}))
        call.outcome.set(
            fail(sqlstate::kUnavailable, "the cluster was recovered during a call to {}", address));
    }
  }

  ClusterTag cluster() const { return cluster_; }
  void on_stranger(std::function<void(const Address&)> handler) { on_stranger_ = std::move(handler); }
  void set_withdrawn(bool withdrawn) { is_withdrawn_ = withdrawn; }
  void set_gate(Gate gate) { gate_ = std::move(gate); }

  Result<std::string> pass_gate(const Address& from, std::optional<Permission> permission) {
    const Credentials* credentials = gate_ ? network_.credentials(from) : nullptr;
    return credentials ? clients_.note_verdict(from, gate_(*credentials, permission)) : "";
  }

 private:
  struct Call {
    Future<Result<Bytes>> outcome;
    Lane lane;
    bool outlasts_silence;
    int64_t made_at_tick;
    int64_t transfer_ticks;  // The peer's, when the timer was set.
    Timer timer;
  };

  struct Peer {
    std::map<uint64_t, Call> calls;
    Instant probed_until;
    Instant remembered_until;
    int64_t transfer_ticks = 0;
    int silent_ticks = 0;
    int unanswered_ticks = 0;
    std::optional<Instant> suspected_since;
    bool has_spoken = false;
    bool silent = false;
    bool pinged = false;       // In this tick.
    std::vector<Address> via;  // The nodes that pass on its calls, in order, while it is suspected.
  };

  // Its place is fixed, since a running handler refers to its own captures.
  struct Service {
    Lane lane;
    Server server;
  };

  // A call that this process is answering.
  struct Answer {
    Address caller;
    uint64_t call = 0;
    uint32_t method = 0;
    Lane lane = Lane::kOrdinary;
    ClusterTag cluster = 0;  // The caller's.
    bool sent = false;
    TaskScope scope;
  };
  using AnswerKey = std::pair<Address, uint64_t>;

  template <class Action>
  std::shared_ptr<void> while_alive(Action action) {
    return on_release(bind_weakly(std::move(action)));
  }

  template <class Action>
  void later(Action action) {
    runtime_.post(bind_weakly(std::move(action)));
  }

  template <class Action>
  Callback bind_weakly(Action action) {
    return [weak = weak_from_this(), action = std::move(action)] {
      if (const auto self = weak.lock()) action(*self);
    };
  }

  void receive(const Address& from, const Bytes& message) {
    try {
      Reader in(message);
      const auto header = in.get<Header>();
      if (is_other_cluster(header.cluster)) return meet_stranger(from, header);
      if (from != network_.self()) {
        heard_at_tick_ = ticks_;
        is_cut_off_ = false;
      }
      if (const auto peer = peers_.find(from); peer != peers_.end()) hear(from, peer->second, header);
      dispatch(from, header, in.bytes(in.remaining()));
    } catch (const Error& error) {
      ++runtime_.metrics()["rpc_messages_refused_total"];
      logger().warn("dropped a message from {}: {}", from, error.message());
    }
  }

  // Only an answer shows that messages pass both ways, and only as of when it was asked for.
  void hear(const Address& address, Peer& peer, Header header) {
    peer.silent_ticks = 0;
    peer.has_spoken = true;
    peer.silent = false;
    if (header.kind == Kind::kReply || header.kind == Kind::kFailure || header.kind == Kind::kPong) {
      peer.unanswered_ticks = std::min(peer.unanswered_ticks, age_of_answer(address, peer, header));
      peer.suspected_since.reset();
      peer.via.clear();
    } else if (peer.suspected_since && !std::exchange(peer.pinged, true)) {
      transmit(address, Lane::kUrgent, {.kind = Kind::kPing});
    }
  }

  // On a slow link, pings wait behind what is on its way already. So a steady flow of old answers must still
  // do.
  int age_of_answer(const Address& address, const Peer& peer, Header header) const {
    constexpr int kAgeMax = kUnansweredTicksMax - 2;
    if (header.kind == Kind::kPong || network_.queued_bytes(address) > kBackloggedBytes) return 0;
    const auto call = peer.calls.find(header.call);
    if (call == peer.calls.end()) return kAgeMax;  // It was given up, who knows how long ago.
    return static_cast<int>(std::min<int64_t>(ticks_ - call->second.made_at_tick, kAgeMax));
  }

  void suspect(Peer& peer) const {
    if (!peer.suspected_since) peer.suspected_since = runtime_.now();
  }

  bool is_other_cluster(ClusterTag tag) const { return cluster_ != 0 && tag != 0 && tag != cluster_; }

  void meet_stranger(const Address& from, Header header) {
    if (header.kind == Kind::kIdentify || header.kind == Kind::kIdentity) return dispatch(from, header, {});
    if (header.kind == Kind::kRequest)
      transmit(from, Lane::kUrgent, {.call = header.call, .kind = Kind::kStranger});
    if (header.kind == Kind::kStranger) {
      if (const auto peer = peers_.find(from); peer != peers_.end()) suspect(peer->second);
      finish_call(from, header.call,
                  fail(sqlstate::kUnavailable, "node {} belongs to another cluster", from));
    }
    if (on_stranger_) on_stranger_(from);
    if (runtime_.metrics()["rpc_foreign_messages_total"]++ % 1000 > 0) return;
    logger().warn("ignoring node {}, which belongs to another cluster", from);
  }

  void dispatch(const Address& from, Header header, Bytes body) {
    switch (header.kind) {
      case Kind::kRequest:
        return serve_request(from, header, from, std::move(body));
      case Kind::kForward: {
        or_throw(pass_gate(from, std::nullopt));
        const auto [peer, timeout, request] = from_bytes<Forwarding>(std::move(body));
        return start_answer(from, header, Lane::kOrdinary,
                            forward(header.method, {from, {peer}, timeout, request}));
      }
      case Kind::kRelay:
        or_throw(pass_gate(from, std::nullopt));
        return start_answer(from, header, Lane::kOrdinary,
                            forward(header.method, from_bytes<Relaying>(std::move(body))));
      case Kind::kForwarded: {
        or_throw(pass_gate(from, std::nullopt));
        auto forwarded = from_bytes<Forwarding>(std::move(body));
        return serve_request(from, header, forwarded.peer, std::move(forwarded.request));
      }
      case Kind::kReply:
        return finish_call(from, header.call, std::move(body));
      case Kind::kFailure:
        return finish_call(from, header.call, std::unexpected(from_bytes<Error>(std::move(body))));
      case Kind::kCancel:
        return end_answer({from, header.call});
      case Kind::kMessage:
        or_throw(pass_gate(from, std::nullopt));
        if (const auto found = listeners_.find(header.method); found != listeners_.end()) {
          found->second(from, std::move(body));
        }
        return;
      case Kind::kUnheard:
        if (peers_.contains(from)) give_up_on(from);
        [[fallthrough]];
      case Kind::kPing:
        return transmit(from, Lane::kUrgent, {.kind = Kind::kPong});
      case Kind::kIdentify:
        return transmit_as(is_withdrawn_ ? 0 : cluster_, from, Lane::kUrgent,
                           {.call = header.call, .kind = Kind::kIdentity},
                           with_header_room(std::monostate{}));
      case Kind::kIdentity:
        return finish_call(from, header.call, to_bytes(ClusterTag{header.cluster}));
      case Kind::kPong:
      case Kind::kStranger:
        return;
    }
  }

  Task<Encoded> forward(uint32_t method, Relaying asked) {
    if (asked.route.empty()) throw Error(sqlstate::kProtocolViolation, "a detour leads nowhere");
    const Address next = asked.route.front();
    asked.route.erase(asked.route.begin());
    const Kind kind = asked.route.empty() ? Kind::kForwarded : Kind::kRelay;
    Frame frame{method, kind == Kind::kRelay
                            ? with_header_room(asked)
                            : with_header_room(Forwarding{asked.caller, asked.timeout, asked.request})};
    const Bytes reply = or_throw(co_await call_directly(next, kind, std::move(frame), asked.timeout));
    co_return {with_header_room(std::monostate{}), reply};
  }

  void serve_request(const Address& from, Header header, const Address& caller, Bytes body) {
    const auto found = services_.find(header.method);
    if (found == services_.end()) return refuse({from, header.call}, not_ready());
    start_answer(from, header, found->second->lane, found->second->server(caller, std::move(body)));
  }

  void start_answer(const Address& from, Header header, Lane lane, Task<Encoded> handler) {
    const auto [place, is_new] = answers_.try_emplace({from, header.call});
    if (!is_new) return;
    place->second =
        std::make_unique<Answer>(from, header.call, header.method, lane, ClusterTag{header.cluster});
    Answer& answer = *place->second;
    answer.scope.spawn(run_answer(answer, std::move(handler)));
  }

  Task<> run_answer(Answer& answer, Task<Encoded> handler) {
    try {
      Encoded reply = co_await handler;
      or_throw(check_size("reply", reply.bytes.size() + reply.tail.size()));
      transmit_as(answer.cluster, answer.caller, answer.lane, {.call = answer.call, .kind = Kind::kReply},
                  std::move(reply.bytes), Pieces(&reply.tail, reply.tail.empty() ? 0 : 1));
    } catch (const Error& error) {
      clients_.note_failure(answer.caller, error);
      refuse(answer, error);
    } catch (const std::exception& error) {
      refuse(answer, Error(sqlstate::kInternal, "{}", error.what()));
    }
    answer.sent = true;
    if (sent_.empty()) later([](Impl& self) { self.end_sent_answers(); });
    sent_.emplace_back(answer.caller, answer.call);
  }

  void end_sent_answers() {
    for (const AnswerKey& key : sent_) end_answer(key);
    sent_.clear();
  }

  // Cancelling a handler may end other answers, so it is destroyed only once it has left the map.
  void end_answer(const AnswerKey& key) {
    const auto found = answers_.find(key);
    if (found == answers_.end()) return;
    const std::unique_ptr<Answer> ended = std::move(found->second);
    answers_.erase(found);
  }

  template <class Test>
  std::vector<std::unique_ptr<Answer>> take_answers(Test test) {
    std::vector<std::unique_ptr<Answer>> taken;
    boost::unordered::erase_if(answers_, [&](auto& entry) {
      return test(*entry.second) && (taken.push_back(std::move(entry.second)), true);
    });
    return taken;
  }

  void refuse(const Answer& answer, const Error& error) {
    Buffer bytes = with_header_room(error);
    if (const Result<> fits = check_size("reply", bytes.size()); !fits)
      bytes = with_header_room(fits.error());
    transmit_as(answer.cluster, answer.caller, answer.lane, {.call = answer.call, .kind = Kind::kFailure},
                std::move(bytes));
  }

  Error not_ready() const { return {sqlstate::kUnavailable, "node {} is not ready", network_.self()}; }

  void withdraw(uint32_t method) {
    for (const auto& answer : take_answers([&](const Answer& held) { return held.method == method; })) {
      if (!answer->sent) refuse(*answer, not_ready());
    }
    services_.erase(method);
  }

  void finish_call(const Address& from, uint64_t id, Result<Bytes> outcome) {
    const auto peer = peers_.find(from);
    if (peer == peers_.end()) return;
    if (const auto call = peer->second.calls.extract(id)) call.mapped().outcome.set(std::move(outcome));
  }

  // The call is over here. If it had no answer, the peer can stop working on it.
  void abandon(const Address& to, uint64_t id, Lane lane) {
    const auto peer = peers_.find(to);
    if (peer == peers_.end() || peer->second.calls.erase(id) == 0) return;
    transmit(to, lane, {.call = id, .kind = Kind::kCancel});
    // A pong is overdue, and the next call should not have to find that out from the start.
    if (peer->second.unanswered_ticks > 2) suspects(to);
  }

  void link_broke(const Address& address) {
    clients_.forget(address);
    Peer& peer = watch(address);
    suspect(peer);
    peer.remembered_until = runtime_.now() + kInterest;
    for (const auto& [id, call] : std::exchange(peer.calls, {})) {
      call.outcome.set(fail(sqlstate::kUnavailable, "no connection to node {}", address));
    }
    take_answers([&](const Answer& answer) { return answer.caller == address; });

    // An observer may withdraw itself or another.
    for (auto next = observers_.begin(); next != observers_.end();) {
      const auto [id, observer] = *next;
      observer(address);
      next = observers_.upper_bound(id);
    }
  }

  Peer& watch(const Address& address) {
    if (!ticker_) ticker_ = runtime_.after(kTick, [this] { tick(); });
    return peers_[address];
  }

  void tick() {
    ++ticks_;
    const Instant now = runtime_.now();
    for (auto next = peers_.begin(); next != peers_.end();) {
      auto& [address, peer] = *next;
      const bool watched = !peer.calls.empty() || now < peer.probed_until;
      peer.pinged = false;
      if (watched && address != network_.self()) probe(address, peer);
      next = watched || now < peer.remembered_until ? std::next(next) : peers_.erase(next);
    }
    is_cut_off_ = ticks_ - heard_at_tick_ >= kSilentTicksMax - 1 && !network_.self().empty() &&
                  missed_peers() >= kMissedPeersWhenCutOff;
    ticker_ = peers_.empty() ? nullptr : runtime_.after(kTick, [this] { tick(); });
  }

  size_t missed_peers() const {
    return std::ranges::count_if(
        peers_, [](const auto& peer) { return peer.second.suspected_since || peer.second.silent_ticks > 2; });
  }

  void probe(const Address& address, Peer& peer) {
    // A client may be on a slow line. If it gave up, its next try would only queue behind this one.
    if (network_.self().empty() && network_.is_transferring(address)) {
      ++peer.transfer_ticks;
      peer.silent_ticks = peer.unanswered_ticks = 0;
      return;
    }
    ++peer.unanswered_ticks;
    if (peer.silent_ticks > 0 && network_.partly_heard_at(address) > runtime_.now() - kTick)
      peer.silent_ticks = 0;
    peer.silent |= ++peer.silent_ticks > kSilentTicksMax;
    if (peer.silent_ticks > 1 || peer.unanswered_ticks > 2)
      transmit(address, Lane::kUrgent, {.kind = peer.silent ? Kind::kUnheard : Kind::kPing});
    if (network_.self().empty() && peer.unanswered_ticks <= kStalledTicksMax &&
        network_.is_amid_transfer(address)) {
      ++peer.transfer_ticks;
    } else if (peer.silent_ticks > kSilentTicksMax || peer.unanswered_ticks > kUnansweredTicksMax) {
      give_up_on(address);
    }
  }

  Runtime& runtime_;
  Network& network_;
  uint64_t next_call_;
  uint64_t next_observer_ = 0;
  ClusterTag cluster_ = 0;
  bool is_withdrawn_ = false;
  std::function<void(const Address&)> on_stranger_;
  Gate gate_;
  ClientWatch clients_{network_, [this](const ClientEvent& event) {
                         const Header header{.method = method_id(ClientEvent::kName), .kind = Kind::kMessage};
                         transmit(network_.self(), Lane::kOrdinary, header, body_of(event));
                       }};
  Timer ticker_;
  int64_t ticks_ = 0;
  int64_t heard_at_tick_ = 0;  // From any other process.
  bool is_cut_off_ = false;
  std::map<Address, Peer> peers_;
  boost::container::flat_map<uint32_t, std::unique_ptr<Service>> services_;
  std::map<uint32_t, Listener> listeners_;
  std::map<uint64_t, std::function<void(const Address&)>> observers_;
  boost::unordered_flat_map<AnswerKey, std::unique_ptr<Answer>> answers_;
  std::vector<AnswerKey> sent_;  // A handler cannot destroy itself.
};

Timer lapse_after(Runtime& runtime, Address caller, Duration rest, Callback lapse) {
  constexpr int kLooks = 4;
  struct Watch {
    Runtime& runtime;
    Address caller;
    Duration step;
    Callback lapse;
    Timer timer;

    void look_later(int looks_left) {
      timer = runtime.after(step, [this, looks_left] {
        if (runtime.network().queued_bytes(caller) > 0) return look_later(kLooks);
        looks_left > 1 ? look_later(looks_left - 1) : std::exchange(lapse, {})();
      });
    }
  };
  const auto watch = std::make_shared<Watch>(runtime, std::move(caller), rest / kLooks, std::move(lapse));
  watch->look_later(kLooks);
  return watch;
}

Rpc::Rpc(Runtime& runtime) : runtime_(runtime), impl_(std::make_shared<Impl>(runtime)) {}
Rpc::~Rpc() = default;

bool Rpc::suspects(const Address& peer) { return impl_->suspects(peer); }

bool Rpc::doubts(const Address& peer) { return impl_->doubts(peer); }

void Rpc::give_up_on(const Address& peer) { impl_->give_up_on(peer); }

bool Rpc::can_reach(const Address& peer) const { return impl_->can_reach(peer); }

void Rpc::detour(const Address& peer, const Address& via) { impl_->detour(peer, via); }

std::shared_ptr<void> Rpc::on_link_broken(std::function<void(const Address&)> handler) {
  return impl_->on_link_broken(std::move(handler));
}

void Rpc::set_cluster(ClusterTag tag) { impl_->set_cluster(tag); }

Rpc::ClusterTag Rpc::cluster() const { return impl_->cluster(); }

void Rpc::on_stranger(std::function<void(const Address&)> handler) { impl_->on_stranger(std::move(handler)); }

void Rpc::set_withdrawn(bool withdrawn) { impl_->set_withdrawn(withdrawn); }

Task<Rpc::ClusterTag> Rpc::cluster_of(Address peer) {
  Task<Result<Bytes>> call = impl_->call_directly(std::move(peer), Kind::kIdentify,
                                                  {0, with_header_room(std::monostate{})}, 2 * kSilenceMax);
  const Result<Bytes> tag = co_await call;
  co_return tag ? from_bytes<ClusterTag>(*tag) : 0;
}

Buffer Rpc::start_body(uint32_t layout_max) {
  const uint32_t layout = std::min(active_layout(), layout_max);
  Buffer bytes = with_header_room(std::pair<uint8_t, uint8_t>(layout, newest_layout()));
  bytes.set_layout(layout);
  return bytes;
}

Rpc::Body Rpc::open(const Address& from, Bytes bytes, bool is_tagged) {
  Reader in(std::move(bytes));
  const uint32_t layout = in.get<uint8_t>();
  const uint32_t reply_layout = in.get<uint8_t>();
  if (std::min(layout, reply_layout) < kUnmarkedLayout)
    throw Error(sqlstate::kProtocolViolation, "a message has no layout");
  // The previous release writes an earlier layout until it has learnt its cluster's, so only what it reads
  // counts.
  if (reply_layout < kOldestLayout)
    throw Error(sqlstate::kProtocolViolation, "release {} does not work with 0.5.0 or earlier", release());
  if (layout > active_layout()) {
    // A client hears only from the nodes that it has called. It follows them from their first reply on, or
    // its requests would lack the newest fields.
    const bool is_from_own_node =
        is_tagged && (self().empty() || (cluster() != 0 && runtime_.network().credentials(from) == nullptr));
    is_from_own_node ? activate_layout(layout) : check_layout(layout);
  }
  return {in.bytes(in.remaining()), layout, reply_layout};
}

void Rpc::set_gate(Gate gate, Confirm confirm) {
  impl_->set_gate(std::move(gate));
  confirm_ = std::move(confirm);
}

Task<> Rpc::confirm(Caller caller, Permission permission) {
  if (!confirm_) co_return;
  co_await confirm_(caller.user, permission);
  // A client whose link has broken meanwhile has no credentials, and would pass for a node.
  if (!runtime_.network().credentials(caller.address))
    throw Error(sqlstate::kUnavailable, "the client has left");
  or_throw(pass_gate(caller.address, permission));
}

Result<std::string> Rpc::pass_gate(const Address& from, std::optional<Permission> permission) {
  return impl_->pass_gate(from, permission);
}

Task<Result<Bytes>> Rpc::call_encoded(Address to, Frame frame, Duration timeout) {
  return impl_->call(std::move(to), std::move(frame), timeout);
}

void Rpc::send_encoded(const Address& to, Frame frame, Pieces tail) {
  impl_->transmit(to, frame.lane, {.method = frame.method, .kind = Kind::kMessage}, std::move(frame.bytes),
                  tail);
}

std::shared_ptr<void> Rpc::serve_encoded(uint32_t method, Lane lane, Impl::Server handler) {
  return impl_->serve(method, lane, std::move(handler));
}

std::shared_ptr<void> Rpc::listen_encoded(uint32_t method, Impl::Listener handler) {
  return impl_->listen(method, std::move(handler));
}

}  // namespace millrace
