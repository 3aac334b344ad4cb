#include "runtime/tcp_network.h"

#include <boost/asio/io_context.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <unordered_map>
#include <unordered_set>

#include "base/client_event.h"
#include "base/codec.h"
#include "base/finalized.h"
#include "base/log.h"
#include "runtime/endpoint.h"
#include "runtime/hello.h"
#include "runtime/link.h"
#include "runtime/socket_owner.h"

namespace millrace {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::string_view kVisitorPrefix = "visitor#";
// A link that has been silent this long can be closed to make room. A client that waits for an answer pings
// more often, and one that does not dials again when it needs to.
constexpr Duration kStrangerSilence = 250ms;
constexpr Duration kVisitorSilence = 2s;

using Refusal = std::optional<std::string>;

class TcpNetwork final : public Network {
 public:
  TcpNetwork(asio::io_context& io, PostQueue& posts, Metrics& metrics, NetworkOptions options)
      : io_(io),
        options_(std::move(options)),
        resolver_(io),
        poller_(io, posts),
        accept_pause_(io),
        links_open_(metrics["network_links"]),
        links_broken_(metrics["network_links_broken_total"]),
        messages_sent_(metrics["network_sent_messages_total"]),
        bytes_sent_(metrics["network_sent_bytes_total"]) {
    if (options_.listen.empty()) return;
    acceptor_ = listen_on(io, options_.listen);
    if (options_.advertise.empty()) {
      options_.advertise = fmt::format("{}:{}", options_.listen.substr(0, options_.listen.rfind(':')),
                                       acceptor_->local_endpoint().port());
    }
    if (!options_.tls) {
      account_ = listener_owner(acceptor_->local_endpoint());
      if (!account_) {
        throw Error(sqlstate::kInvalidParameter,
                    "this kernel does not say who owns a socket, so the node needs --secret-file");
      }
    }
    accept();
  }

  ~TcpNetwork() override {
    for (const auto& [address, link] : links_) link->close();
  }

  const Address& self() const override { return options_.advertise; }
  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }

  void send(const Address& to, Pieces message, Lane lane) override {
    const size_t bytes = size_of(message);
    invariant(bytes <= kMessageBytesMax, "a message fits the network's limit");
    ++messages_sent_;
    bytes_sent_ += static_cast<int64_t>(bytes);
    Peer& peer = peers_[to];
    if (!peer.sending) peer.sending = peer.dialled = dial(to);
    if (lane != Lane::kApart) return peer.sending->send(message, lane);
    if (!peer.apart) peer.apart = dial(to);
    peer.apart->send(message, Lane::kOrdinary);
  }

  size_t queued_bytes(const Address& to) const override {
    const auto peer = peers_.find(to);
    return peer == peers_.end() ? 0 : peer->second.sending->queued_bytes();
  }

  bool is_transferring(const Address& address) override {
    const auto peer = peers_.find(address);
    return peer != peers_.end() && peer->second.sending->is_transferring();
  }

  bool is_amid_transfer(const Address& address) const override {
    const auto peer = peers_.find(address);
    return peer != peers_.end() && peer->second.sending->is_amid_transfer();
  }

  Instant partly_heard_at(const Address& address) const override {
    const auto peer = peers_.find(address);
    if (peer == peers_.end()) return Instant::min();
    const auto on = [](const Link* link) { return link ? link->partly_heard_at() : Instant::min(); };
    return std::max(on(peer->second.dialled), on(peer->second.accepted));
  }

  void hang_up(const Address& address) override {
    if (const auto peer = peers_.find(address); peer != peers_.end()) peer->second.sending->hang_up();
  }

  const Credentials* credentials(const Address& address) const override {
    const auto peer = peers_.find(address);
    return peer == peers_.end() ? nullptr : peer->second.credentials.get();
  }

  void set_quiet(const Address& client, bool quiet) override {
    const auto peer = peers_.find(client);
    if (peer != peers_.end() && client.starts_with(kVisitorPrefix)) peer->second.accepted->set_quiet(quiet);
  }

  void collect() override { poller_.collect(); }

