// A view keeps its window edges for life, whichever query replaces it. Releases before 0.6 let them change,
// so an older view also says which of its queries had other edges. See journal/fixed-window-edges.md.
#pragma once

#include <map>

#include "catalog/model/state.h"
#include "window/definition/spec.h"

namespace millrace::window {

// As ViewDef::former_windows stores them. Only `until`, and whether there are any `specs`, still matter.
struct FormerWindows {
  std::vector<WindowSpec> specs;
  uint32_t until = 0;  // The ViewDef::replacement of the last query that had one of them.
  bool is_guessed = false;
  std::map<uint32_t, WindowSpec> by_replacement;
};

// Gives `view` what it inherits from the one that it replaces. Throws 42P16 if their windows differ.
void note_replaced(catalog::ViewDef& view, const catalog::ViewDef& old);

// Whether the view has had other edges since its query with this ViewDef::replacement.
bool has_had_other_edges(const catalog::ViewDef& view, uint32_t replacement);

}  // namespace millrace::window
