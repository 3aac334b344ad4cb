// The end of some runs: most clocks leap ahead, or the whole cluster is down for long.
#pragma once

#include "cluster_sim/stage.h"

namespace millrace::simulation {

// Throws if an idle table closes windows, deletes records or erases by a time that nothing has confirmed, or
// if it does not catch up afterwards. `watermark` is that of `readings`.
void suffer_leap(Stage& stage, Timestamp watermark);

}  // namespace millrace::simulation