 private:
  // Two nodes that dial at once have two links. Each keeps sending on its first, and they break together.
  struct Peer {
    Link* sending = nullptr;
    Link* dialled = nullptr;
    Link* accepted = nullptr;
    Link* apart = nullptr;  // A client's second. It too breaks with the first.
    std::unique_ptr<Credentials> credentials;
  };

  Link* add_link(Address peer) {
    const auto link = std::make_shared<Link>(io_, poller_, events_);
    link->peer = std::move(peer);
    links_[link.get()] = link;
    ++links_open_;
    return link.get();
  }

  void remove_link(Link* link) {
    if (!link) return;
    link->close();
    for (auto* links : {&strangers_, &visiting_}) links->erase(link);
    links_.erase(link);
    --links_open_;
  }

  Link* dial(const Address& to) {
    Link* link = add_link(to);
    link->lead_to_node();
    link->greet(to_bytes(Hello{self(), to, options_.credentials}));
    link->rests_on_old_secret = lack_new_secret_.contains(to) && !has_layout_8();
    link->dial(resolver_, to, link->rests_on_old_secret ? options_.old_tls : options_.tls, account_);
    return link;
  }

  // False if `links` are at their limit, and none has been silent for long enough to be closed.
  bool make_room(const std::unordered_set<Link*>& links, size_t limit, Duration silence_min) {
    if (links.size() < limit) return true;
    Link* const quietest = *std::ranges::min_element(links, {}, &Link::heard_at);
    if (std::chrono::steady_clock::now() - quietest->heard_at() < silence_min) return false;
    on_failure(*quietest, "it was idle while the port was full", Link::Blame::kOutage);
    return true;
  }

  size_t strangers_max() const { return std::max<size_t>(options_.guests_max / 4, 1); }
  size_t visitors_max() const { return std::max<size_t>(options_.guests_max - strangers_max(), 1); }

  void accept_later() {
    accept_pause_.expires_after(50ms);
    accept_pause_.async_wait([this](boost::system::error_code cancelled) {
      if (!cancelled) accept();
    });
  }

  void accept() {
    if (!make_room(strangers_, strangers_max(), kStrangerSilence)) return accept_later();
    acceptor_->async_accept([this](boost::system::error_code error, tcp::socket socket) {
      if (error == asio::error::operation_aborted) return;
      if (!error) {
        Link* const link = add_link("");
        strangers_.insert(link);
        link->accept(std::move(socket), options_.tls);
        return accept();
      }
      warn(fmt::format("cannot accept a connection: {}", error.message()));
      accept_later();
    });
  }

  void on_greeting(Link& link, Bytes greeting) {
    try {
      if (link.peer.empty()) return admit(link, from_bytes<Hello>(std::move(greeting)));
      suspected_.erase(link.peer);
      if (const auto refusal = from_bytes<Refusal>(std::move(greeting)))
        on_failure(link, *refusal, Link::Blame::kSetup);
    } catch (const Error& error) {
      on_failure(link, error.message(), Link::Blame::kSetup);
    }
  }

  Refusal refusal_for(Link& link, const Hello& hello) const {
    if (account_ && !hello.from.empty() && !link.dialled_by(*account_)) {
      return "nodes of different accounts need a --secret-file";
    }
    if (!options_.tls || link.peer_has_secret()) return std::nullopt;
    if (!hello.from.empty()) return "it needs nodes to have the cluster's --secret-file";
    if (!link.encrypted() && !link.peer_is_local()) return "it needs TLS: pass --ca-file";
    return std::nullopt;
  }

  bool counts_as_node(Link& link, const Hello& hello) const {
    if (!account_) return link.peer_has_secret();
    return !hello.from.empty() || (hello.credentials.is_operator && link.dialled_by(*account_));
  }

