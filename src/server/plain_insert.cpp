#include "server/plain_insert.h"

#include <re2/re2.h>

#include "base/async.h"
#include "base/refusable.h"
#include "format/parse.h"
#include "format/readers/cells.h"
#include "format/readers/plain_columns.h"
#include "format/record_size.h"
#include "query/command/record_sizes.h"
#include "query/settings.h"
#include "server/pg/types.h"

namespace millrace::server {
namespace {

constexpr size_t kBytesMin = 2048;

class Inserted final : public query::Execution {
 public:
  explicit Inserted(std::string tag) : tag_(std::move(tag)) {}

  Kind kind() const override { return Kind::kCommand; }
  std::string tag() const override { return tag_; }

 private:
  std::string tag_;
};

// Reads "(1, 'a'), (2, NULL);". It takes only literals that mean for their column what the same text means in
// a COPY, and throws at anything else. As there, some rows are cut into cells and then parsed by the column.
class TupleReader {
 public:
  // `needs_offset` is the event time's column, if no zone has been given.
  TupleReader(const Bytes& text, const Schema& columns, std::optional<size_t> needs_offset,
              const format::Options& options)
      : rest_(text.view()),
        columns_(columns),
        needs_offset_(needs_offset),
        options_(options),
        strings_(columns.size()),
        rows_(types_of(columns)) {
    for (const Field& column : columns) parsers_.emplace_back(column.type, options);
  }

  Batch read() {
    do {
      for (size_t column = 0; column < columns_.size(); ++column) {
        require(take(column == 0 ? '(' : ','));
        const std::string_view cell = take_value(columns_[column]);
        cells_.push_back(cell);
      }
      require(take(')'));
      if (cells_.size() == format::CellColumn::kRowsMax * columns_.size()) parse_cells();
    } while (take(','));
    take(';');
    require(format::trim(rest_).empty());
    parse_cells();
    return rows_.view();
  }

 private:
  static void require(bool holds) {
    if (!holds) throw Error(sqlstate::kUnsupported, "not a plain INSERT");
  }

  void skip_spaces() {
    while (!rest_.empty() && rest_.front() != '\v' && format::is_space(rest_.front())) rest_.remove_prefix(1);
  }

  bool take(char mark) {
    if (!rest_.starts_with(mark)) skip_spaces();
    const bool found = rest_.starts_with(mark);
    if (found) rest_.remove_prefix(1);
    return found;
  }

  // `word` is in lower case. Whatever follows a value must be punctuation, so a longer word is never taken
  // for this one.
  bool take(std::string_view word) {
    skip_spaces();
    const bool found = std::ranges::equal(rest_.substr(0, word.size()), word, {}, absl::ascii_tolower);
    if (found) rest_.remove_prefix(word.size());
    return found;
  }

  // As in format::CellColumn.
  std::string_view take_value(const Field& column) {
    if (take('\'')) {
      const std::string_view text = take_string();
      // Parsing that takes many times its size, which an ordinary INSERT reserves.
      require(column.type.id != TypeId::kJsonb || text.size() <= format::kRecordBytesMax);
      if (!rest_.starts_with(',')) require(!take("::") || take(pg::wire_type_of(column.type).name));
      return text;
    }
    if (!rest_.empty() && !format::is_digit(rest_.front()) && take("null")) {
      require(!column.not_null);
      return {};
    }
    if (column.type.id == TypeId::kBoolean) {
      const char* const word = rest_.data();
      require(take("true") || take("false"));
      return {word, rest_.data()};
    }
    require(format::is_number(column.type));
    return take_number();
  }

  void parse_cells() {
    const size_t rows = cells_.size() / columns_.size();
    for (size_t column = 0; column < columns_.size() && rows > 0; ++column) {
      const format::CellColumn cells{&cells_[column], columns_.size(), rows};
      const Type type = columns_[column].type;
      const auto add_other = [&](size_t row) { parse(cells[row], column); };
      if (type.id == TypeId::kText && rows == format::CellColumn::kRowsMax && !strings_[column])
        strings_[column] = std::make_unique<format::KnownStrings>();
      if (format::PlainValues plain; format::read_plain(cells, type, false, plain)) {
        format::add_plain_values(plain, rows, rows_[column], add_other);
      } else if (strings_[column]) {
        format::add_known_strings(cells, *strings_[column], rows_[column], add_other);
      } else {
        for (size_t row = 0; row < rows; ++row) add_other(row);
      }
    }
    cells_.clear();
    unescaped_.clear();
  }

