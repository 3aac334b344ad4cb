#include "publication/health.h"

#include <spdlog/spdlog.h>

#include "publication/sink.h"

namespace millrace::publication {

bool stops(const Error& error) { return error.is(kWouldSkip) || error.is(kUnfitDestination); }

void note_error(Runtime& runtime, std::string_view publication, const Error& error, SenderStatus& status) {
  ++runtime.metrics()["publication_errors_total"];
  status.error = error.message();
  if (error.is(kWouldSkip))
    status.error += "; to go on with later windows, use ALTER PUBLICATION ... SET (from = ...)";
  const std::string state = stops(error) ? "stopped" : "failing";
  if (std::exchange(status.state, state) != state)
    spdlog::warn("publication {} is {}: {}", publication, state, status.error);
}

void note_recovery(std::string_view publication, SenderStatus& status) {
  if (status.is_troubled()) spdlog::info("publication {} is running again", publication);
  status.state = "running";
  status.error.clear();
}

void note_rows(Runtime& runtime, uint64_t rows, SenderStatus& status) {
  status.rows += rows;
  runtime.metrics()["publication_rows_total"] += static_cast<int64_t>(rows);
}

}  // namespace millrace::publication
