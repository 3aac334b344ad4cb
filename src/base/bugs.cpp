#include "base/bugs.h"

#include <atomic>
#include <bit>
#include <filesystem>

#include "base/log.h"

namespace millrace {
namespace {

constexpr Duration kRestartPause = 1s;

std::atomic<bool> survives_them = false;

}  // namespace

void set_survives_bugs(bool survives) { survives_them = survives; }
bool survives_bugs() { return survives_them; }

Error note_bug(Runtime& runtime, const std::exception& thrown, std::source_location where) {
  if (!survives_bugs()) panic(thrown.what(), where);
  const std::string place = std::filesystem::path(where.file_name()).stem();
  const uint64_t count = ++runtime.metrics()[fmt::format("internal_errors_total{{in=\"{}\"}}", place)];
  // An Error's message may quote a record that is erased later.
  const auto* error = dynamic_cast<const Error*>(&thrown);
  if (std::has_single_bit(count)) {
    logger().error("internal error in {}, line {}: {} ({} so far)", place, where.line(),
                   error != nullptr ? error->code() : thrown.what(), count);
  }
  return error != nullptr ? *error : Error(sqlstate::kInternal, "internal error: {}", thrown.what());
}

Error as_error(Runtime& runtime, const std::exception& thrown, std::source_location where) {
  const auto* error = dynamic_cast<const Error*>(&thrown);
  return error != nullptr ? *error : note_bug(runtime, thrown, where);
}

Task<> guarded(Runtime& runtime, Task<> task, std::function<void(const Error&)> on_bug,
               std::source_location where) {
  try {
    co_await task;
  } catch (const std::exception& thrown) {
    const Error error = note_bug(runtime, thrown, where);
    if (on_bug) on_bug(error);
  }
}

Task<> keep_running(Runtime& runtime, std::function<Task<>()> start, std::source_location where) {
  for (;; co_await sleep(runtime, kRestartPause)) {
    try {
      co_return co_await start();
    } catch (const std::exception& thrown) {
      note_bug(runtime, thrown, where);
    }
  }
}

}  // namespace millrace
