// The state of a model of one Raft group, whose membership changes and whose disks come back old or empty.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace millrace::consensus::model {

inline constexpr int kNodesMax = 6;
inline constexpr int kFounders = 3;  // The first nodes.
inline constexpr int kEntriesMax = 22;
inline constexpr int kCopiesMax = 2;  // Set aside at one time.

// How a membership lists a node, and what a node answers under: these two, or one of its lineages.
inline constexpr int kAbsent = 0;
inline constexpr int kStruck = 1;
inline constexpr int kFirstLineage = 2;

// The voters, at four bits a node.
struct Members {
  uint32_t bits = 0;

  int operator[](int node) const { return bits >> 4 * node & 15; }
  bool has(int node) const { return (*this)[node] != kAbsent; }
  Members with(int node, int lineage) const { return {(bits & ~(15U << 4 * node)) | lineage << 4 * node}; }
  int count() const { return std::popcount((bits | bits >> 1 | bits >> 2 | bits >> 3) & 0x111111); }
  bool names_anyone() const { return (bits & 0xeeeeee) != 0; }
  bool operator==(const Members&) const = default;
};

// An entry's term and index, ordered as Raft orders logs.
using Mark = uint16_t;
inline int term_of(Mark mark) { return mark >> 8; }
inline int index_of(Mark mark) { return mark & 255; }

// Each entry is a term and the members in force. The one at index 0 has the founders.
class Log {
 public:
  Log() = default;
  explicit Log(Members founders) { entries_[0] = founders.bits; }

  int size() const { return size_; }
  void push(int term, Members members) { entries_[++size_] = term << 24 | members.bits; }
  Log prefix(int size) const {
    Log log = *this;
    log.size_ = size;
    return log;
  }

  Members members_at(int index) const { return {entries_[index] & 0xffffff}; }
  Members members() const { return members_at(size_); }
  Mark mark_at(int index) const { return (entries_[index] >> 24) << 8 | index; }
  Mark last() const { return mark_at(size_); }
  int shared_with(const Log& other) const {
    int shared = 0;
    while (shared < size_ && shared < other.size_ && entries_[shared + 1] == other.entries_[shared + 1])
      ++shared;
    return shared;
  }
  bool removes_at(int index) const { return members_at(index).count() < members_at(index - 1).count(); }
  int last_removal() const {
    int index = size_;
    while (index > 0 && !removes_at(index)) --index;
    return index;
  }

 private:
  int size_ = 0;
  std::array<uint32_t, kEntriesMax + 1> entries_{};
};

inline constexpr int kVoteSpent = 15;

struct Disk {
  Log log;
  uint8_t term = 0;
  uint8_t vote = 0;  // None, kVoteSpent, or a node plus one.
  uint8_t lineage = kFirstLineage;
  Mark floor = 0;
  bool is_emptied = false;  // And the group has not taken it in since.
};

enum class Role : uint8_t { kFollower, kCandidate, kLeader };
using PerNode = std::array<uint8_t, kNodesMax>;

struct Memory {
  Role role = Role::kFollower;
  PerNode heard{};    // The lineage under which each node voted or acknowledged.
  PerNode emptied{};  // Whether it then was.
  PerNode match{};
  uint8_t commit = 0;
  uint8_t last_change = 0;
};

struct Node : Disk, Memory {
  bool leads() const { return role == Role::kLeader; }
  void restart() { static_cast<Memory&>(*this) = {}; }
};

struct Copy {
  Disk disk;
  int8_t of = -1;
  bool with_witness = false;
};

struct State {
  std::array<Node, kNodesMax> nodes;
  std::array<Copy, kCopiesMax> copies;
  Log delayed;  // An append that is still on its way.
  // Of the last recovery, with the lineages under which they took its plan.
  Members survivors;
  uint8_t rescue_term = 0;

  // The rest is known only to the checker.
  Log committed;
  uint32_t commit_points = 0;  // A bit for each index that a leader committed in its own term.
  uint64_t terms_won = 0;
  uint64_t terms_committed = 0;
  PerNode lineages_drawn{};
  uint8_t reboots = 0;
  uint8_t bad_disks = 0;
  uint8_t copies_made = 0;
  uint8_t losses = 0;
  uint8_t recoveries = 0;
  int8_t unmended = -1;  // The node of the last bad disk, until the group is whole.
  const char* failure = nullptr;
};

}  // namespace millrace::consensus::model
