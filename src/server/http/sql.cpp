// POST /v1/sql

#include <absl/strings/ascii.h>

#include "base/finalized.h"
#include "format/parquet/format.h"
#include "format/parse.h"
#include "format/print.h"
#include "format/scan.h"
#include "format/writer.h"
#include "query/parse/errors.h"
#include "query/parse/syntax_error.h"
#include "query/session.h"
#include "server/encode_rows.h"
#include "server/given_up.h"
#include "server/http/body_writer.h"
#include "server/http/call.h"
#include "server/input_charge.h"
#include "server/parquet_export.h"
#include "server/parse_sql.h"
#include "server/plain_insert.h"
#include "server/running.h"

namespace millrace::server::http {
namespace {

using query::Execution;

Task<std::string> read_sql(Connection& connection, InputCharge& charge) {
  constexpr size_t kPieceBytes = size_t{16} << 10;

  std::string sql;
  for (Bytes piece; !(piece = co_await charge.await_sender(connection.read_body(kPieceBytes))).empty();) {
    charge.note_received(piece.size());
    sql += piece.view();
    charge.set(sql.capacity());
    if (sql.size() > query::Statement::kTextBytesMax) {
      throw Error(sqlstate::kLimitExceeded, "the SQL text is longer than {} bytes",
                  query::Statement::kTextBytesMax);
    }
  }
  format::check_utf8(sql);
  co_return sql;
}

uint64_t rows_max_of(const Request& request) {
  request.allow_parameters({"max_rows"});
  const std::optional<std::string> given = request.parameter("max_rows");
  const int64_t rows = given ? format::parse_integer(*given) : INT64_MAX;
  if (rows < 0) throw Error(sqlstate::kInvalidParameter, "max_rows cannot be negative");
  return rows;
}

// Whether Accept names it, and gives JSON no greater weight.
bool prefers_parquet(const Request& request) {
  std::map<std::string, double> weights;
  const std::string accepted = absl::AsciiStrToLower(std::string(request.header("accept")));
  for (const auto range : std::views::split(accepted, ',')) {
    const std::string_view text(range);
    const size_t weight = text.find("q=");
    weights[std::string(format::trim(text.substr(0, text.find(';'))))] =
        weight == std::string_view::npos ? 1
                                         : std::strtod(std::string(text.substr(weight + 2)).c_str(), nullptr);
  }
  const double weight = weights[std::string(format::parquet::kMediaType)];
  return weight > 0 && weight >= weights["application/json"];
}

// Runs a body's statements in turn, and answers with the last one's result.
class SqlCall {
 public:
  explicit SqlCall(const Call& call)
      : call_(call), session_(call.services.queries, call.login), body_(call.connection, {}) {}

  Task<> run() {
    session_.note_input(call_.request.began_at);
    session_.on_interrupt([this](query::Session::Interrupt how) {
      cancelled_ = true;
      (how == query::Session::Interrupt::kCancel ? wake_ : terminated_).notify();
    });
    session_.watch_client(std::bind_front(&Socket::has_sent_within, &call_.connection.socket()));
    session_.audit_to(call_.services.audit, call_.actor());
    co_await session_.admit();
    if (!co_await unless_stopped(terminated_, respond())) throw Disconnected();
  }

 private:
  Task<> respond() {
    std::optional<Error> error = co_await failure_of(answer());
    if (!error) {
      session_.note_success();
      co_return co_await body_.finish();
    }
    co_await session_.await_edits();
    const Error cause = *std::exchange(error, session_.as_told(*error, /*can_roll_back=*/false));
    session_.audit_failure(cause, *error);
    const std::string members =
        position_ ? fmt::format(R"("error":{},"position":{})", to_json(*error), *position_)
                  : fmt::format(R"("error":{},"completed":[{}])", to_json(*error), completed_);
    if (!call_.connection.has_responded()) {
      if (completed_.empty() && !position_) throw Error(*error);
      co_return co_await call_.connection.respond(response_for(*error, call_.request),
                                                  fmt::format("{{{}}}\n", members));
    }
    // The status is out. The stream is left unfinished, so that no client takes a part for the whole.
    if (body_.response().content_type == format::parquet::kMediaType) co_return;
    body_.out().append(fmt::format("],{}}}\n", members));
    co_await body_.send();
  }

  Task<> answer() {
    const bool wants_parquet = prefers_parquet(call_.request);
    if (wants_parquet) refuse_before_layout_8("Parquet");
    std::string sql = co_await read_sql(call_.connection, charge_);
    std::unique_ptr<Execution> execution =
        co_await watched(try_plain_insert(call_.services.runtime, session_, sql));
    if (!execution) execution = co_await start_last(co_await parse(std::move(sql)));
    const Execution::Kind kind = execution->kind();
    const bool is_parquet = (wants_parquet && kind != Execution::Kind::kCommand) ||
                            (kind == Execution::Kind::kCopyOut &&
                             execution->copy_options().format == query::CopyOptions::Format::kParquet);
    co_await (is_parquet ? write_parquet(*execution) : write_result(*execution));
  }

  Task<std::vector<query::Statement>> parse(std::string sql) {
    try {
      co_return co_await parse_sql(call_.services.runtime, std::move(sql), charge_);
    } catch (const query::SyntaxError& error) {
      position_ = error.position;
      throw;
    }
  }

