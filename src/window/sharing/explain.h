// Describes what a view shares.
#pragma once

#include "window/definition/view.h"

namespace millrace::window {

// `family` includes `view`.
std::vector<std::string> explain_sharing(const SharedView& view, std::span<const SharedView> family,
                                         const catalog::State& state);

}  // namespace millrace::window
