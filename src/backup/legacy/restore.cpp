#include "backup/legacy/restore.h"

#include "backup/command/install.h"
#include "backup/command/later_backups.h"
#include "backup/command/loader.h"
#include "backup/legacy/chunks.h"
#include "backup/node/later_erasures.h"
#include "column/flags.h"
#include "lsm/rows/keys.h"
#include "partition/replica/aside.h"
#include "upgrade/catalog.h"
#include "window/read/old_pages.h"

namespace millrace::backup::legacy {
namespace {

using partition::Outcome;
using partition::TableDef;

constexpr const char* kUnknownFeeds = "before-the-backup";
constexpr size_t kPartitionsAtOnce = 8;

Rows rows_within(const TableDef& table, const Batch& batch, TimeRange kept) {
  const auto times = batch.columns[table.event_time].as<int64_t>();
  return rows_where(batch.rows, [&](size_t row) { return kept.contains(timestamp(times[row])); });
}

Task<> send_records(const TableDef& table, feed::Request& request, const Batch& batch, TimeRange kept) {
  const Rows rows = rows_within(table, batch, kept);
  if (rows.empty()) co_return;
  for (const Outcome outcome : co_await request.write(batch.take(rows), kWritePatience)) {
    if (outcome == Outcome::kSaved || outcome == Outcome::kDuplicate) continue;
    throw Error(sqlstate::kCancelled, "a record of table {} came back {}", table.name, name_of(outcome));
  }
}

// Each keeps its reason. Judged again, it might enter the table.
Task<> send_aside(const TableDef& table, feed::Request& request, const Batch& batch,
                  const LaterErasures& erasures) {
  const size_t columns = table.schema.size();
  for (const Outcome reason : feed::kAsideReasons) {
    Batch rows = batch.take(rows_where(
        batch.rows, [&](size_t row) { return batch.columns[columns].string(row) == name_of(reason); }));
    if (rows.rows == 0) continue;
    if (reason == Outcome::kInvalid) {
      const bool drops_invalid_texts =
          erasures.drops_invalid_texts && ErasedInvalidRows(erasures).covers(std::nullopt);
      std::vector<std::string> raw(rows.rows);
      for (size_t row = 0; row < rows.rows && !drops_invalid_texts; ++row)
        raw[row] = rows.columns.back().string(row);
      std::vector causes(drops_invalid_texts ? rows.rows : 0, std::string(partition::kTextLeftOut));
      co_await request.write_invalid(std::move(raw), kWritePatience, false, std::move(causes));
    } else {
      Column matchings = rows.columns.back();
      rows.columns.resize(columns);
      co_await request.write_aside(std::move(rows), reason, kWritePatience, std::move(matchings));
    }
  }
  if (request.tally()[Outcome::kUnacknowledged] > 0)
    throw Error(sqlstate::kUnavailable, "records set aside in table {} are unacknowledged", table.name);
}

Batch without_erased_windows(Batch rows, const ErasedWindows& erased, const LaterErasures& erasures) {
  rows.columns[window::SavedColumn::kHead] = window::heads_without_old_rows(
      rows, erasures.old_columns, std::bind_front(&ErasedWindows::among, &erased));
  return rows;
}

Batch without_erased(Batch rows, const TableDef& table, const lsm::ErasedKeys& erased) {
  const Rows gone = erased.among(lsm::project(rows, table.hash_key), rows.columns[table.event_time]);
  if (gone.empty()) return rows;
  return rows.take(rows_where(rows.rows, [&](size_t row) { return !std::ranges::binary_search(gone, row); }));
}

// Sends the rows as any feed would.
class RowLoader final : public Loader {
 public:
  RowLoader(const Session& session, const Manifest& manifest, const LaterBackups& later)
      : session_(session), runtime_(session.runtime()), manifest_(manifest), later_(later) {}

  Task<uint64_t> load_records(const TableDef& original, NewTable& table, TimeRange kept) override {
    if (later_.erase_from(original.id)) co_await give_receipts(original, table);
    feed::Request request = table.feeds.begin(table.def, original.rollup ? "" : kFeed, {.is_restored = true});
    co_await each_batch(original, false,
                        [&](const Batch& batch) { return send_records(original, request, batch, kept); });
    co_await request.finish({feed::Progress::Kind::kUnchanged});
    co_return request.tally()[Outcome::kSaved] + request.tally()[Outcome::kDuplicate];
  }

  Task<uint64_t> load_aside(const TableDef& original, NewTable& table) override {
    feed::Request request = table.feeds.begin(table.def, kFeed, {.is_restored = true});
    const LaterErasures erasures = later_.erasures_in(original, 0);
    co_await each_batch(original, true,
                        [&](const Batch& batch) { return send_aside(original, request, batch, erasures); });
    co_await request.finish({feed::Progress::Kind::kUnchanged});
    co_return request.tally().set_aside();
  }

  // Before 0.4.0 only its rows tell, which an empty window does not leave.
  Task<bool> has_saved_windows(const TableDef& original, TimeRange ends) override {
    bool has_any = false;
    co_await each_batch(original, false, [&](const Batch& batch) -> Task<> {
      has_any |= !rows_within(original, batch, ends).empty();
      co_return;
    });
    co_return has_any;
  }

