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
  explicit Vault(std::string_view cluster_secret);

  // `purpose` is not stored. Only the same one decrypts the result.
  std::string encrypt(std::string_view text, std::string_view purpose) const;
  // Nothing if the secret or the purpose was another, or the bytes have changed.
  std::optional<std::string> decrypt(std::string_view encrypted, std::string_view purpose) const;

 private:
  std::array<unsigned char, 32> key_;
};

}  // namespace millrace
