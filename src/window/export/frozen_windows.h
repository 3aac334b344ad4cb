// Saved windows that a change of a dimension cannot restate, because their records are gone.
#pragma once

#include "catalog/model/state.h"
#include "partition/routing/router.h"

namespace millrace::window {

// For whoever has changed rows of `dimension` that hold from `since` or later. Empty if there is nothing to
// tell.
Task<std::string> warning_of_frozen_windows(partition::Router& router,
                                            std::shared_ptr<const catalog::State> state,
                                            partition::TableId dimension, Timestamp since);

}  // namespace millrace::window
