#include "consensus/host.h"

#include <spdlog/spdlog.h>

#include <boost/container/flat_map.hpp>
#include <boost/container/static_vector.hpp>

#include <set>

#include "consensus/protocol.h"
#include "consensus/replica.h"

namespace millrace::consensus {
namespace {

// A segment that has been the oldest for this long has machines persist, so that quiet groups do not grow the
// log.
constexpr Duration kSegmentPatience = 60s;
// A log that has been too large for this long without releasing a segment is stuck, and not merely behind.
constexpr Duration kReleasePatience = 60s;

constexpr size_t kUrgedAtOnceMax = 64;
constexpr size_t kForcedAtOnceMax = 1024;

constexpr size_t kPrefetchedMax = 256;  // Replicas. More would push each other out of the cache.
// A tick comes this much early if the replicas are at work anyway, which saves a wake-up with a cold cache.
constexpr Duration kTickSlack = Peers::kTickInterval / 5;

// After a reboot, messages wait up to this long for a peer to hand the witness back. An answer under the new
// lineage would get the old one struck out.
constexpr Duration kDepositWait = 250ms;
constexpr Duration kAllocationPause = 1s;
constexpr Duration kStopPatience = 1s;  // For each answer.

uint64_t disk_reserve_bytes(const HostOptions& options) { return options.log_bytes_max / 32; }

Duration delay_of(const SharedLog& log) { return std::max(log.write_delay(), log.last_write_delay()); }

std::vector<GroupId> distinct(std::vector<GroupId> ids) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

}  // namespace

class Host::Impl {
 public:
  Impl(Rpc& rpc, HostOptions options)
      : runtime(rpc.runtime()),
        options(options),
        log(runtime, options.segment_bytes, [this](GroupId id) { on_synced(id); }),
        continuity_(runtime, log),
        peers_(rpc, {std::bind_front(&Impl::on_messages, this), std::bind_front(&Impl::on_peer_event, this),
                     std::bind_front(&Continuity::testimony_for, &continuity_),
                     std::bind_front(&Impl::on_testimony, this)}),
        snapshots_(rpc, {options.snapshot_bytes_per_second, 2 * disk_reserve_bytes(options)},
                   std::bind_front(&Impl::take_snapshot, this), [this] { return delay_of(log); }),
        services_{
            rpc, log, peers_, snapshots_, reserve_, voters_doubted, awake_, [this](GroupId id) { wake(id); }},
        oldest_since_(runtime.now()),
        log_bytes_(runtime.metrics()["log_bytes"]),
        log_full_(runtime.metrics()["log_full"]),
        keeping_witnesses_(rpc.serve<KeepWitness>(std::bind_front(&Impl::keep_witness, this))) {
    if (continuity_.awaits_deposit()) held_messages_.emplace();
    check_machine();
    note_whether_full(free_disk_bytes());
    tasks_.spawn(keep_ticking());
    tasks_.spawn(keep_room_allocated());
  }

  Group& open(GroupId id, const GroupOptions& options, StateMachine& machine) {
    invariant(find(id) == nullptr, "a group is opened once");
    invariant(!options.first_members.empty(), "a group has members");
    log.group(id).raise_floor(options.floor);
    auto replica = std::make_unique<Replica>(services_, id, options, machine);
    replica->follow_node(rescue_of(id), stopped);
    return *replicas_.emplace(id, std::move(replica)).first->second;
  }

  void close(GroupId id) {
    const auto found = replicas_.find(id);
    if (found == replicas_.end()) return;
    std::unique_ptr<Replica> closed = std::move(found->second);
    replicas_.erase(found);
    closed.reset();
    tasks_.spawn(snapshots_.discard(id));
  }

  void drop(GroupId id) {
    close(id);
    const GroupLog* stored = find_log(id);
    if (stored == nullptr) return;
    const EntryId floor = stored->ballot().floor;
    floor != EntryId{} && stored->last() <= floor ? log.clear(id) : log.forget(id);
  }

  const Rescue* rescue_of(GroupId id) const {
    const auto found = rescues.find(id);
    return found == rescues.end() ? nullptr : &found->second;
  }

  void tell_replicas() {
    for (const auto& [id, replica] : replicas_) replica->follow_node(rescue_of(id), stopped);
  }

