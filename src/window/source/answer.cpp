#include "window/source/answer.h"

#include "base/finalized.h"
#include "window/source/backlog_gate.h"
#include "window/source/deltas.h"

namespace millrace::window {
namespace {

using partition::Snapshot;
using Part = RecentScans::Part;
using SharedPart = RecentScans::SharedPart;
using SharedChanges = std::shared_ptr<const RecentScans::Changes>;
using Urgency = ScanQueue::Urgency;

// Mergers that have heard of different watermarks end their seals about this close together.
constexpr Duration kFineSealSpan = 1min;
// The change logs must still reach back to a slice's cut when the merger next asks for deltas.
constexpr Duration kSliceAgeMax = partition::ChangeLogTuning().kept_for - 25s;

// Also at each multiple of kLivePaneMax, and wherever `standing` changes.
Cuts open_cuts(const PaneSet& set, TimeRange range, const Standing& standing = {}) {
  std::vector<Timestamp> ends;
  ends.reserve(standing.pieces.size());
  for (const Standing::Piece& piece : standing.pieces) ends.push_back(piece.end);
  return [cuts = cuts_for(set, range, {{range.begin, range.end + kLivePaneMax}}), ends](Timestamp time) {
    TimeRange pane = cuts(time);
    for (const Timestamp end : ends)
      pane = intersection(pane, time < end ? TimeRange{.end = end} : TimeRange{end});
    return pane;
  };
}

// A shard that is far behind reads in long steps. One that is a little less so wants their time in short
// ones.
Cuts slice_cuts(const PaneSet& set, TimeRange range) {
  constexpr Duration kShortStep = kLivePaneMax / 2;
  if (range.end - range.begin != 2 * kLivePaneMax) return open_cuts(set, range);
  return [cuts = open_cuts(set, range), kShortStep](Timestamp time) {
    const Timestamp start = floor_to(time, kShortStep);
    return intersection(cuts(time), {start, start + kShortStep});
  };
}

bool is_base(const Part& part) { return !part.changes && part.pass.work == SetCost::Work::kScanning; }

// Whether the records of `time` that were logged by `place` are as they were then, and later ones can be told
// from them.
bool has_only_gained(const Snapshot& view, const CutPosition& place, TimeRange time, bool joins) {
  if (place.doubted_in != view.header.doubted_in) return false;
  return place.index == 0 || place.index == view.position ||
         (view.records.can_scan_after(place.index, time) &&
          (!joins || view.last_dimension_change(time) <= place.index));
}

// How far from `from` the rows of `had` can stand for those of `wanted`, which lead to the same snapshots.
// Even from the same cut, the change logs may have forgotten some rows by the time that `had` was looked up.
Timestamp alike_until(const RecentScans::Changes& had, const RecentScans::Changes& wanted, Timestamp from) {
  TimeRanges forgotten = had.marked.within({.begin = from});
  forgotten.remove(wanted.marked);
  return std::min(had.after.first_difference(wanted.after, from),
                  forgotten.empty() ? kEndOfTime : forgotten.list.front().begin);
}

class Answer {
 public:
  Answer(const Context& context, RecentScans& scans, OtherShards& others, const PullPanes& request,
         const RecentSnapshots::Taken& taken)
      : context_(context),
        scans_(scans),
        others_(others),
        request_(request),
        terms_(request.terms),
        table_(context.router.table(terms_.table)),
        views_(taken.views),
        origin_(taken.origin),
        found_(request.sets.size()) {}
  Answer(const Answer&) = delete;
  ~Answer() {
    for (const Use& use : uses_) {
      --use.part->users;
      use.part->used_at = context_.runtime.now();
    }
  }

