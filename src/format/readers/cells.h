// Records that have been cut into fields, but not yet parsed. Each syntax fills these, and they are then
// converted a column at a time, so that every inner loop sees one type.
#pragma once

#include <map>

#include "base/simd.h"
#include "column/builder.h"
#include "format/parse.h"
#include "format/printable.h"
#include "format/readers/field_names.h"
#include "format/readers/new_fields.h"
#include "format/readers/ordered_times.h"
#include "format/readers/other_times.h"
#include "format/readers/plain_values.h"
#include "format/readers/record_reader.h"
#include "format/scan.h"

namespace millrace::format {

inline constexpr std::string_view kBadRecord = "22P04";
inline constexpr std::string_view kUndeclaredField = "42703";
inline constexpr std::string_view kRepeatedField = "42701";

inline bool is_integer(Type type) { return type.id >= TypeId::kSmallint && type.id <= TypeId::kBigint; }
inline bool is_number(Type type) { return type.id >= TypeId::kSmallint && type.id <= TypeId::kDouble; }

// "-1.234,5" gives "-1234.5". Nothing unless any points are between groups of three digits.
std::optional<std::string> with_decimal_point(std::string_view text);
// Throws at "10:00 - 10:15", which as a timestamp has an offset of over ten hours.
void refuse_span_of_time(std::string_view text, const Options& values);

// Whether a time without an offset is refused in this column.
bool lacks_zone(const ReadOptions& options, size_t column);

class Cells {
 public:
  // A record with less text than this, and as little for its open column, cannot pass kRecordBytesMax.
  static constexpr size_t kLongBytes = kRecordBytesMax / 8;

  // For input that is not text. A step's records are these rows from `first_row` on.
  struct TypedRows {
    // By column, the values that need no parsing. Where one is NULL, or there are none, the cell counts.
    std::vector<std::optional<Column>> columns;
    size_t first_row = 0;
    // Gives what stands for a row's raw text. That lasts until the next call.
    std::function<std::string_view(size_t)> describe;
  };

  // What some input needs and does not have.
  struct Lack {
    std::string_view what;  // "column" or "field"
    std::string_view name;
    std::string advice;
  };

  explicit Cells(const ReadOptions& options);

  // Call between two steps, when the options have got more columns.
  void take_new_columns();

  const FieldNames& names() const { return *names_; }
  // As FieldNames::use_of(), for a field that the input has.
  FieldUse use_of(std::string_view field);
  NewFields& new_fields() { return new_fields_; }
  // What it holds from one step to the next.
  size_t remembered_bytes() const {
    return (ordered_times_ ? ordered_times_->memory_bytes() : 0) + other_times_.memory_bytes();
  }
  // Null unless the order of the rows places their local times.
  OrderedTimes* ordered_times() { return ordered_times_ ? &*ordered_times_ : nullptr; }
  OtherTimes& other_times() { return other_times_; }
  // Those of columns besides the event time, since the last call, in the order of their rows.
  std::vector<Doubt> take_other_doubts() { return std::exchange(other_doubts_, {}); }
  bool is_null_word(std::string_view text) const;
  Error undeclared_field(std::string_view name) const;
  // Of input that has the same fields in every record.
  std::optional<Lack> first_lack(std::span<const FieldUse> fields) const;

  // Call before a step that is meant for so much text.
  void begin_step(size_t text_bytes);
  size_t step_rows_max() const { return step_rows_max_; }
  // They must last until take().
  void set_typed(const TypedRows* typed) { typed_ = typed; }
  // Says that a typed value was a local time.
  void note_zone_used() { has_used_zone_ = true; }
  // Bounds the memory of a step, however short the records and however wide the table.
  bool full() const {
    return size() >= step_rows_max_ || records_.invalid.size() >= step_invalid_max_ ||
           step_growth_ >= kGrowthBytesMax;
  }

  // Gives each cell its column's default, or NULL.
  [[gnu::always_inline]] void make_absent(std::span<std::string_view> record) const {
    std::ranges::copy(absent_, record.begin());
  }

  // The next record's cells, one per column, all absent. A cell is NULL while its data() is null, and is
  // otherwise padded like a Buffer.
  [[gnu::always_inline]] std::span<std::string_view> begin_record() {
    const auto record = std::span(cells_).subspan(rows_ * width_, width_);
    make_absent(record);
    undeclared_.truncate(0);
    spellings_.clear();
    parts_.clear();
    fault_.reset();
    return record;
  }

  // Gives the record a field that is not a column. `json` is its value.
  void add_undeclared(std::string_view name, std::string_view json);
  // Gives it one of the fields that are joined to fill a column. `text` must last until the record ends.
  void add_part(size_t part, std::string_view text);
  // Makes the record invalid. The first cause is kept.
  void reject(Error cause);
  // For one whose typed values have over kLongBytes.
  void note_long_record() { long_rows_.push_back(rows_); }
  bool rejected() const { return fault_.has_value(); }
  // A record that is begun but never ended, because it is blank or not whole yet, leaves no trace.
  void end_record(uint64_t line, std::string_view raw) {
    if (raw.size() > kLongBytes || !undeclared_.empty() || !parts_.empty() || fault_) end_unusual_record(raw);
    origins_[rows_++] = {line, raw};
    if (rows_ == block_rows_) convert_block();
  }

  // Counts a row that has only separators.
  void skip_empty_row();
  // Says that a record of this step is read as it is because of others.
  void rest_on_others() { records_.rest_on_others = true; }

