// A layout is a set of fields that stored structs and messages have. Each release that changes one adds a
// layout, and writes it only once all nodes can read it.
#pragma once

#include <cstdint>
#include <string_view>

namespace millrace {

// The layout of all bytes that name none, such as a log entry. It stays the same in every release.
inline constexpr uint32_t kUnmarkedLayout = 6;

// The oldest that a running cluster can have. Earlier ones are only read, and converted.
inline constexpr uint32_t kOldestLayout = 7;

// The newest that this program knows.
uint32_t newest_layout();

// The one that this process writes. It never falls. Both calls are safe on any thread.
uint32_t active_layout();
// For when the cluster is known to have reached `layout`. Throws kUnsupported if this program is too old.
void activate_layout(uint32_t layout);
// Only the check.
void check_layout(uint32_t layout);

// Such as "0.5.0".
std::string_view release();

}  // namespace millrace
