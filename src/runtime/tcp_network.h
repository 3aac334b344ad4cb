// The Network over TCP.
#pragma once

#include "base/metrics.h"
#include "base/network.h"
#include "runtime/limits.h"
#include "runtime/tls.h"

namespace boost::asio {
class io_context;
}

namespace millrace {

class PostQueue;

struct NetworkOptions {
  Address listen;     // Empty in a client.
  Address advertise;  // The node's name. Defaults to `listen`, with the port chosen if that was 0.
  // With it, links are dialled over TLS, only holders of the secret are taken for nodes, and only clients
  // on loopback may link in the clear. Without it, only loopback can be dialled, and nodes must run
  // under one account.
  TlsContext tls;
  Credentials credentials;  // A client's.
  // Accepted links, not counting those of nodes. A quarter may be strangers that have yet to say who they
  // are, and the rest are for clients. When either kind has no room, its quietest link makes way.
  size_t guests_max = port_connections_max();
  // While the cluster changes its secret, this dials the nodes that refuse `tls`. Links that rest on the old
  // secret are closed once the upgrade is finalized.
  TlsContext old_tls;
};

// Throws Error if it cannot listen.
std::unique_ptr<Network> make_tcp_network(boost::asio::io_context& io, PostQueue& posts, Metrics& metrics,
                                          NetworkOptions options);

}  // namespace millrace
