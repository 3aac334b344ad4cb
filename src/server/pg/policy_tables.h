// The tables of pg_catalog that list row policies.
#pragma once

#include "server/pg/catalog_definition.h"

namespace millrace::server::pg {

Definition pg_policies();
// With the columns that psql's queries are reworded to use.
Definition pg_policy();

}  // namespace millrace::server::pg
