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

PublicationMarks::Hold PublicationMarks::limit_retention(Timestamp reached, Timestamp due, Duration retention,
                                                         const RestatementLog& log) {
  Hold hold{due};
  for (auto& [id, mark] : by_id) {
    const PublicationDemand& demand = mark.demand;
    const Timestamp for_finals = std::max(mark.progress.needed_from, demand.from - demand.window_size);
    const Timestamp for_changes =
        std::max(log.changes.holds_from_after(mark.progress.restated), demand.from) - demand.window_size;
    const Timestamp limit = due - demand.hold(retention);
    if (limit > std::max(for_changes, reached)) mark.overtaken_through = log.done;
    if (demand.window_size == 0s) continue;
    if (const Timestamp from = std::max(std::min(for_finals, for_changes), limit); from < hold.from)
      hold = {from, demand.name};
  }
  return hold;
}

PublicationMarks::Hold PublicationMarks::needed_for_changes(Timestamp changing_from, Timestamp due,
                                                            Duration retention,
                                                            const RestatementLog& log) const {
  Hold hold{kEndOfTime};
  for (const auto& [id, mark] : by_id) {
    const PublicationDemand& demand = mark.demand;
    if (demand.window_size == 0s) continue;
    const Timestamp unsent = log.changes.earliest_after(mark.progress.restated);
    const Timestamp changed = std::max(std::min(unsent, changing_from), demand.from);
    const Timestamp from = std::max(changed - demand.window_size, due - demand.hold(retention));
    if (from < hold.from) hold = {from, unsent < changing_from ? demand.name : ""};
  }
  return hold;
}

}  // namespace millrace::partition
