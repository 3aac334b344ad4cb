#include <filesystem>
#include <numeric>

#include "backup/node/copy.h"
#include "backup/node/later_erasures.h"
#include "lsm/erasure.h"
#include "partition/replica/aside.h"
#include "partition/replica/colocated_store.h"

namespace millrace::backup {
namespace {

using partition::Entry;
using partition::LogEntries;

constexpr size_t kFilesAtOnce = 8;
constexpr uint64_t kFreeBytesMin = 256 << 20;
constexpr Duration kPollInterval = 10ms;

// Opens the image as a replica would after a restart, in a store of its own, and flushes all of it.
class Download {
 public:
  Download(const CopyContext& context, partition::TablePtr table, std::string directory)
      : context_(context),
        runtime_(context.archive.runtime),
        table_(std::move(table)),
        directory_(std::move(directory)) {}

  Task<consensus::ReceivedSnapshot> run(const RestorePartition& request) {
    require_room(runtime_.disk(), request.saved.bytes, kFreeBytesMin);
    co_await on_disk([directory = directory_](Disk& disk) { disk.make_directory(directory); });
    const std::unique_ptr<partition::Store> whole = make_store("whole");
    // A backup of 0.4.0 has no image. Its rows follow the receipts, as a feed's.
    if (!request.saved.image.name.empty()) co_await fill(*whole, request.saved);
    const Batch receipts = co_await read_receipts(context_.archive, request.erasures);
    if (!request.only) {
      co_await erase(*whole, receipts, request.erasures);
      co_return co_await finish(*whole);
    }

    const std::unique_ptr<partition::Store> part = make_store("part");
    co_await copy_records(whole->records().snapshot(), request, receipts, *part);
    co_return co_await finish(*part);
  }

 private:
  template <class Work>
  Task<std::invoke_result_t<Work&, Disk&>> on_disk(Work work) {
    return offload(runtime_, Priority::kScan, [&disk = runtime_.disk(), work] { return work(disk); });
  }

  std::string path_of(const StoredFile& file) const {
    return fmt::format("{}/{}", directory_, std::filesystem::path(file.name).filename().native());
  }

  Task<> fill(partition::Store& store, const SavedPartition& saved) {
    const SavedImage image = co_await context_.archive.read<SavedImage>(saved.image);
    const std::vector<StoredFile> files = image.files();
    co_await for_each_index(runtime_, files.size(), kFilesAtOnce, [&](size_t i) { return fetch(files[i]); });

    consensus::ReceivedSnapshot stored{.meta = image.meta};
    for (const StoredFile& file : image.components) stored.paths.push_back(path_of(file));
    co_await store.install(std::move(stored));
    store.widen(*table_);
    co_await replay(store, image, saved.header);
  }

  Task<> fetch(StoredFile stored) {
    const std::shared_ptr<File> file =
        co_await on_disk([path = path_of(stored)](Disk& disk) { return disk.open(path, OpenMode::kWrite); });
    for (size_t piece = 0; piece < stored.pieces(); ++piece) {
      const Semaphore::Permit permit = co_await context_.throttle.acquire(stored.bytes_of(piece));
      const Bytes contents = co_await read_piece(runtime_, context_.archive.store, stored, piece);
      co_await on_disk([file, piece, contents](Disk& disk) {
        require_room(disk, contents.size(), kFreeBytesMin);
        file->write(piece * StoredFile::kPieceBytes, contents.view());
        file->sync();
      });
      runtime_.metrics()["backup_restored_bytes_total"] += std::ssize(contents);
    }
  }

  std::unique_ptr<partition::Store> make_store(std::string_view name) const {
    std::vector<std::string> trees = partition::paths_of(table_->id, 0);
    for (size_t i = 0; i < trees.size(); ++i) trees[i] = fmt::format("{}/{}-{}", directory_, name, i);
    return std::make_unique<partition::Store>(context_.scheduler, trees, *table_,
                                              std::make_shared<partition::ChangeLogPools>(runtime_.memory()),
                                              nullptr);
  }

