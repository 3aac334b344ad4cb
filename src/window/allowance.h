// How much work one view's expressions may take in a job that other views wait for, in the units of
// note_work(). A view that needs more is slow, and is computed by itself.
#pragma once

#include <algorithm>
#include <cstddef>

namespace millrace::window {

inline constexpr size_t kUnitsGranted = size_t{4} << 20;

// For one window.
constexpr size_t allowance_for_groups(size_t groups) { return kUnitsGranted + 512 * groups; }

// For each record, beyond what is granted. It is less where so many sets would take up a node's workers.
constexpr size_t allowance_per_record(size_t sets, size_t workers) {
  return std::clamp<size_t>((size_t{32} << 10) * workers / sets, 256, 2048);
}

}  // namespace millrace::window
