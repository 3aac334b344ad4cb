// What the arguments of HOP and TUMBLE mean.
#pragma once

#include "column/type.h"
#include "window/definition/spec.h"

namespace millrace::query {

// `zone` may be empty. Throws if they make no windows.
window::WindowSpec window_spec(Interval size, Interval slide, const std::string& zone, Interval offset);

}  // namespace millrace::query
