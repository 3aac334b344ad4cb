// Saved windows that a change of a dimension cannot restate, because their records are gone.
#pragma once

#include "catalog/model/state.h"
#include "partition/routing/router.h"

namespace millrace::window {

// For whoever has changed rows of `dimension` that hold from `since` or later. Every saved window that it
// does not name will have the change before its records expire. Empty if there is nothing to tell.
Task<std::string> warning_of_frozen_windows(partition::Router& router,
                                            std::shared_ptr<const catalog::State> state,
                                            partition::TableId dimension, Timestamp since);

// The same, from a client to any node.
struct WarnOfFrozenWindows {
  static constexpr std::string_view kName = "window.warn_of_frozen";
  using Reply = std::string;

  partition::TableId dimension;
  Timestamp since;

  Permission permission() const { return {Right::kWrite, dimension}; }
};

}  // namespace millrace::window
