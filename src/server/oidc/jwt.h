// Signed tokens (RFC 7519), judged as RFC 8725 advises. Nothing here does I/O, and no error quotes a token.
#pragma once

#include "base/time.h"
#include "catalog/model/single_sign_on.h"
#include "server/oidc/json.h"

struct _cjose_jwk_int;  // NOLINT(bugprone-reserved-identifier): cjose's name.

namespace millrace::server::oidc {

// A provider's public key for signatures.
struct Key {
  std::string id;
  std::string curve;      // Empty for RSA.
  std::string algorithm;  // If it is for just one.
  std::shared_ptr<_cjose_jwk_int> value;
};

// Of a JWK set (RFC 7517). It leaves out keys that are weak, malformed or for something else, and throws if
// the text is no such set.
std::vector<Key> keys_in(std::string_view text);

// Whom a token vouches for, and until when.
struct Identity {
  std::string user;
  Timestamp expiry;
};

// Whether it has the three parts of one, and so is not one of the cluster's own tokens.
bool looks_like_jwt(std::string_view text);

// Each of its functions throws kWrongPassword for a token that is not to be accepted.
class Jwt {
 public:
  static constexpr size_t kBytesMax = 32 << 10;

  enum class Signature : uint8_t { kRight, kWrong, kByUnknownKey };

  explicit Jwt(std::string text);

  // It takes up to a millisecond for each key that fits.
  Signature signature(const std::vector<Key>& keys) const;
  // These count only if the signature is right.
  std::string claim(const std::string& name) const { return claims_[name].text(); }
  Identity identity(const catalog::OidcSettings& settings, Timestamp now) const;

 private:
  std::string text_;
  Json header_;
  Json claims_;
};

template <class... Args>
Error refusal(fmt::format_string<Args...> reason, Args&&... args) {
  return {sqlstate::kWrongPassword, "the token is not accepted: {}",
          fmt::format(reason, std::forward<Args>(args)...)};
}

}  // namespace millrace::server::oidc