  Services& services() { return services_; }

  void raise_floor(GroupId id, EntryId floor) {
    const GroupLog* stored = find_log(id);
    if (stored == nullptr || floor <= stored->ballot().floor) return;
    log.group(id).raise_floor(floor);
    log.note_change(id, *stored);
    wake(id);
  }

  const GroupLog* find_log(GroupId id) const {
    const auto found = log.groups().find(id);
    return found == log.groups().end() ? nullptr : &found->second;
  }

  Replica* find(GroupId id) const {
    const auto found = replicas_.find(id);
    return found == replicas_.end() ? nullptr : found->second.get();
  }

  std::vector<GroupId> awake_groups() const {
    std::vector<GroupId> ids = distinct(awake_);
    std::erase_if(ids, [this](GroupId id) { return find(id) == nullptr; });
    return ids;
  }

  std::vector<GroupId> groups_of(uint32_t table) const {
    std::vector<GroupId> ids;
    for (auto next = replicas_.lower_bound({table, 0}); next != replicas_.end() && next->first.table == table;
         ++next)
      ids.push_back(next->first);
    return ids;
  }

  void note_voters_current_at(Instant time) { services_.voters_current_at = time; }
  Instant voters_current_at() const { return services_.voters_current_at; }
  std::vector<Address> peers_in_touch() const { return peers_.in_touch(); }
  bool is_full() const { return services_.room >= Room::kReserve; }
  double log_pressure() const {
    return std::max(services_.pressure_percent, followers_pressure_percent_) / 100.0;
  }

  Task<> prepare_to_stop(bool machine_stops) {
    is_stopping_ = true;
    const std::set<Address> voters = other_voters();
    std::vector<Address> present;
    const auto ask = [&](Address peer) -> Task<> {
      if (co_await services_.rpc.call(peer, HasLost{}, kStopPatience)) present.push_back(peer);
    };
    std::vector<Task<>> asking;
    asking.reserve(voters.size());
    for (const Address& peer : voters) asking.push_back(ask(peer));
    co_await when_all(runtime, std::move(asking));
    // A witness that stays serves a restart whichever peer fails meanwhile.
    if (!present.empty() && (machine_stops || present.size() < voters.size()))
      co_await hand_over_witness(present);
  }

  Runtime& runtime;
  const HostOptions options;
  SharedLog log;
  Signal voters_doubted{runtime};
  std::map<GroupId, Rescue> rescues;
  bool stopped = false;

 private:
  using HeldMessages = std::vector<std::pair<Address, Peers::Messages>>;

  // A machine may open and close other groups when it is called, so no iterator is kept across the call.
  template <class Visit>
  void for_each_replica(Visit visit) {
    for (auto next = replicas_.begin(); next != replicas_.end();) {
      const GroupId id = next->first;
      visit(*next->second);
      next = replicas_.upper_bound(id);
    }
  }

  void prefetch(auto&& ids) const {
    boost::container::static_vector<Replica*, kPrefetchedMax> replicas;
    for (const GroupId id : ids) {
      if (Replica* replica = find(id)) replicas.push_back(replica);
      if (replicas.size() == kPrefetchedMax) break;
    }
    Replica::prefetch({replicas.data(), replicas.size()});
  }

  std::set<Address> other_voters() const {
    std::set<Address> voters;
    for (const auto& [id, replica] : replicas_)
      std::ranges::copy(replica->members().voters, std::inserter(voters, voters.end()));
    voters.erase(services_.rpc.self());
    return voters;
  }

  // There is never more than one copy, or each could vouch for another history.
  Task<> hand_over_witness(std::vector<Address> peers) {
    co_await log.close();
    if (continuity_.was_restored()) co_return;
    const Witness witness = log.position();
    runtime.disk().write_witness({});
    for (const Address& peer : peers) {
      const Result<bool> kept = co_await services_.rpc.call(
          peer, KeepWitness{continuity_.process(), witness.lineage, witness.sequence}, kStopPatience);
      if (kept && *kept) spdlog::info("{} keeps this node's witness", peer);
      if (!kept || *kept) co_return;
    }
    runtime.disk().write_witness(to_bytes(witness).view());
  }

