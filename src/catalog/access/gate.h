// Checks the passwords and rights of clients.
#pragma once

#include "catalog/service.h"

namespace millrace::catalog {

// Becomes the gate of `rpc`. Every request is judged by the current state, so a changed password or a revoked
// right takes effect on open connections too.
class Gate {
 public:
  Gate(Rpc& rpc, Service& catalog);
  ~Gate() { rpc_.set_gate({}); }

  Result<std::string> admit(const Credentials& credentials, std::optional<Permission> permission);

 private:
  Task<> confirm(std::string user, Permission permission);
  Result<> check_password(const State& state, const Credentials& credentials);

  Rpc& rpc_;
  Service& catalog_;
  AcceptedPasswords accepted_;
  Instant hashing_until_;
};

}  // namespace millrace::catalog
