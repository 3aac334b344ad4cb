#include "window/source/pinned_snapshots.h"

#include "partition/table/small_dimension.h"
#include "window/source/deltas.h"

namespace millrace::window {
namespace {

// A node that stays silent fails the call sooner. This is for a large dimension on a slow link.
constexpr Duration kTransferTimeMax = 5min;

bool joins(const partition::Snapshot& view, const NamedVersion& version) {
  const auto small = partition::find_small(view.dimensions, version.dimension);
  return small && small->digest_before(kEndOfTime) == version.digest;
}

}  // namespace

PinnedSnapshots::PinnedSnapshots(const Context& context)
    : context_(context),
      handler_(context.rpc.serve<FetchPinnedVersion>(
          [this](Caller, FetchPinnedVersion request) { return answer(std::move(request)); })) {}

void PinnedSnapshots::pin(const SurveyRecords& request, std::span<partition::Snapshot> views) {
  for (partition::Snapshot& view : views) {
    const auto found = kept_.find({request.pinned_read, view.partition});
    if (found != kept_.end()) view = found->second.view;
    // A node that has yet to hear of the view lacks its dimensions.
    if (found != kept_.end() ||
        (!request.only_renews && has_dimensions(request.level.dimensions, {&view, 1})))
      keep(request.pinned_read, {&view, 1});
  }
}

void PinnedSnapshots::keep(uint64_t read, std::span<const partition::Snapshot> views) {
  for (const partition::Snapshot& view : views) {
    const std::pair key(read, view.partition);
    kept_.insert_or_assign(
        key, Kept{view, context_.runtime.after(kKeptFor, [this, key] { kept_.erase(auto(key)); })});
  }
}

bool PinnedSnapshots::go_back(const PullPanes& request, std::span<partition::Snapshot> views) const {
  const PullTerms& terms = request.terms;
  for (partition::Snapshot& view : views) {
    const auto found = kept_.find({terms.sliced_read, view.partition});
    if (found != kept_.end()) view = found->second.view;
    if (!terms.as_of || request.sets.empty()) continue;
    // Moves of open records are not counted, so any of them may have come after the first answer.
    const TimeRange open = intersection(request.sets[0].range, {.begin = terms.level.sealed_through});
    if (found == kept_.end() && !is_empty(open) &&
        (view.records.last_tombstone(open) > 0 ||
         (terms.level.joins && view.last_dimension_change(open) > 0)))
      return false;
    const auto known = terms.as_of->find(view.partition);
    const ChangePosition first = known == terms.as_of->end() ? ChangePosition() : known->second;
    if (view.header.change_count != first.count &&
        moved_after(first.restated, {&view, 1}).overlaps(request.sets[0].range))
      return false;
  }
  return true;
}

Task<bool> PinnedSnapshots::join_named(const PullTerms& terms, std::span<partition::Snapshot> views) const {
  for (const NamedVersion& version : terms.versions) {
    partition::DimensionPtr rows;
    for (partition::Snapshot& view : views) {
      if (joins(view, version)) continue;
      if (!rows) rows = find(terms.sliced_read, version);
      if (!rows) rows = co_await fetch(terms.sliced_read, version);
      if (!rows) co_return false;
      view.dimensions = view.dimensions.with(version.dimension, rows);
      view.change_log.join(version.dimension, rows);
    }
  }
  co_return true;
}

partition::DimensionPtr PinnedSnapshots::find(uint64_t read, const NamedVersion& version) const {
  for (auto next = kept_.lower_bound({read, 0}); next != kept_.end() && next->first.first == read; ++next) {
    if (joins(next->second.view, version)) return next->second.view.dimensions.find(version.dimension);
  }
  return nullptr;
}

Task<partition::DimensionPtr> PinnedSnapshots::fetch(uint64_t read, NamedVersion version) const {
  const Result<std::optional<Bytes>> rows =
      co_await context_.rpc.call(version.holder, FetchPinnedVersion{read, version}, kTransferTimeMax);
  const partition::TablePtr table = catalog::find(context_.catalog.state()->tables, version.dimension);
  if (!rows || !*rows || !table) co_return nullptr;
  co_return co_await offload(
      context_.runtime, Priority::kScan, [table, encoded = **rows, &memory = context_.runtime.memory()] {
        return std::make_shared<partition::SmallDimensionCopy>(*table, from_bytes<Batch>(encoded), memory);
      });
}

Task<FetchPinnedVersion::Reply> PinnedSnapshots::answer(FetchPinnedVersion request) const {
  const auto small = std::static_pointer_cast<const partition::SmallDimensionCopy>(
      find(request.pinned_read, request.version));
  if (!small) co_return std::nullopt;
  co_return co_await offload(context_.runtime, Priority::kScan, [small] { return to_bytes(small->rows()); });
}

}  // namespace millrace::window