  Task<bool> keep_witness(Caller caller, KeepWitness request) {
    co_return !is_stopping_ &&
        continuity_.keep(caller.address, request.process, {request.lineage, request.sequence});
  }

  bool on_testimony(const Address& from, const Testimony& testimony, bool has_heard_me) {
    check_machine();
    if (testimony.deposit) reclaim(*testimony.deposit);
    if (continuity_.is_behind(testimony.receiver)) {
      runtime.note_pause(peers_.heard_at(from));
      renew_lineage(fmt::format("{} remembers a later state of this node", from));
    }
    if (held_messages_) hold_for_deposit(from, testimony);
    return continuity_.hear(from, testimony.sender, has_heard_me);
  }

  void check_machine() {
    if (!continuity_.was_restored()) return;
    if (!replicas_.empty()) runtime.note_pause(tick_due_ - Peers::kTickInterval);
    renew_lineage("the machine was restored from a snapshot");
  }

  void renew_lineage(std::string_view why) {
    spdlog::warn("{}, so replicas must be recognised by their peers again", why);
    ++runtime.metrics()["log_rollbacks_suspected_total"];
    log.take_lineage(runtime.random() | 1);
    continuity_.begin_lineage();
    peers_.begin_anew();
    if (held_messages_) held_messages_->clear();
    for_each_replica([](Replica& replica) { replica.renew(); });
  }

  void reclaim(const Deposit& deposit) {
    const std::optional<Lineage> lineage = continuity_.reclaim(deposit);
    // It is too late once the new lineage is being named.
    if (!lineage || std::ranges::any_of(std::views::values(replicas_), &Replica::counts)) return;
    spdlog::info("a peer has handed the witness back");
    ++runtime.metrics()["log_witnesses_reclaimed_total"];
    log.take_lineage(*lineage);
    continuity_.begin_lineage();
    for_each_replica([](Replica& replica) { replica.resume(); });
    release_messages();
  }

  void hold_for_deposit(const Address& from, const Testimony& testimony) {
    if (!holding_messages_) {
      possible_keepers_ = other_voters();
      holding_messages_ = runtime.after(kDepositWait, [this] { release_messages(); });
    }
    if (!testimony.deposit) possible_keepers_.erase(from);
    if (possible_keepers_.empty()) release_messages();
  }

  void release_messages() {
    if (!held_messages_) return;
    HeldMessages held = *std::exchange(held_messages_, std::nullopt);
    for (auto& [from, messages] : held) on_messages(from, std::move(messages));
  }

  void on_messages(const Address& from, Peers::Messages messages) {
    if (held_messages_) {
      held_messages_->emplace_back(from, std::move(messages));
      return;
    }
    prefetch(std::views::keys(messages));
    for (auto& [id, message] : messages) {
      if (Replica* replica = find(id)) replica->on_message(from, std::move(message));
    }
  }

  void on_peer_event(const Address& peer, Peers::Event event) {
    if (held_messages_ && event == Peers::Event::kRestarted)
      std::erase_if(*held_messages_, [&](const auto& held) { return held.first == peer; });
    for_each_replica([&](Replica& replica) { replica.on_peer_event(peer, event); });
  }

  std::optional<Snapshots::Taken> take_snapshot(GroupId id, const Snapshots::Need& need) {
    Replica* replica = find(id);
    if (replica == nullptr)
      throw Error(sqlstate::kUnavailable, "{} has no such replica", services_.rpc.self());
    return replica->take_snapshot(need);
  }

  void on_synced(GroupId id) {
    if (woken_.empty() && runtime.now() >= tick_due_ - kTickSlack) early_tick_.notify();
    wake(id);
  }

  void wake(GroupId id) {
    if (woken_.empty()) {
      runtime.post([this, alive = std::weak_ptr(alive_)] {
        if (!alive.expired()) flush();
      });
    }
    if (woken_.empty() || woken_.back() != id) woken_.push_back(id);
  }

  void flush() {
    check_machine();
    const std::vector<GroupId> woken = distinct(std::exchange(woken_, {}));
    prefetch(woken);
    for (const GroupId id : woken) {
      if (Replica* replica = find(id)) replica->flush();
    }
    peers_.flush();
    log.write();
  }

