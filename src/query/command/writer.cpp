#include "query/command/writer.h"

#include "column/builder.h"
#include "expr/group_table.h"
#include "query/errors.h"

namespace millrace::query {
namespace {

using partition::Outcome;

// Long enough to ride out a failover.
constexpr Duration kPatience = 8s;
constexpr size_t kWritesInFlightMax = 8;
constexpr size_t kReferenceBytesMax = size_t{32} << 20;
// The whole catalog has to fit one message, for a node that joins and for a backup.
constexpr size_t kAllReferenceBytesMax = Network::kMessageBytesMax / 2;

class StreamWriter : public Writer {
 public:
  StreamWriter(SessionState& session, partition::TablePtr table)
      : session_(session),
        request_(session.engine.feeds.begin(std::move(table), session.settings.show("millrace.feed"),
                                            {.authorise = [this] { authorise(); }})),
        ended_one_(session.engine.runtime()) {}

  Task<> write(Batch rows) override { return start(request_.write(std::move(rows), kPatience)); }

  Task<> write_invalid(std::vector<std::string> raw_rows) override {
    return start(request_.write_invalid(std::move(raw_rows), kPatience));
  }

  Task<uint64_t> finish() override {
    co_await wait_for_fewer_than(1);
    co_await request_.finish();
    const feed::Tally& tally = request_.tally();
    const uint64_t saved = tally[Outcome::kSaved] + tally[Outcome::kDuplicate];
    if (tally.set_aside() == 0) co_return saved;
    const std::string report =
        fmt::format("{}; {} saved. See {}_aside", tally.describe_aside(), saved, request_.table()->name);
    if (!session_.settings.expects_aside()) throw Error(code::kDataException, "{}", report);
    session_.warn(Error(code::kWarning, "{}", report));
    co_return saved;
  }

 private:
  void authorise() const {
    const partition::TableDef& table = *request_.table();
    if (session_.engine.catalog.state()->allows(session_.user, Right::kWrite, table.id)) return;
    throw Error(sqlstate::kNotAllowed, "permission denied for table {}", table.name);
  }

  Task<> start(Task<std::vector<Outcome>> write) {
    co_await wait_for_fewer_than(kWritesInFlightMax);
    writes_.spawn(follow(std::move(write)));
  }

  Task<> follow(Task<std::vector<Outcome>> write) {
    try {
      co_await write;
      if (request_.tally()[Outcome::kSaved] + request_.tally()[Outcome::kUnacknowledged] > 0)
        session_.note_write();
    } catch (...) {
      failure_ = std::current_exception();
    }
    ended_one_.notify();
  }

  Task<> wait_for_fewer_than(size_t writes) {
    while (writes_.size() >= writes) co_await ended_one_.wait();
    if (failure_) std::rethrow_exception(failure_);
    if (const uint64_t rows = request_.tally()[Outcome::kUnacknowledged]; rows > 0) {
      throw Error(sqlstate::kUnavailable,
                  "{} rows are unacknowledged, because a partition of \"{}\" has no majority or no room; it "
                  "is safe to "
                  "send all rows again",
                  rows, request_.table()->name);
    }
  }

  SessionState& session_;
  feed::Request request_;
  Signal ended_one_;
  std::exception_ptr failure_;
  TaskScope writes_;
};

void check_size(const std::string& table, size_t bytes) {
  if (bytes <= kReferenceBytesMax) return;
  throw Error(sqlstate::kLimitExceeded,
              "reference table \"{}\" would exceed {} MiB; a large table needs an event_time", table,
              kReferenceBytesMax >> 20);
}

void check_room(const catalog::State& state, const catalog::ReferenceTable& table, size_t new_bytes) {
  if (new_bytes <= table.rows.memory_bytes()) return;
  for (const auto& [name, other] : state.reference_tables)
    new_bytes += other->id == table.id ? 0 : other->rows.memory_bytes();
  if (new_bytes <= kAllReferenceBytesMax) return;
  throw Error(sqlstate::kLimitExceeded,
              "reference tables would together exceed {} MiB; a large table needs an event_time",
              kAllReferenceBytesMax >> 20);
}

// Writes all rows or none.
class ReferenceWriter : public Writer {
 public:
  ReferenceWriter(SessionState& session, std::shared_ptr<const catalog::ReferenceTable> table)
      : session_(session), table_(std::move(table)), added_(types_of(table_->columns)) {}

  Task<> write(Batch rows) override {
    added_.append(rows);
    check_size(table_->name, added_.view().memory_bytes());
    co_return;
  }

  Task<> write_invalid(std::vector<std::string> raw_rows) override {
    throw Error(sqlstate::kInvalidText, "a reference table sets nothing aside, and this row is invalid: {}",
                raw_rows.front());
  }

  Task<uint64_t> finish() override {
    while (!co_await try_to_add()) {
      const uint32_t id = table_->id;
      const std::string name = table_->name;
      table_ = catalog::find((co_await session_.engine.fresh_catalog())->reference_tables, id);
      if (!table_) throw undefined_relation(name);
    }
    co_return added_.size();
  }

 private:
  Task<bool> try_to_add() {
    BatchBuilder rows(types_of(table_->columns));
    rows.append(table_->rows);
    rows.append(added_.view());
    try {
      co_await replace_rows(session_, *table_, rows.view());
    } catch (const Error& error) {
      if (!error.is(sqlstate::kChangedMeanwhile)) throw;
      co_return false;
    }
    co_return true;
  }

  SessionState& session_;
  std::shared_ptr<const catalog::ReferenceTable> table_;
  BatchBuilder added_;
};

void check_constraints(const catalog::ReferenceTable& table) {
  const Batch& rows = table.rows;
  check_size(table.name, rows.memory_bytes());
  for (size_t i = 0; i < table.columns.size(); ++i) {
    if (!table.columns[i].not_null || !rows.columns[i].nulls.view().contains('\1')) continue;
    throw Error(code::kNotNullViolation,
                "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
                table.columns[i].name, table.name);
  }
  if (table.key.empty() || rows.rows == 0) return;
  Batch keys{.rows = rows.rows};
  std::vector<Type> types;
  types.reserve(table.key.size());
  for (const uint32_t column : table.key)
    types.push_back(keys.columns.emplace_back(rows.columns[column]).type);
  expr::GroupTable distinct(std::move(types));
  Rows groups;
  distinct.assign(keys, groups);
  if (distinct.size() < rows.rows) {
    throw Error(code::kUniqueViolation, "duplicate key value violates the primary key of \"{}\"", table.name);
  }
}

}  // namespace

Target::Target(const Binder& binder, const PgQuery__RangeVar& relation) {
  const Environment& environment = binder.environment;
  const std::string name = relation_name(relation);
  reference = catalog::find(environment.catalog->reference_tables, name);
  if (!reference) stream = stream_table(*environment.catalog, name);
  environment.require(Right::kWrite, stream ? stream->id : reference->id, name);
}

std::unique_ptr<Writer> open_writer(SessionState& session, const Target& target) {
  session.check_writable();
  if (target.stream) return std::make_unique<StreamWriter>(session, target.stream);
  return std::make_unique<ReferenceWriter>(session, target.reference);
}

Task<> replace_rows(SessionState& session, catalog::ReferenceTable table, Batch rows) {
  check_room(*session.engine.catalog.state(), table, rows.memory_bytes());
  table.rows = std::move(rows);
  co_await offload(session.engine.runtime(), Priority::kScan, [table] { check_constraints(table); });
  co_await change_catalog(session, catalog::ReplaceReferenceTable{std::move(table)});
}

}  // namespace millrace::query
