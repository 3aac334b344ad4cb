// Statements that give rows: SELECT, SHOW, EXPLAIN, and cursors.
#include "catalog/model/single_sign_on.h"
#include "format/parse.h"
#include "query/command/rowset.h"
#include "query/deadline.h"
#include "query/exec/streams/sources.h"
#include "query/optimize/explain.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

constexpr size_t kCursorsMax = 1000;

// PostgreSQL's CURSOR_OPT_ bits.
constexpr int kBinaryCursor = 0x1;
constexpr int kScrollCursor = 0x2;
constexpr int kHeldCursor = 0x20;

Command rows_command(Query query, PlanTraits traits, std::string tag) {
  Schema columns = query.columns();
  return {std::move(columns),
          [query = std::move(query), traits, tag = std::move(tag)](SessionState& session) mutable {
            return at_once(give_rows(session, std::move(query), traits, tag));
          }};
}

Query plan_table(const std::vector<std::string>& lines) {
  std::vector<std::vector<std::string>> rows;
  rows.reserve(lines.size());
  for (const std::string& line : lines) rows.push_back({line});
  return text_table({"QUERY PLAN"}, rows);
}

Task<std::vector<std::string>> analyze(SessionState& session, Plan plan, PlanTraits traits) {
  const Instant started = session.engine.runtime().now();
  Rowset rows(session, std::move(plan), traits);
  uint64_t count = 0;
  while (const std::optional<Batch> batch = co_await rows.next()) count += batch->rows;
  const Run::Statistics& counted = rows.run().statistics;
  std::vector lines{
      fmt::format("Rows: {}", count),
      fmt::format("Scanned: {} rows in {} partitions", counted.scanned.records, counted.partitions),
      fmt::format("Summaries used: {}", counted.scanned.summaries),
      fmt::format("Received from leaders: {} bytes", counted.bytes_received),
      fmt::format("Peak memory on this node: {} kB", rows.run().memory->peak_bytes() >> 10),
      fmt::format("Spilled on this node: {} kB", rows.run().memory->spilled_bytes() >> 10),
      fmt::format("Execution Time: {:.3f} ms", (session.engine.runtime().now() - started) / 1.0ms),
  };
  // The others would tell how many hidden rows meet the reader's conditions.
  if (traits.hides_rows) lines.erase(lines.begin() + 1, lines.end() - 1);
  co_return lines;
}

// A pane set has the conditions of all the views that share it. Its first line only names them.
std::vector<std::string> explain_view(const SessionState& session, const catalog::ViewDef& view) {
  std::vector<std::string> lines = session.engine.windows.explain(view);
  const CatalogPtr state = session.engine.catalog.state();
  const auto is_hidden = [&](const auto& named) {
    return named.second->table == view.table &&
           !state->allows(session.login.user, Right::kRead, named.second->id);
  };
  if (view.source == 0 && std::ranges::any_of(state->views, is_hidden)) lines.resize(1);
  return lines;
}

// A plan has the conditions of all the plain views under it, and those of their owners' policies.
bool has_hidden_query(const Environment& environment, const PlanTraits& traits) {
  const auto is_anothers = [&](const catalog::Restriction& one) { return one.user != environment.user; };
  if (std::ranges::any_of(traits.reads.restrictions.each, is_anothers) &&
      !environment.catalog->allows(environment.user, Right::kAdmin))
    return true;
  return std::ranges::any_of(traits.reads.plain_views, [&](const auto& view) {
    return !environment.catalog->allows(environment.user, Right::kRead, view.first);
  });
}

Task<ExecutionPtr> explain_query(SessionState& session, Plan plan, PlanTraits traits, bool is_hidden,
                                 bool run) {
  std::vector<std::string> lines{"Hidden: it has the query of a view that you may not read"};
  if (!is_hidden) {
    lines = explain(plan);
    if (const auto* scan = std::get_if<ViewScan>(&plan.source))
      std::ranges::move(explain_view(session, *scan->view), std::back_inserter(lines));
  }
  if (run) std::ranges::move(co_await analyze(session, std::move(plan), traits), std::back_inserter(lines));
  co_return give_rows(session, plan_table(lines), {}, "EXPLAIN");
}

