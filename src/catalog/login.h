// Who is at the other end of a connection, and what they may go on reading.
#pragma once

#include "catalog/service.h"

namespace millrace::sqlstate {
inline constexpr std::string_view kRefusedClient = "28000";
}

namespace millrace::catalog {

struct Login {
  std::string user;
  std::optional<uint64_t> incarnation;  // None if no password was asked for.
  std::string stored_key;               // If given, the login ends when the password changes.
  std::optional<Timestamp> token_expiry;

  static Login of(const User& user) { return {user.name, user.incarnation}; }

  // Throws if it has ended.
  void check(const State& state, Timestamp now) const;
};

// The names of relations, by id.
using Relations = std::map<uint32_t, std::string>;

// A subscription outlasts the grants that it started under, so it checks them before each delivery.
class ReadRights {
 public:
  ReadRights(Runtime& runtime, Service& catalog, Login login, Relations relations);

  // Throws unless the user may read all the relations. If one has been dropped, that goes for what has
  // taken its name.
  Task<> check();

 private:
  Runtime& runtime_;
  Service& catalog_;
  Login login_;
  Relations relations_;
  std::vector<uint32_t> ids_;
  std::optional<uint64_t> checked_version_;
};

Error permission_denied(std::string_view relation);

}  // namespace millrace::catalog
