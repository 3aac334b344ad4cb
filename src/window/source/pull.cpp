#include "window/source/pull.h"

#include "base/finalized.h"
#include "partition/clock/client.h"
#include "partition/routing/agents.h"

namespace millrace::window {
namespace {

using partition::PartitionId;

// Silence ends a call long before this. It bounds only a scan that makes progress.
constexpr Duration kScanTimeMax = 1h;
constexpr Duration kReadingPatience = 2s;
constexpr int kFurtherSearchesMax = 4;
constexpr int kQuickRefusals = 6;
constexpr Duration kPauseAfterRefusals = 150ms;
constexpr size_t kStandingsMax = 16;
// A gatherer adds up sets of about so many bytes in one job, and counts this much for each pane.
constexpr size_t kCombinedAtOnceBytes = size_t{512} << 10;
constexpr size_t kPaneBytes = 512;
constexpr size_t kReplyBytesMax = Network::kMessageBytesMax / 2;

void give_up_largest(std::span<PanesFound> sets) {
  *std::ranges::max_element(sets, {}, &PanesFound::bytes) = {.is_too_much = true};
}

Cut narrowed(const Cut& cut, std::span<const PartitionId> partitions) {
  Cut some;
  some.reserve(partitions.size());
  for (const PartitionId id : partitions) {
    if (const auto place = cut.find(id); place != cut.end()) some.insert(some.end(), *place);
  }
  return some;
}

OpenWanted narrowed(const OpenWanted& open, std::span<const PartitionId> partitions) {
  OpenWanted some{.slice = open.slice};
  for (const auto& [range, cut] : open.held) some.held.push_back({range, narrowed(cut, partitions)});
  if (open.tail) some.tail = {open.tail->from, narrowed(open.tail->after, partitions)};
  return some;
}

bool stand_alike(const Pull::Set& one, const Pull::Set& other) {
  if (!one.open || !other.open || one.open->tail.has_value() != other.open->tail.has_value()) return false;
  return std::ranges::equal(one.open->held, other.open->held, {}, &OpenPanes::cut, &OpenPanes::cut) &&
         (!one.open->tail || one.open->tail->after == other.open->tail->after) &&
         one.held.positions == other.held.positions;
}

// For each, its PanesWanted::stands_as.
std::vector<std::optional<uint32_t>> standings_of(std::span<const Pull::Set> sets) {
  std::vector<std::optional<uint32_t>> standings(sets.size());
  Rows firsts;
  for (uint32_t i = 0; i < sets.size() && has_layout_8(); ++i) {
    const auto first =
        std::ranges::find_if(firsts, [&](uint32_t set) { return stand_alike(sets[set], sets[i]); });
    if (first != firsts.end()) {
      standings[i] = *first;
    } else if (sets[i].open && firsts.size() < kStandingsMax) {
      firsts.push_back(i);
    }
  }
  return standings;
}

std::array<std::vector<PackedPane>*, 4> lists_of(PanesFound& found) {
  return {&found.panes, &found.changes.deltas, &found.changes.removed, &found.open.tail};
}

// In short jobs, a few at a time, so that it neither takes long nor holds up other work.
Task<> combine_all(Runtime& runtime, const Pull& request, std::span<PanesFound> sets) {
  using List = std::pair<SharedPaneSet, std::vector<PackedPane>*>;
  std::vector<std::vector<List>> jobs;
  size_t bytes = kCombinedAtOnceBytes;
  for (size_t i = 0; i < sets.size(); ++i) {
    for (std::vector<PackedPane>* panes : lists_of(sets[i])) {
      if (panes->size() < 2) continue;
      if (bytes >= kCombinedAtOnceBytes) bytes = jobs.emplace_back().size();
      jobs.back().emplace_back(request.sets[i].set, panes);
      for (const PackedPane& pane : *panes) bytes += kPaneBytes + pane.cells.size();
    }
  }
  // Slices come well ahead of their seal, and are many times as large.
  const bool is_slice = std::ranges::any_of(
      request.sets, [](const Pull::Set& set) { return set.open && !is_empty(set.open->slice); });
  const Priority priority =
      std::max(request.terms.priority, is_slice ? Priority::kRevision : Priority::kPane);
  co_await for_each_index(runtime, jobs.size(), runtime.worker_count(), [&](size_t job) -> Task<> {
    std::vector<std::pair<SharedPaneSet, std::vector<PackedPane>>> lists;
    for (const auto& [set, panes] : jobs[job]) lists.emplace_back(set, std::move(*panes));
    lists = co_await offload(runtime, priority, [lists = std::move(lists)]() mutable {
      for (auto& [set, panes] : lists) panes = combined(set, panes);
      return std::move(lists);
    });
    for (size_t i = 0; i < lists.size(); ++i) *jobs[job][i].second = std::move(lists[i].second);
  });
}

// Collects one answer for each partition of a pull.
class Collector {
 public:
  enum class From : uint8_t { kLeaders, kGatherers };

