#include "format/writer.h"

#include <bit>
#include <cmath>
#include <ranges>

#include "format/bytea.h"
#include "format/print.h"

namespace millrace::format {
namespace {

using Settings = ValueWriter::Settings;
using Write = void (*)(Buffer&, const Column&, size_t, const Settings&);

template <class Slot, auto kPrint>
void write_slot(Buffer& out, const Column& column, size_t row, const Settings&) {
  kPrint(out, column.as<Slot>()[row]);
}

template <class Slot>
void write_numeric(Buffer& out, const Column& column, size_t row, const Settings&) {
  print_numeric(out, column.as<Slot>()[row], column.type.scale);
}

void print_letter(Buffer& out, uint8_t truth) { out.put(truth != 0 ? 't' : 'f'); }
void print_word(Buffer& out, uint8_t truth) { out.append(truth != 0 ? "true" : "false"); }
void print_real_slot(Buffer& out, double value) { print_real(out, static_cast<float>(value)); }
void print_interval_slot(Buffer& out, Int128 value) { print_interval(out, std::bit_cast<Interval>(value)); }

void write_timestamp(Buffer& out, const Column& column, size_t row, const Settings& settings) {
  print_timestamp(out, column.as<int64_t>()[row], settings.zone);
}

template <char kSeparator>
void write_local_timestamp(Buffer& out, const Column& column, size_t row, const Settings&) {
  print_local_timestamp(out, column.as<int64_t>()[row], kSeparator);
}

void print_copy_field(Buffer& out, std::string_view text, char delimiter) {
  constexpr std::string_view kControlLetters = "btnvfr";
  for (const char c : text) {
    const bool control = c >= '\b' && c <= '\r';
    if (control || c == '\\' || c == delimiter) out.put('\\');
    out.put(control ? kControlLetters[c - '\b'] : c);
  }
}

template <Style kStyle>
void print_string(Buffer& out, std::string_view text, char delimiter) {
  if constexpr (kStyle == Style::kText) out.append(text);
  if constexpr (kStyle == Style::kCopyText) print_copy_field(out, text, delimiter);
  if constexpr (kStyle == Style::kCsv) print_csv_field(out, text, delimiter);
  if constexpr (kStyle == Style::kJson) print_json_string(out, text);
}

template <Style kStyle>
void write_string(Buffer& out, const Column& column, size_t row, const Settings& settings) {
  print_string<kStyle>(out, column.string(row), settings.delimiter);
}

template <Style kStyle>
void write_hex(Buffer& out, const Column& column, size_t row, const Settings& settings) {
  print_string<kStyle>(out, print_bytea(column.string(row)), settings.delimiter);
}

// Writes a value, then escapes it if it holds the delimiter, as a timestamp may hold a space.
template <Style kStyle>
void write_checked(Buffer& out, const Column& column, size_t row, const Settings& settings) {
  print_string<kStyle>(out, to_text(column, row, {.zone = settings.zone}), settings.delimiter);
}

template <Write kWrite>
void write_quoted(Buffer& out, const Column& column, size_t row, const Settings& settings) {
  out.put('"');
  kWrite(out, column, row, settings);
  out.put('"');
}

template <Write kWrite>
void write_json_float(Buffer& out, const Column& column, size_t row, const Settings& settings) {
  (std::isfinite(column.as<double>()[row]) ? kWrite : write_quoted<kWrite>)(out, column, row, settings);
}

template <Style kStyle>
Write choose_text(Type type) {
  switch (type.id) {
    case TypeId::kBoolean:
      return write_slot<uint8_t, print_letter>;
    case TypeId::kSmallint:
    case TypeId::kInteger:
      return write_slot<int32_t, print_integer>;
    case TypeId::kBigint:
      return write_slot<int64_t, print_integer>;
    case TypeId::kNumeric:
      if (type.layout() == Layout::kString) return write_string<Style::kText>;
      return type.layout() == Layout::kInt64 ? write_numeric<int64_t> : write_numeric<Int128>;
    case TypeId::kReal:
      return write_slot<double, print_real_slot>;
    case TypeId::kDouble:
      return write_slot<double, print_double>;
    case TypeId::kUuid:
      return write_slot<Int128, print_uuid>;
    case TypeId::kTimestamp:
      return write_timestamp;
    case TypeId::kDate:
      return write_slot<int32_t, print_date>;
    case TypeId::kInterval:
      return write_slot<Int128, print_interval_slot>;
    case TypeId::kText:
    case TypeId::kJsonb:
      return write_string<kStyle>;
    case TypeId::kLocalTimestamp:
      return write_local_timestamp<' '>;
    case TypeId::kTimeOfDay:
      return write_slot<int64_t, print_time_of_day>;
    case TypeId::kBytes:
      return write_hex<kStyle>;
  }
  panic("unknown type");
}

template <Style kStyle>
Write choose_delimited(Type type, char delimiter) {
  constexpr std::string_view kOnlyInStrings = ",\t;|";
  return kOnlyInStrings.contains(delimiter) ? choose_text<kStyle>(type) : write_checked<kStyle>;
}

Write choose_json(Type type) {
  switch (type.id) {
    case TypeId::kBoolean:
      return write_slot<uint8_t, print_word>;
    case TypeId::kReal:
      return write_json_float<write_slot<double, print_real_slot>>;
    case TypeId::kDouble:
      return write_json_float<write_slot<double, print_double>>;
    case TypeId::kUuid:
      return write_quoted<write_slot<Int128, print_uuid>>;
    case TypeId::kTimestamp:
      return write_quoted<write_slot<int64_t, print_rfc3339>>;
    case TypeId::kLocalTimestamp:
      return write_quoted<write_local_timestamp<'T'>>;
    case TypeId::kDate:
      return write_quoted<write_slot<int32_t, print_date>>;
    case TypeId::kTimeOfDay:
      return write_quoted<write_slot<int64_t, print_time_of_day>>;
    case TypeId::kInterval:
      return write_quoted<write_slot<Int128, print_interval_slot>>;
    case TypeId::kJsonb:
      return write_string<Style::kText>;
    default:
      return choose_text<Style::kJson>(type);
  }
}

Write choose_writer(Type type, Style style, char delimiter) {
  if (style == Style::kJson) return choose_json(type);
  if (style == Style::kCsv) return choose_delimited<Style::kCsv>(type, delimiter);
  if (style == Style::kCopyText) return choose_delimited<Style::kCopyText>(type, delimiter);
  return choose_text<Style::kText>(type);
}

std::string_view null_text(Style style) {
  return style == Style::kJson ? "null" : style == Style::kCopyText ? "\\N" : "";
}

constexpr size_t kTextChunkBytes = 32;

// `text` is in a Buffer, whose padding lets whole chunks be copied. That spares a call of memcpy.
[[gnu::always_inline]] inline void append_padded(Buffer& out, std::string_view text) {
  char* const to = out.extend(text.size() + kTextChunkBytes);
  for (size_t at = 0; at < text.size(); at += kTextChunkBytes) {
    __builtin_memcpy_inline(to + at, text.data() + at, kTextChunkBytes);
  }
  out.truncate(out.size() - kTextChunkBytes);
}

template <class RowNumbers>
bool is_one_timestamp(const Column& column, RowNumbers rows) {
  if (column.type.id != TypeId::kTimestamp || !column.nulls.empty()) return false;
  const int64_t* const times = column.as<int64_t>().data();
  return std::ranges::all_of(
      rows, [times, first = times[rows.front()]](size_t row) { return times[row] == first; });
}

// Where a timestamp is in the output.
struct Printed {
  int64_t micros = 0;
  size_t offset = 0;
  size_t size = 0;
};

void write_or_repeat(Buffer& out, const ValueWriter& writer, const Column& times, size_t row, Printed& last) {
  if (times.is_null(row)) return writer.write(out, times, row);
  const int64_t micros = times.as<int64_t>()[row];
  if (last.size > 0 && last.micros == micros) {
    char* const copy = out.extend(last.size);
    std::memcpy(copy, out.data() + last.offset, last.size);
    return;
  }
  const size_t offset = out.size();
  writer.write(out, times, row);
  last = {micros, offset, out.size() - offset};
}

}  // namespace

ValueWriter::ValueWriter(Type type, Style style, Options options, char delimiter)
    : write_(choose_writer(type, style, delimiter)),
      null_(null_text(style)),
      settings_{options.zone, delimiter} {}

std::string to_text(const Column& column, size_t row, const Options& options) {
  Buffer out;
  ValueWriter(column.type, Style::kText, options).write(out, column, row);
  return std::string(out.view());
}

RowWriter RowWriter::json(const Schema& schema, bool with_names) {
  RowWriter writer;
  const std::string open = with_names ? "{" : "[";
  for (const Field& field : schema) {
    const std::string name = with_names ? to_json_string(field.name) + ":" : "";
    writer.cells_.push_back({(writer.cells_.empty() ? open : ",") + name, {field.type, Style::kJson}});
  }
  writer.suffix_ = (schema.empty() ? open : "") + (with_names ? "}" : "]");
  writer.between_rows_ = ",";
  return writer;
}

RowWriter RowWriter::delimited(const Schema& schema, Style style, const Options& options, char delimiter) {
  RowWriter writer;
  Buffer header;
  for (const Field& field : schema) {
    const std::string prefix(writer.cells_.empty() ? 0 : 1, delimiter);
    writer.cells_.push_back({prefix, {field.type, style, options, delimiter}});
    header.append(prefix);
    (style == Style::kCsv ? print_csv_field : print_copy_field)(header, field.name, delimiter);
  }
  writer.suffix_ = "\n";
  writer.header_ = std::string(header.view()) + "\n";
  return writer;
}

RowWriter RowWriter::json_objects(const Schema& schema) { return json(schema, true); }
RowWriter RowWriter::json_arrays(const Schema& schema) { return json(schema, false); }

RowWriter RowWriter::csv(const Schema& schema, const Options& options, char delimiter) {
  return delimited(schema, Style::kCsv, options, delimiter);
}

RowWriter RowWriter::copy_text(const Schema& schema, const Options& options, char delimiter) {
  return delimited(schema, Style::kCopyText, options, delimiter);
}

// Timestamps are slow to print, and often repeat: all rows of a window have the same start and end.
template <class RowNumbers>
void RowWriter::write_each(Buffer& out, const Batch& batch, RowNumbers rows) const {
  if (rows.empty()) return;
  // Text that is the same in every row, and then a value that may not be.
  struct Step {
    size_t text_end;
    const ValueWriter* writer;
    const Column* column;
    Printed last;
  };
  std::vector<Step> steps;
  steps.reserve(cells_.size());
  Buffer texts;
  texts.reserve(kTextChunkBytes * cells_.size() + kTextChunkBytes);
  for (size_t i = 0; i < cells_.size(); ++i) {
    const Column& column = batch.columns[i];
    texts.append(cells_[i].prefix);
    if (is_one_timestamp(column, rows)) {
      cells_[i].writer.write(texts, column, rows.front());
    } else {
      steps.push_back({texts.size(), &cells_[i].writer, &column});
    }
  }
  texts.append(suffix_);
  texts.append(between_rows_);

  for (const size_t row : rows) {
    size_t text_begin = 0;
    for (auto& [text_end, writer, column, last] : steps) {
      append_padded(out, {texts.data() + text_begin, texts.data() + text_end});
      text_begin = text_end;
      column->type.id == TypeId::kTimestamp ? write_or_repeat(out, *writer, *column, row, last)
                                            : writer->write(out, *column, row);
    }
    append_padded(out, {texts.data() + text_begin, texts.data() + texts.size()});
  }
  out.truncate(out.size() - between_rows_.size());
}

void RowWriter::write_rows(Buffer& out, const Batch& batch, size_t begin, size_t end) const {
  write_each(out, batch, std::views::iota(begin, end));
}

void RowWriter::write_rows(Buffer& out, const Batch& batch, RowSpan rows) const {
  write_each(out, batch, rows);
}

}  // namespace millrace::format
