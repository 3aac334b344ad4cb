#include "consensus/raft/leadership.h"

#include "base/codec.h"
#include "base/prefetch.h"

namespace millrace::consensus {
namespace {

constexpr uint64_t kBatchBytesMax = 512 << 10;
// Sent to one follower and not yet synced there.
constexpr uint64_t kWindowBytes = 2 << 20;
// A follower that owes an answer and has been silent this long is asked again.
constexpr Duration kResendInterval = 200ms;
// Under load, commits ride on the next entries well within this.
constexpr Duration kCommitNoticeDelay = 40ms;
// A follower that is full only until its next flush should not have to fetch a snapshot.
constexpr Duration kFullPatience = 3s;

// A node's quiet groups all speak in the first tick of an interval, and so share an envelope and its answer.
// One that has spoken out of step is back in step after two, neither of which is late.
bool is_keep_alive_due(Instant sent_at, Instant now) {
  const Instant interval_began = now - now.time_since_epoch() % kKeepAliveInterval;
  return sent_at < interval_began && now - sent_at >= kKeepAliveInterval / 2;
}

}  // namespace

Leadership::Leadership(Surroundings& world, GroupLog& log, const Membership& members, Lineage lineage)
    : world_(world), log_(log), first_index_(log.last_index() + 1), lineage_(lineage) {
  change_members(members);
}

void Leadership::prefetch() const {
  for (const auto& follower : followers_) prefetch_object(follower);
}

void Leadership::change_members(const Membership& members) {
  const LogIndex index = log_.append({log_.ballot().term, Entry::Kind::kMembership, to_stored(members)});
  for (auto next = followers_.begin(); next != followers_.end();) {
    next = members.includes(next->first) ? std::next(next) : followers_.erase(next);
  }
  for (const auto* nodes : {&members.voters, &members.learners}) {
    for (const Address& node : *nodes) {
      if (node == world_.self()) continue;
      const Lineage named = members.lineage_of(node);
      const Follower unheard{
          .next = index, .lineage = named, .attempt = ++attempts_, .heard_at = world_.now()};
      Follower& follower = followers_.try_emplace(node, unheard).first->second;
      follower.votes = nodes == &members.voters;
      follower.named = named;
    }
  }
  members_changed_at_ = world_.now();
  votes_ = members.votes(world_.self());
  recognised_ = members.recognises(world_.self(), lineage_);
  note_recognition();
}

void Leadership::note_recognition() {
  has_unrecognised_ = votes_ && !recognised_;
  for (const auto& [address, follower] : followers_)
    has_unrecognised_ |= follower.votes && !follower.is_recognised();
}

void Leadership::on_reply(const Address& from, const AppendReply& reply) {
  const auto found = followers_.find(from);
  if (found == followers_.end() || reply.stamp.attempt != found->second.attempt) return;
  Follower& follower = found->second;
  follower.heard_at = world_.now();
  if (std::exchange(follower.lineage, reply.lineage) != reply.lineage) {
    follower.synced = follower.round_confirmed = 0;
    note_recognition();
  }
  follower.asked_at = reply.stamp.sent_at;
  follower.rests = follower.was_told_to_rest && follower.asked_at == follower.sent_at;
  follower.has_state = reply.has_state;
  follower.full = reply.full;
  follower.slow = reply.slow;
  follower.down_to_reserve = reply.down_to_reserve;
  follower.is_emptied = reply.is_emptied;
  follower.pressure_percent = reply.pressure_percent;
  follower.round_confirmed = std::max(follower.round_confirmed, reply.stamp.round);
  if (!reply.accepted) {
    world_.count("raft_appends_rejected_total");
    probe(follower, std::min(reply.index, log_.last_index()) + 1);
    follower.due = !reply.full;
    return;
  }
  follower.probing = false;
  follower.next = std::max(follower.next, reply.index + 1);
  follower.synced = std::max(follower.synced, reply.synced);
  const bool may_lead = reply.ready && (!follower.votes || follower.is_recognised());
  if (!may_lead || log_.bytes_between(follower.synced, log_.commit()) > kWindowBytes) {
    follower.ready_since.reset();
  } else if (!follower.ready_since) {
    follower.ready_since = world_.now();
  }
}

void Leadership::probe(Follower& follower, LogIndex next) {
  follower.next = next;
  follower.synced = std::min(follower.synced, next - 1);
  follower.probing = follower.due = true;
  follower.attempt = ++attempts_;
  follower.ready_since.reset();
}

void Leadership::forget(const Address& follower) {
  const auto found = followers_.find(follower);
  if (found == followers_.end()) return;
  probe(found->second, log_.last_index() + 1);
  found->second.synced = 0;
}

void Leadership::poke(const Address& follower) {
  if (const auto found = followers_.find(follower); found != followers_.end()) found->second.due = true;
}

bool Leadership::owes(const Follower& follower) const {
  return follower.probing || follower.synced < log_.last_index() || !follower.ready_since ||
         follower.round_confirmed < round_;
}

bool Leadership::is_resting() const {
  return std::ranges::all_of(followers_, [this](const auto& named) {
    const auto& [address, follower] = named;
    return !world_.hears(address) ||
           (follower.rests && !owes(follower) && follower.commit_sent == log_.commit());
  });
}

void Leadership::tick(bool may_rest) {
  may_rest_ = may_rest;
  const Instant now = world_.now();
  for (auto& [address, follower] : followers_) {
    const Duration quiet = now - follower.sent_at;
    if (owes(follower)) {
      follower.due |= quiet >= kResendInterval;
    } else if (may_rest && follower.rests) {
      follower.due |= quiet >= kRestingKeepAliveInterval;
    } else {
      follower.due |= is_keep_alive_due(follower.sent_at, now);
    }
    follower.due |= quiet >= kCommitNoticeDelay && !follower.probing && follower.commit_sent < log_.commit();
    if (!reaches(address)) follower.ready_since.reset();
  }
}

// Most turns bring no acknowledgement, and this is far cheaper than a quorum.
bool Leadership::may_commit_more() const {
  bool votes_alone = true;
  for (const auto& [address, follower] : followers_) {
    if (follower.votes && follower.synced > log_.commit()) return true;
    votes_alone &= !follower.votes;
  }
  return votes_alone;
}

void Leadership::flush(bool prompt_commits) {
  if (may_commit_more()) {
    // Entries of earlier terms are committed only through one of this term (Raft, section 5.4.2).
    const LogIndex agreed = quorum_value(log_.synced(), &Follower::synced);
    if (agreed >= first_index_) log_.commit_through(agreed);
  }

  for (auto& [address, follower] : followers_) {
    follower.due |= follower.round_sent < round_;
    follower.due |= prompt_commits && !follower.probing && follower.commit_sent < log_.commit();
    if ((!follower.due && follower.next > log_.last_index()) || !world_.hears(address)) continue;
    if (follower.next <= log_.base().last.index || must_skip_ahead(follower)) {
      if (!follower.probing) probe(follower, follower.next);
      if (follower.due) send_rebase(address, follower);
      continue;
    }
    if (!follower.probing && !follower.full) feed(address, follower);
    if (follower.due) send_append(address, follower, {});
  }
}

// A voter is recognised by commits of all the voters, and one that is full has no room for what it has
// missed. It may give that up once all the others have it.
bool Leadership::must_skip_ahead(const Follower& full) const {
  if (!full.full || !full.votes || !has_unrecognised_ || full.next > log_.commit()) return false;
  if (log_.last_membership_index() <= log_.commit() || world_.now() - members_changed_at_ < kFullPatience)
    return false;
  size_t others = 0;
  for (const auto& [address, other] : followers_) {
    if (&other == &full || !other.votes) continue;
    if (!other.has_state || other.synced < log_.last_membership_index()) return false;
    ++others;
  }
  return others > 0;
}

void Leadership::feed(const Address& address, Follower& follower) {
  // Nothing is known of a follower that has not answered in this term, so its window starts with the term.
  const LogIndex acknowledged =
      follower.synced > 0 ? follower.synced : std::min(first_index_, follower.next) - 1;
  while (!follower.loading && follower.next <= log_.last_index() &&
         log_.bytes_between(acknowledged, follower.next - 1) < kWindowBytes) {
    if (follower.next < log_.first_in_memory()) {
      follower.loading = true;
      world_.load_for(address, follower.next,
                      log_.batch_end(follower.next, log_.first_in_memory() - 1, kBatchBytesMax));
      return;
    }
    const LogIndex end = log_.batch_end(follower.next, log_.last_index(), kBatchBytesMax);
    std::vector<Entry> entries;
    entries.reserve(end - follower.next + 1);
    for (LogIndex index = follower.next; index <= end; ++index) entries.push_back(log_.at(index));
    send_append(address, follower, std::move(entries));
  }
}

void Leadership::on_loaded(const Address& follower, LogIndex first, std::vector<Entry> entries) {
  const auto found = followers_.find(follower);
  if (found == followers_.end()) return;
  found->second.loading = false;
  if (entries.empty() || found->second.probing || found->second.next != first) return;
  if (first > log_.base().last.index) send_append(follower, found->second, std::move(entries));
}

Stamp Leadership::stamp(Follower& follower) {
  follower.due = false;
  follower.sent_at = world_.now();
  follower.was_told_to_rest = may_rest_;
  if (std::exchange(follower.rests, false))
    follower.heard_at = follower.sent_at;  // Its silence counts from here.
  follower.round_sent = round_;
  return {round_, follower.attempt, follower.sent_at};
}

void Leadership::send_append(const Address& address, Follower& follower, std::vector<Entry> entries) {
  const EntryId previous = log_.id_at(follower.next - 1);
  follower.next += entries.size();
  follower.commit_sent = log_.commit();
  std::optional<uint64_t> needed_bytes;
  if (follower.down_to_reserve && follower.votes && needs_reserves())
    needed_bytes = log_.bytes_between(previous.index, log_.last_index());
  world_.send(address, Append{stamp(follower), previous, std::move(entries), log_.commit(), replicated(),
                              log_.last_membership_index(), needed_bytes, may_rest_});
}

void Leadership::send_rebase(const Address& address, Follower& follower) {
  // A leader that itself lacks a snapshot must not make the follower give up a state that may be the last.
  if (!world_.has_state()) return;
  if (!must_skip_ahead(follower))
    return world_.send(address, Rebase{stamp(follower), log_.base(), log_.commit() < first_index_});
  const LogIndex commit = log_.commit();
  const Base base{log_.id_at(commit), log_.last_command_through(commit), log_.members_at(commit)};
  world_.send(address, Rebase{stamp(follower), base, true});
}

Quorum Leadership::start_quorum(uint64_t own) const {
  Quorum quorum;
  if (votes_) quorum.add({own, recognised_, world_.has_state()});
  return quorum;
}

uint64_t Leadership::quorum_value(uint64_t own, uint64_t Follower::* field) const {
  const Instant expired = world_.now() - kAnswerLifetime;
  Quorum quorum = start_quorum(own);
  for (const auto& [address, follower] : followers_) {
    if (!follower.votes) continue;
    quorum.add(follower.answer(follower.asked_at > expired ? follower.*field : 0));
  }
  return quorum.value();
}

bool Leadership::is_logged_by_quorum() const {
  const Instant expired = world_.now() - kAnswerLifetime;
  Quorum quorum = start_quorum(log_.synced());
  for (const auto& [address, follower] : followers_) {
    if (!follower.votes) continue;
    quorum.add({follower.asked_at > expired ? follower.synced : 0, follower.is_recognised(), true,
                follower.is_emptied});
  }
  return quorum.value() >= first_index_;
}

uint64_t Leadership::start_round() { return ++round_; }

uint64_t Leadership::confirmed_round() const { return quorum_value(round_, &Follower::round_confirmed); }

bool Leadership::reaches(const Address& follower) const {
  const auto found = followers_.find(follower);
  return found != followers_.end() && world_.hears(follower) &&
         (found->second.rests || world_.now() - found->second.heard_at < kGroupSilenceMax);
}

bool Leadership::reaches_quorum(std::string_view leaving) const {
  Quorum quorum = start_quorum(1);
  for (const auto& [address, follower] : followers_) {
    if (follower.votes && address != leaving)
      quorum.add({reaches(address), follower.is_recognised(), true, follower.is_emptied});
  }
  return quorum.value() > 0;
}

bool Leadership::can_commit() const {
  Quorum quorum = start_quorum(1);
  for (const auto& [address, follower] : followers_) {
    if (follower.votes) quorum.add(follower.answer(reaches(address)));
  }
  return quorum.value() > 0;
}

bool Leadership::needs_reserves() const {
  if (std::ranges::none_of(std::views::values(followers_), &Follower::down_to_reserve)) return false;
  Quorum quorum = start_quorum(1);
  for (const auto& [address, follower] : followers_) {
    if (follower.votes) quorum.add(follower.answer(reaches(address) && !follower.down_to_reserve));
  }
  return quorum.value() == 0;
}

uint8_t Leadership::pressure_percent() const {
  std::optional<uint8_t> least;
  for (const auto& [address, follower] : followers_) {
    if (follower.votes && follower.has_state && (!least || follower.pressure_percent < *least) &&
        reaches(address))
      least = follower.pressure_percent;
  }
  return least.value_or(0);
}

bool Leadership::has_renaming_due() const {
  if (!has_unrecognised_) return false;
  return (votes_ && !recognised_) ||
         std::ranges::any_of(std::views::values(followers_), [&](const Follower& follower) {
           return follower.votes && !follower.is_recognised() &&
                  (follower.named != kNoLineage || follower.synced >= log_.last_membership_index());
         });
}

Lineage Leadership::lineage_of(const Address& node) const {
  return node == world_.self() ? lineage_ : followers_.at(node).lineage;
}

bool Leadership::has_caught_up(const Address& node) const {
  return (node == world_.self() ? log_.synced() : followers_.at(node).synced) >= log_.last_membership_index();
}

std::optional<Instant> Leadership::ready_since(const Address& follower) const {
  return reaches(follower) ? followers_.at(follower).ready_since : std::nullopt;
}

bool Leadership::can_succeed(const Address& follower) const {
  return ready_since(follower) && followers_.at(follower).next > log_.last_index();
}

LogIndex Leadership::replicated() const {
  LogIndex least = log_.synced();
  for (const auto& [address, follower] : followers_) least = std::min(least, follower.synced);
  return least;
}

LogIndex Leadership::sent_through() const {
  LogIndex least = log_.last_index();
  for (const auto& [address, follower] : followers_) {
    if (!follower.probing && follower.next >= log_.first_in_memory())
      least = std::min(least, follower.next - 1);
  }
  return least;
}

}  // namespace millrace::consensus
