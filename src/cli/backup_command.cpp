#include "backup/backup.h"
#include "cli/client.h"
#include "cli/command.h"

namespace millrace::cli {
namespace {

struct Options {
  ClientOptions client;
  std::string directory;
};

Command::Action define(CLI::App& app, decltype(backup::save)* job, const CLI::Validator& check_directory) {
  const auto options = std::make_shared<Options>();
  app.add_option("directory", options->directory, "The backup's own directory")
      ->required()
      ->check(check_directory);
  options->client.add_to(app);
  return [options, job] {
    SystemRuntime runtime({.data_directory = options->directory, .network = options->client.network()});
    Rpc rpc(runtime);
    runtime.run(
        job(rpc, options->client.cluster, [](const std::string& line) { fmt::print("{}.\n", line); }));
    return EXIT_SUCCESS;
  };
}

const Command kBackup("backup", "Copy a running cluster's tables, views and users to an empty directory",
                      [](CLI::App& app) { return define(app, backup::save, CLI::Validator()); });

const Command kRestore("restore", "Load a backup into a cluster of any size",
                       [](CLI::App& app) { return define(app, backup::restore, CLI::ExistingDirectory); });

}  // namespace
}  // namespace millrace::cli
