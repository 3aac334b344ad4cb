#include "catalog/user.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/error.h"

namespace millrace::catalog {
namespace {

constexpr uint32_t kIterations = 4096;  // PostgreSQL's default.

const unsigned char* readable(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}
unsigned char* writable(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string hmac(std::string_view key, std::string_view text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  HMAC(EVP_sha256(), key.data(), key.size(), readable(text), text.size(), writable(digest), nullptr);
  return digest;
}

Verifier derive(std::string_view password, std::string salt, uint32_t iterations) {
  std::string salted(SHA256_DIGEST_LENGTH, '\0');
  const int derived = PKCS5_PBKDF2_HMAC(password.data(), password.size(), readable(salt), salt.size(),
                                        iterations, EVP_sha256(), salted.size(), writable(salted));
  if (derived != 1) throw Error(sqlstate::kInternal, "cannot hash a password");
  return {iterations, std::move(salt), sha256(hmac(salted, "Client Key")), hmac(salted, "Server Key")};
}

}  // namespace

std::string sha256(std::string_view text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(readable(text), text.size(), writable(digest));
  return digest;
}

Verifier Verifier::of(std::string_view password, std::string salt) {
  return derive(password, std::move(salt), kIterations);
}

bool Verifier::accepts(std::string_view password) const {
  if (iterations == 0 || stored_key.size() != SHA256_DIGEST_LENGTH) return false;
  const Verifier tried = derive(password, salt, iterations);
  return CRYPTO_memcmp(tried.stored_key.data(), stored_key.data(), stored_key.size()) == 0;
}

}  // namespace millrace::catalog
