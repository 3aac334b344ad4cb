#include "query/command/rowset.h"

#include "base/log.h"
#include "base/memory_gate.h"
#include "catalog/model/row_security.h"
#include "column/builder.h"
#include "erasure/protocol.h"
#include "format/printable.h"
#include "query/command/record_editor.h"
#include "query/deadline.h"
#include "query/exec/core/stage.h"
#include "query/exec/streams/sources.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

class Completed : public Execution {
 public:
  explicit Completed(std::string tag) : tag_(std::move(tag)) {}

  Kind kind() const override { return Kind::kCommand; }
  std::string tag() const override { return tag_; }

 private:
  std::string tag_;
};

class KeptStream : public Stream {
 public:
  explicit KeptStream(KeptRows rows) : rows_(std::move(rows)) {}

  Task<std::optional<Batch>> next() override { return rows_.take(); }

 private:
  KeptRows rows_;
};

class QueryExecution : public Execution {
 public:
  QueryExecution(SessionState& session, Query query, PlanTraits traits, std::string tag,
                 std::optional<CopyOptions> copy)
      : session_(session),
        logged_(session.running.entry()),
        deadline_(session.deadline(traits.endless)),
        columns_(query.columns()),
        tag_(std::move(tag)),
        copy_(std::move(copy)),
        rows_(session, std::move(query.plan), traits) {}

  Kind kind() const override { return copy_ ? Kind::kCopyOut : Kind::kRows; }
  const Schema& columns() const override { return columns_; }
  const CopyOptions& copy_options() const override { return *copy_; }

  Task<std::optional<Batch>> next() override {
    std::optional<Batch> batch = co_await within(session_.engine.runtime(), deadline_, rows_.next());
    if (batch) count_ += batch->rows;
    co_return batch;
  }

  Task<> resume() override {
    session_.running.resume(logged_);
    co_await session_.confirm_limits();
    deadline_ = session_.deadline(rows_.is_endless());
    co_await rows_.check_rights();
  }

  void limit_rows(uint64_t rows) override { rows_.limit_rows(rows); }
  Task<> run_job(Runtime& /*runtime*/, std::function<void()> work) override {
    return rows_.run_job(std::move(work));
  }

  std::string tag() const override {
    return tag_ == "SHOW" || tag_ == "EXPLAIN" ? tag_ : fmt::format("{} {}", tag_, count_);
  }

 private:
  SessionState& session_;
  QueryLog::EntryPtr logged_;
  std::optional<Instant> deadline_;
  Schema columns_;
  std::string tag_;
  std::optional<CopyOptions> copy_;
  Rowset rows_;
  uint64_t count_ = 0;
};

// The leaders of partitions know neither the tables nor the columns that a transaction has yet to commit, and
// those have no values.
Plan over_saved_tables(const SessionState& session, Plan plan) {
  if (session.draft.empty()) return plan;
  for_each_source(plan, [&](Plan& each) {
    const auto* scan = std::get_if<TableScan>(&each.source);
    if (!scan || !session.draft.defines(scan->table->id)) return;
    const partition::TablePtr table = catalog::find(session.engine.catalog.state()->tables, scan->table->id);
    if (!table) {
      each.source = Values();
      return;
    }
    const Schema columns = scan->aside ? partition::aside_schema(*table) : table->schema;
    Plan saved(TableScan{table, row_range(0, columns.size()), scan->aside}, columns);
    Project widened;
    for (const Field& field : each.source_columns) {
      const std::optional<size_t> column = find_field(columns, field.name);
      widened.values.push_back(column ? saved.column(*column) : expr::null(field.type));
    }
    saved.add(std::move(widened));
    each.source = Append{{std::move(saved)}};
  });
  return plan;
}

// Each scan takes a snapshot of its own, so two could see different values of one row.
void refuse_second_reads(Plan& plan) {
  std::set<uint32_t> read;
  for_each_source(plan, [&](const Plan& each) {
    const auto* scan = std::get_if<TableScan>(&each.source);
    const auto* view = std::get_if<ViewScan>(&each.source);
    refuse_if((scan || view) && !read.insert(scan ? scan->table->id : view->view->id).second,
              "reading a stream table or materialized view twice under REPEATABLE READ");
  });
}

