// Users, their rights, and their passwords in SCRAM-SHA-256's stored form (RFC 5802).
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "base/access.h"
#include "base/codec.h"
#include "base/time.h"

namespace millrace::sqlstate {
inline constexpr std::string_view kWrongPassword = "28P01";
}

namespace millrace::sqlstate {
inline constexpr std::string_view kRefusedClient = "28000";
}

namespace millrace::catalog {

inline constexpr const char* kFailedLoginsMetric = "failed_logins_total";

std::string sha256(std::string_view text);
std::string hmac(std::string_view key, std::string_view text);  // With SHA-256.
// Takes the same time wherever they differ.
bool secrets_equal(std::string_view a, std::string_view b);

// The strings are raw bytes.
struct Verifier {
  static constexpr uint32_t kIterations = 4096;  // For new ones. It is PostgreSQL's default.

  uint32_t iterations = 0;
  std::string salt;
  std::string stored_key;
  std::string server_key;

  // Each takes about a millisecond. `salt` should be 16 random bytes.
  static Verifier of(std::string_view password, std::string salt);
  std::string client_key(std::string_view password) const;  // Only its hash is stored.
  bool accepts(std::string_view password) const;

  bool operator==(const Verifier&) const = default;
};

constexpr uint8_t bit(Right right) { return static_cast<uint8_t>(right); }
inline constexpr uint8_t kAllWrites =
    bit(Right::kWrite) | bit(Right::kUpdate) | bit(Right::kDelete) | bit(Right::kTruncate);

// Reads a set of rights. In layout 1, kWrite stood for all kinds of write.
uint8_t decode_rights(Reader& in);

// The settings whose names begin so are limits. Only administrators change them, and the strictest applies.
inline constexpr std::string_view kLimitPrefix = "millrace.max_";

struct RoleOptions {
  std::optional<int32_t> connection_limit;
  std::map<std::string, std::string> settings;  // With which sessions begin.
};

struct User {
  std::string name;
  Verifier verifier;
  std::map<uint32_t, uint8_t> rights;  // By the id of a relation, or kEveryRelation.
  // Random, and tells the user from others who had the name. Zero for those of layout 1.
  uint64_t incarnation = 0;
  Since<6> since_6;
  // When each expires, by the SHA-256 of its text. A revoked one expires at kBeginningOfTime.
  std::map<std::string, Timestamp> tokens;
  bool is_locked = false;  // NOLOGIN.
  // Rises whenever a token is revoked or the user is locked, so that every node is made to hear of it.
  uint64_t revocations = 0;
  // Those of the rights on kEveryRelation that were granted before stream tables could be changed, and so do
  // not cover them.
  uint8_t sparing_streams = 0;
  std::set<std::string> member_of;        // See roles.h.
  std::map<uint32_t, uint8_t> inherited;  // Those of `rights` that come only from roles.
  bool creates_views = false;             // Also when not all may.
  RoleOptions options;
  Since<9> since_9;
  bool bypasses_row_security = false;
  bool is_locked_by_loss = false;  // Only a loss of the catalog has set `is_locked`, and not NOLOGIN.

  static User decode(Reader& in);

  // On that very relation.
  uint8_t granted(uint32_t relation) const;
  // Likewise, without those from roles.
  uint8_t own(uint32_t relation) const;
  void drop_inherited();
  bool has_password() const { return verifier.iterations != 0; }
  bool owns(uint32_t view) const { return (granted(view) & bit(Right::kOwn)) != 0; }
  // For a view, pass its `table` too.
  bool has(Right right, uint32_t relation, uint32_t table = kEveryRelation) const;
};

// Stretching a password takes a millisecond, so a right one is remembered, as a keyed hash, for as long as it
// stays the user's.
class AcceptedPasswords {
 public:
  bool contains(const User& user, std::string_view password) const;
  void add(const User& user, std::string_view password);

 private:
  std::map<std::string, std::string> by_user_;
};

Error permission_denied(std::string_view relation);
Error locked_out(std::string_view user);
Error no_administrator(std::string_view user);

}  // namespace millrace::catalog
