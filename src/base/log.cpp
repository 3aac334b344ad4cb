#include "base/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <atomic>

namespace millrace {
namespace {

std::atomic<spdlog::logger*> own_logger;

}  // namespace

spdlog::logger& logger() {
  spdlog::logger* const own = own_logger;
  return own != nullptr ? *own : *spdlog::default_logger_raw();
}

void leave_default_logger() {
  // It is never destroyed, since a feed may be a static object.
  static auto* const kOwn = new spdlog::logger("millrace", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  own_logger = kOwn;
}

}  // namespace millrace
