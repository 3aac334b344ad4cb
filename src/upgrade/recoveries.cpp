#include "upgrade/recoveries.h"

#include <boost/crc.hpp>

#include "catalog/model/change.h"
#include "catalog/replication/copy.h"
#include "catalog/replication/identity.h"

namespace millrace::upgrade {
namespace {

// A resumption skipped at least so many ids, and a mere precaution fewer.
constexpr uint32_t kIdsSkippedByLoss = uint32_t{1} << 20;
constexpr uint32_t kLastCopyVersion = 2;

// The file of layouts 3 to 5.
struct OldCopy {
  catalog::State state;
  Since<3> since_3;
  uint32_t leftovers = 0;  // How many tables the node kept by definitions that the catalog had lost.
};

// One for each loss of the catalog's own group. A loss of other groups alone left only a mark on its nodes.
catalog::Incarnations incarnations_of(const catalog::State& state) {
  catalog::Incarnations incarnations;
  for (const catalog::Loss& loss : state.losses) {
    if (loss.term != 0 && loss.end_id - loss.first_id >= kIdsSkippedByLoss)
      incarnations.push_back({.id = loss.term, .from_version = loss.last_version});
  }
  boost::crc_32_type marked;
  bool is_any_marked = false;
  for (const catalog::NodeDef& node : state.nodes) {
    if (node.lineage != catalog::GiveUpNodes::kMark) continue;
    marked.process_bytes(node.address.data(), node.address.size());
    is_any_marked = true;
  }
  if (is_any_marked)
    incarnations.push_back({.id = marked.checksum(), .from_version = state.version, .is_inferred = true});
  return incarnations;
}

}  // namespace

void convert_recoveries(Disk& disk, const Address& self) {
  const std::optional<catalog::State> state = catalog::Copy::read(disk);
  if (!state || state->layout != 0) return;
  catalog::Identity identity =
      catalog::Identity::read(disk).value_or(catalog::Identity{.cluster = state->cluster, .node = self});
  if (!identity.incarnations.empty() || identity.stop) return;

  identity.incarnations = incarnations_of(*state);
  if (!identity.incarnations.empty()) identity.active_plan = {state->cluster, identity.incarnations};
  const Bytes file = *read_document(disk, catalog::Copy::kPath, kLastCopyVersion);
  if (stored_reader(file).layout() < kUnmarkedLayout && from_stored<OldCopy>(file).leftovers > 0)
    identity.stop = {"it holds tables by definitions that its cluster has lost"};
  if (identity.active_plan || identity.stop) identity.write(disk);
}

}  // namespace millrace::upgrade
