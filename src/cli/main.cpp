#include <fmt/core.h>
#include <spdlog/cfg/helpers.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>

#include "base/layout.h"
#include "cli/allocator.h"
#include "cli/command.h"
#include "cli/crash.h"
#include "cli/tell.h"

namespace {

void set_up_process() {
  millrace::cli::tune_allocator();
  millrace::cli::print_stack_at_crash();
  std::signal(SIGPIPE, SIG_IGN);
  prctl(PR_SET_NAME, "millrace");  // The nodes of a local cluster are started as /proc/self/exe.

  // The number of connections that a node takes follows this limit.
  if (rlimit files{}; getrlimit(RLIMIT_NOFILE, &files) == 0) {
    files.rlim_cur = files.rlim_max;
    setrlimit(RLIMIT_NOFILE, &files);
  }

  spdlog::set_default_logger(spdlog::stderr_color_mt("millrace"));
  spdlog::stderr_color_mt("finals");  // See window/definition/milestone.h.
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %^%l%$ %v", spdlog::pattern_time_type::utc);
  if (const char* level = std::getenv("MILLRACE_LOG")) spdlog::cfg::helpers::load_levels(level);
}

}  // namespace

int main(int argc, char** argv) {
  using millrace::cli::Command;
  set_up_process();

  CLI::App app(
      "Millrace stores streams of records on a replicated cluster, and keeps windowed queries over them.\n"
      "Try `millrace demo`, or `millrace up` for an empty local cluster.",
      "millrace");
  app.set_version_flag("--version", fmt::format("millrace {}", millrace::release()));
  app.require_subcommand(0, 1);
  std::map<std::string, Command::Action> actions;
  for (const auto& [name, command] : Command::all()) {
    actions[name] = command->define(*app.add_subcommand(name, command->summary));
  }

  try {
    app.parse(argc, argv);
    if (!app.get_subcommands().empty()) return actions.at(app.get_subcommands().front()->get_name())();
    fmt::print(stderr, "{}", app.help());
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : 2;
  } catch (const std::exception& error) {
    if (const auto* ours = dynamic_cast<const millrace::Error*>(&error))
      spdlog::debug("the command failed with SQLSTATE {}", ours->code());
    millrace::cli::tell(stderr, "millrace: {}\n", error.what());
  }
  return EXIT_FAILURE;
}
