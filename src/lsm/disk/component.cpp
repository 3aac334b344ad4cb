#include "lsm/disk/component.h"

#include <algorithm>

#include "base/prefetch.h"
#include "lsm/disk/summary_index.h"

namespace millrace::lsm {
namespace {

std::shared_ptr<File> open_file(const Component& component, bool direct) {
  try {
    return component.folder->open(component.info.file, direct);
  } catch (const Error& error) {
    if (error.is(sqlstate::kDamaged)) component.fail_check(error);
    throw;
  }
}

Location location_of(const Index& page, size_t block, uint32_t column) {
  return page.locations[block * page.zones.columns.size() + column];
}

uint64_t end_of(Location location) { return location.offset + location.size; }

// The first block from `block` on, before `end`, whose `column` is not followed in the file by the next
// one's.
size_t last_adjacent(const Index& page, size_t block, uint32_t column, size_t end) {
  while (block + 1 < end &&
         location_of(page, block + 1, column).offset == end_of(location_of(page, block, column)))
    ++block;
  return block;
}

// Holds no descriptor between reads, since an export may have thousands of files.
class ExportedFile final : public File {
 public:
  explicit ExportedFile(ComponentPtr component) : component_(std::move(component)) {}

  uint64_t size() const override { return component_->info.bytes; }

  // A file that is read from end to end is checked, so that a sender learns of its own damage.
  Bytes read(uint64_t offset, size_t size) const override {
    if (const auto fresh = fresh_bytes(*component_))
      return fresh->slice(std::min(offset, fresh->size()), size);
    Bytes bytes = open_file(*component_, true)->read(offset, size);
    const std::scoped_lock lock(mutex_);
    if (offset == 0) checked_bytes_ = checksum_ = 0;
    if (offset != checked_bytes_) return bytes;
    checked_bytes_ += bytes.size();
    checksum_ = checksum(bytes.view(), checksum_);
    if ((bytes.size() < size || checked_bytes_ == this->size()) && checksum_ != component_->info.checksum) {
      component_->fail_check(Error(sqlstate::kDamaged, "the file fails its checksum"));
    }
    return bytes;
  }

  void write(uint64_t /*offset*/, std::string_view /*bytes*/) override { panic("a component is immutable"); }
  void sync() override {}

