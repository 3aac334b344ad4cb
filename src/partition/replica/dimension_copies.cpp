#include "partition/replica/dimension_copies.h"

#include "base/unexpected.h"
#include "column/builder.h"
#include "partition/table/small_dimension.h"

namespace millrace::partition {
namespace {

constexpr Duration kSearchPatience = 1s;
// A node that stays silent fails the call sooner. This is for a large dimension on a slow link.
constexpr Duration kTransferTimeMax = 5min;
constexpr size_t kStepsKept = 16;
constexpr size_t kDifferencesMax = PartitionState::kChangeLimits.changes_per_entry;

DimensionCopies::Copy with_rows(DimensionCopies::Copy copy, std::shared_ptr<const SmallDimension> rows) {
  if (copy.rows) copy.steps.push_back({copy.version, rows->differences(*copy.rows, kDifferencesMax)});
  if (copy.steps.size() > kStepsKept) copy.steps.pop_front();
  copy.version.digest = rows->digest();
  copy.version.hash = rows->hash();
  copy.rows = std::move(rows);
  return copy;
}

}  // namespace

Batch read_dimension(const TableDef& table, const lsm::Snapshot& records) {
  BatchBuilder rows(types_of(table.schema));
  const auto all = std::views::iota(uint32_t{0}, static_cast<uint32_t>(table.schema.size()));
  for (const auto& cursor : records.scan({.columns = {all.begin(), all.end()}})) {
    while (const std::optional<Batch> batch = cursor->next()) rows.append(*batch);
  }
  return rows.view();
}

DimensionCopies::DimensionCopies(Router& router)
    : router_(router), fetches_(router.runtime(), std::bind_front(&DimensionCopies::fetch, this)) {}

Task<bool> DimensionCopies::refresh(std::vector<TableId> dimensions) {
  bool has_all = true;
  const auto refresh_one = [&](size_t i) -> Task<> {
    if (!co_await fetches_.get(dimensions[i])) has_all = false;
  };
  co_await for_each_index(router_.runtime(), dimensions.size(), dimensions.size(), refresh_one);
  co_return has_all;
}

const DimensionCopies::Copy* DimensionCopies::latest(TableId dimension) const {
  const auto found = copies_.find(dimension);
  return found == copies_.end() ? nullptr : &found->second;
}

void DimensionCopies::forget_unless(const std::function<bool(TableId)>& is_needed) {
  const auto is_spare = [&](const auto& entry) { return !is_needed(entry.first); };
  std::erase_if(copies_, is_spare);
  std::erase_if(served_, is_spare);
}

Task<bool> DimensionCopies::fetch(TableId dimension) {
  Runtime& runtime = router_.runtime();
  Copy copy = latest(dimension) != nullptr ? *latest(dimension) : Copy();
  copy.asked_at = runtime.now();
  const FetchDimension request{dimension, copy.rows ? std::optional(copy.stamp) : std::nullopt};
  FetchDimension::Reply answer;
  const auto attempt = [&](Address node, std::vector<PartitionId> /*only*/) -> Task<Result<Redirects>> {
    auto reply = co_await router_.rpc().call(std::move(node), request, kTransferTimeMax);
    if (!reply) co_return std::unexpected(reply.error());
    answer = std::move(*reply);
    co_return answer.redirected;
  };
  try {
    const TablePtr table = router_.table(dimension);
    if (!(co_await scatter(router_, dimension, {0}, kSearchPatience, std::cref(attempt))).empty())
      co_return false;
    if (!answer.rows.empty()) {
      copy = co_await offload(
          runtime, Priority::kPane, [copy, table, rows = answer.rows, &memory = runtime.memory()] {
            return with_rows(copy,
                             std::make_shared<SmallDimensionCopy>(*table, from_bytes<Batch>(rows), memory));
          });
    }
  } catch (const Error& error) {
    note_if_unexpected(router_.runtime().metrics(), error, {sqlstate::kUndefinedTable});
    co_return false;  // As when it has just been dropped, with the views that joined it.
  }
  copy.stamp = answer.stamp;
  copy.version.restated = answer.restated;
  copy.version.last_loss = answer.last_loss;
  copy.changes = std::move(answer.changes);
  copies_.insert_or_assign(dimension, std::move(copy));
  co_return true;
}

Task<FetchDimension::Reply> DimensionCopies::serve(FetchDimension request, Snapshot snapshot) {
  FetchDimension::Reply reply{.stamp = {snapshot.through_last_change.term, snapshot.header.change_count},
                              .restated = snapshot.header.restated,
                              .changes = snapshot.header.changes,
                              .last_loss = snapshot.last_loss};
  if (request.held == reply.stamp) co_return reply;
  if (served_[request.table].first != reply.stamp) {
    auto encode = [table = router_.table(request.table), records = snapshot.records] {
      return to_bytes(read_dimension(*table, records));
    };
    const Bytes rows = co_await offload(router_.runtime(), Priority::kPane, std::move(encode));
    served_[request.table] = {reply.stamp, rows};
  }
  reply.rows = served_[request.table].second;
  co_return reply;
}

}  // namespace millrace::partition
