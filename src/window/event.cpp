#include "window/event.h"

namespace millrace::window {

std::string_view name_of(Status status) {
  constexpr std::string_view kNames[] = {"provisional", "incomplete", "final", "restated", "failed"};
  return kNames[static_cast<size_t>(status)];
}

}  // namespace millrace::window
