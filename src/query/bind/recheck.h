// Judging again the records that somebody changed after an UPDATE or DELETE had read them.
//
// By then the statement has changed other records, so it cannot simply run again. As in PostgreSQL, only the
// record itself is read anew. It keeps the rows that it was joined with, and its subqueries' answers.
#pragma once

#include "query/plan/plan.h"

namespace millrace::query {

// Each record of a stream table that a statement changes, once: its columns, then the same as an UPDATE
// leaves them, and then the `joined` ones.
struct RecordChanges {
  Plan plan;
  size_t joining_ops = 0;  // The plan's first, which choose records and add columns to them.
  Rows joined;             // Those of the added columns that are used.
};

// RecordChanges::joined, for a plan that has only its joining operators so far.
Rows joined_columns(Plan& plan, Op result, uint32_t table_width);

// Gives the changes of `records`, for whose earlier values it had given `stale`. `scalars` are from that run.
// It fails with 40001 where that would take another look at the table.
Plan recheck(RecordChanges changes, const partition::TableDef& table, const Batch& stale,
             const std::map<uint32_t, Expr>& scalars, const Batch& records);

}  // namespace millrace::query
