#include "partition/routing/protocol.h"

#include <algorithm>
#include <array>

#include "base/simd.h"
#include "column/dropped.h"
#include "column/kernels.h"
#include "expr/new_types.h"

namespace millrace::partition {

void check_records(const TableDef& table, const Batch& rows) {
  std::vector<uint8_t> nulls;
  nulls.reserve(rows.columns.size());
  for (const Column& column : rows.columns) {
    invariant(column.size() == rows.rows, "a batch's columns are equally long");
    nulls.push_back(column.nulls.view().contains('\1') ? 1 : 0);
  }
  check_columns(table, types_of(rows), nulls);
}

void check_columns(const TableDef& table, std::span<const Type> types, std::span<const uint8_t> nulls) {
  if (types.size() > table.schema.size()) {
    throw Error(sqlstate::kUnavailable, "this node has not yet seen the newest columns of \"{}\"",
                table.name);
  }
  for (uint32_t i = 0; i < table.schema.size(); ++i) {
    const Field& field = table.schema[i];
    if (i < types.size() && types[i] != field.type) {
      const bool is_of_old_program = expr::is_new_type(field.type) && types[i].id == TypeId::kText;
      throw Error("42804", "column \"{}\" of \"{}\" needs one {} for each row{}", field.name, table.name,
                  field.type.name(),
                  is_of_old_program ? ", which a program of release 0.5.1 cannot send" : "");
    }
    if ((i >= types.size() || nulls[i] != 0) && (field.not_null || std::ranges::count(table.key, i) > 0)) {
      throw Error("23502", "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
                  field.name, table.name);
    }
  }
}

void check_dropped_columns(const TableDef& table, std::optional<Epoch> epoch, uint32_t known) {
  const uint32_t dropped = count_dropped(table.schema);
  // It would miss a NOT NULL value, or take a resend without one for a conflict.
  if (known > dropped) {
    throw Error(sqlstate::kUnavailable, "this node has not yet seen the newest columns of \"{}\"",
                table.name);
  }
  // Such a sender takes a dropped column for a live one, and would put the next column's values there.
  if (known < dropped && epoch == table.epoch) {
    throw Error(sqlstate::kUnsupported,
                "a column of \"{}\" has been dropped, so its senders need release 0.6.0 or later",
                table.name);
  }
}

size_t aside_bytes_per_row(const TableDef& table) {
  size_t bytes = 40;  // Its digest, time, reason, feed and raw text.
  for (const Field& field : table.schema)
    bytes += field.type.width() + sizeof(uint32_t);  // Or a NULL's number.
  return bytes;
}

// Each has its own copy of the reading, in Base64.
size_t aside_bytes_of(const format::Spellings& spellings, const Bytes& reading) {
  size_t bytes = 0;
  for (const auto& [row, text] : spellings.of_row) bytes += text.size() + 2 * reading.size() + 64;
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
