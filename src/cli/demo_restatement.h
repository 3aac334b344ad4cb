// The opening of `millrace demo`.
#pragma once

#include "grid/client/http.h"

namespace millrace::cli {

// Prints what a subscriber is sent when a late reading, and then a moved meter, change a final. It uses
// tables of its own, and drops them.
void show_restatements(const grid::HttpAccess& cluster);

}  // namespace millrace::cli
