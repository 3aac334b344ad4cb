// Simulated nodes, and a client that operates them.
#pragma once

#include <gtest/gtest.h>

#include <sstream>

#include "catalog/replication/client.h"
#include "column/builder.h"
#include "node/recover.h"
#include "node/storage.h"
#include "node/survey.h"
#include "sim_runtime/world.h"

namespace millrace::node {

class SimulatedCluster {
 public:
  // Starts the nodes, without forming a cluster of them.
  explicit SimulatedCluster(size_t nodes, uint64_t seed = 1, lsm::Tuning trees = lsm::Tuning::tiny())
      : world(seed), trees_(trees) {
    for (size_t node = 0; node < nodes; ++node) add_node();
  }

  static Address address(size_t node) { return fmt::format("n{}:1", node); }
  sim::Machine& machine(size_t node) { return world.machine(address(node)); }
  Storage& operator[](size_t node) { return *nodes_[node]; }
  size_t size() const { return nodes_.size(); }
  std::vector<Address> addresses() const {
    std::vector<Address> all(size());
    for (size_t node = 0; node < size(); ++node) all[node] = address(node);
    return all;
  }

  void add_node() {
    world.add_node(address(size()));
    nodes_.emplace_back();
    restart(size() - 1);
  }

  void restart(size_t node) {
    const Options options{.catalog = {.self = {.zone = std::to_string(node % 3)},
                                      .join = {address(0), address(1), address(2)},
                                      .replace_after = 30s,
                                      .slack_bytes = 16 << 10},
                          .log = {.log_bytes_max = 1 << 20, .segment_bytes = 64 << 10},
                          .trees = trees_};
    machine(node).start();
    nodes_[node] = &machine(node).emplace<Storage>(machine(node).runtime(), options);
  }

  Result<catalog::State> found() { return world.run(catalog::found_cluster(client, {addresses()})); }
  Result<> change(size_t via, catalog::Change change) {
    return world.run((*this)[via].catalog.change(std::move(change)));
  }
  Survey inspect() { return world.run(survey(client, addresses())); }

  // As `recover --accept-loss --give-up`. Empty if it succeeded, and otherwise what it said.
  std::string recover_without(std::initializer_list<size_t> nodes) {
    RecoverOptions options{addresses(), true};
    for (const size_t node : nodes) options.give_up.insert(address(node));
    std::ostringstream said;
    client.set_cluster(0);
    return world.run(recover(client, options, said)) == 0 ? "" : said.str();
  }

  // Until the cluster has been settled for a while, with nothing changing.
  bool settle(Duration limit = 120s) {
    const Duration deadline = world.elapsed() + limit;
    for (uint64_t settled_at = 0; world.elapsed() < deadline; world.run_for(3s)) {
      const Survey now = inspect();
      if (now.is_settled() && now.state.version == settled_at) return true;
      settled_at = now.is_settled() ? now.state.version : 0;
    }
    return false;
  }

  static catalog::CreateTable table(std::string name, uint32_t partitions) {
    return {{.name = std::move(name),
             .schema = {{"id", {TypeId::kBigint}}, {"ts", {TypeId::kTimestamp}}},
             .key = {0, 1},
             .hash_key = {0},
             .event_time = 1},
            partitions};
  }

  // Writes the records with ids from `first` on, which are the same every time.
  feed::Tally write(size_t via, const std::string& table, int64_t first, size_t count) {
    return write((*this)[via].feeds, catalog::find((*this)[via].catalog.state()->tables, table), first,
                 count);
  }
  feed::Tally write(feed::Client& feeds, const partition::TablePtr& def, int64_t first, size_t count) {
    BatchBuilder rows(types_of(def->schema));
    for (size_t row = 0; row < count; ++row) {
      rows[0].add<int64_t>(first + row);
      rows[1].add(micros(sim::World::kStart));
    }
    feed::Request request = feeds.begin(def, "");
    world.run(request.write(rows.view(), 20s));
    return request.tally();
  }

  sim::World world;
  sim::Machine& laptop = world.add_client();
  Rpc& client = laptop.emplace<Rpc>(laptop.runtime());

 private:
  lsm::Tuning trees_;
  std::vector<Storage*> nodes_;
};

}  // namespace millrace::node
