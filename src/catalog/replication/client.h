// The catalog as a process outside the cluster sees it.
#pragma once

#include "base/rpc.h"
#include "catalog/protocol.h"

namespace millrace::sqlstate {
inline constexpr std::string_view kOtherCluster = "08004";
}  // namespace millrace::sqlstate

namespace millrace::catalog {

// Asks the `seeds` in turn, until one that belongs to a cluster answers or `timeout` has passed. The result
// is as current as that node can make it, and has only the nodes, tables and views.
//
// The first call binds `rpc` to the cluster that most seeds belong to, since ids mean nothing in another.
Task<Result<State>> fetch_state(Rpc& rpc, std::vector<Address> seeds, Duration timeout = 10s,
                                Describe request = {});

// Asks all at once, and gives the newest answer once most have answered, or the others have failed.
Task<std::optional<State>> fetch_state_from_most(Rpc& rpc, std::vector<Address> nodes);

// As fetch_state(), but a node that is cut off does not settle what a name stands for. Throws Error,
// also as check_bare_name() does.
Task<State> fetch_state_for_name(Rpc& rpc, std::vector<Address> seeds, std::string name);

// Fails with kOtherCluster if three or most of `nodes` belong to another cluster than `rpc`, and none to its
// own.
Task<Result<>> check_same_cluster(Rpc& rpc, std::vector<Address> nodes);

// Makes a change through the first of the `seeds` that belongs to a cluster. Throws Error.
Task<> administer(Rpc& rpc, std::vector<Address> seeds, Administer request);

struct Founding {
  std::vector<Address> nodes;
  std::optional<User> admin;
  std::string authority_salt;
  Duration timeout = 2min;
  // Called every few seconds with a node that has not answered yet.
  std::function<void(const Address&)> on_waiting = [](const Address&) {};
  // Called just before the first node is changed.
  std::function<void()> on_committing = [] {};
};

// Forms a new cluster, and returns once its catalog has a leader. Waits for the nodes to start, and changes
// nothing unless all of them are empty: it fails with kDuplicateObject if one is not.
Task<Result<State>> found_cluster(Rpc& rpc, Founding founding);

}  // namespace millrace::catalog
