#include "lsm/disk/component_writer.h"

#include <numeric>

#include "column/encoding.h"
#include "lsm/disk/summary_writer.h"
#include "lsm/rows/keys.h"

namespace millrace::lsm {
namespace {

constexpr std::string_view kMagic = "Millrace";

constexpr size_t kStripeBytes = 384 << 10;  // A merge holds one of each input.
// Past this a file is written as it is made, and not kept in memory for its first readers.
constexpr size_t kBufferedBytesMax = 16 << 20;

// One column of several blocks.
struct EncodedBlocks {
  Buffer bytes;
  std::vector<size_t> ends;
  Column zones;

  Bytes block(size_t i) const {
    const size_t begin = i == 0 ? 0 : ends[i - 1];
    return bytes.share().slice(begin, ends[i] - begin);
  }
};

// Calls `visit(block, values, encoded size)` for each.
EncodedBlocks encode_blocks(const NarrowColumn& column, Type type, std::span<const RowSpan> blocks,
                            bool sorted, auto visit) {
  EncodedBlocks encoded;
  ColumnBuilder zones(type);
  for (const RowSpan rows : blocks) {
    const Column values = column.take(rows);
    const size_t start = encoded.bytes.size();
    encode_values(values, Effort::kThorough, encoded.bytes);
    visit(encoded.ends.size(), values, encoded.bytes.size() - start);
    if (encoded.ends.empty())
      encoded.bytes.reserve(encoded.bytes.size() * (blocks.size() + blocks.size() / 8));
    encoded.ends.push_back(encoded.bytes.size());
    add_zone(values, sorted, zones);
  }
  encoded.zones = zones.view();
  return encoded;
}

std::vector<Type> order_types(const Shape& shape) {
  std::vector<Type> types;
  for (const uint32_t column : shape.order()) types.push_back(shape.types[column]);
  return types;
}

}  // namespace

ComponentWriter::IndexBuilder::IndexBuilder(const Shape& shape)
    : first_keys(order_types(shape)), zones(shape.types) {}

ComponentWriter::ComponentWriter(std::shared_ptr<Component> component, Shape shape)
    : component_(std::move(component)),
      shape_(std::move(shape)),
      order_(shape_.order()),
      file_(component_->folder, component_->info.file, !component_->info.merged),
      root_(shape_),
      page_(shape_) {
  component_->info.extent = kNoTime;
  file_.append(kMagic);
  file_.append(to_bytes(kFormatVersion).view());
  if (component_->info.merged && component_->info.kind == ComponentKind::kRecords && !shape_.key.empty()) {
    summary_ = std::make_unique<SummaryWriter>(shape_, component_->folder->storage(),
                                               std::bind_front(&ComponentWriter::put, this));
  }
}

ComponentWriter::~ComponentWriter() = default;

std::vector<RowSpan> ComponentWriter::cut_blocks(std::span<const std::optional<NarrowColumn>> columns,
                                                 RowSpan rows) const {
  size_t fixed_bytes = 0;
  size_t all_chars = 0;
  std::vector<const NarrowColumn*> texts;
  for (size_t i = 0; i < columns.size(); ++i) {
    fixed_bytes += shape_.types[i].width();
    if (!columns[i]) continue;
    texts.push_back(&*columns[i]);
    all_chars += columns[i]->strings().chars.size();
  }
  // A block has each string once, so small dictionaries need no counting.
  std::erase_if(texts, [&](const NarrowColumn* column) {
    return column->strings().chars.size() <=
           kBlockBytesMax / (all_chars <= kBlockBytesMax ? 4 : 4 * columns.size());
  });
  const size_t rows_max = std::min(block_rows(), kBlockBytesMax / fixed_bytes + 1);

  std::vector<RowSpan> blocks;
  while (!rows.empty()) {
    // A short last block joins the one before it.
    size_t count = rows.size() < rows_max + rows_max / 2 ? rows.size() : rows_max;
    for (size_t i = 0, chars = 0; i < count && !texts.empty(); ++i) {
      for (const NarrowColumn* column : texts) chars += column->string(rows[i]).size();
      if (chars > kBlockBytesMax) count = i + 1;
    }
    blocks.push_back(rows.first(count));
    rows = rows.subspan(count);
  }
  return blocks;
}

void ComponentWriter::add(const RowSource& source) {
  const size_t buffered_bytes_max = component_->folder->storage().affordable(kBufferedBytesMax);
  if (source.pieces.empty()) return;
  file_.write_some();
  const auto pieces_of = [&](uint32_t i) { return source.column(i, shape_.types[i]); };
  std::vector<std::optional<NarrowColumn>> made(shape_.types.size());
  const Rows rows = [&] {
    Batch keys{.rows = pieces_of(0).rows()};
    for (const uint32_t i : std::span(order_).first(order_.size() - (source.in_time_order ? 1 : 0))) {
      keys.columns.push_back(pieces_of(i).join());
      if (shape_.types[i].layout() == Layout::kString) made[i].emplace(keys.columns.back());
    }
    return sorted_by(keys, consecutive(keys.columns.size()));
  }();
  // Cutting blocks needs the lengths of strings.
  for (uint32_t i = 0; i < made.size(); ++i) {
    if (shape_.types[i].layout() == Layout::kString && !made[i]) made[i].emplace(pieces_of(i));
  }
  const std::vector<RowSpan> blocks = cut_blocks(made, rows);
  if (summary_) {
    summary_->begin_blocks(blocks.size(), [&](size_t block) {
      Batch keys{.rows = blocks[block].size()};
      for (const uint32_t i : order_)
        keys.columns.push_back((made[i] ? *made[i] : made[i].emplace(pieces_of(i))).take(blocks[block]));
      return keys;
    });
  }
  const auto encode = [&](uint32_t i, const NarrowColumn& column, size_t first, size_t count) {
    return encode_blocks(column, shape_.types[i], std::span(blocks).subspan(first, count), i == order_[0],
                         [&](size_t block, const Column& values, size_t bytes) {
                           if (summary_) summary_->add(first + block, i, values, bytes);
                         });
  };

  Rows edge_rows;  // The first of each block, and the last of all.
  for (const RowSpan block : blocks) edge_rows.push_back(block.front());
  edge_rows.push_back(rows.back());
  Batch edges{.rows = edge_rows.size()};
  std::vector<EncodedBlocks> columns;
  columns.reserve(made.size());
  for (uint32_t i = 0; i < made.size(); ++i) {
    const NarrowColumn column = made[i] ? *std::exchange(made[i], {}) : NarrowColumn(pieces_of(i));
    // Each block has a dictionary of its own, so together they may take far more than the column does.
    const size_t chars = column.strings().chars.size();
    if (chars * blocks.size() > buffered_bytes_max / made.size()) made[i] = column;
    columns.push_back(made[i] ? EncodedBlocks() : encode(i, column, 0, blocks.size()));
    edges.columns.push_back(column.take(edge_rows));
  }
  edges = project(edges, order_);

  size_t bytes = stripe_bytes_ + kDirectAlignment;
  for (const EncodedBlocks& column : columns)
    bytes += column.bytes.size() + (blocks.size() + 16) * kIndexEntryBytes;
  const Tuning& tuning = component_->folder->storage().tuning;
  const bool is_buffered = bytes <= buffered_bytes_max;
  if (is_buffered) file_.reserve(bytes);
  for (size_t block = 0; block < blocks.size(); ++block) {
    page_.rows.push_back(blocks[block].size());
    page_.first_keys.append(edges, block, block + 1);
    for (size_t i = 0; i < columns.size(); ++i) {
      if (made[i]) columns[i] = encode(i, *made[i], block, 1);
      const size_t at = made[i] ? 0 : block;
      stripe_bytes_ += stripe_.emplace_back(columns[i].block(at)).size();
      page_.zones[i].append(columns[i].zones, 2 * at, 2 * at + 2);
    }
    if (stripe_bytes_ >= kStripeBytes) end_stripe();
    if (page_.rows.size() == tuning.page_blocks) end_page();
    if (!is_buffered || file_.size() > buffered_bytes_max) file_.write_some();
  }
  if (summary_) summary_->end_blocks();
  last_key_ = edges.slice(blocks.size(), edges.rows);
  component_->info.rows += rows.size();
  component_->info.extent = hull(component_->info.extent, extent_of(columns[shape_.time].zones));
}

Location ComponentWriter::put(std::string_view bytes) {
  const uint64_t offset = file_.size();
  file_.append(bytes);
  return {offset, static_cast<uint32_t>(bytes.size()), checksum(bytes)};
}

void ComponentWriter::end_stripe() {
  const size_t first = page_.locations.size();
  page_.locations.resize(first + stripe_.size());
  for (size_t column = 0; column < shape_.types.size(); ++column) {
    for (size_t i = column; i < stripe_.size(); i += shape_.types.size())
      page_.locations[first + i] = put(stripe_[i].view());
  }
  for (size_t i = 0; i < stripe_.size(); ++i) {
    const uint32_t column = i % shape_.types.size();
    if (shape_.types[column].id == TypeId::kJsonb)
      locate_fields((first + i) / shape_.types.size(), column, stripe_[i]);
  }
  stripe_.clear();
  stripe_bytes_ = 0;
}

void ComponentWriter::locate_fields(uint32_t block, uint32_t column, const Bytes& encoded) {
  const uint64_t start = page_.locations[block * shape_.types.size() + column].offset;
  for (const auto& [path, bytes] : stored_fields(page_.rows[block], encoded)) {
    const Location location{start + (bytes.data() - encoded.data()), static_cast<uint32_t>(bytes.size()),
                            checksum(bytes.view())};
    page_.fields.push_back({block, column, path, location});
  }
}

void ComponentWriter::end_page() {
  end_stripe();
  const Index page = std::exchange(page_, IndexBuilder(shape_)).view();
  root_.rows.push_back(std::reduce(page.rows.begin(), page.rows.end()));
  root_.locations.push_back(put(to_bytes(page).view()));
  root_.first_keys.append(page.first_keys, 0, 1);
  for (size_t i = 0; i < shape_.types.size(); ++i) add_hull_of_zones(page.zones.columns[i], root_.zones[i]);
}

ComponentPtr ComponentWriter::finish() {
  if (component_->info.rows == 0) return nullptr;
  if (!page_.rows.empty()) end_page();
  component_->info.summary = summary_ ? summary_->finish() : Location();
  const Index root = root_.view();
  component_->info.root = put(to_bytes(root).view());
  file_.pad();
  const std::optional<Bytes> whole = file_.finish();
  component_->info.bytes = file_.size();
  component_->info.checksum = file_.checksum();
  Storage& storage = component_->folder->storage();
  if (whole &&
      whole->size() <= std::min(storage.tuning.fresh_file_bytes_max, storage.fresh_files.bytes_max() / 4)) {
    storage.fresh_files.put({component_->info.file, Component::kWrittenPlace}, *whole, whole->size());
  }

  BatchBuilder key_range(order_types(shape_));
  key_range.append(root.first_keys, Rows{0});
  key_range.append(last_key_, Rows{0});
  component_->info.key_range = to_bytes(key_range.view()).view();
  return component_;
}

}  // namespace millrace::lsm
