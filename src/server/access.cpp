#include "server/access.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "catalog/service.h"
#include "server/oidc/provider.h"

namespace millrace::server {
namespace {

using catalog::hmac;
using catalog::secrets_equal;
using catalog::sha256;

void require_scram(bool well_formed) {
  if (!well_formed) throw Error(sqlstate::kProtocolViolation, "malformed SCRAM message");
}

// A name always gets the same salt from one process, as a real user's would.
catalog::Verifier decoy_for(std::string_view user) {
  static const std::string kKey = random_bytes(32);
  return {catalog::Verifier::kIterations, hmac(kKey, user).substr(0, 16), random_bytes(32), random_bytes(32)};
}

// A proof is the client's key, masked by the signature.
bool proves(std::string proof, std::string_view signature, const catalog::Verifier& verifier) {
  std::ranges::transform(proof, signature, proof.begin(), std::bit_xor<char>());
  return secrets_equal(sha256(proof), verifier.stored_key);
}

}  // namespace

void require_ready(const Services& services) {
  services.check_running();
  if (services.ready()) return;
  throw Error(sqlstate::kUnavailable, "this node is not ready: it is starting, or waits for `millrace init`");
}

bool needs_login(const catalog::State& catalog, Channel channel) {
  const bool has_users = catalog.requires_login();
  if (channel.from_loopback) return has_users;
  if (!channel.encrypted) throw Error(kRefusedClient, "clients on other machines must use TLS");
  if (!has_users) throw Error(kRefusedClient, "until a user exists, only clients on loopback are served");
  return true;
}

bool has_single_sign_on(const Services& services) {
  return services.provider != nullptr && services.provider->settings().is_on();
}

Task<catalog::Login> sign_on(const Services& services, std::string token, bool must_confirm) {
  try {
    co_return co_await services.provider->log_in(std::move(token), must_confirm);
  } catch (const Error& error) {
    if (error.is(sqlstate::kWrongPassword)) ++services.runtime.metrics()[catalog::kFailedLoginsMetric];
    throw;
  }
}

Task<std::shared_ptr<const catalog::User>> find_user(const Services& services, std::string name) {
  const auto known = catalog::find(services.catalog.state()->users, name);
  if (!known || known->is_locked) std::ignore = co_await services.catalog.sync();
  co_return catalog::find(services.catalog.state()->users, name);
}

Task<bool> PasswordChecker::accepts(Runtime& runtime, std::shared_ptr<const catalog::User> user,
                                    std::string password) {
  if (user && accepted_.contains(*user, password)) co_return true;
  const catalog::Verifier verifier = user ? user->verifier : decoy_for("");
  const auto check = [verifier, password] { return verifier.accepts(password); };
  if (!co_await offload(runtime, Priority::kScan, check) || !user) co_return false;
  accepted_.add(*user, password);
  co_return true;
}

ScramExchange::ScramExchange(std::string_view user, std::optional<catalog::Verifier> verifier,
                             std::string server_nonce)
    : verifier_(verifier ? std::move(*verifier) : decoy_for(user)), nonce_(std::move(server_nonce)) {}

// "n,,n=user,r=nonce". PostgreSQL takes the user from the startup message instead.
std::string ScramExchange::answer_first(std::string_view client_first) {
  require_scram(client_first.starts_with("n,,") || client_first.starts_with("y,,"));
  binding_header_ = client_first.substr(0, 3);
  const std::string bare(client_first.substr(3));
  const std::vector<std::string> attributes = absl::StrSplit(bare, ',');
  require_scram(attributes.size() >= 2 && attributes[0].starts_with("n=") && attributes[1].starts_with("r="));
  nonce_.insert(0, attributes[1].substr(2));
  const std::string answer =
      fmt::format("r={},s={},i={}", nonce_, absl::Base64Escape(verifier_.salt), verifier_.iterations);
  transcript_ = bare + "," + answer + ",";
  return answer;
}

// "c=binding,r=nonce,p=proof"
std::optional<std::string> ScramExchange::answer_final(std::string_view client_final) const {
  const size_t proof_at = client_final.rfind(",p=");
  require_scram(
      proof_at != std::string_view::npos &&
      client_final.starts_with(fmt::format("c={},r={},", absl::Base64Escape(binding_header_), nonce_)));
  std::string proof;
  require_scram(absl::Base64Unescape(std::string(client_final.substr(proof_at + 3)), &proof) &&
                proof.size() == SHA256_DIGEST_LENGTH);

  const std::string transcript = transcript_ + std::string(client_final.substr(0, proof_at));
  if (!proves(proof, hmac(verifier_.stored_key, transcript), verifier_)) return std::nullopt;
  return "v=" + absl::Base64Escape(hmac(verifier_.server_key, transcript));
}

std::string random_bytes(size_t count) {
  std::string bytes(count, '\0');
  invariant(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(count)) == 1,
            "the system gives random bytes");
  return bytes;
}

}  // namespace millrace::server
