#include "audit/replicator.h"

#include <spdlog/spdlog.h>

namespace millrace::audit {
namespace {

constexpr size_t kOpenBytesMax = 1 << 20;
constexpr size_t kSpareBytesMax = 1 << 20;  // Of each section, that only this node's own disk still needs.
constexpr size_t kSendsMax = 8;             // At a time, to each disk.
constexpr int kDiskJobsMax = 64;
constexpr Duration kRetryPauseMin = 250ms;
constexpr Duration kRetryPauseMax = 4s;
constexpr Duration kAllocationPause = 10s;
constexpr Duration kChangePatience = 8s;  // As long as a write waits for a majority.

size_t copies_needed(const catalog::State& state) {
  const auto is_left = [&](const Address& keeper) {
    const catalog::NodeDef* node = state.find_node(keeper);
    return node != nullptr && node->state != catalog::NodeState::kLost;
  };
  return std::clamp<size_t>(std::ranges::count_if(state.keepers, is_left), 1, 2);
}

}  // namespace

template <class Work>
Task<std::invoke_result_t<Work, Store&>> Replicator::with_store(Work work) {
  if (store_.use_count() > kDiskJobsMax)
    throw Error(sqlstate::kUnavailable, "the disk of node {} is behind", rpc_.self());
  const auto result = std::make_shared<std::invoke_result_t<Work, Store&>>();
  Task<> job = run_on_disk_([store = store_, result, work] { *result = work(*store); });
  co_await job;
  co_return std::move(*result);
}

Replicator::Replicator(Rpc& rpc, catalog::Service& catalog, RunOnDisk run_on_disk, Tuning tuning,
                       std::function<void()> on_read)
    : rpc_(rpc),
      runtime_(rpc.runtime()),
      catalog_(catalog),
      run_on_disk_(std::move(run_on_disk)),
      tuning_(tuning),
      store_(std::make_shared<Store>(runtime_.disk(), tuning.section_bytes)),
      run_(runtime_.random()),
      progress_(runtime_) {
  handlers_ = {
      rpc.serve<ListSegments>([this, on_read = std::move(on_read)](const Caller&, ListSegments request) {
        if (request.is_for_reader) on_read();
        return inventory();
      }),
      rpc.serve<AppendEvents>([this](const Caller&, AppendEvents request) {
        return with_store([request = std::move(request)](Store& store) {
          return store.append(request.segment, request.offset, request.events);
        });
      }),
      rpc.serve<ReadSegment>(
          [this](const Caller&, ReadSegment request) { return read(request.segment, request.offset); }),
      rpc.on_link_broken([this](const Address& peer) {
        const auto found = holders_.find(peer);
        if (found != holders_.end() && !std::exchange(found->second->must_compare, true))
          found->second->wake.notify();
      }),
  };
  tasks_.spawn(follow_keepers());
  tasks_.spawn(keep_spares());
  tasks_.spawn(keep_scrubbing());
  tasks_.spawn(keep_mending());
}

SegmentId Replicator::open_segment(Section section, std::string_view user, Timestamp now) {
  // A machine that resumes from a snapshot may have written more of its segments than it remembers.
  if (const Instant pause = runtime_.last_pause().ended; std::exchange(last_pause_, pause) != pause)
    open_.clear();
  const auto bytes_of = [this](const auto& open) { return in_memory_.at(open.second).size(); };
  size_t open_bytes = 0;
  for (const auto& open : open_) open_bytes += bytes_of(open);
  if (open_bytes > kOpenBytesMax) {
    open_.erase(std::ranges::max_element(open_, {}, bytes_of));
    trim_memory();
  }
  // The first sections count what is alike, so no user can flood them.
  const std::pair key(section, section < Section::kEdits ? run_ : run_of_user(run_, user));
  if (const auto open = open_.find(key); open != open_.end() && bytes_of(*open) < kSegmentBytes)
    return open->second;
  open_.erase(key);
  trim_memory();
  last_number_ = std::max<uint64_t>(last_number_ + 1, micros(now));
  return open_[key] = {section, key.second, last_number_};
}

void Replicator::write(Section section, const Event& event) {
  const Timestamp now = runtime_.wall_time();
  const SegmentId id = open_segment(section, event.actor.user, now);
  append_event(in_memory_[id], event, now);
  ++written_;
  for (const auto& [node, holder] : holders_) {
    holder->due.insert(id);
    holder->wake.notify();
  }
}

bool Replicator::Holder::has(const Lengths& wanted) const {
  return std::ranges::all_of(wanted, [this](const auto& segment) {
    const auto found = held.find(segment.first);
    return !due.contains(segment.first) || (found != held.end() && found->second >= segment.second);
  });
}

Task<> Replicator::saved() {
  Lengths wanted;
  for (const auto& [id, events] : in_memory_) wanted[id] = events.size();
  for (const uint64_t written = written_;; co_await progress_.wait()) {
    size_t copies = 0;
    bool may_gain = false;
    for (const auto& [node, holder] : holders_) {
      const bool has_all = holder->has(wanted);
      copies += has_all ? 1 : 0;
      may_gain |= !has_all && holder->failed_after < written;
    }
    if (copies >= 2 || !may_gain) break;
  }
  if (in_memory_.size() > open_.size()) trim_memory();
}

Task<> Replicator::require_saved(std::set<Section> sections) {
  Lengths wanted;
  for (const auto& [id, events] : in_memory_) {
    if (sections.contains(id.section)) wanted[id] = events.size();
  }
  const Instant deadline = runtime_.now() + kChangePatience;
  for (Instant retry_at = runtime_.now() + kRetryPauseMin;; co_await progress_.wait_until(retry_at)) {
    const size_t needed = copies_needed(*catalog_.state());
    size_t copies = 0;
    size_t expected = 0;
    for (const auto& [node, holder] : holders_) {
      const bool has_all = holder->has(wanted);
      copies += has_all ? 1 : 0;
      expected += has_all || !holder->is_failing ? 1 : 0;
    }
    if (copies >= needed) co_return;
    if (runtime_.now() < retry_at) continue;
    if (retry_at >= deadline) {
      throw Error(sqlstate::kUnavailable,
                  "the change was not made, since too few disks took its row in the audit log: this node "
                  "cannot reach a majority of the catalog, or disks are full or failing");
    }
    retry_at = runtime_.now() + kRetryPauseMin;
    if (expected < needed) add_stand_in(wanted);
    for (const auto& [node, holder] : holders_) holder->wake.notify();
  }
}

void Replicator::trim_memory() {
  const Holder& own = *holders_.at(rpc_.self());
  std::map<Section, size_t> spare_bytes;
  Inventory unsaved;
  std::erase_if(in_memory_, [&](const auto& segment) {
    const SegmentId id = segment.first;
    if (const auto open = open_.find({id.section, id.run}); open != open_.end() && open->second == id)
      return false;
    if (!own.due.contains(id)) return true;
    if (own.is_failing && std::ranges::count_if(holders_, [&](const auto& each) {
                            return !each.second->due.contains(id);
                          }) >= 2)
      return (spare_bytes[id.section] += segment.second.size()) > kSpareBytesMax;
    unsaved[id] = {segment.second.size(), timestamp(id.number)};
    return false;
  });
  // No disk would keep these either.
  for (const SegmentId id : expired(unsaved, tuning_.section_bytes)) in_memory_.erase(id);
  for (const auto& [node, holder] : holders_) {
    std::erase_if(holder->held, [&](const auto& segment) {
      return !in_memory_.contains(segment.first) && !holder->due.contains(segment.first);
    });
  }
}

Task<Inventory> Replicator::inventory() {
  Inventory segments = co_await with_store([](Store& store) { return store.inventory(); });
  for (const auto& [id, events] : in_memory_) {
    if (segments[id].bytes < events.size()) segments[id] = extent_of(Bytes::copy_of(events));
  }
  co_return segments;
}

Task<Bytes> Replicator::read(SegmentId id, uint64_t offset) {
  if (const auto found = in_memory_.find(id); found != in_memory_.end())
    co_return Bytes::copy_of(std::string_view(found->second).substr(std::min(offset, found->second.size())));
  const Bytes whole = co_await read_file(id);
  co_return offset < whole.size() ? whole.slice(offset, whole.size() - offset) : Bytes();
}

Task<Bytes> Replicator::read_file(SegmentId id) {
  try {
    co_return co_await with_store([id](Store& store) { return store.read(id); });
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnavailable) && damaged_.insert(id).second) {
      spdlog::warn("a file of the audit log will be fetched again: {}", error.message());
      damage_found_.notify();
    }
    throw;
  }
}

