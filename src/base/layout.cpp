#include "base/layout.h"

#include <utility>

#include "base/error.h"
#include "base/own_layout.h"

namespace millrace {
namespace {

// The upgrade tests find this in the program's file, and raise it to make a next release.
const volatile struct {
  char label[24] = "millrace newest layout:";
  uint32_t layout = 9;
} kNewest;

std::atomic<uint32_t> of_process = kOldestLayout;
thread_local constinit std::atomic<uint32_t>* active = &of_process;

}  // namespace

uint32_t newest_layout() { return kNewest.layout; }

uint32_t active_layout() { return *active; }

void check_layout(uint32_t layout) {
  if (layout <= newest_layout()) return;
  throw Error(sqlstate::kUnsupported, "the data has layout {}, but this release reads only up to {}", layout,
              newest_layout());
}

void activate_layout(uint32_t layout) {
  check_layout(layout);
  for (uint32_t known = *active; known < layout && !active->compare_exchange_weak(known, layout);) continue;
}

OwnLayout::Scope::Scope(OwnLayout& layout) : outer_(std::exchange(active, &layout.active_)) {}

OwnLayout::Scope::~Scope() { active = outer_; }

std::string_view release() { return MILLRACE_VERSION; }

}  // namespace millrace
