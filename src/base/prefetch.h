// Asking for memory ahead of its use.
#pragma once

#include <cstddef>

namespace millrace {

// A loop that has slept finds nothing in its cache. Misses that overlap cost a tenth of those that follow one
// another.
template <class T>
void prefetch_object(const T& object) {
  constexpr size_t kLineBytes = 64;
  for (size_t at = 0; at < sizeof(T) + kLineBytes - alignof(T); at += kLineBytes)
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + at);
}

}  // namespace millrace