  // Those that rest take turns.
  void tick_replicas() {
    constexpr size_t kTicksPerRound = kRestingTickInterval / Peers::kTickInterval;
    const size_t turn = ticks_++ % kTicksPerRound;
    for (size_t i = replicas_.size() * turn / kTicksPerRound;
         i < replicas_.size() * (turn + 1) / kTicksPerRound; ++i)
      awake_.push_back(replicas_.nth(i)->first);
    const std::vector<GroupId> due = awake_groups();
    awake_.clear();
    followers_pressure_percent_ = 0;
    for (const GroupId id : due) {
      Replica* replica = find(id);
      if (replica == nullptr) continue;
      followers_pressure_percent_ =
          std::max(followers_pressure_percent_, replica->followers_pressure_percent());
      replica->tick();
    }
  }

  Task<> keep_ticking() {
    for (;;) {
      tick_due_ = runtime.now() + Peers::kTickInterval;
      co_await early_tick_.wait_until(tick_due_);
      tick_replicas();
      flush();
      peers_.tick();
      continuity_.tick();
      snapshots_.tick();
      log_bytes_ = static_cast<int64_t>(log.bytes());
      const uint64_t free_bytes = free_disk_bytes();
      short_of_room_ = free_bytes < std::max(log.bytes(), options.log_bytes_max / 4);
      log.trim_spares(short_of_room_);
      // It costs a checkpoint, and frees nothing while an older segment has to stay.
      if (services_.room != Room::kNone || log.oldest_segment() == nullptr)
        log.end_segment_older_than(options.file_age_max / 2);
      // Only whole segments are freed, so a larger one would use up the reserve.
      if (services_.room == Room::kReserve)
        log.end_segment_larger_than((free_bytes + runtime.disk().reserved_bytes()) / 4);
      log.set_disk_full(free_bytes < reserve_.bytes() / 32 && runtime.disk().reserved_bytes() > 0);
      if (may_release_oldest_segment()) tasks_.spawn(release_segments());
      note_whether_full(free_bytes);
      note_pressure();
    }
  }

  // Half of the reserve is allocated, so it is there even if another program fills the disk. Whatever has
  // been drawn from it comes back first when room is freed.
  Task<> keep_room_allocated() {
    Disk& disk = runtime.disk();
    const uint64_t bytes = reserve_.bytes() / 2;
    for (bool has_warned = false;; co_await sleep(runtime, kAllocationPause)) {
      try {
        if (disk.reserved_bytes() < bytes)
          co_await offload(runtime, Priority::kFlush, [&disk, bytes] { disk.fill_reserve(bytes); });
        if (log.lacks_room_for_starts()) co_await log.allocate_room_for_starts(bytes);
      } catch (const Error& error) {
        if (!is_disk_full(error) && !std::exchange(has_warned, true))
          spdlog::warn("no room is held for a full disk: {}", error.message());
      }
    }
  }

  void note_pressure() {
    const uint64_t excess = log.bytes() - std::min(log.bytes(), options.log_bytes_max);
    if (excess == 0) within_size_at_ = runtime.now();
    // The rest is for what is not paced: writes under way, and replicas that catch up.
    const uint64_t paced_bytes = options.log_headroom_bytes / 4 * 3;
    const bool drains =
        !awaits_only_commits_ && runtime.now() - std::max(oldest_since_, within_size_at_) < kReleasePatience;
    services_.pressure_percent = drains ? std::min<uint64_t>(100 * excess / paced_bytes, 100) : 0;
  }

  uint64_t free_disk_bytes() const {
    try {
      return runtime.disk().free_bytes();
    } catch (const Error&) {
      return 0;
    }
  }

