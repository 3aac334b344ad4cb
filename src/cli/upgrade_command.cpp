// `millrace upgrade`: shows how far a rolling upgrade has come, and ends it.
#include <fmt/ranges.h>
#include <unistd.h>

#include <iostream>

#include "catalog/replication/client.h"
#include "cli/client.h"
#include "cli/command.h"
#include "node/consent.h"
#include "node/survey.h"

namespace millrace::cli {
namespace {

constexpr Duration kPatience = 3s;

struct Options {
  ClientOptions client;
  bool finalize = false;
  bool consents = false;
};

void print_progress(const catalog::State& state) {
  std::map<std::pair<std::string, uint32_t>, std::vector<Address>> by_program;
  for (const catalog::NodeDef& node : state.nodes)
    by_program[{node.program.release, node.program.newest_layout}].push_back(node.address);
  for (const auto& [program, nodes] : by_program) {
    const auto& [release, layout] = program;
    fmt::print(
        "{}: {}\n",
        release.empty() ? "Not yet heard from" : fmt::format("Release {}, up to layout {}", release, layout),
        fmt::join(nodes, ", "));
  }
  fmt::print("The cluster writes layout {}.\n", state.layout);
  if (state.common_layout() > state.layout) {
    fmt::print("Every node reads layout {}. After `millrace upgrade --finalize` there is no way back.\n",
               state.common_layout());
  }
}

// Lists what finalizing changes. Throws unless the operator consents.
void ask_for_consent(const std::vector<std::string>& consequences, bool has_consented) {
  for (const std::string& consequence : consequences) fmt::print("{}\n", consequence);
  if (consequences.empty() || has_consented) return;
  if (::isatty(STDIN_FILENO) != 0) {
    fmt::print("Finalize? Type yes to consent: ");
    std::fflush(stdout);
    if (std::string answer; std::getline(std::cin, answer) && answer == "yes") return;
  }
  throw Error(sqlstate::kCancelled, "nothing was changed; to consent to the above, add --yes");
}

// The catalog knows what a node last ran. One that is down may come back with another program.
Task<> finalize(Client& client, const node::Survey& survey, bool has_consented) {
  uint32_t layout = 0;
  for (const catalog::NodeDef& node : survey.state.nodes) {
    if (!survey.nodes.contains(node.address)) {
      throw Error(sqlstate::kUnavailable,
                  "node {} is down; start it, or remove it with `millrace drain --remove`", node.address);
    }
    layout = std::max(layout, node.program.newest_layout);
  }
  if (survey.state.common_layout() > survey.state.layout) {
    ask_for_consent(co_await node::consequences_of_finalizing(client.rpc, survey.state), has_consented);
    // Any of them may be the one that takes the request.
    for (const Address& seed : client.seeds)
      std::ignore = co_await client.rpc.call(seed, node::GiveConsent{}, kPatience);
  }
  co_await catalog::administer(client.rpc, client.seeds, {catalog::FinalizeUpgrade{layout}});
  fmt::print("The cluster writes layout {}.\n", layout);
}

Task<> run(Client& client, const Options& options) {
  const node::Survey survey = co_await node::survey(client.rpc, client.seeds);
  if (options.finalize) co_return co_await finalize(client, survey, options.consents);
  print_progress(survey.state);
}

const Command kCommand("upgrade", "Show which release each node runs, or end a rolling upgrade",
                       [](CLI::App& app) -> Command::Action {
                         const auto options = std::make_shared<Options>();
                         app.add_flag("--finalize", options->finalize,
                                      "Write the new formats from now on. It cannot be undone");
                         app.add_flag("--yes", options->consents,
                                      "Consent to the changes of meaning that --finalize lists");
                         options->client.add_to(app);
                         app.footer(
                             "Restart one node at a time with the new program, and run `millrace status "
                             "--wait 600` after each.\n"
                             "Until --finalize, any node can go back to the old program in the same way.");
                         return [options] {
                           Client client(options->client);
                           client.runtime.run(run(client, *options));
                           return EXIT_SUCCESS;
                         };
                       });

}  // namespace
}  // namespace millrace::cli
