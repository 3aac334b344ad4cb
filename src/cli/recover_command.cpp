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
};

Command::Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_flag("--accept-loss", options->accept_loss,
               "Go ahead. Without it, only says what waits and what may be lost");
  options->client.as_operator = true;
  options->client.add_to(app);
  return [options] {
    Client client(options->client);
    return client.runtime.run(node::recover(client.rpc, client.seeds, options->accept_loss, std::cout));
  };
}

const Command kCommand("recover", "Carry on without replicas that are gone for good", define);

}  // namespace
}  // namespace millrace::cli