  // Entries that wait to be committed are limited by their leaders, and may need more entries for that, so a
  // log which waits only for them must not refuse any.
  void note_whether_full(uint64_t free_bytes) {
    const bool oversized = log.bytes() > options.log_bytes_max + options.log_headroom_bytes;
    const bool stuck = oversized && !awaits_only_commits_;
    const bool full = stuck || free_bytes < reserve_.bytes();
    reserve_.measure(free_bytes + runtime.disk().reserved_bytes(), full ? log.unsynced_bytes() : 0);
    const bool was_full = is_full();
    const bool low = free_bytes < 2 * reserve_.bytes();
    services_.room = low ? Room::kLittle : Room::kEnough;
    if (full) services_.room = !stuck && reserve_.holds(0) ? Room::kReserve : Room::kNone;
    log_full_ = services_.room != Room::kEnough ? 1 : 0;
    if (full == was_full) return;
    if (!full) return spdlog::info("the log has room again");
    ++runtime.metrics()["log_fillings_total"];
    spdlog::warn("the log is full at {} MiB, with {} MiB of disk free, so this node takes no more records",
                 log.bytes() >> 20, free_bytes >> 20);
  }

  bool may_release_oldest_segment() {
    const Segment* oldest = log.oldest_segment();
    if (oldest == nullptr) {
      oldest_since_ = runtime.now();
      return false;
    }
    const bool aged =
        runtime.now() - oldest->started_at > options.file_age_max || log.is_to_be_purged(*oldest);
    const bool forced = aged || short_of_room_ || log.bytes() > options.log_bytes_max;
    const bool urged = forced || runtime.now() - oldest_since_ > kSegmentPatience;
    const bool may_copy = aged || log.may_copy();
    bool may = true;
    bool all_done = true;
    size_t machines_awaited = 0;
    // A flush that waits its turn costs its followers a poll every moment, so few are asked for at once.
    const size_t awaited_max = forced ? kForcedAtOnceMax : urged ? kUrgedAtOnceMax : 1;
    if (released_before_.first != oldest->name.number) released_before_ = {oldest->name.number, {}};
    const auto& groups = oldest->last_indexes;
    for (auto next = groups.lower_bound(released_before_.second);
         next != groups.end() && machines_awaited < awaited_max;) {
      const auto [id, last] = *next;
      if (all_done) released_before_.second = id;
      Replica::Release release = Replica::Release::kDone;
      if (Replica* replica = find(id)) {
        release = replica->release_through(last, urged, forced);
      } else if (log.groups().contains(id) && log.group(id).base().last.index < last) {
        release = forced ? Replica::Release::kMustCopy : Replica::Release::kLater;
      }
      may &= release == Replica::Release::kDone || (release == Replica::Release::kMustCopy && may_copy);
      all_done &= release == Replica::Release::kDone;
      machines_awaited += release == Replica::Release::kLater ? 1 : 0;
      next = groups.upper_bound(id);
    }
    awaits_only_commits_ = !may && machines_awaited == 0;
    return may;
  }

  Task<> release_segments() {
    do {
      if (const auto unreadable = co_await log.release_oldest_segment()) {
        give_up_entry(unreadable->first, unreadable->second);
        co_return;
      }
      oldest_since_ = runtime.now();
    } while (may_release_oldest_segment());
  }

  void give_up_entry(GroupId id, LogIndex index) {
    if (Replica* replica = find(id)) {
      replica->on_unreadable(index);
      return;
    }
    GroupLog& closed = log.group(id);
    closed.truncate_from(index);
    closed.set_lapse(runtime.random());
  }

