#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ssl/context.hpp>
#include <filesystem>

#include "backup/node/status.h"
#include "backup/store/system_stores.h"
#include "base/bugs.h"
#include "base/finalized.h"
#include "catalog/replication/rejoin.h"
#include "cli/allocator.h"
#include "cli/certificate.h"
#include "cli/client.h"
#include "cli/command.h"
#include "cli/node_memory.h"
#include "cli/secret.h"
#include "kafka/connectors.h"
#include "kafka/service.h"
#include "node/auditing.h"
#include "node/consent.h"
#include "node/gauges.h"
#include "node/node.h"
#include "publication/service.h"
#include "runtime/endpoint.h"
#include "runtime/stack.h"
#include "runtime/witness.h"
#include "server/access.h"
#include "server/server.h"
#include "upgrade/old_cluster.h"

namespace millrace::cli {
namespace {

constexpr Duration kStopTimeMax = 5s;  // The disk may hang.

struct Options {
  std::string data;
  std::string witness = kWitnessDirectory;
  Address listen = "127.0.0.1:7400";
  Address sql = "127.0.0.1:7432";
  Address http = "127.0.0.1:7480";
  Address advertise;
  std::vector<Address> join;
  bool rejoin = false;
  std::string zone;
  size_t threads = 0;
  size_t memory_bytes = 0;
  int64_t replace_after_seconds = 300;
  int64_t scrub_every_seconds = lsm::Tuning().scrub_every / 1s;
  std::string secret_file;
  std::string old_secret_file;
  std::string certificate_file;
  std::string key_file;
  std::string config_file;
};

// The command line wins over the file.
void read_config(CLI::App& app, const std::string& path) {
  for (const CLI::ConfigItem& item : CLI::ConfigTOML().from_file(path)) {
    CLI::Option* option = app.get_option_no_throw("--" + item.fullname());
    if (!option)
      throw Error(sqlstate::kInvalidParameter, "{}: there is no option \"{}\"", path, item.fullname());
    if (option->count() > 0) continue;
    option->add_result(item.inputs)->run_callback();
  }
}

void check(const Options& options) {
  const auto refuse = [](const std::string& why) { throw Error(sqlstate::kInvalidParameter, "{}", why); };
  if (options.data.empty()) refuse("--data is required");
  if (options.witness != kWitnessDirectory) Witness::check_directory(options.witness);
  const auto way = std::filesystem::relative(options.witness, std::filesystem::absolute(options.data));
  if (*way.begin() != "..")
    refuse("--witness must be outside --data, or a copy of the data would vouch for itself");
  check_memory(options.memory_bytes);
  if (options.certificate_file.empty() != options.key_file.empty())
    refuse("--tls-cert and --tls-key go together");
  if (!options.old_secret_file.empty() && options.secret_file.empty())
    refuse("--old-secret-file needs --secret-file");
  for (const Address& address : {options.listen, options.sql, options.http}) {
    if (options.secret_file.empty() && !resolve_address(address).address().is_loopback()) {
      refuse(address + " can be reached from other machines, so the node needs --secret-file");
    }
  }
  if (options.advertise.empty() && resolve_address(options.listen).address().is_unspecified()) {
    refuse("other nodes cannot dial " + options.listen + ", so name this one with --advertise");
  }
}

// Where others reach a port that may be open on all of the machine's addresses.
Address reachable(const Address& port, const Address& self) {
  if (!resolve_address(port).address().is_unspecified()) return port;
  return self.substr(0, self.rfind(':')) + port.substr(port.rfind(':'));
}

TlsContext tls_for_users(const Options& options, const std::optional<Authority>& authority,
                         const catalog::NodeDef& self) {
  if (!options.key_file.empty()) return server_context(options.certificate_file, options.key_file);
  if (!authority) return nullptr;
  std::vector<std::string> hosts = {boost::asio::ip::host_name()};
  for (const Address& address : {self.address, self.sql, self.http})
    hosts.push_back(parse_address(address)->host);
  return authority->server_context(hosts);
}

// Each worker has scratch memory of its own, so a small node has few.
size_t threads_for(const Options& options) {
  if (options.threads > 0) return options.threads;
  const size_t memory_bytes = options.memory_bytes > 0 ? options.memory_bytes : usable_memory_bytes() / 2;
  return std::clamp<size_t>(memory_bytes / kMemoryBytesMin, 1, usable_cores());
}

[[noreturn]] void run_node(const Options& options) {
  check(options);
  set_survives_bugs(true);
  std::optional<Authority> authority;
  std::optional<Authority> old_authority;
  std::optional<Vault> vault;
  node::InspectSecret::Reply secret_held;
  TlsContext links;
  if (!options.secret_file.empty()) {
    const std::string secret = read_cluster_secret(options.secret_file);
    std::optional<std::string> old_secret;
    if (!options.old_secret_file.empty()) old_secret = read_cluster_secret(options.old_secret_file);
    const std::string salt = server::random_bytes(32);  // Until the catalog gives the real one.
    authority.emplace(secret, salt);
    if (old_secret) old_authority.emplace(*old_secret, salt);
    vault.emplace(secret, old_secret);
    secret_held = {kind_of_secret(secret), authority->fingerprint(), old_secret.has_value()};
    links = old_authority ? authority->node_context(*old_authority) : authority->node_context();
  }
  SystemRuntime runtime({.data_directory = options.data,
                         .network = {.listen = options.listen,
                                     .advertise = options.advertise,
                                     .tls = links,
                                     .old_tls = old_authority ? old_authority->node_context() : nullptr},
                         .threads = threads_for(options),
                         .memory_bytes = options.memory_bytes,
                         .after_work = tend_worker,
                         .witness_directory = options.witness});

  runtime.run(upgrade::check_node_may_start(runtime, options.join));
  if (options.rejoin) runtime.run(catalog::set_aside_to_rejoin(runtime, options.join));
  runtime.run(catalog::check_name(runtime, options.join));

  const Address& name = runtime.network().self();
  const catalog::NodeDef self{.address = name,
                              .zone = options.zone,
                              .sql = reachable(options.sql, name),
                              .http = reachable(options.http, name)};
  node::Options settings{.catalog = {self, options.join, authority.has_value(),
                                     std::chrono::seconds(options.replace_after_seconds)}};
  settings.scrub_every(std::chrono::seconds(options.scrub_every_seconds));
  backup::SystemStores stores(runtime);
  node::Node node(runtime, settings, std::bind_front(&backup::SystemStores::open, &stores));
  node::ConsentKeeper consent_keeper(node);
  node::SecretKeeper secret_keeper(node, secret_held,
                                   [&](const catalog::State& state) { return renewal_of(state, *vault); });
  backup::StatusBoard backups(node.rpc);
  node.queries.add_table(
      {"millrace", "backups", backup::StatusBoard::columns(),
       [&](const query::Viewer& viewer) { return backups.list(viewer.catalog, viewer.user); }});
  BlockingCalls audit_disk(runtime, "audit", 1);
  node::Auditing auditing(
      node,
      [&](std::function<void()> job) {
        return audit_disk.run([job = std::move(job)](const std::stop_token&) { job(); });
      },
      std::chrono::seconds(options.scrub_every_seconds));
  backups.set_listener(std::bind_front(&node::Auditing::note_backup, &auditing));

  kafka::Service subscriptions(node.catalog, node.groups, node.feeds, node.queries, vault);
  // A call that was cancelled may go on beside its successor.
  BlockingCalls deliveries(runtime, "publication", 2 * catalog::PublicationDef::kCountMax);
  // Not the stores of backups, whose credentials come with each command. A lake repeats a write by itself.
  backup::SystemStores lakes(runtime, {.patience = 5s,
                                       .calls_per_location = 8,
                                       .locations = catalog::PublicationDef::kCountMax + 1,
                                       .directory_call_time_max = 1min});
  lakes.use_credentials_command(backup::process_environment);
  const auto open_lake = [&](const std::string& location) {
    return lakes.open(backup::parse_location(location, backup::process_environment));
  };
  publication::Service publications({node.catalog, node.partitions, node.router, node.windows,
                                     kafka::connectors(deliveries, subscriptions.handles()), vault,
                                     runtime.memory().limit_bytes() / 128, open_lake},
                                    node.groups, node.queries);
  const TlsContext tls = tls_for_users(options, authority, self);
  const server::Server server(
      runtime.io(),
      {runtime, node.catalog, node.feeds, node.windows, node.queries, [&] { return node.ready(); },
       [&] { return node.replicas_unable_to_vote(); },
       [&](partition::TableId table) { return node.partitions.slowdowns(table); },
       [&] { node.catalog.check_running(); },
       [&](const partition::TableDef& table) { return node::figures_of(node, table); }, &auditing.log},
      {options.sql, options.http, tls});

  spdlog::info("node {} is up, with SQL on {} and HTTP on {}", name, self.sql, self.http);
  if (!node.ready())
    spdlog::info("it is empty, and waits for `millrace init` or for a cluster at its --join addresses");
  const std::jthread purging = keep_within_memory(runtime);
  TaskScope tasks;
  tasks.spawn(keep_pages_ready(runtime));
  tasks.spawn(report_resident(runtime, std::bind_front(&lsm::Scheduler::note_resident, &node.scheduler)));
  tasks.spawn(node::keep_gauges(node));
  const auto issue_certificates = [&] -> Task<> {
    while (node.catalog.state()->cluster == 0) co_await node.catalog.changes().wait();
    const std::string salt = node.catalog.state()->authority_salt;
    authority = authority->with_salt(salt);
    // Clients can go on trusting the old authority for as long as there is a way back.
    if (old_authority && !has_layout_8()) {
      old_authority = old_authority->with_salt(salt);
      *links = std::move(*authority->node_context(*old_authority));
      if (options.key_file.empty()) *tls = std::move(*tls_for_users(options, old_authority, self));
      while (!has_layout_8()) co_await node.catalog.changes().wait();
    }
    *links = std::move(*authority->node_context());
    if (options.key_file.empty()) *tls = std::move(*tls_for_users(options, authority, self));
  };
  if (authority) tasks.spawn(issue_certificates());
  if (!options.key_file.empty())
    tasks.spawn(keep_certificate_current(runtime, tls, options.certificate_file, options.key_file));
  bool machine_stops = false;
  bool is_stopping = false;
  Timer stop_deadline;
  const auto stop = [&] -> Task<> {
    auditing.log.write_counts();
    co_await node.feeds.leave();
    stop_deadline = runtime.after(kStopTimeMax, [&] { runtime.stop(); });
    // A handover can fail, so only a witness that is about to be lost anyway is handed over.
    if (machine_stops) co_await node.groups.prepare_to_stop(machine_stops);
    if (!machine_stops) co_await auditing.log.saved();
    runtime.stop();
  };
  runtime.on_signal(SIGUSR1, [&] { machine_stops = true; });
  runtime.on_interrupt([&] {
    if (!std::exchange(is_stopping, true)) tasks.spawn(stop());
  });
  runtime.run();

  // All that was acknowledged is on disk, so stopping is the same as a crash, and as well tested.
  spdlog::info("stopping");
  _exit(EXIT_SUCCESS);
}

const Command kCommand("node", "Run one node of a cluster", [](CLI::App& app) -> Command::Action {
  const auto options = std::make_shared<Options>();
  const auto add_address = [&](const char* name, auto& value, const char* help) {
    return app.add_option(name, value, help)->check(address_validator());
  };
  app.add_option("--data", options->data, "The node's own directory, which is created if need be")
      ->type_name("DIR");
  app.add_option("--witness", options->witness,
                 "A tmpfs that outlasts the process, by which it tells a restart from a restored disk")
      ->type_name("DIR")
      ->capture_default_str();
  add_address("--listen", options->listen, "For other nodes, and for the millrace commands")
      ->capture_default_str();
  add_address("--sql", options->sql, "For PostgreSQL clients")->capture_default_str();
  add_address("--http", options->http, "For HTTP clients and the console")->capture_default_str();
  add_address("--join", options->join, "The --listen addresses of some nodes of the cluster, with commas")
      ->delimiter(',');
  app.add_flag("--rejoin", options->rejoin,
               "If this node has stopped or been given up, set its data aside and join the cluster empty");
  add_address("--advertise", options->advertise, "The node's name, by which others reach its --listen port");
  app.add_option("--zone", options->zone, "A partition's replicas are put in different zones");
  app.add_option("--threads", options->threads,
                 "Workers beside the event loop; by default one a core, memory allowing")
      ->check(CLI::Range(1, 1024));
  app.add_option("--memory", options->memory_bytes, "Such as 8GiB; by default half of the machine's")
      ->transform(CLI::AsSizeValue(false).description("SIZE"));
  app.add_option("--replace-after", options->replace_after_seconds,
                 "Seconds of silence after which a node's replicas are made anew on others")
      ->check(CLI::Range(1, 1'000'000'000))
      ->capture_default_str();
  app.add_option("--scrub-every", options->scrub_every_seconds,
                 "Seconds in which every stored file is read back and checked for damage")
      ->check(CLI::Range(1, 366 * 24 * 3600))
      ->capture_default_str();
  app.add_option("--secret-file", options->secret_file,
                 "From `millrace secret`, and shared by all nodes; needed for any address off loopback");
  app.add_option(
      "--old-secret-file", options->old_secret_file,
      "The secret that --secret-file replaces. After `upgrade --finalize` it only decrypts passwords");
  app.add_option("--tls-cert", options->certificate_file,
                 "Your own PEM certificate chain for --sql and --http");
  app.add_option("--tls-key", options->key_file, "Its private key");
  app.add_option("--config", options->config_file, "A TOML file of these options, such as: zone = \"east\"");
  app.footer(
      "Nodes never form a cluster by themselves: start three or more, then run `millrace init` once.\n"
      "Restart a node with the same command line, even if its disk is empty.");
  return [options, &app]() -> int {
    if (!options->config_file.empty()) read_config(app, options->config_file);
    return run_with_known_stacks([&]() -> int { run_node(*options); });
  };
});

}  // namespace
}  // namespace millrace::cli
