// The SQL port: the start of each connection, up to where the client may send statements.
#pragma once

#include <map>

#include "catalog/access/login.h"
#include "server/access.h"
#include "server/pg/wire.h"

namespace millrace::server::pg {

class Port {
 public:
  Port(const Services& services, TlsContext tls, size_t sessions_max);

  Task<> serve(Socket& socket);

 private:
  using Parameters = std::map<std::string, std::string>;

  Task<> converse(Wire& wire);
  // Nothing if the client only came to cancel a statement.
  Task<std::optional<Parameters>> read_startup(Wire& wire, Instant deadline);
  Task<catalog::Login> authenticate(Wire& wire, std::string user, Instant deadline);
  Task<catalog::Login> authenticate_by_scram(Wire& wire, std::string user, Instant deadline);
  Task<catalog::Login> authenticate_in_clear(Wire& wire, std::string user, Instant deadline);
  Error wrong_password(std::string_view user) const;

  const Services& services_;
  TlsContext tls_;
  size_t sessions_max_;
  size_t sessions_ = 0;
  PasswordChecker passwords_;
};

}  // namespace millrace::server::pg