  Collector(const Context& context, const Pull& request, std::vector<PartitionId> partitions, From from)
      : context_(context),
        request_(request),
        from_(from),
        standings_(standings_of(request.sets)),
        pulled_{.sets = std::vector<PanesFound>(request.sets.size()), .missing = std::move(partitions)},
        charge_(context) {
    std::ranges::sort(pulled_.missing);
  }

  Task<Pulled> collect(Duration patience) {
    const PullTerms& terms = request_.terms;
    const auto attempt = [&](Address node, std::vector<PartitionId> some) {
      return ask(std::move(node), std::move(some), patience);
    };
    if (from_ == From::kLeaders) {
      Duration left = patience;
      for (int round = 0; round <= kFurtherSearchesMax && left > 0s; ++round) {
        co_await partition::scatter(context_.router, terms.table, pulled_.missing, left, attempt);
        if (!scanned_until_) break;
        left = *std::exchange(scanned_until_, std::nullopt) + patience - context_.runtime.now();
      }
    } else {
      // A shard keeps its gatherers whichever node merges it, and a reader keeps its own.
      const bool is_reader = terms.purpose == PullTerms::Purpose::kOnce;
      const uint64_t seed =
          is_reader ? checksum(context_.rpc.self()) : partition::gatherer_seed(terms.shard.index);
      co_await partition::scatter_to_agents(context_.router, terms.table, pulled_.missing, seed, patience,
                                            attempt);
    }
    for (PanesFound& found : pulled_.sets) {
      if (found.is_too_much) continue;
      found.changes.positions.insert(boost::container::ordered_unique_range, omitted_.begin(),
                                     omitted_.end());
    }
    if (pulled_.missing.empty()) pulled_.lacked_dimension.reset();
    co_return std::move(pulled_);
  }

 private:
  bool is_missing(PartitionId id) const { return std::ranges::binary_search(pulled_.missing, id); }

  PullPanes message_for(const Address& node, std::span<const PartitionId> asked) const {
    const partition::TablePtr table = context_.router.table(request_.terms.table);
    PullPanes message{request_.terms};
    for (const PartitionId id : pulled_.missing) {
      if (std::ranges::binary_search(asked, id) || (from_ == From::kLeaders && table->is_held_by(node, id)))
        message.partitions.push_back(id);
    }
    for (const auto& [set, range, is_unprivileged, held, changes, open, part] : request_.sets) {
      const bool is_new = request_.terms.purpose == PullTerms::Purpose::kOnce;
      PanesWanted& wanted = message.sets.emplace_back(set->id, is_new ? set->encoded : Bytes(), range);
      wanted.is_unprivileged = is_unprivileged;
      wanted.changes = changes;
      wanted.part = part;
      wanted.held = {held.range, {}, held.stale};
      wanted.stands_as = standings_[message.sets.size() - 1];
      const std::span<const PartitionId> spelt =
          std::span(message.partitions).first(wanted.stands_as ? 0 : message.partitions.size());
      for (const PartitionId id : spelt) {
        if (const auto position = held.positions.find(id); position != held.positions.end())
          wanted.held.positions.insert(*position);
      }
      if (open) wanted.open = narrowed(*open, spelt);
    }
    return message;
  }

  Task<Result<PullPanes::Reply>> call(const Address& node, PullPanes message, Duration patience) {
    while (true) {
      Result<PullPanes::Reply> reply =
          co_await (from_ == From::kLeaders
                        ? context_.rpc.call(node, message, kScanTimeMax)
                        : context_.rpc.call(node, GatherPanes{message, std::min(patience, kGatherPatience)},
                                            kScanTimeMax));
      if (!reply && reply.error().is(sqlstate::kBusy)) {
        co_await sleep(context_.runtime, jittered(context_.runtime, 100ms));
        continue;
      }
      if (!reply || reply->unknown.empty()) co_return reply;
      for (size_t i = 0; i < message.sets.size(); ++i) {
        if (std::ranges::count(reply->unknown, message.sets[i].set) > 0)
          message.sets[i].def = request_.sets[i].set->encoded;
      }
    }
  }

