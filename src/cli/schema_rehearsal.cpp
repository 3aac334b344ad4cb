#include "cli/schema_rehearsal.h"

#include "audit/listing.h"
#include "backup/node/status.h"
#include "catalog/access/login.h"
#include "catalog/replication/client.h"
#include "kafka/system_view.h"
#include "node/node.h"
#include "publication/system_view.h"
#include "query/dump/differences.h"
#include "server/pg/catalog_tables.h"
#include "sim_runtime/world.h"

namespace millrace::cli {
namespace {

// Three nodes stand for a cluster of any size. Nothing is committed, so they take none of this.
constexpr size_t kMemoryBytes = size_t{1} << 40;
constexpr Duration kSimulatedTimeMax = 24h;

// The same users, with no right but that of an administrator.
catalog::AddUsers users_of(const catalog::State& state) {
  catalog::AddUsers add;
  for (const auto& [name, user] : state.users) {
    add.users.push_back({.name = name, .verifier = user->verifier, .incarnation = user->incarnation});
    if (state.allows(name, Right::kAdmin))
      add.users.back().rights[kEveryRelation] = catalog::bit(Right::kAdmin);
  }
  return add;
}

// Views may name these, but nothing reads them.
void add_system_tables(node::Node& node, const server::Services& services) {
  node.queries.add_table({"millrace", "backups", backup::StatusBoard::columns()});
  node.queries.add_table({"millrace", "audit_log", audit::columns()});
  node.queries.add_table(kafka::subscriptions_view(node.rpc, node.catalog));
  node.queries.add_table(publication::publications_view(node.rpc));
  server::pg::add_catalog_tables(services);
}

Task<std::shared_ptr<const catalog::State>> build(node::Node& node, std::vector<std::string> statements,
                                                  catalog::AddUsers users) {
  const auto runner = std::ranges::find_if(
      users.users, [](const catalog::User& user) { return user.has(Right::kAdmin, kEveryRelation); });
  const catalog::Login login =
      runner == users.users.end() ? catalog::Login() : catalog::Login::of_session(*runner);
  or_throw(co_await node.catalog.change(std::move(users)));
  query::Session session(node.queries, login);
  co_await session.execute(query::Statement::parse("BEGIN").at(0));
  for (const std::string& text : statements) {
    try {
      co_await session.execute(query::Statement::parse(text).at(0));
    } catch (const Error& error) {
      throw Error(error.code(), "{} ({})", error.message(), text.substr(0, text.find('\n')));
    }
  }
  co_return co_await session.catalog();
}

}  // namespace

void rehearse(query::Script& script, const catalog::State& original) {
  sim::World world;
  const std::vector<Address> addresses{"a:1", "b:1", "c:1"};
  std::vector<node::Node*> nodes;
  for (const Address& address : addresses) {
    sim::Machine& machine = world.add_node(address, {.memory_bytes = kMemoryBytes});
    nodes.push_back(
        &machine.emplace<node::Node>(machine.runtime(), node::Options{.catalog = {.join = addresses}}));
  }
  node::Node& node = *nodes.front();
  sim::Machine& machine = world.machine(addresses.front());
  add_system_tables(node, machine.emplace<server::Services>(machine.runtime(), node.catalog, node.feeds,
                                                            node.windows, node.queries));
  sim::Machine& client = world.add_client();
  or_throw(world.run(catalog::found_cluster(client.emplace<Rpc>(client.runtime()), {addresses})));
  world.run_until([&] { return std::ranges::all_of(nodes, &node::Node::ready); });
  try {
    const auto rebuilt = world.run(build(node, script.statements, users_of(original)), kSimulatedTimeMax);
    for (std::string& difference : query::differences(original, *rebuilt, script.left_out))
      script.doubt(std::move(difference));
  } catch (const Error& error) {
    script.doubt(fmt::format("The script fails: {}.", error.message()));
  }
}

}  // namespace millrace::cli
