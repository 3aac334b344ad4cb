// How much work one view's expressions may take in a job that other views wait for, in the units of
// note_work(). A view that needs more is slow, and is computed by itself.
#pragma once

#include <algorithm>
#include <cstddef>

namespace millrace::window {

inline constexpr size_t kUnitsGranted = size_t{4} << 20;

// These are generous, since a search by a pattern is charged its worst case, and since hundreds of views that
// were each computed alone would cost far more than they do together.
inline constexpr size_t kUnitsPerRecord = size_t{64} << 10;

// For one window.
constexpr size_t allowance_for_groups(size_t groups) {
  return kUnitsGranted + std::min(groups << 13, (size_t{1} << 30) + (groups << 9));
}

}  // namespace millrace::window
