// Reading the audit log.
#pragma once

#include "catalog/service.h"
#include "column/column.h"

namespace millrace::audit {

const Schema& columns();

// The rows that the nodes which answer have between them, oldest first. Throws unless `user` is an
// administrator.
Task<Batch> list_rows(Rpc& rpc, catalog::Service& catalog, std::string user);

}  // namespace millrace::audit