bool is_subscription(const Plan& plan) {
  const auto* source = std::get_if<Opaque>(&plan.source);
  return source != nullptr && source->endless;
}

bool is_live(const Plan& plan) {
  const auto ends = [](const Op& op) {
    return std::holds_alternative<Limit>(op) && std::get<Limit>(op).ends();
  };
  return is_subscription(plan) && std::ranges::none_of(plan.ops, ends);
}

// Whether it has rows from more than subscriptions, their dimensions, constants and small tables.
bool may_be_long(Plan& plan) {
  std::set<const Plan*> long_ones;
  for_each_source(plan, [&](const Plan& each) {
    if (std::holds_alternative<TableScan>(each.source) || std::holds_alternative<ViewScan>(each.source) ||
        std::holds_alternative<Series>(each.source) || std::holds_alternative<Recursion>(each.source))
      long_ones.insert(&each);
    if (!is_subscription(each)) return;
    for (const Op& op : each.ops) {
      if (const auto* lookup = std::get_if<Lookup>(&op)) long_ones.erase(&*lookup->table);
    }
  });
  return !long_ones.empty();
}

// An error does not say whose expression failed, and a view's or policy's own may have met a row that it
// hides.
Error without_hidden_rows(const Error& error) {
  if (!window::may_quote_a_record(error) || error.is(sqlstate::kNotAllowed)) return error;
  logger().info("a query through a view or a policy failed, and its user was told only the code: {}",
                format::printable(error.message()));
  return {error.code(),
          "the query has failed, and the reason may quote a row that its view or a policy hides; this "
          "node's log has it"};
}

// By a copy of the draft, since a statement's own changes must meet the draft as it was when that was bound.
Task<CatalogPtr> latest_catalog(TransactionState draft, TemporaryTables temporary, std::string user) {
  co_return temporary.laid_over(co_await draft.catalog(), user);
}

}  // namespace

const Schema& Execution::columns() const {
  static const Schema kNone;
  return kNone;
}

const CopyOptions& Execution::copy_options() const { panic("only COPY has options"); }
Task<std::optional<Batch>> Execution::next() { co_return std::nullopt; }
Task<> Execution::resume() { co_return; }
Task<> Execution::run_job(Runtime& runtime, std::function<void()> work) {
  return offload(runtime, Priority::kScan, std::move(work));
}
Task<> Execution::write(Batch /*rows*/) { panic("only COPY FROM takes rows"); }
Task<> Execution::write_invalid(std::vector<std::string> /*raw_rows*/, std::vector<std::string> /*causes*/) {
  panic("only COPY FROM takes rows");
}
Task<> Execution::finish() { co_return; }

PlanTraits::PlanTraits(const Binder& binder)
    : endless(binder.subscribes),
      heavy(binder.reads_records && !endless),
      is_counted(!endless),
      hides_rows(binder.hides_rows),
      reads(*binder.environment.catalog, binder.environment.relations_used, endless) {
  const Environment& environment = binder.environment;
  std::vector<uint32_t> ids;
  for (const uint32_t id : std::views::keys(reads.named)) ids.push_back(id);
  reads.restrictions = catalog::restrictions_of(*environment.catalog, environment.user, ids);
  if (environment.committed_catalog)
    reads.committed_restrictions =
        catalog::restrictions_of(*environment.committed_catalog, environment.user, ids);
}

MemoryPtr memory_for_query(const SessionState& session, bool may_spill) {
  const Allowance allowance{
      .query = session.engine.runtime().random(),
      .memory_bytes = std::min(session.settings.size_in_bytes("millrace.query_memory").value_or(UINT64_MAX),
                               session.limits.query_memory_bytes.value_or(UINT64_MAX)),
      .work_bytes = session.settings.size_in_bytes("work_mem").value_or(UINT64_MAX),
      .may_spill = may_spill,
      .user = session.login.user,
      .statement = session.running.id()};
  return std::make_shared<QueryMemory>(session.engine.pool, allowance,
                                       session.engine.log.usage_of(allowance.statement));
}

