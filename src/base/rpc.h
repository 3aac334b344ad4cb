// Typed requests and one-way messages between processes.
//
// A message is a plain struct (see codec.h) with `static constexpr std::string_view kName`. A request also
// has `using Reply = ...`. Where users are defined, clients may send only the requests that say what they
// need, with `Permission permission() const`, and no one-way messages.
//
// A message with `static constexpr Lane kLane` goes by that lane. So does the reply to such a request, but
// not the request itself, which its cancellation must not overtake. With Lane::kApart all three go that way,
// if the caller is a client.
//
// A request with `static constexpr bool kBetweenClusters` is answered whatever cluster either side belongs
// to.
//
// A request with `static constexpr bool kOutlastsSilence` waits for a silent peer until its timeout. That is
// for a caller which has nobody else to turn to.
//
// Each body names its layout. A node answers in the active one, or in the newest that the caller reads.
#pragma once

#include "base/async.h"
#include "base/codec.h"

namespace millrace {

// Who sent a request.
struct Caller {
  Address address;
  std::string user;                  // Empty for a node, and where no users are defined.
  uint32_t layout_max = UINT32_MAX;  // The newest that it reads.
};

// Calls `lapse` once `caller` has had `rest` to ask for more. On a slow line that starts when its last reply
// has left.
[[nodiscard]] Timer lapse_after(Runtime& runtime, Address caller, Duration rest, Callback lapse);

class Rpc {
 public:
  // A peer that owes a reply is pinged. After this much silence its calls fail, however long their timeout.
  static constexpr Duration kSilenceMax = 1s;

  // Becomes the receiver of the runtime's network.
  explicit Rpc(Runtime& runtime);
  ~Rpc();

  Runtime& runtime() const { return runtime_; }
  const Address& self() const { return runtime_.network().self(); }

  // Fails with kUnavailable on a broken link, silence or timeout, when the request may or may not have run;
  // otherwise with the Error that the handler threw. A call to self() skips the network. Cancelling the
  // call, or its timing out, cancels the handler if the peer can be told. In a client, the time in which long
  // messages move on the link is no silence, and does not count towards the timeout unless the call is apart.
  template <class Request>
  Task<Result<typename Request::Reply>> call(Address to, const Request& request, Duration timeout) {
    return decoded<typename Request::Reply>(call_encoded(std::move(to), frame(request), timeout),
                                            is_tagged<Request>());
  }

  // `handler` is Task<Reply>(Caller, Request), and throws Error to fail the call. Destroying the returned
  // handle withdraws it and cancels its running calls. A request that has no handler fails with kUnavailable.
  template <class Request, class Handler>
  [[nodiscard]] std::shared_ptr<void> serve(Handler handler) {
    return serve_encoded(method_id(Request::kName), lane_of<Request>(),
                         [this, handler = std::move(handler)](Address from, Bytes bytes) -> Task<Encoded> {
                           Body body = open(from, std::move(bytes), is_tagged<Request>());
                           const uint32_t reply_layout = body.reply_layout;
                           auto [caller, request] = admit<Request>(std::move(from), std::move(body));
                           if (const auto permission = to_confirm(caller, request))
                             co_await confirm(caller, *permission);
                           const typename Request::Reply reply =
                               co_await handler(std::move(caller), std::move(request));
                           co_return encoded(reply, reply_layout);
                         });
  }

  // May be lost. `tail` follows the message's own bytes without being copied, for its decode() to take.
  template <class Message>
  void send(const Address& to, const Message& message, Pieces tail = {}) {
    send_encoded(to, frame(message), tail);
  }

  // `handler` is void(const Address& from, Message). Destroying the returned handle withdraws it.
  template <class Message, class Handler>
  [[nodiscard]] std::shared_ptr<void> listen(Handler handler) {
    return listen_encoded(method_id(Message::kName),
                          [this, handler = std::move(handler)](const Address& from, Bytes bytes) mutable {
                            Body body = open(from, std::move(bytes), true);
                            handler(from, from_bytes<Message>(std::move(body.bytes), body.layout));
                          });
  }

  // True if the last news of `peer` is a broken link or silence. A hint for routing, never for safety. Asking
  // keeps the peer probed for a while, so that the answer follows its going down and coming back.
  bool suspects(const Address& peer);

  // True if calls wait for a peer that is not yet suspected, but has said nothing since the first of them, or
  // has left a ping unanswered. Asking pings it.
  bool doubts(const Address& peer);

  // Says that `peer` does not hear this node. Its calls fail now, and it is suspected until it answers.
  void give_up_on(const Address& peer);

  // Says that the node `via` hears `peer`. If this node has suspected `peer` for a while, only their link is
  // at fault, and calls go through `via` until it heals or one of them fails.
  void detour(const Address& peer, const Address& via);
  // False if `peer` is suspected and there is no detour to it. Asking costs no probes.
  bool can_reach(const Address& peer) const;

  // Calls `handler` when a link breaks, which is the earliest sign of a killed process.
  [[nodiscard]] std::shared_ptr<void> on_link_broken(std::function<void(const Address& peer)> handler);

  // Judges each message from a client, and returns the user's name. No permission means "only for nodes".
  // Without a gate, clients may do all that nodes may.
  using Gate = std::function<Result<std::string>(const Credentials&, std::optional<Permission>)>;
  // Returns once the gate's judgement of a user's request cannot be out of date, or throws.
  using Confirm = std::function<Task<>(std::string user, Permission)>;
  void set_gate(Gate gate, Confirm confirm = {});
  // For what a request may do beyond its permission().
  bool allows(const Caller& caller, Permission permission) {
    return pass_gate(caller.address, permission).has_value();
  }