  void parse(std::string_view cell, size_t column) {
    ColumnBuilder& out = rows_[column];
    if (cell.data() == nullptr) return out.add_null();
    if (out.type().id == TypeId::kTimestamp) return out.add(read_time(cell, column));
    if (!strings_[column]) return parsers_[column].append(cell, out);
    format::check_utf8(cell);
    const uint32_t code = out.code_of(cell);
    strings_[column]->learn(cell, code);
    out.add(code);
  }

  int64_t read_time(std::string_view text, size_t column) {
    const int64_t time = format::parse_timestamp(text, options_);
    format::refuse_unclear_time(text, options_);
    require(!needs_offset_ || !format::needs_stated_zone(column == needs_offset_) ||
            !format::needs_zone(text, options_));
    return time;
  }

  // Through the next quote, which is left out.
  std::string_view take_until_quote() {
    const size_t quote = rest_.find('\'');
    require(quote != std::string_view::npos);
    return std::exchange(rest_, rest_.substr(quote + 1)).substr(0, quote);
  }

  std::string_view take_string() {
    const std::string_view start = take_until_quote();
    if (!rest_.starts_with('\'')) return start;
    Buffer whole;
    whole.append(start);
    while (rest_.starts_with('\'')) {
      rest_.remove_prefix(1);
      whole.put('\'');
      whole.append(take_until_quote());
    }
    return unescaped_.emplace_back(whole.share()).view();
  }

  std::string_view take_number() {
    size_t size = 0;
    const auto in_number = [](char c) {
      return format::is_digit(c) || c == '.' || c == '-' || c == '+' || c == 'e';
    };
    while (size < rest_.size() && in_number(rest_[size])) ++size;
    const std::string_view number = std::exchange(rest_, rest_.substr(size)).substr(0, size);
    // SQL's literals have no negative zero.
    const bool zero = number.starts_with('-') && number.find_first_of("123456789") >= number.find('e');
    require(!number.starts_with("--") && !number.starts_with("-+"));
    return zero ? number.substr(1) : number;
  }

  std::string_view rest_;
  const Schema& columns_;
  std::optional<size_t> needs_offset_;
  const format::Options& options_;
  std::vector<format::ValueParser> parsers_;
  std::vector<std::unique_ptr<format::KnownStrings>> strings_;  // By column.
  BatchBuilder rows_;
  std::vector<std::string_view> cells_;  // That have yet to be parsed, row by row.
  std::vector<Bytes> unescaped_;         // Some of those.
};

// Null if the COPY is refused as it is parsed or bound. Any later error, such as that of a cursor which had
// to be read first, is the INSERT's own: a second try would not meet it again. So is a timeout.
Task<std::unique_ptr<query::Execution>> try_copy(query::Session& session, std::string target) {
  std::optional<query::Statement> copy;
  try {
    copy = query::Statement::parse(fmt::format("COPY {} FROM STDIN", target)).at(0);
    Task<std::unique_ptr<query::Execution>> starting = session.execute(*copy);
    session.log_as(fmt::format("INSERT INTO {} VALUES ...", target));
    co_return co_await starting;
  } catch (const Error& error) {
    if (copy && (session.has_bound() || error.is(sqlstate::kCancelled))) throw;
  }
  session.log_as(std::nullopt);
  co_return nullptr;
}

}  // namespace

Task<std::unique_ptr<query::Execution>> try_plain_insert(Runtime& runtime, query::Session& session,
                                                         std::string_view sql) {
  static const RE2 kHead(R"((?i)\s*insert\s+into\s+([\w."]+(?:\s*\([\w\s,"]+\)|\s))\s*values)");
  re2::StringPiece tuples(sql.data(), sql.size());
  std::string target;
  if (sql.size() < kBytesMin || sql.size() > query::Statement::kTextBytesMax ||
      !RE2::Consume(&tuples, kHead, &target)) {
    co_return nullptr;
  }

  const std::unique_ptr<query::Execution> copy = co_await try_copy(session, std::move(target));
  if (!copy) co_return nullptr;
  Batch rows;
  try {
    const query::CopyOptions& given = copy->copy_options();
    rows = co_await offload(
        runtime, Priority::kIntake,
        [text = Bytes::copy_of({tuples.data(), tuples.size()}), columns = copy->columns(),
         needs_offset = given.zone ? std::nullopt : given.event_time,
         options = query::format_options(given.zone.value_or("UTC"), session.show("DateStyle"))] {
          Batch read = Refusable::run(
              text.size(), [&] { return TupleReader(text, columns, needs_offset, options).read(); });
          query::check_record_sizes(read);
          return read;
        });
  } catch (const Error&) {
    session.log_as(std::nullopt);
    co_return nullptr;
  }
  co_await copy->write(std::move(rows));
  co_await copy->finish();
  co_return std::make_unique<Inserted>("INSERT 0" + copy->tag().substr(std::strlen("COPY")));
}

}  // namespace millrace::server
