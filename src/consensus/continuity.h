// The part of a node's witness that lies outside its machine.
//
// A virtual machine that is rolled back with its memory takes its witness along. So nodes remember how far
// each other has come, and say so with every envelope, and a node that finds itself behind that has gone
// back. A peer also keeps the witness itself during an orderly reboot. journal/witness-outside.md has the
// limits.
#pragma once

#include <deque>
#include <map>

#include "consensus/log/shared_log.h"

namespace millrace::consensus {

// How far a node has come.
struct Progress {
  Lineage lineage = kNoLineage;
  uint64_t process = 0;   // Drawn at each start.
  uint64_t sequence = 0;  // Of the last frame synced.
  Duration uptime{};
};

// A witness that a peer keeps. It goes back to one process, so that it never vouches for two disks.
struct Deposit {
  Witness witness;
  uint64_t for_process = 0;  // Zero until the node is back.
};

// What an envelope says of its two nodes.
struct Testimony {
  Progress sender;
  Progress receiver;  // At least. It has no lineage if the sender knows nothing.
  std::optional<Deposit> deposit;
};

class Continuity {
 public:
  Continuity(Runtime& runtime, const SharedLog& log);

  uint64_t process() const { return notes_.starts.back().process; }

  // Whether the machine itself shows that the node must give up its lineage.
  bool was_restored() const { return is_void_ || notes_.generation != runtime_.machine_generation(); }
  // Whether a peer does. A machine that stood still with its clock looks the same.
  bool is_behind(const Progress& remembered) const;
  // The lineage to go on with, if a peer has handed back a witness that vouches for the disk. Gives it once.
  std::optional<Lineage> reclaim(const Deposit& deposit);
  bool awaits_deposit() const { return unclaimed_.has_value(); }
  // Call when the log has taken another lineage.
  void begin_lineage();

  Testimony testimony_for(const Address& peer) const;
  // `has_heard_me` if the peer has checked itself against this process's testimony. Returns false if it is
  // behind what it had said before, so that its messages are stale or worse.
  bool hear(const Address& peer, const Progress& progress, bool has_heard_me);
  // Takes a deposit from the peer's process that it knows, once. Returns false for any other.
  bool keep(const Address& peer, uint64_t process, Witness witness);
  // Call regularly.
  void tick();

 private:
  struct Start {
    uint64_t process = 0;
    uint64_t sequence = 0;  // The first that it could have told of.
    Duration uptime{};
  };
  struct Memory {
    Progress progress;
    Duration at{};  // This machine's uptime when the peer's was at least `progress.uptime`.
    std::optional<Deposit> deposit;
    uint64_t depositor = 0;

    Duration least_uptime(Duration now) const;
  };
  // They lie beside the witness.
  struct Notes {
    Lineage lineage = kNoLineage;
    uint64_t generation = 0;
    std::deque<Start> starts;  // The latest under that lineage, on this boot.
    std::map<Address, Memory> peers;
  };

  void add_start(uint64_t process);
  void save();

  Runtime& runtime_;
  const SharedLog& log_;
  Notes notes_;
  bool is_void_ = false;
  std::optional<Witness> unclaimed_;
  Instant saved_at_;
};

}  // namespace millrace::consensus
