// What a client must show, and may do. Nodes trust each other and need neither.
#pragma once

#include <cstdint>
#include <string>

namespace millrace {

// A set of rights is their bitwise or. kAdmin includes the others, and every user has kLogin.
enum class Right : uint8_t { kLogin = 0, kRead = 1, kWrite = 2, kAdmin = 4 };

inline constexpr uint32_t kEveryRelation = 0;

struct Permission {
  Right right = Right::kLogin;
  uint32_t relation = kEveryRelation;  // The id of a table or view.
};

struct Credentials {
  std::string user;
  std::string password;
};

}  // namespace millrace
