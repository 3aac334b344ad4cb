#include "format/readers/cells.h"

#include <simdjson.h>
#include <xxhash.h>

#include <ranges>

#include "column/dropped.h"
#include "format/pg_binary.h"
#include "format/print.h"
#include "format/readers/invalid_key.h"
#include "format/readers/json_object.h"
#include "format/readers/plain_columns.h"

namespace millrace::format {

namespace {

constexpr size_t kKeptPieceBytes = 4096;

bool spans_lines(std::string_view text) { return trim(text).find_first_of("\r\n") != std::string_view::npos; }

bool can_grow(Type type) {
  return type.id == TypeId::kJsonb || (type.id == TypeId::kNumeric && type.layout() == Layout::kString);
}

bool is_json(std::string_view text) {
  simdjson::dom::parser parser;
  return parser.parse(text.data(), text.size()).error() == simdjson::SUCCESS;
}

bool can_parse(std::string_view text, Type type, const Options& options) try {
  ColumnBuilder value(type);
  ValueParser(type, options).append(text, value);
  return true;
} catch (const Error&) {
  return false;
}

// Names the option under which a value could have been read, if there is one.
std::string advice_on(std::string_view text, Type type, const ReadOptions& options) {
  const Conventions& said = options.conventions;
  if (said.spelling == Conventions::Spelling::kHasNoOptions || type.id == TypeId::kText ||
      type.id == TypeId::kJsonb)
    return "";
  if (std::ranges::none_of(text, is_digit) || text.starts_with('#'))
    return said.advise("if that means no value", "null", said.quote(printable(trim(text), 40)));
  if (is_number(type)) {
    const std::optional<std::string> number = with_decimal_point(text);
    const bool helps =
        options.syntax == Syntax::kCsv && text.contains(',') && number && can_parse(*number, type, {});
    return helps && !said.decimal_comma ? said.advise("if that is a decimal comma", "decimal", "comma") : "";
  }
  if (options.values.date_order != DateOrder::kNone || can_parse(text, type, {})) return "";
  for (const DateOrder order : {DateOrder::kDmy, DateOrder::kMdy, DateOrder::kYmd}) {
    if (can_parse(text, type, {.date_order = order}))
      return said.advise("to say which comes first", "date_order", "dmy, mdy or ymd");
  }
  return "";
}

}  // namespace

std::optional<std::string> with_decimal_point(std::string_view text) {
  text = trim(text);
  const size_t comma = std::min(text.find(','), text.size());
  const size_t first_digit = text.find_first_not_of("+-");
  std::string number;
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] != '.') {
      number += at == comma ? '.' : text[at];
      continue;
    }
    const bool after_group =
        at > first_digit && (at < first_digit + 4 ? text[first_digit] != '0' : text[at - 4] == '.');
    const bool before_group = at + 4 == comma || (at + 4 < comma && text[at + 4] == '.');
    if (!after_group || !before_group) return std::nullopt;
  }
  return number;
}

void refuse_span_of_time(std::string_view text, const Options& values) {
  const size_t dash = text.rfind('-');
  if (dash == std::string_view::npos) return;
  const std::string_view before = text.substr(0, text.find_last_not_of(" -", dash) + 1);
  const std::string_view to = trim(text.substr(dash + 1));
  // The first time starts two digits before its colon. Without colons, both have four digits.
  const size_t colon = before.find(':');
  const bool has_colons = colon != std::string_view::npos;
  const size_t start = has_colons ? colon - 2 : before.find_last_not_of("0123456789") + 1;
  if (start > before.size()) return;
  const std::string_view from = trim(before.substr(start));
  const size_t lead_at = before.find_last_not_of("0123456789", std::min(colon, before.size()) - 1);
  const char lead = lead_at == std::string_view::npos ? '\0' : text[lead_at];
  const bool is_iso = lead == 'T' || (lead == 't' && lead_at > 0 && is_digit(text[lead_at - 1]));
  if (has_colons ? !to.contains(':')
                 : from.size() != 4 || to.size() != 4 || !std::ranges::all_of(to, is_digit) ||
                       !(is_iso || is_space(lead)))
    return;
  const auto minutes = [](std::string_view clock) {
    Scanner in(clock);
    const int64_t first = digits_value(in.take_digits()) % 10'000;
    if (!in.take(':')) return first / 100 * 60 + first % 100;
    return first % 100 * 60 + digits_value(in.take_digits()) % 100;
  };
  const bool are_alike = std::ranges::count(from, ':') <= std::ranges::count(to, ':');
  const bool is_a_zones =
      (minutes(to) >= 60 || (is_iso && minutes(to) == 0)) && minutes(to) <= 12 * 60 && minutes(to) % 30 == 0;
  // With the load's own offset, the start of a span is the same time.
  const auto may_be_span = [&] {
    return values.zone.At(absl::FromUnixMicros(parse_timestamp(text, values))).offset != -60 * minutes(to);
  };
  // After seconds it is an offset, unless it is no zone's.
  if (is_space(text[dash + 1]) ||
      (are_alike ? !is_a_zones || (!is_iso && may_be_span()) : !is_iso && !is_a_zones && minutes(to) > 0)) {
    throw Error(kInvalidDatetime,
                "\"{}\" looks like a span of time; give its start or its end, or write an offset as in "
                "2027-01-05T10:00:00-05:00",
                excerpt(text));
  }
}

