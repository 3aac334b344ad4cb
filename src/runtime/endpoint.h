// Addresses as people write them, and as sockets need them.
#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "base/error.h"
#include "base/network.h"

namespace millrace {

struct HostPort {
  std::string host;
  uint16_t port = 0;
};

// "host:port" or "[::1]:port".
Result<HostPort> parse_address(std::string_view address);

// Blocks while it looks up a name, and prefers IPv4. Throws Error.
boost::asio::ip::tcp::endpoint resolve_address(const Address& address);

// Its IP address, in the form of IPv4 if it is one.
boost::asio::ip::address host_of(const boost::asio::ip::tcp::endpoint& endpoint);

// A listening socket, which a restarted process can have again at once. Throws Error.
boost::asio::ip::tcp::acceptor listen_on(boost::asio::io_context& io, const Address& address);

}  // namespace millrace