  Task<Answered> find(std::span<const KnownSet> sets) {
    const ChangePositions positions = positions_of(views_);
    const TimeRanges moved = moved_after(terms_.level.restated, views_);
    const std::vector<SharedPart> kept = kept_slices(sets);
    std::vector<SharedSetCost> costs;
    for (size_t i = 0; i < sets.size(); ++i) {
      const Set set = set_of(sets[i], request_.sets[i], found_[i]);
      costs.push_back(set.cost);
      if (!can_scan(set)) {
        set.found = {.is_too_much = true,
                     .is_slow = !set.cost->is_suspended(),
                     .is_suspended = set.cost->is_suspended()};
        continue;
      }
      set.found.changes.positions = positions;
      set.found.changes.moved =
          set.def.reach > 0us ? moved_after(terms_.level.restated, views_, set.def.reach) : moved;
      set.found.changes.stamp = stamp_of(set.def.dimensions, set.wanted.range, views_);
      if (kept.empty()) {
        plan(set);
        continue;
      }
      describe_open(set);
      use(kept[i], set.wanted.open->slice, set, set.found.panes, Failing::kAll);
    }
    others_.note(request_, sets, origin_, context_.runtime.now());
    if (starts_round()) plan_for_other_shards(sets[0].set->joined);
    for (auto& [urgency, parts] : new_parts_) scans_.start(terms_, std::move(parts), views_);
    for (const Use& use : uses_) {
      RecentScans::Ending& ending = *use.part->ending;
      while (!ending.outcome) co_await ending.signal.wait();
      or_throw(*ending.outcome);
    }
    for (Use& use : uses_) pick_panes(use);
    co_await narrow_wider_panes();
    for (Use& use : uses_) take(use);
    for (size_t i = 0; i < sets.size(); ++i) found_[i].processor_time = costs[i]->take_unreported();
    co_return {std::move(found_), (kept.empty() ? origin_ : kept[0]->origin)->cut};
  }

 private:
  // One of the request's, while it is planned.
  struct Set {
    const PaneSet& def;
    const KnownSet& known;
    const PanesWanted& wanted;
    RecentScans::Set& recent;
    const SharedSetCost& cost;
    PanesFound& found;
    Shard part;
  };

  // What becomes of some time if its part is too much.
  enum class Failing : uint8_t { kAll, kMarked, kUnknown };

  // A part's panes of some time, and where they go.
  struct Use {
    SharedPart part;
    TimeRange time;
    PanesFound* found;
    std::vector<PackedPane>* panes;  // In that.
    Failing failing;
    Shard wanted;  // It may be narrower than the part's panes.
    std::vector<PackedPane> picked;
  };

  // A part that has some time up to `end`.
  struct Known {
    SharedPart part;
    Timestamp end;
  };

  Set set_of(const KnownSet& known, const PanesWanted& wanted, PanesFound& found) const {
    return {*known.set,
            known,
            wanted,
            scans_.of(terms_.table, wanted.set),
            context_.costs->of(terms_.table, wanted.set),
            found,
            wanted.part.value_or(terms_.shard)};
  }

  bool can_scan(const Set& set) const {
    return !set.cost->is_suspended() && (terms_.is_apart || context_.runtime.now() >= set.recent.slow_until);
  }

  void plan(const Set& set) {
    plan_sealed(set);
    if (set.wanted.open) plan_open(set, *set.wanted.open);
  }

  // For each set, if the request is for a slice that one scan has read for them all. It then needs no deltas
  // on top, and stands where the other shards' did, so that its next deltas are theirs too.
  std::vector<SharedPart> kept_slices(std::span<const KnownSet> sets) {
    std::vector<SharedPart> kept;
    for (size_t i = 0; i < sets.size(); ++i) {
      const Set set = set_of(sets[i], request_.sets[i], found_[i]);
      const std::optional<OpenWanted>& open = set.wanted.open;
      if (!open || is_empty(open->slice) || open->slice != request_.sets[0].open->slice ||
          !open->held.empty() || open->tail || !is_empty(set.wanted.range) ||
          !is_empty(set.wanted.held.range) || !set.def.joined.empty())
        return {};
      const auto newest_first = set.recent.parts | std::views::reverse;
      const auto part = std::ranges::find_if(newest_first, [&](const SharedPart& one) {
        return is_base(*one) && one->is_fine && one->has(open->slice) && can_wait_for(set, *one) &&
               context_.runtime.now() - one->made_at <= kSliceAgeMax &&
               (i == 0 ? one->origin->leads_to(*origin_, open->slice) : *one->origin == *kept[0]->origin);
      });
      if (part == newest_first.end()) return {};
      kept.push_back(*part);
    }
    if (!kept.empty() && *kept[0]->origin != *origin_ &&
        (terms_.level.confirmed ||
         befallen(request_.sets[0].open->slice, kept[0]->origin->cut, views_) != Befallen::kOnlyAdded))
      kept.clear();
    return kept;
  }

