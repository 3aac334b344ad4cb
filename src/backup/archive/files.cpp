#include "backup/archive/files.h"

#include <absl/strings/escaping.h>

#include "base/foreign_bytes.h"
#include "catalog/model/user.h"

namespace millrace::backup {

Bytes sealed(std::string_view key, Buffer contents) {
  contents.put(checksum(contents.view(), checksum(key)));
  return contents.share();
}

Reader archived_reader(Bytes bytes) {
  if (!bytes.view().starts_with(kLayoutMark))
    throw Error(sqlstate::kBadObject, "a backup's file names no layout");
  return foreign_reader(std::move(bytes));
}

Bytes to_archived(const Batch& rows) { return to_foreign(rows); }

Task<Bytes> read_object(Runtime& runtime, ObjectStore& store, std::string key) {
  const std::optional<Bytes> object = co_await store.get(key);
  if (!object) throw Error(sqlstate::kBadObject, "the backup's object {} is missing", key);
  co_return co_await offload(runtime, Priority::kScan, [key, in = Reader(*object)] mutable {
    Bytes contents = in.bytes(in.remaining() - std::min(in.remaining(), kTrailerBytes));
    if (in.remaining() < kTrailerBytes || in.get<uint32_t>() != checksum(contents.view(), checksum(key)))
      throw Error(sqlstate::kBadObject, "the backup's object {} is damaged: it fails its checksum", key);
    return contents;
  });
}

Task<Bytes> read_piece(Runtime& runtime, ObjectStore& store, StoredFile file, size_t piece) {
  Bytes contents = co_await read_object(runtime, store, file.key_of(piece));
  if (contents.size() == file.bytes_of(piece)) co_return contents;
  throw Error(sqlstate::kBadObject, "the backup's object {} is damaged: it has another size",
              file.key_of(piece));
}

Task<Bytes> read_file(Runtime& runtime, ObjectStore& store, StoredFile file) {
  std::vector<Bytes> pieces;
  while (pieces.size() < file.pieces())
    pieces.push_back(co_await read_piece(runtime, store, file, pieces.size()));
  co_return joined(pieces);
}

Task<Folder> Folder::list(Runtime& runtime, ObjectStore& store, std::string prefix) {
  Folder folder(runtime, store, prefix);
  for (ObjectInfo& object : co_await store.list_all(prefix))
    folder.sizes_[std::move(object.key)] = object.bytes;
  co_return folder;
}

bool Folder::has(const StoredFile& file) const {
  return std::ranges::all_of(std::views::iota(size_t{0}, file.pieces()),
                             [&](size_t piece) { return has(file, piece); });
}

bool Folder::has(const StoredFile& file, size_t piece) const {
  const auto found = sizes_.find(file.key_of(piece));
  return found != sizes_.end() && found->second == file.bytes_of(piece) + kTrailerBytes;
}

Task<StoredFile> Folder::write(std::string_view extension, Bytes contents) {
  constexpr size_t kDigestBytes = 16;
  const std::string digest = co_await offload(*runtime_, Priority::kScan, [contents] {
    return absl::BytesToHexString(catalog::sha256(contents.view()).substr(0, kDigestBytes));
  });
  const StoredFile stored = file(fmt::format("{}.{}", digest, extension), contents.size());
  try {
    // Or every later backup would inherit the damage, and the catalog's files may never change.
    if (has(stored) && (co_await read_file(*runtime_, *store_, stored)).view() == contents.view())
      co_return stored;
  } catch (const Error& error) {
    if (!error.is(sqlstate::kBadObject)) throw;
  }
  for (size_t piece = 0; piece < stored.pieces(); ++piece) {
    const Bytes part = contents.slice(piece * StoredFile::kPieceBytes, StoredFile::kPieceBytes);
    co_await write_piece(stored, piece, [part](Buffer& out) { out.append(part.view()); });
  }
  co_return stored;
}

Task<> Folder::write_piece(StoredFile file, size_t piece, std::function<void(Buffer&)> read) {
  const Bytes object = co_await offload(*runtime_, Priority::kScan, [file, piece, read] {
    Buffer contents;
    contents.reserve(file.bytes_of(piece) + kTrailerBytes);
    read(contents);
    return sealed(file.key_of(piece), std::move(contents));
  });
  co_await store_->put(file.key_of(piece), object);
  written_bytes_ += object.size();
  runtime_->metrics()["backup_written_bytes_total"] += std::ssize(object);
}

}  // namespace millrace::backup
