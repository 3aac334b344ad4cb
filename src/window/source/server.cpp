#include "window/source/server.h"

#include "partition/host/disk_watch.h"
#include "partition/host/hosted_table.h"
#include "partition/table/small_dimension.h"
#include "window/definition/bindings.h"
#include "window/definition/end_set.h"
#include "window/definition/milestone.h"
#include "window/source/deltas.h"
#include "window/source/pull.h"
#include "window/source/survey.h"

namespace millrace::window {
namespace {

constexpr Duration kSetsRememberedFor = 1min;

// The catalog may not have told this node of a new table yet.
void check_known(const Context& context, partition::TableId table) {
  try {
    context.router.table(table);
  } catch (const Error& error) {
    throw Error(sqlstate::kUnavailable, "{}", error.message());
  }
}

Result<KnownSet> compiled(const Bytes& def) {
  try {
    auto set = std::make_shared<PaneSet>(from_bytes<PaneSetDef>(def));
    return KnownSet{set, std::make_shared<CompiledPaneSet>(set->def)};
  } catch (const Error& error) {
    return std::unexpected(error);
  }
}

// A shard's layout, or a merger of an earlier release, may still have the set of an invalid view. A column
// that this node has yet to hear of is NULL.
Result<KnownSet> if_it_fits(Result<KnownSet> known, const catalog::State& state) {
  if (!known) return known;
  for (const auto& [dimension, column, type] : known->set->joined_columns) {
    const partition::TablePtr table = catalog::find(state.tables, dimension);
    if (!table || column >= table->schema.size() || is_stored_alike(table->schema[column].type, type))
      continue;
    return fail(sqlstate::kInvalidView, "a view reads a column of type {} that \"{}\" does not have",
                type.name(), table->name);
  }
  return known;
}

JoinedState joined_by(const SurveyRecords& request, std::span<const partition::Snapshot> views,
                      const Address& self) {
  const std::set joined(request.level.dimensions.begin(), request.level.dimensions.end());
  JoinedState state{stamp_of(joined, request.range, views)};
  if (request.pinned_read == 0 || views.empty()) return state;
  state.positions = positions_of(views);
  for (const partition::TableId id : joined) {
    if (const auto small = partition::find_small(views.front().dimensions, id))
      state.versions.push_back({id, small->digest_before(kEndOfTime), self});
  }
  return state;
}

}  // namespace

PaneServer::PaneServer(const Context& context) : context_(context), source_(context) {
  const auto handler = [this](Caller, auto request) { return answer(std::move(request)); };
  handlers_ = {context.rpc.serve<PullPanes>(handler), context.rpc.serve<GatherPanes>(handler),
               context.rpc.serve<SurveyRecords>(handler), context.rpc.serve<GatherSurveys>(handler)};
}

Task<std::expected<std::vector<Result<KnownSet>>, std::vector<PaneSetId>>> PaneServer::recall(
    const PullPanes& request) {
  check_known(context_, request.terms.table);
  const Instant now = context_.runtime.now();
  if (now - forgotten_at_ > kSetsRememberedFor) {
    std::erase_if(sets_, [&](const auto& set) { return set.second.used_at < forgotten_at_; });
    forgotten_at_ = now;
  }
  std::vector<Result<KnownSet>> sets;
  std::vector<PaneSetId> unknown;
  for (const PanesWanted& wanted : request.sets) {
    const auto found = sets_.find(wanted.set);
    sets.push_back(found == sets_.end() ? KnownSet() : found->second.known);
    if (found != sets_.end()) found->second.used_at = now;
    if (found == sets_.end() && wanted.def.empty()) unknown.push_back(wanted.set);
  }
  if (!unknown.empty()) co_return std::unexpected(std::move(unknown));
  if (std::ranges::all_of(sets, [](const auto& known) { return known->set != nullptr; })) co_return sets;

  sets = co_await offload(context_.runtime, request.terms.priority, [sets, wanted = request.sets]() mutable {
    for (size_t i = 0; i < sets.size(); ++i) {
      if (!sets[i]->set) sets[i] = compiled(wanted[i].def);
    }
    return sets;
  });
  if (request.terms.purpose == PullTerms::Purpose::kOnce) co_return sets;
  for (const Result<KnownSet>& known : sets) {
    if (known) sets_.try_emplace(known->set->id, *known, now);
  }
  co_return sets;
}

Task<PullPanes::Reply> PaneServer::answer_with(PullPanes request, Find find, std::string_view step) {
  // A merger of 0.5.1 then drops its open panes. It would add any that came without a receipt to its next
  // seal.
  if (request.terms.purpose == PullTerms::Purpose::kRefresh) {
    check_known(context_, request.terms.table);
    const size_t count = std::exchange(request.sets, {}).size();
    PullPanes::Reply reply = co_await find(std::move(request), {});
    reply.sets.assign(count, {.is_too_much = true});
    co_return reply;
  }
  spell_out_standings(request);
  auto sets = co_await recall(request);
  if (!sets) co_return {.unknown = std::move(sets.error())};
  std::vector<KnownSet> runnable;
  for (size_t i = 0; PanesWanted& wanted : std::exchange(request.sets, {})) {
    Result<KnownSet>& known = (*sets)[i++];
    known = if_it_fits(std::move(known), *context_.catalog.state());
    if (!known) continue;
    // Or this node might yet stop tracing the dimension's changes, as for a view that was dropped earlier.
    if (const uint32_t view = std::to_underlying(known->set->joined_for);
        view > 0 && view >= context_.catalog.state()->next_id)
      throw Error(sqlstate::kUnavailable, "a node has yet to hear of the view");
    runnable.push_back(*known);
    request.sets.push_back(std::move(wanted));
  }
  // A window is read in slices when all its groups would not fit.
  if (const Shard slice = request.terms.shard;
      request.terms.purpose == PullTerms::Purpose::kOnce && slice.count > 1) {
    runnable = co_await offload(context_.runtime, request.terms.priority, [runnable, slice]() mutable {
      for (KnownSet& known : runnable)
        known.compiled_set = std::make_shared<CompiledPaneSet>(known.set->def, slice);
      return runnable;
    });
  }
  const std::optional<Timestamp> slice_end = end_of_slices(request.sets);
  const bool is_for_stragglers = request.terms.is_for_stragglers;
  const std::optional<Timestamp> through = is_for_finals(request) || is_for_stragglers
                                               ? std::optional(request.terms.level.sealed_through)
                                               : slice_end;
  const Instant began = context_.runtime.now();
  PullPanes::Reply reply = co_await find(std::move(request), runnable);
  if (through > kBeginningOfTime)
    log_milestone(fmt::format("{}{}",
                              slice_end           ? "base_"
                              : is_for_stragglers ? "stragglers_"
                                                  : "",
                              step),
                  *through, context_.runtime.now() - began);
  omit_positions(reply);
  reply.sets.resize(runnable.size());
  for (size_t i = 0; i < sets->size(); ++i) {
    if (!(*sets)[i])
      reply.sets.insert(reply.sets.begin() + i, {.is_too_much = true, .error = (*sets)[i].error()});
  }
  co_return reply;
}

Task<PullPanes::Reply> PaneServer::answer(PullPanes request) {
  const PullTerms terms = request.terms;
  return partition::unless_disk_hangs(
      context_.runtime, context_.partitions, terms.table,
      answer_with(std::move(request), std::bind_front(&PaneServer::find_here, this), "answered"));
}

// A reader waits for its dimensions before it queues, where it would take other readers' place or their step.
Task<PullPanes::Reply> PaneServer::find_here(PullPanes request, std::vector<KnownSet> sets) {
  if (request.terms.pacing.reader != 0) {
    if (const auto lacked = co_await source_.await_dimensions(request.terms.table, sets))
      co_return {.lacked_dimension = lacked,
                 .lacked_for = context_.partitions.find(request.terms.table)->age_of_dimension(*lacked)};
  }
  co_return co_await reads_.answer(std::move(request), std::move(sets));
}

Task<GatherPanes::Reply> PaneServer::answer(GatherPanes request) {
  const PullTerms terms = request.pull.terms;
  const auto find = [this, patience = request.patience](PullPanes asked, std::vector<KnownSet> sets) {
    Pull pull{asked.terms};
    for (size_t i = 0; PanesWanted& wanted : asked.sets) {
      pull.sets.push_back({.set = sets[i++].set,
                           .range = wanted.range,
                           .is_unprivileged = wanted.is_unprivileged,
                           .held = std::move(wanted.held),
                           .changes = wanted.changes,
                           .open = std::move(wanted.open),
                           .part = wanted.part});
    }
    return gather(context_, std::move(pull), std::move(asked.partitions), patience);
  };
  return partition::unless_disk_hangs(context_.runtime, context_.partitions, terms.table,
                                      answer_with(std::move(request.pull), find, "gathered"));
}

Task<SurveyRecords::Reply> PaneServer::answer(SurveyRecords request) {
  const Instant began = context_.runtime.now();
  partition::Views views =
      co_await context_.partitions.read(request.table, request.partitions, request.level);
  SurveyRecords::Reply reply{std::move(views.redirected)};
  if (views.served.empty())
    reply.lacked_dimension = context_.partitions.find(request.table)->lacked_dimension(request.level, began);
  if (request.pinned_read != 0) source_.pinned().pin(request, views.served);
  if (!request.level.dimensions.empty()) reply.joined = joined_by(request, views.served, context_.rpc.self());
  for (const partition::Snapshot& view : views.served) {
    reply.cutoff = std::max(reply.cutoff, view.header.cutoff);
    reply.seal = std::min(reply.seal, view.header.seal);
    reply.restated = std::max(reply.restated, view.header.restated);
    std::ranges::copy(view.header.changes.after(request.changes_after), std::back_inserter(reply.changes));
    // Most surveys ask only for the marks, and an extent costs a pass over the stray records in memory.
    if (request.range.begin >= kUsableTime.end) continue;
    const std::optional<TimeRange> extent = view.records.extent(request.range);
    if (extent) widen(reply.extent, intersection(*extent, request.range));
  }
  co_return reply;
}

Task<GatherSurveys::Reply> PaneServer::answer(GatherSurveys request) const {
  check_known(context_, request.survey.table);
  const Survey found = co_await survey_leaders(context_.router, std::move(request.survey), request.patience);
  GatherSurveys::Reply reply{.extent = found.extent,
                             .cutoff = found.cutoff,
                             .seal = found.seal,
                             .restated = found.restated,
                             .changes = found.changes,
                             .joined = found.joined,
                             .lacked_dimension = found.lacked_dimension};
  for (const partition::PartitionId id : found.missing) reply.redirects.push_back({id, {}});
  co_return reply;
}

}  // namespace millrace::window