 private:
  // Or erased records would be saved when they are sent again. The receipts go in an image without rows.
  Task<> give_receipts(const TableDef& original, NewTable& table) {
    const AskToRestore ask = [this](Address node,
                                    RestorePartition request) -> Task<Result<RestorePartition::Reply>> {
      co_return co_await session_.rpc.call(node, request, kWritePatience);
    };
    co_await for_each_index(runtime_, original.partitions.size(), kPartitionsAtOnce,
                            [&](partition::PartitionId partition) -> Task<> {
                              const RestorePartition request{
                                  .table = table.def->id,
                                  .partition = partition,
                                  .erasures = later_.erasures_in(original, partition),
                                  .access = Relayed{runtime_.random()}};
                              if (!request.erasures.given.empty())
                                co_await install_image(session_, table, request, ask);
                            });
  }

  Task<> each_batch(const TableDef& table, bool aside, const Visit& send) {
    const std::vector<SavedPartition>& saved = manifest_.tables.at(table.id).partitions;
    co_await for_each_index(runtime_, saved.size(), kPartitionsAtOnce, [&](size_t partition) -> Task<> {
      const LaterErasures erasures = later_.erasures_in(table, partition);
      lsm::ErasedKeys erased(erasures.secret);
      ErasedWindows windows(erasures);
      for (const Batch& given : erasures.given) {
        const Batch receipts = receipts_to_apply({}, std::array{to_archived(given)}, erasures);
        table.rollup ? windows.add(receipts) : erased.add(receipts);
      }
      const Visit send_rest = [&](const Batch& rows) -> Task<> {
        if (erasures.given.empty()) co_return co_await send(rows);
        const Batch rest = table.rollup ? without_erased_windows(rows, windows, erasures)
                                        : without_erased(rows, table, erased);
        co_await send(rest);
      };
      co_await (aside ? read_aside(runtime_, table, partition, saved[partition].aside, send_rest)
                      : read_records(runtime_, table, partition, saved[partition].records, send_rest));
    });
  }

  const Session& session_;
  Runtime& runtime_;
  const Manifest& manifest_;
  const LaterBackups& later_;
};

Contents contents_of(const Manifest& manifest) {
  Contents contents{upgrade::converted(manifest.catalog)};
  for (const auto& [id, table] : manifest.tables) {
    contents.tables[id] = {.watermark = table.watermark,
                           .sealing = table.sealing,
                           .cutoff = table.cutoff,
                           .open_feeds = table.open_feeds,
                           .saved_from = manifest.saved_from};
  }
  for (const auto& [id, size] : manifest.dropped_views.window_sizes)
    contents.tables[id].kept_for_dropped_view = size;
  return contents;
}

// The conversion draws them from the nodes' lineages, which may have changed before the cluster's own.
void take_erasure_secrets(catalog::State& original, const catalog::State& present) {
  if (original.cluster != present.cluster) return;
  for (const auto& [name, old] : auto(original.tables)) {
    TableDef table = *old;
    if (const auto same = catalog::find(present.tables, table.id))
      table.erasure_secret = same->erasure_secret;
    for (const auto& dropped : present.dropped_receipts) {
      if (dropped->table == table.id) table.erasure_secret = dropped->erasure_secret;
    }
    catalog::put(original.tables, std::move(table));
  }
}

// A backup from before 0.4.0 does not name its open feeds. So one stands in for them, or the first sender to
// come back would make the others' backlogs late.
void add_unknown_feeds(Contents& contents, const Report& report) {
  for (const auto& [name, table] : contents.catalog.tables) {
    backup::SavedTable& saved = contents.tables.at(table->id);
    if (table->rollup || !saved.sealing) continue;
    saved.open_feeds = {kUnknownFeeds};
    report(fmt::format(
        "The backup does not name the feeds of {0}, so its finals wait as for one that is silent. "
        "Once each is back, run: CALL close_feed('{0}', '{1}')",
        name, kUnknownFeeds));
  }
}

}  // namespace

Task<> restore(Session session, RestoreOptions options) {
  if (!options.backup.empty())
    throw Error(sqlstate::kInvalidParameter,
                "the directory is one backup of an earlier release, so leave out --backup");
  const std::optional<Bytes> document =
      read_document(session.runtime().disk(), kManifestPath, kFormatVersion);
  if (!document) throw Error(sqlstate::kInvalidParameter, "the directory holds no finished backup");
  const auto manifest = from_stored<Manifest>(*document);
  Contents all = contents_of(manifest);
  const catalog::State present = co_await session.state();
  take_erasure_secrets(all.catalog, present);
  Contents contents = narrowed(all, options, session, present.layout);
  if (stored_reader(*document).layout() < 3) add_unknown_feeds(contents, session.report);
  LaterBackups later(all);
  co_await later.read(session, nullptr, options, contents.catalog);
  RowLoader loader(session, manifest, later);
  co_await restore_contents(session, std::move(contents), loader);
}

}  // namespace millrace::backup::legacy
