// Getting panes from the partitions' leaders.
#pragma once

#include "window/source/protocol.h"

namespace millrace::window {

struct Pull {
  struct Set {
    SharedPaneSet set;
    TimeRange range;
    bool is_unprivileged = false;  // These are as in PanesWanted.
    HeldPanes held;
    std::optional<ChangesWanted> changes;
    std::optional<OpenWanted> open;
    std::optional<Shard> part;
  };

  PullTerms terms;
  std::vector<Set> sets;
};

struct Pulled {
  std::vector<PanesFound> sets;                 // For each set asked for.
  std::vector<partition::PartitionId> missing;  // In order.
  Timestamp cutoff = kBeginningOfTime;          // See PullPanes.
  bool is_consistent = true;
  size_t partitions = 0;                               // That have answered.
  Cut cut;                                             // See PullPanes.
  uint64_t clock_version = 0;                          // Likewise.
  std::optional<partition::TableId> lacked_dimension;  // Likewise, if some are missing.
  Duration lacked_for{};
  uint32_t restated = UINT32_MAX;  // Likewise.
  bool is_held_back = false;       // Likewise.
};

// Waits until this node's reading of the clock has that version, or the clock's own if that is lower, and
// returns which. Throws kUnavailable if the clock is out of reach.
Task<uint64_t> await_reading(const Context& context, partition::TableId table, uint64_t version);

// Counts each of `partitions` once, and asks again for just those that are missing until `patience` is over.
// By then this node's reading of the clock has every name that finals from those panes must give.
Task<Pulled> pull(const Context& context, Pull request, std::vector<partition::PartitionId> partitions,
                  Duration patience);
// A gatherer's part in that.
Task<PullPanes::Reply> gather(const Context& context, Pull request,
                              std::vector<partition::PartitionId> partitions, Duration patience);

// Undoes PanesWanted::stands_as.
void spell_out_standings(PullPanes& request);
// Sets Reply::omits_positions, if every node can read that.
void omit_positions(PullPanes::Reply& reply);

// By branch, as this node would ask them now. None in a small cluster.
std::vector<Address> gatherers_of(partition::Router& router, const partition::TableDef& table, Shard shard);

// Joins the panes that overlap. Not for the event loop.
std::vector<PackedPane> combined(SharedPaneSet set, std::span<const PackedPane> parts);

size_t bytes_of(std::span<const PanesFound> sets);
// Gives up the largest sets until the rest fit in one message.
void fit_in_message(std::span<PanesFound> sets);

// Whether no partition has had a change between the two.
bool have_same_counts(const ChangePositions& one, const ChangePositions& other);

// Both lists are in order.
std::vector<partition::PartitionId> without(std::span<const partition::PartitionId> partitions,
                                            std::span<const partition::PartitionId> left_out);

}  // namespace millrace::window
