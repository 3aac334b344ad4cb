#include "server/running.h"

#include <spdlog/spdlog.h>

#include "server/socket.h"

namespace millrace::server {

Task<bool> unless_stopped(Signal& stop, Task<> task) {
  Running running(std::move(task), stop);
  if (!running.done()) co_await stop.wait();
  if (!running.done()) co_return false;
  running.take();
  co_return true;
}

Error current_error() {
  try {
    throw;
  } catch (const Error& error) {
    return error;
  } catch (const Disconnected&) {
    throw;
  } catch (const std::bad_alloc&) {
    return Error(sqlstate::kOutOfMemory, "out of memory");
  } catch (const std::exception& error) {
    spdlog::error("a request failed unexpectedly: {}", error.what());
    return Error(sqlstate::kInternal, "internal error: {}", error.what());
  }
}

}  // namespace millrace::server
