#include "runtime/endpoint.h"

#include <boost/asio/io_context.hpp>
#include <charconv>

namespace millrace {

using boost::asio::ip::tcp;

Result<HostPort> parse_address(std::string_view address) {
  const size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (colon != std::string_view::npos && !host.empty()) {
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(address.begin() + colon + 1, address.end(), port);
    if (error == std::errc() && end == address.end()) return HostPort{std::string(host), port};
  }
  return fail(sqlstate::kInvalidParameter, "\"{}\" is not an address of the form HOST:PORT", address);
}

tcp::endpoint resolve_address(const Address& address) {
  const auto [host, port] = or_throw(parse_address(address));
  boost::asio::io_context io;
  boost::system::error_code error;
  const auto found =
      tcp::resolver(io).resolve(host, std::to_string(port), tcp::resolver::numeric_service, error);
  if (error) throw Error(sqlstate::kInvalidParameter, "cannot find host {}: {}", host, error.message());
  for (const tcp::endpoint endpoint : found) {
    if (endpoint.address().is_v4()) return endpoint;
  }
  return *found.begin();
}

tcp::acceptor listen_on(boost::asio::io_context& io, const Address& address) {
  try {
    return {io, resolve_address(address)};
  } catch (const boost::system::system_error& error) {
    throw Error(sqlstate::kIo, "cannot listen on {}: {}", address, error.code().message());
  }
}

boost::asio::ip::address host_of(const boost::asio::ip::tcp::endpoint& endpoint) {
  boost::asio::ip::address host = endpoint.address();
  if (!host.is_v6() || !host.to_v6().is_v4_mapped()) return host;
  return make_address_v4(boost::asio::ip::v4_mapped, host.to_v6());
}

}  // namespace millrace
