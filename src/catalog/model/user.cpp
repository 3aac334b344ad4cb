#include "catalog/model/user.h"

#include <idn-free.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>
#include <stringprep.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/error.h"

namespace millrace::catalog {
namespace {

constexpr size_t kNormalizedBytesMax = 1024;  // Normalizing takes quadratic time.

const unsigned char* readable(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}
unsigned char* writable(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

// SASLprep (RFC 4013), which clients apply before they hash. As in PostgreSQL, what it rejects is used as
// given.
std::string normalized(std::string password) {
  char* output = nullptr;
  if (password.size() > kNormalizedBytesMax || password.contains('\0') ||
      stringprep_profile(password.c_str(), &output, "SASLprep", STRINGPREP_NO_UNASSIGNED) != STRINGPREP_OK) {
    return password;
  }
  const std::unique_ptr<char, decltype(&idn_free)> owner(output, idn_free);
  return *output == '\0' ? password : output;
}

std::string stretched(std::string_view given, std::string_view salt, uint32_t iterations) {
  const std::string password = normalized(std::string(given));
  std::string salted(SHA256_DIGEST_LENGTH, '\0');
  const int derived = PKCS5_PBKDF2_HMAC(password.data(), password.size(), readable(salt), salt.size(),
                                        iterations, EVP_sha256(), salted.size(), writable(salted));
  if (derived != 1) throw Error(sqlstate::kInternal, "cannot hash a password");
  return salted;
}

std::string client_key_of(std::string_view stretched) { return hmac(stretched, "Client Key"); }

}  // namespace

std::string sha256(std::string_view text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(readable(text), text.size(), writable(digest));
  return digest;
}

std::string hmac(std::string_view key, std::string_view text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  HMAC(EVP_sha256(), key.data(), key.size(), readable(text), text.size(), writable(digest), nullptr);
  return digest;
}

bool secrets_equal(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

Verifier Verifier::of(std::string_view password, std::string salt) {
  const std::string salted = stretched(password, salt, kIterations);
  return {kIterations, std::move(salt), sha256(client_key_of(salted)), hmac(salted, "Server Key")};
}

std::string Verifier::client_key(std::string_view password) const {
  return client_key_of(stretched(password, salt, iterations));
}

bool Verifier::accepts(std::string_view password) const {
  if (iterations == 0 || stored_key.size() != SHA256_DIGEST_LENGTH) return false;
  return secrets_equal(sha256(client_key(password)), stored_key);
}

uint8_t decode_rights(Reader& in) {
  const auto rights = in.get<uint8_t>();
  return in.layout() == 1 && (rights & bit(Right::kWrite)) != 0 ? rights | kAllWrites : rights;
}

User User::decode(Reader& in) {
  User user{millrace::decode<std::string>(in), millrace::decode<Verifier>(in)};
  for (auto left = in.get<uint32_t>(); left > 0; --left) {
    const auto relation = in.get<uint32_t>();
    user.rights[relation] = decode_rights(in);
  }
  if (in.layout() > 1) user.incarnation = in.get<uint64_t>();
  if (in.layout() < 6) return user;
  user.tokens = millrace::decode<std::map<std::string, Timestamp>>(in);
  user.is_locked = millrace::decode<bool>(in);
  user.revocations = in.get<uint64_t>();
  user.sparing_streams = in.get<uint8_t>();
  user.member_of = millrace::decode<std::set<std::string>>(in);
  user.inherited = millrace::decode<std::map<uint32_t, uint8_t>>(in);
  user.creates_views = millrace::decode<bool>(in);
  user.options = millrace::decode<RoleOptions>(in);
  if (in.layout() < 9) return user;
  user.bypasses_row_security = millrace::decode<bool>(in);
  user.is_locked_by_loss = millrace::decode<bool>(in);
  return user;
}

uint8_t User::own(uint32_t relation) const {
  const auto found = inherited.find(relation);
  return granted(relation) & ~(found == inherited.end() ? 0 : found->second);
}

void User::drop_inherited() {
  for (const auto& [relation, some] : std::exchange(inherited, {})) {
    rights[relation] &= ~some;
    if (rights[relation] == 0) rights.erase(relation);
  }
}

uint8_t User::granted(uint32_t relation) const {
  const auto found = rights.find(relation);
  return found == rights.end() ? 0 : found->second;
}

bool User::has(Right right, uint32_t relation, uint32_t table) const {
  const int held = granted(kEveryRelation) | granted(relation) | granted(table);
  return right == Right::kLogin || (held & (bit(right) | bit(Right::kAdmin))) != 0;
}

bool AcceptedPasswords::contains(const User& user, std::string_view password) const {
  const auto found = by_user_.find(user.name);
  return found != by_user_.end() && secrets_equal(found->second, hmac(user.verifier.stored_key, password));
}

void AcceptedPasswords::add(const User& user, std::string_view password) {
  by_user_[user.name] = hmac(user.verifier.stored_key, password);
}

Error locked_out(std::string_view user) {
  return {sqlstate::kRefusedClient,
          "role \"{0}\" is not permitted to log in, until `ALTER USER {0} LOGIN` or `millrace unlock`", user};
}

Error no_administrator(std::string_view user) {
  return {sqlstate::kNotAllowed, "permission denied: user \"{}\" is no administrator", user};
}

Error permission_denied(std::string_view relation) {
  return {sqlstate::kNotAllowed, "permission denied for \"{}\"", relation};
}

}  // namespace millrace::catalog