  // Deltas on top of a kept slice are for this shard alone.
  bool starts_round() const {
    if (new_parts_.empty()) return false;
    const std::optional<OpenWanted>& open = request_.sets[0].open;
    return !open || is_empty(open->slice) || new_parts_.contains(Urgency::kBases);
  }

  // Their parts are only kept.
  void plan_for_other_shards(const std::set<partition::TableId>& joined) {
    is_for_others_ = true;
    for (const auto& [known, wanted] : others_.foresee(request_, joined, context_)) {
      PanesFound unused;
      if (const Set set = set_of(known, wanted, unused); can_scan(set)) plan(set);
    }
  }

  void plan_sealed(const Set& set) {
    const PanesWanted& wanted = set.wanted;
    const auto sealed_cuts = [&](TimeRange time) {
      return cuts_for(set.def, time, {{time.end - kFineSealSpan, time.end + kLivePaneMax}});
    };
    plan_base(set, wanted.range, sealed_cuts, true);
    // Removed rows may be just what has made it stale.
    for (const TimeRange stale : wanted.held.stale.list) plan_base(set, stale, sealed_cuts, false);

    if (is_empty(wanted.held.range) ||
        std::ranges::all_of(views_, [](const Snapshot& view) { return view.header.change_count == 0; }))
      return;
    const auto changes = changes_since(set, Standing::of_sealed(wanted.held.positions, views_));
    TimeRanges patched{{wanted.held.range}};
    patched.remove(wanted.held.stale);
    const bool tells_rejoined = terms_.takes_rejoined && is_finalized();
    for (const TimeRange range : patched.list) {
      if (tells_rejoined) set.found.changes.rejoined.add(changes->rejoined.within(range));
      for (const TimeRange marked :
           (tells_rejoined ? changes->marked_otherwise : changes->marked).within(range).list)
        set.found.changes.marked.add(widened_to_edges(set.def, marked));
      plan_delta(
          set, changes, range, [&](TimeRange time) { return cuts_for(set.def, time); },
          set.found.changes.deltas, Failing::kMarked);
    }
  }

  void describe_open(const Set& set) const {
    OpenFound& found = set.found.open;
    found.partitions = views_.size();
    found.stamp = stamp_of(set.def.dimensions, {}, views_);
    found.corrections = corrections_after(set.def, set.wanted.held.range.end, views_);
  }

  void plan_open(const Set& set, const OpenWanted& open) {
    describe_open(set);
    plan_base(set, open.slice, [&](TimeRange time) { return slice_cuts(set.def, time); }, false);
    if (open.tail) plan_tail(set, *open.tail);
    if (open.held.empty()) return;

    const Standing standing = Standing::of_open(open.held, views_);
    const auto changes = changes_since(set, standing);
    const TimeRange range = open.held_time();
    if (const TimeRanges marked = changes->marked.within(range); !marked.empty())
      set.found.open.unknown_from = marked.list.front().begin;
    plan_delta(
        set, changes, range, [&](TimeRange time) { return open_cuts(set.def, time, standing); },
        set.found.changes.deltas, Failing::kUnknown);
  }

  // It takes what it can from bases that were scanned for other shards, with the changes since on top.
  void plan_base(const Set& set, TimeRange range, const std::function<Cuts(TimeRange)>& cuts,
                 bool takes_removals) {
    if (is_empty(range)) return;
    TimeRanges lacking{{range}};
    const bool is_slice = set.wanted.open && range == set.wanted.open->slice;
    for (const SharedPart& part : set.recent.parts | std::views::reverse) {
      if (lacking.empty()) break;
      if (!is_base(*part) || !part->pass.range.overlaps(range) || (is_slice && !part->is_fine) ||
          !can_wait_for(set, *part))
        continue;
      for (const TimeRange time : lacking.within(part->pass.range).list) {
        if (!part->has(time) || !bring_up(set, *part, time, takes_removals)) continue;
        use(part, time, set, set.found.panes, Failing::kAll);
        lacking.remove(time);
      }
    }
    for (const TimeRange time : lacking.list) {
      const Urgency urgency = is_for_backlog(terms_) ? urgency_of(terms_)
                              : is_slice             ? Urgency::kBases
                                                     : Urgency::kFinals;
      const SharedPart part = add_part(set, time, cuts(time), urgency);
      part->pass.goes_on = true;
      part->is_fine = is_slice || time.end - time.begin <= kFineSealSpan;
      use(part, time, set, set.found.panes, Failing::kAll);
    }
  }

