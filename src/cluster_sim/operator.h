// What an operator does from outside the cluster, by the calls that `millrace drain`, `status` and
// `recover` make.
#pragma once

#include "catalog/protocol.h"
#include "cluster_sim/deployment.h"

namespace millrace::simulation {

class Operator {
 public:
  Operator(sim::World& world, const Deployment& nodes);

  void found_cluster();
  Task<> wait(Duration time) { co_await sleep(rpc_.runtime(), time); }
  // False if it failed, though the change may still be made.
  Task<bool> administer(catalog::Administer request);
  // As `status --wait`. Empty if the cluster was healthy within `limit`. Otherwise, what was not.
  Task<std::string> await_health(Duration limit);
  // As `recover --accept-loss --give-up`. Empty if it succeeded. Otherwise, what it said.
  Task<std::string> accept_loss(std::set<Address> give_up);

 private:
  std::vector<Address> draw_seeds();

  sim::World& world_;
  const Deployment& nodes_;
  sim::Machine& laptop_ = world_.add_client();
  Rpc& rpc_ = laptop_.emplace<Rpc>(laptop_.runtime());
};

}  // namespace millrace::simulation
