#include "catalog/model/incarnation.h"

#include <algorithm>

namespace millrace::catalog {
namespace {

// A survivor that `old` had removed, unknown to the operator who recovered it. Each side may then have
// records that the other lacks, and nothing on their disks says which are the real ones.
std::optional<Address> disputed_survivor(const Side& old, const Side& successor) {
  const auto later = std::span(successor.incarnations).subspan(old.incarnations.size());
  if (old.catalog_version <= later.front().from_version ||
      std::ranges::any_of(later, &Incarnation::is_chosen))
    return std::nullopt;
  for (const Address& survivor : later.front().survivors) {
    if (!old.nodes.contains(survivor)) return survivor;
  }
  return std::nullopt;
}

}  // namespace

Rpc::ClusterTag tag_of(uint64_t cluster, std::span<const Incarnation> incarnations) {
  // A cluster's id is odd, so this is never zero.
  return Rpc::tag_of(incarnations.empty() ? cluster : cluster ^ (incarnations.back().id << 1));
}

std::vector<Rpc::ClusterTag> tags_of(uint64_t cluster, std::span<const Incarnation> incarnations) {
  std::vector<Rpc::ClusterTag> tags;
  for (size_t count = 0; count <= incarnations.size(); ++count)
    tags.push_back(tag_of(cluster, incarnations.first(count)));
  return tags;
}

bool is_same(std::span<const Incarnation> a, std::span<const Incarnation> b) {
  return std::ranges::equal(a, b, {}, &Incarnation::id, &Incarnation::id);
}

bool precedes(std::span<const Incarnation> earlier, std::span<const Incarnation> later) {
  return earlier.size() < later.size() && is_same(earlier, later.first(earlier.size()));
}

std::optional<Stop> stop_on_meeting(const Side& own, const Side& other) {
  if (own.cluster != other.cluster) return std::nullopt;
  if (is_same(own.incarnations, other.incarnations))
    return other.stop && other.stop->is_shared ? other.stop : std::nullopt;
  const bool is_old = precedes(own.incarnations, other.incarnations);
  // Two that were recovered apart are two clusters.
  if (!is_old && !precedes(other.incarnations, own.incarnations)) return std::nullopt;

  const Side& old = is_old ? own : other;
  const Side& successor = is_old ? other : own;
  if (const std::optional<Address> survivor = disputed_survivor(old, successor)) {
    return Stop{
        fmt::format("node {} was recovered after its cluster had removed it, so there are two histories",
                    *survivor),
        true};
  }
  const Incarnation& next = successor.incarnations[old.incarnations.size()];
  if (next.is_inferred && old.catalog_version > next.from_version)
    return is_old ? std::nullopt
                  : std::optional(Stop{"it missed the return of nodes that had been given up"});
  if (!is_old) return std::nullopt;
  return Stop{fmt::format("node {} has been recovered without it", other.node), !next.is_inferred};
}

}  // namespace millrace::catalog
