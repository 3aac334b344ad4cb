#include "consensus/replica.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/prefetch.h"

namespace millrace::consensus {
namespace {

// Proposed and not yet both committed and synced here.
constexpr uint64_t kPendingBytesMax = 16 << 20;
// Synced entries that wait to be applied or sent stay in memory up to this much.
constexpr uint64_t kCachedBytesMax = 4 << 20;
constexpr uint64_t kReplayBytesWhenFit = 2 << 20;
constexpr Duration kDiskDelayWhenFit = 2s;
// Messages that wait for a hung disk are dropped beyond this.
constexpr size_t kOutboxMax = 1024;
constexpr Duration kUnreadableRetry = 200ms;

Raft::Options raft_options(const GroupOptions& options, Lineage node_lineage, bool predates_disk) {
  Membership founders{.voters = options.first_members, .lineages = options.first_lineages};
  if (!options.first_lineages.empty()) founders.last_removal = EntryId{};
  return {node_lineage, std::move(founders), options.prompt_commits, predates_disk && !options.is_expendable};
}

}  // namespace

Replica::Replica(const Services& services, GroupId id, const GroupOptions& options, StateMachine& machine)
    : services_(services),
      runtime_(services.rpc.runtime()),
      id_(id),
      essential_(options.essential),
      machine_(machine),
      log_(services.log.group(id)),
      applied_(machine.durable_index()),
      origin_(runtime_.random()),
      raft_(*this, log_, raft_options(options, services.log.lineage(), id.table < services.first_table)),
      changed_(runtime_) {
  follow_options(options);
  note_recognition();
  wake();
}

Replica::~Replica() {
  for (const Read& read : reads_) read.confirmed.set(false);
  changed_.notify();
}

LogIndex Replica::propose(Bytes command) {
  invariant(leading(), "only a leader proposes");
  invariant(command.size() <= kCommandBytesMax, "a command is within the limit");
  wake();
  return log_.append({term(), Entry::Kind::kCommand, std::move(command)});
}

bool Replica::has_room() const {
  return log_.bytes_between(std::min(log_.commit(), log_.synced()), log_.last_index()) < kPendingBytesMax &&
         !is_full() && !lives_on_reserve();
}

bool Replica::has_room_in_reserve() const {
  const uint64_t pending_bytes =
      log_.bytes_between(std::min(log_.commit(), log_.synced()), log_.last_index());
  return lives_on_reserve() && burdensome_command() == 0 && services_.reserve.holds_windows(pending_bytes);
}

bool Replica::lives_on_reserve() const {
  const Leadership* leadership = raft_.leadership();
  if (room() >= Room::kReserve) return room() == Room::kReserve;
  return leadership != nullptr && leadership->needs_reserves();
}

bool Replica::reserve_holds(uint64_t bytes) const {
  return room() == Room::kReserve && burdensome_command() == 0 && services_.reserve.holds(bytes);
}

bool Replica::is_full() const {
  return (is_down_to_reserve() || burdensome_command() != 0) && log_.last_index() >= machine_.awaited_index();
}

bool Replica::confirm_wanted_voters(Instant since) {
  if (services_.voters_current_at >= since) return true;
  services_.voters_doubted.notify();
  return false;
}

Task<Result<LogIndex>> Replica::read_index() {
  if (!leading()) co_return fail(sqlstate::kUnavailable, "this node does not lead the group");
  const Read read{raft_.leadership()->start_round(), log_.commit(), Future<bool>(runtime_)};
  reads_.push_back(read);
  wake();
  if (co_await read.confirmed) co_return read.index;
  co_return fail(sqlstate::kUnavailable, "leadership was lost before it could be confirmed");
}

void Replica::follow_options(const GroupOptions& options) { raft_.set_holders(options.holders); }

void Replica::follow_node(const Rescue* rescue, bool stopped) {
  raft_.set_stopped(stopped);
  if (rescue == nullptr ? rescue_.has_value() : rescue_ != *rescue) {
    rescue_ = rescue == nullptr ? std::nullopt : std::optional(*rescue);
    follow_rescue();
  }
  wake();
}

void Replica::set_voters(std::vector<Address> voters) {
  raft_.set_voters(std::move(voters));
  if (!wants_tick_) wake();
}

void Replica::set_may_rest(bool may_rest) {
  if (std::exchange(may_rest_, may_rest) && !may_rest) wake();
}

bool Replica::is_resting() const {
  return may_rest_ && raft_.is_resting() && has_state() && applied_ == log_.last_index() &&
         outlook_.has_majority && unreadable_ <= log_.base().last.index && !needs_floor();
}

Membership Replica::members() const {
  const Membership& committed = log_.members_at(log_.commit());
  return committed.voters.empty() ? raft_.members() : committed;
}

std::optional<EntryId> Replica::floor_with(const std::vector<Address>& voters) const {
  const Membership& committed = log_.members_at(log_.commit());
  if (!leading() || !committed.learners.empty() || !std::ranges::is_permutation(committed.voters, voters))
    return {};
  return log_.id_at(log_.commit());
}

bool Replica::needs_floor() const {
  const EntryId floor = log_.ballot().floor;
  if (leading() && raft_.members().last_removal.value_or(EntryId{0, 1}) > floor) return true;
  const std::vector<Address>& wanted = raft_.wanted_voters();
  return !wanted.empty() && std::ranges::count(wanted, self()) == 0;
}

bool Replica::transfer_leadership(const Address& to) {
  if (!leading() || !raft_.members().votes(to) || !raft_.leadership()->ready_since(to)) return false;
  successor_ = to;
  wake();
  return true;
}

void Replica::renew() {
  outbox_.clear();
  raft_.renew(services_.log.lineage());
  note_recognition();
  after_event();
}

void Replica::resume() {
  raft_.resume(services_.log.lineage());
  note_recognition();
  after_event();
}

Fitness Replica::fitness() const {
  if (!has_state() ||
      std::max(services_.log.write_delay(), runtime_.disk().read_delay()) > kDiskDelayWhenFit ||
      room() != Room::kEnough || machine_.cannot_persist())
    return Fitness::kUnfit;
  if (log_.bytes_between(applied_, log_.commit()) > kReplayBytesWhenFit) return Fitness::kBehind;
  return services_.log.last_write_delay() > kDiskDelayWhenFit ? Fitness::kSlow : Fitness::kFit;
}

// Each pass finds its addresses in what the last one asked for.
void Replica::prefetch(std::span<Replica* const> replicas) {
  for (const Replica* replica : replicas) prefetch_object(*replica);
  for (const Replica* replica : replicas) {
    prefetch_object(replica->log_);
    prefetch_object(replica->machine_);
    if (const Leadership* leadership = replica->raft_.leadership()) leadership->prefetch();
  }
  for (const Replica* replica : replicas) replica->log_.prefetch_end();
}

void Replica::on_message(const Address& from, Message message) {
  raft_.on_message(from, std::move(message));
  after_event();
}

void Replica::on_peer_event(const Address& peer, Peers::Event event) {
  switch (event) {
    case Peers::Event::kLost:
      raft_.on_peer_lost(peer);
      break;
    case Peers::Event::kFound:
      raft_.on_peer_found(peer);
      break;
    case Peers::Event::kRestarted:
      std::erase_if(outbox_, [&](const auto& queued) { return queued.first == peer; });
      raft_.on_peer_restarted(peer);
      break;
  }
  after_event();
}

void Replica::tick() {
  wants_tick_ = false;
  raft_.set_may_rest(may_rest_ && fitness() == Fitness::kFit);
  raft_.tick();
  const bool majority = has_majority();
  if (std::exchange(outlook_.has_majority, majority) != majority) changed_.notify();
  if (!restoring_ && !needs_snapshot() && outruns_disk()) machine_.persist_through(log_.base().last_command);
  if (const LogIndex command = burdensome_command()) machine_.persist_through(command);
  if (unreadable_ > log_.base().last.index) release_through(unreadable_, true, true);
  after_event();
}

void Replica::after_event() {
  update_leading();
  wake();
}

void Replica::flush() {
  raft_.flush();
  if (successor_) raft_.hand_over(*std::exchange(successor_, std::nullopt));
  update_leading();
  apply_committed();
  update_leading();
  answer_reads();
  send_queued();
  if (log_.has_unwritten()) services_.log.note_change(id_, log_);
  evict();
  arm_election_timer();
  announce_changes();
  if (wants_tick_ || is_resting()) return;
  wants_tick_ = true;
  services_.awake.push_back(id_);
}

void Replica::update_leading() {
  const Leadership* leadership = raft_.leadership();
  const bool leads = leadership != nullptr && has_state() && log_.commit() >= leadership->first_index() &&
                     applied_ >= leadership->first_index();
  if (leading() && (!leads || leading_term_ != term())) {
    leading_term_ = 0;
    for (const Read& read : std::exchange(reads_, {})) read.confirmed.set(false);
    machine_.on_leading(false);
  }
  if (!leads || leading() || needs_snapshot()) return;
  // A machine that was rebuilt while its replica led has proposals of this same term that it knows nothing
  // of.
  if (applied_ < log_.last_command_through(log_.last_index())) return;
  spdlog::debug("group {}.{} is led here in term {}, from {}", id_.table, id_.index, term(), applied_);
  leading_term_ = term();
  machine_.on_leading(true);
}

void Replica::answer_reads() {
  if (reads_.empty()) return;
  const uint64_t confirmed = raft_.leadership()->confirmed_round();
  while (!reads_.empty() && reads_.front().round <= confirmed && reads_.front().index <= applied_) {
    reads_.front().confirmed.set(true);
    reads_.pop_front();
  }
}

void Replica::send(const Address& to, Message::Body body) {
  Message message{term(), std::move(body)};
  if (log_.state_synced() && outbox_.empty()) {
    services_.peers.send(to, id_, std::move(message));
  } else if (outbox_.size() < kOutboxMax) {
    outbox_.emplace_back(to, std::move(message));
  }
}

void Replica::send_queued() {
  if (!log_.state_synced()) return;
  for (auto& [to, message] : outbox_) services_.peers.send(to, id_, std::move(message));
  outbox_.clear();
}

void Replica::evict() {
  const Leadership* leadership = raft_.leadership();
  log_.evict_through(leadership != nullptr ? std::min(applied_, leadership->sent_through()) : applied_);
  // After a restart every group replays at once, and it will be long before any needs its newest entries.
  const bool replays =
      leadership == nullptr && log_.bytes_between(applied_, log_.first_in_memory() - 1) > kReplayBytesWhenFit;
  const uint64_t cached_bytes_max = restoring_ || replays ? 0 : kCachedBytesMax;
  while (log_.bytes_between(log_.first_in_memory() - 1, log_.synced()) > cached_bytes_max) {
    log_.evict_through(log_.first_in_memory());
  }
}

void Replica::arm_election_timer() {
  const std::optional<Instant> deadline = raft_.deadline();
  if (std::exchange(election_timer_at_, deadline) == deadline) return;
  election_timer_.reset();
  if (!deadline) return;
  election_timer_ = runtime_.after(std::max(*deadline - now(), Duration::zero()), [this] { tick(); });
}

void Replica::announce_changes() {
  const LogIndex membership = log_.last_membership_index();
  const Outlook outlook{term(),     raft_.leader().has_value(), leading(), outlook_.has_majority,
                        membership, membership <= log_.commit()};
  if (std::exchange(outlook_, outlook) == outlook) return;
  note_recognition();
  changed_.notify();
}

void Replica::load_for(const Address& follower, LogIndex first, LogIndex last) {
  tasks_.spawn(load_and_send(follower, first, last));
}

Task<> Replica::load_and_send(Address follower, LogIndex first, LogIndex last) {
  const Term asked_in = term();
  SharedLog::Loaded loaded = co_await services_.log.load(id_, first, last);
  if (loaded.damaged) on_unreadable(first + loaded.entries.size());
  if (loaded.damaged && loaded.entries.empty()) co_await sleep(runtime_, kUnreadableRetry);
  if (raft_.leadership() == nullptr || term() != asked_in) co_return;
  raft_.leadership()->on_loaded(follower, first, std::move(loaded.entries));
  wake();
}

void Replica::on_unreadable(LogIndex index) {
  if (index <= unreadable_) return;
  spdlog::error("entry {} of group {}.{} is damaged in the log; repairing it", index, id_.table, id_.index);
  count("log_entries_damaged_total");
  if (index <= std::min(applied_, log_.commit()) && !needs_snapshot()) {
    unreadable_ = index;
  } else {
    raft_.lose_from(index);
  }
  after_event();
}

}  // namespace millrace::consensus
