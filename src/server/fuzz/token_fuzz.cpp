// No text crashes the readers of tokens, key sets and addresses, or passes for a token that the provider has
// signed. The input's lines are a key set, a header, claims and a signature.

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include "server/oidc/jwt.h"

namespace millrace::server::oidc {
namespace {

void judge(const std::string& token, const std::vector<Key>& keys) {
  try {
    const Jwt jwt(token);
    invariant(jwt.signature(keys) != Jwt::Signature::kRight, "nobody signs without the private key");
    const Identity identity = jwt.identity({"https://a", "b", "email"}, timestamp(1'000'000));
    invariant(!identity.user.empty() && identity.expiry > timestamp(1'000'000),
              "a login has a user and an end");
  } catch (const Error& error) {
    invariant(error.is(sqlstate::kWrongPassword), "a bad token is refused as such");
  }
}

std::vector<Key> keys_if_any(const std::string& text) {
  try {
    return keys_in(text);
  } catch (const Error&) {
    return {};
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  std::vector<std::string> lines = absl::StrSplit(text, absl::MaxSplits('\n', 3));
  lines.resize(4);
  const std::vector<Key> keys = keys_if_any(lines[0]);
  judge(text, keys);
  judge(absl::WebSafeBase64Escape(lines[1]) + "." + absl::WebSafeBase64Escape(lines[2]) + "." +
            absl::WebSafeBase64Escape(lines[3]),
        keys);
  if (catalog::is_safe_url(text)) invariant(text.starts_with("http"), "an address is of HTTP");
  return 0;
}

}  // namespace millrace::server::oidc
