#include "partition/clock/publications.h"

#include <algorithm>

namespace millrace::partition {
namespace {

constexpr Duration kDefaultHoldMax = 24h;

PublicationMark& known(std::map<uint32_t, PublicationMark>& marks, uint32_t id) {
  const auto found = marks.find(id);
  if (found == marks.end())
    throw Error(sqlstate::kUnavailable, "the table's clock does not know the publication");
  return found->second;
}

}  // namespace

Duration PublicationDemand::hold(Duration retention) const {
  return hold_max.value_or(std::min(retention, kDefaultHoldMax));
}

void PublicationMarks::follow(const std::vector<PublicationDemand>& demands, const RestatementLog& log) {
  std::map<uint32_t, PublicationMark> before = std::exchange(by_id, {});
  for (const PublicationDemand& demand : demands) {
    if (!by_id.insert(before.extract(demand.id)).inserted) by_id[demand.id].progress.restated = log.done;
    by_id[demand.id].demand = demand;
  }
}

void PublicationMarks::claim(uint32_t id, uint64_t sender) {
  PublicationMark& mark = known(by_id, id);
  mark.claimed_by = sender;
  ++mark.progress.claim;
  mark.progress.number = 0;
}

void PublicationMarks::note(uint32_t id, const PublicationProgress& progress) {
  PublicationMark& mark = known(by_id, id);
  if (progress.claim != mark.progress.claim)
    throw Error(kClaimedByAnother, "another node has taken the publication over");
  if (progress.number > mark.progress.number) mark.progress = progress;
}

}  // namespace millrace::partition
