// Who a client is. Rights are checked where they are used.
#pragma once

#include "catalog/access/login.h"
#include "server/socket.h"

namespace millrace::server {

using sqlstate::kRefusedClient;

// Throws unless the node serves requests yet.
void require_ready(const Services& services);

// Whether this client has to log in. Throws if it may not even try: off loopback that takes TLS and users.
bool needs_login(const catalog::State& catalog, Channel channel);

// Whether the cluster takes tokens of an identity provider.
bool has_single_sign_on(const Services& services);
// The login that such a token gives. See oidc::Provider::log_in().
Task<catalog::Login> sign_on(const Services& services, std::string token, bool must_confirm = true);

// Null if there is none, even after catching up with the catalog.
Task<std::shared_ptr<const catalog::User>> find_user(const Services& services, std::string name);

// Checks passwords that come in the clear, on a worker.
class PasswordChecker {
 public:
  Task<bool> accepts(Runtime& runtime, std::shared_ptr<const catalog::User> user, std::string password);

 private:
  catalog::AcceptedPasswords accepted_;
};

// The server's half of SCRAM-SHA-256 (RFC 5802 and 7677), without channel binding. Malformed messages throw.
class ScramExchange {
 public:
  // For a user who does not exist, pass none: the exchange looks the same, and then fails.
  ScramExchange(std::string_view user, std::optional<catalog::Verifier> verifier, std::string server_nonce);

  std::string answer_first(std::string_view client_first);
  // Nothing if the proof is wrong.
  std::optional<std::string> answer_final(std::string_view client_final) const;

 private:
  catalog::Verifier verifier_;
  std::string nonce_;
  std::string binding_header_;
  std::string transcript_;
};

// From the system's secure generator.
std::string random_bytes(size_t count);

}  // namespace millrace::server
