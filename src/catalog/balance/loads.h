// Moving leadership by the load that nodes measure.
//
// A leader costs several times what a follower does, and moving it copies nothing. So a node that is busy, be
// it because it leads much, is slow or shares its machine, hands groups to followers that would be less so.
// A move holds up the table's writes while the new leader reads its log, so only a node that leads for its
// whole set does that at once. Any other must have been busy throughout a while, which is shorter if a
// failover has filled it. They return to where placement.h wants them only if that node would then be half as
// busy.
//
// A node that keeps lagging counts as full, however idle its processors are, and however little it leads.
//
// A new merger lags for many seconds, and all finals wait for it. So partitions leave a merger, and the
// merger itself moves only if its node stays full when it leads none, or lags while its finals are late.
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
    double busy_besides = 0;              // With other things than that work.
    double busy_at_best = 0;              // Lately.
    double busy_at_worst = 0;             // Lately.
    bool leads_for_its_set = false;
    bool is_mere_follower = false;  // It leads nothing, and has not handed anything over lately.
    bool needs_relief = false;
    bool lags = false;
    bool delays_finals = false;
    bool only_leads_too_much = false;  // It counts as busy for the sake of a failover alone.

    double busy_with(double more_work) const {
      return busy_besides + busy_per_work.value_or(0) * (work + more_work);
    }
  };

  struct Group {
    partition::Replicas replicas;
    double moving_work = 0;
    bool may_leave = false;
    bool may_return = false;
  };

  void move(Group& group, const Address& to);
  std::optional<consensus::GroupId> shed_one(const Address& from);
  std::optional<consensus::GroupId> shed_merger(const Address& from);
  void spread_sets_together(const State& state);

  std::map<Address, Node> nodes_;
  std::map<consensus::GroupId, Group> groups_;  // Those that take many writes.
  std::map<consensus::GroupId, Group> shards_;  // Those of their tables' shards that live with a partition.
};

// What the nodes have lately reported.
class Loads {
 public:
  void hear(const Address& node, Load load, Instant now);
  enum class Why : uint8_t { kLoad, kPlacement };
  void note_move(const Relocate& move, Why why, Instant now);
  Forecast forecast(const State& state, Instant now) const;

 private:
  struct Sample {
    Instant at;
    double busy = 0;
    bool lags = false;
  };

  struct LastMove {
    Instant at;
    Why why = Why::kPlacement;
    bool is_repeated = false;  // Load had also caused the one before.
  };

  std::map<Address, std::pair<Instant, Load>> reports_;
  std::map<Address, std::deque<Sample>> lately_;  // Oldest first.
  std::map<consensus::GroupId, LastMove> last_moves_;
  std::map<Address, Instant>
      held_until_;  // When leadership may return, for the nodes that load has moved it among.
};

// A shard goes wherever its home partition goes, unless the move names it. This names the shards whose
// mergers can stay: those whose homes only change leaders, and whose nodes merge no other shard.
void keep_mergers_in_place(const partition::TableDef& table, Placements& moves);

}  // namespace millrace::catalog