  // Takes the plain lines that `text` starts with, up to the end of a block, and returns their bytes.
  // `cut(text, record)` sets every cell from the first line and gives its size without its end, or else zero.
  template <class Cut>
  size_t add_plain_lines(std::string_view text, uint64_t& line, Cut cut) {
    const size_t first = rows_;
    const size_t taken = vectorized([this, text, cut, first_line = line, width = width_, end = block_rows_] {
      std::string_view rest = text;
      size_t row = rows_;
      std::string_view* record = &cells_[row * width];
      for (uint64_t number = first_line; row < end; ++row, ++number, record += width) {
        const size_t size = cut(rest, std::span(record, width));
        if (size == 0 || size > kLongBytes) break;
        const size_t newline = size + (rest.data()[size] == '\r' ? 1 : 0);
        if (newline >= rest.size() || rest[newline] != '\n') break;
        origins_[row] = {number, {rest.data(), size}};
        rest.remove_prefix(newline + 1);
      }
      rows_ = row;
      return text.size() - rest.size();
    });
    line += rows_ - first;
    if (rows_ == block_rows_) convert_block();
    return taken;
  }

  // A lasting copy of text that is not in the input as it stands, such as an unescaped string.
  std::string_view keep(std::string_view text);

  // Records since the last take().
  size_t size() const { return converted_rows_ + rows_; }
  // Makes room for that many more records.
  void reserve(size_t records) { builder_.reserve(std::min(size() + records, step_rows_max_)); }
  // The records since the last call. This and end_record() throw at an invalid one, unless those are kept and
  // it is surely only one.
  Records take();
  // In its place, for a step whose records are all valid, and have needed no cells.
  Records take_converted(Batch batch);

 private:
  static constexpr size_t kStepCellsMax = 200'000;
  static constexpr size_t kStepInvalidMax = 2000;
  static constexpr size_t kInvalidRowBytes = 512;
  static constexpr size_t kNarrowRowBytes = 256;
  // Fewer would be outweighed by what a batch takes for each column.
  static constexpr size_t kWideStepRowsMin = 16;
  // Records are parsed this many at a time, while they are still in the nearest cache.
  static constexpr size_t kBlockRowsMax = CellColumn::kRowsMax;
  static constexpr size_t kBlockCellsMax = 2048;

  struct Origin {
    uint64_t line;
    std::string_view raw;
  };

  struct Fault {
    Error cause;
    std::optional<size_t> column;
    bool lacks_zone = false;
  };

  // What is known of one column's values.
  struct Reader {
    ValueParser parser;
    std::optional<uint32_t> length_max;
    std::unique_ptr<KnownStrings> strings;
  };

  void lay_out_columns();
  void write_out_defaults();
  // Whether it is neither NULL nor the default.
  bool is_given(std::string_view cell, size_t column) const {
    return cell.data() != nullptr && cell.data() != absent_[column].data();
  }
  void end_unusual_record(std::string_view raw);
  void fill_open_column();
  void join_parts();
  void follow_conventions(size_t column);
  void convert_block();
  void refuse_large_records();
  void observe_event_times();
  void observe_other_times(size_t row, std::optional<int64_t> event_time);
  Doubt located(size_t row, size_t column, Doubt doubt) const;
  void convert_column(size_t column);
  void add_typed(size_t column, const Column& values);
  void convert_cell(size_t row, size_t column);
  std::string written_out(std::string_view cell, size_t row, size_t column);
  void parse(std::string_view cell, size_t row, size_t column);
  std::string_view raw_of(size_t row) const {
    return typed_ != nullptr ? typed_->describe(typed_->first_row + converted_rows_ + row)
                             : origins_[row].raw;
  }
  uint64_t series_of(size_t row) const;
  bool may_hide_records(size_t row, const Fault& fault) const;
  Error located(size_t row, const Fault& fault) const;

  const ReadOptions& options_;
  size_t generation_ = 0;
  size_t width_ = 0;
  size_t block_rows_ = 0;
  std::vector<Reader> readers_;
  Buffer defaults_;                       // As text.
  std::vector<std::string_view> absent_;  // The cells of a record without fields.
  size_t default_string_bytes_ = 0;
  std::optional<FieldNames> names_;
  NewFields new_fields_{options_};
  std::optional<LocalTimes>
      local_times_;  // Unless they are read as in PostgreSQL, as a reference table's are.
  std::optional<OrderedTimes> ordered_times_;
  bool has_used_zone_ = false;
  bool has_met_dropped_field_ = false;
  std::vector<size_t> other_time_columns_;
  OtherTimes other_times_{options_.values, options_.conventions};
  std::vector<Doubt> other_doubts_;

  uint64_t empty_rows_ = 0;

  // Of the step.
  Records records_;
  const TypedRows* typed_ = nullptr;
  BatchBuilder builder_{types_of(options_.schema)};
  size_t step_rows_max_ = 0;
  size_t step_invalid_max_ = 0;
  size_t converted_rows_ = 0;
  size_t step_growth_ = 0;  // See kGrowthBytesMax.

  // Of the block.
  std::vector<std::string_view> cells_;
  size_t rows_ = 0;
  std::array<Origin, kBlockRowsMax> origins_;
  std::array<size_t, kBlockRowsMax> growth_of_row_{};
  std::vector<size_t> long_rows_;   // See kLongBytes.
  std::map<size_t, Fault> faults_;  // By row.
  Buffer kept_;
  std::vector<Buffer> kept_earlier_;

  // Of the record that has been begun.
  Buffer undeclared_;
  std::string spellings_;
  std::string joined_;
  std::vector<std::string_view> parts_;  // By source, once it has one.
  std::optional<Error> fault_;
};

}  // namespace millrace::format
