// The immutable files of a backup's location. See docs/internals/formats/backup.md.
#pragma once

#include <map>

#include "backup/store/object_store.h"
#include "base/codec.h"
#include "column/column.h"

namespace millrace::backup {

inline constexpr size_t kCallsAtOnce = 16;  // For small objects.

// It is cut into pieces, each an object. So nothing needs much memory, or an upload in several parts.
struct StoredFile {
  static constexpr uint64_t kPieceBytes = 8 << 20;

  size_t pieces() const { return (bytes + kPieceBytes - 1) / kPieceBytes; }
  uint64_t bytes_of(size_t piece) const { return std::min(kPieceBytes, bytes - piece * kPieceBytes); }
  std::string key_of(size_t piece) const { return fmt::format("{}.{}", name, piece); }

  std::string name;  // It stands for just these contents.
  uint64_t bytes = 0;
};

// An object ends in a checksum of its key and contents.
inline constexpr size_t kTrailerBytes = sizeof(uint32_t);
Bytes sealed(std::string_view key, Buffer contents);

// A location has the backups of clusters with any layout. So these are as from_stored() and to_stored(), but
// leave the process's own layout out of it.
Reader archived_reader(Bytes bytes);
template <class T>
T from_archived(Bytes bytes) {
  Reader in = archived_reader(std::move(bytes));
  return decode<T>(in);
}
// In the layout that every cluster reads.
Bytes to_archived(const Batch& rows);

// Whether it says that a backup is damaged, or of a later release.
inline bool is_unreadable(const Error& error) {
  return error.is(sqlstate::kBadObject) || error.is(sqlstate::kUnsupported);
}

// These throw kBadObject, and name the object.
Task<Bytes> read_object(Runtime& runtime, ObjectStore& store, std::string key);
Task<Bytes> read_piece(Runtime& runtime, ObjectStore& store, StoredFile file, size_t piece);
Task<Bytes> read_file(Runtime& runtime, ObjectStore& store, StoredFile file);

// The files under one prefix, as they were when it was listed.
class Folder {
 public:
  static Task<Folder> list(Runtime& runtime, ObjectStore& store, std::string prefix);

  StoredFile file(std::string_view name, uint64_t bytes) const {
    return {prefix_ + std::string(name), bytes};
  }
  // Whether it had all the pieces, and of the right sizes.
  bool has(const StoredFile& file) const;
  bool has(const StoredFile& file, size_t piece) const;

  // Names the file by its contents, and writes it unless it is there and sound.
  Task<StoredFile> write(std::string_view extension, Bytes contents);
  // `read` runs on a worker, and appends the piece's contents.
  Task<> write_piece(StoredFile file, size_t piece, std::function<void(Buffer&)> read);
  uint64_t written_bytes() const { return written_bytes_; }

 private:
  Folder(Runtime& runtime, ObjectStore& store, std::string prefix)
      : runtime_(&runtime), store_(&store), prefix_(std::move(prefix)) {}

  Runtime* runtime_;
  ObjectStore* store_;
  std::string prefix_;
  std::map<std::string, uint64_t> sizes_;
  uint64_t written_bytes_ = 0;
};

}  // namespace millrace::backup