  // False if the change logs do not tell all that has changed in `time` since that base.
  bool bring_up(const Set& set, const Part& base, TimeRange time, bool takes_removals) {
    if (*base.origin == *origin_) return true;
    if (!base.origin->leads_to(*origin_, time)) return false;
    // The base would give the merger an erased key, perhaps after that has been purged there.
    takes_removals &= std::ranges::all_of(views_, [&](const Snapshot& view) {
      return view.header.erasures.last_rule <= base.origin->cut.at(view.partition).index;
    });
    const auto changes = changes_since(set, Standing::of_open({{OpenPanes{time, base.origin->cut}}}, views_));
    if (changes->marked.overlaps(time) || (!takes_removals && changes->removed_times.overlaps(time)))
      return false;
    // Another shard's set may have had that base long ago.
    if (is_for_others_) return true;
    plan_delta(
        set, changes, time, [&](TimeRange some) { return open_cuts(set.def, some); }, set.found.panes,
        Failing::kAll);
    return true;
  }

  // Shards hold different lengths of history, so a part has just the time that the rows are in.
  void plan_delta(const Set& set, const SharedChanges& changes, TimeRange range,
                  const std::function<Cuts(TimeRange)>& cuts, std::vector<PackedPane>& added,
                  Failing failing) {
    for (const bool is_of_removed : {false, true}) {
      const TimeRanges times = (is_of_removed ? changes->removed_times : changes->added_times).within(range);
      if (times.empty()) continue;
      std::vector<PackedPane>& panes = is_of_removed ? set.found.changes.removed : added;
      TimeRange time =
          intersection(range, widened_to_edges(set.def, hull(times.list.front(), times.list.back())));
      while (const std::optional<Known> known = known_delta(set, *changes, is_of_removed, time)) {
        use(known->part, {time.begin, known->end}, set, panes, failing);
        time.begin = known->end;
      }
      if (is_empty(time)) continue;
      const SharedPart part = add_part(set, time, cuts(time), urgency_of(terms_));
      part->changes = changes;
      part->is_of_removed = is_of_removed;
      use(part, time, set, panes, failing);
    }
  }

  // The part that has most of the beginning of `time`. A shard that had one slice more or less when it asked
  // differs only at the end.
  std::optional<Known> known_delta(const Set& set, const RecentScans::Changes& changes, bool is_of_removed,
                                   TimeRange time) const {
    std::optional<Known> best;
    for (const SharedPart& part : set.recent.parts | std::views::reverse) {
      if (time.end == (best ? best->end : time.begin)) break;
      if (!part->changes || part->is_of_removed != is_of_removed || !can_wait_for(set, *part) ||
          (part->origin != origin_ && *part->origin != *origin_))
        continue;
      Timestamp end = std::min(time.end, part->pass.range.end);
      if (part->changes.get() != &changes)
        end = std::min(end, alike_until(*part->changes, changes, time.begin));
      if (part->pass.range.contains(end)) end = part->pass.cuts(end).begin;
      if (end > (best ? best->end : time.begin) && part->has({time.begin, end})) best = {part, end};
    }
    return best;
  }

