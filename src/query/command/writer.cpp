#include "query/command/writer.h"

#include "column/builder.h"
#include "column/flags.h"
#include "expr/evaluator.h"
#include "feed/key_order.h"
#include "partition/routing/tell_of_write.h"
#include "query/bind/column_rules.h"
#include "query/command/reference_table.h"
#include "query/parse/errors.h"
#include "window/export/frozen_windows.h"

namespace millrace::query {
namespace {

using partition::Outcome;

constexpr size_t kWritesInFlightMax = 8;

feed::Purpose purpose_of(const SessionState& session, feed::Purpose usual) {
  return session.settings.resends() ? feed::Purpose::kResend : usual;
}

// Null unless the statement is a part of one.
feed::Transaction* transaction_on(SessionState& session, partition::TableId table) {
  const auto hold = session.holds.find(table);
  return hold == session.holds.end() ? nullptr : &hold->second;
}

bool has_right(const SessionState& session, Right right, const partition::TableDef& table) {
  return session.engine.catalog.state()->allows(session.login.user, right, table.id);
}

class StreamWriter : public Writer {
 public:
  StreamWriter(SessionState& session, partition::TablePtr table, const Target& target,
               TakeConflicts take_conflicts)
      : session_(session),
        name_(target.given_name),
        take_conflicts_(std::move(take_conflicts)),
        feed_(session.settings.show("millrace.feed")),
        request_(session.engine.feeds.begin(
            std::move(table), feed_,
            {.authorise =
                 [this] {
                   check_right(session_, Right::kWrite, *request_.table());
                   check_not_hidden();
                 },
             .takes_table_zone = !session.settings.has_zone(),
             .may_correct = [this] { return has_right(session_, Right::kUpdate, *request_.table()); },
             .revives = true,
             .keeps_conflicts_out = take_conflicts_ != nullptr,
             .doubts_positions = target.may_be_stale,
             .has_cluster_times = target.gets_other_keys_again,
             .author = session.audit.author()},
            purpose_of(session, feed::Purpose::kDeliver))),
        ended_one_(session.engine.runtime()) {
    request_.gather();
    if (feed::Transaction* whole = transaction()) whole->note_begin(request_);
  }

  // A write that is given up may be saved all the same.
  ~StreamWriter() override {
    if (writes_.size() > 0) session_.note_write();
  }

  Task<> write(Batch rows) override {
    // A token's expiry changes no epoch, so no partition would have the terms met again.
    session_.check_login();
    rows = fit_lengths(std::move(rows), request_.table()->rules);
    partition::check_records(*request_.table(), rows);  // A write that fails later counts as perhaps made.
    const auto send = [this, rows](Duration /*waited*/) mutable {
      return request_.write(std::move(rows), kWritePatience);
    };
    Task<std::vector<Outcome>> sent = order_.write(rows, send);
    return start(take_conflicts_ ? pass_on_conflicts(rows, std::move(sent)) : std::move(sent),
                 rows.memory_bytes(), request_.expect(rows));
  }

  // The times of more rows than can be in flight would take memory that nothing accounts for.
  void foresee(const Batch& rows) override {
    if (foreseen_.size() <= kWritesInFlightMax) foreseen_.push_back(request_.expect(rows));
  }
  void end_input() override {
    if (foreseen_.size() <= kWritesInFlightMax) request_.end_input();
  }

  Task<> await_outcomes() override { return wait_for_fewer_than(1); }

  Task<> write_invalid(std::vector<std::string> raw_rows, std::vector<std::string> causes) override {
    session_.check_login();
    size_t bytes = 0;
    for (const std::string& raw : raw_rows) bytes += raw.size();
    for (const std::string& cause : causes) bytes += cause.size();
    return start(request_.write_invalid(std::move(raw_rows), kWritePatience, false, std::move(causes)),
                 bytes);
  }

  Task<> ask_to_begin() override { return make_known(session_, request_, request_.ask_to_begin()); }
  std::shared_ptr<void> note_wait() override { return request_.note_wait(); }
  feed::Request* request() override { return &request_; }

  Task<uint64_t> finish() override {
    request_.end_input();
    co_await wait_for_fewer_than(1);
    const feed::Tally& tally = request_.tally();
    if (transaction() != nullptr && tally.rows == feed::Tally().rows)
      co_await make_known(session_, request_, request_.announce());
    if (feed::Transaction* whole = transaction()) whole->take_progress(request_);
    co_await request_.finish();
    co_await warn_of_frozen_windows(session_, request_.table()->id, request_.earliest_change());
    const uint64_t saved = take_conflicts_ ? tally.stored() : tally.accepted();
    if (tally.set_aside() == 0) co_return saved;
    const std::string report = fmt::format("{}; {} saved. See {}_aside{}", tally.describe_aside(), saved,
                                           request_.table()->name, tally.advice_on_late());
    if (!session_.settings.expects_aside()) {
      if (session_.block) session_.block->fails_for_aside = true;
      throw Error(code::kDataException, "{}", report);
    }
    session_.warn(Error(code::kWarning, "{}", report));
    co_return saved;
  }