  // What messages carry of a cluster's id. Zero stands for no cluster.
  using ClusterTag = uint32_t;
  static constexpr ClusterTag tag_of(uint64_t cluster) { return cluster == 0 ? 0 : 1 + cluster % 0xffffff; }

  // From now on, this process and those of another cluster, such as one that had these addresses, take each
  // other for unavailable.
  void set_cluster(ClusterTag tag);
  ClusterTag cluster() const;
  // Calls `handler` for each message that is ignored since it comes from another cluster.
  void on_stranger(std::function<void(const Address& peer)> handler);
  // While it is set, cluster_of() this process is zero, so that clients do not choose it.
  void set_withdrawn(bool withdrawn);
  // Any process says this, to anybody. Zero also if it does not answer.
  Task<ClusterTag> cluster_of(Address peer);

 private:
  // Every message starts with this much room, which the untyped half fills in.
  static constexpr size_t kHeaderBytes = 16;

  struct Frame {
    uint32_t method;
    Buffer bytes;
    Lane lane = Lane::kOrdinary;
    bool is_tagged = true;
    bool outlasts_silence = false;
  };

  struct Body {
    Bytes bytes;
    uint32_t layout;
    uint32_t reply_layout;  // The newest that its sender reads.
  };

  // A reply. The link takes the tail from where it lies.
  struct Encoded {
    Buffer bytes;
    Bytes tail;
  };

  static constexpr uint32_t method_id(std::string_view name) {
    uint32_t hash = 2166136261U;  // FNV-1a
    for (const char c : name) hash = (hash ^ static_cast<uint8_t>(c)) * 16777619U;
    return hash;
  }

  template <class Message>
  static constexpr Lane lane_of() {
    if constexpr (requires { Message::kLane; }) return Message::kLane;
    return Lane::kOrdinary;
  }

  template <class T>
  static Buffer with_header_room(const T& body) {
    Buffer bytes;
    bytes.extend(kHeaderBytes);
    encode(bytes, body);
    return bytes;
  }

  template <class Message>
  static constexpr bool is_tagged() {
    return !requires { Message::kBetweenClusters; };
  }

  // With room for the header. What follows is in the active layout, or in `layout_max` if that is older.
  static Buffer start_body(uint32_t layout_max);
  // A layout that a node of this cluster writes is activated, since what it sends may be passed on or stored.
  Body open(const Address& from, Bytes bytes, bool is_tagged);

  template <class T>
  static Buffer body_of(const T& value, uint32_t layout_max = UINT32_MAX) {
    Buffer bytes = start_body(layout_max);
    encode(bytes, value);
    return bytes;
  }

  template <class Reply>
  static Encoded encoded(const Reply& reply, uint32_t layout_max) {
    return {body_of(reply, layout_max)};
  }

  static Encoded encoded(const Bytes& reply, uint32_t layout_max) {
    return {body_of(static_cast<uint32_t>(reply.size()), layout_max), reply};
  }

  template <class Message>
  static Frame frame(const Message& message) {
    return {method_id(Message::kName), body_of(message), lane_of<Message>(), is_tagged<Message>(),
            requires { Message::kOutlastsSilence; }};
  }

  // Nothing that a stranger sent is decoded.
  template <class Request>
  std::pair<Caller, Request> admit(Address from, Body body) {
    constexpr bool kForClients = requires(const Request& request) { request.permission(); };
    std::string user = or_throw(pass_gate(from, kForClients ? std::optional(Permission{}) : std::nullopt));
    auto request = from_bytes<Request>(std::move(body.bytes), body.layout);
    if constexpr (kForClients) or_throw(pass_gate(from, request.permission()));
    return {Caller{std::move(from), std::move(user), body.reply_layout}, std::move(request)};
  }

  template <class Request>
  static std::optional<Permission> to_confirm(const Caller& caller, const Request& request) {
    if constexpr (requires { request.permission(); }) {
      if (!caller.user.empty() && request.permission().needs_confirmation) return request.permission();
    }
    return std::nullopt;
  }

  template <class Reply>
  Task<Result<Reply>> decoded(Task<Result<Bytes>> call, bool is_tagged) {
    Result<Bytes> reply = co_await call;
    if (!reply) co_return std::unexpected(reply.error());
    Body body = open(self(), std::move(*reply), is_tagged);
    co_return from_bytes<Reply>(std::move(body.bytes), body.layout);
  }

  Result<std::string> pass_gate(const Address& from, std::optional<Permission> permission);
  Task<> confirm(Caller caller, Permission permission);
  Task<Result<Bytes>> call_encoded(Address to, Frame frame, Duration timeout);
  void send_encoded(const Address& to, Frame frame, Pieces tail);
  std::shared_ptr<void> serve_encoded(uint32_t method, Lane lane,
                                      std::function<Task<Encoded>(Address, Bytes)> handler);
  std::shared_ptr<void> listen_encoded(uint32_t method, std::function<void(const Address&, Bytes)> handler);

  class Impl;

  Runtime& runtime_;
  std::shared_ptr<Impl> impl_;
  Confirm confirm_;
};

}  // namespace millrace