  Task<LogEntries> read_log(const StoredFile& file) {
    return on_disk([path = path_of(file), bytes = file.bytes](Disk& disk) {
      return from_stored<LogEntries>(disk.open(path, OpenMode::kRead)->read(0, bytes));
    });
  }

  Task<LogEntries> reread_records(lsm::Position first, lsm::Position /*last*/) {
    LogEntries entries = co_await read_log(log_.lower_bound(first)->second);
    std::erase_if(entries, [&](const auto& entry) { return entry.first < first; });
    for (auto& [position, bytes] : entries) bytes = from_bytes<Entry>(std::move(bytes)).records;
    co_return entries;
  }

  // The rows are left in the files until they are decoded, since this node may have less memory than theirs
  // had.
  Task<> replay(partition::Store& store, const SavedImage& image, const partition::PartitionState& header) {
    store.records().set_log(std::bind_front(&Download::reread_records, this));
    store.records().expect_to_lead(false);
    for (const StoredFile& file : image.log) {
      const LogEntries entries = co_await read_log(file);
      for (const auto& [position, entry] : entries)
        store.follow(position, from_bytes<Entry>(entry), runtime_.now());
      if (!entries.empty()) log_[entries.back().first] = file;
      store.clear_change_logs();
    }
    // The log lacks the entries that only attached or dropped a dimension.
    store.follow(image.position + 1, {.header = to_stored(header)}, runtime_.now());
    co_await store.catch_up();
    store.records().set_log(nullptr);
  }

  Task<> erase(partition::Store& whole, Batch receipts, const LaterErasures& erasures) {
    co_await erase_in(whole, table_, receipts, erasures);
    co_await drop_invalid_texts(whole, table_, erasures);
    for (const partition::AttachedDimension& attached : std::vector(whole.header().colocated)) {
      const auto dimension = std::make_shared<partition::TableDef>(partition::table_of(attached));
      dimension->colocate_with = table_->id;
      dimension->erasure_secret = table_->erasure_secret;
      if (const auto version = erasures.version_columns.find(attached.id);
          version != erasures.version_columns.end())
        dimension->options.version_column = version->second;
      // It may have gained columns since it was attached.
      for (const Type type :
           whole.of(*dimension)->records().shape().types | std::views::drop(attached.types.size()))
        dimension->schema.push_back({.type = type});
      const Batch lacking = co_await offload(
          runtime_, Priority::kScan,
          std::bind_front(receipts_for_dimension, receipts, whole.records().disk_snapshot(),
                          whole.of(*dimension)->records().disk_snapshot(), attached.attached_at));
      co_await erase_in(whole, dimension, lacking, erasures);
      co_await drop_invalid_texts(whole, dimension, erasures);
    }
  }

  // It also sweeps the image's own rules, so no erased byte reaches the table.
  Task<> erase_in(partition::Store& whole, partition::TablePtr table, Batch receipts,
                  const LaterErasures& erasures) {
    partition::Store& store = *whole.of(*table);
    if (receipts.rows == 0 && lsm::rules_of(store.records().disk_snapshot()).empty() &&
        lsm::rules_of(store.aside().disk_snapshot()).empty())
      co_return;
    ErasingEntries all;
    while (!all.unmatched) {
      all = co_await offload(runtime_, Priority::kScan,
                             [receipts, table, began_at = erasures.began_at, image = store.view(0)] {
                               return entries_for(receipts, *table, image, began_at);
                             });
      for (const Entry& entry : all.entries) co_await apply(whole, *table, entry);
    }
    while (!store.finish_sweep(whole.records().position())) co_await await_flushes(store);
    co_await store.records().add_receipts(*all.unmatched);
  }

