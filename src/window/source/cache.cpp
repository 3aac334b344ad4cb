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
// Or this long for a shard that is known to lack them. It would have them read again, and be slower still.
constexpr Duration kAwaitedKeptFor = 3min;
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

bool is_for_finals(const PullTerms& terms) {
  return terms.purpose == Purpose::kSeal && terms.priority == Priority::kPane;
}

}  // namespace

PaneCache::Entry::Entry(const Context& context, LocalPanes panes)
    : panes(std::move(panes)),
      cost(context.costs->of(this->panes.set().def.table, this->panes.set().id)),
      made_at(context.runtime.now()),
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
  std::set<partition::TableId> joined;
  for (const Known& known : sets) joined.insert(known.set->dimensions.begin(), known.set->dimensions.end());
  request.terms.level.joins = !joined.empty();
  request.terms.level.dimensions.assign(joined.begin(), joined.end());
  // Its age counts from now however long it waits, or each shard that queues here would want a scan of its
  // own.
  const Instant asked_at = context_.runtime.now();
  const partition::TablePtr table = catalog::find(context_.catalog.state()->tables, request.terms.table);
  const bool shares = table && request.terms.shard.count > 1 &&
                      (!joined.empty() || std::ranges::any_of(sets, [&](const Known& known) {
                        return known.set->can_regroup(*table);
                      }));
  const std::shared_ptr<SharedSnapshots::Meeting> meeting = co_await shared_.meet(request.terms);
  const uint32_t next_id = context_.catalog.state()->next_id;
  Chosen chosen;  // Held from one try to the next.
  for (int reads = 0; reads < kReadsMax; ++reads) {
    PullPanes::Reply reply;
    const std::vector<partition::Snapshot> latest = co_await read(request, reply);
    if (latest.empty() || !reply.is_consistent) co_return reply;
    Reading reading{asked_at, latest};
    if (request.terms.refreshed_at) {
      reading.views = as_refreshed(request, latest);
    } else if (shares && reads == 0) {
      reading.views = shared_.share(request, meeting.get(), {request.terms.level, next_id, latest});
    }
    const auto may_be_named = [](const partition::Snapshot& view) {
      return view.header.change_count > 0 && !view.dimensions.empty();
    };
    if (request.terms.purpose == Purpose::kRefresh && std::ranges::any_of(reading.views, may_be_named))
      kept_.keep(request.terms.table, reading.views);
    std::shared_ptr<void> sealing;
    if (is_for_finals(request.terms)) {
      const auto seal = sealing_.emplace(sealing_.end(), request.terms.table, context_.runtime.now(),
                                         request.terms.is_apart);
      sealing = on_release([this, seal] { sealing_.erase(seal); });
    }
    if (request.terms.purpose == Purpose::kOnce) {
      co_await answer_once(request, sets, reading, reply);
    } else if (auto found = co_await answer_from(request, sets, reading, chosen)) {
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

// Goes back to the snapshots of the refresh that the request names, where they are kept and will do.
std::vector<partition::Snapshot> PaneCache::as_refreshed(const PullPanes& request,
                                                         std::vector<partition::Snapshot> views) const {
  const PullTerms& terms = request.terms;
  for (partition::Snapshot& view : views) {
    std::array earlier{view};
    const auto is_ahead = [&](const PanesWanted& set) { return is_ahead_of(set.held.positions, earlier); };
    if (kept_.go_back(terms.table, *terms.refreshed_at, earlier) &&
        earlier[0].header.seal >= terms.level.sealed_through &&
        earlier[0].header.last_loss == view.header.last_loss &&
        has_dimensions(terms.level.dimensions, earlier) && std::ranges::none_of(request.sets, is_ahead))
      view = std::move(earlier[0]);
  }
  return views;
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
  // A seal needs every partition anyway. Without one that is merely slow, the others would be read anew.
  if (terms.purpose == Purpose::kSeal &&
      std::ranges::count(views.redirected, context_.rpc.self(), &partition::Redirect::leader) > 0)
    views.served.clear();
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
  if (terms.sliced_read != 0) {
    reply.is_consistent &= pinned_.go_back(request, views.served);
    if (reply.is_consistent) reply.is_consistent = co_await pinned_.join_named(terms, views.served);
  } else if (terms.as_of) {
    reply.is_consistent &= kept_.go_back(terms.table, *terms.as_of, views.served);
  }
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
    reply.sets[i].changes.stamp.add(stamp_of(sets[i].set->dimensions, request.sets[i].range, reading.views));
    PanesFound& found = reply.sets[i++];
    found.is_too_much = pass.is_too_much;
    found.is_slow = pass.is_too_much && pass.is_slow;
    if (pass.is_too_much) continue;
    for (SplitPane& pane : pass.panes) found.panes.push_back(std::move(pane[terms.shard.index]));
  }
  if (terms.sliced_read == 0) co_return;
  pinned_.keep(terms.sliced_read, reading.views);
  for (PanesFound& found : reply.sets) found.changes.positions = positions_of(reading.views);
}

std::optional<PanesFound> PaneCache::refusal(const PullTerms& terms, PaneSetId set) const {
  const auto found = entries_.find(key_of(terms, set));
  if (found == entries_.end() || found->second.empty()) return std::nullopt;
  if (found->second[0]->cost->is_suspended()) return PanesFound{.is_too_much = true, .is_suspended = true};
  if (terms.is_apart || std::ranges::none_of(found->second, &Entry::is_slow)) return std::nullopt;
  return PanesFound{.is_too_much = true, .is_slow = true};
}

bool PaneCache::is_usable(const Piece& piece) const {
  const auto& [entry, range, use] = piece;
  const LocalPanes& panes = entry->panes;
  if (is_empty(range) || !panes.can_serve(range)) return false;
  if (entry->is_reading_all()) {
    return !piece.is_sealed() || panes.sealed_through() >= range.end ||
           context_.runtime.now() - *entry->reading_all_since < kSealWaitMax;
  }
  if (panes.knows_all() || entry->state != Entry::State::kResting) return true;
  // It has only sealed panes. To skip ahead it would give up those, which slower shards are yet to fetch.
  return piece.is_sealed() && range.begin <= panes.sealed_through();
}

// Pieces that between them have all of `range` once, for each partition of `left`. Those have logged `seal`.
std::vector<PaneCache::Piece> PaneCache::cover(const PullTerms& terms, const Known& known, TimeRange range,
                                               std::vector<PartitionId> left, Timestamp seal) {
  std::vector<SharedEntry>& entries = entries_[key_of(terms, known.set->id)];
  std::vector<Piece> pieces;
  for (const SharedEntry& entry : entries) {
    const Piece piece{entry, {std::max(range.begin, entry->panes.begin()), range.end}};
    if (!std::ranges::includes(left, entry->panes.partitions()) ||
        piece.range.begin > std::max(range.begin, seal) || !is_usable(piece))
      continue;
    pieces.push_back(piece);
    left = without(left, entry->panes.partitions());
  }
  if (!left.empty()) {
    LocalPanes panes(known.set, known.compiled_set, terms.shard.count, left, range.begin,
                     context_.runtime.random());
    pieces.push_back({entries.emplace_back(std::make_shared<Entry>(context_, std::move(panes))), range});
  }
  for (const auto& [entry, later, use] : auto(pieces)) {
    if (later.begin > range.begin)
      std::ranges::move(cover(terms, known, {range.begin, later.begin}, entry->panes.partitions(), seal),
                        std::back_inserter(pieces));
  }
  return pieces;
}

std::vector<PaneCache::Piece> PaneCache::choose(const PullTerms& terms, const Known& known, TimeRange range,
                                                std::span<const partition::Snapshot> views) {
  const Instant now = context_.runtime.now();
  std::vector<SharedEntry>& entries = entries_[key_of(terms, known.set->id)];
  std::ranges::sort(entries, std::greater(), [](const SharedEntry& entry) {
    const LocalPanes& panes = entry->panes;
    const Timestamp reach =
        entry->is_reading_all() || panes.knows_all() ? kEndOfTime : panes.sealed_through();
    return std::tuple(reach, panes.partitions().size(), panes.sealed_through(), entry->made_at);
  });
  const auto seal_of = [](const partition::Snapshot& view) { return view.header.seal; };
  std::vector<Piece> chosen = cover(terms, known, range, partitions_of(views),
                                    std::ranges::min(std::views::transform(views, seal_of)));
  for (auto& [entry, time, use] : chosen) {
    entry->used_at = now;
    entry->is_slow |= terms.is_apart;
    const Timestamp due = is_for_finals(terms) ? time.end : kBeginningOfTime;
    use = on_release(
        [entry, from = entry->in_use_from.insert(time.begin), seal = entry->seals_wanted.insert(due)] {
          entry->in_use_from.erase(from);
          entry->seals_wanted.erase(seal);
        });
  }
  if (terms.purpose != Purpose::kRefresh) return chosen;

  for (const SharedEntry& entry : entries) {
    const bool is_chosen = std::ranges::any_of(
        chosen, [&](const Piece& piece) { return piece.entry == entry && !piece.is_sealed(); });
    const auto is_served = [&](PartitionId id) {
      return std::ranges::binary_search(views, id, {}, &partition::Snapshot::partition);
    };
    if (entry->state == Entry::State::kCrowded && now - entry->state_since < kCrowdedFor) continue;
    if (is_chosen || std::ranges::any_of(entry->panes.partitions(), is_served))
      entry->enter(is_chosen ? Entry::State::kFilling : Entry::State::kResting, now);
  }
  return chosen;
}

bool PaneCache::lacks(const Piece& piece, const PullTerms& terms, const Reading& reading) {
  const Entry& entry = *piece.entry;
  const LocalPanes& panes = entry.panes;
  if (piece.is_sealed()) return panes.sealed_through() < piece.range.end;
  if (entry.state == Entry::State::kCrowded) return false;
  if (!panes.knows_all() || panes.sealed_through() < piece.range.begin) return true;
  const bool is_recent = terms.age_max > 0us && entry.answered_as_of + terms.age_max > reading.asked_at;
  return !is_recent && !panes.has_parts_of(reading.views);
}

// Nothing if the panes have meanwhile taken in records that `reading` lacks.
Task<std::optional<std::vector<PanesFound>>> PaneCache::answer_from(const PullPanes& request,
                                                                    std::span<const Known> sets,
                                                                    const Reading& reading, Chosen& chosen) {
  const PullTerms& terms = request.terms;
  std::vector<Piece> lacking;
  for (bool must_wait = true; must_wait;) {
    chosen.clear();
    lacking.clear();
    for (size_t set = 0; set < sets.size(); ++set) {
      const TimeRange range = request.sets[set].range;
      std::vector<Piece>& pieces = chosen.emplace_back();
      if (!is_empty(range) && !refusal(terms, request.sets[set].set))
        pieces = choose(terms, sets[set], range, reading.views);
      for (const Piece& piece : pieces) {
        piece.entry->is_unprivileged = request.sets[set].is_unprivileged;
        if (lacks(piece, terms, reading)) lacking.push_back(piece);
      }
    }
    const auto is_in_the_way = [&](const Piece& piece) {
      const Entry& entry = *piece.entry;
      if (!piece.is_sealed() && entry.is_due_for_seal()) return true;
      return entry.is_updating && !(is_for_finals(terms) && entry.only_adds && !entry.is_overtaken &&
                                    !entry.is_slow && entry.panes.can_overtake(piece.range));
    };
    const auto busy = std::ranges::find_if(lacking, is_in_the_way);
    must_wait = busy != lacking.end();
    // Choosing takes a look at every set, so the end of another set's update is no reason to do it again.
    const Instant deadline = context_.runtime.now() + kSealWaitMax;
    while (must_wait && is_in_the_way(*busy) && co_await updated_.wait_until(deadline)) continue;
  }
  if (std::ranges::any_of(lacking,
                          [&](const Piece& piece) { return piece.entry->panes.is_ahead_of(reading.views); }))
    co_return std::nullopt;

  co_await update(terms, lacking, reading);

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
    for (const Piece& piece : chosen[set]) {
      const auto& [entry, range, use] = piece;
      const LocalPanes& panes = entry->panes;
      const bool has_range = piece.is_sealed() ? panes.sealed_through() >= range.end : panes.knows_all();
      if (!panes.can_serve(range) ||
          (!has_range && !piece.is_sealed() && entry->state != Entry::State::kCrowded))
        co_return std::nullopt;
      if (terms.purpose == Purpose::kSeal) {
        for (SealedAt& seal : panes.sealed_within(range)) {
          if (is_ahead_of(sealed[set].emplace_back(std::move(seal)).positions, reading.views))
            co_return std::nullopt;
        }
      }
      // A receipt may stand for earlier panes too, which another piece now gives again.
      all[set].add(!has_range              ? PanesFound{.is_too_much = true}
                   : range == wanted.range ? panes.answer(wanted, terms.shard.index)
                                           : panes.answer({.range = range}, terms.shard.index));
    }
    all[set].changes.positions = positions;
    all[set].changes.stamp = stamp_of(sets[set].set->dimensions, wanted.range, reading.views);
    if (chosen[set].empty()) continue;
    if (terms.purpose == Purpose::kRefresh)
      stamp_refresh(terms, chosen[set], wanted.range, reading, all[set].changes);
    all[set].processor_time = chosen[set][0].entry->cost->take_unreported();
    if (terms.purpose == Purpose::kSeal)
      seals_fetched(key_of(terms, wanted.set)).at(terms.shard.index) = wanted.range.end;
  }
  if (terms.purpose == Purpose::kSeal) co_await add_deltas(request, sets, reading, sealed, all);
  co_return all;
}

