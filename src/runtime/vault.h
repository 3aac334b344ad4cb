// Keeps the passwords of subscriptions and publications unreadable in the catalog, and so on disks and in
// backups.
#pragma once

#include <array>
#include <optional>
#include <string>

namespace millrace {

// AES-256-GCM, under a key that comes from the cluster's secret. Any thread may use it.
class Vault {
 public:
  // Takes tens of milliseconds, so that guessing the secret from a backup is slow.
  // What `old_secret` has encrypted can be read too. Until the upgrade is finalized it also encrypts, since
  // other nodes may have no other.
  explicit Vault(std::string_view cluster_secret, const std::optional<std::string>& old_secret = {});

  // `purpose` is not stored. Only the same one decrypts the result.
  std::string encrypt(std::string_view text, std::string_view purpose) const;
  // Nothing if the secret or the purpose was another, or the bytes have changed.
  std::optional<std::string> decrypt(std::string_view encrypted, std::string_view purpose) const;
  // The same text under the cluster's secret. Nothing unless the old secret has encrypted it.
  std::optional<std::string> renew(std::string_view encrypted, std::string_view purpose) const;

  using Key = std::array<unsigned char, 32>;

 private:
  Key key_;
  std::optional<Key> old_key_;
};

}  // namespace millrace