Task<> Replicator::keep_spares() {
  for (;; co_await sleep(runtime_, kAllocationPause)) {
    try {
      co_await run_on_disk_([store = store_] { store->allocate_spares(); });
    } catch (const Error& error) {
      spdlog::debug("the audit log lacks spare files: {}", error.message());
    }
  }
}

Task<> Replicator::keep_scrubbing() {
  while (true) {
    co_await sleep(runtime_, tuning_.scrub_every);
    const Result<Inventory> held = co_await rpc_.call(rpc_.self(), ListSegments{}, kPatience);
    if (!held) continue;
    for (const auto& [id, extent] : *held) {
      try {
        co_await read_file(id);
      } catch (const Error& error) {
        if (error.is(sqlstate::kUnavailable)) break;  // The disk is behind. Damage has been noted.
      }
    }
  }
}

Task<> Replicator::keep_mending() {
  while (true) {
    while (damaged_.empty()) co_await damage_found_.wait();
    for (const SegmentId id : std::set(damaged_)) {
      if (co_await mend(id)) damaged_.erase(id);
    }
    if (!damaged_.empty()) co_await damage_found_.wait_for(kRetryPauseMax);
  }
}

Task<bool> Replicator::mend(SegmentId id) {
  const auto state = catalog_.state();
  AppendEvents longest{id};
  bool has_asked_all = true;
  for (const catalog::NodeDef& node : state->nodes) {
    const Result<Bytes> copy = co_await rpc_.call(node.address, ReadSegment{id}, kPatience);
    if (copy && copy->size() > longest.events.size()) longest.events = *copy;
    if (!copy && node.address != rpc_.self() && state->is_keeper(node.address)) has_asked_all = false;
  }
  if (longest.events.empty()) co_return has_asked_all;
  const Result<uint64_t> written = co_await rpc_.call(rpc_.self(), longest, kPatience);
  co_return has_asked_all&& written.has_value();
}

