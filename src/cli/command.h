// How a command joins the program. Each NAME_command.cpp ends with
//
//   const Command kCommand("watch", "Follow a view's results", [](CLI::App& app) -> Command::Action {
//     const auto options = std::make_shared<Options>();
//     app.add_option("view", options->view, "The view to follow")->required();
//     options->client.add_to(app);
//     return [options] { return watch(*options); };
//   });
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <map>

namespace millrace::cli {

struct Command {
  // Returns the exit status. An exception is printed as the reason for failing.
  using Action = std::function<int()>;
  using Define = std::function<Action(CLI::App&)>;

  Command(const std::string& name, std::string summary, Define define)
      : summary(std::move(summary)), define(std::move(define)) {
    all()[name] = this;
  }

  static std::map<std::string, const Command*>& all() {
    static std::map<std::string, const Command*> commands;
    return commands;
  }

  std::string summary;
  Define define;
};

}  // namespace millrace::cli
