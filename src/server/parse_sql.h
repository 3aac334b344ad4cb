// Parsing SQL without holding up the event loop, or exhausting the node's memory.
#pragma once

#include "base/task.h"
#include "query/statement.h"
#include "server/input_charge.h"

namespace millrace::server {

// Sets `charge` to what the statements will take, up to their plans. Throws at once if that is too much.
Task<std::vector<query::Statement>> parse_sql(Runtime& runtime, std::string sql, InputCharge& charge);

// At least the number of tokens in `sql`, found without the parser, whose own scanner allocates for each.
size_t estimate_tokens(std::string_view sql);

}  // namespace millrace::server