 private:
  feed::Transaction* transaction() const { return transaction_on(session_, request_.table()->id); }

  Task<std::vector<Outcome>> pass_on_conflicts(Batch rows, Task<std::vector<Outcome>> sent) const {
    std::vector<Outcome> outcomes = co_await sent;
    co_await take_conflicts_(
        rows.take(rows_where(rows.rows, [&](size_t row) { return outcomes[row] == Outcome::kDuplicate; })));
    co_return outcomes;
  }

  // A statement can always have one write under way, so it never waits for another statement. Further ones
  // only add speed, and so get only memory that all statements together can spare.
  Task<> start(Task<std::vector<Outcome>> write, size_t bytes, std::shared_ptr<void> expected = nullptr) {
    co_await wait_for_fewer_than(kWritesInFlightMax);
    while (writes_.size() > 0 && !can_spare(session_, bytes)) co_await wait_for_fewer_than(writes_.size());
    auto reserved = std::make_unique<Holding>(memory_);
    if (writes_.size() > 0) reserved->set(bytes);
    writes_.spawn(follow(std::move(write), std::move(reserved), std::move(expected)));
  }

  Task<> follow(Task<std::vector<Outcome>> write, std::unique_ptr<Holding> reserved,
                std::shared_ptr<void> expected) {
    try {
      co_await write;
      if (request_.tally().stored() + request_.tally()[Outcome::kUnacknowledged] > 0) session_.note_write();
    } catch (...) {
      failure_ = std::current_exception();
      session_.note_write();
    }
    reserved.reset();
    expected.reset();
    ended_one_.notify();
  }

  // An old copy of the catalog may have lacked a namesake that comes earlier in the search path.
  void check_not_hidden() const {
    const CatalogPtr state = session_.engine.catalog.state();
    if (!name_.schema.empty() || state->schemas.size() < 2 || !session_.draft.empty()) return;
    const std::string& own = request_.table()->name;
    const std::string found =
        find_key({.catalog = state, .user = session_.login.user, .settings = session_.settings}, name_)
            .value_or(own);
    if (found == own) return;
    throw Error(sqlstate::kUnavailable,
                R"("{}" has come to mean "{}" while this input was read; send it again)", name_.name, found);
  }

  // The statement may have been bound by an old copy of the catalog.
  [[noreturn]] void rethrow_failure() const {
    try {
      std::rethrow_exception(failure_);
    } catch (const Error& error) {
      const partition::TablePtr now = session_.engine.catalog.state()->stream_table(request_.table()->name);
      if (!error.is(sqlstate::kUndefinedTable) || !now || now->id == request_.table()->id) throw;
      throw Error(sqlstate::kUnavailable, "table \"{}\" has been made anew; send all rows again", now->name);
    }
  }

  Task<> wait_for_fewer_than(size_t writes) {
    if (writes_.size() >= writes) request_.stop_gathering();
    while (writes_.size() >= writes) co_await ended_one_.wait();
    if (failure_) rethrow_failure();
    if (const uint64_t rows = request_.tally()[Outcome::kUnacknowledged]; rows > 0) {
      throw Error(sqlstate::kUnavailable,
                  "{} rows are unacknowledged, because a partition of \"{}\" has no majority or no room; it "
                  "is safe to "
                  "send all rows again",
                  rows, request_.table()->name);
    }
  }

  SessionState& session_;
  QualifiedName name_;
  TakeConflicts take_conflicts_;
  std::string feed_;
  feed::Request request_;
  feed::KeyOrder order_{session_.engine.runtime(), *request_.table()};
  std::vector<std::shared_ptr<void>> foreseen_;
  MemoryPtr memory_ = std::make_shared<QueryMemory>(session_.engine.pool, Allowance());
  Signal ended_one_;
  std::exception_ptr failure_;
  TaskScope writes_;
};

// Writes all rows or none.
class ReferenceWriter : public Writer {
 public:
  ReferenceWriter(SessionState& session, Target target)
      : session_(session), target_(std::move(target)), added_(types_of(target_.columns())) {}

  Task<> write(Batch rows) override {
    added_.append(rows);
    check_size(target_.reference->name, added_.view().memory_bytes());
    co_return;
  }

  Task<> write_invalid(std::vector<std::string> raw_rows, std::vector<std::string> /*causes*/) override {
    throw Error(sqlstate::kInvalidText, "a reference table sets nothing aside, and this row is invalid: {}",
                raw_rows.front());
  }

