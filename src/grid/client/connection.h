// A blocking TCP connection, in the clear or under TLS.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <optional>

#include "base/network.h"
#include "base/time.h"
#include "runtime/tls.h"

namespace millrace::grid {

// Every call throws kUnavailable if the connection fails, or stays silent for `timeout`.
class Connection {
 public:
  // `tls` may be null.
  Connection(const Address& address, Duration timeout, TlsContext tls = {});

  void write(std::string_view bytes);
  // Waits for more bytes, and adds them to `buffer`.
  void read_more(std::string& buffer);

 private:
  // `start` is given a completion handler.
  template <class Start>
  size_t await(Start start);

  Address address_;
  Duration timeout_;
  TlsContext context_;
  boost::asio::io_context io_{1};
  boost::asio::ip::tcp::socket socket_{io_};
  std::optional<boost::asio::ssl::stream<boost::asio::ip::tcp::socket&>> tls_;
  std::vector<char> staging_ = std::vector<char>(size_t{64} << 10);
};

}  // namespace millrace::grid
