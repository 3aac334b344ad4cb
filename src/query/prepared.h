// Prepared statements, and how a session keeps them.
#pragma once

#include <map>
#include <set>

#include "query/execution.h"
#include "query/session_memory.h"
#include "query/statement.h"

namespace millrace::query {

// The parameters that are arrays, from 0, with the types of their elements. Their values are text, written as
// in format/array.h.
using ArrayParameters = std::map<uint32_t, Type>;

// A statement whose names and types have been checked. Running it plans it again, against the catalog of
// that moment.
struct Prepared {
  // Whether either can run with the other's parameters. Drivers prepare one text for several sets of types.
  bool runs_like(const Prepared& other) const;

  Statement statement;
  std::vector<Type> parameter_types;
  std::optional<Schema> columns;  // Only if running it gives Execution::Kind::kRows.
  // Only for an INSERT of VALUES that reads no table, which Session::execute_batch() can run.
  std::optional<size_t> rows_per_execution;
  ArrayParameters array_parameters;
  std::vector<uint32_t> declared_oids;  // For the wire protocol's own use.
  bool inserts_records = false;
  std::set<size_t> stored_parameters;  // From 0. An unclear time in these is refused: see expr::Context.
  // The statement places local times itself, perhaps in its table's zone. So a timestamptz parameter that has
  // no offset is to be given as a timestamp without time zone.
  bool takes_table_zone = false;
  // Set once a run has found that its table wants the parameters read otherwise. The session then describes
  // it again. Null if it has no timestamptz parameter, for which alone that matters.
  std::shared_ptr<bool> is_outdated;
  SessionMemory::Held memory;
};

// A tree is up to a hundred times as large as its text. So once a node's sessions keep many, further
// statements keep only their texts, and are parsed again for each use.
class KeptStatement {
 public:
  // This and load() throw as SessionMemory::hold() does.
  KeptStatement(SessionMemory& memory, Prepared prepared, std::string_view name);

  Task<Prepared> load(Runtime& runtime, SessionMemory& memory) const;

  const std::optional<Schema>& columns() const { return prepared_.columns; }
  size_t parsed_bytes() const { return parsed_bytes_; }

 private:
  Prepared prepared_;
  size_t parsed_bytes_;
  std::optional<Statement::Unparsed> unparsed_;  // In place of its statement.
  std::vector<bool> is_stored_;                  // With that, in place of its stored_parameters.
};

}  // namespace millrace::query
