// A session that keeps a cursor on `readings` open for a while, and then runs VACUUM.
#pragma once

#include "cluster_sim/stage.h"

namespace millrace::simulation {

// Runs in the process of node `at`. It fails the run if the cursor then gives a record that was erased.
Task<> vacuum_under_cursor(Stage& stage, size_t at);

}  // namespace millrace::simulation