bool lacks_zone(const ReadOptions& options, size_t column) {
  const bool is_of_stream = options.event_time || !options.key.empty();
  return options.lacks_zone && is_of_stream && needs_stated_zone(column == options.event_time);
}

Cells::Cells(const ReadOptions& options) : options_(options) {
  const HourPass pass = options.conventions.repeated_hour;
  const bool is_copy = options.syntax >= Syntax::kParquet &&
                       options.conventions.spelling == Conventions::Spelling::kHasNoOptions;
  if (options.event_time || !options.key.empty() || pass != HourPass::kUnstated)
    local_times_.emplace(options.values, options.conventions, is_copy);
  if (pass == HourPass::kInOrder && options.values.zone != absl::UTCTimeZone()) {
    invariant(options.event_time.has_value(), "rows are in order only by an event time");
    ordered_times_.emplace(options.values, options.conventions);
  }
  lay_out_columns();
}

void Cells::take_new_columns() {
  ++generation_;
  builder_ = BatchBuilder(types_of(options_.schema));
  lay_out_columns();
}

void Cells::lay_out_columns() {
  names_.emplace(options_.schema, options_.conventions);
  width_ = options_.schema.size();
  block_rows_ = std::clamp<size_t>(kBlockCellsMax / std::max<size_t>(width_, 1), 1, kBlockRowsMax);
  cells_.resize(block_rows_ * width_);
  readers_.clear();
  readers_.reserve(width_);
  other_time_columns_.clear();
  for (size_t column = 0; column < width_; ++column) {
    const Type type = options_.schema[column].type;
    readers_.push_back({ValueParser(type, options_.values), rule_of(options_.rules, column).length_max});
    if (ordered_times_ && column != options_.event_time && type.id == TypeId::kTimestamp)
      other_time_columns_.push_back(column);
  }
  write_out_defaults();
}

void Cells::write_out_defaults() {
  defaults_.truncate(0);
  default_string_bytes_ = 0;
  std::map<uint32_t, std::pair<size_t, size_t>> places;
  for (const auto& [column, rule] : options_.rules) {
    if (!rule.default_value) continue;
    const std::string text = to_text(*rule.default_value, 0);
    places[column] = {defaults_.size(), text.size()};
    defaults_.append(text);
    defaults_.put('\n');  // So that an empty one has a place too.
    if (rule.default_value->type.layout() == Layout::kString) default_string_bytes_ += text.size();
  }
  absent_.assign(width_, {});
  for (const auto& [column, place] : places)
    absent_[column] = defaults_.view().substr(place.first, place.second);
  if (default_string_bytes_ > 0)
    block_rows_ = std::clamp<size_t>(kGrowthBytesMax / default_string_bytes_, 1, block_rows_);
}

bool Cells::is_null_word(std::string_view text) const {
  const std::vector<std::string>& words = options_.conventions.null_words;
  return !words.empty() && std::ranges::find(words, trim(text)) != words.end();
}

FieldUse Cells::use_of(std::string_view field) {
  const FieldUse use = names_->use_of(field);
  has_met_dropped_field_ |= use.is_of_dropped_column;
  return use;
}

Error Cells::undeclared_field(std::string_view name) const {
  const Conventions& said = options_.conventions;
  const std::string field = printable(name, 100);
  return {kUndeclaredField, "field \"{}\" is not a column, and the table has no open_column{}{}", field,
          said.advise("if it is one by another name", "column", said.quote("COLUMN=" + field)),
          said.advise("to leave it out", "ignore", said.quote(field))};
}

