#include "window/panes/one_window.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "window/panes/subset.h"

namespace millrace::window {

std::vector<std::optional<WindowResult>> assemble_window(Assembler& assembler, Slider& slider,
                                                         const Panes& panes, TimeRange window, Status status,
                                                         std::span<const SharedBinding> views,
                                                         ResultCpuBudget* shared) {
  if (views.empty() || !views.front()->view->def->is_of_rows()) {
    slider.move_to(panes, window);
    return assembler.assemble(panes, slider, window, status, views, shared);
  }
  Rows groups;
  for (const SharedPane& pane : panes.within(window))
    pane->for_each_group([&](RowSpan some) { groups.insert(groups.end(), some.begin(), some.end()); });
  boost::sort::pdqsort_branchless(groups.begin(), groups.end());
  groups.erase(std::ranges::unique(groups).begin(), groups.end());
  std::set<uint32_t> needed;
  for (const SharedBinding& view : views) needed.insert(view->states.begin(), view->states.end());
  const Rows states(needed.begin(), needed.end());

  const Panes own = Subset(panes.keys, std::move(groups), states).of(panes, window);
  Slider sum(*panes.set, states);
  sum.move_to(own, window);
  return Assembler().assemble(own, sum, window, status, views, shared);
}

}  // namespace millrace::window
