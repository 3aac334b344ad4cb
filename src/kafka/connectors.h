// The real destinations of publications.
#pragma once

#include "kafka/handle.h"
#include "publication/destination.h"
#include "runtime/blocking_calls.h"

namespace millrace::kafka {

// `calls` must outlive the result, and needs a thread for each publication.
publication::Connectors connectors(BlockingCalls& calls, std::shared_ptr<Handles> handles);

}  // namespace millrace::kafka
