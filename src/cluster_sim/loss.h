// The end of some runs: a group loses its majority for good, and an operator accepts that.
#pragma once

#include "cluster_sim/publications.h"

namespace millrace::simulation {

// Writes from `watermark` on. Throws unless the cluster
// resumes with all that every replica had, and each view and subscriber then agrees with the table.
void suffer_loss(Stage& stage, Timestamp watermark, const std::optional<Publications>& publications);

}  // namespace millrace::simulation
