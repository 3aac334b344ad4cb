// A node's dealings with the OpenID Connect provider that the catalog names.
#pragma once

#include <unordered_map>

#include "base/rpc.h"
#include "catalog/access/login.h"
#include "runtime/blocking_calls.h"
#include "server/oidc/jwt.h"
#include "server/oidc/protocol.h"

namespace millrace::server::oidc {

// It fetches the provider's keys beforehand and keeps them while the provider is down. So only a token with
// an unknown key waits for the provider, and requests to it have threads of their own.
class Provider {
 public:
  Provider(Rpc& rpc, catalog::Service& catalog);

  catalog::OidcSettings settings() const { return catalog::OidcSettings::of(catalog_.state()->settings); }

  // Throws unless the token is good, and names a user who may log in by one. Unless `must_confirm`, that goes
  // by this node's copy of the catalog.
  Task<catalog::Login> log_in(std::string token, bool must_confirm);
  // Whom it claims to be for, or nobody.
  std::string claimed_user(const std::string& token) const;

  // Where a browser signs in. Throws if that is not known.
  Task<std::string> authorization_endpoint();
  // Sends a form to the provider's token endpoint, and returns the answer. Throws if that is a refusal.
  Task<Json> redeem(std::string form);

 private:
  // What has been learnt of one issuer.
  struct Knowledge {
    std::string issuer;
    std::string authorization_endpoint;
    std::string token_endpoint;
    PublishedKeys published;
    std::shared_ptr<const std::vector<Key>> keys;  // Null until there has been an answer.
  };

  static Knowledge fetch(const std::string& issuer, Timestamp now, const std::stop_token& stop);

  Task<> follow_catalog();
  void adopt_settings();
  Task<> fetch_forever();
  Task<> borrow_keys();
  // Waits a few seconds for a fetch that begins after this call, or until what is wanted has come otherwise.
  Task<> fetch_again(std::function<bool()> is_found);
  // Whether it has not asked the provider for so long that a withdrawn key would outlast its minute.
  bool is_overdue() const;
  Error unreachable() const;
  Task<Identity> identify(std::string token, catalog::SystemSettings settings);

  Rpc& rpc_;
  Runtime& runtime_;
  catalog::Service& catalog_;
  catalog::SystemSettings adopted_;
  Knowledge known_;
  std::string failure_;  // Of the last fetch.
  Instant asked_at_;     // When the last fetch that has ended began, or else when the issuer was set.
  // Tokens that the present keys and settings have accepted, by their hashes.
  std::unordered_map<std::string, Identity> accepted_;
  uint64_t fetches_begun_ = 0;
  uint64_t fetches_ended_ = 0;
  uint64_t fetches_wanted_ = 0;
  size_t redeeming_ = 0;
  Signal wanted_;
  Signal fetched_;
  BlockingCalls fetch_calls_;
  BlockingCalls redeem_calls_;  // Strangers can keep these busy.
  std::shared_ptr<void> handler_;
  TaskScope fetching_;
  TaskScope following_;
};

}  // namespace millrace::server::oidc