Rowset::Rowset(SessionState& session, Plan plan, PlanTraits traits)
    : session_(session),
      run_{.engine = session.engine,
           .rights = catalog::ReadRights{session.engine.runtime(), session.engine.catalog, session.login,
                                         traits.reads},
           .memory = memory_for_query(session, !traits.endless),
           .allow_incomplete = session.settings.allows_incomplete() && !traits.needs_all_rows,
           .warn = [&session](Error warning) { session.warn(std::move(warning)); },
           .has_read_within = session.has_read_within,
           .catalog =
               [&session] { return latest_catalog(session.draft, session.temporary, session.login.user); }},
      traits_(std::move(traits)),
      types_(plan.types),
      plan_(over_saved_tables(session, std::move(plan))),
      began_at_(session.engine.runtime().now()) {
  if (session.settings.show("transaction_isolation") == "repeatable read") refuse_second_reads(*plan_);
  run_.memory->gives_way = !session.effects.has_statement_written();
  tables_ = tables_read(*plan_);
  all_tables_.insert(tables_.begin(), tables_.end());
  for_each_source(*plan_, [this](const Plan& each) {
    if (const auto* source = std::get_if<Opaque>(&each.source); source && source->reference_table)
      kept_tables_.push_back({source->reference_table, source->reference_table->rows.memory_bytes()});
  });
  // What follows the LIMIT of a subscription may be a query like any other.
  traits_.is_counted |= traits_.endless && !is_live(*plan_) && may_be_long(*plan_);
  run_.leave_place = [this] {
    if (is_reading_) session_.running.leave_place();
  };
  run_.take_place = [this] { return take_place(); };
  for (const partition::TableId table : tables_) session.effects.note_read(table);
  if (const QueryLog::EntryPtr& logged = session.running.entry()) logged->hides_rows |= traits_.hides_rows;
  session.rowsets.push_back(this);
}

void Rowset::note_suspended() {
  if (std::exchange(is_suspended_, true) || (!rows_ && !plan_)) return;
  try {
    for (KeptTable& table : kept_tables_) table.memory = memory_for(table);
  } catch (const Error& error) {
    run_.eviction = error;
    abandon();
    plan_.reset();
    kept_tables_.clear();
  }
}

SessionMemory::Held Rowset::memory_for(const KeptTable& table) const {
  const auto holds_it = [&](const KeptTable& other) {
    return other.memory && !other.version.owner_before(table.version) &&
           !table.version.owner_before(other.version);
  };
  for (const auto& [pid, session] : session_.engine.sessions) {
    for (const Rowset* rows : session->rowsets) {
      if (const auto found = std::ranges::find_if(rows->kept_tables_, holds_it);
          found != rows->kept_tables_.end())
        return found->memory;
    }
  }
  return session_.memory.hold(table.bytes, SessionMemory::Use::kRunning);
}

// A subscription checks before each delivery, and waits while it cannot.
Task<> Rowset::check_rights() {
  try {
    co_await run_.rights->check();
  } catch (const Error& error) {
    if (!traits_.endless || !error.is(sqlstate::kUnavailable)) throw;
  }
  check_not_ended();
}

void Rowset::check_not_ended() const {
  constexpr std::string_view kSnapshotTooOld = "72000";
  if (run_.eviction) throw Error(*run_.eviction);
  if (!is_ended_) return;
  throw Error(kSnapshotTooOld,
              "VACUUM has ended this cursor, since it is older than an erasure in what it reads");
}

// A subscription is ended only if it is behind: see window::PurgeSubscribers.
bool Rowset::end_if_older(const std::set<partition::TableId>& tables, Instant erased_at) {
  const auto is_read = [this](partition::TableId table) { return all_tables_.contains(table); };
  if (traits_.endless || began_at_ >= erased_at || std::ranges::none_of(tables, is_read)) return true;
  is_ended_ = is_suspended_;
  if (is_reading_) return false;
  if (is_ended_) abandon();
  return interrupted_ || (!rows_ && !plan_);
}

