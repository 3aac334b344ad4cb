// COPY. The wire protocol parses and prints; this checks the options and moves the rows.
#include "base/finalized.h"
#include "format/parse.h"
#include "format/readers/conventions.h"
#include "query/bind/level.h"
#include "query/command/rowset.h"
#include "query/command/writer.h"
#include "query/deadline.h"
#include "query/exec/core/stage.h"
#include "query/parse/errors.h"
#include "query/pooled_zone.h"

namespace millrace::query {
namespace {

using Format = CopyOptions::Format;

char one_character(const Option& option) {
  const std::string value = option.value.value_or("");
  refuse_if(value.size() != 1 || value == "\n" || value == "\r",
            fmt::format("a COPY {} that is not a single one-byte character within a line", option.name));
  return value.front();
}

CopyOptions defaults_for(const std::string& format) {
  if (format == "csv") return {.format = Format::kCsv, .delimiter = ',', .null_text = ""};
  if (format == "binary") return {.format = Format::kBinary};
  if (format == "text") return {};
  if (format == "parquet") return refuse_before_layout_8("Parquet"), CopyOptions{.format = Format::kParquet};
  throw Error(sqlstate::kInvalidParameter, "COPY format \"{}\" not recognized", format);
}

CopyOptions copy_options(Nodes definitions) {
  const std::vector<Option> given = options_of(definitions);
  const auto format = std::ranges::find(given, "format", &Option::name);
  CopyOptions options = defaults_for(format == given.end() ? "text" : format->value.value_or(""));
  std::optional<char> escape;
  for (const Option& option : given) {
    const bool csv = options.format == Format::kCsv;
    const bool is_text = options.format != Format::kParquet;
    if (option.name == "format") continue;
    if (option.name == "encoding") {
      Settings().set("client_encoding", option.value.value_or(""));
    } else if (options.format == Format::kBinary) {
      throw Error(code::kSyntax, "cannot specify {} in BINARY mode", option.name);
    } else if (option.name == "header" && is_text) {
      refuse_if(option.value == "match", "HEADER MATCH");
      options.header = !option.value || format::parse_boolean(*option.value);
    } else if (option.name == "repeated_hour") {
      format::parse_hour_pass(options.repeated_hour.emplace(option.value.value_or("")));
    } else if (option.name == "delimiter" && is_text) {
      options.delimiter = one_character(option);
    } else if (option.name == "null" && is_text) {
      options.null_text = option.value.value_or("");
    } else if (option.name == "quote" && csv) {
      options.quote = one_character(option);
    } else if (option.name == "escape" && csv) {
      escape = one_character(option);
    } else {
      unsupported(fmt::format("COPY option \"{}\" with this format", option.name));
    }
  }
  options.escape = escape.value_or(options.quote);
  if (options.delimiter == (options.format == Format::kCsv ? options.quote : '\\')) {
    throw Error(sqlstate::kInvalidParameter, "COPY delimiter cannot be \"{}\"", options.delimiter);
  }
  return options;
}

class CopyIn : public Execution {
 public:
  CopyIn(SessionState& session, std::unique_ptr<Writer> writer, Target target, std::vector<uint32_t> listed,
         std::vector<Expr> defaults, CopyOptions options)
      : session_(session),
        deadline_(session.deadline()),
        target_(std::move(target)),
        table_(target_.columns()),
        listed_(std::move(listed)),
        defaults_(std::move(defaults)),
        options_(std::move(options)),
        writer_(std::move(writer)) {
    for (const uint32_t column : listed_) columns_.push_back(table_[column]);
  }

  Kind kind() const override { return Kind::kCopyIn; }
  const Schema& columns() const override { return columns_; }
  const CopyOptions& copy_options() const override { return options_; }
  std::string tag() const override { return fmt::format("COPY {}", count_); }
  std::optional<Instant> deadline() const override { return deadline_; }

  // The columns that are not listed take their width too, so a wide table gets the rows in parts.
  Task<> write(Batch rows) override {
    const size_t null_bytes_max =
        std::min<size_t>(1 << 20, session_.engine.pool->batch_bytes_max(table_.size()));
    size_t null_bytes = 1;
    for (const Field& field : table_) null_bytes += field.type.width();
    for (const Field& field : columns_) null_bytes -= field.type.width();
    const size_t part_rows = std::max<size_t>(null_bytes_max / null_bytes, 16);
    if (rows.rows <= part_rows) co_return co_await write_part(std::move(rows));
    for (size_t first = 0; first < rows.rows; first += part_rows)
      co_await write_part(rows.slice(first, std::min(first + part_rows, rows.rows)));
  }

  Task<> write_part(Batch rows) {
    Batch whole{.rows = rows.rows};
    for (uint32_t column = 0; column < table_.size(); ++column) {
      const auto given = std::ranges::find(listed_, column);
      whole.columns.push_back(given == listed_.end() ? expr::repeat(defaults_[column], rows.rows)
                                                     : std::move(rows.columns[given - listed_.begin()]));
    }
    return in_time(writer_->write(std::move(whole)));
  }

