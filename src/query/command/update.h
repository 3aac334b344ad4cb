// What INSERT shares with the statements that change stored rows.
#pragma once

#include "query/command/record_editor.h"
#include "query/command/writer.h"

namespace millrace::query {

// How often the plan reads a table's records, or those set aside, or one of its views.
size_t count_reads(Plan& plan, partition::TableId table);

// Runs the `work` of a statement that uses `editor`, and has the session note what that has changed. Unless
// it `repeats_safely`, no error after a change invites a retry.
Task<> run_edits(SessionState& session, const RecordEditor& editor, bool repeats_safely, Task<> work);

// INSERT ... ON CONFLICT. `update` is as bind_on_conflict() gives it.
struct Upsert {
  Target target;
  Plan rows;
  std::optional<Plan> update;
  PlanTraits traits;
};
// Gives the number of rows that it inserted or updated.
Task<uint64_t> run_upsert(SessionState& session, const Environment& environment, Upsert upsert);

// A plain INSERT, or one that does nothing on a conflict.
Task<uint64_t> insert_rows(SessionState& session, Target target, Plan plan, PlanTraits traits,
                           TakeConflicts take_conflicts = nullptr);

}  // namespace millrace::query
