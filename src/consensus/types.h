// The names that all of replication shares.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/codec.h"
#include "base/network.h"
#include "base/time.h"

namespace millrace::consensus {

// Entries are numbered from 1. Zero is the place before the first.
using LogIndex = uint64_t;
using Term = uint64_t;

// Names an unbroken memory. A replica that may have forgotten a vote or an entry answers under a new one.
using Lineage = uint64_t;
using Lineages = std::map<Address, Lineage>;
inline constexpr Lineage kNoLineage = 0;

// An older answer counts toward no quorum. Otherwise a leader that was frozen could add up the answers of two
// disks that have since been lost, one after the other.
inline constexpr Duration kAnswerLifetime = 3s;

// An election that may have lost entries skips at least so many terms. The lost ones may have had terms that
// no voter knows of, and if one were used again, they would pass for the new leader's.
inline constexpr Term kTermsSkippedInDoubt = Term{1} << 20;

struct GroupId {
  uint32_t table = 0;
  uint32_t index = 0;

  auto operator<=>(const GroupId&) const = default;
};

// Names an entry. Of two logs, the one whose last entry compares greater is the more up to date.
struct EntryId {
  Term term = 0;
  LogIndex index = 0;

  auto operator<=>(const EntryId&) const = default;
};

struct Membership {
  std::vector<Address> voters;    // The first is the preferred leader.
  std::vector<Address> learners;  // They get the log, and count toward nothing.
  Since<2> since_2;
  Lineages lineages;  // Of the voters. One that is not here is struck out.
  // The entry that last removed a voter. Empty in a group whose older removals went unrecorded.
  std::optional<EntryId> last_removal;
  Term last_loss = 0;  // The last that was won by giving replicas up.

  Lineage lineage_of(const Address& node) const {
    const auto found = lineages.find(node);
    return found == lineages.end() ? kNoLineage : found->second;
  }
  bool recognises(const Address& node, Lineage lineage) const {
    return lineage != kNoLineage && lineage_of(node) == lineage;
  }
  bool votes(const Address& node) const { return std::ranges::count(voters, node) > 0; }
  bool includes(const Address& node) const { return votes(node) || std::ranges::count(learners, node) > 0; }
  bool operator==(const Membership&) const = default;
};

// An operator's word that a group goes on from the replicas that are left, though committed entries may be
// only on others. It holds for a replica until its log has a loss of `term` or later.
struct Rescue {
  Term term = 0;  // Later than any that the survivors have seen.
  // The election needs every one of them, and the best of their logs wins. A lone voter that awaits a
  // snapshot goes on from what its machine has stored. Any other replica is rebuilt from the winner.
  std::vector<Address> voters;
  bool is_held = false;  // While it is, the replica takes no part in its group.

  bool operator==(const Rescue&) const = default;
};

}  // namespace millrace::consensus
