// Users, their rights, and their passwords in SCRAM-SHA-256's stored form (RFC 5802).
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/access.h"

namespace millrace::catalog {

std::string sha256(std::string_view text);
std::string hmac(std::string_view key, std::string_view text);  // With SHA-256.

// The strings are raw bytes.
struct Verifier {
  static constexpr uint32_t kIterations = 4096;  // For new ones. It is PostgreSQL's default.

  uint32_t iterations = 0;
  std::string salt;
  std::string stored_key;
  std::string server_key;

  // Both take about a millisecond. `salt` should be 16 random bytes.
  static Verifier of(std::string_view password, std::string salt);
  bool accepts(std::string_view password) const;

  bool operator==(const Verifier&) const = default;
};

struct User {
  std::string name;
  Verifier verifier;
  std::map<uint32_t, uint8_t> rights;  // By the id of a relation, or kEveryRelation.
};

}  // namespace millrace::catalog
