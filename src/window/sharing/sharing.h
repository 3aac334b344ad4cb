// Chooses which views share a pane set.
#pragma once

#include "window/sharing/pane_set.h"

namespace millrace::window {

using Sharers = std::vector<SharedView>;

// Divides views of one family into those that should share a set.
std::vector<Sharers> share(Sharers views);
SharedPaneSet set_for(std::span<const SharedView> views);
// What its filter tests. Views that agree on that are the likeliest to share.
std::set<expr::Expr> operands_of(const View& view);

// The pane set that serves just this view.
SharedPaneSet unshared(const SharedView& view);

}  // namespace millrace::window
