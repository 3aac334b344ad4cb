#include "cluster_sim/operator.h"

#include <sstream>

#include "catalog/replication/client.h"
#include "node/recover.h"
#include "node/survey.h"

namespace millrace::simulation {
namespace {

std::string troubles_of(const node::Survey& survey) {
  std::string text = "\n  the cluster is not healthy";
  for (const node::GroupHealth& group : survey.groups) {
    if (!group.leader) text += fmt::format("\n  {} has no leader", group.name);
    if (group.moving) text += fmt::format("\n  {} is moving", group.name);
    for (const auto& [node, why] : group.absent)
      text += fmt::format("\n  {} on {}: {}", group.name, node, why);
  }
  for (const Address& node : survey.rejoining_nodes()) text += fmt::format("\n  {} is rejoining", node);
  return survey.has_moves_ahead() ? text + "\n  moves lie ahead" : text;
}

}  // namespace

Operator::Operator(sim::World& world, const Deployment& nodes) : world_(world), nodes_(nodes) {}

void Operator::found_cluster() {
  or_throw(world_.run(catalog::found_cluster(rpc_, {.nodes = nodes_.addresses()})));
}

// The first to answer may be any node, however little it knows.
std::vector<Address> Operator::draw_seeds() {
  std::vector<Address> seeds = nodes_.addresses();
  std::ranges::rotate(seeds, seeds.begin() + world_.random().below(seeds.size()));
  return seeds;
}

Task<bool> Operator::administer(catalog::Administer request) {
  try {
    co_await catalog::administer(rpc_, draw_seeds(), std::move(request));
    co_return true;
  } catch (const Error&) {
    co_return false;
  }
}

Task<std::string> Operator::await_health(Duration limit) {
  try {
    const node::Survey survey = co_await node::await_health(rpc_, draw_seeds(), limit);
    co_return survey.is_settled() ? "" : troubles_of(survey);
  } catch (const Error& error) {
    co_return "\n  " + error.message();
  }
}

Task<std::string> Operator::accept_loss(std::set<Address> give_up) {
  rpc_.set_cluster(0);  // As a new process.
  std::ostringstream said;
  try {
    co_return co_await node::recover(rpc_, {draw_seeds(), true, std::move(give_up)}, said) == 0 ? ""
                                                                                                : said.str();
  } catch (const Error& error) {
    co_return said.str() + error.message();
  }
}

}  // namespace millrace::simulation
