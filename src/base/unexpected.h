// For background work that carries on after an error, and has no client to tell.
#pragma once

#include "base/error.h"
#include "base/metrics.h"

namespace millrace {

// Counts an error whose code is none of `expected`. Of those from one place, it logs the first, the second,
// the fourth and so on, since such work is soon tried again.
void note_if_unexpected(Metrics& metrics, const Error& error,
                        std::initializer_list<std::string_view> expected,
                        std::source_location where = std::source_location::current());

}  // namespace millrace
