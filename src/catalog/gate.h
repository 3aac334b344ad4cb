// Checks the passwords and rights of clients.
#pragma once

#include "catalog/service.h"

namespace millrace::sqlstate {
inline constexpr std::string_view kWrongPassword = "28P01";
}

namespace millrace::catalog {

// Becomes the gate of `rpc`. Every request is judged by the current state, so a changed password or a revoked
// right takes effect on open connections too.
class Gate {
 public:
  Gate(Rpc& rpc, Service& catalog);
  ~Gate() { rpc_.set_gate({}); }

  Result<std::string> admit(const Credentials& credentials, std::optional<Permission> permission);

 private:
  Result<> check_password(const State& state, const Credentials& credentials);

  Rpc& rpc_;
  Service& catalog_;
  // By user, a quick hash of the password that was last found right, with the key that it matched.
  std::map<std::string, std::string> accepted_;
  Instant hashing_until_;
};

}  // namespace millrace::catalog
