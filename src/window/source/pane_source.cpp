#include "window/source/pane_source.h"

#include "base/finalized.h"
#include "base/handle.h"
#include "partition/host/hosted_table.h"
#include "window/definition/milestone.h"
#include "window/source/deltas.h"
#include "window/source/logged_pass.h"
#include "window/source/pull.h"

namespace millrace::window {
namespace {

using partition::Snapshot;
using Purpose = PullTerms::Purpose;

// A final may wait for the seal before its own as well, and then for the merger.
constexpr Duration kSealSlowAfter = 750ms;
// Slower feeds would not help a slow set's seal that has taken this long.
constexpr Duration kSealStuckAfter = 30s;

void name_dimensions(std::span<const KnownSet> sets, partition::ReadLevel& level) {
  std::set<partition::TableId> joined;
  for (const KnownSet& known : sets)
    joined.insert(known.set->dimensions.begin(), known.set->dimensions.end());
  level.joins = !joined.empty();
  level.dimensions.assign(joined.begin(), joined.end());
}

}  // namespace

std::optional<Timestamp> end_of_slices(std::span<const PanesWanted> sets) {
  std::optional<Timestamp> end;
  for (const PanesWanted& set : sets) {
    if (set.open && !is_empty(set.open->slice)) end = std::max(end, std::optional(set.open->slice.end));
  }
  return end;
}

bool is_for_finals(const PullPanes& request) {
  return request.terms.purpose == Purpose::kSeal && request.terms.priority == Priority::kPane &&
         !request.terms.is_overdue && !has_tail(request) && !end_of_slices(request.sets);
}

PaneSource::PaneSource(const Context& context) : context_(context) {}

Task<PullPanes::Reply> PaneSource::answer(PullPanes request, std::vector<KnownSet> sets) {
  PullTerms& terms = request.terms;
  name_dimensions(sets, terms.level);
  const std::shared_ptr<void> in_backlog = co_await backlogs_.pass(request);
  const std::shared_ptr<RecentSnapshots::Meeting> meeting = co_await snapshots_.meet(terms);
  const uint32_t next_id = context_.catalog.state()->next_id;
  const Instant asked_at = context_.runtime.now();
  PullPanes::Reply reply;
  std::vector<Snapshot> views = co_await read(request, reply);
  if (views.empty() || !reply.is_consistent || terms.purpose == Purpose::kRefresh) co_return reply;

  if (terms.purpose == Purpose::kOnce) {
    co_await answer_reader(request, sets, std::move(views), reply);
  } else {
    std::shared_ptr<void> sealing;
    if (is_for_finals(request)) {
      log_milestone("logged", terms.level.sealed_through, context_.runtime.now() - asked_at);
      const auto seal = sealing_.emplace(sealing_.end(), terms.table, context_.runtime.now(), terms.is_apart);
      sealing = on_release([this, seal] { sealing_.erase(seal); });
    }
    const auto answer_from = [&](std::vector<Snapshot> some) -> Task<> {
      const auto latest = std::make_shared<RecentSnapshots::Taken>(terms.table, terms.level, next_id,
                                                                   asked_at, std::move(some));
      const RecentSnapshots::SharedTaken taken = choose(request, sets, meeting.get(), latest, reply);
      Answered answered;
      try {
        answered = co_await answer_merger(context_, scans_, other_shards_, request, sets, *taken);
      } catch (const Error& error) {
        if (error.is(sqlstate::kBusy)) throw;
        snapshots_.note_failure(*taken);
        cuts_.forget(terms.table, taken->views);
        throw;
      }
      auto& [found, cut] = answered;
      note_latest(latest->views, found);
      // Another pull may have pinned its cut while this one waited.
      if (!taken->origin->leads_to(*latest->origin, {.end = kBeginningOfTime}))
        note_latest(taken->views, found);
      reply.cut.merge(cut);
      for (size_t i = 0; i < reply.sets.size(); ++i) reply.sets[i].add(std::move(found[i]));
      if (reply.sets.empty()) reply.sets = std::move(found);
    };
    std::vector<Task<>> answers;
    for (std::vector<Snapshot>& some : as_scanned(scans_, request, std::move(views)))
      answers.push_back(answer_from(std::move(some)));
    co_await when_all(context_.runtime, std::move(answers));
  }
  fit_in_message(reply.sets);
  co_return reply;
}

RecentSnapshots::SharedTaken PaneSource::choose(const PullPanes& request, std::span<const KnownSet> sets,
                                                RecentSnapshots::Meeting* meeting,
                                                const RecentSnapshots::SharedTaken& latest,
                                                PullPanes::Reply& reply) {
  const PullTerms& terms = request.terms;
  RecentSnapshots::SharedTaken usual =
      snapshots_.choose(request, meeting, latest, newest_base(scans_, request, *latest->origin).get());
  if (!terms.limit || !is_finalized()) return usual;
  NamedCuts::Views found = cuts_.find(request, sets, *usual, terms.level.confirmed ? *usual : *latest);
  reply.restated = std::min(reply.restated, found.restated);
  if (cut_of(found.views) == usual->origin->cut) return usual;
  partition::ReadLevel level = terms.level;
  reply.is_held_back |= std::exchange(level.confirmed, false);
  level.restated = found.restated;
  return snapshots_.keep(
      std::make_shared<RecentSnapshots::Taken>(terms.table, std::move(level), found.next_id, found.taken_at,
                                               std::move(found.views)),
      terms.shard);
}

Task<std::optional<partition::TableId>> PaneSource::await_dimensions(partition::TableId table,
                                                                     std::span<const KnownSet> sets) const {
  partition::ReadLevel level;
  name_dimensions(sets, level);
  if (!level.joins) co_return std::nullopt;
  const Instant began = context_.runtime.now();
  co_await context_.partitions.read(table, {}, level);
  co_return context_.partitions.find(table)->lacked_dimension(level, began);
}

bool PaneSource::holds_up_finals(partition::TableId table) const {
  return std::ranges::any_of(sealing_, [&, now = context_.runtime.now()](const Seal& seal) {
    const Duration taken = now - seal.since;
    return seal.table == table && taken >= kSealSlowAfter && (!seal.is_apart || taken < kSealStuckAfter);
  });
}

Task<std::vector<Snapshot>> PaneSource::read(const PullPanes& request, PullPanes::Reply& reply) const {
  const PullTerms& terms = request.terms;
  const Instant began = context_.runtime.now();
  partition::Views views = co_await context_.partitions.read(terms.table, request.partitions, terms.level);
  if (views.served.empty())
    reply.lacked_dimension = context_.partitions.find(terms.table)->lacked_dimension(terms.level, began);
  // Such a pull needs every partition anyway. Without one that is merely slow, the others would be scanned
  // once for this shard, and again for the rest.
  const bool needs_all = terms.priority != Priority::kRevision || terms.is_for_stragglers || terms.is_overdue;
  if (terms.purpose == Purpose::kSeal && needs_all && !has_tail(request) &&
      std::ranges::count(views.redirected, context_.rpc.self(), &partition::Redirect::leader) > 0)
    views.served.clear();
  reply.redirects = std::move(views.redirected);
  for (const Snapshot& view : views.served) {
    reply.served.push_back(view.partition);
    reply.cutoff = std::max(reply.cutoff, view.header.cutoff);
    if (terms.level.sealed_through > kBeginningOfTime)
      reply.clock_version = std::max(reply.clock_version, view.header.unheard_told_in);
    reply.is_consistent &=
        terms.purpose == Purpose::kRefresh || view.header.last_loss <= terms.level.restated;
  }
  // A leader that has been deposed may not know it yet.
  reply.is_consistent &= !is_ahead_of(request, views.served);
  if (terms.sliced_read != 0) {
    reply.is_consistent &= pinned_.go_back(request, views.served);
    if (reply.is_consistent) reply.is_consistent = co_await pinned_.join_named(terms, views.served);
  } else if (terms.as_of || terms.at) {
    reply.is_consistent &= snapshots_.go_back(request, views.served);
  }
  co_return std::move(views.served);
}

// Its scan ends if the caller gives up.
Task<> PaneSource::answer_reader(const PullPanes& request, std::span<const KnownSet> sets,
                                 std::vector<Snapshot> views, PullPanes::Reply& reply) {
  const PullTerms& terms = request.terms;
  // A merger's finals wait for the cells that it has lost.
  ScanQueue::Order order{terms.table,
                         terms.as_of || terms.at ? urgency_of(terms) : ScanQueue::Urgency::kHistory,
                         terms.is_apart, views};
  const partition::TablePtr table = context_.router.table(terms.table);
  const auto origin = std::make_shared<const Origin>(views);
  SeriesByRequest series;
  for (size_t i = 0; i < sets.size(); ++i) {
    const PanesWanted& wanted = request.sets[i];
    Pass& pass = *order.passes.emplace_back(std::make_shared<Pass>(sets[i].compiled_set, wanted.range,
                                                                   cuts_for(*sets[i].set, wanted.range),
                                                                   wanted.part.value_or(terms.shard).count));
    pass.cost = std::make_shared<SetCost>();
    pass.is_by_value = wanted.part && wanted.part->is_by_value;
    PanesFound& found = reply.sets.emplace_back();
    if (!wanted.changes) continue;
    if (!wanted.changes->is_of_rejoined) {
      found.changes = read_from_change_logs(pass, *sets[i].set, *wanted.changes, *table, views, series);
      continue;
    }
    const auto changes = scans_.changes_since(*table, Standing::of_sealed(wanted.held.positions, views),
                                              origin, views, *sets[i].set);
    found.changes.marked = changes->marked_otherwise.within(wanted.range);
    found.open.partitions = views.size();
    pass.logged = wanted.changes->removed ? changes->before_rejoin : changes->after_rejoin;
    if (!pass.logged) pass.logged = std::make_shared<LoggedRows>(LoggedRows{.types = changes->added->types});
  }
  co_await queue_.read(order);

  for (size_t i = 0; i < sets.size(); ++i) {
    Pass& pass = *order.passes[i];
    PanesFound& found = reply.sets[i];
    note_corrections(*sets[i].set, views, pass.panes);
    found.changes.stamp.add(stamp_of(sets[i].set->dimensions, pass.range, views));
    found.changes.stamp.add(stamp_of_predecessors(sets[i].set->reach, pass.range, views));
    found.processor_time = pass.cost->take_unreported();
    found.is_too_much = pass.is_too_much;
    found.error = pass.error;
    found.is_slow = pass.is_too_much && pass.is_slow;
    found.changes.positions = positions_of(views);
    if (pass.is_too_much) continue;
    const Shard part = request.sets[i].part.value_or(terms.shard);
    for (SplitPane& pane : pass.panes) found.panes.push_back(std::move(pane.at(part.index)));
  }
  if (terms.sliced_read != 0) pinned_.keep(terms.sliced_read, views);
}

}  // namespace millrace::window
