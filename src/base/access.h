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
  // The node must first make sure that its users are current. Writes are fenced by their partitions instead.
  bool needs_confirmation = right == Right::kRead || right == Right::kAdmin;
};

struct Credentials {
  std::string user;
  std::string password;
  // In place of those: the client asks to count as a node, by the cluster's secret or by the nodes' account.
  bool is_operator = false;
};

}  // namespace millrace
