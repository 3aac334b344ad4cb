#include "lsm/packed_rows.h"

#include "column/integers.h"
#include "column/prefetch.h"
#include "lsm/keys.h"

namespace millrace::lsm {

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
  const Chunk& chunk = *chunks_[begin / chunk_rows_];
  if (column >= chunk.size()) return Column::all_null(tail_.columns[column].type, end - begin);
  const size_t first = begin % chunk_rows_;
  return end - begin == chunk_rows_ ? chunk[column].unpack()
                                    : chunk[column].unpack().slice(first, first + end - begin);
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
  const Chunk& chunk = *chunks_[row / chunk_rows_];
  if (column < chunk.size()) chunk[column].prefetch();
}

Batch PackedRows::View::take(RowSpan rows) const {
  const size_t begin = rows.empty() ? size() : rows.front();
  const size_t end = rows.empty() ? size() : rows.back() + 1;
  Rows offsets(rows.begin(), rows.end());
  for (uint32_t& offset : offsets) offset -= begin;
  Batch batch{.rows = rows.size()};
  for (uint32_t column = 0; column < column_count(); ++column)
    batch.columns.push_back(read(column, begin, end).take(offsets));
  return batch;
}

PackedRows::PackedRows(std::span<const Type> types, size_t chunk_rows)
    : chunk_rows_(chunk_rows), types_(types.begin(), types.end()), tail_(types) {}

// A buffer moves only when it grows.
void PackedRows::after_change() {
  const size_t bytes = tail_.memory_bytes();
  if (std::exchange(tail_bytes_, bytes) != bytes) storage_ = nullptr;
}

void PackedRows::append(const Batch& batch, RowSpan rows) {
  tail_.append(batch, rows);
  size_ += rows.size();
  after_change();
}

void PackedRows::settle(size_t rows) {
  if (rows < packed_rows_ + chunk_rows_) return;
  if (!chunks_) chunks_ = std::make_shared<std::deque<Chunk>>();
  const BatchBuilder old = std::exchange(tail_, BatchBuilder(types_));
  const Batch tail = old.borrow();
  size_t done = 0;
  for (; packed_rows_ + chunk_rows_ <= rows; packed_rows_ += chunk_rows_, done += chunk_rows_) {
    Chunk& chunk = chunks_->emplace_back();
    chunk.reserve(types_.size());
    for (const Column& column : tail.columns)
      packed_bytes_ += chunk.emplace_back(column.slice(done, done + chunk_rows_), arena_).memory_bytes();
    *chunk_addresses_.extend<const Chunk*>(1) = &chunk;
  }
  // The next chunk will probably overshoot by about as much.
  tail_.reserve(chunk_rows_ + chunk_rows_ / 4);
  tail_.append(tail, done, tail.rows);
  storage_ = nullptr;
  after_change();
}

void PackedRows::truncate(size_t rows) {
  size_ = rows;
  tail_.truncate(rows - packed_rows_);
}

void PackedRows::add_column(Type type) {
  types_.push_back(type);
  tail_.add_column(type);
  after_change();
}

PackedRows::View PackedRows::view(size_t rows) const {
  if (!storage_)
    storage_ = std::make_shared<std::tuple<Batch, Bytes, std::shared_ptr<void>>>(
        tail_.view(), chunk_addresses_.share(), chunks_);
  View view;
  view.chunk_rows_ = chunk_rows_;
  view.chunks_ = elements<const Chunk* const>(chunk_addresses_);
  view.tail_ = rows < size_ ? tail_.borrow().slice(0, rows - packed_rows_) : tail_.borrow();
  view.storage_ = storage_;
  return view;
}

void PackedRows::prefetch(size_t row, int depth) const {
  if (row >= packed_rows_) return;
  const Chunk* const* address = &elements<const Chunk* const>(chunk_addresses_)[row / chunk_rows_];
  if (depth == 0) return __builtin_prefetch(static_cast<const void*>(address));
  if (depth == 1) return __builtin_prefetch(*address);
  const Chunk& chunk = **address;
  if (depth == 2) return millrace::prefetch(chunk.data(), chunk.size() * sizeof(PackedColumn));
  for (const PackedColumn& column : chunk) column.prefetch(row % chunk_rows_);
}

void PackedRows::load(size_t row, BorrowedRow& record) const {
  if (row >= packed_rows_) {
    record.batch = tail_.borrow();
    record.row = row - packed_rows_;
    for (const Column& column : record.batch.columns) column.prefetch(record.row, record.row + 1);
    return;
  }
  const Chunk& chunk = *elements<const Chunk* const>(chunk_addresses_)[row / chunk_rows_];
  row %= chunk_rows_;
  record.start(chunk.size());
  for (size_t i = 0; i < chunk.size(); ++i) record.batch.columns.push_back(chunk[i].at(row, record.cells[i]));
}

}  // namespace millrace::lsm
