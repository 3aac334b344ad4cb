// The tables of the schema "millrace", which show the cluster's state.
#pragma once

namespace millrace::query {

struct Engine;

// Adds them to the engine's virtual tables, and answers for this node when others read them.
void add_system_views(Engine& engine);

}  // namespace millrace::query
