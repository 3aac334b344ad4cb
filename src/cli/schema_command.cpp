// millrace schema

#include "base/layout.h"
#include "catalog/replication/client.h"
#include "cli/client.h"
#include "cli/command.h"
#include "cli/schema_rehearsal.h"

namespace millrace::cli {
namespace {

int print_schema(const ClientOptions& options) {
  Client client(options);
  const catalog::State state =
      or_throw(client.runtime.run(catalog::fetch_state(client.rpc, client.seeds, 10s, {.whole = true})));
  if (!state.has_schemas()) {
    throw Error(sqlstate::kUnsupported,
                "this command is not available until `millrace upgrade --finalize` has been run");
  }
  check_layout(state.layout);
  query::Script script = query::script_for(state);
  rehearse(script, state);
  fmt::print("{}", script.sql);
  for (const std::string& doubt : script.doubts) fmt::print(stderr, "millrace: {}\n", doubt);
  return std::fflush(stdout) == 0 && script.doubts.empty() ? EXIT_SUCCESS : EXIT_FAILURE;
}

const Command kCommand("schema", "Print the SQL that rebuilds the schemas, tables, views and grants",
                       [](CLI::App& app) -> Command::Action {
                         const auto options = std::make_shared<ClientOptions>();
                         options->add_to(app);
                         app.footer(
                             "The SQL is for an empty cluster with the same users. It has no rows, "
                             "subscriptions or publications.\n"
                             "It tries the SQL in memory, and exits with 1 if that gives other definitions "
                             "or rights.\n\nExample:\n  millrace "
                             "schema > schema.sql");
                         return [options] { return print_schema(*options); };
                       });

}  // namespace
}  // namespace millrace::cli
