// Which secrets a cluster may have, and its change from one to another.
//
// Whoever records a handshake, or has a backup, can test guesses at the secret. So once the upgrade from
// 0.5.1 is finalized, it must be one that nobody has chosen.
#pragma once

#include "node/storage.h"

namespace millrace::node {

// The numbers are sent.
enum class SecretKind : uint8_t {
  kNone,
  kChosen,       // Any other text.
  kHexadecimal,  // 64 digits, as from `openssl rand -hex 32`.
  kGenerated,    // By `millrace secret`.
};

// Asks a node about its secret. Since layout 8.
struct InspectSecret {
  struct Reply {
    SecretKind kind = SecretKind::kNone;
    std::string fingerprint;  // Empty for a chosen one, since it would confirm a guess.
    bool has_old_secret = false;
  };

  static constexpr std::string_view kName = "node.inspect_secret";

  Permission permission() const { return {Right::kAdmin}; }
};

// What finalizing would change for clients, if the nodes are changing their secret. All must have been
// upgraded.
Task<std::optional<std::string>> consequence_of_new_secret(Rpc& rpc, catalog::State state);

// Refuses to finalize the upgrade while a secret stands in the way. Afterwards it stops a node whose secret
// will not do, and has the passwords that the old secret has encrypted stored under the new one.
class SecretKeeper {
 public:
  // Encrypts anew the passwords that the old secret has encrypted.
  using Renew = std::function<catalog::RenewPasswords(const catalog::State&)>;

  // Throws if the catalog on the disk rules out this node's secret.
  SecretKeeper(Storage& node, InspectSecret::Reply secret, Renew renew);

 private:
  void check_own() const;
  Task<> follow_catalog();

  Storage& node_;
  InspectSecret::Reply secret_;
  Renew renew_;
  std::shared_ptr<void> serving_;
  TaskScope tasks_;
};

}  // namespace millrace::node
