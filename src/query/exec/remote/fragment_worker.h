// Passing portions of a scan through a fragment's operators, on this node's workers.
#pragma once

#include "query/exec/remote/fragment_work.h"

namespace millrace::query {

using TakePage = std::function<Task<>(Bytes page)>;
using FetchPortion = std::function<Task<std::optional<Portion>>()>;

// Runs that many lanes side by side. Each takes portions from `work`, or else from `fetch` if there is one,
// until none is left. The pages are encoded batches with rows, and only all of them together mean anything.
Task<> run_lanes(Engine& engine, std::shared_ptr<FragmentWork> work, size_t count, TakePage take_page,
                 FetchPortion fetch = {});

}  // namespace millrace::query