  Task<uint64_t> finish() override {
    if (is_temporary(*target_.catalog, target_.name())) {
      catalog::Step step = co_await adding_rows(session_.engine.runtime(), *target_.reference, added_.view());
      session_.temporary.take_steps({std::move(step)}, session_.memory);
    } else {
      co_await session_.draft.add_rows(target_.catalog, target_.id(), added_.view(), session_.author());
    }
    co_await session_.commit_unless_in_transaction();
    co_return added_.size();
  }

 private:
  SessionState& session_;
  Target target_;
  BatchBuilder added_;
};

// A driver sends one load as many statements. If each moved the watermark, it would make the next one late.
Task<> hold_watermark(SessionState& session, partition::TablePtr table) {
  if (!session.in_transaction() || session.settings.resends()) co_return;
  co_await session.holds.try_emplace(table->id, session.engine.feeds, table).first->second.announce();
}

}  // namespace

Target::Target(Binder& binder, const PgQuery__RangeVar& relation, Right right)
    : catalog(shared_catalog(binder.environment)),
      given_name(name_in(relation)),
      may_be_stale(binder.environment.may_be_stale) {
  // PostgreSQL tells of a missing schema in all but INSERT, UPDATE and DELETE.
  if (right == Right::kTruncate || right == Right::kAdmin)
    check_schema_exists(binder.environment, given_name);
  const std::string name = existing_key(binder.environment, given_name);
  reference = catalog::find(binder.environment.catalog->reference_tables, name);
  if (!reference) stream = stream_table(*catalog, name);
  binder.needs_confirmed_catalog |= reference != nullptr;
  binder.environment.require(right, id(), name);
}

std::vector<Expr> Target::defaults(const Environment& environment, std::span<const uint32_t> given) const {
  std::vector<Expr> values;
  for (const Field& field : columns()) {
    const auto column = static_cast<uint32_t>(values.size());
    values.push_back(
        std::ranges::count(given, column) > 0
            ? expr::null(field.type)
            : expr::evaluate_constant(bind_default(environment, rule_of(rules(), column), field.type)));
  }
  return values;
}

// Too little to make a query spill: see QueryMemory::is_crowded_by().
bool can_spare(const SessionState& session, size_t bytes) {
  const QueryPool& pool = *session.engine.pool;
  return pool.used_bytes + bytes <= pool.budget.queries_bytes_max() / 3;
}

void check_right(const SessionState& session, Right right, const partition::TableDef& table) {
  session.check_login();
  if (!has_right(session, right, table))
    throw Error(sqlstate::kNotAllowed, "permission denied for table {}", table.name);
}

Task<> warn_of_frozen_windows(SessionState& session, partition::TableId table, Timestamp earliest_change) {
  Engine& engine = session.engine;
  const std::string warning = co_await window::warning_of_frozen_windows(
      engine.router(), engine.catalog.state(), table, earliest_change);
  const auto repeats = [&](const Error& earlier) { return earlier.message() == warning; };
  if (!warning.empty() && std::ranges::none_of(session.warnings, repeats))
    session.warn(Error(code::kWarning, "{}", warning));
}

Task<partition::TablePtr> ready_for_records(SessionState& session, partition::TablePtr table) {
  session.check_writable();
  if (!session.draft.defines(table->id)) co_return table;
  co_return co_await session.commit_definition(table);
}

Task<> make_known(SessionState& session, const feed::Request& request, Task<> announcing) {
  const Instant deadline = session.engine.runtime().now() + kWritePatience;
  co_await announcing;
  co_await partition::tell_a_partition(session.engine.router(), request.table(), request.unheard(), deadline);
}

Task<std::shared_ptr<feed::Request>> begin_edits(SessionState& session, partition::TablePtr table) {
  co_await hold_watermark(session, table);
  auto request = std::make_shared<feed::Request>(
      session.engine.feeds.begin(table, "", {}, purpose_of(session, feed::Purpose::kHold)));
  if (feed::Transaction* whole = transaction_on(session, table->id)) whole->note_begin(*request);
  co_return request;
}

Task<std::unique_ptr<Writer>> open_writer(SessionState& session, Target target,
                                          TakeConflicts take_conflicts) {
  if (target.stream) {
    const partition::TablePtr table = co_await ready_for_records(session, target.stream);
    // A failure undoes the reference rows that the transaction has made, and a second run makes others.
    const bool may_copy_now =
        target.may_get_reference_rows && session.effects.has_used_now() && session.has_changes();
    if (target.gets_other_keys_again || may_copy_now) session.effects.note_unrepeatable();
    co_await hold_watermark(session, table);
    co_return std::make_unique<StreamWriter>(session, table, target, std::move(take_conflicts));
  }
  session.check_may_change();
  co_return std::make_unique<ReferenceWriter>(session, std::move(target));
}

}  // namespace millrace::query
