#include "server/pg/conversation.h"

#include "format/jsonb_size.h"
#include "format/parse.h"
#include "format/readers/local_times.h"
#include "query/parse/errors.h"
#include "server/given_up.h"
#include "server/parse_sql.h"
#include "server/pg/catalog_dialect.h"
#include "server/pg/types.h"
#include "server/plain_insert.h"

namespace millrace::server::pg {
namespace {

namespace from_client {
constexpr char kQuery = 'Q';
constexpr char kParse = 'P';
constexpr char kBind = 'B';
constexpr char kDescribe = 'D';
constexpr char kExecute = 'E';
constexpr char kClose = 'C';
constexpr char kFlush = 'H';
constexpr char kSync = 'S';
constexpr char kFunctionCall = 'F';
constexpr char kTerminate = 'X';
constexpr std::string_view kOfBatch = "BDE";
constexpr std::string_view kWithoutEffect = "CH";  // On the transaction.
constexpr std::string_view kOfCopy = "dcf";
constexpr std::string_view kKnown = "QPBDECHSFXdcf";
}  // namespace from_client

// So that it cannot deadlock, JDBC sends a Sync after the first 255 statements of a batch, and then after
// every 256. Under auto-commit nothing else says that more is to come.
constexpr size_t kFirstPartOfBatch = 255;
constexpr size_t kLaterPartOfBatch = 256;
constexpr Duration kWaitForNextPart = 5s;

// A comment after the semicolon is sent, and counted, as a statement of its own.
bool may_be_of_batch(const query::Prepared& prepared) {
  return prepared.inserts_records || prepared.statement.text().empty();
}

template <class T>
std::vector<T> read_list(Message& message) {
  std::vector<T> list(message.number<uint16_t>());
  for (T& element : list) element = message.number<T>();
  return list;
}

uint32_t declared_oid(const query::Prepared& prepared, size_t parameter) {
  return parameter < prepared.declared_oids.size() ? prepared.declared_oids[parameter] : 0;
}

uint32_t described_oid(const query::Prepared& prepared, size_t parameter) {
  if (const uint32_t declared = declared_oid(prepared, parameter)) return declared;
  const auto array = prepared.array_parameters.find(parameter);
  return array != prepared.array_parameters.end() ? wire_type_of(array->second).array_oid
                                                  : wire_type_of(prepared.parameter_types[parameter]).oid;
}

// Whether Describe or Close is about a statement, rather than a portal.
bool names_statement(Message& message) {
  const char kind = message.number<char>();
  if (kind != 'S' && kind != 'P')
    throw Error(sqlstate::kProtocolViolation, "invalid message subtype {}", int{kind});
  return kind == 'S';
}

// The loop parses one parameter at a time, so each may have as much as all of a pool's computed values.
void check_room_for_jsonb(const MemoryBudget& memory, std::string_view text) {
  if (const size_t bytes = format::bytes_to_normalize_jsonb(text); bytes > memory.limit_bytes() / 8) {
    throw Error(sqlstate::kOutOfMemory, "a node has no memory for the {} MiB that a jsonb parameter takes",
                bytes >> 20);
  }
}

}  // namespace

Conversation::Conversation(const Services& services, Wire& wire, catalog::Login login)
    : runtime_(services.runtime),
      catalog_(services.catalog),
      wire_(wire),
      has_logged_in_(login.incarnation.has_value()),
      session_(services.queries, std::move(login)),
      runner_(services.runtime, wire, session_, services.queries) {}

Task<> Conversation::run() {
  using Interrupt = query::Session::Interrupt;
  session_.on_interrupt(
      [this](Interrupt how) { how == Interrupt::kCancel ? runner_.cancel() : terminated_.notify(); });
  session_.watch_client(std::bind_front(&Socket::has_sent_within, &wire_.socket()));
  TaskScope watching;
  if (has_logged_in_) watching.spawn(end_with_login());
  if (co_await unless_stopped(terminated_, converse())) co_return;
  // A client that has stopped reading is in the middle of a message, and can be told nothing.
  if (wire_.is_flushing()) throw Disconnected();
  session_.check_login();
  throw Error(query::code::kTerminated, "terminating connection due to administrator command");
}

// A running statement checks the login by itself, and may be the one that ends it.
Task<> Conversation::end_with_login() {
  try {
    while (true) {
      co_await catalog_.changes().wait();
      if (awaits_message_) session_.check_login();
    }
  } catch (const Error&) {
    terminated_.notify();
  }
}

Task<> Conversation::converse() {
  using namespace from_client;
  report_ready();
  co_await wire_.flush();
  bool skipping = false;  // After an error in the extended protocol, everything up to Sync is dropped.
  while (true) {
    const Message message = co_await next_message();
    awaits_message_ = false;
    const char type = message.type();
    if (type == kTerminate) {
      if (parts_.awaits_next) co_await end_batch();  // Its Sync was a commit.
      co_return;
    }
    session_.check_login();
    if (!kKnown.contains(type))
      throw Error(sqlstate::kProtocolViolation, "invalid frontend message type {}", int{type});
    // The rest of a COPY that has failed is dropped too.
    if (kOfCopy.contains(type) || (skipping && type != kSync)) continue;

    runner_.forget_cancel();
    std::optional<Error> error = co_await failure_of(handle(message));
    if (error && !inserts_.empty()) error = (co_await failure_of(inserts_.run())).value_or(*error);
    if (error && wire_.broken()) throw Error(*error);
    portals_.end_fetches(error.has_value());
    runner_.send_warnings();
    if (error) {
      co_await session_.await_edits();
      const Error cause = *std::exchange(error, session_.as_told(*error));
      session_.audit_failure(cause, *error);
      if (parts_.awaits_next) co_await end_batch();  // The batch has no part in the error.
      parts_ = {};
      session_.note_failure();
      wire_.send_error(*error, "ERROR");
    } else {
      session_.note_success();
    }
    const bool ends_turn = type == kQuery || type == kSync || type == kFunctionCall;
    skipping = error && !ends_turn;
    if (ends_turn) report_ready();
    if (ends_turn || error || type == kFlush || (wire_.should_flush() && inserts_.empty()))
      co_await wire_.flush();
  }
}

// Throws if the session has a limit on how long it may be idle, and that passes first.
Task<> Conversation::await_client() {
  const auto limit = session_.idle_limit();
  if (limit && !co_await wire_.receive(kUsualReadBytes, runtime_.now() + limit->first))
    throw Error(limit->second);
}

// INSERTs are put off only while more messages are at hand. Then it is as if the client had asked for its
// answers.
Task<Message> Conversation::next_message() {
  if (parts_.awaits_next && !wire_.has_unread_input() &&
      !co_await wire_.receive(Wire::kEarlyBytesMax, runtime_.now() + kWaitForNextPart))
    co_await end_batch();
  awaits_message_ = true;
  if (std::exchange(is_idle_, false) && !wire_.has_unread_input()) co_await await_client();
  if (inserts_.empty()) co_return co_await wire_.read();
  const Message flush(from_client::kFlush, "");
  co_return inserts_.full() ? flush : wire_.take_buffered().value_or(flush);
}

Task<> Conversation::handle(Message message) {
  using namespace from_client;
  session_.note_input(wire_.socket().input_arrived_at());
  if (!inserts_.empty() && !kOfBatch.contains(message.type())) co_await inserts_.run();
  switch (message.type()) {
    case kQuery:
      if (parts_.awaits_next) co_await end_batch();
      parts_ = {};
      co_return co_await run_simple(message.text());
    case kParse:
      co_return co_await parse(message);
    case kBind:
      co_return co_await bind(message);
    case kDescribe:
      co_return co_await describe(message);
    case kExecute:
      co_return co_await execute(message);
    case kClose:
      co_return close(message);
    case kSync:
      co_return co_await sync();
    case kFunctionCall:
      throw Error(sqlstate::kUnsupported, "fast-path function calls are not supported");
    default:
      co_return;
  }
}

// Records are saved at once, so all that waits for the end of a batch of them is the watermark, and the watch
// for a repeated hour.
Task<> Conversation::sync() {
  const Parts ended = std::exchange(parts_, {});
  if (!ended.has_others && ended.inserts == (ended.is_later ? kLaterPartOfBatch : kFirstPartOfBatch) &&
      session_.transaction() == query::Session::Transaction::kIdle) {
    parts_ = {.is_later = true, .awaits_next = true};
    session_.prolong_group();
  } else {
    co_await runner_.commit_group();
  }
}

Task<> Conversation::end_batch() {
  parts_ = {};
  return session_.commit_group();
}

// A driver that names no statements sends the same text again for each set of parameters. A tree depends on
// its text alone, so the last one is kept if it is small.
Task<std::vector<query::Statement>> Conversation::statements_to_prepare(std::string_view sql) {
  constexpr size_t kKeptBytesMax = size_t{16} << 10;
  std::string text = co_await reworded(runtime_, std::string(sql));
  if (last_prepared_ && last_prepared_->source() == text) co_return std::vector{*last_prepared_};
  last_prepared_.reset();
  std::vector<query::Statement> statements = co_await parse_sql(runtime_, std::move(text), parsed_);
  if (statements.size() == 1 && statements[0].memory_bytes() <= kKeptBytesMax) last_prepared_ = statements[0];
  co_return statements;
}

Task<> Conversation::run_simple(std::string_view sql) {
  session_.forget_prepared("");
  portals_.close("");
  if (auto inserted = co_await runner_.guarded(try_plain_insert(runtime_, session_, sql))) {
    Portal portal{.execution = std::move(inserted)};
    co_await runner_.commit_group();
    co_return co_await runner_.run(portal, 0);
  }
  const std::vector<query::Statement> statements =
      co_await parse_sql(runtime_, co_await reworded(runtime_, std::string(sql)), parsed_);
  if (statements.empty()) wire_.send('I');
  if (statements.size() > 1) session_.group_statements_of_text();
  for (const query::Statement& statement : statements) {
    refuse_if_given_up(statement, wire_.socket());
    Portal portal{.execution = co_await runner_.guarded(session_.execute(statement))};
    // A client takes the last tag for success.
    const bool is_done = portal.execution->kind() == query::Execution::Kind::kCommand ||
                         portal.execution->tag().starts_with("INSERT");
    if (&statement == &statements.back() && is_done) co_await runner_.commit_group();
    if (portal.execution->kind() == query::Execution::Kind::kRows) {
      write_row_description(wire_.out(), portal.execution->columns(), {});
    }
    co_await runner_.run(portal, 0);
    portals_.end_fetches(false);
  }
  co_await runner_.commit_group();
}

Task<> Conversation::parse(Message message) {
  const std::string name(message.text());
  const std::string_view sql = message.text();
  const std::vector<query::Statement> statements = co_await statements_to_prepare(sql);
  std::vector<uint32_t> oids = read_list<uint32_t>(message);
  if (is_type_lookup(sql)) oids = {kOidArrayOid};
  if (statements.size() > 1)
    throw Error(query::code::kSyntax, "cannot insert multiple commands into a prepared statement");
  if (name.empty()) session_.forget_prepared(name);

  std::vector<std::optional<Type>> types;
  query::ArrayParameters arrays;
  for (uint32_t& oid : oids) {
    if (const WireType* element = element_of(oid)) arrays[types.size()] = {element->id};
    if (!types.emplace_back(parameter_type(oid))) oid = 0;
  }
  query::Prepared prepared;
  if (!statements.empty())
    prepared = co_await runner_.guarded(session_.prepare(statements[0], std::move(types), std::move(arrays)));
  prepared.declared_oids = std::move(oids);
  session_.keep_prepared(name, std::move(prepared));
  wire_.send('1');
}

Task<> Conversation::bind(Message message) {
  const std::string name(message.text());
  Portal bound{.prepared = co_await session_.load_prepared(std::string(message.text()))};
  if (std::exchange(parts_.awaits_next, false) && !may_be_of_batch(bound.prepared)) co_await end_batch();
  bound.bound_bytes = message.rest().size() + bound.prepared.statement.memory_bytes();
  using Use = query::SessionMemory::Use;
  bound.memory = session_.memory().hold(sizeof bound + name.size() + message.rest().size(),
                                        name.empty() ? Use::kGoingOn : Use::kRunning);
  const std::vector<Type>& types = bound.prepared.parameter_types;
  session_.check_not_aborted(bound.prepared);
  bound.prepared.columns = session_.columns_of(bound.prepared);

  const Formats formats(read_list<int16_t>(message), types.size());
  if (const size_t count = message.number<uint16_t>(); count != types.size()) {
    throw Error(sqlstate::kProtocolViolation,
                "bind message supplies {} parameters, but the statement requires {}", count, types.size());
  }
  const format::Options options = runner_.format_options();
  for (size_t index = 0; index < types.size(); ++index) {
    const auto size = message.number<int32_t>();
    if (size == -1) {
      bound.parameters.push_back(Column::all_null(types[index], 1));
    } else if (formats.binary(index) && bound.prepared.array_parameters.contains(index)) {
      bound.parameters.push_back(parse_binary_array(message.bytes(size)));
    } else {
      const std::string_view value = message.bytes(size);
      if (types[index].id == TypeId::kJsonb) check_room_for_jsonb(runtime_.memory(), value);
      bound.parameters.push_back(parse_parameter(value, formats.binary(index), types[index],
                                                 declared_oid(bound.prepared, index), options));
      if (types[index].id != TypeId::kTimestamp || formats.binary(index)) continue;
      if (bound.prepared.stored_parameters.contains(index)) format::refuse_unclear_time(value, options);
      if (!bound.prepared.takes_table_zone || !format::needs_zone(value, options)) continue;
      // Read as UTC, its number is the time on the wall.
      format::Options in_utc = options;
      in_utc.zone = absl::UTCTimeZone();
      bound.parameters.back() =
          parse_parameter(value, false, types[index], declared_oid(bound.prepared, index), in_utc);
      bound.parameters.back().type = {TypeId::kLocalTimestamp};
    }
  }
  std::vector<int16_t> result_codes = read_list<int16_t>(message);
  if (bound.prepared.columns)
    bound.formats = Formats(std::move(result_codes), bound.prepared.columns->size());
  // A driver's cursor sees the reference tables as they are now, however long its first fetch is in coming.
  if (!name.empty() && bound.prepared.statement.is_select() &&
      session_.transaction() == query::Session::Transaction::kOpen) {
    if (!inserts_.empty()) co_await inserts_.run();
    bound.execution = co_await runner_.guarded(session_.execute(bound.prepared, std::move(bound.parameters)));
  }
  portals_.add(name, std::move(bound));
  wire_.send('2');
}

Task<> Conversation::describe(Message message) {
  const bool of_statement = names_statement(message);
  const std::string name(message.text());
  // In PostgreSQL a cursor is a portal, and that is how psycopg asks for its columns.
  if (const Schema* columns = session_.cursor_columns(name); columns != nullptr && !of_statement)
    co_return write_row_description(wire_.out(), *columns, {});
  const std::shared_ptr<const Portal> portal = of_statement ? nullptr : portals_.at(name);
  query::Prepared statement;
  if (of_statement) statement = co_await session_.load_prepared(name);
  const query::Prepared& prepared = of_statement ? statement : portal->prepared;
  if (of_statement) {
    Reply reply = wire_.send('t');
    reply.number(static_cast<uint16_t>(prepared.parameter_types.size()));
    for (size_t index = 0; index < prepared.parameter_types.size(); ++index)
      reply.number(described_oid(prepared, index));
  }
  if (const std::optional<Schema> columns = of_statement ? session_.columns_of(prepared) : prepared.columns) {
    write_row_description(wire_.out(), *columns, of_statement ? Formats() : portal->formats);
  } else {
    wire_.send('n');
  }
}

Task<> Conversation::execute(Message message) {
  const std::string name(message.text());
  const size_t rows_max = std::max(message.number<int32_t>(), 0);
  if (parts_.awaits_next) co_await end_batch();
  // All up to Sync is one transaction. A statement that is known to be alone in it can be run again after a
  // conflict.
  if (wire_.next_type_but(from_client::kWithoutEffect) != from_client::kSync) session_.group_statements();
  if (!inserts_.empty() && !(portals_.has(name) && inserts_.accepts(*portals_.at(name))))
    co_await inserts_.run();
  ++parts_.inserts;
  parts_.has_others |= !portals_.has(name) || !may_be_of_batch(portals_.at(name)->prepared);
  if (session_.cursor_columns(name)) co_return co_await execute_cursor(name, rows_max);

  const std::shared_ptr<Portal> running = portals_.at(name);
  if (running->prepared.statement.text().empty()) {
    wire_.send('I');
    co_return;
  }
  session_.check_not_aborted(running->prepared);
  if (std::exchange(running->has_run, true) && !running->prepared.columns)
    throw Error(query::code::kWrongState, "portal \"{}\" cannot be run", name);
  if (inserts_.accepts(*running)) co_return inserts_.add(*running);
  try {
    if (running->execution) {
      co_await runner_.guarded(running->execution->resume());
    } else {
      refuse_if_given_up(running->prepared.statement, wire_.socket());
      running->execution =
          co_await runner_.guarded(session_.execute(running->prepared, std::move(running->parameters)));
    }
    co_await runner_.run(*running, rows_max);
  } catch (...) {
    portals_.close(name);
    throw;
  }
}

Task<> Conversation::execute_cursor(std::string name, size_t rows_max) {
  Portal portal{.execution = co_await runner_.guarded(session_.fetch(name, rows_max)), .reads_cursor = true};
  co_await runner_.run(portal, rows_max);
}

void Conversation::close(Message& message) {
  const bool of_statement = names_statement(message);
  const std::string name(message.text());
  if (!of_statement) {
    session_.close_cursor(name);
  } else {
    session_.forget_prepared(name);
  }
  wire_.send('3');
}

void Conversation::report_ready() {
  parsed_.set(0);
  session_.note_idle();
  is_idle_ = true;
  for (const auto& [name, value] : session_.take_changed_settings()) wire_.send('S').text(name).text(value);
  wire_.send('Z').number(static_cast<char>(session_.transaction()));
}

}  // namespace millrace::server::pg
