// Moving leadership by the load that nodes measure.
//
// A leader costs several times what a follower does, and moving it copies nothing. So a node that is busy, be
// it because it leads much, is slow or shares its machine, hands groups to followers that would be less so.
// A move holds up the table's writes while the new leader reads its log, so only a node that leads for its
// whole set does that at once. Any other must have been busy throughout a while.
// They return to where placement.h wants them only if that node would then be half as busy.
#pragma once

#include <deque>

#include "catalog/model/placement.h"
#include "catalog/protocol.h"

namespace millrace::catalog {

// How busy the nodes would be after some moves.
class Forecast {
 public:
  // Whether the group's leadership may move for another reason than load. If so, it counts as moved.
  bool allows(consensus::GroupId id, const Address& to);
  // The moves that relieve the busy nodes.
  std::vector<Relocate> relieve();

 private:
  friend class Loads;

  struct Node {
    double work = 0;  // In bytes a second that it leads, or their like.
    double led = 0;   // And just those, and those that it follows.
    double followed = 0;
    std::optional<double> busy_per_work;  // Empty if it is not to be given more.
    bool needs_relief = false;
    bool only_leads_too_much = false;  // It counts as busy for the sake of a failover alone.

    double busy_with(double more_work) const { return busy_per_work.value_or(0) * (work + more_work); }
  };

  struct Group {
    partition::Replicas replicas;
    double moving_work = 0;
    bool may_leave = false;
    bool may_return = false;
    bool has_merger = false;  // That goes where its leader goes.
  };

  void move(Group& group, const Address& to);
  std::optional<consensus::GroupId> shed_one(const Address& from, bool with_merger);

  std::map<Address, Node> nodes_;
  std::map<consensus::GroupId, Group> groups_;  // Those that take many writes.
};

// What the nodes have lately reported.
class Loads {
 public:
  void hear(const Address& node, Load load, Instant now);
  void note_move(const Relocate& move, Instant now);
  Forecast forecast(const State& state, Instant now) const;

 private:
  std::map<Address, std::pair<Instant, Load>> reports_;
  std::map<Address, std::deque<std::pair<Instant, double>>> lately_busy_;  // Oldest first.
  std::map<consensus::GroupId, Instant> moved_at_;
};

}  // namespace millrace::catalog
