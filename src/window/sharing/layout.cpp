#include "window/sharing/layout.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "consensus/group.h"
#include "window/sharing/sharing.h"

namespace millrace::window {
namespace {

// Of all sets together, since a layout must fit one log entry.
constexpr size_t kSetBytesMax = consensus::Group::kCommandBytesMax / 2;

// The views of one family, and the sets that they are given.
struct Family {
  std::vector<SharedView> views;
  std::vector<SharedPaneSet> sets;
};

SharedPaneSet first_to_serve(std::span<const SharedPaneSet> sets, const SharedView& view) {
  const auto found = std::ranges::find_if(
      sets, [&](const SharedPaneSet& set) { return window::bind(view, *set) != nullptr; });
  return found == sets.end() ? nullptr : *found;
}

void assign(const Family& family, std::map<ViewId, SharedPaneSet>& served_by) {
  std::vector<SharedView> unserved;
  for (const SharedView& view : family.views) {
    SharedPaneSet& set = served_by[view->id()];
    if (!set) set = first_to_serve(family.sets, view);
    if (!set) unserved.push_back(view);
  }
  if (unserved.empty()) return;
  const std::vector<SharedPaneSet> planned = share(family.views);
  std::vector<SharedPaneSet> added;
  for (const SharedView& view : unserved) {
    if (first_to_serve(added, view)) continue;
    added.push_back(first_to_serve(planned, view));
    invariant(added.back() != nullptr, "the sets planned for a family serve all its views");
  }
  for (const SharedView& view : family.views) {
    if (SharedPaneSet set = first_to_serve(added, view)) served_by[view->id()] = std::move(set);
  }
}

// A set can be larger than the definitions of its views, and keeps parts of those that have been dropped.
void drop_largest_sets(std::vector<Layout::Set>& sets) {
  size_t bytes = 0;
  for (const Layout::Set& set : sets) bytes += set.def.size();
  while (bytes > kSetBytesMax) {
    const auto largest =
        std::ranges::max_element(sets, {}, [](const Layout::Set& set) { return set.def.size(); });
    spdlog::warn("a pane set of {} bytes is too large beside its table's others; its views read the records",
                 largest->def.size());
    bytes -= largest->def.size();
    sets.erase(largest);
  }
}

}  // namespace

Layout Layout::parse(const Bytes& bytes) {
  const Layout empty;
  return bytes.view().starts_with(to_bytes(std::pair(empty.format, empty.zone_rules)).view())
             ? from_bytes<Layout>(bytes)
             : empty;
}

Layout revised(const Layout& layout, std::span<const SharedView> views, uint64_t catalog_version) {
  std::map<ViewId, SharedPaneSet> served_before;
  for (const Layout::Set& old : layout.sets) {
    const auto set = std::make_shared<PaneSet>(from_bytes<PaneSetDef>(old.def));
    for (const ViewId id : old.views) served_before[id] = set;
  }
  Layout next{.catalog_version = catalog_version};
  std::map<FamilyId, Family> families;
  std::map<ViewId, SharedPaneSet> served_by;
  for (const SharedView& view : views) {
    next.views.push_back(view->id());
    if (view->depends_on_window) continue;
    Family& family = families[view->family];
    family.views.push_back(view);
    const SharedPaneSet& set = served_by[view->id()] = served_before[view->id()];
    if (set && std::ranges::count(family.sets, set) == 0) family.sets.push_back(set);
  }
  for (const auto& [id, family] : families) {
    try {
      assign(family, served_by);
    } catch (const Error& error) {
      spdlog::error("no pane set can be planned for the family of view {}: {}",
                    family.views.back()->def->name, error.message());
    }
  }
  std::erase_if(served_by, [](const auto& view) { return !view.second; });

  std::map<PaneSetId, Layout::Set> sets;
  for (const auto& [id, set] : served_by)
    sets.try_emplace(set->id, set->encoded).first->second.views.push_back(id);
  for (auto& [id, set] : sets) next.sets.push_back(std::move(set));
  drop_largest_sets(next.sets);
  return next;
}

}  // namespace millrace::window
