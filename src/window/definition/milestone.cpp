#include "window/definition/milestone.h"

#include <spdlog/spdlog.h>

namespace millrace::window {

void log_milestone(std::string_view step, Timestamp through, Duration took) {
  if (const auto logger = spdlog::get("finals"))
    logger->debug("milestone {} {} {}", step, through.time_since_epoch().count(), took.count());
}

}  // namespace millrace::window
