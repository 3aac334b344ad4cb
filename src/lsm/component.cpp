#include "lsm/component.h"

#include <algorithm>

#include "column/encoding.h"

namespace millrace::lsm {
namespace {

constexpr size_t kReadAheadBytes = 192 << 10;
// Copying this many unwanted bytes costs about as much as another read.
constexpr size_t kGapBytesMax = 2 << 10;

std::shared_ptr<File> open_file(const Component& component, bool direct) {
  try {
    return component.folder->open(component.info.file, direct);
  } catch (const Error& error) {
    if (error.is(sqlstate::kDamaged)) component.fail_check(error);
    throw;
  }
}

std::shared_ptr<const Bytes> fresh_bytes(const Component& component) {
  return component.folder->storage().fresh_files.find<Bytes>({component.info.file, 0});
}

Location location_of(const Index& page, size_t block, uint32_t column) {
  return page.locations[block * page.zones.columns.size() + column];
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

void Component::fail_check(const Error& cause) const {
  const Error error(sqlstate::kDamaged, "{} is damaged: {}", Folder::name_of(info.file), cause.message());
  failed_check = true;
  folder->report(info.file, error);
  throw Error(error);
}

Bytes ComponentReader::read_bytes(uint64_t offset, size_t size, size_t ahead_bytes) {
  if (!file_ && held_.empty()) {
    if (const auto fresh = fresh_bytes(*component_)) held_ = *fresh;
  }
  if (offset >= held_offset_ && offset + size <= held_offset_ + held_.size())
    return held_.slice(offset - held_offset_, size);

  Bytes bytes;
  if (access_ == Access::kCached) {
    if (!file_) file_ = open_file(*component_, false);
    bytes = file_->read(offset, size);
  } else {
    const size_t before = offset % kDirectAlignment;
    const size_t pages = (before + size + ahead_bytes) / kDirectAlignment + 1;
    // Opened each time, since a few merges have a thousand inputs between them.
    bytes = open_file(*component_, true)->read(offset - before, pages * kDirectAlignment);
    if (ahead_bytes > 0) std::tie(held_, held_offset_) = std::pair(bytes, offset - before);
    bytes = bytes.slice(std::min(before, bytes.size()), size);
  }
  if (bytes.size() < size) component_->fail_check(Error(sqlstate::kDamaged, "the file is cut short"));
  return bytes;
}

template <class Decode>
auto ComponentReader::checked(const Bytes& bytes, Location location, Decode decode) const {
  try {
    if (checksum(bytes.view()) != location.checksum) {
      throw Error(sqlstate::kDamaged, "the block at byte {} fails its checksum", location.offset);
    }
    Reader in(bytes);
    return decode(in);
  } catch (const Error& error) {
    component_->fail_check(error);
  }
}

std::shared_ptr<const Index> ComponentReader::index_at(Location location) {
  return component_->folder->storage().cache.get<Index>({info().file, location.offset}, [&] {
    return checked(read_bytes(location.offset, location.size), location,
                   [](Reader& in) { return decode<Index>(in); });
  });
}

std::shared_ptr<const Index> ComponentReader::root() { return index_at(info().root); }

std::shared_ptr<const Index> ComponentReader::page(const Index& root, size_t entry) {
  return index_at(root.locations[entry]);
}

Column ComponentReader::decode_column(const Bytes& bytes, const Index& page, size_t block, uint32_t column,
                                      std::string_view field) const {
  return checked(bytes, location_of(page, block, column), [&](Reader& in) {
    return decode_values(page.zones.columns[column].type, page.rows[block], in, field);
  });
}

Batch ComponentReader::read(const Index& page, size_t block, std::span<const uint32_t> columns,
                            std::span<const Type> types, const decltype(ScanSpec::fields)& fields) {
  const size_t stored_columns = page.zones.columns.size();
  std::vector<std::pair<uint32_t, size_t>> wanted;  // In file order, each with its place in the result.
  wanted.reserve(columns.size());
  for (size_t place = 0; place < columns.size(); ++place) wanted.emplace_back(columns[place], place);
  std::ranges::sort(wanted);

  Batch batch{std::vector<Column>(columns.size()), page.rows[block]};
  Bytes span;
  uint64_t span_offset = 0;
  for (size_t i = 0; i < wanted.size(); ++i) {
    const auto [column, place] = wanted[i];
    if (column >= stored_columns) {
      batch.columns[place] = Column::all_null(types[column], batch.rows);
      continue;
    }
    const Location location = location_of(page, block, column);
    if (location.offset >= span_offset + span.size()) {
      uint64_t end = span_offset = location.offset;
      for (size_t j = i; j < wanted.size() && wanted[j].first < stored_columns; ++j) {
        const Location next = location_of(page, block, wanted[j].first);
        if (next.offset > end + kGapBytesMax) break;
        end = next.offset + next.size;
      }
      span = read_bytes(span_offset, end - span_offset, kReadAheadBytes);
    }
    const auto field = fields.find(place);
    batch.columns[place] =
        decode_column(span.slice(location.offset - span_offset, location.size), page, block, column,
                      field == fields.end() ? std::string_view() : field->second);
  }
  return batch;
}

std::shared_ptr<const Column> ComponentReader::read_cached(const Index& page, size_t block, uint32_t column) {
  const Location location = location_of(page, block, column);
  return component_->folder->storage().cache.get<Column>({info().file, location.offset}, [&] {
    return decode_column(read_bytes(location.offset, location.size), page, block, column);
  });
}

std::shared_ptr<File> export_file(ComponentPtr component) {
  return std::make_shared<ExportedFile>(std::move(component));
}

}  // namespace millrace::lsm
