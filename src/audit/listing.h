// Reading the audit log.
#pragma once

#include "catalog/service.h"
#include "column/column.h"

namespace millrace::audit {

const Schema& columns();

// Gives the rows that the nodes which answer have between them, a segment at each call, and then nothing.
// That throws unless `user` is an administrator.
std::function<Task<std::optional<Batch>>()> list_rows(Rpc& rpc, catalog::Service& catalog, std::string user);

}  // namespace millrace::audit
