// An immutable file of rows, sorted by key and stored as blocks of encoded columns.
#pragma once

#include "lsm/folder.h"
#include "lsm/index.h"

namespace millrace::lsm {

// Keeps its file on disk for as long as it lives. Thread-safe.
struct Component {
  Component(std::shared_ptr<Folder> folder, ComponentInfo info, uint64_t generation)
      : folder(std::move(folder)), info(std::move(info)), generation(generation) {}
  ~Component() {
    if (!in_manifest) folder->discard(info.file);
  }

  // Orders the components of a tree.
  std::pair<TimeRange, uint64_t> place() const { return {info.extent, info.file}; }

  // Tells the tree, and throws.
  [[noreturn]] void fail_check(const Error& cause) const;

  std::shared_ptr<Folder> folder;
  ComponentInfo info;
  uint64_t generation;  // Of the latest flush that it has rows from.
  // Whether the manifest on disk may name it. If so, the file outlasts this object.
  mutable std::atomic<bool> in_manifest = false;
  mutable std::atomic<bool> failed_check = false;
};

using ComponentPtr = std::shared_ptr<const Component>;
using Components = std::vector<ComponentPtr>;

// Opens the file only when it must, and checks all that it reads. Throws kDamaged or kIo.
class ComponentReader {
 public:
  enum class Access : uint8_t {
    kCached,  // Through the page cache.
    kOnce,    // Every block, in order: read ahead, and past the page cache.
  };

  explicit ComponentReader(ComponentPtr component, Access access = Access::kCached)
      : component_(std::move(component)), access_(access) {}

  const ComponentInfo& info() const { return component_->info; }

  std::shared_ptr<const Index> root();
  std::shared_ptr<const Index> page(const Index& root, size_t entry);

  // Some columns of a block. `types` are the tree's, which may have grown since.
  Batch read(const Index& page, size_t block, std::span<const uint32_t> columns, std::span<const Type> types,
             const decltype(ScanSpec::fields)& fields = {});
  // One stored column of a block, through the cache.
  std::shared_ptr<const Column> read_cached(const Index& page, size_t block, uint32_t column);

 private:
  Bytes read_bytes(uint64_t offset, size_t size, size_t ahead_bytes = 0);
  template <class Decode>
  auto checked(const Bytes& bytes, Location location, Decode decode) const;
  Column decode_column(const Bytes& bytes, const Index& page, size_t block, uint32_t column,
                       std::string_view field = {}) const;
  std::shared_ptr<const Index> index_at(Location location);

  ComponentPtr component_;
  Access access_;
  std::shared_ptr<File> file_;
  Bytes held_;  // Some of the file, or all of it.
  uint64_t held_offset_ = 0;
};

// The component's bytes, for sending to another replica.
std::shared_ptr<File> export_file(ComponentPtr component);

}  // namespace millrace::lsm
