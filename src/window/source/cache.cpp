#include "window/source/cache.h"

#include "base/handle.h"
#include "window/source/logged_pass.h"
#include "window/source/pull.h"

namespace millrace::window {
namespace {

using partition::PartitionId;
using Purpose = PullTerms::Purpose;

// The more records a scan has, the less each costs. But a reader may have to wait for one, so they are spaced
// to take about this long, within the next two limits.
constexpr Duration kFillTime = 1s;
constexpr Duration kFillGapMin = 500ms;
// The records are then still in memory, and refreshes every 5 s need no fills between them.
constexpr Duration kFillGapMax = 5500ms;
// Part of a scan's time is the same however few its records are, so closer ones would never rest.
constexpr int kGapPerScan = 3;
constexpr Duration kTendEvery = 1s;
// Sealed panes wait this long for the other shards, and for a merger that takes over.
constexpr Duration kSealedKeptFor = 15s;
constexpr Duration kSealedKeptWhenShort = 2s;
// Mergers refresh several times within this.
constexpr Duration kOpenKeptFor = 45s;
constexpr Duration kCrowdedFor = 1min;
// Partitions that were gained one by one are made one when leadership has been still this long.
constexpr Duration kUniteAfter = 1min;
constexpr size_t kLongScansMax = 2;
constexpr size_t kLongScansApartMax = 8;
constexpr size_t kLongScansWaitingMax = 256;
constexpr int kReadsMax = 4;
// A final may wait for the seal before its own as well, and then for the merger.
constexpr Duration kSealSlowAfter = 750ms;
// Slower feeds would not help a slow set's seal that has taken this long.
constexpr Duration kSealStuckAfter = 30s;
// For a first reading of all open records. After it, a seal reads its own records by itself.
constexpr Duration kSealWaitMax = 400ms;

std::vector<PartitionId> partitions_of(std::span<const partition::Snapshot> views) {
  std::vector<PartitionId> partitions;
  for (const partition::Snapshot& view : views) partitions.push_back(view.partition);
  return partitions;
}

// Without them, the set would fail a scan for all that share it.
bool has_dimensions(const PaneSet& set, std::span<const partition::Snapshot> views) {
  return std::ranges::all_of(set.dimensions, [&](partition::TableId id) {
    return std::ranges::all_of(views, [&](const auto& view) { return view.dimensions.find(id) != nullptr; });
  });
}

}  // namespace

PaneCache::Entry::Entry(const Context& context, LocalPanes panes)
    : panes(std::move(panes)),
      cost(context.costs->of(this->panes.set().def.table, this->panes.set().id)),
      made_at(context.runtime.now()),
      seals_fetched(this->panes.shard_count(), kBeginningOfTime),
      charge(context) {}

PaneCache::PaneCache(const Context& context)
    : context_(context),
      growth_(context),
      long_scans_(context.runtime, kLongScansMax),
      long_scans_apart_(context.runtime, kLongScansApartMax),
      updated_(context.runtime) {
  tasks_.spawn(tend());
}

PaneCache::Key PaneCache::key_of(const PullTerms& terms, PaneSetId set) {
  return {terms.table, terms.last_loss, terms.shard.count, set};
}

Task<PullPanes::Reply> PaneCache::answer(PullPanes request, std::vector<Known> sets) {
  if (request.terms.purpose == Purpose::kRefresh) rest_unwanted(request.terms);
  request.terms.level.joins =
      std::ranges::any_of(sets, [](const Known& known) { return !known.set->dimensions.empty(); });
  // Its age counts from now however long it waits, or each shard that queues here would want a scan of its
  // own.
  const Instant asked_at = context_.runtime.now();
  const partition::TablePtr table = catalog::find(context_.catalog.state()->tables, request.terms.table);
  const bool shares =
      table && request.terms.shard.count > 1 &&
      std::ranges::any_of(sets, [&](const Known& known) { return known.set->can_regroup(*table); });
  const std::shared_ptr<SharedSnapshots::Meeting> meeting = co_await shared_.meet(request.terms);
  const uint32_t next_id = context_.catalog.state()->next_id;
  for (int reads = 0; reads < kReadsMax; ++reads) {
    PullPanes::Reply reply;
    const std::vector<partition::Snapshot> latest = co_await read(request, reply);
    if (latest.empty() || !reply.is_consistent) co_return reply;
    Reading reading{asked_at};
    reading.views = shares && reads == 0
                        ? shared_.share(request, meeting.get(), {request.terms.level, next_id, latest})
                        : latest;
    std::shared_ptr<void> sealing;
    if (request.terms.purpose == Purpose::kSeal && request.terms.priority == Priority::kPane) {
      const auto seal = sealing_.emplace(sealing_.end(), request.terms.table, context_.runtime.now(),
                                         request.terms.is_apart);
      sealing = on_release([this, seal] { sealing_.erase(seal); });
    }
    if (request.terms.purpose == Purpose::kOnce) {
      co_await answer_once(request, sets, reading, reply);
    } else if (auto found = co_await answer_from(request, sets, reading)) {
      reply.sets = std::move(*found);
      if (request.terms.purpose == Purpose::kSeal) note_latest(latest, reply.sets);
    } else {
      continue;
    }
    fit_in_message(reply.sets);
    co_return reply;
  }
  throw Error(sqlstate::kBusy, "the panes keep changing");
}

bool PaneCache::holds_up_finals(partition::TableId table) const {
  return std::ranges::any_of(sealing_, [&, now = context_.runtime.now()](const Seal& seal) {
    const Duration taken = now - seal.since;
    return seal.table == table && taken >= kSealSlowAfter && (!seal.is_apart || taken < kSealStuckAfter);
  });
}

void PaneCache::rest_unwanted(const PullTerms& terms) {
  for (auto next = entries_.lower_bound({terms.table});
       next != entries_.end() && next->first.table == terms.table; ++next) {
    const auto& [key, entries] = *next;
    const bool is_outdated = key.last_loss < terms.last_loss || key.shard_count < terms.shard.count;
    if (!is_outdated && std::ranges::binary_search(terms.kept_sets, key.set)) continue;
    for (const SharedEntry& entry : entries) entry->enter(Entry::State::kResting, context_.runtime.now());
  }
}

Task<std::vector<partition::Snapshot>> PaneCache::read(const PullPanes& request,
                                                       PullPanes::Reply& reply) const {
  const PullTerms& terms = request.terms;
  partition::Views views = co_await context_.partitions.read(terms.table, request.partitions, terms.level);
  reply.served = partitions_of(views.served);
  reply.redirects = std::move(views.redirected);
  for (const partition::Snapshot& view : views.served) {
    const partition::PartitionState& header = view.header;
    reply.cutoff = std::max(reply.cutoff, header.cutoff);
    // Open panes are dropped when the loss is done.
    reply.is_consistent &= terms.purpose == Purpose::kRefresh || header.last_loss <= terms.level.restated;
  }
  // A leader that has been deposed may not know it yet.
  for (const PanesWanted& set : request.sets)
    reply.is_consistent &= !is_ahead_of(set.held.positions, views.served);
  if (terms.as_of) reply.is_consistent &= kept_.go_back(terms.table, *terms.as_of, views.served);
  co_return std::move(views.served);
}

// Slow sets have turns of their own, and share the workers.
Task<> PaneCache::scan(partition::TableId table, std::vector<Pass*> passes,
                       std::span<const partition::Snapshot> views, Priority priority, bool is_apart) {
  Turns::Turn turn;
  if (priority == Priority::kScan) turn = co_await (is_apart ? long_scans_apart_ : long_scans_).take();
  scans_apart_ += is_apart ? 1 : 0;
  const auto leave = on_release([this, is_apart] { scans_apart_ -= is_apart ? 1 : 0; });
  const size_t workers = std::max<size_t>(context_.runtime.worker_count() / (is_apart ? scans_apart_ : 1), 1);
  co_await run_passes(context_, table, std::move(passes), views, {priority, workers, is_apart, growth_});
}

// It runs in the caller's task, and so ends if the caller gives up.
Task<> PaneCache::answer_once(const PullPanes& request, std::span<const Known> sets, const Reading& reading,
                              PullPanes::Reply& reply) {
  const PullTerms& terms = request.terms;
  Positions start;
  for (const partition::Snapshot& view : reading.views) start[view.partition] = 0;
  std::vector<Pass> passes;
  std::vector<Pass*> all;
  passes.reserve(sets.size());
  for (size_t i = 0; i < sets.size(); ++i) {
    const TimeRange range = request.sets[i].range;
    all.push_back(&passes.emplace_back(sets[i].compiled_set, range, start, cuts_for(*sets[i].set, range),
                                       terms.shard.count));
    PanesFound& found = reply.sets.emplace_back();
    if (const std::optional<ChangesWanted> changes = request.sets[i].changes)
      found.changes = read_from_change_logs(passes.back(), *sets[i].set, *changes,
                                            *context_.router.table(terms.table), reading.views);
  }
  if ((terms.is_apart ? long_scans_apart_ : long_scans_).waiting() >= kLongScansWaitingMax)
    throw Error(sqlstate::kBusy, "too many scans are waiting");
  try {
    co_await scan(terms.table, std::move(all), reading.views, Priority::kScan, terms.is_apart);
  } catch (const Error& error) {
    throw for_caller(error);
  }
  for (size_t i = 0; Pass& pass : passes) {
    note_corrections(*sets[i].set, reading.views, pass.panes);
    PanesFound& found = reply.sets[i++];
    found.is_too_much = pass.is_too_much;
    found.is_slow = pass.is_too_much && pass.is_slow;
    if (pass.is_too_much) continue;
    for (SplitPane& pane : pass.panes) found.panes.push_back(std::move(pane[terms.shard.index]));
  }
}

std::optional<PanesFound> PaneCache::refusal(const PullTerms& terms, PaneSetId set) const {
  const auto found = entries_.find(key_of(terms, set));
  if (found == entries_.end() || found->second.empty()) return std::nullopt;
  if (found->second[0]->cost->is_suspended()) return PanesFound{.is_too_much = true, .is_suspended = true};
  if (terms.is_apart || std::ranges::none_of(found->second, &Entry::is_slow)) return std::nullopt;
  return PanesFound{.is_too_much = true, .is_slow = true};
}

// Entries that between them have each of the views' partitions once.
std::vector<PaneCache::SharedEntry> PaneCache::choose(const PullTerms& terms, const Known& known,
                                                      TimeRange range,
                                                      std::span<const partition::Snapshot> views) {
  const Instant now = context_.runtime.now();
  std::vector<SharedEntry>& entries = entries_[key_of(terms, known.set->id)];
  std::ranges::sort(entries, std::greater(), [](const SharedEntry& entry) {
    const LocalPanes& panes = entry->panes;
    return std::tuple(entry->is_reading_all() || panes.knows_all(), panes.partitions().size(),
                      panes.sealed_through(), entry->made_at);
  });
  std::vector<PartitionId> left = partitions_of(views);
  std::vector<SharedEntry> chosen;
  for (const SharedEntry& entry : entries) {
    if (!std::ranges::includes(left, entry->panes.partitions()) || !entry->panes.can_serve(range)) continue;
    if (terms.purpose == Purpose::kSeal && entry->is_reading_all() &&
        entry->panes.sealed_through() < range.end && now - *entry->reading_all_since >= kSealWaitMax)
      continue;
    chosen.push_back(entry);
    left = without(left, entry->panes.partitions());
  }
  if (!left.empty()) {
    LocalPanes panes(known.set, known.compiled_set, terms.shard.count, left, range.begin,
                     context_.runtime.random());
    chosen.push_back(entries.emplace_back(std::make_shared<Entry>(context_, std::move(panes))));
  }
  for (const SharedEntry& entry : chosen) {
    entry->used_at = now;
    entry->is_slow |= terms.is_apart;
  }
  if (terms.purpose != Purpose::kRefresh) return chosen;

  for (const SharedEntry& entry : entries) {
    const bool is_chosen = std::ranges::count(chosen, entry) > 0;
    const auto is_served = [&](PartitionId id) {
      return std::ranges::binary_search(views, id, {}, &partition::Snapshot::partition);
    };
    if (entry->state == Entry::State::kCrowded && now - entry->state_since < kCrowdedFor) continue;
    if (is_chosen || std::ranges::any_of(entry->panes.partitions(), is_served))
      entry->enter(is_chosen ? Entry::State::kFilling : Entry::State::kResting, now);
  }
  return chosen;
}

bool PaneCache::lacks(const Entry& entry, const PullTerms& terms, TimeRange range, const Reading& reading) {
  const LocalPanes& panes = entry.panes;
  if (terms.purpose == Purpose::kSeal) return panes.sealed_through() < range.end;
  if (entry.state == Entry::State::kCrowded) return false;
  if (!panes.knows_all() || panes.sealed_through() < range.begin) return true;
  const bool is_recent = terms.age_max > 0us && entry.answered_as_of + terms.age_max > reading.asked_at;
  return !is_recent && !panes.has_parts_of(reading.views);
}

// Nothing if the panes have meanwhile taken in records that `reading` lacks.
Task<std::optional<std::vector<PanesFound>>> PaneCache::answer_from(const PullPanes& request,
                                                                    std::span<const Known> sets,
                                                                    const Reading& reading) {
  const PullTerms& terms = request.terms;
  std::vector<std::pair<size_t, SharedEntry>> lacking;
  Chosen chosen;
  for (bool must_wait = true; must_wait;) {
    chosen.clear();
    lacking.clear();
    for (size_t set = 0; set < sets.size(); ++set) {
      const TimeRange range = request.sets[set].range;
      std::vector<SharedEntry>& entries = chosen.emplace_back();
      if (!is_empty(range) && !refusal(terms, request.sets[set].set))
        entries = choose(terms, sets[set], range, reading.views);
      for (const SharedEntry& entry : entries) {
        entry->is_unprivileged = request.sets[set].is_unprivileged;
        if (lacks(*entry, terms, range, reading)) lacking.emplace_back(set, entry);
      }
    }
    const auto is_in_the_way = [&](const auto& one) {
      const Entry& entry = *one.second;
      return entry.is_updating && !(terms.purpose == Purpose::kSeal && terms.priority == Priority::kPane &&
                                    entry.only_adds && !entry.is_overtaken && !entry.is_slow &&
                                    entry.panes.can_overtake(request.sets[one.first].range));
    };
    const auto busy = std::ranges::find_if(lacking, is_in_the_way);
    must_wait = busy != lacking.end();
    // Choosing takes a look at every set, so the end of another set's update is no reason to do it again.
    const Instant deadline = context_.runtime.now() + kSealWaitMax;
    while (must_wait && is_in_the_way(*busy) && co_await updated_.wait_until(deadline)) continue;
  }
  if (std::ranges::any_of(lacking,
                          [&](const auto& one) { return one.second->panes.is_ahead_of(reading.views); }))
    co_return std::nullopt;

  co_await update(request, lacking, reading);

  const ChangePositions positions = positions_of(reading.views);
  std::vector<PanesFound> all(sets.size());
  std::vector<std::vector<SealedAt>> sealed(sets.size());
  for (size_t set = 0; set < sets.size(); ++set) {
    const PanesWanted& wanted = request.sets[set];
    if (std::optional<PanesFound> refused = refusal(terms, wanted.set)) {
      all[set] = std::move(*refused);
      continue;
    }
    if (chosen[set].empty() && !is_empty(wanted.range)) co_return std::nullopt;
    if (terms.purpose == Purpose::kRefresh) unite(key_of(terms, wanted.set), chosen[set]);
    for (const SharedEntry& entry : chosen[set]) {
      const LocalPanes& panes = entry->panes;
      const bool is_seal = terms.purpose == Purpose::kSeal;
      const bool has_range = is_seal ? panes.sealed_through() >= wanted.range.end : panes.knows_all();
      if (!panes.can_serve(wanted.range) ||
          (!has_range && !is_seal && entry->state != Entry::State::kCrowded))
        co_return std::nullopt;
      if (is_seal) {
        for (SealedAt& seal : panes.sealed_within(wanted.range)) {
          if (is_ahead_of(sealed[set].emplace_back(std::move(seal)).positions, reading.views))
            co_return std::nullopt;
        }
        entry->seals_fetched.at(terms.shard.index) = wanted.range.end;
      }
      all[set].add(has_range ? panes.answer(wanted, terms.shard.index) : PanesFound{.is_too_much = true});
    }
    all[set].changes.positions = positions;
    if (!chosen[set].empty()) all[set].processor_time = chosen[set][0]->cost->take_unreported();
  }
  if (terms.purpose == Purpose::kSeal) co_await add_deltas(request, sets, reading, sealed, all);
  co_return all;
}

Task<> PaneCache::add_deltas(const PullPanes& request, std::span<const Known> sets, const Reading& reading,
                             std::span<const std::vector<SealedAt>> sealed, std::span<PanesFound> found) {
  const PullTerms& terms = request.terms;
  Deltas deltas(*context_.router.table(terms.table), terms.shard, reading.views);
  const TimeRanges moved = moved_after(terms.level.restated, reading.views);
  for (size_t i = 0; i < sets.size(); ++i) {
    if (found[i].is_too_much) continue;
    deltas.add(*sets[i].set, sets[i].compiled_set, request.sets[i], sealed[i], found[i]);
    found[i].changes.moved = moved;
  }
  // Another leader's records may spoil a cell that has some of these too.
  if (std::ranges::any_of(reading.views, [](const auto& view) { return view.header.change_count > 0; }))
    kept_.keep(terms.table, reading.views);
  if (deltas.passes().empty()) co_return;
  try {
    if (auto netting = deltas.netting(context_.runtime.memory().limit_bytes()))
      co_await offload(context_.runtime, terms.priority, std::move(netting));
    co_await scan(terms.table, deltas.passes(), reading.views, terms.priority, terms.is_apart);
  } catch (const Error& error) {
    throw for_caller(error);
  }
  deltas.finish();
}

Task<> PaneCache::update(const PullPanes& request, std::span<const std::pair<size_t, SharedEntry>> lacking,
                         const Reading& reading) {
  const PullTerms& terms = request.terms;
  // Sets that have much to read go by themselves, so that the others are soon free for a seal.
  std::vector<Job> quick;
  std::vector<Job> lengthy;
  for (const auto& [set, entry] : lacking) {
    LocalPanes& panes = entry->panes;
    const TimeRange range = request.sets[set].range;
    // A refresh may overtake the seal of the panes before it, which would then have to be read again.
    const bool awaits_seal = terms.purpose == Purpose::kRefresh && panes.can_keep_open_before(range.begin);
    if (range.begin > panes.sealed_through() && !awaits_seal) panes.forget_before(range.begin);
    entry->is_overtaken = std::exchange(entry->is_updating, true);
    if (terms.purpose == Purpose::kSeal) {
      quick.push_back({entry, panes.plan_seal(range, reading.views, terms.priority)});
    } else {
      if (!panes.knows_all()) entry->reading_all_since = context_.runtime.now();
      std::vector<Job>& jobs = panes.knows_all() && !panes.is_large() && !terms.is_apart ? quick : lengthy;
      jobs.push_back(
          {entry, panes.plan_refresh(LocalPanes::Refresh::kAnswer, reading.views, event_time(terms.table)),
           reading.asked_at});
    }
  }
  // A reader wants one set, at once. A round of revisions is worth a scan for all.
  if (!quick.empty() && terms.age_max > 0us) add_companions(terms.table, reading.views, quick);
  // They go on if the caller gives up, since it will ask again. Slow ones do until their entry is forgotten.
  std::vector<Future<Result<>>> running;
  std::vector<std::shared_ptr<void>> waiting;
  const auto start = [&](TaskScope& scope, std::vector<Job> jobs) {
    scope.spawn(run(terms.table, std::move(jobs), reading.views, terms.priority,
                    running.emplace_back(context_.runtime)));
  };
  for (std::vector<Job>* jobs : {&quick, &lengthy}) {
    if (!terms.is_apart) {
      if (!jobs->empty()) start(tasks_, std::move(*jobs));
      continue;
    }
    for (Job& job : *jobs) {
      const SharedEntry entry = job.entry;
      ++entry->waiters;
      waiting.push_back(on_release([this, entry] {
        --entry->waiters;
        entry->used_at = context_.runtime.now();
      }));
      start(slow_tasks_[entry], {std::move(job)});
    }
  }
  for (const Future<Result<>>& done : running) or_throw(co_await done);
}

// They stay as they are, since other requests may have chosen them.
void PaneCache::unite(const Key& key, std::span<const SharedEntry> entries) {
  const Instant now = context_.runtime.now();
  const auto is_ready = [&](const SharedEntry& entry) {
    return entry->state == Entry::State::kFilling && !entry->is_updating &&
           now - entry->made_at > kUniteAfter && entry->panes.can_unite_with(entries[0]->panes);
  };
  if (entries.size() < 2 || !std::ranges::all_of(entries, is_ready)) return;
  Entry& whole = *entries_[key].emplace_back(std::make_shared<Entry>(context_, entries[0]->panes));
  for (const SharedEntry& entry : entries.subspan(1))
    whole.panes.unite_with(entry->panes, context_.runtime.random());
  for (const SharedEntry& entry : entries) entry->enter(Entry::State::kResting, now);
  whole.enter(Entry::State::kFilling, now);
  whole.used_at = now;
  whole.is_slow = entries[0]->is_slow;
  whole.seals = entries[0]->seals;
}

// Other sets that can share the scans of `jobs`.
void PaneCache::add_companions(partition::TableId table, std::span<const partition::Snapshot> views,
                               std::vector<Job>& jobs) {
  const std::vector<PartitionId> served = partitions_of(views);
  for (auto next = entries_.lower_bound({table}); next != entries_.end() && next->first.table == table;
       ++next) {
    for (const SharedEntry& entry : next->second) {
      LocalPanes& panes = entry->panes;
      if (entry->state != Entry::State::kFilling || entry->is_updating || entry->is_slow ||
          panes.is_large() || !std::ranges::includes(served, panes.partitions()) ||
          panes.is_ahead_of(views) || panes.keeps_changing(views) || !has_dimensions(panes.set(), views))
        continue;
      entry->is_updating = true;
      jobs.push_back({entry, panes.plan_refresh(LocalPanes::Refresh::kFill, views, event_time(table))});
    }
  }
}

Timestamp PaneCache::event_time(partition::TableId table) const {
  return context_.partitions.clock(table)->reading().event_time.value_or(kBeginningOfTime);
}

Task<> PaneCache::run(partition::TableId table, std::vector<Job> jobs, std::vector<partition::Snapshot> views,
                      Priority priority, Future<Result<>> done) {
  std::vector<Pass*> passes;
  std::vector<SharedSetCost> live;
  const Instant began_at = context_.runtime.now();
  for (Job& job : jobs) {
    job.entry->only_adds |= job.update.only_adds;
    for (Pass& pass : job.update.passes) {
      pass.is_unprivileged = job.entry->is_unprivileged;
      pass.cost = job.entry->cost;
      passes.push_back(&pass);
    }
    if (priority != Priority::kScan && !job.entry->is_reading_all())
      live.emplace_back(job.entry->cost)->begin_job(began_at);
  }
  const auto working = on_release([&runtime = context_.runtime, live = std::move(live)] {
    const Instant now = runtime.now();
    for (const SharedSetCost& cost : live) cost->end_job(now);
  });
  Result<> outcome;
  Instant scanned_at;
  try {
    const RunPasses run_all = [&,
                               is_apart = !jobs.empty() && jobs[0].entry->is_slow](std::vector<Pass*> some) {
      return scan(table, std::move(some), views, priority, is_apart);
    };
    co_await run_all(std::move(passes));
    scanned_at = context_.runtime.now();
    std::vector<Taking> takings;
    for (auto& [entry, update, as_of] : jobs) {
      // Its cells may be half made, and all its open panes are about to be forgotten.
      if (std::ranges::any_of(update.passes, &Pass::is_too_much)) {
        update.filler = nullptr;
        update.mendings.clear();
      }
      if (update.filler)
        takings.push_back({update.filler, entry->panes.shard_count(), update.emptied_through, &update.emptied,
                           entry->cost});
    }
    co_await take_panes(context_.runtime, growth_, priority, std::move(takings));
    std::vector<Mending> mendings;
    for (Job& job : jobs) std::ranges::move(job.update.take_mendings(), std::back_inserter(mendings));
    if (!mendings.empty()) co_await mend(context_, std::move(mendings), views, priority, growth_, run_all);
  } catch (const Error& error) {
    outcome = std::unexpected(for_caller(error));
  }
  const auto is_overtaken = [](const Job& job) { return !job.update.is_seal && job.entry->is_overtaken; };
  while (std::ranges::any_of(jobs, is_overtaken)) co_await updated_.wait();
  for (Job& job : jobs) {
    job.entry->end_update(job.update);
    if (!outcome) {
      job.entry->panes.forget_open();
      continue;
    }
    note_corrections(job.entry->panes.set(), views, job.update.emptied);
    for (Pass& pass : job.update.passes) note_corrections(job.entry->panes.set(), views, pass.panes);
    finish(std::move(job), began_at, scanned_at);
  }
  done.set(outcome);
  updated_.notify();
}

void PaneCache::finish(Job job, Instant began_at, Instant scanned_at) {
  const Instant now = context_.runtime.now();
  Entry& entry = *job.entry;
  const bool is_seal = job.update.is_seal;
  if (!is_empty(job.update.read_again)) ++context_.runtime.metrics()["window_panes_read_again_total"];
  const bool was_slow = std::ranges::any_of(job.update.passes, &Pass::is_slow);
  entry.is_slow |= was_slow;
  if (!entry.panes.finish(std::move(job.update))) {
    if (!is_seal)
      entry.enter(was_slow || entry.cost->is_suspended() ? Entry::State::kResting : Entry::State::kCrowded,
                  now);
  } else if (is_seal) {
    entry.seals.emplace_back(now, entry.panes.sealed_through());
  } else {
    const Duration last_gap = std::clamp(now - std::exchange(entry.filled_at, now), kFillGapMin, kFillGapMax);
    const Duration taken = scanned_at - began_at + 1us;
    const Duration gap =
        std::clamp(std::max(last_gap * kFillTime.count() / taken.count(), kGapPerScan * taken), kFillGapMin,
                   kFillGapMax);
    entry.fill_at = began_at + gap;
    if (gap < 2 * kTendEvery) hurry_until_ = now + 4 * kTendEvery;
    entry.answered_as_of = job.answers_as_of.value_or(entry.answered_as_of);
  }
  entry.charge.set(entry.panes.memory_bytes());
}

Task<> PaneCache::tend() {
  while (true) {
    co_await sleep(context_.runtime, context_.runtime.now() < hurry_until_ ? kFillGapMin / 5 : kTendEvery);
    trim();
    keep_unsealed_in_memory();
    const auto is_fresh = [&](const SharedEntry& entry) { return context_.runtime.now() < entry->fill_at; };
    // Large sets go alone, so that no other's seal waits for them.
    std::map<std::tuple<partition::TableId, std::vector<PartitionId>, std::optional<PaneSetId>>,
             std::vector<SharedEntry>>
        due;
    for (const auto& [key, entries] : entries_) {
      for (const SharedEntry& entry : entries) {
        if (entry->cost->is_suspended()) entry->enter(Entry::State::kResting, context_.runtime.now());
        if (entry->state == Entry::State::kResting || entry->is_updating) continue;
        if (entry->is_slow) {
          if (!is_fresh(entry)) slow_tasks_[entry].spawn(fill(key.table, {entry}, true));
          continue;
        }
        const LocalPanes& panes = entry->panes;
        due[{key.table, panes.partitions(), panes.is_large() ? std::optional(key.set) : std::nullopt}]
            .push_back(entry);
      }
    }
    for (auto& [alike, entries] : due) {
      if (!std::ranges::all_of(entries, is_fresh))
        tasks_.spawn(fill(std::get<0>(alike), std::move(entries), false));
    }
  }
}

Task<> PaneCache::fill(partition::TableId table, std::vector<SharedEntry> entries, bool is_apart) {
  try {
    partition::Views views = co_await context_.partitions.read(table, entries[0]->panes.partitions(), {});
    if (!views.redirected.empty()) co_return;
    const Timestamp reached = event_time(table);
    std::vector<Job> jobs;
    for (const SharedEntry& entry : entries) {
      if (entry->is_updating || entry->is_slow != is_apart || entry->panes.is_ahead_of(views.served) ||
          !has_dimensions(entry->panes.set(), views.served))
        continue;
      if (entry->panes.keeps_changing(views.served)) {
        entry->fill_at = context_.runtime.now() + kFillGapMax;
        continue;
      }
      entry->is_updating = true;
      jobs.push_back({entry, entry->panes.plan_refresh(LocalPanes::Refresh::kFill, views.served, reached)});
    }
    // A seal may come to wait for this, so it is as urgent.
    co_await run(table, std::move(jobs), std::move(views.served), Priority::kPane,
                 Future<Result<>>(context_.runtime));
  } catch (const Error& error) {
    if (error.is(sqlstate::kUnavailable)) co_return;  // The table has been dropped.
    spdlog::warn("open panes could not be filled: {}", error.message());
  }
}

// On disk, new records cannot be told from those that have been added, so their panes would be read again.
void PaneCache::keep_unsealed_in_memory() const {
  const Instant now = context_.runtime.now();
  std::map<partition::TableId, Timestamp> sealed;
  for (const auto& [key, entries] : entries_) {
    for (const SharedEntry& entry : entries) {
      const bool is_at_work = entry->is_updating || now < entry->fill_at + 3 * kTendEvery;
      if (entry->state != Entry::State::kFilling || !is_at_work) continue;
      Timestamp& least = sealed.try_emplace(key.table, kEndOfTime).first->second;
      least = std::min(least, entry->panes.sealed_through());
    }
  }
  for (const auto& [table, through] : sealed) context_.partitions.keep_in_memory(table, through);
}

void PaneCache::trim() {
  const Instant now = context_.runtime.now();
  const Duration sealed_kept_for = context_.memory->is_short() ? kSealedKeptWhenShort : kSealedKeptFor;
  for (auto& [key, entries] : entries_) {
    std::erase_if(entries, [&](const SharedEntry& entry) {
      const Duration kept_for = entry->state == Entry::State::kResting ? sealed_kept_for : kOpenKeptFor;
      const Duration unused = now - entry->used_at;
      const auto is_served = [&](const SharedView& view) {
        return window::bind(view, entry->panes.set()) != nullptr;
      };
      const bool works_in_vain = entry->is_slow && entry->is_updating && unused > 2 * kTendEvery &&
                                 std::ranges::none_of(context_.views.of_table(key.table), is_served);
      if ((unused <= kept_for && !works_in_vain) || entry->waiters > 0) return false;
      return slow_tasks_.erase(entry) > 0 || !entry->is_updating;
    });
    for (const SharedEntry& entry : entries) {
      if (now - entry->filled_at > sealed_kept_for) entry->panes.forget_snapshots();
      // Else a shard that is slow would have them read again, and be slower still.
      const bool waits = entry->state == Entry::State::kFilling && !entry->charge.is_excessive();
      for (auto& seals = entry->seals; !seals.empty(); seals.pop_front()) {
        const auto [sealed_at, end] = seals.front();
        const bool is_awaited = waits && std::ranges::min(entry->seals_fetched) < end;
        if (now - sealed_at <= (is_awaited ? kOpenKeptFor : sealed_kept_for)) break;
        entry->panes.forget_before(end);
      }
      entry->charge.set(entry->panes.memory_bytes());
      if (entry->is_updating || !entry->charge.is_excessive()) continue;
      ++context_.runtime.metrics()["window_open_panes_dropped_total"];
      entry->panes.shrink();
      entry->charge.set(entry->panes.memory_bytes());
      entry->enter(Entry::State::kCrowded, now);
    }
  }
  std::erase_if(entries_, [](const auto& entries) { return entries.second.empty(); });
}

}  // namespace millrace::window