  // The tree can only be appended to. So it is emptied, and then filled again from a snapshot.
  Task<> drop_invalid_texts(partition::Store& whole, partition::TablePtr table,
                            const LaterErasures& erasures) {
    if (!erasures.drops_invalid_texts && !erasures.all_keys) co_return;
    partition::Store& store = *whole.of(*table);
    const lsm::Snapshot before = store.aside().snapshot();
    const partition::JudgeKey is_erased =
        std::bind_front(&ErasedInvalidRows::covers, ErasedInvalidRows(erasures));
    const auto has_any = [before, table, is_erased] {
      bool is_found = false;
      partition::for_each_invalid(*table, before,
                                  [&](const partition::InvalidRow& row) { is_found |= is_erased(row.key); });
      return is_found;
    };
    if (!co_await offload(runtime_, Priority::kScan, has_any)) co_return;
    co_await apply(whole, *table, entry_to_clear_aside(*table));
    while (!store.finish_sweep(whole.records().position())) co_await await_flushes(store);
    for (std::unique_ptr<lsm::Cursor>& owned :
         before.scan({.columns = lsm::consecutive(store.aside().shape().types.size())})) {
      const auto next = [cursor = std::shared_ptr<lsm::Cursor>(std::move(owned)), table, is_erased] {
        return cursor->next().transform([&](const Batch& rows) {
          return rows.rows > 0 ? to_bytes(partition::without_invalid_texts(*table, rows, is_erased))
                               : Bytes();
        });
      };
      while (const std::optional<Bytes> rows = co_await offload(runtime_, Priority::kScan, next)) {
        co_await apply(whole, *table, {.aside = *rows});
        while (!context_.scheduler.has_room()) co_await await_flushes(store);
      }
    }
  }

  // As the next entry of the log. `table` is the partition's own, or one of its dimensions.
  Task<> apply(partition::Store& whole, const partition::TableDef& table, const Entry& entry) {
    whole.follow(whole.records().position() + 1,
                 table.colocate_with == 0 ? entry : Entry{.dimension = table.id, .nested = to_bytes(entry)},
                 runtime_.now());
    return whole.catch_up();
  }

  Task<> copy_records(lsm::Snapshot from, const RestorePartition& request, Batch receipts,
                      partition::Store& to) {
    const auto erased = std::make_shared<ErasedWindows>(request.erasures);
    co_await offload(runtime_, Priority::kScan, [erased, receipts] { erased->add(receipts); });
    lsm::ScanSpec spec{.time = request.only.value(), .columns = std::vector<uint32_t>(table_->schema.size())};
    std::iota(spec.columns.begin(), spec.columns.end(), 0);
    for (std::unique_ptr<lsm::Cursor>& owned : from.scan(spec)) {
      const std::shared_ptr<lsm::Cursor> cursor = std::move(owned);
      const auto next = [cursor, erased, erasures = request.erasures] {
        return cursor->next().transform(
            [&](const Batch& records) { return blanked(records, *erased, erasures); });
      };
      while (const auto batch = co_await offload(runtime_, Priority::kScan, next)) {
        if (batch->rows == 0) continue;
        to.follow(to.records().position() + 1, {.records = to_bytes(*batch)}, runtime_.now());
        co_await to.catch_up();
        while (!context_.scheduler.has_room()) co_await await_flushes(to);
      }
    }
  }

  Task<consensus::ReceivedSnapshot> finish(partition::Store& store) {
    for (const lsm::Position end = store.records().position(); store.durable_position() < end;) {
      store.persist_through(end);
      co_await await_flushes(store);
    }
    co_return store.hand_over();
  }

  Task<> await_flushes(const partition::Store& store) {
    if (store.damaged()) throw Error(sqlstate::kIo, "the disk has damaged a file that was being restored");
    if (!context_.scheduler.has_disk_room() || context_.scheduler.is_stuck())
      throw Error(sqlstate::kIo, "the disk is full, or takes no writes");
    return sleep(runtime_, kPollInterval);
  }

  const CopyContext& context_;
  Runtime& runtime_;
  partition::TablePtr table_;
  std::string directory_;
  std::map<lsm::Position, StoredFile> log_;  // By the position of its last entry.
};

}  // namespace

Task<consensus::ReceivedSnapshot> download(const CopyContext& context, partition::TablePtr table,
                                           const RestorePartition& request, std::string directory) {
  Download download(context, std::move(table), std::move(directory));
  co_return co_await download.run(request);
}

}  // namespace millrace::backup