  // Gives up on `task` if the client does, or it is cancelled before it commits.
  template <class T>
  Task<T> watched(Task<T> task) {
    const uint64_t commits = session_.commits();
    Running running(std::move(task), wake_);
    while (!running.done()) {
      if (cancelled_ && session_.commits() == commits) throw query::cancelled_by_user();
      if (!co_await wake_.wait_for(1s) && call_.connection.socket().hung_up()) throw Disconnected();
    }
    co_return running.take();
  }

  // Runs the others to their ends first.
  Task<std::unique_ptr<Execution>> start_last(std::vector<query::Statement> statements) {
    if (statements.empty()) throw Error(query::code::kSyntax, "the body has no SQL statement");
    if (statements.size() > 1) session_.group_statements_of_text();
    for (const query::Statement& statement : std::span(statements).first(statements.size() - 1)) {
      const auto execution = co_await start(statement);
      while (execution->kind() != Execution::Kind::kCommand && co_await watched(execution->next())) {
      }
      completed_ += (completed_.empty() ? "" : ",") + format::to_json_string(execution->tag());
    }
    co_return co_await start(statements.back());
  }

  Task<std::unique_ptr<Execution>> start(query::Statement statement) {
    refuse_if_given_up(statement, call_.connection.socket());
    auto execution = co_await watched(session_.execute(std::move(statement)));
    if (execution->kind() == Execution::Kind::kCopyIn) {
      throw Error(sqlstate::kUnsupported,
                  "COPY FROM is not supported over HTTP; use /v1/tables/{{table}}/records");
    }
    co_return execution;
  }

  Task<> commit() {
    if (session_.transaction() != query::Session::Transaction::kIdle) {
      throw Error(query::code::kActiveTransaction,
                  "a transaction cannot outlast its request. Any writes to stream tables stay, and the rest "
                  "is undone; end the body with COMMIT");
    }
    return watched(session_.commit_group());
  }

  // What JSON has after its rows goes into the footer.
  Task<> write_parquet(Execution& execution) {
    body_.response().content_type = format::parquet::kMediaType;
    ParquetExport file(call_.services.runtime, call_.services.queries, session_, execution.columns(),
                       [this](std::string_view bytes) {
                         body_.out().append(bytes);
                         return body_.send_if_large();
                       });
    std::map<std::string, std::string> notes;
    for (uint64_t rows_left = rows_max_; std::optional<Batch> batch = co_await watched(execution.next());
         rows_left -= batch->rows) {
      co_await file.write(batch->slice(0, std::min<uint64_t>(batch->rows, rows_left)));
      if (batch->rows <= rows_left) continue;
      notes["millrace.more"] = "true";
      break;
    }
    co_await commit();
    std::string warnings;
    for (const Error& warning : session_.take_warnings())
      warnings += (warnings.empty() ? "[" : ",") + to_json(warning);
    if (!warnings.empty()) notes["millrace.warnings"] = warnings + "]";
    co_await file.finish(std::move(notes));
  }

  Task<> write_result(Execution& execution) {
    const bool has_rows = execution.kind() != Execution::Kind::kCommand;
    Buffer& out = body_.out();
    out.append(R"({"columns":[)");
    for (std::string_view comma; const Field& field : has_rows ? execution.columns() : Schema()) {
      out.append(fmt::format(R"({}{{"name":{},"type":"{}"}})", std::exchange(comma, ","),
                             format::to_json_string(field.name), Type{field.type.id}.name()));
    }
    out.append(R"(],"rows":[)");
    if (has_rows) co_await write_rows(execution);
    co_await commit();
    out.append(R"(],"warnings":[)");
    for (std::string_view comma; const Error& warning : session_.take_warnings()) {
      out.append(std::exchange(comma, ","));
      out.append(to_json(warning));
    }
    out.append(has_more_ ? "],\"more\":true}\n"
                         : fmt::format("],\"command\":{}}}\n", format::to_json_string(execution.tag())));
  }

  Task<> write_rows(Execution& execution) {
    const auto writer =
        std::make_shared<const format::RowWriter>(format::RowWriter::json_arrays(execution.columns()));
    if (rows_max_ < INT64_MAX) execution.limit_rows(rows_max_ + 1);  // One more tells that there are more.
    uint64_t given = 0;
    for (uint64_t rows_left = rows_max_; !has_more_;) {
      std::optional<Batch> batch = co_await watched(execution.next());
      if (!batch) break;
      has_more_ = batch->rows > rows_left;
      if (has_more_) batch = batch->slice(0, rows_left);
      if (batch->rows == 0) break;
      rows_left -= batch->rows;
      while (batch->rows > 0) {
        const size_t count = rows_to_encode(call_.services.runtime, *batch, given);
        if (std::exchange(given, given + count) > 0) body_.out().append(",");
        const std::shared_ptr<void> room = co_await encode_rows(call_.services.runtime, execution, writer,
                                                                batch->slice(0, count), body_.out(), ",");
        batch = batch->slice(count, batch->rows);
        co_await body_.send_if_large();
      }
    }
  }

  const Call& call_;
  InputCharge charge_{call_.services.runtime};
  query::Session session_;
  BodyWriter body_;
  bool cancelled_ = false;
  Signal wake_{call_.services.runtime};
  Signal terminated_{call_.services.runtime};
  uint64_t rows_max_ = rows_max_of(call_.request);
  bool has_more_ = false;
  std::optional<size_t> position_;  // Of a syntax error.
  std::string completed_;           // The tags of the statements that have ended, as JSON strings.
};

}  // namespace

Task<> post_sql(const Call& call) {
  SqlCall statements(call);
  co_await statements.run();
}

}  // namespace millrace::server::http