Task<> Replicator::follow_keepers() {
  for (;; co_await catalog_.changes().wait()) choose_holders();
}

void Replicator::choose_holders() {
  const auto state = catalog_.state();
  std::set<Address> nodes(state->keepers.begin(), state->keepers.end());
  nodes.insert(rpc_.self());
  std::erase_if(holders_, [&](const auto& holder) { return !nodes.contains(holder.first); });
  for (const Address& node : nodes) {
    const catalog::NodeDef* def = state->find_node(node);
    const consensus::Lineage lineage = def != nullptr ? def->lineage : consensus::kNoLineage;
    const auto known = holders_.find(node);
    if (known != holders_.end() && known->second->lineage == lineage) continue;
    Holder& holder = known != holders_.end() ? *known->second : add_holder(node);
    holder.lineage = lineage;
    holder.must_compare = node != rpc_.self();
    holder.wake.notify();
  }
  progress_.notify();
}

Replicator::Holder& Replicator::add_holder(const Address& node) {
  Holder& holder = *(holders_[node] = std::make_unique<Holder>(Signal(runtime_)));
  holder.sending.spawn(keep_sending(node, holder));
  for (const auto& [id, events] : in_memory_) holder.due.insert(id);
  return holder;
}

// It serves until the catalog next changes.
void Replicator::add_stand_in(const Lengths& wanted) {
  const auto state = catalog_.state();
  const auto is_free = [this](const catalog::NodeDef& node) { return !holders_.contains(node.address); };
  const auto found = std::ranges::find_if(state->nodes, is_free);
  if (found == state->nodes.end()) return;
  Holder& holder = add_holder(found->address);
  for (const auto& [id, bytes] : wanted) holder.due.insert(id);
}

