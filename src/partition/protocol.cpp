#include "partition/protocol.h"

#include <algorithm>
#include <array>

#include "base/simd.h"
#include "column/kernels.h"

namespace millrace::partition {

void check_records(const TableDef& table, const Batch& rows) {
  if (rows.columns.size() > table.schema.size()) {
    throw Error(sqlstate::kUnavailable, "this node has not yet seen the newest columns of \"{}\"",
                table.name);
  }
  for (uint32_t i = 0; i < table.schema.size(); ++i) {
    const Field& field = table.schema[i];
    const Column* column = i < rows.columns.size() ? &rows.columns[i] : nullptr;
    if (column != nullptr && (column->type != field.type || column->size() != rows.rows)) {
      throw Error("42804", "column \"{}\" of \"{}\" needs one {} for each row", field.name, table.name,
                  field.type.name());
    }
    if (!field.not_null && std::ranges::count(table.key, i) == 0) continue;
    if (column == nullptr || column->nulls.view().contains('\1')) {
      throw Error("23502", "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
                  field.name, table.name);
    }
  }
}

size_t entry_bytes_max(const TableDef& table, const WriteRows& write) {
  size_t added_bytes = 32;  // To each row: its digest, time, reason and feed.
  // The columns that it lacks get a slot, and the number of a NULL row.
  for (size_t i = write.unparsed() ? 0 : write.rows.columns.size(); i < table.schema.size(); ++i)
    added_bytes += table.schema[i].type.width() + sizeof(uint32_t);
  size_t bytes = write.rows.memory_bytes() + write.rows.rows * added_bytes;
  for (const std::string& name : write.feeds.names) bytes += name.size();
  return bytes;
}

std::vector<PartitionId> partitions_of(const TableDef& table, const Batch& rows, bool unparsed) {
  constexpr std::array<uint32_t, 1> kRawText = {0};
  const std::vector<uint64_t> hashes = unparsed ? hash_rows(rows, kRawText) : hash_rows(rows, table.hash_key);
  std::vector<PartitionId> partitions(rows.rows);
  vectorized(
      [from = hashes.data(), to = partitions.data(), size = rows.rows, count = table.partitions.size()] {
        for (size_t row = 0; row < size; ++row) to[row] = partition_of(from[row], count);
      });
  return partitions;
}

Task<std::vector<PartitionId>> await_level(Router& router, TableId table, ReadLevel level,
                                           Duration patience) {
  const auto attempt = [&](Address node, std::vector<PartitionId> partitions) {
    return router.rpc().call(std::move(node), AwaitLevel{table, std::move(partitions), level}, 3s);
  };
  co_return co_await scatter(router, table, router.table(table)->partition_ids(), patience, attempt);
}

}  // namespace millrace::partition
