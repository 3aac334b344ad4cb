#include "window/source/shared_snapshots.h"

#include "window/source/deltas.h"
#include "window/source/kept_snapshots.h"

namespace millrace::window {
namespace {

// The shard's finals may wait behind the pull.
constexpr Duration kMeetingTimeMax = 100ms;

// Whether the request could have been answered from `earlier`, had it come then.
bool will_do(const SharedSnapshots::Taken& earlier, const SharedSnapshots::Taken& latest,
             const PullPanes& request) {
  const auto partition = &partition::Snapshot::partition;
  return earlier.next_id == latest.next_id && earlier.level.sealed_through >= latest.level.sealed_through &&
         earlier.level.restated >= latest.level.restated &&
         std::ranges::includes(earlier.level.dimensions, latest.level.dimensions) &&
         std::ranges::equal(earlier.views, latest.views, {}, partition, partition) &&
         std::ranges::none_of(request.sets, [&](const PanesWanted& set) {
           return is_ahead_of(set.held.positions, earlier.views);
         });
}

}  // namespace

Task<std::shared_ptr<SharedSnapshots::Meeting>> SharedSnapshots::meet(const PullTerms& terms) {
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

std::vector<partition::Snapshot> SharedSnapshots::share(const PullPanes& request, Meeting* meeting,
                                                        Taken latest) {
  const PullTerms& terms = request.terms;
  if (meeting != nullptr) {
    if (!meeting->taken) meeting->taken = latest;
    if (will_do(*meeting->taken, latest, request)) latest = *meeting->taken;
  }
  if (terms.purpose != PullTerms::Purpose::kSeal || positions_of(latest.views).empty())
    return std::move(latest.views);
  const auto first = std::ranges::find_if(kept_, [&](const Kept& kept) {
    return kept.table == terms.table && will_do(kept.taken, latest, request);
  });
  if (first != kept_.end()) return terms.level.confirmed ? latest.views : first->taken.views;
  const auto kept = kept_.emplace(kept_.end(), terms.table, latest);
  kept->expiry = runtime_.after(KeptSnapshots::kKeptFor, [this, kept] { kept_.erase(kept); });
  return std::move(latest.views);
}

}  // namespace millrace::window