void serve_end_of_readers(Engine& engine) {
  engine.handlers.push_back(engine.rpc.serve<erasure::EndReaders>(
      [&engine](Caller /*caller*/, erasure::EndReaders request) -> Task<bool> {
        bool have_ended = true;
        for (const auto& [pid, session] : engine.sessions) {
          for (Rowset* rows : session->rowsets)
            have_ended &= rows->end_if_older(request.tables, Instant(request.began_before));
        }
        co_return have_ended;
      }));
}

Task<std::optional<Batch>> Rowset::next() {
  check_not_ended();
  if (interrupted_) throw Error(sqlstate::kCancelled, "the query was cancelled or has failed");
  if (!rows_ && !plan_) co_return std::nullopt;
  // If this call does not return, the stream goes with it, and so does all the work that it has started.
  std::unique_ptr<Stream> rows = std::move(rows_);
  const auto ending = on_release([this] {
    is_reading_ = false;
    if (rows_) return;
    run_.shared.clear();
    memory_turn_.reset();
  });
  interrupted_ = is_reading_ = true;
  Admission::Turn turn;
  const Instant asked_at = run_.engine.runtime().now();
  std::optional<Batch> batch;
  std::optional<Error> failure;
  try {
    co_await take_place();
    if (!rows) rows = co_await start();
    if (traits_.heavy) turn = co_await run_.engine.admission.enter(run_.memory->allowance().user);
    run_.waited_for_turn = run_.engine.runtime().now() - asked_at;
    batch = co_await pull(*rows);
  } catch (const Error& error) {
    failure = traits_.hides_rows ? without_hidden_rows(error) : error;
  }
  turn.reset();
  // Only now is it known that nothing was read after a REVOKE. An error can quote a row too.
  // A subscription checks them only as its own events come.
  if (!traits_.endless || !all_tables_.empty()) co_await check_rights();
  check_not_ended();
  if (failure) throw Error(*failure);
  interrupted_ = false;
  if (batch) rows_ = std::move(rows);
  co_return batch;
}

Task<> Rowset::take_place() {
  if (is_reading_ && traits_.is_counted && session_.limits.queries)
    co_await session_.running.take_place(*session_.limits.queries);
}

// The user's limit holds for all of a query's work together, however many batches and fetches it is cut into.
// A subscription may last for ever, so each of its deliveries starts the count anew.
Task<std::optional<Batch>> Rowset::pull(Stream& rows) {
  const std::optional<Duration> limit = session_.limits.statement_time;
  if (!limit) co_return co_await rows.next();
  Runtime& runtime = run_.engine.runtime();
  const auto since = [&] { return run_.working_since.value_or(runtime.now()); };
  run_.working_since = runtime.now() - worked_;
  if (worked_ >= *limit) throw timed_out();
  std::optional<Batch> batch = co_await within_moving(runtime, [&] { return since() + *limit; }, rows.next());
  worked_ = runtime.now() - since();
  co_return batch;
}

Task<std::unique_ptr<Stream>> Rowset::start() {
  Plan plan = *std::exchange(plan_, std::nullopt);
  Runtime& runtime = run_.engine.runtime();
  if (!traits_.endless && run_.memory->gives_way && is_near_memory_limit(runtime) && may_be_long(plan))
    memory_turn_ = co_await wait_for_memory(runtime, BulkWork::kQuery);
  if (traits_.heavy && !run_.engine.admission.has_turn_for(run_.memory->allowance().user)) {
    if (std::optional<Batch> all = co_await try_out_of_turn(plan)) {
      traits_.heavy = false;
      co_return open_rows(std::move(*all));
    }
  }
  co_return open_plan(run_, std::move(plan));
}

