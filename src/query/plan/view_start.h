// The subquery by which a read of a view's records leaves out the windows that retention has cut.
#pragma once

#include <string_view>

namespace millrace::query {

// The label of its Opaque source. Its value is the time at which the first whole window begins.
inline constexpr std::string_view kViewStart = "the start of a view";
// Likewise, for a view whose rows would be wrong if the cutoff passed that time during the scan. Its source
// is asked again before any rows are given, and then fails if that has happened.
inline constexpr std::string_view kCheckedViewStart = "the checked start of a view";

}  // namespace millrace::query
