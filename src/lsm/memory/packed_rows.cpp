#include "lsm/memory/packed_rows.h"

#include "column/dense_rows.h"
#include "column/integers.h"
#include "column/prefetch.h"
#include "lsm/rows/keys.h"

namespace millrace::lsm {
namespace {

using Chunk = PackedRows::Chunk;

// Unpacked, and apart from the characters of strings.
constexpr size_t kChunkBytesMax = size_t{2} << 20;
// With more than this, rows are packed however few they are. A tail takes three times its size as it grows.
constexpr size_t kTailCharsMax = size_t{2} << 20;

size_t rows_per_chunk(std::span<const Type> types, size_t rows_max) {
  return std::min(rows_max, kChunkBytesMax / slot_bytes(types) + 1);
}

size_t chars_of(const Batch& batch) {
  size_t chars = 0;
  for (const Column& column : batch.columns) chars += column.strings.chars.size();
  return chars;
}

// They are about equally long, so the first guess is seldom far off.
const Chunk* likely_chunk(std::span<const Chunk> chunks, size_t packed_rows, size_t row) {
  return &chunks[row * chunks.size() / packed_rows];
}

const Chunk& chunk_of(std::span<const Chunk> chunks, size_t packed_rows, size_t row) {
  const Chunk* chunk = likely_chunk(chunks, packed_rows, row);
  while (row < chunk->begin) --chunk;
  while (row >= chunk->end) ++chunk;
  return *chunk;
}

}  // namespace

size_t PackedRows::View::chunk_end(size_t row) const {
  return row < packed_rows() ? chunk_of(chunks_, packed_rows(), row).end
                             : std::min(size(), row + 2 * chunk_rows_);
}

size_t PackedRows::View::row_bytes(size_t row) const {
  if (row >= packed_rows()) return chars_of(tail_) / tail_.rows;
  const Chunk& chunk = chunk_of(chunks_, packed_rows(), row);
  size_t bytes = 0;
  for (const PackedColumn& column : std::span(chunk.columns, chunk.column_count))
    bytes += column.memory_bytes();
  return bytes / (chunk.end - chunk.begin);
}

Column PackedRows::View::read_within_chunk(uint32_t column, size_t begin, size_t end) const {
  if (begin >= packed_rows()) {
    const Column part = tail_.columns[column].slice(begin - packed_rows(), end - packed_rows());
    const auto shared = [this](const Bytes& bytes) {
      return bytes.empty() ? bytes : Bytes(storage_, bytes.view());
    };
    return {part.type,
            shared(part.values),
            shared(part.nulls),
            {shared(part.strings.offsets), shared(part.strings.chars)}};
  }
  const Chunk& chunk = chunk_of(chunks_, packed_rows(), begin);
  if (column >= chunk.column_count) return Column::all_null(tail_.columns[column].type, end - begin);
  const Column whole = chunk.columns[column].unpack();
  return end - begin == whole.size() ? whole : whole.slice(begin - chunk.begin, end - chunk.begin);
}

Column PackedRows::View::read(uint32_t column, size_t begin, size_t end) const {
  if (end <= chunk_end(begin) || begin >= packed_rows()) return read_within_chunk(column, begin, end);
  ColumnBuilder all(tail_.columns[column].type);
  all.reserve(end - begin);
  for (size_t next; begin < end; begin = next) {
    next = std::min(end, chunk_end(begin));
    all.append(read_within_chunk(column, begin, next), 0, next - begin);
  }
  return all.view();
}

Batch PackedRows::View::read(std::span<const uint32_t> columns, size_t begin, size_t end) const {
  Batch batch{.rows = end - begin};
  batch.columns.reserve(columns.size());
  for (const uint32_t column : columns) batch.columns.push_back(read(column, begin, end));
  return batch;
}

void PackedRows::View::prefetch(uint32_t column, size_t row) const {
  if (row >= packed_rows()) return;
  const Chunk& chunk = chunk_of(chunks_, packed_rows(), row);
  if (column < chunk.column_count) chunk.columns[column].prefetch();
}

std::vector<RowSpan> PackedRows::View::by_chunk(RowSpan rows) const {
  std::vector<RowSpan> parts;
  for (; !rows.empty(); rows = rows.subspan(parts.back().size()))
    parts.emplace_back(rows.begin(), std::ranges::lower_bound(rows, chunk_end(rows.front())));
  return parts;
}

Column PackedRows::View::take(uint32_t column, RowSpan rows) const {
  Rows offsets(rows.begin(), rows.end());
  for (uint32_t& offset : offsets) offset -= rows.front();
  return read_within_chunk(column, rows.front(), rows.back() + 1).take(offsets);
}

Batch PackedRows::View::take(RowSpan rows) const {
  BatchBuilder taken(types_of(tail_));
  taken.reserve(rows.size());
  for (const RowSpan part : by_chunk(rows)) {
    for (uint32_t column = 0; column < column_count(); ++column)
      taken[column].append(take(column, part), 0, part.size());
  }
  return taken.view();
}

PackedRows::PackedRows(std::span<const Type> types, size_t chunk_rows)
    : chunk_rows_(rows_per_chunk(types, chunk_rows)), types_(types.begin(), types.end()), tail_(types) {}

// A buffer moves only when it grows.
void PackedRows::after_change() {
  const size_t bytes = tail_.memory_bytes();
  if (std::exchange(tail_bytes_, bytes) != bytes) storage_ = nullptr;
}

std::span<const Chunk> PackedRows::chunks() const { return elements<const Chunk>(chunks_); }

size_t PackedRows::next_chunk_rows(size_t rows) const {
  if (rows < chunk_rows_ - chunk_rows_ / 4) return 0;
  return rows < 2 * chunk_rows_ ? rows : chunk_rows_;
}

void PackedRows::add_chunk(size_t rows, const std::function<Column(size_t)>& column) {
  if (!packed_) packed_ = std::make_shared<std::vector<std::vector<PackedColumn>>>();
  std::vector<PackedColumn>& columns = packed_->emplace_back();
  columns.reserve(types_.size());
  for (size_t i = 0; i < types_.size(); ++i)
    packed_bytes_ += columns.emplace_back(column(i), arena_).memory_bytes();
  const auto begin = static_cast<uint32_t>(std::exchange(packed_rows_, packed_rows_ + rows));
  chunks_.put(Chunk{columns.data(), static_cast<uint32_t>(columns.size()), begin,
                    static_cast<uint32_t>(packed_rows_)});
  storage_ = nullptr;
}

// Rows that can be packed at once pass through one column's worth of memory, which stays in the cache.
void PackedRows::append(const Batch& batch, RowSpan rows, size_t settled) {
  settle(std::min(settled, size_));
  size_ += rows.size();
  while (const size_t count = next_chunk_rows(std::min(settled, size_) - packed_rows_)) {
    const Batch tail = tail_.borrow();
    const RowSpan added = rows.first(count - tail.rows);
    std::vector<uint64_t> masks;
    const DenseRows dense(added, masks);
    add_chunk(count, [&](size_t i) {
      ColumnBuilder column(types_[i]);
      column.reserve(count);
      column.append(tail.columns[i], 0, tail.rows);
      i < batch.columns.size() ? column.append(batch.columns[i], dense) : column.add_nulls(added.size());
      return column.view();
    });
    if (tail.rows > 0) tail_ = BatchBuilder(types_);
    rows = rows.subspan(added.size());
  }
  if (!rows.empty()) tail_.append(batch, rows);
  after_change();
}

void PackedRows::settle(size_t rows) {
  if (next_chunk_rows(rows - packed_rows_) == 0) {
    if (tail_bytes_ <= kTailCharsMax || chars_of(tail_.borrow()) <= kTailCharsMax) return;
    // The rest of the tail is copied, so that must be the smaller part.
    if (rows - packed_rows_ <= size_ - rows) return;
  }
  const BatchBuilder old = std::exchange(tail_, BatchBuilder(types_));
  const Batch tail = old.borrow();
  size_t done = 0;
  const auto pack = [&](size_t count) {
    add_chunk(count, [&](size_t i) { return tail.columns[i].slice(done, done + count); });
    done += count;
  };
  while (const size_t count = next_chunk_rows(rows - packed_rows_)) pack(count);
  if (done == 0) pack(rows - packed_rows_);
  tail_.append(tail, done, tail.rows);
  after_change();
}

void PackedRows::truncate(size_t rows) {
  size_ = rows;
  tail_.truncate(rows - packed_rows_);
}

void PackedRows::add_column(Type type) {
  types_.push_back(type);
  chunk_rows_ = rows_per_chunk(types_, chunk_rows_);
  tail_.add_column(type);
  after_change();
}

PackedRows::View PackedRows::view(size_t rows) const {
  if (!storage_)
    storage_ = std::make_shared<std::tuple<Batch, Bytes, std::shared_ptr<void>>>(tail_.view(),
                                                                                 chunks_.share(), packed_);
  View view;
  view.chunk_rows_ = chunk_rows_;
  view.chunks_ = chunks();
  view.tail_ = rows < size_ ? tail_.borrow().slice(0, rows - packed_rows_) : tail_.borrow();
  view.storage_ = storage_;
  return view;
}

void PackedRows::prefetch(size_t row, int depth) const {
  if (row >= packed_rows_) return;
  if (depth == 0) return __builtin_prefetch(likely_chunk(chunks(), packed_rows_, row));
  const Chunk& chunk = chunk_of(chunks(), packed_rows_, row);
  for (const PackedColumn& column : std::span(chunk.columns, chunk.column_count))
    depth == 1 ? __builtin_prefetch(&column) : column.prefetch(row - chunk.begin);
}

void PackedRows::load(size_t row, BorrowedRow& record) const {
  if (row >= packed_rows_) {
    record.cells.clear();
    for (const Batch tail = tail_.borrow(); const Column& column : tail.columns)
      record.cells.push_back(Cell::of(column, row - packed_rows_));
    return;
  }
  const Chunk& chunk = chunk_of(chunks(), packed_rows_, row);
  record.cells.resize(chunk.column_count);
  for (size_t i = 0; i < chunk.column_count; ++i) record.cells[i] = chunk.columns[i].at(row - chunk.begin);
}

}  // namespace millrace::lsm
