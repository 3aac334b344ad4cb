#include "backup/node/copy.h"
#include "lsm/erasure.h"

namespace millrace::backup {
namespace {

constexpr size_t kFilesAtOnce = 8;
constexpr size_t kLogFileBytesMax = 4 << 20;
constexpr size_t kReadBytes = 1 << 20;

// Merges may have replaced every file since, but the rows are the same.
Task<bool> can_reuse(const Archive& archive, const Folder& folder, const SavedPartition& previous,
                     const partition::Image& image) {
  if (!image.last_change || image.last_change != previous.last_change) co_return false;
  constexpr auto kId = &partition::AttachedDimension::id;
  if (!std::ranges::equal(image.header.colocated, previous.header.colocated, {}, kId, kId)) co_return false;
  if (image.header.erasures != previous.header.erasures) co_return false;  // It may have erased bytes.
  try {
    const SavedImage saved = co_await archive.read<SavedImage>(previous.image);
    co_return std::ranges::all_of(saved.files(), [&](const StoredFile& file) { return folder.has(file); });
  } catch (const Error& error) {
    if (!error.is(sqlstate::kBadObject)) throw;
    co_return false;
  }
}

Task<std::vector<StoredFile>> upload_log(const CopyContext& context, Folder& folder,
                                         partition::Replica& replica, lsm::Position after,
                                         lsm::Position through) {
  // Making a file takes four times its size.
  const size_t bytes_max =
      std::clamp<size_t>(context.archive.runtime.memory().limit_bytes() / 256, 1 << 20, kLogFileBytesMax);
  std::vector<StoredFile> files;
  while (after < through) {
    const Semaphore::Permit permit =
        co_await context.throttle.acquire(files.empty() ? 0 : files.back().bytes);
    partition::LogEntries kept;
    for (size_t bytes = 0; after < through && bytes < bytes_max;) {
      for (auto& [position, entry] : co_await replica.read_log(after + 1, through)) {
        after = position;
        bytes += entry.size();
        if (from_bytes<partition::Entry>(entry).changes_rows()) kept.emplace_back(position, std::move(entry));
      }
    }
    if (kept.empty()) continue;
    const Bytes contents = co_await offload(context.archive.runtime, Priority::kScan,
                                            [kept = std::move(kept)] { return to_stored(kept); });
    files.push_back(co_await folder.write("log", contents));
  }
  co_return files;
}

// Reading the last piece checks the whole file. So one that is damaged here never counts as stored, and the
// next replica writes all of it again.
Task<> upload_component(const CopyContext& context, Folder& folder, StoredFile stored,
                        std::shared_ptr<File> file) {
  if (folder.has(stored)) co_return;
  for (size_t piece = 0; piece < stored.pieces(); ++piece) {
    const Semaphore::Permit permit = co_await context.throttle.acquire(stored.bytes_of(piece));
    co_await folder.write_piece(stored, piece, [file, piece, bytes = stored.bytes_of(piece)](Buffer& out) {
      for (uint64_t done = 0; done < bytes; done += kReadBytes)
        out.append(file->read(piece * StoredFile::kPieceBytes + done, kReadBytes).view());
    });
  }
}

}  // namespace

Task<SavePartition::Reply> upload(const CopyContext& context, partition::Replica& replica,
                                  partition::Image image, const SavePartition& request) {
  const Archive& archive = context.archive;
  Folder folder = co_await Folder::list(archive.runtime, archive.store,
                                        partition_prefix(request.cluster, request.table, request.partition));
  SavedPartition saved{{}, image.last_change, image.header, image.records, image.set_aside};
  const Bytes receipts =
      co_await offload(archive.runtime, Priority::kScan, [tree = std::move(image.erasures)] {
        const Batch all = lsm::receipts_of(tree);
        return all.rows > 0 ? to_archived(all) : Bytes();
      });
  if (!receipts.empty()) saved.receipts = co_await folder.write("receipts", receipts);
  if (request.previous && co_await can_reuse(archive, folder, *request.previous, image)) {
    saved.image = request.previous->image;
    saved.bytes = request.previous->bytes;
    co_return SavePartition::Reply{.saved = saved};
  }

  SavedImage rows{.meta = image.stored.meta, .position = image.position};
  // First, since the image pins its components but not the log.
  rows.log = co_await upload_log(context, folder, replica, image.stored.index, image.position);
  for (const lsm::ComponentInfo& info : partition::Store::files_of(rows.meta)) {
    rows.components.push_back(
        folder.file(fmt::format("{:016x}-{:08x}.component", info.identity, info.checksum), info.bytes));
  }
  co_await for_each_index(archive.runtime, rows.components.size(), kFilesAtOnce, [&](size_t i) {
    return upload_component(context, folder, rows.components[i], std::move(image.stored.files[i].file));
  });
  saved.image = co_await folder.write("image", to_stored(rows));
  saved.bytes = saved.image.bytes;
  for (const StoredFile& file : rows.files()) saved.bytes += file.bytes;
  co_return SavePartition::Reply{.saved = saved, .written_bytes = folder.written_bytes()};
}

}  // namespace millrace::backup
