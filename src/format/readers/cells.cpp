#include "format/readers/cells.h"

#include <simdjson.h>

#include <functional>

#include "format/pg_binary.h"
#include "format/print.h"

namespace millrace::format {

namespace {

bool is_integer(Type type) {
  return type.id == TypeId::kSmallint || type.id == TypeId::kInteger || type.id == TypeId::kBigint;
}

}  // namespace

std::string printable(std::string_view raw, size_t bytes_max) {
  raw = raw.substr(0, bytes_max);
  if (simdjson::validate_utf8(raw) && !raw.contains('\0')) return std::string(raw);
  std::string text;
  for (const char c : raw) {
    if (text.size() + 4 > bytes_max) break;
    if (c != '\0' && absl::ascii_isascii(c)) {
      text += c;
    } else {
      fmt::format_to(std::back_inserter(text), "\\x{:02x}", static_cast<uint8_t>(c));
    }
  }
  return text;
}

Cells::Cells(const ReadOptions& options)
    : options_(options), width_(options.schema.size()), builder_(types_of(options.schema)) {
  for (const Field& field : options.schema) parsers_.emplace_back(field.type, options.values);
}

void Cells::add_undeclared(std::string_view name, std::string_view json) {
  if (!options_.open_column) {
    return reject(Error("42703", "field \"{}\" is not a column, and the table has no open_column", name));
  }
  undeclared_.put(undeclared_.empty() ? '{' : ',');
  print_json_string(undeclared_, name);
  undeclared_.put(':');
  undeclared_.append(json);
}

void Cells::reject(Error cause) {
  if (!fault_) fault_ = std::move(cause);
}

// The record may also give the open column by name. Its members then come last, and so win.
void Cells::fill_open_column() {
  std::string_view& cell = cells_[rows() * width_ + *options_.open_column];
  const std::string_view given = cell.data() != nullptr ? trim(cell) : "{}";
  if (!given.starts_with('{')) {
    return reject(Error(kBadRecord, "the record has undeclared fields, so \"{}\" must be an object",
                        options_.schema[*options_.open_column].name));
  }
  const std::string_view members = trim(given.substr(1));
  if (!members.starts_with('}')) undeclared_.put(',');
  undeclared_.append(members);
  cell = keep(undeclared_.view());
}

void Cells::end_record(uint64_t line, std::string_view raw) {
  if (raw.size() > kRecordBytesMax) [[unlikely]]
    fault_ = Error(sqlstate::kLimitExceeded, "the record is longer than 1 MiB");
  if (!undeclared_.empty()) fill_open_column();
  if (fault_) [[unlikely]] {
    std::ranges::fill(std::span(cells_).last(width_), std::string_view());
    faults_.emplace(rows(), Fault{std::move(*fault_), std::nullopt});
  }
  origins_.push_back({line, raw});
  if (rows() == kBlockRows) convert_block();
}

template <class Append>
void Cells::convert_column(size_t column, ColumnBuilder& out, Append append) {
  const bool not_null = options_.schema[column].not_null;
  const auto add_fault = [&](size_t row, Error cause) {
    faults_.try_emplace(row, Fault{std::move(cause), column});
  };
  for (size_t row = 0; row < rows(); ++row) {
    const std::string_view cell = cells_[row * width_ + column];
    if (cell.data() == nullptr) {
      if (not_null) add_fault(row, Error("23502", "the value is missing, and the column is NOT NULL"));
      out.add_null();
      continue;
    }
    try {
      append(cell, out);
    } catch (const Error& cause) {
      add_fault(row, cause);
      out.add_null();
    }
  }
}

Error Cells::located(size_t row, const Fault& fault) const {
  const std::string column =
      fault.column ? fmt::format(", column \"{}\"", options_.schema[*fault.column].name) : "";
  return Error(fault.cause.code(), "line {}{}: {}", origins_[row].line, column,
               printable(fault.cause.message()));
}

void Cells::convert_block() {
  for (size_t column = 0; column < width_; ++column) {
    if (options_.syntax == Syntax::kCopyBinary) {
      convert_column(column, builder_[column], parse_binary);
    } else if (is_integer(options_.schema[column].type) && options_.syntax < Syntax::kCopyCsv) {
      // Data frames write whole numbers as 101.0 once their column has a gap.
      convert_column(column, builder_[column],
                     [&parser = parsers_[column]](std::string_view text, ColumnBuilder& out) {
                       if (text.ends_with(".0")) [[unlikely]]
                         text.remove_suffix(2);
                       parser.append(text, out);
                     });
    } else {
      convert_column(column, builder_[column], std::bind_front(&ValueParser::append, &parsers_[column]));
    }
  }
  for (const auto& [row, fault] : faults_) {
    if (!options_.keep_invalid) throw located(row, fault);
    records_.invalid.push_back({records_.first_row + converted_rows_ + row,
                                printable(origins_[row].raw, kRecordBytesMax), located(row, fault)});
  }
  converted_rows_ += rows();
  origins_.clear();
  faults_.clear();
  kept_.clear();
}

Records Cells::take() {
  convert_block();
  records_.batch = std::exchange(builder_, BatchBuilder(types_of(options_.schema))).view();
  if (!records_.invalid.empty()) {
    Rows valid;
    auto invalid = records_.invalid.begin();
    for (uint32_t row = 0; row < converted_rows_; ++row) {
      if (invalid != records_.invalid.end() && invalid->row == records_.first_row + row) {
        ++invalid;
      } else {
        valid.push_back(row);
      }
    }
    records_.batch = records_.batch.take(valid);
  }
  return std::exchange(records_, {.first_row = records_.first_row + std::exchange(converted_rows_, 0)});
}

}  // namespace millrace::format
