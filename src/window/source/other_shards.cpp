#include "window/source/other_shards.h"

#include "window/source/backlog_gate.h"

namespace millrace::window {
namespace {

// A live set is pulled more often than this.
constexpr Duration kLiveFor = 15s;
// One that is further behind than this does not ask for what the others do.
constexpr Duration kLagMax = 40s;

// Scans that nobody has fetched are kept no longer than this, or than a few steps take.
constexpr Duration kBacklogKnownFor = 1min;
constexpr int kStepsBehindMax = 5;

bool is_live(const PullTerms& terms) { return !is_for_backlog(terms) && !terms.is_apart; }

// Where the panes begin that it would seal or bring up to date.
Timestamp open_from(const PanesWanted& wanted) {
  if (!wanted.open) return kEndOfTime;
  return std::min({wanted.open->held_time().begin, wanted.open->slice.begin,
                   is_empty(wanted.range) ? kEndOfTime : wanted.range.begin});
}

// Whether it seals nothing, and reads no stored record but for a tail.
bool is_update(const PanesWanted& wanted) {
  return wanted.open && is_empty(wanted.open->slice) && wanted.range.end == wanted.held.range.end &&
         wanted.held.stale.empty();
}

// For each cut that the sets' first open panes stand at, the one of them that begins earliest. In that order.
std::vector<const PanesWanted*> models_among(std::span<const PanesWanted> sets) {
  std::vector<const PanesWanted*> all;
  for (const PanesWanted& wanted : sets) {
    if (open_from(wanted) < kEndOfTime) all.push_back(&wanted);
  }
  std::ranges::sort(all, {}, [](const PanesWanted* wanted) { return std::pair(open_from(*wanted), wanted); });
  std::vector<const PanesWanted*> models;
  for (const PanesWanted* wanted : all) {
    const auto is_alike = [wanted](const PanesWanted* model) {
      return std::ranges::equal(model->open->held | std::views::take(1),
                                wanted->open->held | std::views::take(1), {}, &OpenPanes::cut,
                                &OpenPanes::cut);
    };
    if (std::ranges::none_of(models, is_alike)) models.push_back(wanted);
  }
  return models;
}

// The range that reaches furthest, of those that the request is to seal.
std::optional<TimeRange> last_step_of(const PullPanes& request) {
  std::optional<TimeRange> last;
  for (const PanesWanted& wanted : request.sets) {
    if (!is_empty(wanted.range) && (!last || wanted.range.end > last->end)) last = wanted.range;
  }
  return last;
}

// The first stands for any earlier time too.
std::vector<OpenPanes> fitted(std::span<const OpenPanes> pieces, TimeRange time) {
  std::vector<OpenPanes> some;
  for (const OpenPanes& piece : pieces) {
    const TimeRange both =
        intersection(time, {&piece == pieces.data() ? kBeginningOfTime : piece.range.begin, piece.range.end});
    if (!is_empty(both)) some.push_back({both, piece.cut});
  }
  return some;
}

}  // namespace

void OtherShards::note(const PullPanes& request, std::span<const KnownSet> sets,
                       const std::shared_ptr<const Origin>& origin, Instant now) {
  if (now - trimmed_at_ > kLiveFor) {
    for (auto& [table, all] : tables_)
      std::erase_if(all, [&](const auto& set) { return now - set.second.asked_at > kLiveFor; });
    std::erase_if(tables_, [](const auto& table) { return table.second.empty(); });
    std::erase_if(backlogs_, [&](const auto& set) { return now - set.second.asked_at > kBacklogKnownFor; });
    trimmed_at_ = now;
  }
  note_backlogs(request, sets, now);
  const PullTerms& terms = request.terms;
  if (!is_live(terms)) return;
  std::map<PaneSetId, Set>& all = tables_[terms.table];
  for (size_t i = 0; const PanesWanted& wanted : request.sets) {
    const KnownSet& known = sets[i++];
    // Every shard asks for such a one itself.
    if (!wanted.open || !wanted.part || wanted.part->count == terms.shard.count) {
      all.erase(wanted.set);
      continue;
    }
    Set& set = all[wanted.set];
    // A set only ever spreads over more shards.
    if (wanted.part->count < set.part_count) continue;
    if (wanted.part->count > set.part_count) set = {known, false, wanted.part->count};
    set.is_unprivileged = wanted.is_unprivileged;
    set.is_by_value = wanted.part->is_by_value;
    set.shards.insert(terms.shard.index);
    set.asked_at = now;
    if (!is_empty(wanted.open->slice)) set.read_through = std::max(set.read_through, wanted.open->slice.end);
    set.updated_for = std::max(set.updated_for, terms.level.sealed_through);
    if (!wanted.open->held.empty() && wanted.open->held_time().end > wanted.range.end) set.open_at = origin;
    if (wanted.range.end < set.sealed.end) continue;
    set.sealed.end = wanted.range.end;
    if (is_empty(wanted.held.range) && wanted.range.end == wanted.held.range.end) continue;
    set.sealed.begin = wanted.held.range.begin;
    set.sealed_at = origin;
  }
}

void OtherShards::note_backlogs(const PullPanes& request, std::span<const KnownSet> sets, Instant now) {
  const PullTerms& terms = request.terms;
  for (size_t i = 0; const PanesWanted& wanted : request.sets) {
    const KnownSet& known = sets[i++];
    const std::pair key(terms.table, wanted.set);
    if (!is_for_backlog(terms) || terms.is_apart || is_empty(wanted.range) || !wanted.part ||
        wanted.part->count == terms.shard.count) {
      backlogs_.erase(key);
      continue;
    }
    const PanesWanted step{.set = wanted.set,
                           .range = wanted.range,
                           .is_unprivileged = wanted.is_unprivileged,
                           .part = wanted.part};
    backlogs_.insert_or_assign(key, Backlog{{known, step}, terms.priority, now});
  }
}

std::vector<OtherShards::Guess> OtherShards::foresee_backlogs(const PullPanes& request,
                                                              const std::set<partition::TableId>& joined,
                                                              const Context& context) const {
  std::vector<Guess> guesses;
  const std::optional<TimeRange> step = last_step_of(request);
  if (!step || request.terms.is_apart) return guesses;
  for (const auto& [key, backlog] : backlogs_) {
    const auto& [known, last] = backlog.last_step;
    const Duration reach =
        kStepsBehindMax * std::max(step->end - step->begin, last.range.end - last.range.begin);
    if (key.first != request.terms.table || backlog.priority != request.terms.priority ||
        known.set->joined != joined || known.set->reach > 0us ||
        context.tuning.is_large(known.compiled_set->recent_cells) || last.range.end >= step->end ||
        last.range.end < step->begin - reach ||
        std::ranges::count(request.sets, key.second, &PanesWanted::set) > 0)
      continue;
    guesses.push_back(backlog.last_step);
    guesses.back().wanted.range = {std::max(step->begin, last.range.end), step->end};
  }
  return guesses;
}

// Asks for their deltas alone.
PanesWanted OtherShards::sealed_panes_of(const Set& set) {
  PanesWanted wanted{.range = {set.sealed.end, set.sealed.end}, .held = {set.sealed}, .open = OpenWanted()};
  for (const auto& [partition, place] : set.sealed_at->cut) {
    if (place.changes.count > 0) wanted.held.positions[partition] = place.changes;
  }
  return wanted;
}

// For a request that seals nothing. Sets that stand at one cut go on to the same one next, so it is guessed
// only for those that stand where one of the request's does.
std::optional<PanesWanted> OtherShards::update_of(Set& set, const PullPanes& request) {
  if (!set.sealed_at) return std::nullopt;
  PanesWanted wanted = sealed_panes_of(set);
  const auto model = std::ranges::find_if(request.sets, [&](const PanesWanted& one) {
    const auto is_alike = [&](const auto& place) {
      const auto own = one.held.positions.find(place.first);
      return (own == one.held.positions.end() ? 0 : own->second.count) == place.second.changes.count;
    };
    return one.open && !is_empty(one.held.range) && std::ranges::all_of(set.sealed_at->cut, is_alike);
  });
  if (model == request.sets.end()) return std::nullopt;
  const bool has_open = !model->open->held.empty() && model_for(set, std::array{&*model}) != nullptr;
  const uint32_t restated = request.terms.level.restated;
  if (std::exchange(has_open ? set.refreshed_for : set.restated_for, restated) == restated)
    return std::nullopt;
  if (has_open) wanted.open->held = fitted(model->open->held, {set.sealed.end});
  return wanted;
}

std::optional<PanesWanted> OtherShards::seal_of(const Set& set, const PullTerms& terms,
                                                const PanesWanted& model) {
  const Timestamp from = set.sealed.end;
  const Timestamp mark = terms.level.sealed_through;
  const Timestamp seal = std::max(set.known.set->between_edges(mark).begin, floor_to(mark, kLivePaneMax));
  if (seal <= from || !set.sealed_at) return std::nullopt;
  PanesWanted wanted = sealed_panes_of(set);
  wanted.range = {seal, seal};
  const bool leaves_rest = model.open->held_time().end <= model.range.end;
  wanted.open->held = fitted(model.open->held, {from, leaves_rest ? seal : kEndOfTime});
  if (!is_empty(model.range) || model.open->held.empty())
    wanted.range.begin = wanted.open->held.empty() ? from : std::min(wanted.open->held_time().end, seal);
  return wanted;
}

// One whose open panes stand where the set's do, as far as this leader knows.
const PanesWanted* OtherShards::model_for(const Set& set, std::span<const PanesWanted* const> models) {
  const auto alike = std::ranges::find_if(models, [&](const PanesWanted* model) {
    if (!set.open_at || model->open->held.empty()) return true;
    const Cut& cut = model->open->held[0].cut;
    return std::ranges::all_of(set.open_at->cut, [&](const auto& place) {
      return !cut.contains(place.first) || cut.at(place.first) == place.second;
    });
  });
  return alike == models.end() ? nullptr : *alike;
}

std::vector<OtherShards::Guess> OtherShards::foresee(const PullPanes& request,
                                                     const std::set<partition::TableId>& joined,
                                                     const Context& context) {
  const Instant now = context.runtime.now();
  const PullTerms& terms = request.terms;
  if (is_for_backlog(terms)) return foresee_backlogs(request, joined, context);
  const auto table = tables_.find(terms.table);
  std::vector<Guess> guesses;
  if (table == tables_.end() || !is_live(terms)) return guesses;
  const std::vector<const PanesWanted*> models = models_among(request.sets);
  const bool only_updates =
      terms.limit && !terms.is_for_stragglers && std::ranges::all_of(request.sets, is_update);
  if (models.empty() && !only_updates) return guesses;
  const TimeRange slice = only_updates ? TimeRange{kEndOfTime, kEndOfTime} : models[0]->open->slice;
  const Timestamp from = only_updates ? request.sets[0].held.range.end : open_from(*models[0]);
  for (auto& [id, set] : table->second) {
    if (set.shards.contains(terms.shard.index) || now - set.asked_at > kLiveFor ||
        set.known.set->joined != joined || context.tuning.is_large(set.known.compiled_set->recent_cells) ||
        set.sealed.end < from - 2 * kLagMax)
      continue;
    std::optional<PanesWanted> wanted;
    const TimeRange none{set.sealed.end, set.sealed.end};
    if (only_updates) {
      wanted = update_of(set, request);
    } else if (!is_empty(slice)) {
      // Even if it has had the slice. What makes one shard ask again mostly makes many.
      if (none.end < slice.end && set.read_through >= slice.begin - kLagMax)
        wanted = {.range = none, .held = {none}, .open = OpenWanted{.slice = slice}};
    } else if (const PanesWanted* const model = model_for(set, models);
               model != nullptr && set.updated_for < terms.level.sealed_through) {
      if (terms.is_for_stragglers) {
        wanted = {.range = none, .held = {none}, .open = OpenWanted{fitted(model->open->held, {none.end})}};
      } else if (model->range.end > model->held.range.end) {
        wanted = seal_of(set, terms, *model);
      }
      if (wanted) set.updated_for = terms.level.sealed_through;
    }
    if (!wanted) continue;
    wanted->set = id;
    wanted->is_unprivileged = set.is_unprivileged;
    wanted->part = Shard{.count = set.part_count, .is_by_value = set.is_by_value};
    guesses.push_back({set.known, std::move(*wanted)});
  }
  return guesses;
}

}  // namespace millrace::window
