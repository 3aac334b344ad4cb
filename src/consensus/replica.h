// Joins a Raft core to its machine, the shared log and the links.
#pragma once

#include <list>

#include "consensus/host.h"
#include "consensus/log/shared_log.h"
#include "consensus/peers.h"
#include "consensus/raft/raft.h"
#include "consensus/reserve.h"
#include "consensus/snapshots.h"

namespace millrace::consensus {

// On the node's disk, and in its log.
enum class Room : uint8_t {
  kEnough,
  kLittle,   // Leaders here hold writes back, so others should lead.
  kReserve,  // Followers take only what their group cannot commit without them.
  kNone,     // They refuse that too.
};

// What the replicas of a node share.
struct Services {
  Rpc& rpc;
  SharedLog& log;
  Peers& peers;
  Snapshots& snapshots;
  Reserve& reserve;
  Signal& voters_doubted;
  std::vector<GroupId>&
      awake;  // Those that want the next tick. Some may be there twice, or have been closed.
  std::function<void(GroupId)> wake;  // Has Replica::flush() called in this turn of the loop or the next.
  Room room = Room::kEnough;
  uint8_t pressure_percent = 0;  // Of this node's log.
  Instant voters_current_at = Instant::max();
  uint32_t first_table = 0;
  std::function<void(GroupId)> on_diverged = [](GroupId /*group*/) {};
};

class Replica final : public Group, private Surroundings {
 public:
  Replica(const Services& services, GroupId id, const GroupOptions& options, StateMachine& machine);
  ~Replica() override;

  bool leading() const override { return leading_term_ != 0; }
  std::optional<Address> leader() const override { return raft_.leader(); }
  Term term() const override { return log_.ballot().term; }
  bool has_majority() const override { return raft_.has_majority(); }
  LogIndex next_index() const override { return log_.last_index() + 1; }
  LogIndex propose(Bytes command) override;
  bool has_room() const override;
  bool has_room_in_reserve() const override;
  bool is_alone() const override {
    return raft_.members().voters.size() < 2 && raft_.members().last_loss != 0;
  }
  bool lives_on_reserve() const override;
  bool is_exhausted() const override { return room() == Room::kNone && is_full(); }
  LogIndex applied() const override { return applied_; }
  uint64_t applied_bytes() const override { return applied_bytes_; }
  Task<Result<std::vector<std::pair<LogIndex, Bytes>>>> reread(LogIndex first, LogIndex last) override;
  Task<Result<LogIndex>> read_index() override;
  Signal& changed() override { return changed_; }
  GroupStatus status() const override;
  void set_voters(std::vector<Address> voters) override;
  Membership members() const override;
  std::optional<EntryId> floor_with(const std::vector<Address>& voters) const override;
  bool transfer_leadership(const Address& to) override;
  void set_may_rest(bool may_rest) override;
  void rebuild(std::string why) override;
  void await_snapshot(std::string why) override;

  // As Raft's, with the log's lineage.
  void renew();
  void resume();
  // Whether it leads, or the membership names its present lineage.
  bool counts() const {
    return raft_.leadership() != nullptr || raft_.members().recognises(self(), raft_.lineage());
  }

  // These may call the machine.
  void on_message(const Address& from, Message message);
  void on_peer_event(const Address& peer, Peers::Event event);
  void on_unreadable(LogIndex index);
  void tick();
  void flush();

  // Asks for the memory that those calls touch, in all the replicas at once.
  static void prefetch(std::span<Replica* const> replicas);

  uint8_t followers_pressure_percent() const {
    return raft_.leadership() != nullptr ? raft_.leadership()->pressure_percent() : 0;
  }
  bool needs_floor() const;
  void follow_node(const Rescue* rescue, bool stopped);
  void follow_options(const GroupOptions& options);

  // Tries to compact the log through `index`, whatever followers lack if `forced`, and asks the machine to
  // persist if `urged`.
  enum class Release : uint8_t { kDone, kLater, kMustCopy };
  Release release_through(LogIndex index, bool urged, bool forced);
  std::optional<Snapshots::Taken> take_snapshot(const Snapshots::Need& need);

