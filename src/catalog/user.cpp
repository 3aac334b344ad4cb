#include "catalog/user.h"

#include <idn-free.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>
#include <stringprep.h>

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

Verifier derive(std::string_view given, std::string salt, uint32_t iterations) {
  const std::string password = normalized(std::string(given));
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

std::string hmac(std::string_view key, std::string_view text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  HMAC(EVP_sha256(), key.data(), key.size(), readable(text), text.size(), writable(digest), nullptr);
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
