#include "format/parquet/file_reader.h"

#include "format/parquet/chunk_reader.h"
#include "format/printable.h"
#include "format/record_size.h"

namespace millrace::format::parquet {
namespace {

constexpr size_t kHeaderPieceBytes = 256;
constexpr size_t kDecoderBytes = size_t{16} << 10;  // What a field takes besides its pages.
constexpr size_t kRowBytesMax = 2 * kRecordTextBytesMax;
constexpr size_t kPieceRowsMax = size_t{1} << 16;

// Where a field's next rows come from.
struct Source {
  const FileField* field = nullptr;
  double string_bytes_per_row = 0;  // Lately.
  std::unique_ptr<ChunkReader> chunk;
  // Or, once the chunk is gone, the next of its pieces in the spool file. Each ends with the next one's size.
  uint64_t spooled_at = 0;
  uint64_t spooled_bytes = 0;
  uint64_t spooled_end = 0;
  Column ready;  // Rows that have been read, and that other fields have yet to reach.
  size_t ready_string_bytes = 0;
};

Column joined(const Column& first, const Column& second) {
  if (first.values.empty()) return second;
  ColumnBuilder both(second.type);
  both.append(first, 0, first.size());
  both.append(second, 0, second.size());
  return both.view();
}

}  // namespace

size_t string_bytes_of(const Column& column) {
  if (column.type.layout() != Layout::kString) return 0;
  size_t bytes = 0;
  for (size_t row = 0, rows = column.size(); row < rows; ++row)
    bytes += column.is_null(row) ? 0 : column.string(row).size();
  return bytes;
}

ReadLimits ReadLimits::within(size_t memory_bytes) {
  const ReadLimits most;
  return {.field_bytes = std::min(memory_bytes / 8, most.field_bytes),
          .other_fields_bytes = std::min(memory_bytes / 64, most.other_fields_bytes)};
}

class FileReader::Impl {
 public:
  Impl(InputFile file, ReadLimits limits, MakeSpoolFile make_file)
      : file_(std::move(file)), limits_(limits), make_file_(std::move(make_file)) {}

  const Footer& footer() const { return footer_; }
  size_t memory_bytes() const { return memory_bytes_ + footer_.memory_bytes(); }

  void select(std::span<const size_t> fields) {
    for (const size_t field : fields) sources_.push_back({&footer_.fields()[field]});
  }

  std::optional<Batch> read(size_t rows_max, size_t bytes_max) {
    if (rows_left_ == 0) {
      if (!footer_.next_row_group()) return std::nullopt;
      if (!begin_row_group(bytes_max)) return Batch();
    }
    if (!to_spool_.empty()) return spool(rows_max, bytes_max), Batch();
    size_t bytes = 0;
    const Batch first = read_in_group(rows_max, bytes_max, bytes);
    // Small batches are dear in every later stage, so small row groups are joined.
    std::optional<BatchBuilder> all;
    for (size_t rows = first.rows; rows_left_ == 0 && 2 * rows < rows_max && 2 * bytes < bytes_max &&
                                   footer_.next_row_group() && begin_row_group(bytes_max);
         rows = all->size()) {
      if (!all) all.emplace(types_of(first)).append(first);
      all->append(read_in_group(rows_max - rows, bytes_max - bytes, bytes));
    }
    return all ? all->view() : first;
  }

 private:
  template <class Action>
  auto naming(const Source& source, Action action) const try {
    return action();
  } catch (const Error& error) {
    if (!error.is(kBadFile) && !error.is(sqlstate::kUnsupported) && !error.is(sqlstate::kLimitExceeded))
      throw;
    throw Error(error.code(), "field \"{}\", from row {} on: {}", printable(source.field->name, 100),
                rows_given_ + 1, error.message());
  }

