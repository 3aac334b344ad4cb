// Both sides of recovering from an old or empty disk. See recovery.h for why it is safe.
#include "consensus/raft/raft.h"

namespace millrace::consensus {
namespace {

constexpr Duration kInquiryInterval = 200ms;

}  // namespace

void Raft::set_standing(Standing standing) { log_.set_ballot({term(), log_.ballot().vote, standing}); }

void Raft::start_recovery() {
  recovery_.emplace(world_.self(), world_.random() | 1);
  inquire();
}

void Raft::vouch_if_blank() {
  if (log_.ballot().standing != Standing::kBlank || !first_members_.votes(world_.self())) return;
  world_.count("raft_replicas_founded_total");
  set_standing(Standing::kTrusted);
  recovery_.reset();
  stand_soon();
}

void Raft::lose_from(LogIndex index) {
  if (leadership_) resign({});
  candidacy_ = Candidacy::kNone;
  log_.truncate_from(index);
  matched_ = acknowledged_ = 0;
  set_standing(Standing::kRecovering);
  start_recovery();
}

std::vector<Address> Raft::awaited_reports() const {
  std::vector<Address> awaited;
  if (informed()) return awaited;
  for (const Address& peer : recovery_->peers(knowledge())) {
    if (!recovery_->has_reported(peer)) awaited.push_back(peer);
  }
  return awaited;
}

// Without a leader the reports are refreshed, since the best of them may have named an entry that was never
// synced.
void Raft::inquire() {
  inquire_at_ = world_.now() + kInquiryInterval;
  if (informed() && leader_) return;
  const std::set<Address> peers = recovery_->peers(knowledge());
  for (const Address& peer : peers) {
    if (world_.hears(peer)) world_.send(peer, Inquiry{recovery_->nonce()});
  }
  conclude_recovery();
}

void Raft::handle(const Address& from, Inquiry& inquiry) {
  Report report{.nonce = inquiry.nonce, .last = log_.last(), .voters = members().voters};
  if (leadership_) report.confirmed_by = leadership_->confirmations_for(from, inquiry.nonce);
  world_.send(from, std::move(report));
}

// The report's term has been adopted by now, as that of any message is.
void Raft::handle(const Address& from, Report& report) {
  if (!recovery_ || (informed() && leader_)) return;
  recovery_->on_report(from, report);
  conclude_recovery();
}

void Raft::conclude_recovery() {
  const bool was_informed = informed();
  recovery_->conclude(knowledge());
  if (was_informed || !informed()) return;
  log_.set_ballot({term(), world_.self(), log_.ballot().standing});
  reply_due_ = true;
}

void Raft::finish_recovery_if_caught_up() {
  if (!recovery_ || !informed() || log_.id_at(log_.synced()) < *recovery_->floor()) return;
  world_.count("raft_recoveries_total");
  set_standing(Standing::kTrusted);
  recovery_.reset();
  reply_due_ = true;
  stand_soon();
}

void Raft::accept_loss(const std::vector<Address>& gone) {
  if (recovery_) {
    for (const Address& peer : gone) recovery_->write_off(peer);
    conclude_recovery();
  }
  Membership survivors{.voters = members().voters};
  std::erase_if(survivors.voters, [&](const Address& voter) { return std::ranges::count(gone, voter) > 0; });
  if (!leader_ && survivors.votes(world_.self()) &&
      survivors.voters.size() < majority_of(members().voters.size())) {
    forced_members_ = std::move(survivors);
  }
}

}  // namespace millrace::consensus
