// millrace backup, and millrace restore

#include <absl/time/time.h>

#include <filesystem>

#include "backup/archive/manifest.h"
#include "backup/command/commands.h"
#include "backup/legacy/restore.h"
#include "backup/store/system_stores.h"
#include "cli/client.h"
#include "cli/command.h"

namespace millrace::cli {
namespace {

constexpr const char* kLocationHelp =
    "A directory, or s3://bucket/prefix with the credentials and endpoint in AWS_* variables";

struct Options {
  ClientOptions client;
  std::string location;
  bool list = false;
  size_t keep = 0;
  backup::RestoreOptions restore;
};

void report(const std::string& line) {
  fmt::print("{}.\n", line);
  std::fflush(stdout);
}

backup::Location location_of(const Options& options) {
  return backup::parse_location(options.location, backup::process_environment);
}

// A client that has opened a location.
struct StoreClient : Client {
  StoreClient(const ClientOptions& options, const backup::Location& location)
      : Client(options), store(stores.open(location)), place{location, *store} {
    stores.use_credentials_command(backup::process_environment);
  }

  backup::Session session{rpc, seeds, report};
  backup::SystemStores stores{runtime};
  std::unique_ptr<backup::ObjectStore> store;
  backup::Place place;
};

// Returns whether all could be read.
Task<bool> print_backups(backup::Archive archive) {
  constexpr std::string_view kColumns = "{:<28}{:<22}{:>16}{:>12}{:>12}  {}\n";
  const std::vector<std::string> names = co_await archive.names();
  if (names.empty()) throw Error(sqlstate::kInvalidParameter, "the location holds no finished backup");
  fmt::print(kColumns, "NAME", "BEGAN", "RECORDS", "SIZE", "NEW", "CLUSTER");
  bool all_are_read = true;
  for (const std::string& name : names) {
    try {
      const backup::Manifest manifest = co_await archive.read_manifest(name);
      const absl::Time began_at = absl::FromUnixMicros(micros(manifest.began_at));
      fmt::print(kColumns, name, absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", began_at, absl::UTCTimeZone()),
                 manifest.records, backup::size_as_text(manifest.bytes),
                 backup::size_as_text(manifest.new_bytes), fmt::format("{:016x}", manifest.cluster));
    } catch (const Error& error) {
      fmt::print(stderr, "{}: {}\n", name, error.message());
      all_are_read = false;
    }
  }
  co_return all_are_read;
}

int run_backup(const Options& options) {
  StoreClient client(options.client, location_of(options));
  SystemRuntime& runtime = client.runtime;
  if (options.list) return runtime.run(print_backups({runtime, *client.store})) ? EXIT_SUCCESS : EXIT_FAILURE;
  const backup::Taken taken = runtime.run(backup::save(client.session, client.place));
  if (options.keep > 0) runtime.run(backup::keep_newest(runtime, *client.store, taken, options.keep, report));
  return EXIT_SUCCESS;
}

int run_restore(const Options& options) {
  const backup::Location location = location_of(options);
  const auto* directory = std::get_if<backup::Directory>(&location);
  if (std::error_code ignored;
      directory && exists(std::filesystem::path(directory->path) / backup::legacy::kManifestPath, ignored)) {
    SystemRuntime runtime({.data_directory = directory->path, .network = options.client.network()});
    Rpc rpc(runtime);
    runtime.run(backup::legacy::restore({rpc, options.client.cluster, report}, options.restore));
  } else {
    StoreClient client(options.client, location);
    client.runtime.run(backup::restore(client.session, client.place, options.restore));
  }
  return EXIT_SUCCESS;
}

std::string check_name(const std::string& name) {
  if (!name.empty() && name.size() <= catalog::kSqlNameBytesMax) return "";
  return fmt::format("a name has 1 to {} bytes", catalog::kSqlNameBytesMax);
}

// Its length is checked once it is known which part is the schema.
std::string check_given(const std::string& name) { return name.empty() ? check_name(name) : ""; }

Command::Action define_backup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("location", options->location, kLocationHelp)->required();
  CLI::Option* list = app.add_flag("--list", options->list, "Only list the backups that are there");
  app.add_option("--keep", options->keep,
                 "Afterwards, remove this cluster's backups but for so many of the newest")
      ->check(CLI::Range(1, 1'000'000))
      ->excludes(list);
  options->client.add_to(app);
  return [options] { return run_backup(*options); };
}

Command::Action define_restore(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  backup::RestoreOptions& restore = options->restore;
  app.add_option("location", options->location, kLocationHelp)->required();
  app.add_option("--backup", restore.backup, "Its name in `backup --list`; by default the newest")
      ->check(check_name);
  CLI::Option* table =
      app.add_option("--table", restore.table, "Only this table, with its materialized views")
          ->check(check_given);
  app.add_option("--as", restore.new_name, "Give that table another name, and leave out its views")
      ->check(check_given)
      ->needs(table);
  app.add_flag_callback(
      "--no-subscriptions", [&restore] { restore.with_subscriptions = false; },
      "Leave out the Kafka subscriptions");
  app.add_flag("--accept-missing-erasures", restore.accepts_missing_erasures,
               "Go on even if some erasures cannot be learnt, so that erased keys may come back");
  app.add_option_function<std::string>(
         "--erasures-of-copies",
         [&restore](const std::string& choice) { restore.applies_erasures_of_copies = choice == "apply"; },
         "Whether keys that were erased only from a copy of a table are to be erased from the table too")
      ->check(CLI::IsMember({"apply", "ignore"}));
  app.add_option_function<std::string>(
         "--doubtful-rows",
         [&restore](const std::string& choice) {
           restore.doubtful_rows =
               choice == "erase" ? partition::DoubtfulRows::kErase : partition::DoubtfulRows::kKeep;
         },
         "What becomes of invalid rows and saved windows that may or may not be of a key that was erased "
         "later")
      ->check(CLI::IsMember({"erase", "keep"}));
  options->client.add_to(app);
  return [options] { return run_restore(*options); };
}

const Command kBackup("backup", "Copy what is new in a running cluster to a directory or to S3",
                      define_backup);
const Command kRestore("restore", "Load a backup into a cluster of any size", define_restore);

}  // namespace
}  // namespace millrace::cli
