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
// A VACUUM may take long, and a shard that is a little late must still find its cuts meanwhile.
constexpr Duration kPinnedInVacuumMax = 10s;
// Live sets pull more often than this. A chain that none has asked for is of a partition that is led
// elsewhere, or of views that are gone, and would not hear of a VACUUM.
constexpr Duration kAskedWithin = 15s;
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

Timestamp next_seal(const PaneSet& set, Timestamp time) {
  return std::min(set.between_edges(time).end, floor_to(time, kLivePaneMax) + kLivePaneMax);
}

struct NamedCuts::Search {
  bool will_do(const Pinned& pinned) const {
    return pinned.next_id >= next_id && can_answer(request, pinned.view, newest.view);
  }

  const PullPanes& request;
  uint32_t next_id;  // The least that the sets can do with.
  // A shard that asks for a slice again has had to drop it, and would only drop the same one again.
  bool is_new_slice;
  Pinned usual;
  Pinned newest;
};

NamedCuts::NamedCuts(const Context& context) : context_(context), charge_(context.runtime.memory()) {}

NamedCuts::Views NamedCuts::find(const PullPanes& request, std::span<const KnownSet> sets,
                                 const RecentSnapshots::Taken& usual, const RecentSnapshots::Taken& newest) {
  const PullTerms& terms = request.terms;
  const Instant now = context_.runtime.now();
  Table& table = tables_[terms.table];
  if (tasks_.size() == 0) tasks_.spawn(keep_running(context_.runtime, [this] { return tend(); }));
  const std::optional<Timestamp> slice_end = end_of_slices(request.sets);

  std::vector<Puller*> pullers;
  uint32_t next_id = 0;
  bool is_new_slice = slice_end.has_value();
  for (const PanesWanted& wanted : request.sets) {
    Puller& puller = table.pullers.try_emplace({wanted.set, terms.shard.index}, newest.next_id).first->second;
    pullers.push_back(&puller);
    next_id = std::max(next_id, puller.next_id);
    is_new_slice &= puller.read_through < slice_end;
  }

  Views found;
  const CutName name{slice_end.value_or(terms.level.sealed_through), terms.level.restated};
  for (size_t i = 0; i < newest.views.size(); ++i) {
    Pinned chosen = choose(table, {request,
                                   next_id,
                                   is_new_slice,
                                   {name, usual.views[i], usual.next_id, usual.at, now},
                                   {name, newest.views[i], newest.next_id, newest.at, now}});
    found.views.push_back(std::move(chosen.view));
    found.restated = std::min(found.restated, chosen.name.restated);
    found.next_id = std::min(found.next_id, chosen.next_id);
    found.taken_at = std::min(found.taken_at, chosen.taken_at);
  }
  found.restated = std::min(found.restated, terms.level.restated);

  for (size_t i = 0; i < pullers.size(); ++i) {
    Puller& puller = *pullers[i];
    puller.passed.sealed = next_seal(*sets[i].set, request.sets[i].range.end) - 1us;
    if (moves_sealed_panes(request)) puller.passed.restated = found.restated;
    puller.read_through = std::max(puller.read_through, slice_end);
    puller.heard_at = now;
  }
  keep_in_bounds();
  return found;
}

NamedCuts::Chain& NamedCuts::chain_for(Table& table, const Search& search, bool is_of_slices) {
  const Snapshot& newest = search.newest.view;
  Chain& chain = table.chains[{newest.partition, search.request.terms.level.dimensions, is_of_slices}];
  if (!chain.empty()) chain.back().own_bytes = lsm::memory_only_in(chain.back().view.records, newest.records);
  const partition::ErasureProgress& erasures = newest.header.erasures;
  for (Pinned& one : chain) {
    // Until the sweep has ended, a later cut may have the old files too.
    one.is_swept |= one.view.position < erasures.last_sweep || erasures.purged_through < erasures.last_sweep;
    one.asked_at = search.newest.used_at;
  }
  return chain;
}

