// INSERT ... ON CONFLICT.
#include "column/kernels.h"
#include "expr/group_table.h"
#include "lsm/rows/keys.h"
#include "partition/replica/find_records.h"
#include "query/bind/change.h"
#include "query/command/record_sizes.h"
#include "query/command/reference_table.h"
#include "query/command/update.h"
#include "query/exec/core/stage.h"
#include "query/exec/streams/sources.h"

namespace millrace::query {
namespace {

using expr::GroupTable;
using lsm::project;

// Finds stored rows by their keys, which differ.
class KeyIndex {
 public:
  KeyIndex(const Batch& stored, std::span<const uint32_t> key)
      : key_(key), groups_(types_of(project(stored, key))) {
    Rows ignored;
    groups_.assign(project(stored, key_), ignored);
  }

  // For each row, the stored one with its key, or kNoGroup.
  Rows find(const Batch& rows) const {
    Rows found;
    groups_.find(project(rows, key_), found);
    return found;
  }

  // Adds their keys, and gives the first row of each that is new.
  Rows add(const Batch& rows) {
    size_t next = groups_.size();
    Rows groups;
    groups_.assign(project(rows, key_), groups);
    Rows added;
    for (uint32_t row = 0; row < rows.rows; ++row) {
      if (groups[row] != next) continue;
      added.push_back(row);
      ++next;
    }
    return added;
  }

 private:
  std::span<const uint32_t> key_;
  GroupTable groups_;
};

struct Matched {
  Batch conflicts;  // As bind_on_conflict() takes them.
  Batch fresh;      // The first row of each key that is not stored.
};

Matched match(const Batch& stored, const Batch& rows, std::span<const uint32_t> key) {
  KeyIndex index(stored, key);
  Rows met = index.find(rows);
  const Rows conflicting =
      rows_where(rows.rows, [&](size_t row) { return met[row] != GroupTable::kNoGroup; });
  std::erase(met, GroupTable::kNoGroup);
  Matched matched{stored.take(met), rows.take(index.add(rows))};
  std::ranges::move(rows.take(conflicting).columns, std::back_inserter(matched.conflicts.columns));
  if (rows.columns.size() > stored.columns.size()) {
    if (!true_rows(matched.fresh.columns.back()).empty()) throw affected_twice();
    matched.fresh.columns.pop_back();
  }
  return matched;
}

Batch flagged_as_last(Batch rows) {
  rows.columns.push_back(expr::repeat(expr::boolean(false), rows.rows));
  return rows;
}

Plan reading(Plan update, std::function<std::unique_ptr<Stream>(Run&)> conflicts) {
  std::get<Opaque>(update.source).open = std::move(conflicts);
  return update;
}

// The stored rows in their order, some of them updated, and then the fresh ones.
Batch upserted(const catalog::ReferenceTable& table, const Batch& changes, const Batch& fresh) {
  const size_t width = table.columns.size();
  const Batch updated = project(changes, row_range(width, 2 * width));
  BatchBuilder all(types_of(table.columns));
  for (const Batch* part : {&table.rows, &fresh, &updated}) all.append(*part);
  Rows kept = row_range(0, table.rows.rows + fresh.rows);
  for (uint32_t next = kept.size(); const uint32_t row : KeyIndex(table.rows, table.key).find(changes))
    kept[row] = next++;
  Batch rows = all.view().take(kept);
  for (Column& column : rows.columns) column = without_unused_strings(column);
  return rows;
}

Task<uint64_t> upsert_rows(SessionState& session, const Environment& environment, Upsert upsert) {
  session.check_may_change();
  Runtime& runtime = session.engine.runtime();
  const auto table = upsert.target.reference;
  const Batch rows = co_await Rowset(session, std::move(upsert.rows), upsert.traits).all();
  const Matched matched = co_await offload(runtime, Priority::kScan,
                                           [table, rows] { return match(table->rows, rows, table->key); });
  Batch updated = matched.conflicts.slice(0, 0);
  if (upsert.update) {
    Plan update = reading(*upsert.update, [&](Run& /*run*/) { return open_rows(matched.conflicts); });
    updated = co_await Rowset(session, std::move(update), upsert.traits).all();
  }
  if (updated.rows + matched.fresh.rows == 0) co_return 0;
  Batch all = co_await offload(runtime, Priority::kScan, [table, updated, fresh = matched.fresh] {
    return upserted(*table, updated, fresh);
  });
  catalog::Step step = co_await replacing_rows(runtime, *table, std::move(all));
  co_await change_catalog(session, environment, {std::move(step)});
  co_return updated.rows + matched.fresh.rows;
}

// Looks up the keys of `rows`, gives the conflicts, and leaves the other rows in `fresh`.
class Conflicts : public Stream {
 public:
  Conflicts(partition::Router& router, partition::TablePtr table, const RecordEditor& editor, KeptRows& rows,
            KeptRows& fresh)
      : router_(router), table_(std::move(table)), editor_(editor), rows_(rows), fresh_(fresh) {}

