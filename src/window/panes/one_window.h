// Assembling one window, at a cost that suits its views.
#pragma once

#include "window/panes/assembler.h"

namespace millrace::window {

// As moving the slider to the window, and then Assembler::assemble(). But a group of a view of rows is in
// only one window, and those two would go through the groups of all the others. So they are then left as they
// are.
std::vector<std::optional<WindowResult>> assemble_window(Assembler& assembler, Slider& slider,
                                                         const Panes& panes, TimeRange window, Status status,
                                                         std::span<const SharedBinding> views,
                                                         ResultCpuBudget* shared = nullptr);

}  // namespace millrace::window
