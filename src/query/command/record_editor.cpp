#include "query/command/record_editor.h"

#include "catalog/model/colocation.h"
#include "column/flags.h"
#include "column/kernels.h"
#include "lsm/rows/keys.h"
#include "partition/clock/client.h"
#include "partition/clock/closed_time.h"
#include "partition/routing/protocol.h"
#include "query/command/record_sizes.h"
#include "query/command/writer.h"
#include "query/deadline.h"
#include "query/parse/errors.h"
#include "window/definition/demands.h"

namespace millrace::query {
namespace {

using feed::EditOutcome;

constexpr size_t kBatchRowsMax = 4096;
constexpr size_t kBatchBytesMax = size_t{2} << 20;
constexpr size_t kCrowdedBatchBytesMax = 64 << 10;  // Every statement may have one under way.
constexpr size_t kBatchesInFlight = 8;
constexpr size_t kCopiesInFlight = 4;  // Of a batch: its rows, their request, its encoding and a leader's.
constexpr Duration kPatienceMax = 2min;
constexpr Duration kClockPatience = 2s;

bool has_times_as_versions(const partition::TableDef& table) {
  return table.options.version_column && table.schema[*table.options.version_column].type == expr::kTimestamp;
}

// An edit is sent with both.
void check_sizes(const Batch& before, const Batch& after) {
  constexpr size_t kBytesMax = partition::WriteRows::kBytesMax - (1 << 20);
  for (size_t row = 0; row < before.rows; ++row) {
    if (lsm::bytes_of_row(before, row) + lsm::bytes_of_row(after, row) > kBytesMax) {
      throw Error(sqlstate::kLimitExceeded, "a record's old and new values can have {} MiB together",
                  kBytesMax >> 20);
    }
  }
}

using EditResult = std::expected<feed::Edited, std::exception_ptr>;

Task<> run_edit(Task<feed::Edited> edit, std::shared_ptr<feed::Request> /*held*/, Future<EditResult> result,
                Signal& ended) {
  try {
    result.set(co_await edit);
  } catch (...) {
    result.set(std::unexpected(std::current_exception()));
  }
  ended.notify();
}

// What has been sent cannot be called back, so the session learns its outcome even if this is cancelled.
Task<feed::Edited> edit_in(SessionState& session, partition::TablePtr table, feed::Edits edits,
                           std::shared_ptr<feed::Request> request, Instant deadline) {
  edits.unheard = request->unheard();
  Runtime& runtime = session.engine.runtime();
  const Future<EditResult> ended(runtime);
  Task<feed::Edited> edit = feed::edit(session.engine.router(), std::move(table), std::move(edits), deadline);
  session.edits.spawn(run_edit(std::move(edit), std::move(request), ended, session.edit_ended));
  EditResult result = co_await ended;
  if (!result) std::rethrow_exception(result.error());
  co_return std::move(*result);
}

}  // namespace

KeptRows::KeptRows(SessionState& session, MemoryPtr memory)
    : session_(&session), memory_(memory ? std::move(memory) : memory_for_query(session)) {}

Task<> KeptRows::add(Batch rows) {
  std::vector<Batch> full;
  const size_t bytes_max = can_spare(*session_, kBatchBytesMax) ? kBatchBytesMax : kCrowdedBatchBytesMax;
  const size_t step = std::max<size_t>(1, rows.rows * bytes_max / (rows.memory_bytes() + 1));
  for (size_t row = 0; row < rows.rows;) {
    if (!gathered_) gathered_.emplace(types_of(rows));
    const size_t end = std::min({rows.rows, row + step, row + kBatchRowsMax - gathered_->size()});
    gathered_->append(rows, std::exchange(row, end), end);
    if (gathered_->size() == kBatchRowsMax || gathered_->memory_bytes() >= bytes_max)
      full.push_back(std::exchange(gathered_, std::nullopt)->view());
  }
  for (Batch& batch : full)
    pages_.push_back(co_await keep(session_->engine.runtime(), memory_, std::move(batch)));
}

Task<> KeptRows::put_away() {
  if (!gathered_) co_return;
  Batch newest = std::exchange(gathered_, std::nullopt)->view();
  pages_.push_back(co_await keep(session_->engine.runtime(), memory_, std::move(newest)));
}

size_t KeptRows::next_bytes() const {
  if (!pages_.empty()) return pages_.front()->size();
  return gathered_ ? gathered_->memory_bytes() : 0;
}

Task<std::optional<Batch>> KeptRows::take() {
  if (pages_.empty()) co_return std::exchange(gathered_, std::nullopt).transform(&BatchBuilder::view);
  PagePtr page = std::move(pages_.front());
  pages_.pop_front();
  co_return co_await read(session_->engine.runtime(), std::move(page));
}

Batch RecordEditor::part_of(const Batch& changes, size_t part) const {
  const size_t width = table_->schema.size();
  const auto columns = std::span(changes.columns).subspan(part * width, width);
  return {{columns.begin(), columns.end()}, changes.rows};
}

Task<KeptRows> RecordEditor::plan(Rowset& changes) {
  limits_ = co_await read_limits();
  KeptRows kept(session_);
  while (std::optional<Batch> batch = co_await changes.next()) {
    // An upsert that changes nothing is a resend, which closed time does not refuse.
    if (kind_ == Kind::kUpsert) batch = without_unchanged(*batch);
    if (kind_ != Kind::kDelete) partition::check_records(*table_, part_of(*batch, 1));
    check_limits(part_of(*batch, kind_ == Kind::kDelete ? 0 : 1), true);
    if (kind_ != Kind::kDelete) {
      check_versions(*batch);
      check_record_sizes(part_of(*batch, 1), part_of(*batch, 0));
      check_sizes(part_of(*batch, 0), part_of(*batch, 1));
    }
    if (kind_ == Kind::kUpdate) batch = without_unchanged(*batch);
    for (const int64_t time : batch->columns[table_->event_time].as<int64_t>()) {
      planned_times_ = {std::min(planned_times_.begin, timestamp(time)),
                        std::max(planned_times_.end, timestamp(time) + 1us)};
    }
    co_await kept.add(std::move(*batch));
  }
  co_return kept;
}

Task<partition::Limits> RecordEditor::read_limits() const {
  using partition::Limits;
  partition::Router& router = session_.engine.router();
  // Its table's options close its time, and its own definition may be all that has been confirmed.
  if (table_->colocate_with != 0 &&
      !catalog::closing_tables(*session_.engine.catalog.state(), table_).empty())
    or_throw(co_await session_.engine.catalog.confirm_definitions({&table_->colocate_with, 1}));
  const CatalogPtr catalog = session_.engine.catalog.state();
  const partition::TableOptions& options = table_->options;
  const partition::WindowEnds window_ends = window::window_ends_of(*catalog, table_->id);
  const bool needs_clock = options.retention || options.allowed_lateness || !window_ends.of_view.empty() ||
                           window_ends.views || has_times_as_versions(*table_);
  Task<partition::ClockReading> reading =
      partition::read_clock(router, table_->colocate_with != 0 ? table_->colocate_with : table_->id);
  partition::ClockReading clock;
  if (needs_clock) {
    clock = co_await reading;
  } else if (kind_ == Kind::kUpsert) {
    // Only max_ahead is at stake, which is not worth failing for while the partitions answer.
    try {
      clock = co_await within(router.runtime(), router.runtime().now() + kClockPatience, std::move(reading));
    } catch (const Error& error) {
      if (!error.is(sqlstate::kCancelled) && !error.is(sqlstate::kUnavailable)) throw;
    }
  }

  Limits limits;
  if (table_->valid_from) {
    const Timestamp closed =
        co_await partition::closed_before(router, catalog::closing_tables(*catalog, table_));
    limits = Limits::of_dimension(*table_, {.frozen_before = closed}, clock.time);
  } else {
    // What the partitions have logged, or are about to.
    const partition::PartitionState header{
        .seal = clock.marks.seal(), .cutoff = clock.marks.cutoff, .retention = options.retention};
    limits = Limits::of_table(*table_, header, clock.marks, window_ends, clock.time);
  }
  limits.saved_before = limits.future_from;  // What is in doubt is left to the leaders.
  co_return limits;
}

void RecordEditor::check_limits(const Batch& records, bool are_edited) const {
  const auto times = records.columns[table_->event_time].as<int64_t>();
  const bool has_versions = kind_ != Kind::kDelete && has_times_as_versions(*table_);
  partition::Limits::Record record{.is_edited = are_edited};
  for (size_t row = 0; row < records.rows; ++row) {
    record.time = timestamp(times[row]);
    if (has_versions)
      record.version = timestamp(records.columns[*table_->options.version_column].as<int64_t>()[row]);
    if (const auto outcome = limits_.refusal(record)) throw refusal(feed::edit_outcome_of(*outcome));
  }
}

void RecordEditor::check_new(const Batch& records) const {
  if (!session_.settings.expects_aside()) check_limits(records, false);
}

void RecordEditor::check_versions(const Batch& changes) const {
  if (!table_->options.version_column) return;
  const Column& before = changes.columns[*table_->options.version_column];
  const Column& after = changes.columns[table_->schema.size() + *table_->options.version_column];
  for (size_t row = 0; row < changes.rows; ++row) {
    if (compare_values(after, row, before, row) <= 0) throw refusal(EditOutcome::kOldVersion);
  }
}

// They count, but leave nothing in the audit trail and restate nothing.
Batch RecordEditor::without_unchanged(const Batch& changes) {
  const size_t width = table_->schema.size();
  size_t last_differing = 0;
  const auto differs = [&](size_t column, size_t row) {
    return !identical_values(changes.columns[column], row, changes.columns[width + column], row);
  };
  const Rows changed = rows_where(changes.rows, [&](size_t row) {
    for (size_t i = 0; i < width; ++i, last_differing = (last_differing + 1) % width) {
      if (differs(last_differing, row)) return true;
    }
    return false;
  });
  count_ += changes.rows - changed.size();
  return changed.size() == changes.rows ? changes : changes.take(changed);
}

Error RecordEditor::refusal(EditOutcome outcome) const {
  const std::string& name = table_->name;
  if (outcome == EditOutcome::kClosed) {
    return {code::kWrongState,
            "records of \"{}\" cannot be changed in time that frozen_before, allowed_lateness or retention "
            "has closed; leave them out by a condition on \"{}\"",
            name, table_->schema[table_->event_time].name};
  }
  if (outcome == EditOutcome::kOldVersion) {
    return {code::kCheckViolation, "an update of \"{}\" must raise its version column, \"{}\"", name,
            table_->schema[*table_->options.version_column].name};
  }
  if (outcome == EditOutcome::kFutureVersion)
    return {code::kCheckViolation, "a record's time or version is beyond the max_ahead of \"{}\"", name};
  return {sqlstate::kUnavailable,
          "a partition of \"{}\" has changed its leader, or has no majority or no room", name};
}

Task<KeptRows> RecordEditor::apply(KeptRows changes) {
  if (!changes.empty()) co_await request_->announce();
  KeptRows stale(session_);
  Signal ended_one(session_.engine.runtime());
  const auto memory = std::make_shared<QueryMemory>(session_.engine.pool, Allowance());
  size_t under_way = 0;
  // As with inserts, a statement can always have one batch under way, and so never waits for another
  // statement.
  const auto send_all = [&](size_t /*lane*/) -> Task<> {
    while (!changes.empty()) {
      const size_t bytes = kCopiesInFlight * changes.next_bytes();
      Holding reserved(memory);
      if (can_spare(session_, bytes)) {
        reserved.set(bytes);
      } else if (under_way > 0) {
        co_await ended_one.wait();
        continue;
      }
      ++under_way;
      co_await stale.add(co_await send(*co_await changes.take()));
      --under_way;
      ended_one.notify();
    }
  };
  co_await for_each_index(session_.engine.runtime(), kBatchesInFlight, kBatchesInFlight, send_all);
  co_await warn_of_frozen_windows(session_, table_->id, std::exchange(earliest_change_, kEndOfTime));
  co_return stale;
}

// A statement that stops part way may not be safe to run again, so a long one waits longer for room.
Instant RecordEditor::next_deadline() {
  const Instant now = session_.engine.runtime().now();
  if (!first_sent_at_) first_sent_at_ = now;
  return now + std::min<Duration>(kWritePatience + (now - *first_sent_at_), kPatienceMax);
}

// Gives back the stale ones.
Task<Batch> RecordEditor::send(Batch changes) {
  BatchBuilder stale(types_of(changes));
  while (changes.rows > 0) {
    check_right(session_, kind_ == Kind::kDelete ? Right::kDelete : Right::kUpdate, *table_);
    feed::Edits edits{.expected = part_of(changes, 0), .epoch = table_->epoch};
    if (kind_ != Kind::kDelete) edits.replacements = part_of(changes, 1);
    sent_ += changes.rows;
    const feed::Edited edited =
        co_await edit_in(session_, table_, std::move(edits), request_, next_deadline());
    const auto with = [&](EditOutcome outcome) {
      return rows_where(changes.rows, [&](size_t row) { return edited.outcomes[row] == outcome; });
    };
    const size_t applied = with(EditOutcome::kApplied).size();
    count_ += applied;
    for (const uint32_t row : table_->valid_from ? with(EditOutcome::kApplied) : Rows())
      earliest_change_ =
          std::min(earliest_change_, timestamp(changes.columns[*table_->valid_from].as<int64_t>()[row]));
    sent_ -= changes.rows - applied - with(EditOutcome::kUnknown).size();
    for (const EditOutcome outcome : edited.outcomes) {
      const bool awaits_epoch = outcome == EditOutcome::kNotApplied && edited.epoch_needed;
      if (outcome > EditOutcome::kStale && !awaits_epoch) throw refusal(outcome);
    }
    stale.append(changes, with(EditOutcome::kStale));
    changes = changes.take(with(EditOutcome::kNotApplied));
    if (edited.epoch_needed) co_await follow_epoch(*edited.epoch_needed);
  }
  co_return stale.view();
}

Task<> RecordEditor::follow_epoch(partition::Epoch needed) {
  partition::Router& router = session_.engine.router();
  if (router.table(table_->id)->epoch < needed) co_await router.refresh();
  partition::TablePtr now = router.table(table_->id);
  if (now->epoch < needed)
    throw Error(sqlstate::kUnavailable, "this node cannot learn how \"{}\" has been altered", table_->name);
  if (now->schema.size() != table_->schema.size())
    throw Error(sqlstate::kChangedMeanwhile, "\"{}\" gained a column during the statement", table_->name);
  table_ = std::move(now);
}

}  // namespace millrace::query
