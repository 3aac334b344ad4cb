// The memory that a request takes for each column, however few its rows: its plan, and the readers, builders
// and writers of its batches. Hundreds of requests on a wide table would fill a node with that alone.
#pragma once

#include "base/runtime.h"
#include "base/task.h"

namespace millrace::query {

// Each has a share to itself, so that exports do not shut out feeds.
enum class ColumnUse : uint8_t { kReading, kWriting };

// The room lasts as long as this. It is null for a request with few columns, which needs none.
using ColumnRoom = std::shared_ptr<void>;

// Nothing if there is no room now.
std::optional<ColumnRoom> try_reserve_columns(Runtime& runtime, ColumnUse use, size_t columns);
// Waits for as long as others make progress. Throws `refusal` once none has got room for 30 s.
Task<ColumnRoom> reserve_columns(Runtime& runtime, ColumnUse use, size_t columns, std::string_view refusal);

}  // namespace millrace::query