 private:
  struct Read {
    uint64_t round = 0;
    LogIndex index = 0;
    Future<bool> confirmed;
  };

  // What changed() is about.
  struct Outlook {
    Term term = 0;
    bool has_leader = false;
    bool leading = false;
    bool has_majority = false;
    LogIndex membership = 0;
    bool membership_committed = false;

    bool operator==(const Outlook&) const = default;
  };

  const Address& self() const override { return services_.rpc.self(); }
  Instant now() const override { return runtime_.now(); }
  Timestamp wall_time() const override { return runtime_.wall_time(); }
  uint64_t random() override { return runtime_.random(); }
  bool hears(const Address& peer) const override { return services_.peers.hears(peer); }
  Fitness fitness() const override;
  LogIndex awaited() const override { return machine_.awaited_index(); }
  bool has_state() const override { return !restoring_ && !needs_snapshot() && !outruns_disk(); }
  bool is_full() const override;
  bool is_down_to_reserve() const override { return room() >= Room::kReserve; }
  bool reserve_holds(uint64_t bytes) const override;
  void spend_reserve(uint64_t bytes) override { services_.reserve.spend(bytes); }
  bool confirm_wanted_voters(Instant since) override;
  void send(const Address& to, Message::Body body) override;
  void load_for(const Address& follower, LogIndex first, LogIndex last) override;
  uint8_t pressure_percent() const override { return services_.pressure_percent; }
  void on_diverged() override;
  void on_passed_over() override { rebuild("its group has been recovered from a better copy"); }
  void count(std::string_view metric) override { ++runtime_.metrics()[metric]; }

  Room room() const { return essential_ ? Room::kEnough : services_.room; }
  void wake() { services_.wake(id_); }
  bool is_resting() const;
  void after_event();
  void update_leading();
  void answer_reads();
  void send_queued();
  void evict();
  void arm_election_timer();
  void announce_changes();
  Task<> load_and_send(Address follower, LogIndex first, LogIndex last);

  // status.cpp
  GroupStatus::Standing standing() const;
  void note_recognition();
  std::string why_waiting(const std::vector<Address>& missing) const;

  // applying.cpp
  bool needs_snapshot() const {
    return !damage_.empty() || falling_back_ || applied_ < log_.base().last_command;
  }
  // After a rebase that skipped no command, what the machine has applied may be neither on disk nor in the
  // log.
  bool outruns_disk() const;
  // Zero unless the machine is short of memory, and persisting this would free some.
  LogIndex burdensome_command() const;
  void follow_rescue();
  void apply_committed();
  void apply(LogIndex index, const Entry& entry);
  Task<> load_and_apply();
  Task<> restore_machine();
  void commit_what_machine_has_seen();
  std::vector<Address> snapshot_sources(size_t failures) const;

  const Services& services_;
  Runtime& runtime_;
  GroupId id_;
  bool essential_;
  bool may_rest_ = false;
  bool wants_tick_ = false;
  StateMachine& machine_;
  GroupLog& log_;

  LogIndex applied_;
  uint64_t applied_bytes_ = 0;
  mutable LogIndex known_durable_ =
      0;  // The machine has at least this. Asking it costs several cache misses.
  bool loading_ = false;
  bool restoring_ = false;
  bool installing_ = false;
  bool falling_back_ = false;  // It is to install its own snapshot, and go on from that alone.
  std::optional<Rescue> rescue_;
  std::string damage_;            // Why the machine must be rebuilt.
  std::string snapshot_failure_;  // The last, for status.
  uint64_t origin_;
  LogIndex unreadable_ =
      0;  // An applied entry that followers cannot be sent. Compacting past it gets them a snapshot.

  std::vector<std::pair<Address, Message>> outbox_;
  Raft raft_;
  Term leading_term_ = 0;
  std::optional<Address> successor_;
  std::list<Read> reads_;
  Outlook outlook_;
  // When all that it answered while it was not recognised will have expired.
  Instant doubted_until_;
  Signal changed_;
  Timer election_timer_;
  std::optional<Instant> election_timer_at_;
  TaskScope tasks_;
};

}  // namespace millrace::consensus
