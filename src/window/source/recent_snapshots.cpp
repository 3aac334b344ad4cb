#include "window/source/recent_snapshots.h"

#include "base/handle.h"
#include "window/source/deltas.h"
#include "window/source/pane_source.h"

namespace millrace::window {
namespace {

using partition::Snapshot;
using Taken = RecentSnapshots::Taken;

// The shard's finals may wait behind the pull.
constexpr Duration kMeetingTimeMax = 100ms;
// A snapshot waits for the shards that lag so many times as long as it is usually kept.
constexpr int kStepsKeptFor = 4;

// Whether the request could have been answered from `earlier`, had it come then.
bool will_do(const Taken& earlier, const Taken& latest, const PullPanes& request) {
  const partition::ReadLevel& had = earlier.level;
  const partition::ReadLevel& wanted = latest.level;
  return earlier.table == latest.table && earlier.next_id == latest.next_id &&
         had.sealed_through >= wanted.sealed_through && had.restated >= wanted.restated &&
         earlier.origin->traced_before >= wanted.read_through &&
         std::ranges::includes(had.dimensions, wanted.dimensions) &&
         has_dimensions(wanted.dimensions, earlier.views) &&
         earlier.origin->leads_to(*latest.origin, {.end = kBeginningOfTime}) &&
         !is_ahead_of(request, earlier.views);
}

Duration age_max(const PullPanes& request, Duration usual) {
  if (request.terms.age_max > 0us) return request.terms.age_max;
  return has_tail(request) ? 0us : usual;
}

// Whether all that mergers can have panes of is as it was at `place`.
bool is_unchanged_since(const CutPosition& place, const Snapshot& view) {
  if (place.doubted_in != view.header.doubted_in || place.changes.count != view.header.change_count)
    return false;
  if (place.index == view.position) return true;
  const std::optional<partition::ChangedRows> open = view.open_change_log.after(place.index);
  return open && open->logged.empty() && open->removing.empty() && open->marked.empty();
}

// Whether the request's slice has changed between them in a way that no delta tells.
bool has_outdated_slice(const Taken& earlier, const Taken& latest, const PullPanes& request) {
  return !request.sets.empty() && request.sets[0].open && !is_empty(request.sets[0].open->slice) &&
         befallen(request.sets[0].open->slice, earlier.origin->cut, latest.views) == Befallen::kUnknown;
}

}  // namespace

bool has_tail(const PullPanes& request) {
  return std::ranges::any_of(request.sets, [](const PanesWanted& set) { return set.open && set.open->tail; });
}

bool is_ahead_of(const PullPanes& request, std::span<const Snapshot> views) {
  return std::ranges::any_of(request.sets, [&](const PanesWanted& set) {
    if (is_ahead_of(set.held.positions, views)) return true;
    return set.open && ((set.open->tail && is_ahead_of(set.open->tail->after, views)) ||
                        std::ranges::any_of(set.open->held, [&](const OpenPanes& held) {
                          return is_ahead_of(held.cut, views);
                        }));
  });
}

Task<std::shared_ptr<RecentSnapshots::Meeting>> RecentSnapshots::meet(const PullTerms& terms) {
  if (!terms.together || !terms.level.confirmed) co_return nullptr;
  const std::pair key(terms.table, terms.purpose);
  const auto end = [this, key] { meetings_.extract(key).mapped()->ended.notify(); };
  if (!meetings_.contains(key))
    meetings_[key] = std::make_shared<Meeting>(Signal(runtime_), runtime_.after(kMeetingTimeMax, end));
  const std::shared_ptr<Meeting> meeting = meetings_.at(key);
  meeting->shards.insert(terms.shard.index);
  if (meeting->shards.size() >= terms.shard.count) {
    meeting->timer = {};
    end();
  } else {
    co_await meeting->ended.wait();
  }
  co_return meeting;
}

RecentSnapshots::SharedTaken RecentSnapshots::choose(const PullPanes& request, Meeting* meeting,
                                                     SharedTaken latest, const Origin* scanned) {
  if (meeting != nullptr) {
    if (!meeting->taken) meeting->taken = latest;
    if (will_do(*meeting->taken, *latest, request)) return use(meeting->taken, request.terms.shard);
  }
  if (request.terms.level.confirmed) return use(std::move(latest), request.terms.shard);
  const Duration age = age_max(request, kept_for_);
  const auto first = std::ranges::find_if(kept_, [&](const Kept& kept) {
    const Taken& taken = *kept.taken;
    if (kept.has_failed) return false;
    if (scanned != nullptr && !scanned->leads_to(*taken.origin, {.end = kBeginningOfTime})) return false;
    // A base takes a while, and shards that come meanwhile should need no delta on top of it.
    const bool is_scanned = taken.origin.get() == scanned && age >= kept_for_;
    // A shard that comes late takes the steps that the others took, since their deltas have been scanned.
    const bool is_same_seal = taken.level.sealed_through == latest->level.sealed_through &&
                              (is_for_finals(request) || request.terms.is_for_stragglers);
    const bool is_next_step = !has_tail(request) && taken.at > latest->at - kStepsKeptFor * kept_for_ &&
                              !kept.used_by.contains(request.terms.shard.index) &&
                              (is_same_seal || 2 * kept.used_by.size() >= request.terms.shard.count);
    if ((taken.at <= latest->at - age && !is_scanned && !is_next_step) || !will_do(taken, *latest, request))
      return false;
    // A shard that has had to drop a slice would only drop the same one again.
    return !kept.used_by.contains(request.terms.shard.index) || !has_outdated_slice(taken, *latest, request);
  });
  return use(first != kept_.end() ? first->taken : std::move(latest), request.terms.shard);
}

RecentSnapshots::SharedTaken RecentSnapshots::keep(SharedTaken taken, Shard shard) {
  const auto same = std::ranges::find_if(kept_, [&](const Kept& kept) {
    return !kept.has_failed && kept.taken->table == taken->table && *kept.taken->origin == *taken->origin &&
           kept.taken->level.dimensions == taken->level.dimensions && kept.taken->next_id == taken->next_id;
  });
  return use(same != kept_.end() ? same->taken : std::move(taken), shard);
}

RecentSnapshots::SharedTaken RecentSnapshots::use(SharedTaken taken, Shard shard) {
  auto kept = std::ranges::find(kept_, taken, &Kept::taken);
  if (kept == kept_.end()) kept = kept_.emplace(kept_.end(), taken);
  ++kept->users;
  kept->expiry = {};
  kept->used_by.insert(shard.index);
  return {on_release([this, kept, shard] {
            if (--kept->users > 0) return;
            // Each shard has its own for a reader.
            const bool is_awaited = kept->used_by.size() < shard.count && !kept->taken->level.confirmed;
            const Duration left = kept->taken->at + kStepsKeptFor * kept_for_ - runtime_.now();
            kept->expiry = runtime_.after(std::max(is_awaited ? left : 0s, kept_for_),
                                          [this, kept] { kept_.erase(kept); });
          }),
          taken.get()};
}

void RecentSnapshots::note_failure(const Taken& taken) {
  for (Kept& kept : kept_) kept.has_failed |= kept.taken.get() == &taken;
}

bool RecentSnapshots::go_back(const PullPanes& request, std::span<Snapshot> views) const {
  const PullTerms& terms = request.terms;
  // A count says nothing of the records that were saved ahead of the seal.
  const auto has_all_records = [&](const Snapshot& view) {
    return terms.at || std::ranges::all_of(request.sets, [&](const PanesWanted& set) {
             return set.range.end <= view.header.seal;
           });
  };
  const auto is_wanted = [&](const Snapshot& view) {
    if (terms.at) {
      const auto place = terms.at->find(view.partition);
      return place != terms.at->end() && place->second.index <= view.position &&
             is_unchanged_since(place->second, view);
    }
    const auto position = terms.as_of->find(view.partition);
    return view.header.change_count == (position == terms.as_of->end() ? 0 : position->second.count);
  };
  const auto go_back = [&](Snapshot& view) {
    for (const Kept& kept : std::views::reverse(kept_)) {
      const auto earlier = std::ranges::find(kept.taken->views, view.partition, &Snapshot::partition);
      if (kept.taken->table != terms.table || earlier == kept.taken->views.end() || !is_wanted(*earlier) ||
          !has_all_records(*earlier) || !has_dimensions(terms.level.dimensions, {&*earlier, 1}))
        continue;
      view = *earlier;
      return true;
    }
    return false;
  };
  return std::ranges::all_of(views, [&](Snapshot& view) { return is_wanted(view) || go_back(view); });
}

}  // namespace millrace::window
