// The log of code that also runs in the client library, inside somebody else's program.
#pragma once

#include <spdlog/logger.h>

namespace millrace {

// spdlog's default logger, until leave_default_logger() is called.
spdlog::logger& logger();
// From now on it is one that writes to standard error. The default one is the host's, and unless that has set
// another it writes to standard output, which may carry data.
void leave_default_logger();

}  // namespace millrace
