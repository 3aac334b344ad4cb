// An immutable file of rows, sorted by key and stored as blocks of encoded columns.
#pragma once

#include "column/encoded_cells.h"
#include "column/encoding.h"
#include "lsm/disk/folder.h"
#include "lsm/disk/index.h"

namespace millrace::lsm {

struct SummaryIndex;

// Keeps its file on disk for as long as it lives. Thread-safe.
struct Component {
  // Of its aids, in Storage::search_aids.
  static constexpr uint64_t kFilterPlace = 0;
  static constexpr uint64_t kExcerptPlace = 1;
  // Of its bytes, in Storage::fresh_files.
  static constexpr uint64_t kWrittenPlace = 0;
  static constexpr uint64_t kSearchedPlace = 1;

  Component(std::shared_ptr<Folder> folder, ComponentInfo info, uint64_t generation)
      : folder(std::move(folder)), info(std::move(info)), generation(generation) {}
  ~Component();

  // Orders the components of a tree.
  std::pair<TimeRange, uint64_t> place() const { return {info.extent, info.file}; }

  // Its first and its last key, with the sort columns.
  const Batch& key_range() const;

  // Tells the tree, and returns the error for a reader.
  Error report_damage(const Error& cause) const;
  [[noreturn]] void fail_check(const Error& cause) const { throw report_damage(cause); }

  std::shared_ptr<Folder> folder;
  ComponentInfo info;
  uint64_t generation;  // Of the latest flush that it has rows from.
  // Whether the manifest on disk may name it. If so, the file outlasts this object.
  mutable std::atomic<bool> in_manifest = false;
  mutable std::atomic<bool> failed_check = false;
  // Those that were looked for in its blocks, since it was last weighed whether it needs a search aid.
  mutable std::atomic<uint64_t> keys_sought = 0;
  mutable std::atomic<uint64_t> keys_found = 0;  // Of those.
  mutable std::atomic<bool> awaits_aid = false;
  mutable std::atomic<bool> needs_bloom = false;       // KeyFilter::by_series() has been tried in vain.
  mutable std::atomic<Position> passed_by_sweep = 0;   // The last one that found nothing to take out of it.
  mutable std::atomic<bool> gains_no_summary = false;  // So has a summary of a sample.

 private:
  mutable std::once_flag key_range_decoded_;
  mutable Batch key_range_;
};

using ComponentPtr = std::shared_ptr<const Component>;
using Components = std::vector<ComponentPtr>;

// Its whole file, if that is still in memory from being written. Otherwise null.
std::shared_ptr<const Bytes> fresh_bytes(const Component& component);
// Likewise, or if searches keep it there. That may be for long, so whoever checks the disk must not use it.
std::shared_ptr<const Bytes> bytes_in_memory(const Component& component);

// Opens the file only when it must, and checks all that it reads. Throws kDamaged or kIo.
class ComponentReader {
 public:
  // Some of the file, or all of it.
  struct Held {
    uint64_t offset = 0;
    Bytes bytes;

    bool has(Location part) const {
      return part.offset >= offset && part.offset + part.size <= offset + bytes.size();
    }
    Bytes at(Location part) const { return bytes.slice(part.offset - offset, part.size); }
  };

  // Reads through the page cache.
  explicit ComponentReader(ComponentPtr component) : component_(std::move(component)) {}
  // For every block, in order: reads past the page cache, and at least `sweep_bytes` at a time.
  ComponentReader(ComponentPtr component, size_t sweep_bytes)
      : component_(std::move(component)), sweep_bytes_(sweep_bytes) {}

  const ComponentInfo& info() const { return component_->info; }

  std::shared_ptr<const Index> root();
  std::shared_ptr<const Index> page(const Index& root, size_t entry);
  std::shared_ptr<const SummaryIndex> summary_index();
  // Calls `visit(page, block)` in order, and reads ahead.
  void for_each_block(const std::function<void(const Index&, size_t)>& visit);

  // One column of a block. If it was added to the tree later, it is all NULL.
  EncodedColumn open(const Index& page, size_t block, uint32_t column, Type type);
  // For a few rows of a column that the block has.
  EncodedCells open_cells(const Index& page, size_t block, uint32_t column);
  // Says that open_cells() will soon be called for each column of the block.
  void expect_cells(const Index& page, size_t block);
  Column read_field(const Index& page, size_t block, uint32_t column, const FieldPick& pick);
  // Says that a column which is read from now on will be wanted of the page's blocks before `end` too.
  void read_ahead_to(size_t end) { ahead_end_ = end; }
  // One stored column of a block, decoded. The second goes through the cache.
  Column read(const Index& page, size_t block, uint32_t column);
  std::shared_ptr<const Column> read_cached(const Index& page, size_t block, uint32_t column);
  // As read(). Until it is called for that column of another block, open() need not decode it again.
  Column read_and_keep(const Index& page, size_t block, uint32_t column);
  // Values that are outside the blocks. Unless `held` has them, it gets so many bytes from their start.
  EncodedColumn open_at(Location location, Type type, size_t rows, Held& held, size_t bytes);
  // These start fetching an index, and a column of the page's blocks from `begin` up to `end`.
  void prefetch(Location location);
  void prefetch(const Index& page, size_t begin, size_t end, uint32_t column);

 private:
  Held read_bytes(uint64_t begin, uint64_t end);
  Bytes column_bytes(const Index& page, size_t block, uint32_t column);
  template <class Decode>
  auto checked(const Bytes& bytes, Location location, Decode decode) const;
  template <class T>
  std::shared_ptr<const T> index_at(Location location);

  ComponentPtr component_;
  std::optional<size_t> sweep_bytes_;
  std::shared_ptr<File> file_;
  std::shared_ptr<const Bytes> fresh_;
  std::vector<Held> held_;                         // By column. In a sweep there is one for all.
  std::vector<std::pair<uint64_t, Column>> kept_;  // By column, with its offset in the file.
  size_t ahead_end_ = 0;
  std::optional<FieldPicker> last_field_;
  uint64_t last_field_offset_ = 0;
};

// The component's bytes, for sending to another replica.
std::shared_ptr<File> export_file(ComponentPtr component);

}  // namespace millrace::lsm
