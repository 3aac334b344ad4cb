// Partitions of earlier releases erase every invalid row that mentions a key, and cannot be asked first. So
// until an upgrade is finalized, the node that takes CALL erase reads those rows itself.
#pragma once

#include "partition/table/doubtful_rows.h"
#include "query/command/command.h"

namespace millrace::query {

// Throws if those partitions would take a row against the caller's wish, or leave a part of one.
Task<> check_invalid_rows(SessionState& session, partition::TablePtr table, Batch keys,
                          partition::DoubtfulRows doubtful);

}  // namespace millrace::query