class FetchExecution : public Execution {
 public:
  FetchExecution(SessionState& session, std::shared_ptr<Cursor> cursor, uint64_t wanted)
      : session_(session),
        logged_(session.running.entry()),
        deadline_(session.deadline(cursor->rows.is_endless())),
        cursor_(std::move(cursor)),
        wanted_(wanted) {}

  Kind kind() const override { return Kind::kRows; }
  const Schema& columns() const override { return cursor_->columns; }
  std::string tag() const override { return fmt::format("FETCH {}", count_); }

  Task<> resume() override {
    session_.running.resume(logged_);
    cursor_->is_fetching = true;
    co_await session_.confirm_limits();
    deadline_ = session_.deadline(cursor_->rows.is_endless());
    co_await cursor_->rows.check_rights();
  }

  Task<> run_job(Runtime& /*runtime*/, std::function<void()> work) override {
    return cursor_->rows.run_job(std::move(work));
  }

  Task<std::optional<Batch>> next() override {
    cursor_->is_fetching = true;
    std::optional<Batch> rows = co_await take_rows();
    cursor_->is_fetching = rows.has_value();
    co_return rows;
  }

 private:
  Task<std::optional<Batch>> take_rows() {
    Batch& unread = cursor_->unread;
    if (count_ == wanted_) co_return std::nullopt;
    // A subscription may have several windows at hand, which it checked when they came.
    if (count_ == 0 || unread.rows > 0) co_await cursor_->rows.check_rights();
    if (unread.rows == 0) {
      unread =
          (co_await within(session_.engine.runtime(), deadline_, cursor_->rows.next())).value_or(Batch());
    }
    const size_t count = std::min<uint64_t>(unread.rows, wanted_ - count_);
    if (count == 0) co_return std::nullopt;
    if (count < unread.rows && !cursor_->memory_of_rows)
      cursor_->memory_of_rows = session_.memory.hold_unread(unread.memory_bytes());
    count_ += count;
    co_return std::exchange(unread, unread.slice(count, unread.rows)).slice(0, count);
  }

  SessionState& session_;
  QueryLog::EntryPtr logged_;
  std::optional<Instant> deadline_;
  std::shared_ptr<Cursor> cursor_;
  uint64_t wanted_;
  uint64_t count_ = 0;
};

bool is_portal(const SessionState& session, const std::string& name) {
  return session.portals && session.portals->has(name);
}

ExecutionPtr open_fetch(SessionState& session, const PgQuery__FetchStmt& fetch) {
  if (is_portal(session, fetch.portalname)) return session.portals->fetch(fetch.portalname, fetch.how_many);
  const auto cursor = session.cursors.find(fetch.portalname);
  if (cursor == session.cursors.end()) throw undefined_cursor(fetch.portalname);
  if (cursor->second->has_failed)
    throw Error(code::kWrongState, "portal \"{}\" cannot be run, since a FETCH from it has failed",
                cursor->first);
  return std::make_unique<FetchExecution>(session, cursor->second, fetch.how_many);
}

Task<ExecutionPtr> fetch_rows(SessionState& session, const PgQuery__FetchStmt& fetch) {
  ExecutionPtr rows = open_fetch(session, fetch);
  if (!fetch.ismove) co_return rows;
  uint64_t count = 0;
  while (const std::optional<Batch> batch = co_await rows->next()) count += batch->rows;
  co_return completed(fmt::format("MOVE {}", count));
}

std::optional<Schema> fetched_columns(const SessionState& session, const PgQuery__FetchStmt& fetch) {
  if (fetch.ismove) return std::nullopt;
  if (is_portal(session, fetch.portalname)) return session.portals->fetch(fetch.portalname, 0)->columns();
  const auto cursor = session.cursors.find(fetch.portalname);
  return cursor == session.cursors.end() ? std::nullopt : std::optional(cursor->second->columns);
}

}  // namespace

Command select_command(Binder& binder, const Node& select) {
  if (std::optional<Command> interrupt = interrupt_command(binder, select)) return std::move(*interrupt);
  for (const Node* target : MILLRACE_LIST(*select.select_stmt, target_list)) {
    const Node* value = target->res_target->val;
    if (is(value, PG_QUERY__NODE__NODE_FUNC_CALL)) binder.outermost_calls.insert(value->func_call);
  }
  Query query = bind_query(binder, select);
  if (!binder.setting_changes.empty()) return set_config_command(binder, std::move(query));
  return rows_command(std::move(query), PlanTraits(binder), "SELECT");
}

