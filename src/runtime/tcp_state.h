// What the kernel knows of a TCP connection. None of these waits.
#pragma once

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <optional>

#include "base/time.h"

namespace millrace {

// Whether the peer has closed its end.
inline bool has_hung_up(int socket) {
  pollfd watch{.fd = socket, .events = POLLRDHUP};
  return ::poll(&watch, 1, 0) > 0;
}

inline bool has_input(int socket) {
  pollfd watch{.fd = socket, .events = POLLIN};
  return ::poll(&watch, 1, 0) > 0;
}

// `event` is such as tcpi_last_data_sent.
inline std::optional<Duration> time_since(int socket, uint32_t tcp_info::* event) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  return std::chrono::milliseconds(info.*event);
}

}  // namespace millrace