  Task<> write_invalid(std::vector<std::string> raw_rows, std::vector<std::string> causes) override {
    return in_time(writer_->write_invalid(std::move(raw_rows), std::move(causes)));
  }
  std::shared_ptr<void> note_wait() override { return writer_->note_wait(); }
  Task<std::shared_ptr<void>> take_turn() override {
    return session_.engine.wide_writes.take_turn(target_.stream, note_wait());
  }
  Task<> finish() override { count_ = co_await in_time(writer_->finish()); }

 private:
  template <class T>
  Task<T> in_time(Task<T> task) {
    return within(session_.engine.runtime(), deadline_, std::move(task),
                  [this, commits = session_.commits] { return session_.commits == commits; });
  }

  SessionState& session_;
  std::optional<Instant> deadline_;
  Target target_;
  const Schema& table_;
  std::vector<uint32_t> listed_;
  std::vector<Expr> defaults_;
  Schema columns_;
  CopyOptions options_;
  std::unique_ptr<Writer> writer_;
  uint64_t count_ = 0;
};

Task<ExecutionPtr> copy_in(SessionState& session, Target target, std::vector<uint32_t> listed,
                           std::vector<Expr> defaults, CopyOptions options) {
  for (uint32_t field = 0; target.stream && field < listed.size(); ++field) {
    if (std::ranges::count(target.stream->key, listed[field]) > 0) options.key.push_back(field);
    if (listed[field] == target.stream->event_time) options.event_time = field;
    if (const auto length = rule_of(target.rules(), listed[field]).length_max)
      options.rules[field].length_max = length;
  }
  if (options.repeated_hour == "in_order" && !options.event_time)
    throw Error(sqlstate::kInvalidParameter, "repeated_hour in_order needs the event time of a stream table");
  options.is_wide = target.stream && WideWrites::is_wide(*target.stream);
  if (session.settings.has_zone()) {
    options.zone = session.settings.show("TimeZone");
  } else if (target.stream) {
    options.zone = zone_by_table(session.settings, target.stream->options.zone);
  }
  std::unique_ptr<Writer> writer = co_await open_writer(session, target);
  co_await writer->ask_to_begin();
  co_return std::make_unique<CopyIn>(session, std::move(writer), target, std::move(listed),
                                     std::move(defaults), std::move(options));
}

// The file may lack some columns, and have other fields.
void match_by_name(const Binder& binder, const Target& target, CopyOptions& options) {
  if (target.stream) options.open_column = target.stream->options.open_column;
  for (uint32_t column = 0; const Expr& absent : target.defaults(binder.environment, {})) {
    if (Column value = expr::repeat(absent); !value.is_null(0))
      options.rules[column].default_value = std::move(value);
    ++column;
  }
}

// Without `names`, it has the columns of `SELECT *`.
Query whole_table(Binder& binder, const PgQuery__RangeVar& table, const std::vector<std::string>& names) {
  Level level{.binder = binder};
  Relation relation = bind_table(level, table);
  Schema columns;
  for (const Scope::Name& name : relation.scope.names) columns.push_back({name.column, name.value.type});
  OpenQuery rows{std::move(relation.plan)};
  for (const uint32_t column : listed_columns(columns, names)) {
    const Scope::Name& name = relation.scope.names[column];
    if (name.is_hidden && names.empty()) continue;
    rows.values.push_back(name.value);
    rows.names.push_back(name.column);
  }
  return std::move(rows).close();
}

}  // namespace

Command copy_command(Binder& binder, const PgQuery__CopyStmt& copy) {
  refuse_if(*copy.filename || copy.is_program,
            "COPY with a file or program on the server (psql's \\copy reads local files)");
  refuse_if(copy.where_clause, "COPY ... WHERE");
  CopyOptions options = copy_options(MILLRACE_LIST(copy, options));
  const std::vector<std::string> names = strings_of(MILLRACE_LIST(copy, attlist));
  if (copy.is_from) {
    check_schema_exists(binder.environment, name_in(*copy.relation));
    const Target target(binder, *copy.relation);
    options.table = copy.relation->relname;
    // Matching by name takes the dropped columns too, whose fields are ignored.
    const bool goes_by_name = options.format == Format::kParquet && names.empty();
    const std::vector<uint32_t> listed =
        goes_by_name ? row_range(0, target.columns().size()) : listed_columns(target.columns(), names);
    options.picks_fields = options.format == Format::kParquet && !names.empty();
    if (goes_by_name) match_by_name(binder, target, options);
    return {{},
            [target, listed, defaults = target.defaults(binder.environment, listed),
             options](SessionState& session) { return copy_in(session, target, listed, defaults, options); }};
  }
  if (options.repeated_hour) throw Error(sqlstate::kUnsupported, "COPY repeated_hour is only for COPY FROM");
  Query query = copy.query ? bind_query(binder, *copy.query) : whole_table(binder, *copy.relation, names);
  return {{},
          [query = std::move(query), traits = PlanTraits(binder), options](SessionState& session) mutable {
            return at_once(give_rows(session, std::move(query), traits, "COPY", options));
          }};
}

}  // namespace millrace::query
