#include "base/disk.h"

#include <filesystem>
#include <system_error>

#include "base/codec.h"

namespace millrace {
namespace {

// The checksum covers the version too, so that a flipped bit there is not taken for a newer format.
uint32_t document_checksum(uint32_t version, std::string_view contents) {
  return checksum(contents, checksum(to_bytes(version).view()));
}

// A document's version and contents.
std::pair<uint32_t, Bytes> unseal(Bytes file, const std::string& path) {
  Reader in(std::move(file));
  if (in.remaining() < 2 * sizeof(uint32_t)) throw Error(sqlstate::kDamaged, "file {} is cut short", path);
  const auto version = in.get<uint32_t>();
  const auto stored_checksum = in.get<uint32_t>();
  Bytes contents = in.bytes(in.remaining());
  if (stored_checksum != document_checksum(version, contents.view())) {
    throw Error(sqlstate::kDamaged, "file {} fails its checksum", path);
  }
  return {version, std::move(contents)};
}

}  // namespace

void require_room(Disk& disk, uint64_t bytes, uint64_t kept_bytes, bool may_use_reserve) {
  if (disk.free_bytes() + (may_use_reserve ? disk.reserved_bytes() : 0) < bytes + kept_bytes)
    throw Error(sqlstate::kIo, "the disk has no room for it");
}

bool is_disk_full(const Error& error) {
  return error.message().contains(std::generic_category().message(ENOSPC)) ||
         error.message().contains(std::generic_category().message(EDQUOT));
}

void write_document(Disk& disk, const std::string& path, uint32_t version, std::string_view contents) {
  Buffer bytes;
  bytes.put(version);
  bytes.put(document_checksum(version, contents));
  bytes.append(contents);

  const std::string draft = path + ".new";
  disk.remove(draft);
  const auto file = disk.open(draft, OpenMode::kWrite);
  file->write(0, bytes.view());
  file->sync();
  disk.rename(draft, path);
  disk.sync_directory(std::filesystem::path(path).parent_path());
}

std::optional<Bytes> read_document(Disk& disk, const std::string& path, uint32_t version) {
  if (!disk.exists(path)) return std::nullopt;
  const auto file = disk.open(path, OpenMode::kRead);
  const auto [stored_version, contents] = unseal(file->read(0, file->size()), path);
  if (stored_version > version) {
    throw Error(sqlstate::kUnsupported, "file {} has format {}, but this release reads only up to {}", path,
                stored_version, version);
  }
  return contents;
}

std::optional<Bytes> recover_document(Disk& disk, const std::string& path, uint32_t version) {
  std::optional<Bytes> contents = read_document(disk, path, version);
  if (contents) disk.sync_directory(std::filesystem::path(path).parent_path());
  return contents;
}

void check_document(Disk& disk, const std::string& path) {
  if (!disk.exists(path)) throw Error(sqlstate::kDamaged, "file {} is missing", path);
  const auto file = disk.open(path, OpenMode::kReadDirect);
  unseal(file->read(0, aligned_for_direct(file->size())), path);
}

}  // namespace millrace
