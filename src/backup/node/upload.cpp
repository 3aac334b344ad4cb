#include <spdlog/spdlog.h>

#include "backup/node/copy.h"
#include "lsm/erasure.h"

namespace millrace::backup {
namespace {

constexpr size_t kFilesAtOnce = 8;
constexpr size_t kLogFileBytesMax = 4 << 20;
constexpr size_t kReadBytes = 1 << 20;

// Reads back the objects that a backup would share with earlier ones, since it would inherit their damage.
class Verifier {
 public:
  Verifier(const CopyContext& context, const Folder& folder) : context_(context), folder_(folder) {}

  // The pieces that the location lacks, or has only in a damaged form.
  Task<std::set<size_t>> bad_pieces_of(StoredFile file) {
    if (const auto known = bad_pieces_.find(file.name); known != bad_pieces_.end()) co_return known->second;
    std::set<size_t> bad;
    for (size_t piece = 0; piece < file.pieces(); ++piece) {
      if (!co_await is_sound(file, piece)) bad.insert(piece);
    }
    co_return bad_pieces_[file.name] = std::move(bad);
  }

  Task<bool> are_sound(std::vector<StoredFile> files) {
    bool are_all = std::ranges::all_of(files, [&](const StoredFile& file) { return folder_.has(file); });
    co_await for_each_index(context_.archive.runtime, files.size(), kFilesAtOnce, [&](size_t i) -> Task<> {
      if (are_all && !(co_await bad_pieces_of(files[i])).empty()) are_all = false;
    });
    co_return are_all;
  }

 private:
  Task<bool> is_sound(const StoredFile& file, size_t piece) {
    if (!folder_.has(file, piece)) co_return false;
    const Semaphore::Permit permit = co_await context_.throttle.acquire(file.bytes_of(piece));
    try {
      co_await read_piece(context_.archive.runtime, context_.archive.store, file, piece);
      co_return true;
    } catch (const Error& error) {
      if (!error.is(sqlstate::kBadObject)) throw;
      spdlog::warn("{}, so this backup does without it or writes it again", error.message());
      co_return false;
    }
  }

  const CopyContext& context_;
  const Folder& folder_;
  std::map<std::string, std::set<size_t>> bad_pieces_;  // By the file's name.
};

// Merges may have replaced every file since, but the rows are the same.
Task<bool> can_reuse(const Archive& archive, Verifier& verifier, const SavedPartition& previous,
                     const partition::Image& image) {
  if (!image.last_change || image.last_change != previous.last_change) co_return false;
  constexpr auto kId = &partition::AttachedDimension::id;
  if (!std::ranges::equal(image.header.colocated, previous.header.colocated, {}, kId, kId)) co_return false;
  if (image.header.erasures != previous.header.erasures) co_return false;  // It may have erased bytes.
  try {
    co_return co_await verifier.are_sound((co_await archive.read<SavedImage>(previous.image)).files());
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

// A component is checked when it has been read from end to end. One that is damaged on this node must not
// become whole in the location, so its last piece is written last, or else it is checked first.
Task<> upload_component(const CopyContext& context, Folder& folder, Verifier& verifier, StoredFile stored,
                        std::shared_ptr<File> file) {
  const std::set<size_t> bad = co_await verifier.bad_pieces_of(stored);
  if (bad.empty()) co_return;
  const auto reader_of = [&](size_t piece) {
    return [file, piece, bytes = stored.bytes_of(piece)](Buffer& out) {
      for (uint64_t done = 0; done < bytes; done += kReadBytes)
        out.append(file->read(piece * StoredFile::kPieceBytes + done, kReadBytes).view());
    };
  };
  const bool is_mended = !bad.contains(stored.pieces() - 1);
  for (size_t piece = 0; is_mended && piece < stored.pieces(); ++piece) {
    const Semaphore::Permit permit = co_await context.throttle.acquire(stored.bytes_of(piece));
    co_await offload(context.archive.runtime, Priority::kScan, [read = reader_of(piece)] {
      Buffer unused;
      read(unused);
    });
  }
  // Without a last piece, the earlier ones may be from a copy that then failed its check.
  for (size_t piece = 0; piece < stored.pieces(); ++piece) {
    if (is_mended && !bad.contains(piece)) continue;
    const Semaphore::Permit permit = co_await context.throttle.acquire(stored.bytes_of(piece));
    co_await folder.write_piece(stored, piece, reader_of(piece));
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
  Verifier verifier(context, folder);
  if (request.previous && co_await can_reuse(archive, verifier, *request.previous, image)) {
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
    return upload_component(context, folder, verifier, rows.components[i],
                            std::move(image.stored.files[i].file));
  });
  saved.image = co_await folder.write("image", to_stored(rows));
  saved.bytes = saved.image.bytes;
  for (const StoredFile& file : rows.files()) saved.bytes += file.bytes;
  co_return SavePartition::Reply{.saved = saved, .written_bytes = folder.written_bytes()};
}

}  // namespace millrace::backup
