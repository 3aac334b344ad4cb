#include "cli/name_claim.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>

namespace millrace::cli {
namespace {

// The claim is an abstract socket address, which needs no writable directory. Nothing listens on it. Where
// such sockets are forbidden, no name counts as taken.
bool is_taken(int socket, std::string_view scope, std::string_view name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path + 1, sizeof address.sun_path - 1, "millrace/{}/{}", name, scope);
  return ::bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
         errno == EADDRINUSE;
}

}  // namespace

NameClaim::NameClaim(std::string_view scope, const std::string& wanted) : name_(wanted) {
  const int socket = ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (socket < 0) return;
  socket_.emplace(socket);
  for (int number = 2; is_taken(socket, scope, name_); ++number) name_ = fmt::format("{}-{}", wanted, number);
}

}  // namespace millrace::cli
