#include "window/source/answer.h"

#include "window/source/deltas.h"

namespace millrace::window {
namespace {

using partition::Snapshot;
using Part = RecentScans::Part;
using SharedPart = RecentScans::SharedPart;
using Urgency = ScanQueue::Urgency;

// Mergers that have heard of different watermarks end their seals about this close together.
constexpr Duration kFineSealSpan = 1min;

// A merger's sealed panes may have been joined up to the windows' edges.
TimeRange widened_to_edges(const PaneSet& set, TimeRange time) {
  return {set.between_edges(time.begin).begin, set.between_edges(time.end - 1us).end};
}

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

bool is_base(const Part& part) { return !part.changes && part.pass.work == SetCost::Work::kScanning; }

// Whether the records of `time` that were logged by `place` are as they were then, and later ones can be told
// from them.
bool has_only_gained(const Snapshot& view, const CutPosition& place, TimeRange time, bool joins) {
  if (place.doubted_in != view.header.doubted_in) return false;
  return place.index == 0 || place.index == view.position ||
         (view.records.can_scan_after(place.index, time) &&
          (!joins || view.last_dimension_change(time) <= place.index));
}

class Answer {
 public:
  Answer(const Context& context, RecentScans& scans, const PullPanes& request,
         const RecentSnapshots::Taken& taken)
      : context_(context),
        scans_(scans),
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

  Task<std::vector<PanesFound>> find(std::span<const PanesWanted> wanted, std::span<const KnownSet> sets) {
    const ChangePositions positions = positions_of(views_);
    const TimeRanges moved = moved_after(terms_.level.restated, views_);
    for (size_t i = 0; i < sets.size(); ++i) {
      const Set set{*sets[i].set,
                    sets[i],
                    wanted[i],
                    scans_.of(terms_.table, wanted[i].set),
                    context_.costs->of(terms_.table, wanted[i].set),
                    found_[i]};
      set.recent.is_slow |= terms_.is_apart;
      if (set.cost->is_suspended() || set.recent.is_slow != terms_.is_apart) {
        set.found = {.is_too_much = true,
                     .is_slow = !set.cost->is_suspended(),
                     .is_suspended = set.cost->is_suspended()};
        continue;
      }
      set.found.changes.positions = positions;
      set.found.changes.moved = moved;
      set.found.changes.stamp = stamp_of(set.def.dimensions, set.wanted.range, views_);
      plan_sealed(set);
      if (set.wanted.open) plan_open(set, *set.wanted.open);
    }
    for (auto& [urgency, parts] : new_parts_) scans_.start(terms_, std::move(parts), views_);
    for (const Use& use : uses_) {
      RecentScans::Ending& ending = *use.part->ending;
      while (!ending.outcome) co_await ending.signal.wait();
      or_throw(*ending.outcome);
    }
    for (const Use& use : uses_) take(use);
    for (size_t i = 0; i < sets.size(); ++i)
      found_[i].processor_time = context_.costs->of(terms_.table, wanted[i].set)->take_unreported();
    co_return std::move(found_);
  }

 private:
  // One of the request's, while it is planned.
  struct Set {
    const PaneSet& def;
    const KnownSet& known;
    const PanesWanted& wanted;
    RecentScans::Set& recent;
    SharedSetCost cost;
    PanesFound& found;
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
  };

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
    for (const TimeRange range : patched.list) {
      for (const TimeRange marked : changes->marked.within(range).list)
        set.found.changes.marked.add(widened_to_edges(set.def, marked));
      plan_delta(
          set, changes, range, [&](TimeRange time) { return cuts_for(set.def, time); },
          set.found.changes.deltas, Failing::kMarked);
    }
  }

