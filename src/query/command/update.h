// What INSERT shares with the statements that change stored rows.
#pragma once

#include "query/command/record_editor.h"
#include "query/command/writer.h"

namespace millrace::query {

// If this fails or is cancelled, the session waits for the rows that are on their way.
Task<> insert_all(SessionState& session, std::shared_ptr<Writer> writer, KeptRows& rows);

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
