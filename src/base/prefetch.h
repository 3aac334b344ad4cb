// Asking for memory ahead of its use.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace millrace {

// A loop that has slept finds nothing in its cache. Misses that overlap cost a tenth of those that follow one
// another.
inline void prefetch_bytes(const void* start, size_t size) {
  constexpr uintptr_t kLineBytes = 64;
  const auto address = reinterpret_cast<uintptr_t>(start);
  for (uintptr_t line = address & -kLineBytes; line < address + size; line += kLineBytes)
    __builtin_prefetch(std::bit_cast<const void*>(line));
}

template <class T>
void prefetch_object(const T& object) {
  prefetch_bytes(&object, sizeof object);
}

}  // namespace millrace