  void plan_open(const Set& set, const OpenWanted& open) {
    OpenFound& found = set.found.open;
    found.partitions = views_.size();
    found.stamp = stamp_of(set.def.dimensions, {}, views_);
    found.corrections = corrections_after(set.def, set.wanted.held.range.end, views_);
    plan_base(set, open.slice, [&](TimeRange time) { return open_cuts(set.def, time); }, false);
    if (open.tail) plan_tail(set, *open.tail);
    if (open.held.empty()) return;

    const Standing standing = Standing::of_open(open.held, views_);
    const auto changes = changes_since(set, standing);
    TimeRange range{open.held.front().range.begin, open.held.back().range.end};
    if (const TimeRanges marked = changes->marked.within(range); !marked.empty())
      found.unknown_from = marked.list.front().begin;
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
    for (const SharedPart& part : auto(set.recent.parts) | std::views::reverse) {
      if (!is_base(*part) || !part->pass.range.overlaps(range) || (is_slice && !part->is_fine) ||
          !can_wait_for(*part))
        continue;
      for (const TimeRange time : lacking.within(part->pass.range).list) {
        if (!part->has(time) || !bring_up(set, *part, time, takes_removals)) continue;
        use(part, time, set, set.found.panes, Failing::kAll);
        lacking.remove(time);
      }
    }
    for (const TimeRange time : lacking.list) {
      const Urgency urgency = terms_.priority == Priority::kScan ? Urgency::kHistory
                              : is_slice                         ? Urgency::kBases
                                                                 : Urgency::kFinals;
      const SharedPart part = add_part(set, time, cuts(time), urgency);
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
    plan_delta(
        set, changes, time, [&](TimeRange some) { return open_cuts(set.def, some); }, set.found.panes,
        Failing::kAll);
    return true;
  }

  // Shards hold different lengths of history, so a part has just the time that the rows are in.
  void plan_delta(const Set& set, const std::shared_ptr<const ChangesSince>& changes, TimeRange range,
                  const std::function<Cuts(TimeRange)>& cuts, std::vector<PackedPane>& added,
                  Failing failing) {
    for (const bool is_of_removed : {false, true}) {
      const TimeRanges times = (is_of_removed ? changes->removed_times : changes->added_times).within(range);
      if (times.empty()) continue;
      const TimeRange time =
          intersection(range, widened_to_edges(set.def, hull(times.list.front(), times.list.back())));
      const auto known = std::ranges::find_if(set.recent.parts, [&](const SharedPart& part) {
        return part->changes == changes && part->is_of_removed == is_of_removed && part->has(time) &&
               can_wait_for(*part);
      });
      // The merger's next final waits for them, whatever this pull is for.
      const SharedPart part =
          known != set.recent.parts.end()
              ? *known
              : add_part(set, time, cuts(time),
                         terms_.priority == Priority::kScan ? Urgency::kHistory : Urgency::kFinals);
      part->changes = changes;
      part->is_of_removed = is_of_removed;
      use(part, time, set, is_of_removed ? set.found.changes.removed : added, failing);
    }
  }

  void plan_tail(const Set& set, const TailWanted& tail) {
    const TimeRange time{.begin = tail.from};
    Positions after;
    for (const Snapshot& view : views_) {
      const auto place = tail.after.find(view.partition);
      if (place == tail.after.end()) continue;
      after[view.partition] = place->second.index;
      set.found.open.is_tail_refused |=
          !has_only_gained(view, place->second, time, !set.def.dimensions.empty());
    }
    if (set.found.open.is_tail_refused) return;
    const auto known = std::ranges::find_if(set.recent.parts, [&](const SharedPart& part) {
      return !part->changes && !is_base(*part) && part->pass.range == time && part->pass.after == after &&
             *part->origin == *origin_ && can_wait_for(*part);
    });
    if (known != set.recent.parts.end()) return use(*known, time, set, set.found.open.tail, Failing::kAll);
    const SharedPart part = add_part(set, time, cuts_for(set.def, time),
                                     terms_.priority == Priority::kScan       ? Urgency::kHistory
                                     : terms_.priority == Priority::kRevision ? Urgency::kRevisions
                                                                              : Urgency::kFinals);
    part->pass.after = std::move(after);
    part->pass.work = SetCost::Work::kRevising;
    use(part, time, set, set.found.open.tail, Failing::kAll);
  }

  std::shared_ptr<const ChangesSince> changes_since(const Set& set, const Standing& standing) {
    return scans_.changes_since(*table_, standing, origin_, views_, set.def.dimensions);
  }

  // A live set does not queue behind history.
  bool can_wait_for(const Part& part) const {
    return part.pass.shard_count == terms_.shard.count && part.is_apart == terms_.is_apart &&
           (part.is_done() || part.urgency != Urgency::kHistory || terms_.priority == Priority::kScan);
  }

  SharedPart add_part(const Set& set, TimeRange time, Cuts cuts, Urgency urgency) {
    const auto part = std::make_shared<Part>(Part{.pass = {.compiled_set = set.known.compiled_set,
                                                           .range = time,
                                                           .cuts = std::move(cuts),
                                                           .shard_count = terms_.shard.count,
                                                           .is_unprivileged = set.wanted.is_unprivileged,
                                                           .cost = set.cost},
                                                  .set = set.known.set,
                                                  .origin = origin_,
                                                  .urgency = urgency,
                                                  .is_apart = terms_.is_apart});
    new_parts_[urgency].push_back(part);
    return part;
  }

  void use(const SharedPart& part, TimeRange time, const Set& set, std::vector<PackedPane>& panes,
           Failing failing) {
    ++part->users;
    uses_.push_back({part, time, &set.found, &panes, failing});
  }

  void take(const Use& use) const {
    const Pass& pass = use.part->pass;
    PanesFound& found = *use.found;
    use.part->fetched_by.insert(terms_.shard.index);
    if (found.is_too_much) return;
    if (!pass.is_too_much) {
      for (const SplitPane& pane : pass.panes) {
        if (use.time.contains(pane[0].range.begin)) use.panes->push_back(pane[terms_.shard.index]);
      }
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
  const PullTerms& terms_;
  partition::TablePtr table_;
  const std::vector<Snapshot>& views_;
  std::shared_ptr<const Origin> origin_;
  std::vector<PanesFound> found_;
  std::vector<Use> uses_;
  std::map<Urgency, std::vector<SharedPart>> new_parts_;
};

}  // namespace

std::shared_ptr<const Origin> newest_base(RecentScans& scans, const PullPanes& request,
                                          const Origin& latest) {
  std::shared_ptr<const Origin> newest;
  for (const PanesWanted& wanted : request.sets) {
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

Task<std::vector<PanesFound>> answer_merger(const Context& context, RecentScans& scans,
                                            const PullPanes& request, std::span<const KnownSet> sets,
                                            const RecentSnapshots::Taken& taken) {
  Answer answer(context, scans, request, taken);
  co_return co_await answer.find(request.sets, sets);
}

}  // namespace millrace::window
