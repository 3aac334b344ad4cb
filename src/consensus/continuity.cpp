#include "consensus/continuity.h"

#include "base/foreign_bytes.h"

namespace millrace::consensus {
namespace {

constexpr size_t kStartsKept = 64;
// Longer than the blackout of a live migration.
constexpr Duration kLostTimeMax = 1s;
// Quartz clocks differ by a tenth of this at most.
constexpr int kDriftInverse = 1000;
constexpr Duration kSavePeriod = 1s;

}  // namespace

Continuity::Continuity(Runtime& runtime, const SharedLog& log)
    : runtime_(runtime), log_(log), unclaimed_(log.found_without_witness()) {
  const uint64_t process = runtime.random() | 1;
  if (const std::optional<Bytes> saved = runtime.disk().read_witness_notes())
    notes_ = from_foreign<Notes>(*saved);
  if (notes_.starts.empty() || !log.was_vouched_for()) {
    notes_ = {log.lineage(), runtime.machine_generation(), {}, std::move(notes_.peers)};
  } else if (runtime.uptime() < notes_.starts.back().uptime) {
    notes_.starts.clear();  // A container can have a clock of its own.
  }
  // The last process gave the lineage up, and ended before its log had recorded that.
  is_void_ = notes_.lineage != log.lineage();
  add_start(process);
}

void Continuity::add_start(uint64_t process) {
  if (notes_.starts.size() == kStartsKept) notes_.starts.pop_front();
  notes_.starts.push_back({process, log_.position().sequence, runtime_.uptime()});
  save();
}

void Continuity::begin_lineage() {
  const uint64_t same_process = process();
  notes_ = {log_.lineage(), runtime_.machine_generation(), {}, std::move(notes_.peers)};
  is_void_ = false;
  unclaimed_.reset();
  add_start(same_process);
}

// Counts alone would not do: a node that has gone back catches up with them by writing something else.
bool Continuity::is_behind(const Progress& remembered) const {
  if (remembered.lineage != log_.lineage()) return false;
  if (remembered.sequence > log_.position().sequence) return true;
  const auto later = std::ranges::upper_bound(notes_.starts, remembered.sequence, {}, &Start::sequence);
  if (later == notes_.starts.begin()) return false;
  return std::prev(later)->process != remembered.process ||
         remembered.uptime > runtime_.uptime() + kLostTimeMax;
}

std::optional<Lineage> Continuity::reclaim(const Deposit& deposit) {
  if (deposit.for_process != process() || !unclaimed_) return std::nullopt;
  const Witness found = *std::exchange(unclaimed_, std::nullopt);
  if (deposit.witness.lineage != found.lineage || deposit.witness.sequence > found.sequence)
    return std::nullopt;
  return found.lineage;
}

Duration Continuity::Memory::least_uptime(Duration now) const {
  return progress.uptime + (now - at) - (now - at) / kDriftInverse;
}

Testimony Continuity::testimony_for(const Address& peer) const {
  const Duration now = runtime_.uptime();
  Testimony testimony{{log_.lineage(), process(), log_.position().sequence, now}};
  if (const auto known = notes_.peers.find(peer); known != notes_.peers.end()) {
    testimony.receiver = known->second.progress;
    testimony.receiver.uptime = known->second.least_uptime(now);
    testimony.deposit = known->second.deposit;
  }
  return testimony;
}

bool Continuity::hear(const Address& peer, const Progress& progress, bool has_heard_me) {
  const Duration now = runtime_.uptime();
  Memory& memory = notes_.peers[peer];
  Progress& known = memory.progress;
  if (memory.deposit && progress.process != memory.depositor &&
      progress.process != memory.deposit->for_process) {
    memory.deposit->for_process == 0 ? void(memory.deposit->for_process = progress.process)
                                     : memory.deposit.reset();
    save();
  }
  if (progress.lineage == known.lineage && progress.sequence < known.sequence) return false;
  if (progress.lineage != known.lineage || progress.process != known.process) {
    // Until then the old memory may be the only proof that the peer has gone back.
    if (!has_heard_me && known.lineage != kNoLineage) return true;
    known = progress;
    memory.at = now;
    save();
    return true;
  }
  if (progress.uptime < known.uptime) return false;
  known.sequence = progress.sequence;
  // An envelope that was held up, or whose sender's clock has lost time, must not lower the bound.
  if (progress.uptime >= memory.least_uptime(now)) {
    known.uptime = progress.uptime;
    memory.at = now;
  }
  return true;
}

bool Continuity::keep(const Address& peer, uint64_t process, Witness witness) {
  const auto known = notes_.peers.find(peer);
  if (known == notes_.peers.end()) return false;
  Memory& memory = known->second;
  if (memory.deposit && memory.depositor == process) return true;
  if (memory.progress.process != process) return false;
  memory.deposit = {witness};
  memory.depositor = process;
  save();
  return true;
}

void Continuity::tick() {
  if (runtime_.now() - saved_at_ >= kSavePeriod) save();
}

void Continuity::save() {
  saved_at_ = runtime_.now();
  Bytes bytes = to_foreign(notes_);
  for (; bytes.size() > Disk::kWitnessNotesBytesMax; bytes = to_foreign(notes_))
    notes_.peers.erase(
        std::ranges::min_element(notes_.peers, {}, [](const auto& peer) { return peer.second.at; }));
  runtime_.disk().write_witness_notes(bytes.view());
}

}  // namespace millrace::consensus
