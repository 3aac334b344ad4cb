// Lets clients' own catalog queries run on an engine that has no arrays, and few of the catalog's
// functions.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/runtime.h"
#include "base/task.h"

namespace millrace::server::pg {

// Rewords the phrases that psql, JDBC, SQLAlchemy and Grafana use, such as `format_type(a.atttypid,
// a.atttypmod)`, into plain SQL over the tables of catalog_tables.h. The query's filters, joins and order
// stay the client's. Nothing if `sql` is not a catalog query.
std::optional<std::string> reword_catalog_query(std::string_view sql);

// Whether it is the query with which asyncpg learns about array types. Its parameter is an array of OIDs.
bool is_type_lookup(std::string_view sql);

// Any text, reworded if it is such a query; on a worker if it is long.
Task<std::string> reworded(Runtime& runtime, std::string sql);

}  // namespace millrace::server::pg