  // Returns whether its rows can be read at once.
  bool begin_row_group(size_t bytes_max) {
    spool_.reset();
    std::vector<ChunkPlace> places;
    for (Source& source : sources_) {
      source.chunk.reset();
      places.push_back(naming(source, [&] { return footer_.place_of(*source.field); }));
    }
    rows_left_ = places.front().rows;
    const uint64_t begin = std::ranges::min(places, {}, &ChunkPlace::begin).begin;
    const uint64_t size = std::ranges::max(places, {}, &ChunkPlace::end).end - begin;
    file_.keep(begin, size <= bytes_max ? size : 0);
    for (size_t index = 0; Source& source : sources_) naming(source, [&] { open(source, places[index++]); });

    const size_t needed = choose_what_to_spool();
    // It grows in strides, so that row groups of about one size do not each cost a step.
    const bool is_covered = needed <= std::max(memory_bytes_, bytes_max);
    if (needed > memory_bytes_) memory_bytes_ = needed + needed / 8;
    return is_covered && to_spool_.empty();
  }

  void open(Source& source, ChunkPlace place) {
    source.chunk = std::make_unique<ChunkReader>(file_, headers_, *source.field, place);
    const size_t needed = source.chunk->held_bytes() + source.chunk->passing_bytes();
    if (needed <= limits_.field_bytes) return;
    throw Error(
        sqlstate::kLimitExceeded,
        "its Parquet pages claim {} MiB of memory, and at most {} MiB are allowed here; write smaller "
        "pages or row groups{}",
        1 + (needed >> 20), limits_.field_bytes >> 20,
        needed <= ReadLimits().field_bytes ? ", or use `millrace feed` on a machine with more memory" : "");
  }

  // The largest field stays in memory, since it would need as much to be spooled. So do the smallest, as far
  // as they fit. Returns the memory that the row group then takes.
  size_t choose_what_to_spool() {
    std::vector<Source*> by_size;
    size_t passing = 0;
    for (Source& source : sources_) {
      by_size.push_back(&source);
      passing = std::max(passing, source.chunk->passing_bytes());
    }
    std::ranges::sort(by_size, {}, [](const Source* source) { return source->chunk->held_bytes(); });
    size_t others = 0;
    for (Source* const source : std::span(by_size).first(by_size.size() - 1)) {
      if (make_file_ && others + source->chunk->held_bytes() > limits_.other_fields_bytes) {
        to_spool_.push_back(source);
      } else {
        others += source->chunk->held_bytes();
      }
    }
    return by_size.back()->chunk->held_bytes() + others + passing + 2 * to_spool_.size() * piece_bytes() +
           sources_.size() * std::min<uint64_t>(kDecoderBytes, 16 * rows_left_);
  }

  size_t piece_bytes() const { return limits_.other_fields_bytes / 4 / sources_.size(); }

  // Does a step's worth. The other fields have not begun, so their memory is free meanwhile.
  void spool(size_t rows_max, size_t bytes_max) {
    if (!spool_) spool_ = make_file_();
    for (size_t done = 0; done < 8 * bytes_max && !to_spool_.empty();) {
      Source& source = *to_spool_.back();
      const size_t rows = std::clamp(piece_bytes() / source.field->type.width(),
                                     std::min<size_t>(rows_max, 16), kPieceRowsMax);
      const bool is_first = source.chunk->rows_left() == rows_left_;
      const Column piece = naming(source, [&] { return source.chunk->read(rows, piece_bytes()); });
      const Bytes encoded = to_bytes(piece);
      const uint64_t size = encoded.size();
      Buffer stored;
      if (!is_first) stored.put(size);
      stored.append(encoded.view());
      const uint64_t offset = spool_->append(stored.view());
      if (is_first) std::tie(source.spooled_at, source.spooled_bytes) = std::pair(offset, size);
      source.spooled_end = offset + stored.size();
      done += piece.memory_bytes();
      if (source.chunk->rows_left() > 0) continue;
      source.chunk.reset();
      to_spool_.pop_back();
    }
  }

  Column unspool(Source& source) const {
    const uint64_t size = source.spooled_bytes;
    const bool is_last = source.spooled_at + size == source.spooled_end;
    const Bytes stored = spool_->read(source.spooled_at, size + (is_last ? 0 : sizeof size));
    source.spooled_at += stored.size();
    if (!is_last) std::memcpy(&source.spooled_bytes, stored.data() + size, sizeof size);
    return from_bytes<Column>(stored.slice(0, size));
  }

