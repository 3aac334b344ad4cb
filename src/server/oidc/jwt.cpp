#include "server/oidc/jwt.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <cjose/cjose.h>
#include <openssl/err.h>

#include "base/handle.h"

namespace millrace::server::oidc {
namespace {

constexpr size_t kKeysMax = 100;
constexpr size_t kRsaBytesMin = 2048 / 8;
constexpr size_t kRsaBytesMax = 8192 / 8;
// How far the provider's clock may be ahead. An expiry gets no such grace.
constexpr Duration kClockSkew = 10s;

// The curve that each needs, or none for RSA. Neither "none" nor a shared key proves who wrote a token.
const std::map<std::string, std::string_view> kAlgorithms{
    {"RS256", ""}, {"RS384", ""},      {"RS512", ""},      {"PS256", ""},     {"PS384", ""},
    {"PS512", ""}, {"ES256", "P-256"}, {"ES384", "P-384"}, {"ES512", "P-521"}};

// Only the one spelling of any bytes is taken.
std::optional<std::string> decoded(const std::string& text) {
  std::string bytes;
  if (!absl::WebSafeBase64Unescape(text, &bytes) || absl::WebSafeBase64Escape(bytes) != text)
    return std::nullopt;
  return bytes;
}

Json part_of(const std::string& token, size_t index) {
  if (token.size() > Jwt::kBytesMax) throw refusal("it has more than {} bytes", Jwt::kBytesMax);
  const std::vector<std::string> parts = absl::StrSplit(token, '.');
  std::optional<Json> part;
  if (parts.size() == 3 && decoded(parts[2])) part = Json::object_in(decoded(parts[index]).value_or(""));
  if (!part) throw refusal("it is malformed");
  return *part;
}

// Whether it is that string, or an array that has it.
bool lists(const Json& value, std::string_view wanted) {
  return value.text() == wanted || std::ranges::count(value.elements(), wanted, &Json::text) > 0;
}

// Just what cjose needs to know of a public key, spelt as it expects. Empty if the key is of no use.
std::string public_part(const Json& key) {
  const auto bytes_of = [&](const std::string& name) {
    std::string bytes;
    return absl::WebSafeBase64Unescape(key[name].text(), &bytes) ? bytes : "";
  };
  const auto member = [&](const std::string& name) { return absl::WebSafeBase64Escape(bytes_of(name)); };
  if (key["kty"].text() == "RSA") {
    const auto significant = [&](const std::string& name) {
      std::string bytes = bytes_of(name);
      return bytes.erase(0, bytes.find_first_not_of('\0'));
    };
    const size_t size = significant("n").size();
    const std::string exponent = significant("e");
    if (size < kRsaBytesMin || size > kRsaBytesMax || exponent.empty() || exponent == "\1") return "";
    return fmt::format(R"({{"kty":"RSA","n":"{}","e":"{}"}})", member("n"), member("e"));
  }
  const std::string curve = key["crv"].text();
  if (key["kty"].text() != "EC" || curve.empty() || member("x").empty() || member("y").empty() ||
      std::ranges::count(std::views::values(kAlgorithms), curve) == 0)
    return "";
  return fmt::format(R"({{"kty":"EC","crv":"{}","x":"{}","y":"{}"}})", curve, member("x"), member("y"));
}

// cjose leaves its failures in the thread's queue, where TLS would take them for its own.
auto forgetting_errors() { return on_release(ERR_clear_error); }

Timestamp time_in(double seconds) {
  constexpr double kYear9999 = 253'402'300'799;
  return timestamp(static_cast<int64_t>(std::clamp(seconds, 0.0, kYear9999) * 1e6));
}

}  // namespace

std::vector<Key> keys_in(std::string_view text) {
  const auto forget = forgetting_errors();
  const std::optional<Json> set = Json::object_in(text);
  if (!set || !(*set)["keys"].is_array()) throw Error(sqlstate::kInvalidText, "its keys are no JWK set");
  std::vector<Key> keys;
  for (const Json& key : (*set)["keys"].elements()) {
    // Anybody could sign with a key whose private part is published.
    if (key["d"] || (key["use"] && key["use"].text() != "sig") ||
        (key["key_ops"] && !lists(key["key_ops"], "verify")))
      continue;
    const std::string part = public_part(key);
    cjose_jwk_t* const value = part.empty() ? nullptr : cjose_jwk_import(part.data(), part.size(), nullptr);
    if (value == nullptr) continue;
    keys.push_back({key["kid"].text(),
                    key["kty"].text() == "EC" ? key["crv"].text() : "",
                    key["alg"].text(),
                    {value, cjose_jwk_release}});
    if (keys.size() > kKeysMax) throw Error(sqlstate::kLimitExceeded, "it has more than {} keys", kKeysMax);
  }
  return keys;
}

bool looks_like_jwt(std::string_view text) { return std::ranges::count(text, '.') >= 2; }

Jwt::Jwt(std::string text) : text_(std::move(text)), header_(part_of(text_, 0)), claims_(part_of(text_, 1)) {
  if (!kAlgorithms.contains(header_["alg"].text()))
    throw refusal("it must be signed by RS256, PS256 or ES256, or by their forms of 384 or 512 bits");
  if (header_["crit"]) throw refusal("it relies on an extension");
  std::string type = header_["typ"] ? absl::AsciiStrToLower(header_["typ"].text()) : "jwt";
  if (type.starts_with("application/")) type.erase(0, type.find('/') + 1);
  // A notice of a logout has the same issuer, audience and subject as a login's token.
  if ((type != "jwt" && type != "at+jwt") || claims_["events"])
    throw refusal("it is neither an ID token nor an access token");
  if (claims_["cnf"]) throw refusal("it is bound to a key of its holder's");
}

Jwt::Signature Jwt::signature(const std::vector<Key>& keys) const {
  const auto forget = forgetting_errors();
  const std::string algorithm = header_["alg"].text();
  const std::string id = header_["kid"].text();
  const auto is_signed_by = [&](const Key& key) {
    const std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)> jws(
        cjose_jws_import(text_.data(), text_.size(), nullptr), cjose_jws_release);
    return jws && cjose_jws_verify(jws.get(), key.value.get(), nullptr);
  };
  Signature outcome = Signature::kByUnknownKey;
  // A key that the token itself holds or points to counts for nothing.
  for (const Key& key : keys) {
    // Either may lack an id.
    const bool are_named = !id.empty() && !key.id.empty();
    if (are_named && key.id != id) continue;
    if (are_named) outcome = Signature::kWrong;
    const bool fits =
        key.curve == kAlgorithms.at(algorithm) && (key.algorithm.empty() || key.algorithm == algorithm);
    if (fits && is_signed_by(key)) return Signature::kRight;
  }
  return outcome;
}

Identity Jwt::identity(const catalog::OidcSettings& settings, Timestamp now) const {
  if (claim("iss") != settings.issuer) throw refusal("its issuer is not oidc.issuer");
  if (!lists(claims_["aud"], settings.audience)) throw refusal("its audience is not oidc.audience");
  const std::optional<double> expiry = claims_["exp"].number();
  if (!expiry) throw refusal("it has no expiry");
  if (now >= time_in(*expiry)) throw refusal("it has expired");
  if (const Json start = claims_["nbf"];
      start && (!start.number() || time_in(*start.number()) > now + kClockSkew))
    throw refusal("it is not valid yet");
  std::string user = claim(settings.user_claim);
  if (user.empty()) throw refusal("it lacks the claim that oidc.user_claim names");
  // Some providers let a user type any address.
  if (const Json verified = claims_["email_verified"];
      settings.user_claim == "email" && verified && !verified.is_true() && verified.text() != "true")
    throw refusal("its email address is not verified");
  return {std::move(user), time_in(*expiry)};
}

}  // namespace millrace::server::oidc
