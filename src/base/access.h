// What a client must show, and may do. Nodes trust each other and need neither.
#pragma once

#include <cstdint>
#include <string>

namespace millrace {

// A set of rights is their bitwise or. kAdmin includes the others, and every user has kLogin.
// These numbers are stored.
enum class Right : uint8_t {
  kLogin = 0,
  kRead = 1,
  kWrite = 2,  // To add rows.
  kAdmin = 4,
  kUpdate = 8,
  kDelete = 16,
  kTruncate = 32,
  kOwn = 64,  // To change and drop a view.
};

inline constexpr uint32_t kEveryRelation = 0;

struct Permission {
  Right right = Right::kLogin;
  uint32_t relation = kEveryRelation;  // The id of a table or view.
  bool in_emergency = false;  // It holds even if the node cannot make sure that its users are current.
};

struct Credentials {
  std::string user;
  std::string password;
};

}  // namespace millrace
