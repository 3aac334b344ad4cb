#include <fmt/format.h>

#include <fstream>
#include <random>

#include "catalog/model/change.h"
#include "catalog/replication/client.h"
#include "cli/client.h"
#include "cli/command.h"
#include "cli/secret.h"
#include "runtime/descriptor.h"
#include "server/access.h"

namespace millrace::cli {
namespace {

struct Options {
  std::vector<Address> nodes;
  std::string secret_file;
  std::string admin_password_file;
  std::string ca_file = "millrace-ca.pem";
  int timeout_seconds = 300;
  bool if_empty = false;
};

std::string random_text() {
  std::random_device device;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", device(), device(), device(), device());
}

std::optional<std::string> admin_password(const Options& options) {
  if (options.admin_password_file.empty())
    return options.secret_file.empty() ? std::nullopt : std::optional(random_text());
  std::string password = read_secret(options.admin_password_file);
  if (password.empty()) throw Error(sqlstate::kInvalidParameter, "{} is empty", options.admin_password_file);
  return password;
}

void write_certificate(const Authority& authority, const std::string& path) {
  if (!(std::ofstream(path) << authority.certificate() << std::flush)) throw_io_error("write", path);
}

int init(const Options& options) {
  const std::optional<std::string> password = admin_password(options);
  // A cluster without a secret may be given one later.
  const std::string salt = server::random_bytes(32);
  std::optional<Authority> authority;
  const std::string secret = options.secret_file.empty() ? "" : read_cluster_secret(options.secret_file);
  if (!options.secret_file.empty()) authority.emplace(secret, salt);
  const auto refuse_chosen_secret = [&] {
    if (!authority || kind_of_secret(secret) != node::SecretKind::kChosen) return;
    throw Error(sqlstate::kInvalidParameter,
                "a new cluster needs a secret that cannot be guessed; make one with `millrace secret`");
  };
  // With --if-empty, it may only be fetching the certificate of a cluster that still has such a secret.
  if (!options.if_empty) refuse_chosen_secret();
  SystemRuntime runtime({.network = {.tls = authority ? authority->node_context() : nullptr,
                                     .credentials = {"admin", password.value_or("")}}});
  Rpc rpc(runtime);

  catalog::Founding founding{.nodes = options.nodes,
                             .authority_salt = salt,
                             .timeout = std::chrono::seconds(options.timeout_seconds)};
  if (password) founding.admin = {"admin", catalog::Verifier::of(*password, random_text())};
  founding.on_waiting = [](const Address& node) { fmt::print(stderr, "Waiting for node {}\n", node); };
  bool has_told = false;
  // From here on the cluster may come to exist even if this command fails, so these must be out.
  founding.on_committing = [&] {
    refuse_chosen_secret();
    if (authority) write_certificate(*authority, options.ca_file);
    has_told = password && options.admin_password_file.empty();
    if (has_told) fmt::print("Password of user admin: {}\n", *password);
    if (std::fflush(stdout) != 0) throw_io_error("write", "the password");
  };

  const Result<catalog::State> state = runtime.run(catalog::found_cluster(rpc, founding));
  if (!state && state.error().is(sqlstate::kDuplicateObject)) {
    if (has_told) fmt::print("Another `init` was first, so its password counts and not this one.\n");
    if (authority) {
      const catalog::State existing = or_throw(runtime.run(catalog::fetch_state(rpc, options.nodes)));
      write_certificate(authority->with_salt(existing.authority_salt), options.ca_file);
    }
    if (options.if_empty) return EXIT_SUCCESS;
  }
  fmt::print("Formed a cluster of {} nodes.\n", or_throw(state).nodes.size());
  if (!options.secret_file.empty())
    fmt::print("Clients should trust the certificate in {}.\n", options.ca_file);
  return EXIT_SUCCESS;
}

const Command kCommand(
    "init", "Form a new cluster from three or more empty nodes", [](CLI::App& app) -> Command::Action {
      const auto options = std::make_shared<Options>();
      app.add_option("nodes", options->nodes, "Their --listen addresses, with commas")
          ->required()
          ->delimiter(',')
          ->check(address_validator());
      app.add_option("--secret-file", options->secret_file, "The nodes' secret, if they have one")
          ->envname("MILLRACE_SECRET_FILE");
      app.add_option("--admin-password-file", options->admin_password_file,
                     "The password for the user admin; with a secret, one is otherwise made up and printed");
      app.add_option("--ca-file", options->ca_file,
                     "Where to write the certificate that clients should trust")
          ->capture_default_str();
      app.add_option("--timeout", options->timeout_seconds, "Seconds to wait for the nodes to start")
          ->capture_default_str();
      app.add_flag("--if-empty", options->if_empty,
                   "Succeed without a change if a node already belongs to a cluster");
      return [options] { return init(*options); };
    });

}  // namespace
}  // namespace millrace::cli
