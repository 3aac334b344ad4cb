// All that the Raft core asks of the world. No call blocks, does I/O or calls back.
#pragma once

#include <string_view>

#include "base/time.h"
#include "consensus/raft/messages.h"

namespace millrace::consensus {

// What the layer around the core knows of its machine and disk.
enum class Fitness : uint8_t {
  kFit,
  kSlow,    // Its last write was. It can lead, but is not preferred.
  kBehind,  // It is replaying its log, and would be slow to lead.
  kUnfit,   // It lacks a snapshot, or its disk hangs or is full. It leads only if no other replica can.
};

class Surroundings {
 public:
  virtual ~Surroundings() = default;

  virtual const Address& self() const = 0;
  virtual Instant now() const = 0;
  virtual Timestamp wall_time() const { return {}; }
  virtual uint64_t random() = 0;
  // Whether the peer's node has been heard from lately, about any group.
  virtual bool hears(const Address& peer) const = 0;
  virtual Fitness fitness() const = 0;
  virtual LogIndex applied() const = 0;
  // The machine has effects of commands up to here, which may be beyond applied().
  virtual LogIndex awaited() const { return 0; }
  // False while the machine awaits a snapshot. The log is then no copy of anything: it is not kept for the
  // machine.
  virtual bool has_state() const = 0;
  // True while there is no room for more entries.
  virtual bool is_full() const = 0;
  // Whether the cause is the node's disk or log, rather than a flush that is under way. See Reserve.
  virtual bool is_down_to_reserve() const { return false; }
  virtual uint8_t pressure_percent() const { return 0; }
  virtual bool reserve_holds(uint64_t /*bytes*/) const { return false; }
  virtual void spend_reserve(uint64_t /*bytes*/) {}
  // Whether the wanted voters are known to have been current at some time `since`. If not, it has that
  // checked.
  virtual bool confirm_wanted_voters(Instant since) = 0;

  // Queues a message, with the current term, until GroupLog::state_synced().
  virtual void send(const Address& to, Message::Body body) = 0;
  // Asks for Raft::on_loaded() with entries that have left memory.
  virtual void load_for(const Address& follower, LogIndex first, LogIndex last) = 0;
  // Committed entries turned out not to be in the leader's log, which no fault within the promises causes.
  virtual void on_diverged() = 0;
  // The group has been rescued without this replica, so what the machine holds must be replaced.
  virtual void on_passed_over() {}
  virtual void count(std::string_view metric) = 0;
};

// A leader speaks to each follower this often even in an idle group. It backs up the liveness of nodes, for a
// group that stops while its node runs.
inline constexpr Duration kKeepAliveInterval = 1s;
inline constexpr Duration kGroupSilenceMax = 3500ms;
// The same for a group that rests, and how seldom that may be ticked.
inline constexpr Duration kRestingKeepAliveInterval = 30s;
inline constexpr Duration kRestingSilenceMax = 90s;
inline constexpr Duration kRestingTickInterval = 8s;

}  // namespace millrace::consensus
