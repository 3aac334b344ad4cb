// millrace backup, and millrace restore

#include <absl/strings/ascii.h>

#include "backup/backup.h"
#include "cli/client.h"
#include "cli/command.h"

namespace millrace::cli {
namespace {

struct Options {
  ClientOptions client;
  std::string directory;
  bool no_subscriptions = false;
};

// "s3://lake/x" is also a valid relative path, and would be taken for one without a word.
std::string refuse_url(const std::string& place) {
  const size_t colon = place.find(":/");
  const auto is_of_scheme = [](char c) { return absl::ascii_isalnum(c) || c == '+' || c == '-' || c == '.'; };
  if (colon == std::string::npos || colon == 0 || !std::ranges::all_of(place.substr(0, colon), is_of_scheme))
    return "";
  return fmt::format("{}:// is not supported; a backup is a local or mounted directory",
                     place.substr(0, colon));
}

// Runs `job`, with the backup's directory as its disk. `more` are its arguments after the report.
int run(const Options& options, auto job, auto... more) {
  SystemRuntime runtime({.data_directory = options.directory, .network = options.client.network()});
  Rpc rpc(runtime);
  const auto report = [](const std::string& line) { fmt::print("{}.\n", line); };
  runtime.run(job(rpc, options.client.cluster, report, more...));
  return EXIT_SUCCESS;
}

Command::Action define_backup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("directory", options->directory, "The backup's own directory")
      ->required()
      ->check(refuse_url);
  options->client.add_to(app);
  return [options] { return run(*options, backup::save); };
}

Command::Action define_restore(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("directory", options->directory, "The backup")
      ->required()
      ->check(refuse_url)
      ->check(CLI::ExistingDirectory);
  app.add_flag("--no-subscriptions", options->no_subscriptions, "Leave out the Kafka subscriptions");
  options->client.add_to(app);
  return [options] { return run(*options, backup::restore, !options->no_subscriptions); };
}

const Command kBackup("backup", "Copy a running cluster's tables, views and users to an empty directory",
                      define_backup);
const Command kRestore("restore", "Load a backup into a cluster of any size", define_restore);

}  // namespace
}  // namespace millrace::cli
