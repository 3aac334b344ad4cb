// All that a layout consists of.
#pragma once

#include "layouts/description.h"

namespace millrace::layouts {

// Every request and one-way message.
void add_messages(Description& description);
// What files and log entries hold, and what messages carry as bytes.
void add_stored(Description& description);
// Examples of the encodings that are written by hand.
void add_samples(Description& description);

}  // namespace millrace::layouts