std::optional<Cells::Lack> Cells::first_lack(std::span<const FieldUse> fields) const {
  const Conventions& said = options_.conventions;
  const auto has = [&](auto use, size_t value) { return std::ranges::count(fields, value, use) > 0; };
  const std::vector<size_t>& sourced = names_->source_columns();
  for (size_t source = 0; source < sourced.size(); ++source) {
    if (is_dropped(options_.schema[sourced[source]])) continue;
    if (!has(&FieldUse::part, source) && !has(&FieldUse::column, sourced[source]))
      return Lack{"field", said.sources[source].field};
  }
  for (size_t column = 0; column < width_; ++column) {
    const auto& [name, type, not_null] = options_.schema[column];
    const bool is_needed =
        options_.picks_fields || (not_null && !rule_of(options_.rules, column).default_value);
    if (!is_needed || has(&FieldUse::column, column) || std::ranges::count(sourced, column) > 0) continue;
    const std::string_view condition =
        type.id == TypeId::kTimestamp ? "for each field that has its date or time" : "if it has another name";
    return Lack{"column", name, said.advise(condition, "column", name + "=FIELD")};
  }
  return std::nullopt;
}

std::string_view Cells::keep(std::string_view text) {
  if (kept_.size() + text.size() >= kept_.capacity()) {
    kept_earlier_.push_back(std::move(kept_));
    kept_ = {};
    kept_.reserve(text.size() + kKeptPieceBytes);
  }
  kept_.append(text);
  return kept_.view().substr(kept_.size() - text.size());
}

void Cells::add_undeclared(std::string_view name, std::string_view json) {
  new_fields_.note_undeclared(name);
  if (!options_.open_column) return reject(undeclared_field(name));
  undeclared_.put(undeclared_.empty() ? '{' : ',');
  print_json_string(undeclared_, name);
  undeclared_.put(':');
  undeclared_.append(json);
  note_spelling(spellings_, name, json);
}

void Cells::add_part(size_t part, std::string_view text) {
  parts_.resize(options_.conventions.sources.size());
  if (!parts_[part].empty())
    return reject(
        Error(kRepeatedField, "field \"{}\" is given twice", options_.conventions.sources[part].field));
  if (!is_null_word(text)) parts_[part] = trim(text);
  const size_t column = names_->source_columns()[part];
  if (std::string_view& cell = cells_[rows_ * width_ + column]; !is_given(cell, column)) cell = {};
}

void Cells::join_parts() {
  const std::vector<size_t>& columns = names_->source_columns();
  for (size_t first = 0; first < parts_.size(); ++first) {
    std::string_view& cell = cells_[rows_ * width_ + columns[first]];
    if (parts_[first].empty() || cell.data() != nullptr) continue;
    joined_.clear();
    for (size_t part = 0; part < parts_.size(); ++part) {
      if (columns[part] != columns[first]) continue;
      if (parts_[part].empty())
        return reject(Error("23502", "field \"{}\" is missing", options_.conventions.sources[part].field));
      joined_.append(joined_.empty() ? "" : " ").append(parts_[part]);
    }
    cell = keep(joined_);
  }
}

void Cells::reject(Error cause) {
  if (!fault_) fault_ = std::move(cause);
}

void Cells::skip_empty_row() {
  const uint64_t next = records_.first_row + size();
  std::vector<EmptyRows>& runs = records_.empty_rows;
  if (runs.empty() || runs.back().before_record != next) runs.push_back({next});
  runs.back().total = ++empty_rows_;
}

