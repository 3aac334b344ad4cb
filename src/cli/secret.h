// The text of a cluster's secret.
#pragma once

#include <string>

#include "node/secret.h"
#include "runtime/vault.h"

namespace millrace::cli {

// It has 256 random bits, between a prefix and a checksum.
std::string generate_secret();

node::SecretKind kind_of_secret(std::string_view secret);

// Of any kind. Throws Error if the file cannot be read, or has a generated secret that was damaged.
std::string read_cluster_secret(const std::string& path);

// See node::SecretKeeper::Renew.
catalog::RenewPasswords renewal_of(const catalog::State& state, const Vault& vault);

}  // namespace millrace::cli