Command show_command(const SessionState& session, const PgQuery__VariableShowStmt& show) {
  const catalog::SystemSettings system = catalog::with_defaults(session.engine.catalog.state()->settings);
  if (const auto found = system.find(show.name); found != system.end())
    return rows_command(text_table({found->first}, {{found->second}}), {}, "SHOW");
  if (std::string_view(show.name) != "all") {
    return rows_command(text_table({Settings::spelling(show.name)}, {{session.settings.show(show.name)}}), {},
                        "SHOW");
  }
  std::vector<std::vector<std::string>> rows;
  for (const auto& [name, value] : session.settings.all()) rows.push_back({name, value});
  return rows_command(text_table({"name", "setting"}, rows), {}, "SHOW");
}

Command explain_command(Binder& binder, const PgQuery__ExplainStmt& explain) {
  bool run = false;
  for (const auto& [name, value] : options_of(MILLRACE_LIST(explain, options))) {
    refuse_if(name == "format" && value != "text", "an EXPLAIN format other than text");
    if (name == "analyze") run = !value || format::parse_boolean(*value);
  }
  const Schema columns = plan_table({}).columns();
  if (is(explain.query, PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT)) {
    refuse_if(run, "EXPLAIN ANALYZE CREATE");
    return {columns,
            [view = define_view(binder, *explain.query->create_table_as_stmt)](SessionState& session) {
              return at_once(give_rows(session, plan_table(explain_view(session, view)), {}, "EXPLAIN"));
            }};
  }
  Query query = bind_query(binder, *explain.query);
  const PlanTraits traits(binder);
  const bool is_hidden = has_hidden_query(binder.environment, traits);
  return {columns, [plan = std::move(query.plan), traits, is_hidden, run](SessionState& session) mutable {
            return explain_query(session, std::move(plan), traits, is_hidden, run);
          }};
}

Command declare_command(Binder& binder, const Statement& statement) {
  const PgQuery__DeclareCursorStmt& declare = *statement.tree().declare_cursor_stmt;
  // A plan is about as large as its tree, which is a part of that of the whole text.
  const size_t bytes =
      sizeof(Cursor) + statement.memory_bytes() * statement.text().size() / statement.source().size();
  refuse_if(declare.options & (kBinaryCursor | kScrollCursor), "a BINARY or SCROLL cursor");
  Query query = bind_query(binder, *declare.query);
  return {{},
          [query = std::move(query), traits = PlanTraits(binder), &declare,
           bytes](SessionState& session) mutable {
            // A subscription has no end, and so need not keep a block open.
            const bool held = (declare.options & kHeldCursor) || (traits.endless && !session.block);
            if (!held && !session.in_transaction())
              throw Error(code::kNoTransaction,
                          "DECLARE CURSOR can only be used in transaction blocks, or WITH HOLD");
            if (session.cursors.contains(declare.portalname) || is_portal(session, declare.portalname))
              throw duplicate_cursor(declare.portalname);
            if (session.cursors.size() >= kCursorsMax) {
              throw Error(sqlstate::kLimitExceeded, "a session can have at most {} cursors", kCursorsMax);
            }
            const auto cursor = std::make_shared<Cursor>(session, std::move(query), traits, held);
            cursor->memory = session.memory.hold(bytes, SessionMemory::Use::kRunning);
            cursor->number = session.cursors_declared++;
            session.cursors[declare.portalname] = cursor;
            return at_once(completed("DECLARE CURSOR"));
          }};
}

Command fetch_command(const SessionState& session, const PgQuery__FetchStmt& fetch) {
  refuse_if(fetch.direction != PG_QUERY__FETCH_DIRECTION__FETCH_FORWARD || fetch.how_many < 1,
            "moving a cursor other than forward");
  return {fetched_columns(session, fetch),
          [&fetch](SessionState& session) { return fetch_rows(session, fetch); }};
}

}  // namespace millrace::query
