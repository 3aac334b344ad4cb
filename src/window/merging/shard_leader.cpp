#include "window/merging/shard_leader.h"

#include <spdlog/spdlog.h>

#include "base/bugs.h"
#include "base/stoppable.h"
#include "partition/host/hosted_table.h"
#include "window/definition/marks.h"
#include "window/definition/milestone.h"
#include "window/definition/variants.h"
#include "window/merging/assembly_room.h"
#include "window/panes/sweep.h"
#include "window/source/survey.h"

namespace millrace::window {
namespace {

// A refresh then does without the partitions that have no leader. Other rounds wait for them.
constexpr Duration kRefreshPatience = 3s;
constexpr Duration kSealPatience = 24h;
// An idle table is polled for its first records, unless that costs the leaders this many sets each time.
constexpr size_t kPolledSetsMax = 100;
// Between a busy table's revisions while a node is short of processors. With the wait for a slice,
// subscribers then get one at least every 30 s.
constexpr Duration kOverloadedPeriod = 15s;
constexpr Duration kConfirmationPause = 500ms;
// A set that has merged its part of a seal waits this long for the others, so that they mostly share the
// next.
constexpr Duration kMergingPatience = 1s;

bool is_for_finals(Edit::Kind kind) { return kind == Edit::Kind::kSeal || kind == Edit::Kind::kSlice; }

// Those whose owners are no administrators of the table.
std::set<uint32_t> views_of_readers(const catalog::State& state, partition::TableId table) {
  std::set<uint32_t> views;
  for (const auto& [name, user] : state.users) {
    if (state.allows(name, Right::kAdmin, table)) continue;
    for (const auto& [relation, rights] : user->rights) {
      if (user->owns(relation)) views.insert(relation);
    }
  }
  return views;
}

}  // namespace

ShardLeader::Set::Set(SharedPaneSet set_in, Restater::Shared& shared, size_t piece_bytes_max, Shard part,
                      bool can_regroup)
    : set(std::move(set_in)),
      part(part),
      cost(shared.context.costs->of(set->def.table, set->id)),
      panes(std::make_shared<MergedPanes>(set, shared.context.runtime.random() / 2 + 1,
                                          part.count > 1 && (can_regroup || part.is_by_value),
                                          part.count > 1 && !set->dimensions.empty(), part.is_by_value)),
      holding(panes->holding()),
      cuts(shared.context),
      publisher(shared.context, shared.log_set, piece_bytes_max, cost),
      restater(shared, piece_bytes_max),
      edits(shared.context.runtime, 1),
      revisions(shared.context.runtime, 1),
      charge(shared.context, Charge::For::kPanes) {}

ShardLeader::ShardLeader(const Context& context, partition::TableId table, Shard shard, Listener listener)
    : context_(context),
      table_(table),
      shard_(shard),
      listener_(std::move(listener)),
      clock_(context.partitions.clock(table)),
      metrics_(context.partitions.find(table)->metrics(table)),
      window_bytes_max_(std::min(context.tuning.window_bytes_max, context.memory->limit_bytes / 8)),
      merger_(table, shard, context.tuning),
      log_set_(context,
               [this] {
                 has_new_demand_ = true;
                 wake();
               }),
      restating_{context, log_set_, [this] { wake(); }, listener_.on_bug},
      pages_(context),
      woken_(context.runtime),
      stepped_(context.runtime),
      progressed_(context.runtime),
      loss_accepted_(context.runtime),
      set_removed_(context.runtime) {
  ++context.runtime.metrics()["window_tenures_total"];
  tasks_.spawn(run());
  tasks_.spawn(follow_clock());
  tasks_.spawn(confirm_seals());
}

void ShardLeader::stop() {
  is_stopped_ = true;
  tasks_.cancel();
  rounds_apart_.clear();
  for (const auto& [id, set] : sets_) set->restater.stop();
  log_set_.close();
  progressed_.notify();
}

PullPlanner::Moment ShardLeader::moment() const {
  const Instant now = context_.runtime.now();
  const size_t nodes = context_.catalog.state()->nodes.size();
  const partition::TablePtr table = catalog::find(context_.catalog.state()->tables, table_);
  return {now,
          clock_->reading(),
          {clock_->time().earliest.time_since_epoch() - now.time_since_epoch(),
           std::max<Duration>(10ms, 1ms * nodes)},
          table ? ReadMarks::of(clock_->reading(), table->options.lateness) : ReadMarks(),
          context_.memory->limit_bytes / 4,
          clock_->in_touch()};
}

void ShardLeader::wake() {
  is_woken_ = true;
  woken_.notify();
}

void ShardLeader::add(const SharedPaneSet& set, Shard part) {
  const partition::TablePtr table = catalog::find(context_.catalog.state()->tables, table_);
  sets_[set->id] = std::make_shared<Set>(set, restating_, window_bytes_max_ / part.count, part,
                                         !table || set->can_regroup(*table));
  merger_.add(set, part);
  const PaneSnapshot& holding = sets_.at(set->id)->holding;
  merger_.set_must_agree(set->id, holding.can_change_shard || holding.joins_in_shards);
}

void ShardLeader::remove(PaneSetId id) {
  const SharedSet set = std::move(sets_.extract(id).mapped());
  set->restater.stop();
  for (const ViewId view : std::exchange(set->views, {})) members_.erase(view);
  rounds_apart_.erase(id);
  merger_.remove(id);
  set_removed_.notify();
}

void ShardLeader::assign(const std::map<ViewId, ViewInSet>& members, size_t set_count) {
  merger_.set_table_sets(table_sets_ = set_count);
  has_new_members_ |= !members.empty();
  std::set<PaneSetId> touched;
  for (const auto& [id, member] : members) {
    const auto old = members_.extract(id);
    without_set_.erase(id);
    if (old && old.mapped().set && sets_.contains(*old.mapped().set))
      sets_.at(*touched.insert(*old.mapped().set).first)->views.erase(id);
    log_set_.set_spread(id, member.spread);
    if (!member.view) continue;
    members_.emplace(id, member);
    if (!member.spread.has(shard_.index)) continue;
    const auto outlet = log_set_.outlets().find(id);
    if (old && outlet != log_set_.outlets().end() &&
        member.view->revise_every() < old.mapped().view->revise_every())
      outlet->second->revise_at = {};
    if (!member.set) {
      without_set_.insert(id);
      continue;
    }
    Set& set = *sets_.at(*touched.insert(*member.set).first);
    set.views.insert(id);
    if (set.part.is_by_value) members_.at(id).binding = for_share_of_values(*member.binding);
    if (old && old.mapped().set != member.set) set.restater.doubt(set.holding);
  }
  const std::set<uint32_t> readers = views_of_readers(*context_.catalog.state(), table_);
  const auto is_unprivileged = [&](ViewId id) { return readers.contains(members_.at(id).view->def->id); };
  for (const PaneSetId id : touched) {
    const SharedSet& set = sets_.at(id);
    merger_.set_is_readers(id, std::ranges::any_of(set->views, is_unprivileged));
    note_demand(*set);
    tasks_.spawn(publish_soon(set));
  }
  wake();
}

void ShardLeader::restore(const SealedPanes& sealed_set) {
  const PaneSetId id = sealed_set.set()->id;
  if (!sealed_set.panes().empty()) sets_.at(id)->followers_known_at = context_.runtime.now() + kWaitMax;
  tasks_.spawn(apply(sets_.at(id), merger_.restore(id, sealed_set.copy_without({}), moment())));
  wake();
}

void ShardLeader::refresh_now() {
  merger_.refresh_now();
  wake();
}

Task<> ShardLeader::follow_clock() {
  const auto last_loss_done = [this] { return last_loss(marks().restatements_done(), marks()); };
  for (uint32_t loss = last_loss_done();;) {
    co_await clock_->changed().wait();
    if (std::exchange(loss, last_loss_done()) != loss) loss_accepted_.notify();
    note_seal();
    wake();
  }
}

void ShardLeader::note_seal() {
  const Instant now = context_.runtime.now();
  if (recent_seals_.empty() || recent_seals_.back().second != marks().seal()) {
    recent_seals_.emplace_back(now, marks().seal());
    log_milestone("watermark", marks().seal());
  }
  while (recent_seals_.size() > 1 && now - recent_seals_[1].first >= kLateAfter) recent_seals_.pop_front();
}

Task<> ShardLeader::run() {
  Timestamp watermark = kBeginningOfTime;
  for (uint32_t restated = 0;;) {
    is_woken_ = false;
    const bool has_new_demand = std::exchange(has_new_demand_, false);
    if (has_new_demand) follow_demand();
    PullPlanner::Effects effects = merger_.step(moment());
    for (Edit& edit : effects.edits) {
      SharedSet set = sets_.at(edit.set);
      tasks_.spawn(apply(std::move(set), std::move(edit)));
    }
    for (PullPlanner::Round& round : effects.rounds) {
      if (round.pull.terms.is_apart) {
        TaskScope& scope = rounds_apart_[round.pull.sets[0].set->id];
        scope.spawn(guarded(context_.runtime, run_round(std::move(round)), listener_.on_bug));
      } else {
        tasks_.spawn(run_round(std::move(round)));
      }
    }
    // Panes from a peer may be ahead of what this node has heard from the clock.
    for (const auto& [id, set] : sets_) {
      const PaneSnapshot& holding = set->holding;
      if ((watermark < holding.sealed.end && watermark != marks().seal()) ||
          (restated < holding.changes.restated && restated != marks().restatements_done()) ||
          set->restater.is_due())
        tasks_.spawn(publish_soon(set));
    }
    restated = marks().restatements_done();
    watermark = marks().seal();
    pass_over_unserved();
    follow_suspensions(std::exchange(has_new_members_, false) || has_new_demand);

    const Instant now = context_.runtime.now();
    pages_.trim();
    stepped_.notify();
    progressed_.notify();
    co_await sleep(context_.runtime, kRestPerLook * std::ssize(sets_));
    if (!is_woken_) co_await woken_.wait_until(std::min(effects.wake_at, now + KeptPages::kKeptFor));
  }
}

std::vector<Served> ShardLeader::followed(const Set& set) const {
  std::vector<Served> views;
  for (const ViewId id : set.views) {
    const auto outlet = log_set_.outlets().find(id);
    if (outlet != log_set_.outlets().end()) views.push_back({members_.at(id).binding, outlet->second});
  }
  return views;
}

void ShardLeader::follow_demand() {
  for (const auto& [id, set] : sets_) {
    note_demand(*set);
    tasks_.spawn(publish_soon(set));
  }
}

void ShardLeader::note_demand(const Set& set) {
  if (!is_current(set)) return;
  PullPlanner::Demand demand;
  for (const auto& [binding, outlet] : followed(set)) {
    // One that is slow must not keep the set from leaping.
    if (!set.publisher.is_slow(binding->view->id()))
      demand.finals_after = std::min(demand.finals_after, outlet->result_log.through());
    demand.wants_changes |= outlet->wants_changes();
    if (!outlet->wants_revisions()) continue;
    // It was set by a longer revise_every, if it is later than this.
    outlet->revise_at = std::min(outlet->revise_at,
                                 context_.runtime.now() + binding->view->revise_every() + 2 * kLivePaneMax);
    demand.revise_at = std::min(demand.revise_at, outlet->revise_at);
    demand.revise_every = std::min(demand.revise_every, binding->view->revise_every());
  }
  merger_.set_demand(set.set->id, demand);
}

std::vector<ViewId> ShardLeader::unserved() const {
  std::vector<ViewId> views(without_set_.begin(), without_set_.end());
  for (const PaneSetId id : merger_.suspended())
    std::ranges::copy(sets_.at(id)->views, std::back_inserter(views));
  return views;
}

// A view that has no panes is computed where it is followed.
void ShardLeader::pass_over_unserved() {
  if (clock_->reading().version == 0) return;
  for (const ViewId id : unserved()) {
    const auto outlet = log_set_.outlets().find(id);
    if (outlet != log_set_.outlets().end() &&
        pass_over(outlet->second->result_log, members_.at(id).view->windows, marks()))
      log_set_.announce();
  }
  // So is one that this node cannot run.
  for (const ViewId id : auto(context_.views.left_out())) {
    const auto outlet = log_set_.outlets().find(id);
    if (outlet == log_set_.outlets().end() || members_.contains(id)) continue;
    const std::optional<Windows> windows = context_.views.windows_if_left_out(id);
    if (windows && pass_over(outlet->second->result_log, *windows, marks())) log_set_.announce();
  }
}

// No round tells whether the partitions have what such a view's finals need.
Task<> ShardLeader::confirm_seals() {
  while (true) {
    const Timestamp seal = marks().seal();
    const auto waits = [&](ViewId id) {
      const Windows& windows = members_.at(id).view->windows;
      return closed_through(windows, seal) != closed_through(windows, confirmed_seal_);
    };
    const partition::TablePtr table = catalog::find(context_.catalog.state()->tables, table_);
    if (!table || std::ranges::none_of(unserved(), waits)) {
      co_await stepped_.wait();
      continue;
    }
    try {
      const SurveyRecords request{
          table_, table->partition_ids(), {kEndOfTime - 1us, kEndOfTime}, {.sealed_through = seal}};
      if ((co_await survey(context_, request, kRefreshPatience)).missing.empty()) confirmed_seal_ = seal;
    } catch (const Error& error) {
      spdlog::debug("a seal could not be confirmed: {}", error.message());
    }
    co_await sleep(context_.runtime, kConfirmationPause);
  }
}

Task<Result<Pulled>> ShardLeader::pull_for(const PullPlanner::Round& round) {
  if (round.is_local) co_return Pulled{.sets = std::vector<PanesFound>(round.pull.sets.size())};
  const Future<Result<Pulled>> outcome(context_.runtime);
  const auto run_pull = [&]() -> Task<> {
    const bool is_refresh = round.kind == PullPlanner::Round::Kind::kRefresh;
    try {
      outcome.set(co_await pull(context_, round.pull, context_.router.table(table_)->partition_ids(),
                                is_refresh ? kRefreshPatience : kSealPatience));
    } catch (const std::exception& thrown) {
      const Error error = as_error(context_.runtime, thrown);
      spdlog::debug("panes could not be pulled: {}", error.message());
      outcome.set(std::unexpected(error));
    }
  };
  // After a loss, the partitions may not reach the seal that was asked for.
  const auto give_up = [&]() -> Task<> {
    co_await loss_accepted_.wait();
    outcome.set(fail(kClockMoved, "a loss has been accepted"));
  };
  // Nor do they supply a dimension once no view joins it.
  const auto give_up_joins = [&]() -> Task<> {
    const auto is_gone = [this](const Pull::Set& asked) { return !sets_.contains(asked.set->id); };
    while (std::ranges::none_of(round.pull.sets, is_gone)) co_await set_removed_.wait();
    outcome.set(fail(sqlstate::kUnavailable, "a pane set has been dropped"));
  };
  TaskScope tasks;
  tasks.spawn(give_up());
  if (!round.pull.sets[0].set->dimensions.empty()) tasks.spawn(give_up_joins());
  tasks.spawn(run_pull());
  co_return co_await outcome;
}

Task<> ShardLeader::run_round(PullPlanner::Round round) {
  Result<Pulled> pulled = co_await pull_for(round);
  if (pulled && merger_.is_early(round)) {
    Charge waiting(context_);
    waiting.set(bytes_of(pulled->sets));
    while (merger_.is_early(round)) co_await stepped_.wait();
  }
  const Instant pulled_at = context_.runtime.now();
  for (size_t i = 0; pulled && i < pulled->sets.size(); ++i) {
    if (const auto set = sets_.find(round.pull.sets[i].set->id); set != sets_.end())
      set->second->processor_time += pulled->sets[i].processor_time;
  }
  if (pulled) refuse_excess(round, *pulled);
  for (size_t i = 0; pulled && i < pulled->sets.size(); ++i) {
    const PanesFound& found = pulled->sets[i];
    const auto set = sets_.find(round.pull.sets[i].set->id);
    if (found.is_too_much && !found.is_slow && !found.is_suspended && set != sets_.end())
      ask_for_all_shards(*set->second);
  }
  co_await settle(std::move(round), std::move(pulled), pulled_at);
}

// The sets that have an errand leave the round, so that no other waits for it.
Task<> ShardLeader::settle(PullPlanner::Round round, Result<Pulled> pulled, Instant pulled_at) {
  std::map<Errand, std::vector<size_t>> errands;
  if (pulled && pulled->missing.empty() && pulled->is_consistent) {
    try {
      co_await plan_changes(round, *pulled);
    } catch (const std::exception& thrown) {
      pulled = std::unexpected(as_error(context_.runtime, thrown));
    }
    for (size_t i = 0; pulled && i < pulled->sets.size(); ++i) {
      const PaneSetId id = round.pull.sets[i].set->id;
      const std::optional<Errand> errand = errand_for(pulled->sets[i]);
      if (errand && sets_.contains(id) && merger_.is_updated_by(id, round.id)) errands[*errand].push_back(i);
    }
  }
  if (errands.empty()) co_return co_await absorb(round, std::move(pulled), pulled_at);
  std::vector<Task<>> parts;
  std::vector<PanesFound> all = std::exchange(pulled->sets, {});
  for (const auto& [errand, places] : errands) {
    Pulled part = *pulled;
    for (const size_t place : places) part.sets.push_back(std::move(all[place]));
    parts.push_back(run_errand(errand, merger_.split(round, places), std::move(part), pulled_at));
  }
  pulled->sets = std::move(all);
  parts.push_back(absorb(round, std::move(pulled), pulled_at));
  co_await when_all(context_.runtime, std::move(parts));
}

Task<> ShardLeader::plan_changes(const PullPlanner::Round& round, Pulled& pulled) {
  const Pull& asked = round.pull;
  const auto plan = [&](SharedSet set, size_t i) -> Task<> {
    const Turns::Turn turn = co_await set->edits.take();
    pulled.sets[i] =
        co_await offload(context_.runtime, asked.terms.priority,
                         timed(set->cost, SetCost::Work::kMerging,
                               [panes = set->panes, one = asked.sets[i], is_busy = merger_.is_busy(),
                                found = std::move(pulled.sets[i])]() mutable {
                                 plan_removals(*panes, one, is_busy, found);
                                 return std::move(found);
                               }));
  };
  std::vector<Task<>> plans;
  for (size_t i = 0; i < asked.sets.size(); ++i) {
    const auto set = sets_.find(asked.sets[i].set->id);
    if (set == sets_.end() || !merger_.is_updated_by(set->first, round.id)) continue;
    plan_rejoins(asked.sets[i], pulled.sets[i]);
    const ChangesFound& changes = pulled.sets[i].changes;
    if (!changes.removed.empty() && changes.rejoined.empty()) plans.push_back(plan(set->second, i));
  }
  if (!plans.empty()) co_await when_all(context_.runtime, std::move(plans));
}

Task<> ShardLeader::run_errand(Errand errand, PullPlanner::Round round, Result<Pulled> pulled,
                               Instant pulled_at) {
  try {
    co_await errands_.run(errand, round.pull, *pulled);
  } catch (const std::exception& thrown) {
    pulled = std::unexpected(as_error(context_.runtime, thrown));
  }
  // A rejoin takes records out, and so may lose cells.
  co_await (errand.kind == Errand::Kind::kRejoin ? settle(round, std::move(pulled), pulled_at)
                                                 : absorb(round, std::move(pulled), pulled_at));
}

Task<> ShardLeader::absorb(const PullPlanner::Round& round, Result<Pulled> pulled, Instant pulled_at) {
  std::vector<Edit> edits = merger_.absorb(round, std::move(pulled), moment());
  log_set_.set_missing(merger_.missing());
  if (round.kind == PullPlanner::Round::Kind::kRefresh && !round.is_local) note_lacked_dimensions();
  std::optional<Timestamp> through;
  for (const Edit& edit : edits) {
    if (edit.kind == Edit::Kind::kSeal) through = std::max(through, {edit.sealed.end});
    if (edit.kind == Edit::Kind::kSlice) through = round.pull.terms.level.read_through;
    if (round.pull.terms.is_for_stragglers) through = round.pull.terms.level.sealed_through;
  }
  co_await merge(round, std::move(edits));
  if (through) {
    log_milestone(round.kind == PullPlanner::Round::Kind::kSlice ? "base_merged"
                  : round.pull.terms.is_for_stragglers           ? "stragglers_merged"
                                                                 : "merged",
                  *through, context_.runtime.now() - pulled_at);
  }
}

// Applies the round's edits, and ends it.
Task<> ShardLeader::merge(const PullPlanner::Round& round, std::vector<Edit> edits) {
  const bool is_idle =
      !round.is_local && table_sets_ <= kPolledSetsMax &&
      std::ranges::all_of(edits, [](const Edit& edit) { return edit.added.empty() && edit.deltas.empty(); });
  if (!round.keeps_lane()) merger_.end(round, moment(), edits);
  std::vector<SharedSet> merged;
  const auto let_go = [&] {
    for (const SharedSet& set : std::exchange(merged, {})) {
      if (is_current(*set)) merger_.note_merged(set->set->id, round.kind);
    }
    wake();
  };
  // Sets that ask for a slice apart have it scanned twice, and slices come well ahead of their seal.
  const Duration patience = round.kind == PullPlanner::Round::Kind::kSlice ? kReadStep : kMergingPatience;
  Timer timer;
  const auto merge_one = [&](SharedSet set, Edit edit) -> Task<> {
    co_await (edit.revision ? refresh(set, std::move(edit), round, is_idle) : apply(set, std::move(edit)));
    if (round.keeps_lane()) co_return;
    if (merged.empty()) timer = context_.runtime.after(patience, let_go);
    merged.push_back(std::move(set));
  };
  std::vector<Task<>> tasks;
  for (Edit& edit : edits) {
    SharedSet set = sets_.at(edit.set);
    tasks.push_back(merge_one(std::move(set), std::move(edit)));
  }
  wake();  // A round of another lane may have been waiting for this answer.
  co_await when_all(context_.runtime, std::move(tasks));
  if (round.keeps_lane()) merger_.end(round, moment());
  let_go();
}

Task<> ShardLeader::apply(SharedSet set, Edit edit) {
  std::shared_ptr<void> working;
  if (is_for_finals(edit.kind) && is_current(*set) && merger_.phase(edit.set) == PullPlanner::Phase::kLive) {
    set->cost->begin_job(context_.runtime.now());
    working = on_release([&runtime = context_.runtime, cost = set->cost] { cost->end_job(runtime.now()); });
  }
  const bool is_joined = set->last_edit && set->last_edit->join(edit, context_.tuning);
  const auto own = is_joined ? nullptr : set->last_edit = std::make_shared<Edit>(std::move(edit));
  const Turns::Turn turn = co_await set->edits.take();
  if (is_joined) co_return;
  if (set->last_edit == own) set->last_edit = nullptr;
  if (own->kind == Edit::Kind::kSeal && set->holding.sealed.end != kBeginningOfTime)
    set->cost->add_sealed(own->sealed.end - set->holding.sealed.end);
  co_await apply_in_turn(*set, std::move(*own));
}

Task<> ShardLeader::apply_in_turn(Set& set, Edit edit) {
  const Edit::Kind kind = edit.kind;
  set.has_failed &= kind != Edit::Kind::kStart;
  if (set.has_failed) co_return;
  const bool is_of_sealed_panes = edit.is_of_sealed_panes();
  // Followers would not ask for a copy that reaches no further.
  const bool is_worth_copying = kind != Edit::Kind::kUpdate || edit.purges || !edit.read_again.empty() ||
                                edit.status.changes.restated != set.holding.changes.restated ||
                                edit.sealed.begin > set.holding.copied_from;
  const Timestamp sealed_through = set.holding.sealed.end;
  const Timestamp final_before = set.holding.final_through;
  if (kind == Edit::Kind::kStart) {
    set.restater.doubt(set.holding);
    set.copied.clear();
    for (const PackedPane& pane : edit.added) set.copied.push_back(pane.id);
  }
  if (kind == Edit::Kind::kStart || edit.purges) set.cuts.clear();
  if (!edit.read_again.empty()) ++context_.runtime.metrics()["window_stale_rereads_total"];
  if (kind == Edit::Kind::kSlice) ++context_.runtime.metrics()["window_slices_merged_total"];
  if (is_of_sealed_panes && kind != Edit::Kind::kStart &&
      edit.dropped.begin < set.holding.open.current.range.end)
    ++context_.runtime.metrics()["window_slices_outdated_total"];
  if (is_for_finals(kind) && !edit.added.empty()) set.slice_bytes = bytes_per_slice(edit.added);
  const size_t spare_bytes =
      std::min(context_.memory->history_bytes_max(), context_.tuning.history_bytes_max);
  set.charge.set(set.holding.panes->memory_bytes + set.publisher.memory_bytes() +
                 bytes_to_unpack(*set.holding.panes, edit.added) +
                 bytes_to_join(*set.holding.panes, edit.added));
  try {
    MergedPanes::Applied applied = co_await offload(
        context_.runtime, set.holding.priority(Priority::kPane),
        timed(set.cost, is_for_finals(kind) ? SetCost::Work::kMerging : SetCost::Work::kRevising,
              [panes = set.panes, edit = std::move(edit), spare_bytes,
               may_renumber = set.restater.may_renumber(), awaited = undelivered(set)]() mutable {
                return panes->apply(std::move(edit), spare_bytes, may_renumber, awaited);
              }));
    if (is_of_sealed_panes) set.restater.note_edit(applied, sealed_through);
    set.holding = std::move(applied.holding);
    set.holding.is_large = context_.tuning.is_large(set.holding.panes->keys.rows);
    if (is_current(set)) merger_.set_is_large(set.set->id, set.holding.is_large);
    if (is_of_sealed_panes) set.cuts.note(set.holding, marks().cutoff);
    progressed_.notify();
    if (kind == Edit::Kind::kStart) note_start(set);
    if (applied.wants_thinning && is_current(set)) merger_.allow_thinning(set.set->id);
    if (set.holding.is_newly_thinned) set.publisher.drop_sums();  // Its sums hold on to the old panes.
    if (is_of_sealed_panes) {
      if (is_current(set)) merger_.set_held_from(set.set->id, set.holding.sealed.begin);
      co_await publish_finals(set);
      measure_finals(set, final_before);
      if (is_worth_copying) co_await copy_to_replica(set);
    } else if (kind == Edit::Kind::kSlice && set.holding.are_open_panes_copied()) {
      co_await copy_to_replica(set);
    }
  } catch (const std::exception& thrown) {
    const Error error = as_error(context_.runtime, thrown);
    co_return give_up(set, error);
  }
  set.charge.set(set.holding.panes->memory_bytes + set.publisher.memory_bytes());
  ask_for_room(set, kind);
  const bool is_excessive =
      set.charge.is_excessive() || set.holding.panes->memory_bytes > context_.tuning.merged_bytes_max;
  if (is_excessive && !set.holding.panes->list.empty()) shed(set, kind);
}

Task<> ShardLeader::copy_to_replica(Set& set) {
  PaneCopy copy =
      co_await offload(context_.runtime, set.holding.priority(Priority::kPane),
                       timed(set.cost, SetCost::Work::kMerging, [holding = set.holding, had = set.copied] {
                         return holding.copy_without(had, holding.are_open_panes_copied());
                       }));
  set.copied = copy.ids;
  if (is_current(set)) listener_.on_sealed(set.set->id, std::move(copy));
}

bool ShardLeader::is_current(const Set& set) const {
  const auto found = sets_.find(set.set->id);
  return found != sets_.end() && found->second.get() == &set;
}

void ShardLeader::note_start(Set& set) {
  set.publisher.clear();
  if (!is_current(set) || merger_.phase(set.set->id) != PullPlanner::Phase::kSuspended) return;
  spdlog::warn("pane set {} has outgrown its memory, so its views are computed one by one: {}",
               set.set->name(), names_of_views({&set.set->id, 1}));
  ++context_.runtime.metrics()["window_pane_sets_suspended_total"];
  if (!ask_for_all_shards(set)) listener_.on_too_few_shards(set.set->id);
}

// Its open panes go first.
void ShardLeader::shed(Set& set, Edit::Kind kind) {
  if (!is_current(set) || merger_.phase(set.set->id) == PullPlanner::Phase::kSuspended) return;
  if (set.holding.panes->within({.begin = set.holding.sealed.end}).empty()) {
    if (kind != Edit::Kind::kOpen && kind != Edit::Kind::kSlice) suspend(set);
    return;
  }
  ++context_.runtime.metrics()["window_open_panes_dropped_total"];
  tasks_.spawn(apply(sets_.at(set.set->id), merger_.drop_open(set.set->id, context_.runtime.now())));
  wake();
}

void ShardLeader::suspend(Set& set) {
  if (!is_current(set) || merger_.phase(set.set->id) == PullPlanner::Phase::kSuspended) return;
  tasks_.spawn(apply(sets_.at(set.set->id), merger_.suspend(set.set->id, context_.runtime.now())));
  wake();
}

void ShardLeader::give_up(Set& set, const Error& error) {
  spdlog::warn("pane set {} failed: {}", set.set->name(), error.message());
  set.publisher.drop_sums();  // They may be half made.
  set.has_failed = true;
  suspend(set);
}

Task<> ShardLeader::publish_finals(Set& set) {
  const PaneSnapshot& holding = set.holding;
  if (!is_in_step(holding.changes, marks()) || holding.awaits_rereading || !is_current(set) ||
      merger_.phase(set.set->id) == PullPlanner::Phase::kRestoring)
    co_return;
  if (!reserve_sums(set)) co_return suspend(set);
  for (const auto& [binding, outlet] : followed(set)) {
    const View& view = *binding->view;
    if (!outlet->wants_changes()) continue;
    set.restater.note_given(view.plan.window, {outlet->result_log.through() + 1us,
                                               closed_through(view.windows, holding.sealed.end) + 1us});
  }
  co_await set.publisher.publish_finals(holding, marks(), followed(set));
  if (is_current(set)) set.restater.publish(holding, marks(), followed(set), set.publisher);
  note_demand(set);
}

Task<> ShardLeader::publish_soon(SharedSet set) {
  if (std::exchange(set->wants_publishing, true)) co_return;
  const Turns::Turn turn = co_await set->edits.take();
  set->wants_publishing = false;
  try {
    co_await publish_finals(*set);
  } catch (const std::exception& thrown) {
    const Error error = as_error(context_.runtime, thrown);
    give_up(*set, error);
  }
}

Task<> ShardLeader::refresh(SharedSet set, Edit edit, const PullPlanner::Round& round, bool is_idle) {
  const bool is_whole = !merger_.is_cut_off(*set->set);
  const bool is_overloaded = merger_.drops_revisions(context_.runtime.now());
  const bool revises = !is_overloaded || merger_.is_busy();
  const auto [due_at, erasure] = edit.revision.value();
  const auto is_due = [&](const Served& view) {
    const auto is_outdated = [&](const auto& window_version) {
      const Basis& basis = window_version.second->basis;
      return (is_whole && !basis.is_whole) || basis.restated < erasure;
    };
    return view.outlet->wants_revisions() &&
           ((revises && Cadence::has_come(view.outlet->revise_at, round.started)) ||
            std::ranges::any_of(view.outlet->result_log.provisional(), is_outdated));
  };
  set->last_edit = nullptr;
  Turns::Turn edit_turn = co_await set->edits.take();
  co_await apply_in_turn(*set, std::move(edit));
  std::vector<Served> due = followed(*set);
  std::erase_if(due, std::not_fn(is_due));
  if (due.empty() || set->has_failed || !is_current(*set) ||
      merger_.is_crowded(set->set->id, context_.runtime.now()))
    co_return;

  const OpenVersion version = set->holding.open.version_of({.begin = set->holding.sealed.end});
  const OpenVersion revised = std::exchange(set->revised, version);
  const bool has_moves =
      set->holding.is_by_value ||
      (!revised.is_torn &&
       (set->holding.can_change_shard ? revised.corrections != version.corrections
                                      : set->holding.joins_in_shards && revised.joined != version.joined));
  PaneSnapshot holding = set->holding;
  holding.last_erasure = erasure;
  // A revision can be skipped. A final or a read cannot, and the limit on the set bounds what it takes.
  const size_t bytes = assembly_bytes(*holding.panes, due);
  if (!context_.memory->has_room_for(bytes)) {
    ++context_.runtime.metrics()["window_revisions_paused_total"];
    for (const Served& view : due) view.outlet->revise_at = context_.runtime.now() + kLivePaneMax;
    co_return note_demand(*set);
  }
  Charge assembly(context_);
  assembly.set(bytes);
  std::set<ViewId> changed;
  try {
    std::vector<Publisher::Revision> revisions = co_await set->publisher.prepare(*set->set, due);
    const Turns::Turn revision_turn = co_await set->revisions.take();
    edit_turn = nullptr;
    const Timestamp event_time =
        std::max(clock_->reading().event_time.value_or(kBeginningOfTime), marks().seal());
    changed = co_await set->publisher.revise(holding, event_time, is_whole, std::move(revisions));
  } catch (const std::exception& thrown) {
    const Error error = as_error(context_.runtime, thrown);
    co_return give_up(*set, error);
  }

  const Cadence cadence = moment().cadence;
  for (const auto& [binding, outlet] : due) {
    const Duration period = binding->view->revise_every();
    const Duration step = std::min(period, is_idle && changed.empty() ? cadence.idle_period() : kLivePaneMax);
    const Duration wait = changed.contains(binding->view->id()) ? period : std::min<Duration>(step, 1s);
    outlet->revise_at = cadence.after(due_at, wait, step);
    // Revisions that the shards make at different moments would never agree.
    if (has_moves && changed.contains(binding->view->id()))
      outlet->revise_at = cadence.after(due_at, step, period);
    if (is_overloaded && period < kOverloadedPeriod && changed.contains(binding->view->id()))
      outlet->revise_at = cadence.after(due_at, period, kOverloadedPeriod);
  }
  note_demand(*set);
}

}  // namespace millrace::window
