// What a replica does when its own memory fails, or the group's has.
#include "base/codec.h"
#include "consensus/raft/raft.h"

namespace millrace::consensus {

void Raft::lose_from(LogIndex index) {
  if (leadership_) resign({});
  log_.truncate_from(index);
  take_new_lineage();
}

void Raft::take_new_lineage() {
  log_.set_lapse(world_.random());
  withdraw();
  matched_ = acknowledged_ = 0;
}

// They are all struck out, so the election needs every one of them, and the best of their logs wins.
void Raft::carry_on_with(std::vector<Address> survivors) {
  if (leader_) return;
  withdraw();
  forced_members_ = Membership{.voters = std::move(survivors)};
  forced_at_ = world_.now();
  stand_soon();
}

// If not all the survivors were told, they may elect nobody. The group can then go on with a voter that is
// back.
void Raft::take_back(const Address& voter) {
  constexpr Duration kPatience = 10s;
  if (!forced_members_ || forced_members_->votes(voter) || world_.now() - forced_at_ < kPatience) return;
  forced_members_.reset();
  withdraw();
}

void Raft::carry_on_alone(bool keep_log) {
  adopt_term(term() + 1);
  if (!keep_log) log_.reset({});
  carry_on_with({world_.self()});
}

// So it is after most of the voters have rebooted, and just so if their disks are old. Only those outside the
// group can tell, by what they have seen of it.
bool Raft::doubts_most_logs() const {
  const Membership& members = this->members();
  const auto is_recognised = [&](const auto& vote) { return members.recognises(vote.first, vote.second); };
  return (log_.last_index() > 0 || !members.lineages.empty()) &&
         std::cmp_less(std::ranges::count_if(supporters_, is_recognised), majority_of(members.voters.size()));
}

// The time puts it past an earlier leap that was lost too.
Term Raft::term_past_all_lost() {
  const Term by_time = std::max<int64_t>(micros(world_.wall_time()), 0);
  return std::max(term() + kTermsSkippedInDoubt, by_time) + world_.random() % kTermsSkippedInDoubt;
}

// All the voters are a quorum whatever their disks, so the group goes on when empty nodes replace most of it.
// Waiting for `recover` instead would also stop a group that is merely new, and whose founders have rebooted.
bool Raft::has_lost_most_logs() const {
  const Membership& members = this->members();
  const auto has_lost_its_log = [&](const Address& voter) {
    const bool is_empty = voter == world_.self() ? log_.last_index() == 0 : empty_supporters_.contains(voter);
    return is_empty && !members.recognises(voter, supporters_.at(voter)) &&
           (log_.last_index() > 0 || members.lineages.contains(voter));
  };
  return !forced_members_ &&
         std::cmp_greater(2 * std::ranges::count_if(members.voters, has_lost_its_log), members.voters.size());
}

// A survivor that falls back on its files has no log, so even an empty replica's would pass for as good.
bool Raft::would_undo_recovery(const Address& candidate, EntryId last) const {
  if (forced_members_) return !forced_members_->votes(candidate);
  return log_.last_index() == 0 && world_.has_state() && last.index < world_.applied();
}

// Terms never fall along a log, so a later term cannot lie before the base.
bool Raft::contradicts_committed(EntryId id) const {
  if (id.index > log_.commit()) return false;
  return id.index < log_.base().last.index ? id.term > log_.base().last.term : !log_.holds(id);
}

// A replica learns late that an entry is committed. One that was given up therefore keeps even the commands
// that it has no word of.
bool Raft::was_given_up_for(const Entry& entry, LogIndex index) const {
  if (entry.kind != Entry::Kind::kMembership || log_.last_command_through(log_.last_index()) < index)
    return false;
  const auto members = from_stored<Membership>(entry.data);
  return members.last_loss == entry.term && !members.votes(world_.self());
}

// What a leader has had since the loss was not lost. Terms do not tell, since each side counts its own.
bool Raft::may_have_been_given_up_in(Term loss) const {
  return log_.has_commands_from_before(loss, agreed_loss_ >= loss ? agreed_ : 0);
}

bool Raft::was_given_up_before(const Base& base) const {
  return !base.members.votes(world_.self()) && may_have_been_given_up_in(base.members.last_loss);
}

// No leader calls on a replica that is not wanted, so none would find it out.
void Raft::set_voters(std::vector<Address> voters, Term last_loss) {
  wanted_voters_ = std::move(voters);
  if (diverged_ || std::ranges::count(wanted_voters_, world_.self()) > 0) return;
  if (!may_have_been_given_up_in(last_loss)) return;
  lose_leader();
  diverge();
}

// Replicas that the survivors of a loss had given up, or never knew of, can be a majority of their own. Their
// leader's term may be any. The survivors may have called on only one of its followers, so that tells it too.
bool Raft::turns_away(const Address& leader, Term last_loss) {
  const bool survivors_call = world_.now() - superseded_at_ <= kGroupSilenceMax;
  const Term known =
      std::max(survivors_call ? superseded_in_ : 0, diverged_ ? 0 : log_.members_at(log_.commit()).last_loss);
  if (last_loss >= known) return false;
  world_.send(leader, Hello{known});
  return true;
}

// That leader and its followers stop, or they would go on acknowledging writes.
bool Raft::yields_to(const Address& from, Term loss) {
  if (loss <= last_logged_loss() || diverged_) return false;
  if (leadership_ ? !leadership_->reaches_quorum() : leader_ != from) return false;
  if (leadership_) {
    for (const Address& voter : members().voters) {
      if (voter != world_.self() && voter != from) world_.send(voter, Hello{loss});
    }
  }
  lose_leader();
  diverge();
  return true;
}

void Raft::diverge() {
  diverged_ = true;
  withdraw();
  world_.on_diverged();
}

bool Raft::discard_if_diverged() {
  if (!std::exchange(diverged_, false)) return false;
  log_.reset({});
  take_new_lineage();
  return true;
}

}  // namespace millrace::consensus