Task<> Replicator::keep_sending(Address node, Holder& holder) {
  for (Duration pause{};;) {
    while (holder.due.empty() && !holder.must_compare) co_await holder.wake.wait();
    const uint64_t written = written_;
    const Instant began = runtime_.now();
    try {
      if (!holder.due.empty()) co_await send_next(node, holder);
      if (holder.must_compare) co_await compare(node, holder);
      pause = {};
      holder.is_failing = false;
      continue;
    } catch (const Error& error) {
      if (!holder.is_failing && !holder.due.empty())
        spdlog::info("the audit log's copy on node {} is behind: {}", node, error.message());
    }
    holder.is_failing = true;
    // A disk that is only slow may yet take it.
    if (runtime_.now() - began >= kPatience && rpc_.can_reach(node)) continue;
    // What was written meanwhile gets a try of its own, unless it has waited long already.
    holder.failed_after = runtime_.now() - began < kRetryPauseMin ? written : written_;
    progress_.notify();
    pause = std::clamp(2 * pause, kRetryPauseMin, kRetryPauseMax);
    if (holder.failed_after == written_) co_await holder.wake.wait_for(pause);
  }
}

Task<> Replicator::compare(Address node, Holder& holder) {
  Inventory theirs = or_throw(co_await rpc_.call(node, ListSegments{}, kPatience));
  holder.must_compare = false;
  // By a call, since this node's own disk may hang.
  const Result<Inventory> ours = co_await rpc_.call(rpc_.self(), ListSegments{}, kPatience);
  if (!ours) co_return;
  for (const auto& [id, extent] : *ours) {
    if (theirs[id].bytes >= extent.bytes) continue;
    holder.held[id] = theirs[id].bytes;
    holder.due.insert(id);
  }
}

// Statements may wait for what is in memory, so all that goes at once, and only one other segment.
Task<> Replicator::send_next(Address node, Holder& holder) {
  std::vector<SegmentId> ids;
  for (const auto& [id, events] : in_memory_) {
    if (holder.due.contains(id)) ids.push_back(id);
  }
  const auto older =
      std::ranges::find_if(holder.due, [this](SegmentId id) { return !in_memory_.contains(id); });
  if (older != holder.due.end()) ids.push_back(*older);
  std::optional<Error> failure;  // A disk that is nearly full takes only some sections.
  const auto send = [&](size_t index) -> Task<> {
    const SegmentId id = ids[index];
    AppendEvents request{id, holder.held[id]};
    if (in_memory_.contains(id)) {
      request.events = co_await read(id, request.offset);
    } else {
      // If this node cannot read it, another that has it will send it.
      request.events =
          (co_await rpc_.call(rpc_.self(), ReadSegment{id, request.offset}, kPatience)).value_or(Bytes());
    }
    if (!request.events.empty()) {
      const Result<uint64_t> held = co_await rpc_.call(node, request, kPatience);
      if (!held && !held.error().is(sqlstate::kUnavailable)) {
        failure = held.error();
        co_return;
      }
      holder.held[id] = or_throw(held);
    }
    const auto kept = in_memory_.find(id);
    if (kept != in_memory_.end() ? holder.held[id] >= kept->second.size() : request.events.empty())
      holder.due.erase(id);
    progress_.notify();
  };
  co_await for_each_index(runtime_, ids.size(), kSendsMax, send);
  if (failure) throw Error(*failure);
}

}  // namespace millrace::audit
