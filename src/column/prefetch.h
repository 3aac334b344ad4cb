// Asking for memory early. A miss costs as much as hundreds of instructions, but many can be in flight at
// once.
#pragma once

#include <cstddef>
#include <tuple>

namespace millrace {

inline constexpr size_t kCacheLineBytes = 64;

// Only the start of a long range: the processor follows on by itself.
inline void prefetch(const void* start, size_t bytes) {
  constexpr size_t kBytesMax = 2048;
  const size_t end = (bytes < kBytesMax ? bytes : kBytesMax) + kCacheLineBytes - 1;
  for (size_t at = 0; at < end && bytes > 0; at += kCacheLineBytes)
    __builtin_prefetch(static_cast<const char*>(start) + at);
}

// Brings in all of a range that is about to be read out of order. Reading it in order lets the processor
// stream what it would otherwise miss line by line.
inline void warm(const void* start, size_t bytes) {
  const volatile char* const data = static_cast<const char*>(start);
  for (size_t at = 0; at < bytes; at += kCacheLineBytes) std::ignore = char{data[at]};
}

}  // namespace millrace
