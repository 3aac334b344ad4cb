// A stream table as a process outside the cluster reaches it.
#pragma once

#include "partition/routing/router.h"

namespace millrace::catalog {

struct State;

// Keeps the definition current, since replicas may move during a long load.
class RemoteTable {
 public:
  RemoteTable(Rpc& rpc, std::vector<Address> seeds) : rpc_(rpc), seeds_(std::move(seeds)) {}

  // Call it once, before the rest. Throws Error if no seed answers or there is no such table.
  Task<> open(std::string name);

  // The newest that was seen, even if the table has been dropped since.
  const partition::TablePtr& definition() const { return table_; }
  partition::Router& router() { return router_; }
  // Hears most replicas of a partition, so that no single one can hide a change or delay the answer.
  Task<> refresh_from_replicas();

 private:
  partition::TablePtr look_up() const;
  Task<> follow();
  // Nodes do not say whether the catalog confirmed what they told, so this gives false.
  Task<bool> refresh();
  void learn(const State& state);

  Rpc& rpc_;
  std::vector<Address> seeds_;
  partition::TablePtr table_;
  uint64_t version_ = 0;  // Of the newest catalog that was seen.
  size_t refreshes_ = 0;
  bool dropped_ = false;
  std::optional<Error> replaced_;  // Another cluster has the addresses.
  partition::Router router_{rpc_, [this](partition::TableId) { return look_up(); },
                            [this] { return refresh(); }};
  TaskScope tasks_;
};

}  // namespace millrace::catalog
