#include "consensus/raft/recovery.h"

namespace millrace::consensus {

void Recovery::on_report(const Address& from, const Report& report) {
  if (report.nonce != nonce_) return;
  reports_[from] = report;
  // What only a learner holds is not committed, and a learner can never stand to make good on it.
  if (std::ranges::count(report.voters, from) == 0) reports_[from].last = {};
  // A follower in the leader's term holds nothing better than the leader's last entry.
  for (const Address& follower : report.confirmed_by) {
    if (follower != self_) reports_[follower] = report;
  }
}

const Report* Recovery::best() const {
  const auto best =
      std::ranges::max_element(reports_, {}, [](const auto& report) { return report.second.last; });
  return best == reports_.end() ? nullptr : &best->second;
}

std::set<Address> Recovery::peers(std::vector<std::vector<Address>> voter_sets) const {
  if (const Report* report = best()) voter_sets.push_back(report->voters);
  std::set<Address> peers;
  for (const auto& voters : voter_sets) peers.insert(voters.begin(), voters.end());
  peers.erase(self_);
  return peers;
}

bool Recovery::covers(const std::vector<Address>& voters) const {
  const size_t others = voters.size() - std::ranges::count(voters, self_);
  const size_t silent = std::ranges::count_if(
      voters, [&](const Address& voter) { return voter != self_ && !has_reported(voter); });
  return silent == 0 || silent + 1 < majority_of(others + 1);
}

void Recovery::conclude(std::vector<std::vector<Address>> voter_sets) {
  const Report* report = best();
  if (report != nullptr) voter_sets.push_back(report->voters);
  if (!std::ranges::all_of(voter_sets, [&](const auto& voters) { return covers(voters); })) return;
  floor_ = report != nullptr ? report->last : EntryId{};
}

}  // namespace millrace::consensus
