// Checks a view's finals against its table.
#pragma once

#include "window/read/reader.h"

namespace millrace::window {

// See Service::verify.
Task<Verification> verify(const Context& context, SharedView view, TimeRange ends, int64_t windows_max);

}  // namespace millrace::window