  void admit(Link& link, Hello hello) {
    const bool is_node = counts_as_node(link, hello);
    // A node that dialled another name for this one would take whatever came over this link to be from that
    // name. So it is a visitor, like a client, and gets only answers.
    const bool is_visitor = hello.from.empty() || hello.to != self();
    Refusal refusal = refusal_for(link, hello);
    if (!refusal && is_visitor && !make_room(visiting_, visitors_max(), kVisitorSilence))
      refusal = fmt::format("it has {} clients already", visiting_.size());
    link.greet(to_bytes(refusal));
    if (refusal) return link.close_soon();

    strangers_.erase(&link);
    if (is_visitor) visiting_.insert(&link);
    const Address name =
        is_visitor ? fmt::format("{}{}{}{}", kVisitorPrefix, ++visitors_, kBeforeClientHost, link.peer_host())
                   : hello.from;
    if (const auto old = peers_.find(name); old != peers_.end() && old->second.accepted) drop_peer(name);

    link.peer = name;
    link.rests_on_old_secret = link.peer_has_old_secret();
    Peer& peer = peers_[name];
    peer.accepted = &link;
    if (is_node) link.lead_to_node();
    if (!peer.sending) peer.sending = &link;
    if (!is_node) peer.credentials = std::make_unique<Credentials>(std::move(hello.credentials));
  }

  void on_message(Link& link, Bytes message) {
    if (link.rests_on_old_secret && has_layout_8()) return link.hang_up();
    if (!link.peer.empty()) receiver_.on_message(link.peer, std::move(message));
  }

  bool may_be_large(Link& link) { return !link.peer.empty() && receiver_.is_trusted(link.peer); }

  void on_failure(Link& link, std::string_view why, Link::Blame blame) {
    const Address peer = link.peer;
    bool notable = blame == Link::Blame::kSetup;
    if (peer.empty()) {
      if (notable) warn(fmt::format("refused a connection: {}", why));
      return remove_link(&link);
    }
    if (options_.old_tls && !has_layout_8() && blame != Link::Blame::kOutage && !link.rests_on_old_secret) {
      lack_new_secret_.insert(peer);
      return drop_peer(peer);
    }
    lack_new_secret_.erase(peer);  // It may be restarting with that.
    if (blame == Link::Blame::kSetupIfRepeated) {
      notable = !suspected_.insert(peer).second;
    } else {
      suspected_.erase(peer);
    }
    if (notable) {
      warn(fmt::format("cannot link to {}: {}", peer, why));
    } else {
      logger().debug("lost the link to {}: {}", peer, why);
    }
    drop_peer(peer);
  }

  void drop_peer(const Address& address) {
    const Peer peer = std::move(peers_.at(address));
    peers_.erase(address);
    for (Link* link : {peer.dialled, peer.accepted, peer.apart}) remove_link(link);
    ++links_broken_;
    receiver_.on_link_broken(address);
  }

  void warn(const std::string& text) {
    const auto now = std::chrono::steady_clock::now();
    if (now < next_warning_at_) return;
    next_warning_at_ = now + 10s;
    logger().warn("{}", text);
  }

  asio::io_context& io_;
  NetworkOptions options_;
  std::optional<tcp::acceptor> acceptor_;
  // Without TLS, only this account's programs are taken for nodes. They could read the data directory anyway.
  std::optional<uid_t> account_;
  Resolver resolver_;
  LinkPoller poller_;
  asio::steady_timer accept_pause_;
  Receiver receiver_{[](const Address&, Bytes) {}, [](const Address&) {}};
  const Link::Events events_{
      std::bind_front(&TcpNetwork::on_greeting, this), std::bind_front(&TcpNetwork::on_message, this),
      std::bind_front(&TcpNetwork::may_be_large, this), std::bind_front(&TcpNetwork::on_failure, this)};
  std::unordered_map<Link*, std::shared_ptr<Link>> links_;
  boost::unordered_flat_map<Address, Peer> peers_;
  std::unordered_set<Link*> strangers_;  // Accepted, and not yet admitted.
  std::unordered_set<Link*> visiting_;
  std::unordered_set<Address> suspected_;        // Their last dial failed with Blame::kSetupIfRepeated.
  std::unordered_set<Address> lack_new_secret_;  // They are dialled with the old one.
  uint64_t visitors_ = 0;
  std::chrono::steady_clock::time_point next_warning_at_;
  Metrics::Value& links_open_;
  Metrics::Value& links_broken_;
  Metrics::Value& messages_sent_;
  Metrics::Value& bytes_sent_;
};

}  // namespace

std::unique_ptr<Network> make_tcp_network(asio::io_context& io, PostQueue& posts, Metrics& metrics,
                                          NetworkOptions options) {
  return std::make_unique<TcpNetwork>(io, posts, metrics, std::move(options));
}

}  // namespace millrace
