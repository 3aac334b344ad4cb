// Checks the script of `millrace schema` by running it, on a cluster that exists only in this process's
// memory. So the statements mean what they would mean to a cluster, and no second copy of their rules can
// drift.
#pragma once

#include "query/dump/script.h"

namespace millrace::cli {

// Gives the script a doubt for a statement that fails, or for each thing that it builds otherwise.
void rehearse(query::Script& script, const catalog::State& original);

}  // namespace millrace::cli