  Continuity continuity_;
  Peers peers_;
  Snapshots snapshots_;
  Reserve reserve_{disk_reserve_bytes(options)};
  std::vector<GroupId> awake_;
  size_t ticks_ = 0;
  Services services_;
  boost::container::flat_map<GroupId, std::unique_ptr<Replica>> replicas_;
  std::vector<GroupId> woken_;
  Instant tick_due_;
  Signal early_tick_{runtime};
  Instant oldest_since_;
  std::pair<uint64_t, GroupId> released_before_;  // The groups before that one have let go of that segment.
  Instant within_size_at_;
  uint8_t followers_pressure_percent_ = 0;
  bool short_of_room_ = false;
  bool awaits_only_commits_ = false;  // Before the oldest segment can go.
  Metrics::Value& log_bytes_;
  Metrics::Value& log_full_;
  bool is_stopping_ = false;
  std::optional<HeldMessages> held_messages_;
  std::set<Address> possible_keepers_;
  Timer holding_messages_;
  std::shared_ptr<void> keeping_witnesses_;
  std::shared_ptr<void> alive_ = std::make_shared<bool>();
  TaskScope tasks_;
};

Host::Host(Rpc& rpc, HostOptions options) : impl_(std::make_unique<Impl>(rpc, options)) {}

Host::~Host() = default;

Runtime& Host::runtime() const { return impl_->runtime; }

const HostOptions& Host::options() const { return impl_->options; }

Lineage Host::lineage() const { return impl_->log.lineage(); }

Task<> Host::prepare_to_stop(bool machine_stops) { return impl_->prepare_to_stop(machine_stops); }

Group& Host::open(GroupId id, const GroupOptions& options, StateMachine& machine) {
  return impl_->open(id, options, machine);
}

void Host::close(GroupId id) { impl_->close(id); }

void Host::drop(GroupId id) { impl_->drop(id); }

void Host::note_new(GroupId id) { impl_->log.note_new(id); }

Task<> Host::sync_log(Instant deadline) { return impl_->log.sync(deadline); }

void Host::forget_if(const std::function<bool(GroupId)>& is_gone) {
  std::vector<GroupId> gone;
  for (const auto& [id, log] : impl_->log.groups()) {
    if (find(id) == nullptr && is_gone(id)) gone.push_back(id);
  }
  for (const GroupId id : gone) impl_->log.forget(id);
}

void Host::raise_floor(GroupId id, EntryId floor) { impl_->raise_floor(id, floor); }

void Host::follow_options(GroupId id, const GroupOptions& options) {
  raise_floor(id, options.floor);
  if (Replica* replica = impl_->find(id)) replica->follow_options(options);
}

// The floor in the ballot would not do: it may be from a catalog that has since been lost.
bool Host::must_keep(GroupId id, const GroupOptions& options) const {
  const Rescue* rescue = impl_->rescue_of(id);
  if (rescue != nullptr && std::ranges::count(rescue->voters, impl_->services().rpc.self()) > 0) return true;
  const GroupLog* log = impl_->find_log(id);
  return log != nullptr && log->last() > options.floor;
}

void Host::set_first_table(uint32_t id) { impl_->services().first_table = id; }

void Host::set_rescues(std::map<GroupId, Rescue> rescues) {
  impl_->rescues = std::move(rescues);
  impl_->tell_replicas();
}

bool Host::is_rescued(GroupId id, Term term) const {
  const GroupLog* log = impl_->find_log(id);
  if (log == nullptr || !log->state_synced()) return false;
  return std::max(log->id_at(std::min(log->commit(), log->synced())), log->ballot().floor).term >= term;
}

void Host::set_stopped(bool stopped) {
  impl_->stopped = stopped;
  impl_->tell_replicas();
}

void Host::on_diverged(std::function<void(GroupId)> handler) {
  impl_->services().on_diverged = std::move(handler);
}

std::vector<GroupId> Host::groups_needing_floors() const {
  std::vector<GroupId> ids = awake_groups();
  std::erase_if(ids, [&](GroupId id) { return !impl_->find(id)->needs_floor(); });
  return ids;
}

void Host::note_voters_current_at(Instant time) { impl_->note_voters_current_at(time); }

Instant Host::voters_current_at() const { return impl_->voters_current_at(); }

Signal& Host::voters_doubted() { return impl_->voters_doubted; }

std::vector<Address> Host::peers_in_touch() const { return impl_->peers_in_touch(); }

double Host::log_pressure() const { return impl_->log_pressure(); }

Duration Host::log_delay() const { return delay_of(impl_->log); }

Task<> Host::purge_log() { return impl_->log.purge(); }

bool Host::is_full() const { return impl_->is_full(); }

bool Host::has_record_of(GroupId id) const { return impl_->find_log(id) != nullptr; }

Group* Host::find(GroupId id) const { return impl_->find(id); }

std::vector<GroupId> Host::groups_of(uint32_t table) const { return impl_->groups_of(table); }

std::vector<GroupId> Host::awake_groups() const { return impl_->awake_groups(); }

std::vector<GroupId> Host::groups() const {
  std::vector<GroupId> ids;
  for (const auto& [id, log] : impl_->log.groups()) {
    const bool is_dropped = find(id) == nullptr && log.last_index() == 0 && log.ballot().floor != EntryId{};
    if (!is_dropped) ids.push_back(id);
  }
  return ids;
}

}  // namespace millrace::consensus
