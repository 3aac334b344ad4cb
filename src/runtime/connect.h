// Connects to whichever of a host's addresses answers first, as in RFC 8305.
#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "base/error.h"

namespace millrace {

// Tries `endpoints` in order, beginning the next when one fails or is slow. Calls `done` later, on the loop.
void connect_to_any(const boost::asio::any_io_executor& executor,
                    std::vector<boost::asio::ip::tcp::endpoint> endpoints,
                    std::function<void(Result<boost::asio::ip::tcp::socket>)> done);

}  // namespace millrace
