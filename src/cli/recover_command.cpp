// `millrace recover`: lets groups carry on that wait for replicas which are gone for good.
#include <iostream>

#include "cli/client.h"
#include "cli/command.h"
#include "node/recover.h"

namespace millrace::cli {
namespace {

struct Options {
  ClientOptions client;
  bool accept_loss = false;
  std::vector<Address> give_up;
};

Command::Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_flag("--accept-loss", options->accept_loss,
               "Go ahead. Without it, only says what waits and what may be lost");
  app.add_option("--give-up", options->give_up,
                 "Every node that does not answer, with commas. They never rejoin with their data")
      ->delimiter(',')
      ->check(address_validator());
  options->client.as_operator = true;
  options->client.add_to(app);
  return [options] {
    Client client(options->client);
    return client.runtime.run(node::recover(
        client.rpc, {client.seeds, options->accept_loss, {options->give_up.begin(), options->give_up.end()}},
        std::cout));
  };
}

const Command kCommand("recover", "Carry on without replicas that are gone for good", define);

}  // namespace
}  // namespace millrace::cli