  Task<std::optional<Batch>> next() override {
    while (const std::optional<Batch> rows = co_await rows_.take()) {
      const Batch records = project(*rows, row_range(0, table_->schema.size()));
      partition::check_records(*table_, records);
      const Batch keys = records.take(KeyIndex(records.slice(0, 0), table_->key).add(records));
      Matched matched =
          match(co_await find_records(router_, table_, keys, kWritePatience), *rows, table_->key);
      editor_.check_new(matched.fresh);
      check_record_sizes(matched.fresh);
      co_await fresh_.add(std::move(matched.fresh));
      if (matched.conflicts.rows > 0) co_return std::move(matched.conflicts);
    }
    co_return std::nullopt;
  }

 private:
  partition::Router& router_;
  partition::TablePtr table_;
  const RecordEditor& editor_;
  KeptRows& rows_;
  KeptRows& fresh_;
};

Task<> see_out(std::shared_ptr<Writer> writer, Signal& ended) {
  task_detail::Outcome<void> ignored;  // Its statement has failed already.
  co_await task_detail::capture(writer->await_outcomes(), ignored);
  ended.notify();
}

// A row whose key somebody changes meanwhile starts again in the next round.
Task<uint64_t> upsert_records(SessionState& session, const Upsert& upsert) {
  session.effects.describe_statement({.repeats_safely = false, .is_load = false});
  const auto shared_rows = std::make_shared<KeptRows>(session);  // The writer may outlast the statement.
  KeptRows& rows = *shared_rows;
  // It holds the watermark from here on, as any INSERT does while its query runs.
  const std::shared_ptr<Writer> writer = co_await open_writer(
      session, upsert.target,
      [shared_rows](Batch met) { return shared_rows->add(flagged_as_last(std::move(met))); });
  RecordEditor editor(session, upsert.target.stream, RecordEditor::Kind::kUpsert,
                      {writer, writer->request()});
  for (Rowset given(session, upsert.rows, upsert.traits);
       std::optional<Batch> batch = co_await given.next();) {
    writer->foresee(*batch);
    co_await rows.add(std::move(*batch));
  }
  writer->end_input();

  while (!rows.empty()) {
    KeptRows fresh(session);
    Plan update = reading(*upsert.update, [&](Run& /*run*/) {
      return std::make_unique<Conflicts>(session.engine.router(), upsert.target.stream, editor, rows, fresh);
    });
    Rowset updates(session, std::move(update), upsert.traits);
    KeptRows stale = co_await editor.apply(co_await editor.plan(updates));
    while (const std::optional<Batch> changes = co_await stale.take())
      co_await rows.add(flagged_as_last(editor.part_of(*changes, 2)));
    co_await insert_all(session, writer, fresh);
  }
  co_return editor.count() + co_await writer->finish();
}

}  // namespace

Task<> insert_all(SessionState& session, std::shared_ptr<Writer> writer, KeptRows& rows) {
  bool is_under_way = false;
  const auto handing_over = on_release([&] {
    if (!is_under_way) return;
    session.note_write();
    session.edits.spawn(see_out(writer, session.edit_ended));
  });
  while (std::optional<Batch> batch = co_await rows.take()) {
    is_under_way = true;
    co_await writer->write(std::move(*batch));
  }
  co_await writer->await_outcomes();
  is_under_way = false;
}

Task<uint64_t> run_upsert(SessionState& session, const Environment& environment, Upsert upsert) {
  Target& target = upsert.target;
  if (target.reference && !target.reference->key.empty())
    co_return co_await upsert_rows(session, environment, std::move(upsert));
  if (!upsert.update) {
    co_return co_await insert_rows(session, target, std::move(upsert.rows), upsert.traits,
                                   [](Batch /*met*/) -> Task<> { co_return; });
  }
  target.stream = co_await ready_for_records(session, target.stream);
  co_return co_await upsert_records(session, upsert);
}

}  // namespace millrace::query
