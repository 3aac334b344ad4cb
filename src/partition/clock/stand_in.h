// A load without a name that stops part way leaves a feed open in its stead: see cli/load_feed.h.
#pragma once

#include <string_view>

namespace millrace::partition {

inline constexpr std::string_view kStandInPrefix = "unfinished-";

}  // namespace millrace::partition
