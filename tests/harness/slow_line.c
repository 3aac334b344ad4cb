// Preloaded into a program, this lets each of its connections send 100 KB a second, or SLOW_LINE_BYTES.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static void slow_down(int socket) {
  const char* given = getenv("SLOW_LINE_BYTES");
  const int bytes_a_second = given ? (int)strtol(given, NULL, 10) : 100000;
  const int segment_bytes = 1400;
  setsockopt(socket, SOL_SOCKET, SO_MAX_PACING_RATE, &bytes_a_second, sizeof(int));
  setsockopt(socket, IPPROTO_TCP, TCP_MAXSEG, &segment_bytes, sizeof(int));
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int connect(int socket, const struct sockaddr* address, socklen_t size) {
  slow_down(socket);
  return (int)syscall(SYS_connect, socket, address, size);
}

// The connections that it accepts inherit this.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int listen(int socket, int backlog) {
  slow_down(socket);
  return (int)syscall(SYS_listen, socket, backlog);
}
