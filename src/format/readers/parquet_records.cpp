#include "format/readers/parquet_records.h"

#include "format/bytea.h"
#include "format/check_values.h"
#include "format/print.h"
#include "format/readers/json_object.h"
#include "format/readers/typed_values.h"

namespace millrace::format {
namespace {

bool has_strings(const Column& column) { return column.type.layout() == Layout::kString; }

// Whether its strings are the text of its values.
bool is_spelled_out(const Column& column) { return has_strings(column) && column.type.id != TypeId::kBytes; }

size_t longest_string(const Column& column) {
  size_t longest = 0;
  for (size_t entry = 0; entry < column.strings.size(); ++entry)
    longest = std::max(longest, column.strings[entry].size());
  return longest;
}

// DuckDB writes an infinite date or time as the greatest number, or its negative.
int sign_of_infinity(const Column& column, size_t row) {
  const TypeId type = column.type.id;
  if (type == TypeId::kDate) return column.as<int32_t>()[row] / INT32_MAX;
  if (type != TypeId::kTimestamp && type != TypeId::kLocalTimestamp) return 0;
  return static_cast<int>(column.as<int64_t>()[row] / INT64_MAX);
}

}  // namespace

ParquetRecords::ParquetRecords(const ReadOptions& options, Cells& cells) : options_(options), cells_(cells) {
  const Conventions& said = options.conventions;
  if (said.decimal_comma || said.delimiter || !said.header.empty() || said.skip_lines > 0) {
    throw Error(sqlstate::kInvalidParameter,
                "a header, a delimiter, a decimal comma and lines to skip do not apply to Parquet");
  }
  typed_.describe = [this](size_t row) { return describe(row); };
}

void ParquetRecords::keep(std::string_view piece, size_t bytes_max) {
  kept_bytes_ += piece.size();
  if (!spool_ && kept_bytes_ > bytes_max && options_.make_spool_file) {
    spool_ = options_.make_spool_file();
    spool_->append(std::exchange(kept_, {}).view());
  }
  if (!spool_) return kept_.append(piece);
  spool_->append(piece);
}

void ParquetRecords::open_kept() {
  open({kept_bytes_, [spool = std::move(spool_), kept = kept_.share()](uint64_t offset, size_t size) {
          return spool ? spool->read(offset, size) : kept.slice(offset, size);
        }});
}

void ParquetRecords::open(parquet::InputFile file) {
  file_.emplace(std::move(file), parquet::ReadLimits::within(options_.memory_bytes),
                options_.make_spool_file);
  match_fields();
}

void ParquetRecords::match_fields() {
  const std::vector<parquet::FileField>& fields = file_->fields();
  std::vector<FieldUse> uses;
  std::vector<size_t> selected;
  for (const parquet::FileField& field : fields) {
    FieldUse& use = uses.emplace_back(cells_.use_of(field.name));
    use.ignored |= use.is_undeclared() && options_.picks_fields;
    if (use.ignored) continue;
    selected.push_back(uses.size() - 1);
    const bool is_observed = cells_.ordered_times() != nullptr && use.column &&
                             (options_.schema[*use.column].type.id == TypeId::kTimestamp ||
                              std::ranges::count(options_.key, *use.column) > 0);
    // Many programs write text without saying that it is. So bytes are text, except for a bytea column.
    const bool is_text =
        field.type.id == TypeId::kBytes && !(use.column && options_.schema[*use.column].type == field.type);
    const Type type = is_text ? Type{TypeId::kText} : field.type;
    inputs_.push_back(
        {use, field.name, type, ValueWriter(type, Style::kJson), NullWords(type, options_), is_observed});
  }
  check_fields(uses);
  if (selected.empty()) throw Error(kBadRecord, "the file has no field to load");
  file_->select(selected);
  for (const bool wants_key : {true, false}) {
    for (size_t index = 0; index < inputs_.size(); ++index) {
      const Input& input = inputs_[index];
      const bool may_be_key =
          input.column ? std::ranges::count(options_.key, *input.column) > 0 : input.part.has_value();
      if (may_be_key == wants_key) keys_first_.push_back(index);
    }
  }
}

void ParquetRecords::check_fields(const std::vector<FieldUse>& uses) const {
  const Conventions& said = options_.conventions;
  std::set<std::tuple<std::optional<size_t>, std::optional<size_t>, std::string_view>> taken;
  for (size_t index = 0; const parquet::FileField& field : file_->fields()) {
    const FieldUse& use = uses[index++];
    if (use.ignored) continue;
    const std::string name = printable(field.name, 100);
    if (!field.flaw.empty()) {
      throw Error(sqlstate::kUnsupported, "field \"{}\" {}, which is not supported{}", name, field.flaw,
                  said.spelling == Conventions::Spelling::kHasNoOptions
                      ? "; to leave it out, list the columns to copy"
                      : said.advise("to leave it out", "ignore", said.quote(name)));
    }
    if (!taken.emplace(use.column, use.part, use.is_undeclared() ? std::string_view(field.name) : "").second)
      throw Error(kRepeatedField, "the file has field \"{}\" twice", name);
    // That is how Arrow writes a duration, and its text would count seconds.
    if (use.column && options_.schema[*use.column].type.id == TypeId::kInterval && is_integer(field.type))
      throw Error("42804", "field \"{}\" is a number without a unit, but the column is interval", name);
  }
  if (const std::optional<Cells::Lack> lack = cells_.first_lack(uses))
    throw Error(kBadRecord, "the file lacks {} \"{}\"{}", lack->what, lack->name, lack->advice);
  if (options_.open_column || options_.keep_invalid) return;
  for (const Input& input : inputs_) {
    if (input.is_undeclared()) throw cells_.undeclared_field(input.name);
  }
}

std::optional<Records> ParquetRecords::next(size_t text_bytes) {
  if (!has_rows_left()) return std::nullopt;
  cells_.begin_step(text_bytes);
  std::optional<Batch> whole;
  if (next_row_ == batch_.rows) {
    std::optional<Batch> batch = file_->read(cells_.step_rows_max(), text_bytes);
    parquet::require(batch.has_value(), "it changed while it was read");
    if (batch->rows == 0) return Records();
    batch_ = std::move(*batch);
    next_row_ = 0;
    convert_batch();
    whole = whole_batch();
  }
  Records records;
  if (whole) {
    next_row_ = batch_.rows;
    rows_read_ += batch_.rows;
    records = cells_.take_converted(std::move(*whole));
  } else {
    typed_.first_row = next_row_;
    cells_.set_typed(&typed_);
    cells_.reserve(batch_.rows - next_row_);
    while (next_row_ < batch_.rows && !cells_.full()) add_record(next_row_++);
    records = cells_.take();
  }
  if (next_row_ == batch_.rows) {
    batch_.columns.clear();
    values_.clear();
    typed_.columns.clear();
  }
  records.rows_in_input = file_->rows();
  return records;
}

void ParquetRecords::convert_batch() {
  typed_.columns.assign(options_.schema.size(), std::nullopt);
  by_text_.clear();
  size_t longest_record = 0;
  for (size_t index = 0; index < inputs_.size(); ++index) {
    const Input& input = inputs_[index];
    Column& values = batch_.columns[index];
    values.type = input.type;
    longest_record += longest_string(values) + (input.column ? 0 : input.name.size());
    std::optional<TypedValues> typed;
    values_.push_back(input.null_words.without_them(values, [&](size_t row) { return text_of(index, row); }));
    if (input.column) typed = convert_typed(values_.back(), options_, *input.column);
    if (!typed || typed->leaves_some || input.is_observed) by_text_.push_back(index);
    if (!typed) continue;
    if (typed->has_used_zone) cells_.note_zone_used();
    typed_.columns[*input.column] = std::move(typed->values);
  }
  may_be_long_ = longest_record > Cells::kLongBytes;
}

// The usual case, in which no row needs a look of its own.
std::optional<Batch> ParquetRecords::whole_batch() const {
  constexpr size_t kDefaultBytesMax = 64;
  if (!by_text_.empty() || may_be_long_) return std::nullopt;
  Batch whole{.rows = batch_.rows};
  for (size_t column = 0; column < options_.schema.size(); ++column) {
    const Field& field = options_.schema[column];
    const std::optional<Column>& absent = rule_of(options_.rules, column).default_value;
    if (typed_.columns[column]) {
      whole.columns.push_back(*typed_.columns[column]);
    } else if (!absent) {
      whole.columns.push_back(Column::all_null(field.type, whole.rows));
    } else if (absent->type == field.type && longest_string(*absent) <= kDefaultBytesMax) {
      whole.columns.push_back(absent->take(Rows(whole.rows)));
    } else {
      return std::nullopt;
    }
    if (field.not_null && whole.columns.back().nulls.view().contains(1)) return std::nullopt;
  }
  return whole;
}

void ParquetRecords::add_record(size_t row) {
  const std::span<std::string_view> record = cells_.begin_record();
  size_t bytes = 0;
  for (size_t input = 0; may_be_long_ && input < inputs_.size(); ++input) {
    const Column& values = batch_.columns[input];
    if (has_strings(values) && !values.is_null(row)) bytes += values.string(row).size();
  }
  if (bytes > kRecordTextBytesMax) cells_.reject(record_too_large());
  if (bytes > Cells::kLongBytes) cells_.note_long_record();
  for (const size_t input : by_text_) {
    if (!cells_.rejected()) add_field(input, row, record);
  }
  cells_.end_record(++rows_read_, {});
}

// Strings are read as the fields of CSV are.
void ParquetRecords::add_field(size_t index, size_t row, std::span<std::string_view> record) {
  const Input& input = inputs_[index];
  const Column& values = values_[index];
  const bool is_null = values.is_null(row);
  if (input.column) {
    const std::optional<Column>& typed = typed_.columns[*input.column];
    std::string_view& cell = record[*input.column] = {};
    if (is_null || (typed && !typed->is_null(row) && !input.is_observed)) return;
    const TypeId to = options_.schema[*input.column].type.id;
    if (!is_spelled_out(values) || values.type.id == TypeId::kNumeric) {
      cell = cells_.keep(cell_of(index, row));
    } else if (const std::string_view text = values.string(row); takes_blanks({to}) || !trim(text).empty()) {
      cell = text.empty() ? cells_.keep(text) : text;
    }
  } else if (input.part) {
    cells_.add_part(*input.part, is_null ? std::string_view() : cells_.keep(text_of(index, row)));
  } else if (!is_null) {
    try {
      // Only what is one JSON value may go among the others.
      if (values.type.id == TypeId::kJsonb) {
        if (is_too_long_to_parse(values.string(row))) throw record_too_large();
        normalize_loaded_jsonb(values.string(row), false);
      }
      cells_.add_undeclared(input.name, json_of(index, row));
    } catch (const Error& error) {
      cells_.reject(Error(error.code(), "field \"{}\": {}", printable(input.name, 100), error.message()));
    }
  }
}

std::string_view ParquetRecords::json_of(size_t input, size_t row) {
  value_.truncate(0);
  if (const int sign = sign_of_infinity(batch_.columns[input], row); sign != 0)
    return sign > 0 ? R"("infinity")" : R"("-infinity")";
  inputs_[input].json.write(value_, batch_.columns[input], row);
  return value_.view();
}

std::string_view ParquetRecords::text_of(size_t input, size_t row) {
  const Column& values = batch_.columns[input];
  if (is_spelled_out(values)) return values.string(row);
  if (has_strings(values)) {
    value_.truncate(0);
    value_.append(print_bytea(values.string(row)));
    return value_.view();
  }
  const std::string_view json = json_of(input, row);
  return json.starts_with('"') ? json.substr(1, json.size() - 2) : json;
}

// The text that means the value for its column.
std::string_view ParquetRecords::cell_of(size_t index, size_t row) {
  const Input& input = inputs_[index];
  const Type to = options_.schema[*input.column].type;
  if (to.id == TypeId::kJsonb) return json_of(index, row);
  if (input.type.id == TypeId::kNumeric && is_integer(to)) return without_trailing_zeros(text_of(index, row));
  if (input.type.id != TypeId::kTimestamp || (to.id != TypeId::kDate && to.id != TypeId::kLocalTimestamp))
    return text_of(index, row);
  // The column keeps what the clocks showed, which depends on where they are.
  const int64_t instant = batch_.columns[index].as<int64_t>()[row];
  if (instant < kMicrosMin || instant > kMicrosMax) return text_of(index, row);
  if (options_.lacks_zone && !options_.key.empty())
    throw MissingZone::for_instants(printable(input.name, 100), to.name());
  cells_.note_zone_used();
  value_.truncate(0);
  print_timestamp(value_, instant, options_.values.zone);
  return value_.view();
}

// A row has no text of its own, so an invalid one is set aside as a JSON object. A long one is cut, so it
// begins with the key, which an erasure must find.
std::string_view ParquetRecords::describe(size_t row) {
  description_.truncate(0);
  for (const size_t input : keys_first_) {
    if (description_.size() > kRecordBytesMax) break;
    const Column& values = batch_.columns[input];
    description_.put(description_.empty() ? '{' : ',');
    print_json_string(description_, inputs_[input].name);
    description_.put(':');
    if (is_spelled_out(values) && values.type.id != TypeId::kNumeric && !values.is_null(row)) {
      print_json_string(description_, values.string(row).substr(0, kRecordBytesMax));
    } else {
      description_.append(json_of(input, row));
    }
  }
  description_.put('}');
  return description_.view();
}

}  // namespace millrace::format
