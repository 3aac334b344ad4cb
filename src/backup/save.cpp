#include "backup/archive.h"
#include "backup/backup.h"
#include "backup/source.h"
#include "catalog/replication/client.h"
#include "partition/clock/client.h"
#include "partition/routing/protocol.h"
#include "window/definition/context.h"

namespace millrace::backup {
namespace {

using partition::PartitionId;
using partition::Redirects;

constexpr size_t kPartitionsAtOnce = 8;
constexpr Duration kLeaderPatience = 10s;
constexpr Duration kSealPatience = 2s;
constexpr int kTriesMax = 3;
constexpr int kStartsMax = 3;
constexpr Duration kChunkTimeout = 60s;

class TableSaver {
 public:
  // `placed` is the same table, by a catalog that may be newer.
  TableSaver(Rpc& rpc, partition::TablePtr table, const partition::TablePtr& placed)
      : runtime_(rpc.runtime()), table_(std::move(table)), router_(rpc, [placed](auto) { return placed; }) {}

  Task<SavedTable> run(Manifest& manifest) {
    const partition::ClockReading clock = co_await partition::read_clock(router_, table_->id);
    if (clock.kept_for_dropped_view > 0s)
      manifest.dropped_views.window_sizes[table_->id] = clock.kept_for_dropped_view;
    marks_ = clock.marks;
    for (const auto& view : std::views::values(manifest.catalog.views)) {
      if (const partition::RollupMark* rollup = marks_.rollups.of_view(view->plan_id()))
        manifest.saved_from[rollup->saved_in] = rollup->from;
    }
    saved_ = {.watermark = marks_.watermark, .sealing = marks_.sealing, .absences = marks_.absences};
    for (const partition::FeedStatus& feed : co_await partition::list_feeds(router_, table_->id)) {
      if (feed.state == "open") saved_.open_feeds.push_back(feed.feed);
    }
    // A partition on full disks logs no seal, and the backup then takes the last that it did.
    co_await partition::await_level(router_, table_->id, {.sealed_through = marks_.seal()}, kSealPatience);
    saved_.partitions.resize(table_->partitions.size());
    co_await for_each_index(runtime_, saved_.partitions.size(), kPartitionsAtOnce,
                            [this](PartitionId partition) { return save_partition(partition); });
    co_return saved_;
  }

 private:
  // A failure far into a large partition comes after scatter() has run out of patience, hence the tries.
  Task<> save_partition(PartitionId partition) {
    std::string damage;
    const auto attempt = [&](Address node, auto) -> Task<Result<Redirects>> {
      Result<Redirects> left = co_await copy_from(std::move(node), partition);
      if (left || left.error().is(sqlstate::kUnavailable)) co_return left;
      damage = fmt::format(" ({})", left.error().message());
      co_return std::unexpected(window::for_caller(left.error()));
    };
    for (int tries = 0; tries < kTriesMax; ++tries) {
      if ((co_await scatter(router_, table_->id, {partition}, kLeaderPatience, attempt)).empty()) co_return;
    }
    throw Error(sqlstate::kUnavailable, "{}{}", unreachable(*table_, {&partition, 1}).message(), damage);
  }

  Task<Result<Redirects>> copy_from(Address node, PartitionId partition) {
    const std::string directory = partition_path(table_->id, partition);
    runtime_.disk().remove(directory);
    runtime_.disk().make_directory(directory);
    SavedPartition& saved = saved_.partitions[partition] = {};

    ReadChunk request{.table = table_->id,
                      .partition = partition,
                      .level = {.confirmed = true},
                      .columns = static_cast<uint32_t>(table_->schema.size()),
                      .reading = runtime_.random()};
    for (;; ++request.step) {
      const Result<ReadChunk::Reply> chunk = co_await router_.rpc().call(node, request, kChunkTimeout);
      if (!chunk) co_return std::unexpected(chunk.error());
      if (!chunk->redirected.empty()) co_return chunk->redirected;
      if (const Timestamp seal = chunk->header.seal; seal < marks_.seal())
        saved_.watermark = seal == kBeginningOfTime ? std::nullopt : std::min(saved_.watermark, {seal});
      saved_.cutoff = std::max(saved_.cutoff, chunk->header.cutoff);
      if (chunk->rows > 0) co_await write(partition, *chunk, chunk->aside ? saved.aside : saved.records);
      if (chunk->last) co_return Redirects();
    }
  }

