#include "window/definition/replacement.h"

#include "window/definition/plan.h"

namespace millrace::window {
namespace {

FormerWindows former_windows_of(const catalog::ViewDef& view) {
  if (view.replacement == 0) return {};
  if (!view.former_windows.empty()) {
    auto former = from_stored<FormerWindows>(view.former_windows);
    former.until = std::min(former.until, view.replacement - 1);  // It may be a draft's id.
    return former;
  }
  // Before layout 7, only the longest size was kept.
  if (view.former_size == 0s || view.former_size == window_of(view.plan).longest()) return {};
  const Duration size = std::min(view.former_size, WindowSpec::kSizeMax);
  return {{{size, size}}, view.replacement - 1, true};
}

}  // namespace

void note_replaced(catalog::ViewDef& view, const catalog::ViewDef& old) {
  if (window_of(view.plan) != window_of(old.plan)) {
    throw Error("42P16",
                "view \"{}\" must keep its windows, with their size, slide, offset, zone and closed side; "
                "create another view for other windows",
                view.name);
  }
  view.former_size = old.former_size;
  view.former_windows = to_stored(former_windows_of(old));
  view.replacement = old.replacement;  // So that the catalog can tell if another came between them.
}

bool has_had_other_edges(const catalog::ViewDef& view, uint32_t replacement) {
  const FormerWindows former = former_windows_of(view);
  return !former.specs.empty() && replacement <= former.until;
}

}  // namespace millrace::window
