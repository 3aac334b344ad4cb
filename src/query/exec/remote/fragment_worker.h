// Passing portions of a scan through a fragment's operators, on this node's workers.
#pragma once

#include "query/exec/remote/fragment_work.h"

namespace millrace::query {

using TakePage = std::function<Task<>(Bytes page)>;
using FetchPortion = std::function<Task<std::optional<Portion>>()>;
// How many lanes there should be, given their effort so far.
using CountLanes = std::function<size_t(Duration effort)>;

// Runs lanes side by side. It starts with at least one, and after each job adds as many as `count` lacks.
// Each takes portions from `work`, or else from `fetch` if there is one, until none is left. The pages are
// encoded batches with rows, and only all of them together mean anything.
Task<> run_lanes(Engine& engine, std::shared_ptr<FragmentWork> work, CountLanes count, TakePage take_page,
                 FetchPortion fetch = {});

}  // namespace millrace::query
