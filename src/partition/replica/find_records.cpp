#include "partition/replica/find_records.h"

#include "column/builder.h"
#include "column/flags.h"
#include "partition/routing/protocol.h"

namespace millrace::partition {
namespace {

Batch only_keys(const TableDef& table, Batch rows) {
  for (uint32_t i = 0; i < rows.columns.size(); ++i) {
    Column& column = rows.columns[i];
    column = std::ranges::count(table.key, i) > 0 ? without_unused_strings(column)
                                                  : Column::all_null(column.type, rows.rows);
  }
  return rows;
}

Batch with_types(const Batch& rows, std::span<const Type> types) {
  Batch fitted = rows;
  fitted.columns.resize(std::min(types.size(), rows.columns.size()));
  for (const Type type : types.subspan(fitted.columns.size()))
    fitted.columns.push_back(Column::all_null(type, rows.rows));
  return fitted;
}

}  // namespace

Task<Batch> find_records(Router& router, TablePtr table, Batch rows, Duration patience) {
  BatchBuilder found(types_of(rows));
  for (std::vector<Batch> wanted{only_keys(*table, std::move(rows))}; !wanted.empty();) {
    const Batch keys = std::move(wanted.back());
    wanted.pop_back();
    std::map<PartitionId, Rows> by_partition;
    for (uint32_t row = 0; const PartitionId partition : partitions_of(*table, keys, false))
      by_partition[partition].push_back(row++);

    const auto attempt = [&](Address node, std::vector<PartitionId> partitions) -> Task<Result<Redirects>> {
      FindRecords request{table->id};
      for (const PartitionId partition : partitions)
        request.keys[partition] = keys.take(by_partition[partition]);
      auto reply = co_await router.rpc().call(std::move(node), request, patience);
      if (!reply) co_return std::unexpected(reply.error());
      for (FoundRecords& some : reply->found) {
        found.append(some.records);
        if (some.unanswered.rows > 0) wanted.push_back(std::move(some.unanswered));
      }
      co_return std::move(reply->redirected);
    };
    const auto ids = std::views::keys(by_partition);
    const std::vector<PartitionId> missing =
        co_await scatter(router, table->id, {ids.begin(), ids.end()}, patience, std::cref(attempt));
    if (!missing.empty()) {
      throw Error(sqlstate::kUnavailable, "partition {} of \"{}\" has no majority", missing.front(),
                  table->name);
    }
  }
  co_return found.view();
}

Task<std::optional<FoundRecords>> find_in_tree(Runtime& runtime, lsm::Tree& tree, Batch keys,
                                               std::function<bool()> leads) {
  const lsm::Probe probe{
      .rows = with_types(keys, tree.shape().types), .wants_stored = true, .compares = false};
  std::vector<lsm::Finding> findings(keys.rows);
  const auto unknown = [&] {
    return rows_where(keys.rows, [&](size_t row) { return findings[row].verdict == lsm::Verdict::kUnknown; });
  };
  tree.look_up(probe, findings);
  if (const Rows on_disk = unknown(); !on_disk.empty()) {
    lsm::Probe part = probe;
    part.rows = probe.rows.take(on_disk);
    std::vector<lsm::Finding> searched = co_await offload(
        runtime, Priority::kScan, [snapshot = tree.disk_snapshot(), part] { return snapshot.find(part); });
    if (!leads()) co_return std::nullopt;
    findings.assign(keys.rows, {});
    for (size_t i = 0; i < on_disk.size(); ++i) findings[on_disk[i]] = std::move(searched[i]);
    tree.look_up(probe, findings);
  }

  BatchBuilder stored(tree.shape().types);
  const auto times = keys.columns[tree.shape().time].as<int64_t>();
  for (size_t row = 0; row < keys.rows; ++row) {
    const lsm::Finding& finding = findings[row];
    if (finding.verdict == lsm::Verdict::kDifferent && timestamp(times[row]) >= tree.cutoff())
      stored.append(*finding.stored, finding.stored_row, finding.stored_row + 1);
  }
  co_return FoundRecords{with_types(stored.view(), types_of(keys)), keys.take(unknown())};
}

}  // namespace millrace::partition
