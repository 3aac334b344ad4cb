// All of a node's Raft groups. They share one log, one message to each peer per turn, and one heartbeat.
//
// A disk may come back old or empty, so a voter is a node and a lineage, and a replica that leaves a group
// leaves a floor behind. docs/internals/replication.md has the rule.
#pragma once

#include <memory>

#include "base/rpc.h"
#include "consensus/group.h"

namespace millrace::consensus {

struct HostOptions {
  // Past this size, or when the disk is short of room, machines are made to persist and the log is no longer
  // kept for replicas that lag.
  uint64_t log_bytes_max = uint64_t{4} << 30;
  // How much further it may grow while they do: writers slow down meanwhile, by Host::log_pressure(). Then it
  // is full, and takes no commands.
  uint64_t log_headroom_bytes = uint64_t{2} << 30;
  uint64_t segment_bytes = uint64_t{32} << 20;
  // For all the snapshots that this node fetches, together, and at most: see CopyPace.
  uint64_t snapshot_bytes_per_second = uint64_t{16} << 30;
  // Segments and small groups' states are replaced at this age, so damage cannot lie in them for longer.
  Duration file_age_max = 1h;
};

struct GroupOptions {
  // The voters that the group began with, preferred leader first. They count only while the replica's log is
  // empty, and must be the same on every node. For later ones, see Group::set_voters().
  std::vector<Address> first_members;
  // Their lineages when the group was made, also the same on every node. Unless most are still right, the
  // first election needs them all.
  Lineages first_lineages;
  EntryId floor;  // See Host::raise_floor().
  // Only while a group that an earlier release may have moved has no floor: all the nodes that hold a
  // replica. Nothing else shows which log is the newest, so until a leader has named a voter, an election
  // needs them all.
  std::vector<Address> holders;
  // Followers hear of each commit at once, at the cost of a message, rather than within 100 ms. It is off
  // because leaders answer the reads. Turn it on for a group whose followers' state must be prompt too. See
  // journal/replication.md.
  bool prompt_commits = false;
  // It takes commands even when the log is full. For a group whose commands are rare, and may be what makes
  // room.
  bool essential = false;
  // All that it holds can be made again, so it waits for no rescue when most of its disks have been emptied.
  bool is_expendable = false;
};

class Host {
 public:
  // Recovers the log from the directory "log", blocking. Throws Error if the disk fails or has a newer
  // format.
  explicit Host(Rpc& rpc, HostOptions options = {});
  ~Host();

  Runtime& runtime() const;
  const HostOptions& options() const;

  // It lasts for as long as the witness vouches for the disk, and can change while the node runs.
  Lineage lineage() const;
  // For a process that is about to end. Moves the witness to one peer if the machine stops too, or if a peer
  // is missing, so that a reboot would stop a group. The log may sync nothing more afterwards.
  Task<> prepare_to_stop(bool machine_stops);

  // Starts a replica, which replays its log after machine.durable_index(). The machine must outlive it.
  Group& open(GroupId id, const GroupOptions& options, StateMachine& machine);
  // Stops a replica and keeps its log. Its reads fail. Not from inside a call to its machine.
  void close(GroupId id);
  // As close(), and forgets its entries. The group need not be open. If it has a floor that covers them, that
  // stays, with its term and vote.
  void drop(GroupId id);
  // Before opening a group that was founded later than its table, while this process knew that table. It
  // cannot be among those that were dropped here, and so is not distrusted for them.
  void note_new(GroupId id);
  // Returns once that would outlast a crash, or at the deadline.
  Task<> sync_log(Instant deadline);
  // Forgets all of the groups that are not open and no longer exist.
  void forget_if(const std::function<bool(GroupId)>& is_gone);

  // Notes an entry that was committed after the group's last removal. The node will neither stand with a log
  // behind it nor vote for one. Does nothing unless the node holds the group, or has.
  void raise_floor(GroupId id, EntryId floor);
  // Raises the floor, and gives an open group `holders`.
  void follow_options(GroupId id, const GroupOptions& options);
  // Whether the replica must stay even if the catalog has let it go: it has entries past the floor, and so
  // may have been made a voter again, or a rescue needs its vote.
  bool must_keep(GroupId id, const GroupOptions& options) const;
  // Those with a removal that is later than their floor, or with an unwanted replica here that a new one may
  // let go.
  std::vector<GroupId> groups_needing_floors() const;

  // Says that Group::set_voters() has passed on all that was decided by `time`. A leader moves replicas only
  // once that is after its election, since by older word it could bring back a node that has been let go.
  // Until the first call, the word counts as current.
  void note_voters_current_at(Instant time);
  Instant voters_current_at() const;
  // Notified while a leader waits for such word.
  Signal& voters_doubted();

  // Before opening any group. Those of tables with lower ids were founded before this disk joined the
  // cluster. If most voters of such a group are on disks that it has not taken in, it waits for a rescue.
  void set_first_table(uint32_t id);
  // Replaces the rescues of this node's replicas, whether or not they are open. They are not stored, so give
  // them again after a restart, before the groups are opened, for as long as is_rescued() is false.
  void set_rescues(std::map<GroupId, Rescue> rescues);
  // Whether the replica has stored a committed entry from after the loss in `term`.
  bool is_rescued(GroupId id, Term term) const;
  // While the node is stopped, no replica leads, follows or votes.
  void set_stopped(bool stopped);
  // Called when a replica has stopped since it holds committed entries that its leader lacks. No fault within
  // the promises causes that.
  void on_diverged(std::function<void(GroupId)> handler);

  // The nodes that share a group with this one, and have spoken lately.
  std::vector<Address> peers_in_touch() const;
  // From 0, where machines are made to persist, to 1, where the log is nearly full. It is that of this node,
  // or of a follower that one of its leaders cannot commit without. A log that waiting would not shrink has
  // none.
  double log_pressure() const;
  // Has the machines persist, and returns once the log's files have nothing that they had stored by the call.
  Task<> purge_log();
  // Whether the log takes no more commands.
  bool is_full() const;
  // How long the log's latest write has taken, or zero if it is idle.
  Duration log_delay() const;
  // Whether the node holds the group, or has left it.
  bool has_record_of(GroupId id) const;
  // Null unless it is open.
  Group* find(GroupId id) const;
  // Every group in the log that has not been dropped, open or not. One that is never opened should be.
  std::vector<GroupId> groups() const;
  // The open ones of a table.
  std::vector<GroupId> groups_of(uint32_t table) const;
  // The open ones that do not rest. One that does has a leader, and nothing amiss: see Group::set_may_rest().
  std::vector<GroupId> awake_groups() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace millrace::consensus