 private:
  ComponentPtr component_;
  mutable std::mutex mutex_;
  mutable uint64_t checked_bytes_ = 0;
  mutable uint32_t checksum_ = 0;
};

}  // namespace

std::shared_ptr<const Bytes> fresh_bytes(const Component& component) {
  return component.folder->storage().fresh_files.find<Bytes>({component.info.file, Component::kWrittenPlace});
}

std::shared_ptr<const Bytes> bytes_in_memory(const Component& component) {
  if (auto fresh = fresh_bytes(component)) return fresh;
  return component.folder->storage().fresh_files.find<Bytes>(
      {component.info.file, Component::kSearchedPlace});
}

Component::~Component() {
  for (const uint64_t aid : {kFilterPlace, kExcerptPlace})
    folder->storage().search_aids.forget({info.file, aid});
  for (const uint64_t place : {kWrittenPlace, kSearchedPlace})
    folder->storage().fresh_files.forget({info.file, place});
  if (!in_manifest) folder->discard(info.file);
}

const Batch& Component::key_range() const {
  std::call_once(key_range_decoded_,
                 [this] { key_range_ = from_bytes<Batch>(Bytes::copy_of(info.key_range)); });
  return key_range_;
}

Error Component::report_damage(const Error& cause) const {
  Error error(sqlstate::kDamaged, "{} is damaged: {}", Folder::name_of(info.file), cause.message());
  failed_check = true;
  folder->report(info.file, error);
  return error;
}

ComponentReader::Held ComponentReader::read_bytes(uint64_t begin, uint64_t end) {
  if (!file_ && !fresh_) fresh_ = bytes_in_memory(*component_);
  Held held{begin};
  if (fresh_) {
    held = {0, *fresh_};
  } else if (!sweep_bytes_) {
    if (!file_) {
      file_ = open_file(*component_, false);
      file_->expect_random_reads();  // The kernel's read-ahead would fetch the other columns of each stripe.
    }
    held.bytes = file_->read(begin, end - begin);
  } else {
    held.offset -= begin % kDirectAlignment;
    const size_t pages = (end - held.offset) / kDirectAlignment + 1;
    // Opened each time, since a few merges have a thousand inputs between them.
    held.bytes = open_file(*component_, true)->read(held.offset, pages * kDirectAlignment);
  }
  if (held.offset + held.bytes.size() < end)
    component_->fail_check(Error(sqlstate::kDamaged, "the file is cut short"));
  return held;
}

Bytes ComponentReader::column_bytes(const Index& page, size_t block, uint32_t column) {
  const Location location = location_of(page, block, column);
  const auto last_column = static_cast<uint32_t>(page.zones.columns.size() - 1);
  held_.resize(sweep_bytes_ ? 1 : last_column + 1);
  Held& held = held_[sweep_bytes_ ? 0 : column];
  if (held.has(location)) return held.at(location);
  uint64_t end = 0;
  if (sweep_bytes_) {
    // Whole stripes, or the next read would begin with the same bytes again.
    for (; block < page.size() &&
           (end == 0 || end_of(location_of(page, block, last_column)) < location.offset + *sweep_bytes_);
         ++block) {
      block = last_adjacent(page, block, column, page.size());
      end = end_of(location_of(page, block, last_column));
    }
  } else {
    end = end_of(
        location_of(page, last_adjacent(page, block, column, std::min(ahead_end_, page.size())), column));
  }
  held = {};  // So that the next read gets its memory, which is in the cache.
  held = read_bytes(location.offset, end);
  return held.at(location);
}

template <class Decode>
auto ComponentReader::checked(const Bytes& bytes, Location location, Decode decode) const {
  try {
    // Fresh bytes are those of which the checksum was made, or have been checked as a whole.
    if (!fresh_ && checksum(bytes.view()) != location.checksum) {
      throw Error(sqlstate::kDamaged, "the block at byte {} fails its checksum", location.offset);
    }
    return decode(bytes);
  } catch (const Error& error) {
    component_->fail_check(error);
  }
}

template <class T>
std::shared_ptr<const T> ComponentReader::index_at(Location location) {
  return component_->folder->storage().cache.get<T>({info().file, location.offset}, [&] {
    return checked(read_bytes(location.offset, end_of(location)).at(location), location,
                   [](const Bytes& bytes) { return from_bytes<T>(bytes); });
  });
}

std::shared_ptr<const Index> ComponentReader::root() { return index_at<Index>(info().root); }

std::shared_ptr<const SummaryIndex> ComponentReader::summary_index() {
  return index_at<SummaryIndex>(info().summary.value());
}

std::shared_ptr<const Index> ComponentReader::page(const Index& root, size_t entry) {
  return index_at<Index>(root.locations[entry]);
}

void ComponentReader::for_each_block(const std::function<void(const Index&, size_t)>& visit) {
  const std::shared_ptr<const Index> pages = root();
  for (size_t entry = 0; entry < pages->size(); ++entry) {
    const std::shared_ptr<const Index> blocks = page(*pages, entry);
    read_ahead_to(blocks->size());
    for (size_t block = 0; block < blocks->size(); ++block) visit(*blocks, block);
  }
}

EncodedColumn ComponentReader::open(const Index& page, size_t block, uint32_t column, Type type) {
  if (column >= page.zones.columns.size()) return EncodedColumn(Column::all_null(type, page.rows[block]));
  if (column < kept_.size() && kept_[column].first == location_of(page, block, column).offset &&
      kept_[column].second.type == type)
    return EncodedColumn(kept_[column].second);
  return checked(column_bytes(page, block, column), location_of(page, block, column),
                 [&](const Bytes& bytes) { return EncodedColumn(type, page.rows[block], bytes); });
}

EncodedCells ComponentReader::open_cells(const Index& page, size_t block, uint32_t column) {
  return checked(column_bytes(page, block, column), location_of(page, block, column),
                 [&](const Bytes& bytes) {
                   return EncodedCells(page.zones.columns[column].type, page.rows[block], bytes);
                 });
}

// A column's heads lie before its packed values, and its exceptions behind them. Each would be a miss of the
// processor's caches that waits for the one before.
void ComponentReader::expect_cells(const Index& page, size_t block) {
  constexpr size_t kEndBytes = 1024;
  if (!file_ && !fresh_) fresh_ = bytes_in_memory(*component_);
  for (uint32_t column = 0; fresh_ && column < page.zones.columns.size(); ++column) {
    const Location location = location_of(page, block, column);
    const size_t bytes = std::min<size_t>(location.size, kEndBytes);
    if (end_of(location) > fresh_->size()) return;
    prefetch_bytes(fresh_->data() + location.offset, bytes);
    prefetch_bytes(fresh_->data() + end_of(location) - bytes, bytes);
  }
}

EncodedColumn ComponentReader::open_at(Location location, Type type, size_t rows, Held& held, size_t bytes) {
  if (!held.has(location)) held = read_bytes(location.offset, location.offset + bytes);
  return checked(held.at(location), location,
                 [&](const Bytes& encoded) { return EncodedColumn(type, rows, encoded); });
}

void ComponentReader::prefetch(Location location) {
  if (file_) file_->prefetch(location.offset, location.size);
}

void ComponentReader::prefetch(const Index& page, size_t begin, size_t end, uint32_t column) {
  for (; begin < end && column < page.zones.columns.size(); ++begin) {
    const uint64_t offset = location_of(page, begin, column).offset;
    begin = last_adjacent(page, begin, column, end);
    prefetch({offset, static_cast<uint32_t>(end_of(location_of(page, begin, column)) - offset)});
  }
}

Column ComponentReader::read_field(const Index& page, size_t block, uint32_t column, const FieldPick& pick) {
  if (column >= page.zones.columns.size()) return Column::all_null(pick.type(), page.rows[block]);
  if (const Location* apart = page.find_field(block, column, pick.path)) {
    if (last_field_offset_ != apart->offset) {
      last_field_.emplace(
          checked(read_bytes(apart->offset, end_of(*apart)).at(*apart), *apart,
                  [&](const Bytes& bytes) { return decode_stored_field(page.rows[block], bytes); }));
      last_field_offset_ = apart->offset;
    }
    return last_field_->pick(pick);
  }
  return checked(column_bytes(page, block, column), location_of(page, block, column),
                 [&](const Bytes& bytes) {
                   Reader in(bytes);
                   return decode_field(pick, page.rows[block], in);
                 });
}

Column ComponentReader::read(const Index& page, size_t block, uint32_t column) {
  return open(page, block, column, page.zones.columns[column].type).slice(0, page.rows[block]);
}

Column ComponentReader::read_and_keep(const Index& page, size_t block, uint32_t column) {
  if (column >= kept_.size()) kept_.resize(column + 1);
  kept_[column] = {location_of(page, block, column).offset, read(page, block, column)};
  return kept_[column].second;
}

std::shared_ptr<const Column> ComponentReader::read_cached(const Index& page, size_t block, uint32_t column) {
  return component_->folder->storage().cache.get<Column>(
      {info().file, location_of(page, block, column).offset}, [&] { return read(page, block, column); });
}

std::shared_ptr<File> export_file(ComponentPtr component) {
  return std::make_shared<ExportedFile>(std::move(component));
}

}  // namespace millrace::lsm
