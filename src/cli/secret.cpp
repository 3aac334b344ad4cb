#include "cli/secret.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "catalog/model/user.h"
#include "cli/client.h"
#include "kafka/connection.h"
#include "publication/options.h"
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

node::SecretKind kind_of_secret(std::string_view secret) {
  if (secret.starts_with(kPrefix) && is_intact(secret)) return node::SecretKind::kGenerated;
  const bool is_hexadecimal =
      secret.size() == 2 * kRandomBytes && std::ranges::all_of(secret, absl::ascii_isxdigit);
  return is_hexadecimal ? node::SecretKind::kHexadecimal : node::SecretKind::kChosen;
}

std::string read_cluster_secret(const std::string& path) {
  std::string secret = read_secret(path);
  if (secret.starts_with(kPrefix) && !is_intact(secret))
    throw Error(sqlstate::kInvalidParameter, "the secret in {} fails its checksum; copy it again", path);
  return secret;
}

catalog::RenewPasswords renewal_of(const catalog::State& state, const Vault& vault) {
  catalog::RenewPasswords renewal;
  const auto renew = [&](const std::string& bytes, std::string_view purpose) {
    if (std::optional<std::string> renewed = vault.renew(bytes, purpose))
      renewal.encrypted[bytes] = std::move(*renewed);
  };
  for (const auto& [name, source] : state.sources) {
    const auto passwords = source->options.find(catalog::SourceDef::kEncryptedSecrets);
    if (passwords != source->options.end()) renew(passwords->second, kafka::purpose_of_secrets(*source));
  }
  for (const auto& [name, def] : state.publications) {
    for (const auto& [option, secret] : def->secrets) renew(secret.bytes, publication::purpose_of(option));
  }
  return renewal;
}

}  // namespace millrace::cli