  void plan_tail(const Set& set, const TailWanted& tail) {
    const TimeRange time{.begin = tail.from};
    Positions after;
    for (const Snapshot& view : views_) {
      const auto place = tail.after.find(view.partition);
      if (place == tail.after.end()) continue;
      after[view.partition] = place->second.index;
      set.found.open.is_tail_refused |=
          set.def.reach > 0us || !has_only_gained(view, place->second, time, !set.def.dimensions.empty());
    }
    if (set.found.open.is_tail_refused) return;
    const auto known = std::ranges::find_if(set.recent.parts, [&](const SharedPart& part) {
      return !part->changes && !is_base(*part) && part->pass.range == time && part->pass.after == after &&
             *part->origin == *origin_ && can_wait_for(set, *part);
    });
    if (known != set.recent.parts.end()) return use(*known, time, set, set.found.open.tail, Failing::kAll);
    const SharedPart part = add_part(set, time, cuts_for(set.def, time), urgency_of(terms_));
    part->pass.after = std::move(after);
    part->pass.work = SetCost::Work::kRevising;
    use(part, time, set, set.found.open.tail, Failing::kAll);
  }

  SharedChanges changes_since(const Set& set, const Standing& standing) {
    return scans_.changes_since(*table_, standing, origin_, views_, set.def);
  }

  // A live set does not queue behind history, nor a final behind stragglers.
  bool can_wait_for(const Set& set, const Part& part) const {
    // A set that has just been widened asks again for its last slices.
    const bool has_groups = part.pass.shard_count <= set.part.count &&
                            (part.pass.is_by_value == set.part.is_by_value || part.pass.shard_count == 1);
    if (!has_groups || part.is_apart != terms_.is_apart) return false;
    if (part.is_done() || part.urgency <= urgency_of(terms_)) return true;
    return part.urgency == Urgency::kBases || (part.urgency == Urgency::kRevisions && !part.changes);
  }

  SharedPart add_part(const Set& set, TimeRange time, Cuts cuts, Urgency urgency) {
    const auto part = std::make_shared<Part>(Part{.pass = {.compiled_set = set.known.compiled_set,
                                                           .range = time,
                                                           .cuts = std::move(cuts),
                                                           .shard_count = set.part.count,
                                                           .is_unprivileged = set.wanted.is_unprivileged,
                                                           .cost = set.cost,
                                                           .is_by_value = set.part.is_by_value},
                                                  .set = set.known.set,
                                                  .origin = origin_,
                                                  .urgency = urgency,
                                                  .is_apart = terms_.is_apart,
                                                  .made_at = context_.runtime.now()});
    new_parts_[urgency].push_back(part);
    return part;
  }

  void use(const SharedPart& part, TimeRange time, const Set& set, std::vector<PackedPane>& panes,
           Failing failing) {
    if (is_for_others_) return;
    ++part->users;
    uses_.push_back({part, time, &set.found, &panes, failing, set.part});
  }

  static void pick_panes(Use& use) {
    const Pass& pass = use.part->pass;
    const uint32_t place = use.wanted.index % pass.shard_count;
    use.part->fetched_by.insert(place);
    if (pass.is_too_much) return;
    for (const SplitPane& pane : pass.panes) {
      if (use.time.contains(pane[0].range.begin)) use.picked.push_back(pane.at(place));
    }
  }

  Task<> narrow_wider_panes() {
    const auto is_wider = [](const Use& use) { return use.part->pass.shard_count < use.wanted.count; };
    std::vector<std::tuple<SharedPaneSet, Shard, std::vector<PackedPane>>> wider;
    for (Use& use : uses_ | std::views::filter(is_wider))
      wider.emplace_back(use.part->set, use.wanted, std::move(use.picked));
    if (wider.empty()) co_return;
    wider = co_await offload(context_.runtime, terms_.priority, [wider = std::move(wider)]() mutable {
      for (auto& [set, wanted, panes] : wider) {
        for (PackedPane& pane : panes) pane = part_of(set->def, std::move(pane), wanted);
      }
      return std::move(wider);
    });
    for (size_t i = 0; Use& use : uses_ | std::views::filter(is_wider))
      use.picked = std::move(std::get<2>(wider[i++]));
  }

