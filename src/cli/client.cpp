#include "cli/client.h"

#include <fstream>

#include "cli/secret.h"
#include "runtime/descriptor.h"
#include "runtime/endpoint.h"
#include "upgrade/old_cluster.h"

namespace millrace::cli {

void ClientOptions::add_to(CLI::App& app) {
  const auto add = [&](const char* name, auto& value, const char* variable, const char* help) {
    return app.add_option(name, value, help)->envname(variable)->group("Connection");
  };
  add("--cluster", cluster, "MILLRACE_CLUSTER", "The --listen addresses of some nodes, with commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(address_validator())
      ->capture_default_str();
  add("--user", user, "MILLRACE_USER", "Who to log in as, if the cluster has users");
  add("--password-file", password_file, "MILLRACE_PASSWORD_FILE",
      "The user's password; or set MILLRACE_PASSWORD");
  add("--ca-file", ca_file, "MILLRACE_CA_FILE", "Use TLS, trusting the certificate that `init` wrote");
  add("--secret-file", secret_file, "MILLRACE_SECRET_FILE", "Use the nodes' own secret in place of a login");
}

NetworkOptions ClientOptions::network() const {
  NetworkOptions options{.credentials = {.user = user, .is_operator = as_operator}};
  if (!password_file.empty()) {
    options.credentials.password = read_secret(password_file);
  } else if (const char* password = std::getenv("MILLRACE_PASSWORD")) {
    options.credentials.password = password;
  }
  if (!secret_file.empty()) {
    options.tls = Authority(read_cluster_secret(secret_file), "").node_context();
  } else if (!ca_file.empty()) {
    options.tls = client_context(ca_file);
  }
  return options;
}

Client::Client(const ClientOptions& options)
    : seeds(options.cluster), runtime({.network = options.network()}) {
  // With the secret, a command passes for a node.
  if (!options.secret_file.empty()) runtime.run(upgrade::check_command_may_run(rpc, seeds));
}

CLI::Validator address_validator() {
  const auto check = [](const std::string& text) {
    const Result<HostPort> parsed = parse_address(text);
    return parsed ? "" : parsed.error().message();
  };
  return {check, "HOST:PORT"};
}

std::string read_secret(const std::string& path) {
  constexpr size_t kBytesMax = 1024;
  std::ifstream file(path, std::ios::binary);
  std::string text(kBytesMax + 1, '\0');
  if (!file || file.read(text.data(), text.size()).bad()) throw_io_error("read", path);
  text.resize(file.gcount());
  if (text.size() > kBytesMax)
    throw Error(sqlstate::kInvalidParameter, "{} is over {} bytes", path, kBytesMax);
  while (text.ends_with('\n') || text.ends_with('\r')) text.pop_back();
  return text;
}

}  // namespace millrace::cli
