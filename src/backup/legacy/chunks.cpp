#include "backup/legacy/chunks.h"

#include "column/builder.h"
#include "lsm/rows/keys.h"

namespace millrace::backup::legacy {
namespace {

using partition::PartitionId;
using partition::TableDef;
using Chunk = std::vector<Batch>;

Chunk read_chunk(Disk& disk, const std::string& path, std::optional<uint32_t> expected) {
  const std::optional<Bytes> document = read_document(disk, path, kFormatVersion);
  if (!document) throw Error(sqlstate::kDamaged, "the backup lacks its file {}", path);
  if (expected && checksum(document->view()) != *expected)
    throw Error(sqlstate::kDamaged, "the backup's file {} is not the one that its manifest names", path);
  Chunk batches;
  for (Reader in(*document); in.remaining() > 0;) batches.push_back(Batch::decode(in));
  return batches;
}

Task<> each_chunk(Runtime& runtime, const TableDef& table, PartitionId partition, bool aside,
                  const SavedRows& saved, std::function<Task<>(const Chunk&)> visit) {
  uint64_t rows = 0;
  for (uint64_t number = 0; number < saved.chunks; ++number) {
    const auto expected = saved.checksums.empty() ? std::nullopt : std::optional(saved.checksums.at(number));
    const Chunk chunk = co_await offload(runtime, Priority::kIntake,
                                         std::bind(read_chunk, std::ref(runtime.disk()),
                                                   chunk_path(table.id, partition, aside, number), expected));
    for (const Batch& batch : chunk) rows += batch.rows;
    co_await visit(chunk);
  }
  if (rows == saved.rows) co_return;
  throw Error(sqlstate::kDamaged, "the backup's files in {} have {} rows where its manifest counts {}",
              partition_path(table.id, partition), rows, saved.rows);
}

}  // namespace

Task<> read_records(Runtime& runtime, const TableDef& table, PartitionId partition, const SavedRows& saved,
                    Visit visit) {
  co_await each_chunk(runtime, table, partition, false, saved, [&](const Chunk& chunk) -> Task<> {
    co_await for_each_index(runtime, chunk.size(), chunk.size(), [&](size_t i) { return visit(chunk[i]); });
  });
}

// The files are only roughly in that order, so a row is held until no later file has an earlier one.
Task<> read_aside(Runtime& runtime, const TableDef& table, PartitionId partition, const SavedRows& saved,
                  Visit visit) {
  constexpr size_t kRowsPerVisit = 4096;
  Schema schema = partition::aside_schema(table);
  schema.pop_back();  // These files have no aside_cause.
  // A table of 0.1.0 may have a column of that name too.
  const auto added =
      std::ranges::find(schema.begin() + table.schema.size(), schema.end(), "aside_at", &Field::name);
  const std::array aside_at = {static_cast<uint32_t>(added - schema.begin())};
  const auto times = [&](const Batch& batch) { return batch.columns[aside_at[0]].as<int64_t>(); };

  std::vector<int64_t> earliest;  // By file.
  co_await each_chunk(runtime, table, partition, true, saved, [&](const Chunk& chunk) -> Task<> {
    int64_t& least = earliest.emplace_back(micros(kEndOfTime));
    for (const Batch& batch : chunk) least = std::min(least, std::ranges::min(times(batch)));
    co_return;
  });
  earliest.push_back(micros(kEndOfTime));

  const std::vector<Type> types = types_of(schema);
  BatchBuilder held(types);
  size_t files_read = 0;
  co_await each_chunk(runtime, table, partition, true, saved, [&](const Chunk& chunk) -> Task<> {
    for (const Batch& batch : chunk) held.append(batch);
    const int64_t until = std::ranges::min(std::span(earliest).subspan(++files_read));
    const Batch all = std::exchange(held, BatchBuilder(types)).view();
    const Rows order = lsm::sorted_by(all, aside_at);
    const size_t due = std::ranges::count_if(times(all), [&](int64_t at) { return at < until; });
    held.append(all, RowSpan(order).subspan(due));
    for (size_t first = 0; first < due; first += kRowsPerVisit)
      co_await visit(all.take(RowSpan(order).subspan(first, std::min(kRowsPerVisit, due - first))));
  });
}

}  // namespace millrace::backup::legacy