  Task<Result<partition::Redirects>> ask(Address node, std::vector<PartitionId> asked, Duration patience) {
    std::erase_if(asked, [&](PartitionId id) { return !is_missing(id); });
    if (asked.empty()) co_return partition::Redirects();
    std::ranges::sort(asked);
    const Instant asked_at = context_.runtime.now();
    Result<PullPanes::Reply> reply = co_await call(node, message_for(node, asked), patience);
    const Instant now = context_.runtime.now();
    const bool has_scanned = now - asked_at >= 2 * Rpc::kSilenceMax && !(reply && reply->lacked_dimension);
    if (request_.terms.purpose == PullTerms::Purpose::kOnce && has_scanned) scanned_until_ = now;
    if (!reply) co_return std::unexpected(reply.error());
    // A leader and the one that it has replaced may both answer.
    if (std::ranges::all_of(reply->served, [&](PartitionId id) { return is_missing(id); })) add(*reply);

    // The leader has been searching for that dimension for as long as this would.
    if (reply->lacked_dimension && reply->lacked_for >= patience) co_return partition::Redirects();
    // A merger has several rounds under way, and every shard has. All those would keep a new leader busy.
    if (from_ == From::kLeaders && request_.terms.purpose == PullTerms::Purpose::kSeal &&
        reply->served.empty() && ++refusals_ > kQuickRefusals)
      co_await sleep(context_.runtime, jittered(context_.runtime, kPauseAfterRefusals));

    partition::Redirects redirects;
    for (const PartitionId id : asked) {
      if (!is_missing(id)) continue;
      const auto given = std::ranges::find(reply->redirects, id, &partition::Redirect::partition);
      redirects.push_back(given == reply->redirects.end() ? partition::Redirect{id, node} : *given);
    }
    co_return redirects;
  }

  void add(PullPanes::Reply& reply) {
    pulled_.missing = without(pulled_.missing, reply.served);
    if (reply.lacked_dimension || !reply.served.empty()) {
      pulled_.lacked_dimension = reply.lacked_dimension;
      pulled_.lacked_for = reply.lacked_for;
    }
    pulled_.partitions += reply.served.size();
    pulled_.cutoff = std::max(pulled_.cutoff, reply.cutoff);
    pulled_.clock_version = std::max(pulled_.clock_version, reply.clock_version);
    pulled_.is_consistent &= reply.is_consistent;
    pulled_.restated = std::min(pulled_.restated, reply.restated);
    pulled_.is_held_back |= reply.is_held_back;
    for (const auto& [partition, place] : reply.cut) {
      if (reply.omits_positions && place.changes.count > 0) omitted_[partition] = place.changes;
    }
    pulled_.cut.merge(reply.cut);
    for (size_t i = 0; i < reply.sets.size(); ++i) pulled_.sets.at(i).add(std::move(reply.sets[i]));
    charge_.set(bytes_of(pulled_.sets));
    if (!charge_.is_excessive()) return;
    give_up_largest(pulled_.sets);
    charge_.set(bytes_of(pulled_.sets));
  }