  // Reads until the field has that many rows ready, or more than that many bytes of strings.
  void fill(Source& source, size_t rows, size_t bytes_max) {
    while (source.ready.size() < rows && source.ready_string_bytes <= bytes_max) {
      const Column more =
          source.chunk ? source.chunk->read(rows - source.ready.size(), bytes_max) : unspool(source);
      const size_t bytes = string_bytes_of(more);
      source.string_bytes_per_row = static_cast<double>(bytes) / static_cast<double>(more.size());
      source.ready_string_bytes += bytes;
      source.ready = joined(source.ready, more);
    }
  }

  static Column take(Source& source, size_t rows, size_t& bytes) {
    bytes += rows * source.ready.type.width();
    if (rows == source.ready.size()) {
      bytes += std::exchange(source.ready_string_bytes, 0);
      return std::exchange(source.ready, {});
    }
    const Column taken = source.ready.slice(0, rows);
    source.ready = source.ready.slice(rows, source.ready.size());
    const size_t string_bytes = string_bytes_of(taken);
    source.ready_string_bytes -= string_bytes;
    bytes += string_bytes;
    return taken.type.layout() == Layout::kString ? without_unused_strings(taken) : taken;
  }

  // The rows are as many as should fit, going by the last ones. A field whose strings turn out far longer
  // gives fewer, and the other fields keep the rest for the next batch. Adds the batch's size to `bytes`.
  Batch read_in_group(size_t rows_max, size_t bytes_max, size_t& bytes) {
    double row_bytes = 0;
    for (const Source& source : sources_)
      row_bytes += static_cast<double>(std::max(source.field->type.width(), source.field->width)) +
                   source.string_bytes_per_row;
    const size_t planned = std::min<uint64_t>(
        {rows_left_, rows_max, 1 + static_cast<size_t>(static_cast<double>(bytes_max) / row_bytes)});
    Batch batch{.rows = planned};
    size_t ready_bytes = 0;
    for (Source& source : sources_) {
      const double expected = source.string_bytes_per_row * static_cast<double>(planned - 1);
      const size_t share = bytes_max / sources_.size() + static_cast<size_t>(1.5 * expected);
      naming(source, [&] { fill(source, batch.rows, share); });
      batch.rows = std::min(batch.rows, source.ready.size());
      ready_bytes += source.ready_string_bytes;
      // Each field passes its share by one value at most.
      if (ready_bytes > 8 * bytes_max + limits_.other_fields_bytes + kRowBytesMax) {
        throw Error(sqlstate::kLimitExceeded, "from row {} on, records are far longer than 1 MiB",
                    rows_given_ + 1);
      }
    }
    for (Source& source : sources_) batch.columns.push_back(take(source, batch.rows, bytes));
    rows_left_ -= batch.rows;
    rows_given_ += batch.rows;
    return batch;
  }

  InputFile file_;
  ReadLimits limits_;
  MakeSpoolFile make_file_;
  Footer footer_{file_};
  ThriftReader headers_{file_, kHeaderPieceBytes, "a page's header"};
  std::vector<Source> sources_;
  size_t memory_bytes_ = 0;
  uint64_t rows_given_ = 0;

  // Of the current row group.
  uint64_t rows_left_ = 0;
  std::vector<Source*> to_spool_;
  std::unique_ptr<SpoolFile> spool_;
};

FileReader::FileReader(InputFile file, ReadLimits limits, MakeSpoolFile make_file)
    : impl_(std::make_unique<Impl>(std::move(file), limits, std::move(make_file))) {}
FileReader::~FileReader() = default;

const std::vector<FileField>& FileReader::fields() const { return impl_->footer().fields(); }
uint64_t FileReader::rows() const { return impl_->footer().rows(); }
void FileReader::select(std::span<const size_t> fields) { impl_->select(fields); }
std::optional<Batch> FileReader::read(size_t rows_max, size_t bytes_max) {
  return impl_->read(rows_max, bytes_max);
}
size_t FileReader::memory_bytes() const { return impl_->memory_bytes(); }

}  // namespace millrace::format::parquet
