#include "cli/secret.h"

#include <absl/strings/escaping.h>

#include "catalog/model/user.h"
#include "cli/client.h"
#include "server/access.h"

namespace millrace::cli {
namespace {

constexpr std::string_view kPrefix = "millrace-secret-1-";
constexpr size_t kRandomBytes = 32;
constexpr size_t kChecksumBytes = 4;

std::string with_checksum(const std::string& body) {
  return body + absl::BytesToHexString(catalog::sha256(body).substr(0, kChecksumBytes));
}

bool is_intact(std::string_view secret) {
  constexpr size_t kBodyBytes = kPrefix.size() + 2 * kRandomBytes;
  return secret == with_checksum(std::string(secret.substr(0, kBodyBytes)));
}

}  // namespace

std::string generate_secret() {
  return with_checksum(std::string(kPrefix) + absl::BytesToHexString(server::random_bytes(kRandomBytes)));
}

std::string read_cluster_secret(const std::string& path) {
  std::string secret = read_secret(path);
  if (secret.starts_with(kPrefix) && !is_intact(secret))
    throw Error(sqlstate::kInvalidParameter, "the secret in {} fails its checksum; copy it again", path);
  return secret;
}

}  // namespace millrace::cli
