// The pane sets that a merger has suspended for lack of processors. Each is a lease, which the node that
// asked for it renews, so none outlives its cause and a new merger soon has them all.
#pragma once

#include "window/merging/protocol.h"

namespace millrace::window {

class Suspensions {
 public:
  static constexpr Duration kLease = 5s;

  // The sets to suspend. Nodes tend to be overloaded together, and would each choose others. So only one at a
  // time may add any, and the rest first see whether that is enough.
  std::set<PaneSetId> grant(const Address& node, const ShedLoad& request, Instant now) {
    std::set<PaneSetId> sets = request.held;
    if (!request.wanted.empty() && (node == chooser_ || now >= chosen_at_ + kChoiceStandsFor)) {
      chooser_ = node;
      chosen_at_ = now;
      sets.insert(request.wanted.begin(), request.wanted.end());
    }
    return sets;
  }

  // False if it was suspended already.
  bool renew(PaneSetId set, Instant now) { return until_.insert_or_assign(set, now + kLease).second; }

  std::vector<PaneSetId> take_lapsed(Instant now) {
    std::vector<PaneSetId> lapsed;
    for (const auto& [set, until] : until_) {
      if (until <= now) lapsed.push_back(set);
    }
    for (const PaneSetId set : lapsed) until_.erase(set);
    return lapsed;
  }

  std::set<PaneSetId> sets() const {
    const auto keys = std::views::keys(until_);
    return {keys.begin(), keys.end()};
  }

 private:
  static constexpr Duration kChoiceStandsFor = 3s;

  std::map<PaneSetId, Instant> until_;
  Address chooser_;
  Instant chosen_at_ = Instant::min();
};

}  // namespace millrace::window