  Task<> write(PartitionId partition, const ReadChunk::Reply& chunk, SavedRows& saved) {
    saved.rows += chunk.rows;
    saved.checksums.push_back(checksum(chunk.batches.view()));
    return offload(
        runtime_, Priority::kFlush,
        [&disk = runtime_.disk(), path = chunk_path(table_->id, partition, chunk.aside, saved.chunks++),
         batches = chunk.batches] { write_document(disk, path, kFormatVersion, batches.view()); });
  }

  Runtime& runtime_;
  partition::TablePtr table_;
  partition::Router router_;
  partition::ClockState marks_;
  SavedTable saved_;
};

// Nodes tell of a move, but not once all that held a partition are gone.
Task<SavedTable> save_table(Rpc& rpc, std::vector<Address> seeds, partition::TablePtr table,
                            Manifest& manifest) {
  for (partition::TablePtr placed = table;;) {
    std::optional<Error> failure;
    try {
      TableSaver saver(rpc, table, placed);
      co_return co_await saver.run(manifest);
    } catch (const Error& error) {
      if (!error.is(sqlstate::kUnavailable)) throw;
      failure = error;
    }
    const Result<catalog::State> present = co_await catalog::fetch_state(rpc, seeds);
    const partition::TablePtr moved = present ? catalog::find(present->tables, table->id) : nullptr;
    if (!moved || moved->version <= placed->version || moved->partitions == placed->partitions)
      throw Error(*failure);
    placed = moved;
  }
}

// Returns the table that failed, and why.
Task<std::optional<std::pair<partition::TablePtr, Error>>> save_tables(Rpc& rpc, std::vector<Address> seeds,
                                                                       Manifest& manifest,
                                                                       const Report& report) {
  // A window is saved before any of its records expires, so those that the records lack are there by then.
  const auto all = std::views::values(manifest.catalog.tables);
  std::vector<partition::TablePtr> tables(all.begin(), all.end());
  std::ranges::partition(tables, [](const auto& table) { return !table->rollup; });
  for (const partition::TablePtr& table : tables) {
    try {
      const SavedTable& saved = manifest.tables[table->id] = co_await save_table(rpc, seeds, table, manifest);
      report(fmt::format("Table {}: {} records, and {} set aside", table->name,
                         saved.rows(&SavedPartition::records), saved.rows(&SavedPartition::aside)));
    } catch (const Error& error) {
      co_return std::pair(table, error);
    }
  }
  co_return std::nullopt;
}

}  // namespace

Task<> save(Rpc& rpc, std::vector<Address> seeds, Report report) {
  Disk& disk = rpc.runtime().disk();
  // The root of a file system has this one from the start.
  const auto is_in_the_way = [](const std::string& name) { return name != "lost+found"; };
  if (std::ranges::any_of(disk.list(""), is_in_the_way))
    throw Error(sqlstate::kInvalidParameter, "the directory is not empty");

  const auto fetch_catalog = [&] { return catalog::fetch_state(rpc, seeds, 10s, {.whole = true}); };
  Manifest manifest{or_throw(co_await fetch_catalog())};
  std::set<partition::TableId> begun;
  // Leaving a dropped table out would give a catalog that never was, without what may have taken its place.
  for (int starts = 1;; ++starts) {
    const auto failure = co_await save_tables(rpc, seeds, manifest, report);
    if (!failure) break;
    const auto& [table, error] = *failure;
    Result<catalog::State> present = co_await fetch_catalog();
    if (!present || catalog::find(present->tables, table->id)) throw Error(error);
    if (starts == kStartsMax) {
      throw Error(sqlstate::kCancelled, "table {} was dropped during the backup, which has begun {} times",
                  table->name, starts);
    }
    report(fmt::format("Table {} has been dropped, so the backup starts over", table->name));
    for (const partition::TableId id : std::views::keys(manifest.tables)) begun.insert(id);
    begun.insert(table->id);
    manifest = {std::move(*present)};
  }
  for (const partition::TableId id : begun) {
    if (!manifest.tables.contains(id)) disk.remove(table_path(id));
  }

  write_document(disk, kManifestPath, kFormatVersion, to_stored(manifest).view());
  const catalog::State& state = manifest.catalog;
  const size_t streams =
      std::ranges::count_if(state.tables, [](const auto& named) { return !named.second->rollup; });
  report(fmt::format("Saved {} tables, {} views and {} users", streams + state.reference_tables.size(),
                     state.views.size() + state.plain_views.size(), state.users.size()));
}

}  // namespace millrace::backup
