// A node's data directory. Calls block, may come from any thread, and throw Error (kIo) when they fail.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/time.h"

namespace millrace {

// An open file. It stays readable after it is removed.
class File {
 public:
  virtual ~File() = default;

  virtual uint64_t size() const = 0;
  // Returns fewer bytes only at the end of the file. The result is aligned and padded like a Buffer.
  virtual Bytes read(uint64_t offset, size_t size) const = 0;
  // Hints. After the first, a read fetches no more than it asks for. The second starts fetching some bytes.
  virtual void expect_random_reads() const {}
  virtual void prefetch(uint64_t /*offset*/, size_t /*size*/) const {}
  virtual void write(uint64_t offset, std::string_view bytes) = 0;
  // Has the file system set blocks aside for the first `bytes`, so that writing those needs no free room. It
  // writes nothing, and leaves the size as it is.
  virtual void allocate(uint64_t /*bytes*/) {}
  virtual uint64_t allocated_bytes() const { return size(); }
  // Makes the contents durable. The name is durable only after Disk::sync_directory. After a failure, what
  // was unsynced may be readable and yet never reach the disk, whatever later syncs say, until it is written
  // again.
  virtual void sync() = 0;
};

enum class OpenMode : uint8_t {
  kRead,        // Must exist.
  kReadDirect,  // As kRead, but a read whose offset and size are kDirectAlignment's skips the page cache.
  kWrite,       // Created if it is missing.
  kDirect,  // As kWrite, but writes skip the page cache: address, offset and size must be kDirectAlignment's.
};

inline constexpr size_t kDirectAlignment = 4096;

constexpr uint64_t aligned_for_direct(uint64_t size) {
  return (size + kDirectAlignment - 1) / kDirectAlignment * kDirectAlignment;
}

// Paths are relative to the data directory.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual std::shared_ptr<File> open(const std::string& path, OpenMode mode) = 0;
  virtual bool exists(const std::string& path) = 0;
  // The names in a directory, sorted. Empty if it is missing.
  virtual std::vector<std::string> list(const std::string& directory) = 0;
  // With its parents, durably.
  virtual void make_directory(const std::string& path) = 0;
  virtual void rename(const std::string& from, const std::string& to) = 0;
  // A file or a whole directory. A missing one is no error.
  virtual void remove(const std::string& path) = 0;
  virtual void sync_directory(const std::string& path) = 0;
  virtual uint64_t free_bytes() = 0;
  // The reserve is room that the node has allocated, so that no other program can take it. It is not among
  // the free bytes. See base/reserving_disk.h.
  virtual uint64_t reserved_bytes() const { return 0; }
  // Brings the reserve up to `bytes`, as far as there is room.
  virtual void fill_reserve(uint64_t /*bytes*/) {}
  // How long the oldest unfinished read of a file has taken so far.
  virtual Duration read_delay() const { return {}; }

  // The witness: a few bytes outside the data directory that outlast the process but not a reboot. Writing
  // is atomic and costs about as much as a copy.
  virtual std::optional<Bytes> read_witness() = 0;
  virtual void write_witness(std::string_view bytes) = 0;
  // A larger value that lies beside the witness, and lasts as long.
  static constexpr size_t kWitnessNotesBytesMax = 30'000;
  virtual std::optional<Bytes> read_witness_notes() = 0;
  virtual void write_witness_notes(std::string_view bytes) = 0;
  // Differs between nodes, and lasts as long as the witness.
  virtual uint64_t boot_id() = 0;
};

// Throws kIo unless `kept_bytes` would still be free after `bytes` more. A node stops if its log cannot be
// written, so whatever writes much asks before each piece. Only work that frees room `may_use_reserve`.
void require_room(Disk& disk, uint64_t bytes, uint64_t kept_bytes, bool may_use_reserve = false);
// Whether a call has failed for lack of room. Its code is that of any failed call.
bool is_disk_full(const Error& error);

// Small files that are replaced whole, such as manifests: a format version, a checksum, then the contents.
// Writing is atomic and durable on return.
void write_document(Disk& disk, const std::string& path, uint32_t version, std::string_view contents);
// Empty if the file is missing. Throws kDamaged on a bad checksum, and kUnsupported on a newer version.
std::optional<Bytes> read_document(Disk& disk, const std::string& path, uint32_t version);
// As read_document, and makes sure that what it returns is durable: an earlier process may have ended between
// the rename and its sync.
std::optional<Bytes> recover_document(Disk& disk, const std::string& path, uint32_t version);
// Throws kDamaged unless the file is there and whole, on the disk itself rather than in the page cache.
void check_document(Disk& disk, const std::string& path);

}  // namespace millrace
