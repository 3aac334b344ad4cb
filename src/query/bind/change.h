// Binding the statements that change stored rows: UPDATE, DELETE and ON CONFLICT.
#pragma once

#include "query/bind/binder.h"
#include "query/bind/recheck.h"

namespace millrace::query {

// What UPDATE and DELETE have in common.
struct ChangeSyntax {
  const ProtobufCMessage& statement;
  const PgQuery__WithClause* with;
  const PgQuery__RangeVar& table;
  Nodes assignments;  // None for a DELETE.
  Nodes joined;       // FROM or USING.
  const Node* where;
};

// A reference table's rows as the statement leaves them, then whether each met the WHERE clause.
Plan bind_row_changes(Binder& binder, const ChangeSyntax& change);

RecordChanges bind_record_changes(Binder& binder, const ChangeSyntax& change,
                                  const partition::TableDef& table);

// The table that an INSERT writes to.
struct KeyedTable {
  const Schema& columns;
  const std::vector<uint32_t>& key;
  bool key_is_fixed;
};

// Checks ON CONFLICT, and gives nothing for DO NOTHING. The plan's source is an Opaque that cannot be opened
// yet. Its rows are a stored row's columns, and then those of the flagged row that met it. The plan keeps
// those that meet the WHERE clause, and puts the updated columns between the two.
std::optional<Plan> bind_on_conflict(Binder& binder, const PgQuery__InsertStmt& insert, KeyedTable table);

// RETURNING. The plan's source is an Opaque that cannot be opened yet, for the rows as they are stored.
Query bind_returning(Binder& binder, const PgQuery__InsertStmt& insert, const Schema& table);

// Adds a column to the rows of an ON CONFLICT DO UPDATE: whether a later one has the same key. As in
// PostgreSQL, such a row may be neither inserted nor used for an update.
void flag_repeated_keys(Plan& rows, std::span<const uint32_t> key);
Error affected_twice();

}  // namespace millrace::query
