// The values of a topic whose mode is append. Each says by itself what it does to a copy of the view.
#pragma once

#include "base/time.h"
#include "publication/destination.h"

namespace millrace::publication {

// From a row or a tombstone, and back.
void to_change(TopicMessage& message);
void from_change(TopicMessage& message);

// It removes all rows of the windows that end in `ends`.
TopicMessage clearing(TimeRange ends);

}  // namespace millrace::publication
