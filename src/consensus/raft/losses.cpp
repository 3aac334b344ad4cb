// What a replica does when its own memory fails, or the group's has.
#include "base/codec.h"
#include "consensus/raft/raft.h"

namespace millrace::consensus {

void Raft::lose_from(LogIndex index) {
  if (leadership_) resign({});
  log_.truncate_from(index);
  take_new_lineage();
}

// A leader that has gone back may have given other entries the same term and indexes before. Nobody has
// counted its own copies of those that are not committed, so it can drop them as a crash could have.
void Raft::renew(Lineage node_lineage) {
  options_.node_lineage = node_lineage;
  if (leadership_) resign({});
  const LogIndex doubted = std::max(log_.commit() + 1, first_led_.index);
  if (log_.last().term == first_led_.term && doubted <= log_.last_index()) log_.truncate_from(doubted);
  take_new_lineage();
}

void Raft::resume(Lineage node_lineage) {
  options_.node_lineage = node_lineage;
  withdraw();
}

void Raft::take_new_lineage() {
  log_.set_lapse(world_.random());
  withdraw();
  matched_ = acknowledged_ = 0;
}

void Raft::stand_aside() {
  leadership_ ? resign({}) : lose_leader();
  wait_until_ = {};
}

void Raft::set_stopped(bool stopped) {
  if (std::exchange(stopped_, stopped) != stopped) stand_aside();
}

// The voters are all struck out, which is why the election needs every one of them.
void Raft::set_rescue(const Rescue* rescue) {
  if (rescue == nullptr) return rescue_.reset();
  if (rescue_ == *rescue) return;
  if (log_.last_loss() < rescue->term) stand_aside();
  rescue_ = *rescue;
  rescue_members_ = {.voters = rescue->voters};
}

void Raft::fall_back_on_machine() { log_.reset({}); }

// A rescue admits it only once its loss is logged, since until then the rescue may lapse.
void Raft::note_admission() {
  const Membership& members = this->members();
  if ((rescue_ && !awaits_rescue()) || members.recognises(world_.self(), lineage()) ||
      std::ranges::count(members.learners, world_.self()) > 0)
    log_.note_admission();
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
  return std::max({term() + kTermsSkippedInDoubt, by_time, awaits_rescue() ? rescue_->term : 0}) +
         world_.random() % kTermsSkippedInDoubt;
}

bool Raft::would_undo_rescue(const VoteRequest& request) const {
  if (awaits_rescue()) return !request.is_rescue && request.last.term < rescue_->term;
  // A survivor that falls back on its files has no log, so even an empty replica's would pass for as good.
  return log_.last_index() == 0 && world_.has_state() && request.last.index < world_.applied();
}

// Only now that a leader has been elected, since until then another rescue may need what this replica holds.
void Raft::yield_to_rescue() {
  rescue_.reset();
  log_.reset({});
  take_new_lineage();
  world_.on_passed_over();
}

// Returns the members with which the winner of a rescue's election begins its term.
Membership Raft::log_loss() {
  Membership members = rescue_members_;
  members.last_removal = {term(), std::max(world_.applied(), log_.last_index()) + 1};
  members.last_loss = term();
  if (world_.applied() > log_.last_index()) outrun_log(members);
  // The machine would take a new command at the index of a lost one for one that it has stored.
  while (log_.last_index() < world_.awaited())
    log_.append({term(), Entry::Kind::kMembership, to_stored(members)});
  return members;
}

// Only after a loss does the machine have commands that no log has. Followers get them by snapshot.
void Raft::outrun_log(const Membership& members) {
  world_.count("raft_logs_outrun_total");
  log_.reset({{term(), world_.applied()}, world_.applied(), members});
}

// Terms never fall along a log, so a later term cannot lie before the base.
bool Raft::contradicts_committed(EntryId id) const {
  if (id.index > log_.commit()) return false;
  return id.index < log_.base().last.index ? id.term > log_.base().last.term : !log_.holds(id);
}

void Raft::diverge() {
  set_stopped(true);
  world_.on_diverged();
}

}  // namespace millrace::consensus
