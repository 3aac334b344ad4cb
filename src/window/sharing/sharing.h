// Chooses which views share a pane set.
#pragma once

#include "window/sharing/pane_set.h"

namespace millrace::window {

// Pane sets that between them serve `views`, which are of one family.
std::vector<SharedPaneSet> share(std::span<const SharedView> views);

// The pane set that serves just this view.
SharedPaneSet unshared(const SharedView& view);

}  // namespace millrace::window
