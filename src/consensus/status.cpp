// The part of Replica that says how it stands.
#include <fmt/format.h>

#include "consensus/replica.h"

namespace millrace::consensus {

using Standing = GroupStatus::Standing;

Standing Replica::standing() const {
  const Membership& newest = raft_.members();
  if (!newest.votes(self()))
    return std::ranges::count(raft_.wanted_voters(), self()) > 0 ? Standing::kJoining : Standing::kLeaving;
  return newest.recognises(self(), raft_.lineage()) ? Standing::kRecognised : Standing::kUnrecognised;
}

void Replica::note_recognition() {
  if (standing() == Standing::kUnrecognised) {
    doubted_until_ = Instant::max();
  } else if (doubted_until_ == Instant::max()) {
    count("raft_recoveries_total");
    doubted_until_ = now() + kAnswerLifetime;
  }
}

std::string Replica::why_waiting(const std::vector<Address>& missing) const {
  const Standing standing = this->standing();
  if (raft_.awaits_rescue()) return "it is being recovered";
  if (!raft_.takes_part()) return "it has stopped";
  if (standing == Standing::kUnrecognised && !leader() && !missing.empty()) {
    return fmt::format("its disk may be old or empty, and it must hear from {} before it votes",
                       fmt::join(missing, " and "));
  }
  if (!has_state()) {
    return fmt::format("it is fetching a snapshot, because {}{}{}",
                       damage_.empty() ? "it is far behind" : damage_,
                       snapshot_failure_.empty() ? "" : "; the last try failed: ", snapshot_failure_);
  }
  if (raft_.is_behind_floor() && !leader())
    return "the group has moved, and it must hear from a replica that knows";
  if (standing == Standing::kUnrecognised && raft_.is_emptied() && !leader())
    return "its disk is new; if most of its group's are, only `millrace recover` lets it go on";
  if (standing == Standing::kUnrecognised)
    return "its disk may be old or empty, and it is catching up before it votes";
  if (!has_majority()) return "it cannot reach a majority";
  if (!leader()) return "an election is under way";
  if (standing == Standing::kJoining) return "it is catching up before it joins";
  if (room() != Room::kEnough || machine_.cannot_persist())
    return "its disk is full, or cannot store what is in the log";
  if (fitness() == Fitness::kUnfit) return GroupStatus::kDiskHangs;
  if (fitness() == Fitness::kBehind) return "it is replaying its log";
  if (now() < doubted_until_) return "it has only just been recognised again";
  return {};
}

GroupStatus Replica::status() const {
  GroupStatus status{.standing = standing(),
                     .lineage = raft_.lineage(),
                     .term = term(),
                     .leader = leader(),
                     .members = raft_.members(),
                     .last_index = log_.last_index(),
                     .commit_index = log_.commit(),
                     .applied_index = applied_,
                     .durable_index = machine_.durable_index(),
                     .lacking = has_state() ? std::nullopt : std::optional(log_.base().last_command),
                     .damaged = machine_.damaged(),
                     .has_majority = has_majority(),
                     .behind_floor = raft_.is_behind_floor(),
                     .needs_floor = needs_floor(),
                     .is_emptied = raft_.is_emptied(),
                     .awaits_rescue = raft_.awaits_rescue(),
                     .leader_commit_index = raft_.leader_commit()};
  if (leading()) {
    status.role = GroupStatus::Role::kLeader;
  } else if (!has_state() ||
             (status.standing != Standing::kRecognised && status.standing != Standing::kLeaving)) {
    status.role = GroupStatus::Role::kRecovering;
  }
  for (const auto* nodes : {&raft_.members().voters, &raft_.wanted_voters()}) {
    for (const Address& node : *nodes) {
      if (node != self() && !hears(node) && std::ranges::count(status.missing, node) == 0)
        status.missing.push_back(node);
    }
  }
  status.waiting = why_waiting(status.missing);
  return status;
}

}  // namespace millrace::consensus
