#include "catalog/identity.h"

#include <spdlog/spdlog.h>

#include "catalog/copy.h"

namespace millrace::catalog {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr Duration kJoinPatience = 5s;
constexpr Duration kRetryPause = 200ms;

}  // namespace

std::optional<Identity> Identity::read(Disk& disk) {
  try {
    return recover_document(disk, kPath, kFormatVersion).transform(from_stored<Identity>);
  } catch (const Error& error) {
    if (!error.is(sqlstate::kDamaged)) throw;
    spdlog::error("{}; it will be written again", error.message());
    return std::nullopt;
  }
}

void Identity::write(Disk& disk) const {
  write_document(disk, kPath, kFormatVersion, to_stored(*this).view());
}

Task<> check_name(Runtime& runtime, std::vector<Address> join) {
  const Address& self = runtime.network().self();
  const std::optional<Identity> identity = Identity::read(runtime.disk());
  if (identity && identity->node == self) co_return;
  const State state = Copy::read(runtime.disk()).value_or(Copy::Stored{}).state;
  const uint64_t cluster = identity ? identity->cluster : state.cluster;
  if (identity && state.find_node(self)) {
    throw Error(sqlstate::kInvalidParameter,
                "the data directory is that of node {}, and {} is another node of its cluster. Start each "
                "with its own "
                "directory, or with an empty one",
                identity->node, self);
  }
  if (cluster == 0 || state.find_node(self)) co_return;

  Rpc rpc(runtime);  // It names no cluster, so copies cannot vouch for each other.
  bool is_named = false;
  const auto ask = [&](size_t i) -> Task<> {
    if (co_await rpc.cluster_of(join[i]) == Rpc::tag_of(cluster)) is_named = true;
  };
  for (const Instant deadline = runtime.now() + kJoinPatience; !join.empty() && runtime.now() < deadline;) {
    co_await for_each_index(runtime, join.size(), join.size(), ask);
    if (is_named) co_return;
    co_await sleep(runtime, kRetryPause);
  }
  throw Error(
      sqlstate::kInvalidParameter,
      "the data directory is that of {}, not of {}. Start it under its own name; or, to move it, name a "
      "running node of its cluster in --join. To try a copy beside the original, restore a backup",
      identity ? "node " + identity->node : "another node", self);
}

}  // namespace millrace::catalog
