// The end of some runs: a group loses its majority for good, and an operator accepts that.
#pragma once

#include "cluster_sim/stage.h"

namespace millrace::simulation {

// Says what a publication's destination lacks of the time before its argument, or nothing.
using OutdatedCopy = std::function<std::string(Timestamp)>;

// Writes from `watermark` on. Throws unless the cluster
// resumes with all that every replica had, and each view and subscriber then agrees with the table.
void suffer_loss(Stage& stage, Timestamp watermark, const OutdatedCopy& outdated_copy);

}  // namespace millrace::simulation
