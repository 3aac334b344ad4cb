// The names that all of replication shares.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <vector>

#include "base/network.h"

namespace millrace::consensus {

// Entries are numbered from 1. Zero is the place before the first.
using LogIndex = uint64_t;
using Term = uint64_t;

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

  bool votes(const Address& node) const { return std::ranges::count(voters, node) > 0; }
  bool includes(const Address& node) const { return votes(node) || std::ranges::count(learners, node) > 0; }
  bool operator==(const Membership&) const = default;
};

}  // namespace millrace::consensus
