// Writing a component, on a worker.
#pragma once

#include "lsm/disk/component.h"
#include "lsm/disk/file_writer.h"
#include "lsm/rows/row_source.h"

namespace millrace::lsm {

class SummaryWriter;

inline constexpr size_t kIndexEntryBytes = 64;     // Generously, for one column of one block.
inline constexpr size_t kBlockBytesMax = 1 << 20;  // Decoded. A merge holds a block of each input.

// The file is deleted unless the component that finish() returns gets into the manifest. Throws kIo.
class ComponentWriter {
 public:
  // `component` has its file number and origins. The writer fills in the rest.
  ComponentWriter(std::shared_ptr<Component> component, Shape shape);
  ComponentWriter(const ComponentWriter&) = delete;
  ~ComponentWriter();

  // Merged rows are mostly scanned, and seldom searched for, so their blocks are larger.
  size_t block_rows() const {
    return component_->folder->storage().tuning.block_rows * (component_->info.merged ? 2 : 1);
  }

  // Sorts and adds rows. None of their keys is before one that was added earlier.
  void add(const RowSource& source);
  // Syncs the file. Nothing if no row was added.
  ComponentPtr finish();

 private:
  class IndexBuilder {
   public:
    explicit IndexBuilder(const Shape& shape);
    Index view() const { return {rows, locations, first_keys.view(), zones.view(), fields}; }

    std::vector<uint32_t> rows;
    std::vector<Location> locations;
    BatchBuilder first_keys;
    BatchBuilder zones;
    std::vector<FieldLocation> fields;
  };

  std::vector<RowSpan> cut_blocks(std::span<const std::optional<NarrowColumn>> columns, RowSpan rows) const;
  Location put(std::string_view bytes);
  void end_stripe();
  void locate_fields(uint32_t block, uint32_t column, const Bytes& encoded);
  void end_page();

  std::shared_ptr<Component> component_;
  Shape shape_;
  std::vector<uint32_t> order_;
  FileWriter file_;
  IndexBuilder root_;
  IndexBuilder page_;
  // The columns of the page's last blocks, block by block. They are written column by column, so that a scan
  // reads many blocks of one at once.
  std::vector<Bytes> stripe_;
  size_t stripe_bytes_ = 0;
  Batch last_key_;
  std::unique_ptr<SummaryWriter> summary_;  // Only for merged records that have a key.
};

}  // namespace millrace::lsm
