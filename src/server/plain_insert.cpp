#include "server/plain_insert.h"

#include <re2/re2.h>

#include "base/async.h"
#include "format/parse.h"
#include "format/readers/cells.h"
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
// a COPY, and throws at anything else.
class TupleReader {
 public:
  // `needs_offset` is the event time's column, if no zone has been given.
  TupleReader(std::string_view text, const Schema& columns, std::optional<size_t> needs_offset,
              const format::Options& options)
      : rest_(text),
        columns_(columns),
        needs_offset_(needs_offset),
        options_(options),
        rows_(types_of(columns)) {
    for (const Field& column : columns) parsers_.emplace_back(column.type, options);
  }

  Batch read() {
    do {
      for (size_t column = 0; column < columns_.size(); ++column) {
        require(take(column == 0 ? "(" : ","));
        read_value(column);
      }
      require(take(")"));
    } while (take(","));
    take(";");
    require(format::trim(rest_).empty());
    return rows_.view();
  }

 private:
  static void require(bool holds) {
    if (!holds) throw Error(sqlstate::kUnsupported, "not a plain INSERT");
  }

  // `word` is in lower case. Whatever follows a value must be punctuation, so a longer word is never taken
  // for this one.
  bool take(std::string_view word) {
    while (!rest_.empty() && rest_.front() != '\v' && format::is_space(rest_.front())) rest_.remove_prefix(1);
    const bool found = std::ranges::equal(rest_.substr(0, word.size()), word, {}, absl::ascii_tolower);
    if (found) rest_.remove_prefix(word.size());
    return found;
  }

  void read_value(size_t column) {
    const Type type = columns_[column].type;
    ColumnBuilder& out = rows_[column];
    if (take("'")) {
      const std::string_view text = take_string();
      type.id == TypeId::kTimestamp ? out.add(read_time(text, column)) : parsers_[column].append(text, out);
      require(!take("::") || take(pg::wire_type_of(type).name));
    } else if (take("null")) {
      require(!columns_[column].not_null);
      out.add_null();
    } else if (type.id == TypeId::kBoolean) {
      const bool truth = take("true");
      require(truth || take("false"));
      out.add<uint8_t>(truth);
    } else {
      require(format::is_number(type));
      parsers_[column].append(take_number(), out);
    }
  }

  int64_t read_time(std::string_view text, size_t column) {
    const int64_t time = format::parse_timestamp(text, options_);
    format::refuse_unclear_time(text, options_);
    require(column != needs_offset_ || !format::needs_zone(text, options_));
    return time;
  }

  std::string_view take_string() {
    string_.clear();
    while (true) {
      const size_t quote = rest_.find('\'');
      require(quote != std::string_view::npos);
      const bool doubled = rest_.substr(quote).starts_with("''");
      string_ += rest_.substr(0, doubled ? quote + 1 : quote);
      rest_.remove_prefix(doubled ? quote + 2 : quote + 1);
      if (!doubled) return string_;
    }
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
  BatchBuilder rows_;
  std::string string_;
};

// Null if the COPY is refused as it is parsed or bound. Any later error, such as that of a cursor which had
// to be read first, is the INSERT's own: a second try would not meet it again. So is a timeout.
Task<std::unique_ptr<query::Execution>> try_copy(query::Session& session, std::string target) {
  std::optional<query::Statement> copy;
  try {
    copy = query::Statement::parse(fmt::format("COPY {} FROM STDIN", target)).at(0);
    co_return co_await session.execute(*copy);
  } catch (const Error& error) {
    if (copy && (session.has_bound() || error.is(sqlstate::kCancelled))) throw;
  }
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
        [text = std::string(tuples), columns = copy->columns(),
         needs_offset = given.zone ? std::nullopt : given.event_time,
         options = query::format_options(given.zone.value_or("UTC"), session.show("DateStyle"))] {
          Batch read = TupleReader(text, columns, needs_offset, options).read();
          query::check_record_sizes(read);
          return read;
        });
  } catch (const Error&) {
    co_return nullptr;
  }
  co_await copy->write(std::move(rows));
  co_await copy->finish();
  co_return std::make_unique<Inserted>("INSERT 0" + copy->tag().substr(std::strlen("COPY")));
}

}  // namespace millrace::server