NamedCuts::Pinned NamedCuts::choose(Table& table, const Search& search) {
  const PullPanes& request = search.request;
  const CutLimit& limit = request.terms.limit.value();
  const Pinned& newest = search.newest;
  const auto use = [&](Pinned& pinned) {
    pinned.used_at = newest.used_at;
    return pinned;
  };
  Chain& cuts = chain_for(table, search, false);
  Chain& slices = chain_for(table, search, true);
  const auto cut = std::ranges::find_if(
      cuts, [&](const Pinned& one) { return is_reached(limit, one.name) && search.will_do(one); });
  if (moves_sealed_panes(request) && is_reached(limit, newest.name)) {
    if (cut != cuts.end()) return use(*cut);
    // Another shard may have heard of a later restatement, and must find it here.
    const uint32_t known =
        cuts.empty() ? 0 : std::min(cuts.back().name.restated, newest.view.header.restated);
    cuts.emplace_back(newest).name.restated = std::max(newest.name.restated, known);
    return cuts.back();
  }

  Pinned chosen = search.usual;
  const auto slice =
      std::ranges::find(slices, newest.name.sealed, [](const Pinned& one) { return one.name.sealed; });
  if (search.is_new_slice && slice != slices.end() && !slice->is_swept && search.will_do(*slice) &&
      befallen(request.sets[0].open->slice, cut_of({&slice->view, 1}), {&newest.view, 1}) !=
          Befallen::kUnknown)
    chosen = use(*slice);
  if (cut != cuts.end() && cut->view.position < chosen.view.position) chosen = use(*cut);
  if (search.is_new_slice && slice == slices.end())
    slices.emplace_back(chosen).name.sealed = newest.name.sealed;
  return chosen;
}

void NamedCuts::forget(partition::TableId table, std::span<const Snapshot> views) {
  const auto known = tables_.find(table);
  if (known == tables_.end()) return;
  for (auto& [key, chain] : known->second.chains) {
    const auto failed = std::ranges::find(views, key.partition, &Snapshot::partition);
    if (failed == views.end()) continue;
    std::erase_if(chain, [&](const Pinned& one) { return one.view.position <= failed->position; });
  }
}

// A cut stays until every shard has passed it, or it holds up a VACUUM.
void NamedCuts::trim(Table& table) const {
  const Instant now = context_.runtime.now();
  std::erase_if(table.pullers, [&](const auto& one) { return now - one.second.heard_at > kPinnedForMax; });
  CutName passed{kEndOfTime, UINT32_MAX};  // By all.
  CutName read = passed;
  for (const Puller& puller : std::views::values(table.pullers)) {
    passed = {std::min(passed.sealed, puller.passed.sealed),
              std::min(passed.restated, puller.passed.restated)};
    read.sealed =
        std::min(read.sealed, std::max(puller.read_through.value_or(kEndOfTime), puller.passed.sealed));
  }
  const auto is_damaged = [](const Pinned& one) {
    return lsm::keeps_damaged_file(one.view.records) || lsm::keeps_damaged_file(one.view.aside);
  };
  const Duration kept_for = context_.tuning.snapshots_kept_for;
  for (auto& [key, chain] : table.chains) {
    const auto is_needless = [&, slowest = key.is_of_slices ? read : passed](const Pinned& one) {
      return now - one.asked_at > kAskedWithin ||
             now - one.taken_at > (one.is_swept ? kPinnedInVacuumMax : kPinnedForMax) ||
             (slowest.covers(one.name) && now - one.used_at > kept_for);
    };
    std::erase_if(chain, is_damaged);
    while (!chain.empty() && is_needless(chain.front())) chain.pop_front();
  }
  std::erase_if(table.chains, [](const auto& chain) { return chain.second.empty(); });
}

// The oldest go first. A shard that still wanted one agrees with the others again at a later cut.
void NamedCuts::keep_in_bounds() {
  size_t bytes = 0;
  std::vector<Chain*> chains;
  for (Table& table : std::views::values(tables_)) {
    for (Chain& chain : std::views::values(table.chains)) {
      for (const Pinned& one : *chains.emplace_back(&chain)) bytes += one.own_bytes;
    }
  }
  const auto age = [](const Chain* chain) {
    return chain->empty() ? Instant::max() : chain->front().taken_at;
  };
  while (bytes > context_.runtime.memory().limit_bytes() / kMemoryShare) {
    Chain& oldest = **std::ranges::min_element(chains, {}, age);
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
    std::erase_if(tables_, [this](const auto& table) {
      return table.second.pullers.empty() || !catalog::find(context_.catalog.state()->tables, table.first);
    });
    keep_in_bounds();
  }
}

}  // namespace millrace::window
