// Preloaded into a client, this lets each of its connections send 100 KB a second.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int connect(int socket, const struct sockaddr* address, socklen_t size) {
  const int bytes_a_second = 100000;
  const int segment_bytes = 1400;
  setsockopt(socket, SOL_SOCKET, SO_MAX_PACING_RATE, &bytes_a_second, sizeof(int));
  setsockopt(socket, IPPROTO_TCP, TCP_MAXSEG, &segment_bytes, sizeof(int));
  return (int)syscall(SYS_connect, socket, address, size);
}