  void take(Use& use) const {
    const Pass& pass = use.part->pass;
    PanesFound& found = *use.found;
    if (found.is_too_much) return;
    if (!pass.is_too_much) {
      if (is_base(*use.part)) found.open.scanned += share_of(pass.scanned, use.time, pass.range);
      std::ranges::move(use.picked, std::back_inserter(*use.panes));
    } else if (pass.error) {
      found = {.is_too_much = true, .error = pass.error};
    } else if (pass.is_slow || pass.cost->is_suspended() || use.failing == Failing::kAll) {
      found = {.is_too_much = true,
               .is_slow = pass.is_slow && !terms_.is_apart && !pass.cost->is_suspended(),
               .is_suspended = pass.cost->is_suspended()};
    } else if (use.failing == Failing::kUnknown) {
      found.open.unknown_from = std::min(found.open.unknown_from, use.time.begin);
    } else {
      const ChangesSince& changes = *use.part->changes;
      for (const TimeRange time :
           (use.part->is_of_removed ? changes.removed_times : changes.added_times).within(use.time).list)
        found.changes.marked.add(widened_to_edges(*use.part->set, time));
    }
  }

  const Context& context_;
  RecentScans& scans_;
  OtherShards& others_;
  const PullPanes& request_;
  const PullTerms& terms_;
  partition::TablePtr table_;
  const std::vector<Snapshot>& views_;
  std::shared_ptr<const Origin> origin_;
  std::vector<PanesFound> found_;
  std::vector<Use> uses_;
  std::map<Urgency, std::vector<SharedPart>> new_parts_;
  bool is_for_others_ = false;  // The request's own sets have been planned.
};

}  // namespace

Urgency urgency_of(const PullTerms& terms) {
  if (terms.is_overdue) return terms.priority == Priority::kPane ? Urgency::kOverdue : Urgency::kLongOverdue;
  return terms.priority == Priority::kScan       ? Urgency::kHistory
         : terms.priority == Priority::kRevision ? Urgency::kRevisions
                                                 : Urgency::kFinals;
}

std::vector<std::vector<Snapshot>> as_scanned(RecentScans& scans, const PullPanes& request,
                                              std::vector<Snapshot> views) {
  std::vector<const Cut*> cuts;
  for (const PanesWanted& wanted : request.sets | std::views::take(1)) {
    for (const SharedPart& part : scans.of(request.terms.table, wanted.set).parts) {
      if (wanted.open && is_base(*part) && part->pass.range.overlaps(wanted.open->slice))
        cuts.push_back(&part->origin->cut);
    }
  }
  std::ranges::sort(cuts, std::greater(), [](const Cut* cut) { return cut->size(); });
  std::vector<std::vector<Snapshot>> groups;
  for (const Cut* cut : cuts) {
    const auto is_in = [cut](const Snapshot& view) { return cut->contains(view.partition); };
    if (std::cmp_less(std::ranges::count_if(views, is_in), cut->size())) continue;
    std::ranges::copy_if(views, std::back_inserter(groups.emplace_back()), is_in);
    std::erase_if(views, is_in);
  }
  if (!views.empty()) groups.push_back(std::move(views));
  return groups;
}

std::shared_ptr<const Origin> newest_base(RecentScans& scans, const PullPanes& request,
                                          const Origin& latest) {
  std::shared_ptr<const Origin> newest;
  for (const PanesWanted& wanted : request.sets) {
    if (is_empty(wanted.range) && wanted.held.stale.empty() && (!wanted.open || is_empty(wanted.open->slice)))
      continue;
    for (const SharedPart& part : scans.of(request.terms.table, wanted.set).parts) {
      const TimeRange time = part->pass.range;
      const auto reaches = [time](TimeRange range) { return !is_empty(intersection(time, range)); };
      if (part->origin == newest || !is_base(*part) ||
          !(reaches(wanted.range) || wanted.held.stale.overlaps(time) ||
            (wanted.open && reaches(wanted.open->slice))))
        continue;
      if (part->origin->leads_to(latest, time) &&
          (!newest || newest->leads_to(*part->origin, {.end = kBeginningOfTime})))
        newest = part->origin;
    }
  }
  return newest;
}

Task<Answered> answer_merger(const Context& context, RecentScans& scans, OtherShards& others,
                             const PullPanes& request, std::span<const KnownSet> sets,
                             const RecentSnapshots::Taken& taken) {
  Answer answer(context, scans, others, request, taken);
  co_return co_await answer.find(sets);
}

}  // namespace millrace::window
