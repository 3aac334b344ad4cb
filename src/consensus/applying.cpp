// The part of Replica that serves its machine: applying, snapshots, and letting go of the log behind it.
//
// The machine may be ahead of the log, after the log was damaged or a snapshot was installed. That is
// harmless, since it holds only committed commands: the log catches up, and applying resumes where the
// machine stands.
#include <spdlog/spdlog.h>

#include <numeric>

#include "consensus/replica.h"

namespace millrace::consensus {
namespace {

// Per group and turn of the loop, so that a long replay delays no heartbeat.
constexpr uint64_t kApplyBytesMax = 512 << 10;
constexpr uint64_t kRereadBytesMax = 2 << 20;
constexpr Duration kSnapshotRetry = 200ms;

}  // namespace

bool Replica::outruns_disk() const {
  if (known_durable_ < log_.base().last_command) known_durable_ = machine_.durable_index();
  return known_durable_ < log_.base().last_command;
}

LogIndex Replica::burdensome_command() const {
  if (!machine_.short_of_memory() || !has_state()) return 0;
  const LogIndex command = log_.last_command_through(std::min(applied_, log_.last_index()));
  return command > machine_.durable_index() ? command : 0;
}

void Replica::apply_committed() {
  if (restoring_ || loading_) return;
  if (needs_snapshot()) {
    tasks_.spawn(restore_machine());
    return;
  }
  applied_ = std::max(applied_, log_.base().last.index);
  if (applied_ >= log_.commit()) return;
  if (applied_ + 1 < log_.first_in_memory()) {
    tasks_.spawn(load_and_apply());
    return;
  }
  const LogIndex last = log_.batch_end(applied_ + 1, log_.commit(), kApplyBytesMax);
  while (applied_ < last && !needs_snapshot()) apply(applied_ + 1, log_.at(applied_ + 1));
  if (applied_ < log_.commit()) wake();
}

void Replica::apply(LogIndex index, const Entry& entry) {
  applied_ = index;
  applied_bytes_ += entry.data.size();
  if (entry.kind == Entry::Kind::kCommand) machine_.apply(index, entry.data);
}

Task<> Replica::load_and_apply() {
  const LogIndex first = applied_ + 1;
  const LogIndex last =
      log_.batch_end(first, std::min(log_.commit(), log_.first_in_memory() - 1), kApplyBytesMax);
  loading_ = true;
  const SharedLog::Loaded loaded = co_await services_.log.load(id_, first, last);
  loading_ = false;
  for (const Entry& entry : loaded.entries) {
    if (!needs_snapshot()) apply(applied_ + 1, entry);
  }
  if (loaded.damaged) on_unreadable(first + loaded.entries.size());
  wake();
}

Task<Result<std::vector<std::pair<LogIndex, Bytes>>>> Replica::reread(LogIndex first, LogIndex last) {
  if (first <= log_.base().last_command || first > log_.commit())
    co_return fail(sqlstate::kDamaged, "entry {} is no longer in its log", first);
  first = std::max(first, log_.base().last.index + 1);
  const LogIndex wanted = std::min(last, log_.commit());
  if (first > wanted) co_return {};
  last = log_.batch_end(first, wanted, kRereadBytesMax);
  SharedLog::Loaded loaded;
  if (first < log_.first_in_memory()) {
    loaded = co_await services_.log.load(id_, first, std::min(last, log_.first_in_memory() - 1));
  } else {
    for (LogIndex index = first; index <= last; ++index) loaded.entries.push_back(log_.at(index));
  }
  if (loaded.damaged && loaded.entries.empty())
    co_return fail(sqlstate::kDamaged, "entry {} is damaged in its log", first);
  std::vector<std::pair<LogIndex, Bytes>> commands;
  for (LogIndex index = first; Entry& entry : loaded.entries) {
    if (entry.kind == Entry::Kind::kCommand) commands.emplace_back(index, std::move(entry.data));
    ++index;
  }
  if (const LogIndex next = first + loaded.entries.size(); commands.empty() && next > first && next <= wanted)
    co_return co_await reread(next, wanted);
  co_return commands;
}

void Replica::rebuild(std::string why) {
  if (!damage_.empty()) return;
  spdlog::error("group {}.{} is rebuilt from a peer: {}", id_.table, id_.index, why);
  count("raft_rebuilds_total");
  await_snapshot(why.empty() ? "its storage is damaged" : std::move(why));
}

void Replica::await_snapshot(std::string why) {
  if (damage_.empty()) damage_ = std::move(why);
  wake();
}

void Replica::on_diverged() {
  count("raft_divergences_total");
  services_.on_diverged(id_);
}

// A lone voter can get no snapshot, so its rescue is held until it has gone back to its own.
void Replica::follow_rescue() {
  std::optional<Rescue> rescue = rescue_;
  const bool is_lone = rescue && !rescue->is_held && rescue->voters == std::vector{self()};
  falling_back_ = is_lone && log_.last_loss() < rescue->term && !has_state() && !machine_.damaged();
  if (falling_back_) rescue->is_held = true;
  raft_.set_rescue(rescue ? &*rescue : nullptr);
}

// The leader is the most likely to be recent enough. After a failure the others take turns.
std::vector<Address> Replica::snapshot_sources(size_t failures) const {
  std::vector<Address> sources;
  for (const Address& voter : raft_.members().voters) {
    if (voter != self() && hears(voter))
      sources.insert(voter == leader() ? sources.begin() : sources.end(), voter);
  }
  // A restore may have given its image to a learner alone.
  if (failures >= sources.size()) {
    std::ranges::copy_if(raft_.members().learners, std::back_inserter(sources),
                         [this](const Address& learner) { return learner != self() && hears(learner); });
  }
  if (sources.empty()) throw Error(sqlstate::kUnavailable, "no other replica is within reach");
  std::ranges::rotate(sources, sources.begin() + failures % sources.size());
  return sources;
}

Task<> Replica::restore_machine() {
  restoring_ = true;
  spdlog::debug("group {}.{} needs a snapshot: it has applied {}, and its log starts after {}", id_.table,
                id_.index, applied_, log_.base().last.index);
  for (size_t failures = 0;; ++failures) {
    // The machine may have applied commands that it has left to a log which no longer has them.
    const bool own = falling_back_;
    const auto need = [this, own] { return Snapshots::Need{own ? Base{} : log_.base(), term(), own}; };
    try {
      std::optional<ReceivedSnapshot> snapshot = machine_.take_prepared_snapshot();
      if (!snapshot)
        snapshot = co_await services_.snapshots.fetch(
            id_, own ? std::vector{self()} : snapshot_sources(failures), need, machine_);
      const LogIndex index = snapshot->index;
      installing_ = true;
      co_await machine_.install(std::move(*snapshot));
      applied_ = index;
      known_durable_ = 0;
      if (unreadable_ > applied_) unreadable_ = 0;  // The machine needs that part of the log again.
      if (own) raft_.fall_back_on_machine();
      break;
    } catch (const Error& error) {
      snapshot_failure_ = error.message();
      count("raft_snapshots_failed_total");
    }
    falling_back_ &= !machine_.damaged();
    installing_ = false;
    co_await sleep(runtime_, kSnapshotRetry);
  }
  spdlog::debug("group {}.{} has installed a snapshot at {}", id_.table, id_.index, applied_);
  count("raft_snapshots_installed_total");
  damage_.clear();
  snapshot_failure_.clear();
  origin_ = runtime_.random();
  co_await services_.snapshots.discard(id_);
  restoring_ = installing_ = false;
  if (std::exchange(falling_back_, false)) follow_rescue();
  wake();
}

// A machine that has restarted persists nothing until it is back where it was, and a leader whose followers
// all await its snapshot can commit nothing. But what the machine once saw was committed, and so is in the
// log of every later leader. After an accepted loss it need not be, so a quorum's logs must then have it.
void Replica::commit_what_machine_has_seen() {
  const Leadership* leadership = raft_.leadership();
  if (leadership == nullptr || (raft_.members().last_loss != 0 && !leadership->is_logged_by_quorum())) return;
  const LogIndex seen = std::min(machine_.awaited_index(), leadership->first_index() - 1);
  if (seen <= log_.commit()) return;
  count("raft_commits_recalled_total");
  log_.commit_through(seen);
  wake();
}

std::optional<Snapshots::Taken> Replica::take_snapshot(const Snapshots::Need& need) {
  const Base& base = need.base;
  if (falling_back_ && need.is_own) return Snapshots::Taken{machine_.snapshot(), origin_};
  if (restoring_ || needs_snapshot() || !raft_.takes_part())
    throw Error(sqlstate::kUnavailable, "{} needs a snapshot itself", self());
  // A base is committed. Those that await a snapshot count toward no majority, so if they are most of the
  // group, this replica can learn that in no other way. In an earlier term, its leader might not know.
  if (need.term <= term() && base.last.index > log_.commit() && log_.holds(base.last)) {
    log_.commit_through(base.last.index);
    wake();
  }
  commit_what_machine_has_seen();
  const LogIndex at_least = base.last_command;
  if (machine_.durable_index() >= at_least) return Snapshots::Taken{machine_.snapshot(), origin_};
  if (applied_ >= at_least) machine_.persist_through(at_least);
  return std::nullopt;
}

Replica::Release Replica::release_through(LogIndex index, bool urged, bool forced) {
  index = std::min(index, log_.last_index());
  if (index <= log_.base().last.index) return Release::kDone;
  if (installing_) return Release::kLater;

  const LogIndex settled = std::min({index, log_.commit(), log_.synced()});
  const LogIndex command = log_.last_command_through(settled);
  // A machine that awaits a snapshot has no use for the log yet, and can fetch a later one instead.
  const bool covered = restoring_ ? forced : !needs_snapshot() && machine_.durable_index() >= command;
  if (!covered) {
    if (urged && has_state() && applied_ >= command) {
      count("raft_persists_urged_total");
      // Persisting may take seconds, so asking for one segment at a time would not keep up with the writes.
      const LogIndex halfway = std::midpoint(command, std::min(applied_, log_.last_index()));
      machine_.persist_through(forced ? log_.last_command_through(halfway) : command);
    }
    return Release::kLater;
  }
  if (!forced && (settled < index || raft_.replicated() < index)) return Release::kLater;
  // The snapshot's source must hold the base to know that it is committed, and may lack later memberships.
  const LogIndex through = restoring_ ? std::max(command, log_.base().last.index) : settled;
  log_.compact_through(through);
  return through == index ? Release::kDone : Release::kMustCopy;
}

}  // namespace millrace::consensus