// The record may also give the open column by name.
void Cells::fill_open_column() {
  std::string_view& cell = cells_[rows_ * width_ + *options_.open_column];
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

void Cells::end_unusual_record(std::string_view raw) {
  if (raw.size() > kRecordTextBytesMax) fault_ = record_too_large();
  if (raw.size() > kLongBytes || undeclared_.size() > kLongBytes) long_rows_.push_back(rows_);
  if (!parts_.empty()) join_parts();
  if (!undeclared_.empty()) fill_open_column();
  if (!spellings_.empty()) records_.spellings.of_row[size()] = spellings_;
  if (!fault_) return;
  std::ranges::fill(std::span(cells_).subspan(rows_ * width_, width_), std::string_view());
  faults_.emplace(rows_, Fault{std::move(*fault_), std::nullopt});
}

// Rewrites a column's cells as they would have been without the conventions.
void Cells::follow_conventions(size_t column) {
  const bool has_comma = options_.conventions.decimal_comma && is_number(options_.schema[column].type);
  for (size_t row = 0; row < rows_; ++row) {
    std::string_view& cell = cells_[row * width_ + column];
    if (!is_given(cell, column)) continue;
    if (is_null_word(cell)) cell = {};
    if (!has_comma || find_any(cell, 0, ',', '.') == cell.size()) continue;
    if (const std::optional<std::string> number = with_decimal_point(cell)) {
      cell = keep(*number);
    } else if (std::ranges::any_of(cell, is_digit)) {
      Error cause(sqlstate::kInvalidText, "\"{}\" has a decimal point, where a comma was expected",
                  printable(cell, 40));
      faults_.try_emplace(row, Fault{std::move(cause), column});
    }
  }
}

uint64_t Cells::series_of(size_t row) const {
  uint64_t hash = 0;
  for (const uint32_t column : options_.key) {
    const std::string_view text = column == options_.event_time ? "" : trim(cells_[row * width_ + column]);
    hash = XXH3_64bits_withSeed(text.data(), text.size(), hash);
  }
  return hash;
}

std::string Cells::written_out(std::string_view cell, size_t row, size_t column) {
  const Type type = options_.schema[column].type;
  const bool is_binary = options_.syntax == Syntax::kCopyBinary;
  std::string value;
  if (type.id == TypeId::kJsonb && (!is_binary || cell.starts_with(kJsonbVersion))) {
    if (is_too_long_to_parse(cell)) throw record_too_large();
    value =
        normalize_loaded_jsonb(cell.substr(is_binary ? 1 : 0), !is_binary && column == options_.open_column);
  } else if (is_binary) {
    ColumnBuilder one(type);
    parse_binary(cell, one);
    value = one.borrow().string(0);
  } else {
    value = normalize_numeric(cell);
  }
  if (value.size() <= 2 * cell.size()) return value;
  const size_t growth = value.size() - 2 * cell.size();
  growth_of_row_[row] += growth;
  if (growth_of_row_[row] > kGrowthBytesMax) throw_overgrown();
  step_growth_ += growth;
  return value;
}

void Cells::parse(std::string_view cell, size_t row, size_t column) {
  const Type type = options_.schema[column].type;
  ColumnBuilder& out = builder_[column];
  Reader& reader = readers_[column];
  if (reader.length_max) cell = fit_length(cell, *reader.length_max);
  if (can_grow(type)) return out.add_string(written_out(cell, row, column));
  if (options_.syntax == Syntax::kCopyBinary) return parse_binary(cell, out);
  if (const auto cut = local_times_ ? kept_in_its_second(cell, type, options_.values.epoch) : std::nullopt)
    cell = cells_[row * width_ + column] = keep(*cut);
  if (reader.strings) {
    check_utf8(cell);
    const uint32_t code = out.code_of(cell);
    reader.strings->learn(cell, code);
    out.add(code);
  } else if (type.id == TypeId::kTimestamp) {
    const bool is_copy = options_.syntax >= Syntax::kCopyCsv;
    if (!is_copy) refuse_span_of_time(cell, options_.values);
    const int64_t time =
        is_copy ? parse_timestamp(cell, options_.values) : parse_loaded_timestamp(cell, options_.values);
    has_used_zone_ = has_used_zone_ || needs_zone(cell, options_.values);
    if (lacks_zone(options_, column) && needs_zone(cell, options_.values)) throw MissingZone(cell);
    out.add(local_times_ ? local_times_->place(cell, time, column != options_.event_time) : time);
  } else if (type.id == TypeId::kTimeOfDay && options_.syntax < Syntax::kCopyCsv) {
    out.add(parse_loaded_time_of_day(cell, options_.values.date_order));
  } else {
    // Data frames write whole numbers as 101.0 once their column has a gap.
    if (is_integer(type) && options_.syntax < Syntax::kCopyCsv && cell.ends_with(".0")) cell.remove_suffix(2);
    reader.parser.append(cell, out);
  }
}

[[gnu::noinline]] void Cells::convert_cell(size_t row, size_t column) {
  const std::string_view cell = cells_[row * width_ + column];
  try {
    if (cell.data() != nullptr) return parse(cell, row, column);
    if (options_.schema[column].not_null)
      faults_.try_emplace(row,
                          Fault{Error("23502", "the value is missing, and the column is NOT NULL"), column});
  } catch (const MissingZone& cause) {
    faults_.try_emplace(row, Fault{cause, column, true});
  } catch (const Error& cause) {
    const std::string advice = advice_on(cell, options_.schema[column].type, options_);
    faults_.try_emplace(row, Fault{Error(cause.code(), "{}{}", cause.message(), advice), column});
  }
  builder_[column].add_null();
}

// False if the type has no plain reader.
void Cells::add_typed(size_t column, const Column& values) {
  const size_t first = typed_->first_row + converted_rows_;
  for (size_t row = 0; row < rows_; ++row) {
    const size_t end =
        values.nulls.empty() ? rows_ : std::min(values.nulls.view().substr(first, rows_).find(1, row), rows_);
    builder_[column].append(values, first + row, first + end);
    row = end;
    if (row < rows_) convert_cell(row, column);
  }
}

void Cells::convert_column(size_t column) {
  if (typed_ != nullptr && typed_->columns[column]) return add_typed(column, *typed_->columns[column]);
  const Type type = options_.schema[column].type;
  std::unique_ptr<KnownStrings>& strings = readers_[column].strings;
  const auto add_other = [&](size_t row) { convert_cell(row, column); };
  if (options_.syntax != Syntax::kCopyBinary) {
    const CellColumn cells{&cells_[column], width_, rows_};
    const bool local_is_utc = type.id == TypeId::kTimestamp && has_used_zone_ &&
                              options_.values.zone == absl::UTCTimeZone() && !lacks_zone(options_, column);
    if (PlainValues plain; read_plain(cells, type, local_is_utc, plain))
      return add_plain_values(plain, rows_, builder_[column], add_other);
    if (type.id == TypeId::kText && rows_ == block_rows_ && !strings)
      strings = std::make_unique<KnownStrings>();
    if (strings) return add_known_strings(cells, *strings, builder_[column], add_other);
  }
  for (size_t row = 0; row < rows_; ++row) convert_cell(row, column);
}

// A stray quote or a lost line end runs records together. Setting them aside as one would hide the others.
bool Cells::may_hide_records(size_t row, const Fault& fault) const {
  const std::string_view raw = origins_[row].raw;
  switch (options_.syntax) {
    case Syntax::kCsv:
    case Syntax::kCopyCsv:
      if (!spans_lines(raw)) return false;
      if (!fault.column) return !fault.cause.is(kUndeclaredField);
      return std::ranges::any_of(std::views::iota(size_t{0}, width_), [&](size_t column) {
        const TypeId type = options_.schema[column].type.id;
        return type != TypeId::kText && type != TypeId::kJsonb && spans_lines(cells_[row * width_ + column]);
      });
    case Syntax::kNdjson: {
      const size_t first = raw.starts_with('{') ? measure_json(raw).size : 0;
      return first > 0 && raw.substr(first).contains('{');
    }
    case Syntax::kJson:
      return std::ranges::count(raw, '{') > 1 && (is_too_long_to_parse(raw) || !is_json(raw));
    default:
      return false;
  }
}

Error Cells::located(size_t row, const Fault& fault) const {
  const std::string column =
      fault.column ? fmt::format(", column \"{}\"", options_.schema[*fault.column].name) : "";
  return Error(fault.cause.code(), "{} {}{}: {}", unit_of(options_.syntax), origins_[row].line, column,
               printable(fault.cause.message(), 600));
}

void Cells::observe_event_times() {
  const size_t column = *options_.event_time;
  const Column times = builder_[column].borrow();
  for (size_t row = 0; row < rows_; ++row) {
    const size_t in_step = converted_rows_ + row;
    if (times.is_null(in_step)) continue;
    std::optional<Doubt> doubt = ordered_times_->observe(
        records_.first_row + in_step, [&] { return raw_of(row); }, cells_[row * width_ + column],
        times.as<int64_t>()[in_step], [&] { return series_of(row); });
    if (faults_.contains(row)) continue;
    observe_other_times(row, doubt ? std::nullopt : std::optional(times.as<int64_t>()[in_step]));
    if (doubt) ordered_times_->add_doubt(located(row, column, std::move(*doubt)));
  }
}

// `event_time` is given unless it is in doubt.
void Cells::observe_other_times(size_t row, std::optional<int64_t> event_time) {
  const size_t in_step = converted_rows_ + row;
  for (const size_t column : other_time_columns_) {
    const std::string_view text = cells_[row * width_ + column];
    if (!is_given(text, column)) continue;
    const int64_t time = builder_[column].borrow().as<int64_t>()[in_step];
    const auto series = [&] { return series_of(row); };
    if (event_time) other_times_.note_event_time(column, *event_time, series);
    if (other_times_.is_in_doubt(column, text, time)) {
      other_doubts_.push_back(located(row, column, {.row = records_.first_row + in_step}));
    } else if (event_time) {
      other_times_.note_distance(column, time, *event_time, series);
    }
  }
}

Doubt Cells::located(size_t row, size_t column, Doubt doubt) const {
  doubt.column = column;
  doubt.line = origins_[row].line;
  if (options_.keep_invalid) doubt.raw = printable(raw_of(row), kRecordBytesMax);
  return doubt;
}

void Cells::refuse_large_records() {
  for (const size_t row : std::exchange(long_rows_, {})) {
    size_t bytes = 0;
    for (size_t column = 0; column < width_; ++column)
      bytes += value_bytes(builder_[column].borrow(), converted_rows_ + row);
    if (bytes > kRecordBytesMax) faults_.try_emplace(row, Fault{record_too_large()});
  }
}

void Cells::convert_block() {
  const Conventions& said = options_.conventions;
  const size_t growth_before = step_growth_;
  std::fill_n(growth_of_row_.begin(), rows_, 0);
  for (size_t column = 0; column < width_ && rows_ > 0; ++column) {
    if (said.decimal_comma || !said.null_words.empty()) follow_conventions(column);
    convert_column(column);
  }
  if (step_growth_ - growth_before > kGrowthBytesMax) block_rows_ = 1;  // So that steps end in time.
  step_growth_ += rows_ * default_string_bytes_;
  if (!long_rows_.empty()) refuse_large_records();
  if (ordered_times_ && rows_ > 0) observe_event_times();
  for (const auto& [row, fault] : faults_) {
    if (fault.lacks_zone) throw MissingZone(located(row, fault));
    if (!options_.keep_invalid) throw located(row, fault);
    if (may_hide_records(row, fault)) {
      throw Error(fault.cause.code(), "{}; it cannot be set aside, since other records may have run into it",
                  located(row, fault).message());
    }
    records_.invalid.push_back({records_.first_row + converted_rows_ + row,
                                printable(raw_of(row), kRecordBytesMax), located(row, fault),
                                packed_key(options_.schema, options_.key, options_.event_time,
                                           builder_.borrow(), converted_rows_ + row)});
  }
  converted_rows_ += std::exchange(rows_, 0);
  faults_.clear();
  kept_.truncate(0);
  kept_earlier_.clear();
}

// A NULL takes no text, but its column's width in a batch. And the shortest invalid row has a long cause.
void Cells::begin_step(size_t text_bytes) {
  step_invalid_max_ = std::clamp(text_bytes / kInvalidRowBytes, kBlockRowsMax, kStepInvalidMax);
  size_t row_bytes = 0;
  for (const Field& field : options_.schema) row_bytes += field.type.width();
  step_rows_max_ = (kStepCellsMax - 1) / std::max<size_t>(width_, 1) + 1;
  if (row_bytes <= kNarrowRowBytes) return;
  step_rows_max_ =
      std::min(step_rows_max_, std::max(text_bytes / (row_bytes - kNarrowRowBytes), kWideStepRowsMin));
}

Records Cells::take() {
  convert_block();
  step_growth_ = 0;
  if (converted_rows_ == 0) return {.first_row = records_.first_row};
  for (Reader& reader : readers_) reader.strings.reset();
  if (kept_.capacity() > 2 * kKeptPieceBytes) kept_ = {};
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
    records_.spellings = records_.spellings.take(valid);
  }
  converted_rows_ = 0;
  return take_converted(std::move(records_.batch));
}

Records Cells::take_converted(Batch batch) {
  records_.batch = std::move(batch);
  records_.need_no_zone = !has_used_zone_;
  records_.lack_dropped_fields = !has_met_dropped_field_;
  records_.generation = generation_;
  records_.from_csv = options_.syntax == Syntax::kCsv || options_.syntax == Syntax::kParquet;
  return std::exchange(records_, {.first_row = records_.first_row + records_.size()});
}

}  // namespace millrace::format