// Open panes may have been read a moment earlier or later, as for another shard. The answer then names the
// snapshots that they came from, so that all shards align their sealed panes to the same ones.
void PaneCache::stamp_refresh(const PullTerms& terms, std::span<const Piece> pieces, TimeRange range,
                              const Reading& reading, ChangesFound& found) const {
  const std::set<partition::TableId>& joined = pieces[0].entry->panes.set().dimensions;
  if (joined.empty()) return;
  const auto all_join_as = [&](std::span<const partition::Snapshot> views) {
    return std::ranges::all_of(
        pieces, [&](const Piece& piece) { return piece.entry->panes.joins_as(views, piece.range); });
  };
  found.stamp.is_mixed = !all_join_as(reading.views);
  // A reader's panes must be no older than its request.
  if (terms.level.confirmed) return;
  ChangePositions read_at;
  for (const Piece& piece : pieces) read_at.merge(auto(piece.entry->panes.refreshed_at()));
  if (found.stamp.is_mixed) {
    std::vector<partition::Snapshot> views = reading.views;
    if (!kept_.go_back(terms.table, read_at, views) || !all_join_as(views) || !has_dimensions(joined, views))
      return;
    found.stamp = stamp_of(joined, range, views);
  }
  found.positions.clear();
  std::ranges::copy_if(read_at, std::inserter(found.positions, found.positions.end()),
                       [](const auto& partition) { return partition.second.count > 0; });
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

Task<> PaneCache::update(const PullTerms& terms, std::span<const Piece> lacking, const Reading& reading) {
  // Sets that have much to read go by themselves, so that the others are soon free for a seal.
  std::vector<Job> seals;
  std::vector<Job> quick;
  std::vector<Job> lengthy;
  for (const Piece& piece : lacking) {
    const auto& [entry, range, use] = piece;
    LocalPanes& panes = entry->panes;
    // A refresh may overtake the seal of the panes before it, which would then have to be read again.
    const bool awaits_seal = !piece.is_sealed() && panes.can_keep_open_before(range.begin);
    if (range.begin > panes.sealed_through() && !awaits_seal) panes.forget_before(range.begin);
    entry->is_overtaken = std::exchange(entry->is_updating, true);
    if (piece.is_sealed()) {
      seals.push_back({entry, panes.plan_seal(range, reading.views, terms.priority)});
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
  for (std::vector<Job>* jobs : {&seals, &quick, &lengthy}) {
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
void PaneCache::unite(const Key& key, std::span<const Piece> pieces) {
  if (pieces.size() < 2) return;
  const Instant now = context_.runtime.now();
  const Entry& first = *pieces[0].entry;
  const auto is_ready = [&](const Piece& piece) {
    const Entry& entry = *piece.entry;
    return !piece.is_sealed() && entry.state == Entry::State::kFilling && !entry.is_updating &&
           now - entry.made_at > kUniteAfter && entry.panes.can_unite_with(first.panes);
  };
  if (!std::ranges::all_of(pieces, is_ready)) return;
  Entry& whole = *entries_[key].emplace_back(std::make_shared<Entry>(context_, first.panes));
  for (const Piece& piece : pieces.subspan(1))
    whole.panes.unite_with(piece.entry->panes, context_.runtime.random());
  for (const Piece& piece : pieces) piece.entry->enter(Entry::State::kResting, now);
  whole.enter(Entry::State::kFilling, now);
  whole.used_at = now;
  whole.is_slow = first.is_slow;
  whole.seals = first.seals;
}

// Other sets that can share the scans of `jobs`.
void PaneCache::add_companions(partition::TableId table, std::span<const partition::Snapshot> views,
                               std::vector<Job>& jobs) {
  const std::vector<PartitionId> served = partitions_of(views);
  for (auto next = entries_.lower_bound({table}); next != entries_.end() && next->first.table == table;
       ++next) {
    for (const SharedEntry& entry : next->second) {
      LocalPanes& panes = entry->panes;
      if (entry->state != Entry::State::kFilling || entry->is_updating || entry->is_due_for_seal() ||
          entry->is_slow || panes.is_large() || !std::ranges::includes(served, panes.partitions()) ||
          panes.is_ahead_of(views) || panes.keeps_changing(views) ||
          !has_dimensions(panes.set().dimensions, views))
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
      if (entry->is_updating || entry->is_due_for_seal() || entry->is_slow != is_apart ||
          entry->panes.is_ahead_of(views.served) ||
          !has_dimensions(entry->panes.set().dimensions, views.served))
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
      const bool is_at_work =
          entry->is_updating || entry->is_due_for_seal() || now < entry->fill_at + 3 * kTendEvery;
      if (entry->state != Entry::State::kFilling || !is_at_work) continue;
      Timestamp& least = sealed.try_emplace(key.table, kEndOfTime).first->second;
      least = std::min(least, entry->panes.sealed_through());
    }
  }
  for (const auto& [table, through] : sealed) context_.partitions.keep_in_memory(table, through);
}

std::vector<Timestamp>& PaneCache::seals_fetched(const Key& key) {
  return seals_fetched_.try_emplace(key, key.shard_count, kBeginningOfTime).first->second;
}

void PaneCache::trim() {
  const Instant now = context_.runtime.now();
  const Duration sealed_kept_for = context_.memory->is_short() ? kSealedKeptWhenShort : kSealedKeptFor;
  for (auto& [key, entries] : entries_) {
    const Timestamp fetched_by_all = std::ranges::min(seals_fetched(key));
    const auto is_awaited = [&](const Entry& entry, const std::pair<Instant, Timestamp>& seal) {
      const bool may_wait = entry.state == Entry::State::kFilling && !entry.charge.is_excessive();
      const Duration kept_for = !context_.memory->is_short() ? kAwaitedKeptFor : may_wait ? kOpenKeptFor : 0s;
      return fetched_by_all < seal.second && now - seal.first <= kept_for;
    };
    std::erase_if(entries, [&](const SharedEntry& entry) {
      if (!entry->in_use_from.empty()) return false;
      const Duration kept_for = entry->state == Entry::State::kResting ? sealed_kept_for : kOpenKeptFor;
      const Duration unused = now - entry->used_at;
      const auto is_served = [&](const SharedView& view) {
        return window::bind(view, entry->panes.set()) != nullptr;
      };
      const bool works_in_vain = entry->is_slow && entry->is_updating && unused > 2 * kTendEvery &&
                                 std::ranges::none_of(context_.views.of_table(key.table), is_served);
      if ((unused <= kept_for && !works_in_vain) || entry->waiters > 0) return false;
      if (entry->is_updating || entry->is_slow || entry->seals.empty() ||
          !is_awaited(*entry, entry->seals.back()))
        return slow_tasks_.erase(entry) > 0 || !entry->is_updating;
      entry->panes.forget_open();
      entry->enter(Entry::State::kResting, now);
      return false;
    });
    for (const SharedEntry& entry : entries) {
      if (now - entry->filled_at > sealed_kept_for) entry->panes.forget_snapshots();
      const Timestamp in_use_from = entry->in_use_from.empty() ? kEndOfTime : *entry->in_use_from.begin();
      for (auto& seals = entry->seals; !seals.empty(); seals.pop_front()) {
        const auto [sealed_at, end] = seals.front();
        if (now - sealed_at <= sealed_kept_for || in_use_from < end || is_awaited(*entry, seals.front()))
          break;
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
  std::erase_if(seals_fetched_, [this](const auto& fetched) { return !entries_.contains(fetched.first); });
}

}  // namespace millrace::window
