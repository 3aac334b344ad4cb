// millrace.query_log
#pragma once

namespace millrace::query {

struct Engine;

void add_query_log_view(Engine& engine);

}  // namespace millrace::query