  const Context& context_;
  const Pull& request_;
  From from_;
  std::vector<std::optional<uint32_t>> standings_;
  ChangePositions omitted_;  // By the replies so far.
  Pulled pulled_;
  Charge charge_;
  int refusals_ = 0;
  // Only at the end of a long scan, or its failure, can the search begin for the partitions that it left out.
  std::optional<Instant> scanned_until_;
};

void count_arrival(Metrics& metrics, std::string_view how, const Pulled& pulled) {
  int64_t cells = 0;
  for (const PanesFound& found : pulled.sets) {
    for (const PackedPane& pane : found.panes) cells += pane.cell_count;
    for (const PackedPane& pane : found.changes.deltas) cells += pane.cell_count;
    for (const PackedPane& pane : found.open.tail) cells += pane.cell_count;
  }
  metrics[fmt::format("window_cells_{}_total", how)] += cells;
  metrics[fmt::format("window_bytes_{}_total", how)] += bytes_of(pulled.sets);
}

}  // namespace

std::vector<PackedPane> combined(SharedPaneSet set, std::span<const PackedPane> parts) {
  PaneStore store(std::move(set));
  store.add(parts);
  store.compact({}, {.only_overlapping = true});
  const SharedPanes panes = store.snapshot();
  return panes->packed(panes->list);
}

std::vector<PartitionId> without(std::span<const PartitionId> partitions,
                                 std::span<const PartitionId> left_out) {
  std::vector<PartitionId> rest;
  std::ranges::set_difference(partitions, left_out, std::back_inserter(rest));
  return rest;
}

void spell_out_standings(PullPanes& request) {
  for (size_t i = 0; PanesWanted& wanted : request.sets) {
    const size_t place = i++;
    const std::optional<uint32_t> first = std::exchange(wanted.stands_as, {});
    if (!first) continue;
    const PanesWanted& model = request.sets[std::min<size_t>(*first, place)];
    if (*first >= place || !wanted.open || !model.open ||
        wanted.open->held.size() != model.open->held.size() ||
        wanted.open->tail.has_value() != model.open->tail.has_value())
      throw Error(sqlstate::kProtocolViolation, "a pull names a set that stands otherwise");
    wanted.held.positions = model.held.positions;
    for (size_t piece = 0; OpenPanes& held : wanted.open->held) held.cut = model.open->held[piece++].cut;
    if (wanted.open->tail) wanted.open->tail->after = model.open->tail->after;
  }
}

void omit_positions(PullPanes::Reply& reply) {
  // A node that has yet to activate this layout passes on no cut.
  reply.omits_positions = has_layout_8() && !reply.cut.empty() && reply.cut.size() == reply.served.size();
  if (!reply.omits_positions) return;
  for (PanesFound& found : reply.sets) found.changes.positions.clear();
}

std::vector<Address> gatherers_of(partition::Router& router, const partition::TableDef& table, Shard shard) {
  const partition::Branches& branches = router.branches(table);
  std::vector<Address> gatherers(branches.is_flat() ? 0 : branches.size());
  for (size_t branch = 0; branch < gatherers.size(); ++branch)
    gatherers[branch] = router.leader(table, branches.agent(branch, partition::gatherer_seed(shard.index)));
  return gatherers;
}

bool have_same_counts(const ChangePositions& one, const ChangePositions& other) {
  return std::ranges::equal(one, other, [](const auto& a, const auto& b) {
    return a.first == b.first && a.second.count == b.second.count;
  });
}

size_t bytes_of(std::span<const PanesFound> sets) {
  size_t bytes = 0;
  for (const PanesFound& found : sets) bytes += found.bytes();
  return bytes;
}

void fit_in_message(std::span<PanesFound> sets) {
  while (bytes_of(sets) > kReplyBytesMax) give_up_largest(sets);
}

Task<uint64_t> await_reading(const Context& context, partition::TableId table, uint64_t version) {
  const std::shared_ptr<partition::ClockFollower> clock = context.partitions.clock(table);
  if (clock->reading().version >= version) co_return version;
  // A clock that has been lost has forgotten them, and may have gone back.
  version = std::min(version, (co_await partition::read_clock(context.router, table)).version);
  for (const Instant deadline = context.runtime.now() + kReadingPatience;
       clock->reading().version < version;) {
    if (!co_await clock->changed().wait_until(deadline))
      throw Error(sqlstate::kUnavailable, "the table's clock is out of reach");
  }
  co_return version;
}

Task<Pulled> pull(const Context& context, Pull request, std::vector<PartitionId> partitions,
                  Duration patience) {
  const bool is_flat = context.router.branches(*context.router.table(request.terms.table)).is_flat();
  Collector collector(context, request, std::move(partitions),
                      is_flat ? Collector::From::kLeaders : Collector::From::kGatherers);
  Pulled pulled = co_await collector.collect(patience);
  count_arrival(context.runtime.metrics(), "merged", pulled);
  // A partition's answer may overtake the reading that names the writes which it has told the clock of.
  if (pulled.clock_version > 0)
    pulled.clock_version = co_await await_reading(context, request.terms.table, pulled.clock_version);
  co_return pulled;
}

Task<PullPanes::Reply> gather(const Context& context, Pull request, std::vector<PartitionId> partitions,
                              Duration patience) {
  Collector collector(context, request, partitions, Collector::From::kLeaders);
  Pulled pulled = co_await collector.collect(patience);
  count_arrival(context.runtime.metrics(), "gathered", pulled);
  Charge charge(context);
  charge.set(2 * bytes_of(pulled.sets));
  co_await combine_all(context.runtime, request, pulled.sets);
  fit_in_message(pulled.sets);
  co_return {.served = without(partitions, pulled.missing),
             .sets = std::move(pulled.sets),
             .cutoff = pulled.cutoff,
             .is_consistent = pulled.is_consistent,
             .cut = std::move(pulled.cut),
             .clock_version = pulled.clock_version,
             .lacked_dimension = pulled.lacked_dimension,
             .lacked_for = pulled.lacked_for,
             .restated = pulled.restated,
             .is_held_back = pulled.is_held_back};
}

}  // namespace millrace::window