// All the rows, if they take little time and memory. Otherwise the query leaves no trace, and can start
// again.
Task<std::optional<Batch>> Rowset::try_out_of_turn(Plan plan) {
  Runtime& runtime = run_.engine.runtime();
  Allowance small = run_.memory->allowance();
  const Admission::Turn turn = co_await run_.engine.admission.enter_trial(small.user);
  small.query = runtime.random();
  small.memory_bytes /= Admission::kRunningMax;
  const MemoryPtr memory = std::exchange(
      run_.memory, std::make_shared<QueryMemory>(run_.engine.pool, small, run_.memory->usage()));
  try {
    Holding holding(run_.memory);
    co_return co_await within(runtime, runtime.now() + Admission::kTrialTime,
                              collect(run_, std::move(plan), holding));
  } catch (const Error& error) {
    if (!error.is(sqlstate::kCancelled) && !error.is(sqlstate::kOutOfMemory) && !error.is(code::kDiskFull))
      throw;
  }
  run_.memory = memory;
  run_.statistics = {};
  run_.shared.clear();
  co_return std::nullopt;
}

void Rowset::abandon() {
  interrupted_ = true;
  rows_.reset();
  run_.shared.clear();
  memory_turn_.reset();
}

Task<> Rowset::finish_reading(partition::TableId table) {
  if (traits_.endless || interrupted_ || !tables_.contains(table)) co_return;
  const auto ending = on_release([this] {
    if (!tables_.empty()) abandon();
  });
  const auto earlier = std::ranges::find_if(session_.rowsets, [](Rowset* rows) { return !!rows->kept_in_; });
  kept_in_ = earlier == session_.rowsets.end() ? memory_for_query(session_) : (*earlier)->kept_in_;
  KeptRows rest(session_, kept_in_);
  while (std::optional<Batch> batch = co_await next()) co_await rest.add(std::move(*batch));
  co_await rest.put_away();
  rows_ = std::make_unique<KeptStream>(std::move(rest));
  traits_.heavy = false;
  tables_.clear();
}

Task<> isolate_cursors(SessionState& session, const Environment& writer) {
  for (const auto& [table, right] : writer.rights_used) {
    if ((catalog::bit(right) & catalog::kAllWrites) == 0) continue;
    for (Rowset* rows : session.rowsets) co_await rows->finish_reading(table);
  }
}

void Rowset::limit_rows(uint64_t rows) {
  if (plan_ && !traits_.endless && rows <= INT64_MAX)
    plan_->add(Limit{.count = expr::constant(expr::kBigint, static_cast<int64_t>(rows))});
}

Task<> Rowset::run_job(std::function<void()> work) {
  co_await run_.engine.admission.run_job(run_.memory, std::move(work));
}

Task<Batch> Rowset::all() {
  Holding holding(run_.memory);
  BatchBuilder rows(types_);
  while (const std::optional<Batch> batch = co_await next()) {
    rows.append(*batch);
    holding.set(rows.memory_bytes());
  }
  co_return rows.view();
}

ExecutionPtr completed(std::string tag) { return std::make_unique<Completed>(std::move(tag)); }

ExecutionPtr give_rows(SessionState& session, Query query, PlanTraits traits, std::string tag,
                       std::optional<CopyOptions> copy) {
  return std::make_unique<QueryExecution>(session, std::move(query), traits, std::move(tag), std::move(copy));
}

ExecutionPtr give_known_rows(SessionState& session, const Schema& columns, const Batch& rows) {
  Query query{Plan(Opaque{"", [rows](Run&) { return open_rows(rows); }}, columns)};
  for (const Field& column : columns) query.names.push_back(column.name);
  return give_rows(session, std::move(query), {}, "SELECT");
}

Query text_table(std::vector<std::string> names, const std::vector<std::vector<std::string>>& rows) {
  Values values;
  for (const std::vector<std::string>& row : rows) {
    std::ranges::transform(row, std::back_inserter(values.rows.emplace_back()), expr::text);
  }
  return {Plan(std::move(values), Schema(names.size(), {"", expr::kText})), std::move(names)};
}

}  // namespace millrace::query
