#include "window/source/named_cuts.h"

#include "base/bugs.h"
#include "lsm/snapshot_memory.h"
#include "window/source/deltas.h"
#include "window/source/pane_source.h"

namespace millrace::window {
namespace {

using partition::Snapshot;

// No change log could give a shard the deltas up to an older cut.
constexpr Duration kPinnedForMax = partition::ChangeLogTuning().kept_for;
// Of the node's memory, for the flushed records that all cuts hold on to.
constexpr size_t kMemoryShare = 16;

bool is_reached(const CutLimit& limit, CutName name) {
  return name.sealed >= limit.seal || name.restated > limit.restated_after;
}

bool moves_sealed_panes(const PullPanes& request) {
  return !request.terms.is_for_stragglers && !end_of_slices(request.sets);
}

// Whether `pinned` has all that the request and its panes do, and belongs to the history of `newest`.
bool can_answer(const PullPanes& request, const Snapshot& pinned, const Snapshot& newest) {
  const partition::ReadLevel& level = request.terms.level;
  const partition::PartitionState& header = pinned.header;
  const std::span one(&pinned, 1);
  return header.seal >= level.sealed_through && header.restated >= request.terms.limit->held_restated &&
         std::max(header.seal, header.read_mark) >= level.read_through &&
         header.doubted_in == newest.header.doubted_in && Origin(one).losses == Origin({&newest, 1}).losses &&
         has_dimensions(level.dimensions, one) && !is_ahead_of(request, one);
}

}  // namespace

NamedCuts::NamedCuts(const Context& context) : context_(context), charge_(context) {}

NamedCuts::Found NamedCuts::find(const PullPanes& request, std::span<const Snapshot> usual,
                                 std::span<const Snapshot> newest, uint32_t next_id, Instant asked_at) {
  const PullTerms& terms = request.terms;
  const Instant now = context_.runtime.now();
  Table& table = tables_[terms.table];
  if (tasks_.size() == 0) tasks_.spawn(keep_running(context_.runtime, [this] { return tend(); }));
  const CutName own{terms.level.sealed_through, terms.level.restated};
  const bool is_update = moves_sealed_panes(request);

  std::vector<Puller*> pullers;
  uint32_t least_next_id = 0;
  for (const PanesWanted& wanted : request.sets) {
    Puller& puller = table.pullers.try_emplace({wanted.set, terms.shard.index}, next_id).first->second;
    puller.heard_at = now;
    least_next_id = std::max(least_next_id, pullers.emplace_back(&puller)->next_id);
  }

  Found found;
  for (size_t i = 0; i < newest.size(); ++i) {
    std::deque<Pinned>& chain = table.chains[{newest[i].partition, terms.level.dimensions}];
    if (!chain.empty())
      chain.back().own_bytes = lsm::memory_only_in(chain.back().view.records, newest[i].records);
    const auto pinned = std::ranges::find_if(chain, [&](const Pinned& one) {
      return is_reached(*terms.limit, one.name) && one.next_id >= least_next_id &&
             can_answer(request, one.view, newest[i]);
    });
    const bool needs_cut = is_update && is_reached(*terms.limit, own);
    if (pinned != chain.end() && (needs_cut || pinned->view.position < usual[i].position)) {
      pinned->used_at = now;
      found.views.push_back(pinned->view);
      found.restated = std::min(found.restated, pinned->name.restated);
      found.next_id = std::min(found.next_id, pinned->next_id);
      found.taken_at = std::min(found.taken_at, pinned->taken_at);
    } else if (needs_cut) {
      // Another shard may have heard of a later restatement, and must find it here.
      const uint32_t known =
          chain.empty() ? 0 : std::min(chain.back().name.restated, newest[i].header.restated);
      const CutName name{own.sealed, std::max(own.restated, known)};
      found.views.push_back(chain.emplace_back(name, newest[i], next_id, asked_at, now).view);
    } else {
      found.views.push_back(usual[i]);
    }
  }
  const uint32_t restated = is_update ? std::min(own.restated, found.restated) : terms.limit->held_restated;
  for (size_t i = 0; i < pullers.size(); ++i) pullers[i]->reached = {request.sets[i].range.end, restated};
  keep_in_bounds();
  return found;
}

void NamedCuts::forget(partition::TableId table, std::span<const Snapshot> views) {
  const auto known = tables_.find(table);
  if (known == tables_.end()) return;
  for (auto& [key, chain] : known->second.chains) {
    const auto failed = std::ranges::find(views, key.first, &Snapshot::partition);
    if (failed == views.end()) continue;
    std::erase_if(chain, [&](const Pinned& one) { return one.view.position <= failed->position; });
  }
}

// A cut stays until every shard has passed it.
void NamedCuts::trim(Table& table) const {
  const Instant now = context_.runtime.now();
  std::erase_if(table.pullers, [&](const auto& one) { return now - one.second.heard_at > kPinnedForMax; });
  CutName slowest{kEndOfTime, UINT32_MAX};
  for (const Puller& puller : std::views::values(table.pullers)) {
    slowest = {std::min(slowest.sealed, puller.reached.sealed),
               std::min(slowest.restated, puller.reached.restated)};
  }
  const auto is_needless = [&](const Pinned& one) {
    return now - one.taken_at > kPinnedForMax ||
           (slowest.covers(one.name) && now - one.used_at > context_.tuning.snapshots_kept_for);
  };
  const auto is_damaged = [](const Pinned& one) {
    return lsm::keeps_damaged_file(one.view.records) || lsm::keeps_damaged_file(one.view.aside);
  };
  for (std::deque<Pinned>& chain : std::views::values(table.chains)) {
    std::erase_if(chain, is_damaged);
    while (!chain.empty() && is_needless(chain.front())) chain.pop_front();
  }
  std::erase_if(table.chains, [](const auto& chain) { return chain.second.empty(); });
}

// The oldest go first. A shard that still wanted one agrees with the others again at a later cut.
void NamedCuts::keep_in_bounds() {
  size_t bytes = 0;
  std::vector<std::deque<Pinned>*> chains;
  for (Table& table : std::views::values(tables_)) {
    for (std::deque<Pinned>& chain : std::views::values(table.chains)) {
      for (const Pinned& one : *chains.emplace_back(&chain)) bytes += one.own_bytes;
    }
  }
  const auto age = [](const std::deque<Pinned>* chain) {
    return chain->empty() ? Instant::max() : chain->front().taken_at;
  };
  while (bytes > context_.runtime.memory().limit_bytes() / kMemoryShare) {
    std::deque<Pinned>& oldest = **std::ranges::min_element(chains, {}, age);
    bytes -= oldest.front().own_bytes;
    oldest.pop_front();
    ++context_.runtime.metrics()["window_cuts_given_up_total"];
  }
  charge_.set(bytes);
}

Task<> NamedCuts::tend() {
  while (!tables_.empty()) {
    co_await sleep(context_.runtime, 1s);
    for (Table& table : std::views::values(tables_)) trim(table);
    std::erase_if(tables_, [](const auto& table) { return table.second.pullers.empty(); });
    keep_in_bounds();
  }
}

}  // namespace millrace::window
