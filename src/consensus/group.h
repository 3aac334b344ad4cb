// One node's replica of a Raft group, as the layers above see it.
#pragma once

#include <optional>
#include <string>

#include "base/async.h"
#include "consensus/state_machine.h"

namespace millrace::consensus {

struct GroupStatus {
  // As `waiting`, only if a read or the log's write is overdue, and the group has a majority and a leader.
  static constexpr const char* kDiskHangs = "its disk is not answering";

  enum class Role : uint8_t { kLeader, kFollower, kRecovering };
  // What the group makes of this replica, as far as it knows.
  enum class Standing : uint8_t {
    kRecognised,
    kUnrecognised,  // A voter whose disk may be old or empty. It counts only together with all the others.
    kJoining,
    kLeaving,
  };

  Role role = Role::kFollower;
  Standing standing = Standing::kJoining;
  Lineage lineage = kNoLineage;
  Term term = 0;
  std::optional<Address> leader;
  Membership members;
  LogIndex last_index = 0;
  LogIndex commit_index = 0;
  LogIndex applied_index = 0;
  LogIndex durable_index = 0;       // The machine's.
  std::optional<LogIndex> lacking;  // While it awaits a snapshot, the command that this must have.
  bool damaged = false;             // The machine's files.
  std::string waiting;              // Why this replica is not at work, for people. Empty if it is.
  std::vector<Address> missing;     // The voters, present or wanted, that it cannot hear.
  bool has_majority = false;
  bool behind_floor = false;  // Its log is older than the group's last move.
  bool needs_floor = false;
  bool is_emptied = false;  // Its disk is younger than the group, which has yet to take it in.
  bool awaits_rescue = false;
  Since<9> since_9;
  LogIndex leader_commit_index = 0;  // As a follower last heard it. Its own log may end before that.
};

// Use it only on the loop, until Host::close() or Host::drop().
class Group {
 public:
  static constexpr size_t kCommandBytesMax = size_t{64} << 20;

  virtual ~Group() = default;

  // True while this replica leads and has applied all that earlier leaders logged. It changes only just
  // before a call to StateMachine::on_leading().
  virtual bool leading() const = 0;
  // A hint for routing.
  virtual std::optional<Address> leader() const = 0;
  virtual Term term() const = 0;
  // Whether a quorum of the voters, as far as this node can tell, is up and within reach.
  virtual bool has_majority() const = 0;

  // The index that the next proposal gets.
  virtual LogIndex next_index() const = 0;
  // Only while leading(). The command is committed when it is applied. All proposals of one turn of the loop,
  // in all groups, share one log write and one message to each peer.
  virtual LogIndex propose(Bytes command) = 0;
  // False while too many proposed bytes wait for disks, or the log is full here or on too many followers.
  // Proposers should then push back on their senders.
  virtual bool has_room() const = 0;
  // True while a rescue has left the group with one voter, so that what it commits is on one disk.
  virtual bool is_alone() const = 0;
  // True while the log is full, but still takes the small commands that let data expire.
  virtual bool lives_on_reserve() const = 0;
  // Whether it then also takes larger ones, from a proposer without whose commands no data can expire.
  virtual bool has_room_in_reserve() const = 0;
  // True while this node has no room even for the small ones.
  virtual bool is_exhausted() const = 0;
  // The last entry applied, whether a command or one of the group's own.
  virtual LogIndex applied() const = 0;
  // Of all the entries that have been applied since it was opened.
  virtual uint64_t applied_bytes() const = 0;

  // Reads back the first megabyte or two of the applied commands from `first` through `last`, which lie after
  // the machine's durable_index(). It may give none, and can then be asked again. Fails if the log has lost
  // `first`.
  virtual Task<Result<std::vector<std::pair<LogIndex, Bytes>>>> reread(LogIndex first, LogIndex last) = 0;

  // Confirms with a majority that this replica still leads. When it returns an index, that has been applied,
  // and so has everything committed before the call. Fails with kUnavailable if it is not leading(), or
  // stops.
  virtual Task<Result<LogIndex>> read_index() = 0;

  // Notified when the leader, leading() or the membership changes, and within 100 ms when has_majority()
  // does.
  virtual Signal& changed() = 0;
  virtual GroupStatus status() const = 0;

  // The voters that the group should have, preferred leader first. Whenever this replica leads, it moves
  // toward them one safe step at a time: add a learner, promote it once it has caught up, remove a voter,
  // hand over leadership. It is not stored, so tell every replica, after each open() and each change.
  virtual void set_voters(std::vector<Address> voters) = 0;
  // The newest membership that this replica knows to be committed.
  virtual Membership members() const = 0;
  // Only while leading(). The last committed entry, if members() are then `voters` and nobody else. The
  // catalog keeps it as the group's floor: see Host::raise_floor().
  virtual std::optional<EntryId> floor_with(const std::vector<Address>& voters) const = 0;
  // Hands leadership to a voter that is keeping up, and returns whether it tried. The preferred leader takes
  // it back after a while, so lasting moves go through set_voters().
  virtual bool transfer_leadership(const Address& to) = 0;

  // Says whether the group is unused. If its replicas agree, it costs next to nothing once it has settled. It
  // still takes commands and leaves a node that fails, but takes longer to notice a leader that alone has
  // stopped.
  virtual void set_may_rest(bool may_rest) = 0;

  // Says that the machine's storage is damaged. The replica stops leading and applying until a snapshot from
  // a peer is installed. It is not stored: a machine that finds damage as it opens reports it after open().
  virtual void rebuild(std::string why) = 0;
  // Likewise, for a machine that is sound but cannot go on from the command that it is being given.
  virtual void await_snapshot(std::string why) = 0;
};

}  // namespace millrace::consensus
