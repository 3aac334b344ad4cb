// What the commands that talk to a cluster share.
#pragma once

#include <CLI/CLI.hpp>

#include "base/rpc.h"
#include "runtime/system_runtime.h"

namespace millrace::cli {

struct ClientOptions {
  std::vector<Address> cluster = {"127.0.0.1:7400"};
  std::string user;
  std::string password_file;
  std::string ca_file;
  std::string secret_file;
  bool as_operator = false;  // For the commands that must work while no login can be confirmed.

  void add_to(CLI::App& app);
  // For another SystemRuntime, on a thread of its own. Throws Error if a file cannot be read.
  NetworkOptions network() const;
};

// Use it as `client.runtime.run(task)`.
struct Client {
  explicit Client(const ClientOptions& options);

  std::vector<Address> seeds;
  SystemRuntime runtime;
  Rpc rpc{runtime};
};

// Accepts HOST:PORT.
CLI::Validator address_validator();

// A small file's contents, less the line break at the end. Throws Error.
std::string read_secret(const std::string& path);

}  // namespace millrace::cli
