// The text of a cluster's secret.
#pragma once

#include <string>

namespace millrace::cli {

// It has 256 random bits, between a prefix and a checksum.
std::string generate_secret();

// Any other text will do too. Throws Error if the file cannot be read, or has a generated secret that was
// damaged.
std::string read_cluster_secret(const std::string& path);

}  // namespace millrace::cli
