#pragma once

#include "base/error.h"

namespace millrace {

// A write that found no room, or a directory that could not be opened for its sync. Unlike a write or sync
// that the device has failed, these are safe to try again.
struct Retryable : Error {
  explicit Retryable(const Error& cause) : Error(cause) {}
};

}  // namespace millrace
