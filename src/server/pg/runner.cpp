#include "server/pg/runner.h"

#include "query/deadline.h"
#include "query/parse/errors.h"
#include "query/settings.h"
#include "server/encode_rows.h"
#include "server/parquet_export.h"
#include "server/record_stream.h"

namespace millrace::server::pg {
namespace {

using query::Execution;

format::Syntax syntax_of(query::CopyOptions::Format format) {
  if (format == query::CopyOptions::Format::kCsv) return format::Syntax::kCopyCsv;
  if (format == query::CopyOptions::Format::kParquet) return format::Syntax::kParquet;
  return format == query::CopyOptions::Format::kText ? format::Syntax::kCopyText
                                                     : format::Syntax::kCopyBinary;
}

}  // namespace

Batch Portal::take(size_t rows_max) {
  const size_t count = std::min(rows_max, unsent.rows);
  rows_sent += count;
  return std::exchange(unsent, unsent.slice(count, unsent.rows)).slice(0, count);
}

void Runner::cancel() {
  cancelled_ = true;
  wake_.notify();
}

void Runner::throw_if_cancelled() const {
  if (cancelled_) throw query::cancelled_by_user();
}

void Runner::send_warnings() {
  for (const Error& warning : session_.take_warnings())
    wire_.send_error(warning, warning.is("00000") ? "NOTICE" : "WARNING");
}

format::Options Runner::format_options() {
  return query::format_options(session_.show("TimeZone"), session_.show("DateStyle"));
}

Task<> Runner::run(Portal& portal, size_t rows_max) {
  Execution& execution = *portal.execution;
  const uint64_t sent_before = portal.rows_sent;
  if (!portal.ended && execution.kind() != Execution::Kind::kCommand) {
    if (execution.kind() == Execution::Kind::kCopyIn) {
      co_await receive_rows(execution);
      portal.ended = true;
    } else if (execution.kind() == Execution::Kind::kCopyOut &&
               execution.copy_options().format == query::CopyOptions::Format::kParquet) {
      co_await send_parquet(execution);
      portal.ended = true;
    } else {
      co_await send_rows(portal,
                         rows_max > 0 && execution.kind() == Execution::Kind::kRows ? rows_max : SIZE_MAX);
    }
    if (!portal.ended) {
      wire_.send('s');
      co_return;
    }
  }
  send_warnings();
  std::string tag = portal.reads_cursor ? fmt::format("SELECT {}", portal.rows_sent) : execution.tag();
  // A portal that is run in several steps counts only the rows of the last.
  if (sent_before > 0 && tag.contains(' '))
    tag = fmt::format("{} {}", tag.substr(0, tag.find(' ')), portal.rows_sent - sent_before);
  wire_.send('C').text(tag);
}

Task<> Runner::send_rows(Portal& portal, size_t rows_max) {
  Execution& execution = *portal.execution;
  const auto encoder = std::make_shared<const RowEncoder>(execution, portal.formats, format_options());
  Buffer& out = wire_.out();
  if (execution.kind() == Execution::Kind::kCopyOut) write_copy_response(out, 'H', execution);
  encoder->write_start(out);
  for (bool first = true; rows_max > 0 && !portal.ended; first = false) {
    throw_if_cancelled();
    if (portal.unsent.rows == 0) portal.unsent = (co_await guarded(execution.next())).value_or(Batch());
    if (rows_max < portal.unsent.rows && !portal.memory_of_rows)
      portal.memory_of_rows = session_.memory().hold_unread(portal.unsent.memory_bytes());
    const size_t count = std::min(rows_max, rows_to_encode(runtime_, portal.unsent, portal.rows_sent));
    const size_t written_at = out.size();
    std::shared_ptr<void> room;
    portal.ended = count == 0;
    if (portal.ended) {
      encoder->write_end(out);
    } else {
      room = co_await encode_rows(runtime_, execution, encoder, portal.take(count), out);
      rows_max -= count;
    }
    if (first) encoder->join_binary_header(out, written_at);
    if (wire_.should_flush()) co_await wire_.flush();
  }
}

Task<> Runner::send_parquet(Execution& copy) {
  ParquetExport file(runtime_, queries_, session_, copy.columns(),
                     std::bind_front(&Runner::send_copy_data, this));
  write_copy_response(wire_.out(), 'H', copy);
  while (std::optional<Batch> batch = co_await guarded(copy.next())) co_await file.write(std::move(*batch));
  co_await file.finish();
  wire_.send('c');
}

Task<> Runner::send_copy_data(std::string_view bytes) {
  throw_if_cancelled();
  wire_.send('d').bytes(bytes);
  if (wire_.should_flush()) co_await wire_.flush();
}

Task<> Runner::receive_rows(Execution& copy) {
  write_copy_response(wire_.out(), 'G', copy);
  co_await wire_.flush();
  const query::CopyOptions& given = copy.copy_options();
  bool done = false;
  RecordStream stream(
      runtime_,
      {.syntax = syntax_of(given.format),
       .dialect = {given.header, given.delimiter, given.quote, given.escape, given.null_text},
       .schema = copy.columns(),
       .rules = given.rules,
       .open_column = given.open_column,
       .key = given.key,
       .event_time = given.event_time,
       .values = query::format_options(given.zone.value_or("UTC"), session_.show("DateStyle")),
       .lacks_zone = !given.zone,
       .conventions = {.repeated_hour = given.repeated_hour.transform(format::parse_hour_pass)
                                            .value_or(format::HourPass::kUnstated)},
       .keep_invalid = session_.sets_invalid_aside(),
       .picks_fields = given.picks_fields,
       .make_spool_file = spool_files_of(queries_)},
      [&](size_t wanted_bytes) { return gather_copy_data(wanted_bytes, done); },
      [&] { return copy.note_wait(); });
  if (given.is_wide) stream.take_turns([&] { return copy.take_turn(); });
  if (session_.show("millrace.feed").empty()) stream.give_way();
  // It may wait long, for the client or for memory.
  const auto next = [&] { return guarded(query::within(runtime_, copy.deadline(), stream.next())); };
  while (std::optional<format::Records> records = co_await next()) {
    if (records->batch.rows > 0 || records->invalid.empty())
      co_await guarded(copy.write(std::move(records->batch)));
    if (!records->invalid.empty())
      co_await guarded(copy.write_invalid(raw_rows_of(*records), causes_of(*records)));
  }
  co_await guarded(copy.finish());
}

Task<Bytes> Runner::gather_copy_data(size_t wanted_bytes, bool& done) {
  Buffer data;
  Instant deadline = kNoDeadline;
  while (!done && data.size() < wanted_bytes) {
    std::optional<Message> message = wire_.take_buffered();
    if (!message) {
      if (deadline == kNoDeadline && !data.empty()) deadline = runtime_.now() + kGatherTime;
      if (!co_await wire_.receive(wanted_bytes / 4, deadline)) break;
    } else if (message->type() == 'd') {
      data.append(message->rest());
    } else if (message->type() == 'c') {
      done = true;
    } else if (message->type() == 'f') {
      throw Error(sqlstate::kCancelled, "COPY from stdin failed: {}", message->text());
    } else if (message->type() != 'H' && message->type() != 'S') {
      throw Error(sqlstate::kProtocolViolation, "unexpected message type {} during COPY from stdin",
                  int{message->type()});
    }
  }
  co_return data.share();
}

}  // namespace millrace::server::pg
