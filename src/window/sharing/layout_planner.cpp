#include "window/sharing/layout_planner.h"

#include <spdlog/spdlog.h>

#include "expr/runners_up.h"

namespace millrace::window {
namespace {

// New views are planned with those of this many of their family's newest sets, and of the newest that tests
// the same operands.
constexpr size_t kNewestSetsReopened = 8;
// Every replica binds all the views of a set that is replaced, so one with more is left as it is.
constexpr size_t kReopenedViewsMax = 1024;

SharedPaneSet ready_for_removals(const PaneSet& set, const View& view) {
  PaneSetDef def = set.def;
  for (const expr::State& state : set.def.states) {
    if (view.def->is_of_rows()) break;  // A group of one record has no next best value.
    if (std::optional<expr::State> more = expr::runners_up_of(state)) def.states.push_back(std::move(*more));
  }
  // The count of records tells when a group has lost its last.
  if (!set.can_be_thinned() && std::ranges::count(def.states, expr::State()) == 0) def.states.emplace_back();
  return std::make_shared<PaneSet>(std::move(def));
}

}  // namespace

std::map<PaneSetId, Layout::Set> LayoutPlanner::revise(const Changes& changes) {
  expects_removals_ = changes.expects_removals;
  first_width_ = changes.first_width;
  inherit(changes.views);
  if (!changes.widenings.empty()) widen(changes.widenings);
  std::map<FamilyId, Sharers> added;
  for (const auto& [id, view] : changes.views) {
    if (!view) {
      remove(id);
    } else if (view->has_panes() && !set_of_.contains(id)) {
      added[view->family].push_back(view);
    }
  }
  for (const auto& [family, views] : added) {
    try {
      std::erase_if(families_[family].sets, [&](PaneSetId set) { return !groups_.contains(set); });
      place(family, views);
    } catch (const Error& error) {
      spdlog::error("no pane set can be planned for some views: {}", error.message());
    }
  }

  std::map<PaneSetId, Layout::Set> sets;
  for (const PaneSetId id : std::exchange(changed_, {})) {
    Layout::Set& set = sets[id];
    if (!groups_.contains(id)) continue;
    set.def = groups_.at(id).set->encoded;
    set.site = groups_.at(id).site;
    std::ranges::copy(std::views::keys(groups_.at(id).views), std::back_inserter(set.views));
  }
  return sets;
}

void LayoutPlanner::inherit(const std::map<ViewId, SharedView>& views) {
  for (const auto& [id, old] : std::exchange(inherited_, {})) {
    changed_.insert(id);
    if (old.def.empty()) continue;
    try {
      const auto set = std::make_shared<PaneSet>(from_bytes<PaneSetDef>(old.def));
      for (const ViewId view : old.views) {
        if (views.contains(view) && views.at(view) && dimensions_of(*views.at(view)) == set->dimensions)
          move(views.at(view), set, old.site);
      }
    } catch (const Error& error) {
      spdlog::warn("a pane set is planned again, since it cannot run here: {}", error.message());
    }
  }
}

void LayoutPlanner::widen(const Widenings& widenings) {
  for (auto& [id, group] : groups_) {
    Site& site = group.site;
    const auto found = widenings.find(site.id);
    if (found == widenings.end() || found->second.from != site) continue;
    const auto& [from, width, is_by_value] = found->second;
    site = {site.id, width, site.former_widths | (width > site.width ? site.width : 0), is_by_value};
    changed_.insert(id);
  }
}

void LayoutPlanner::place(FamilyId id, const Sharers& views) {
  const Family& family = families_.at(id);
  Sharers unserved;
  for (const SharedView& view : views) {
    const std::set<partition::TableId> dimensions = dimensions_of(*view);
    const auto serving = std::ranges::find_if(family.sets, [&](PaneSetId candidate) {
      const PaneSet& set = *groups_.at(candidate).set;
      return set.dimensions == dimensions && window::bind(view, set) != nullptr;
    });
    serving == family.sets.end() ? unserved.push_back(view) : move(view, groups_.at(*serving).set);
  }
  if (unserved.empty()) return;
  Sharers all = neighbours_of(family, unserved);
  all.insert(all.end(), unserved.begin(), unserved.end());
  const auto is_unserved = [&](const SharedView& view) { return !set_of_.contains(view->id()); };
  for (const Sharers& sharers : share(std::move(all))) {
    if (std::ranges::any_of(sharers, is_unserved)) move_together(sharers);
  }
}

Sharers LayoutPlanner::neighbours_of(const Family& family, const Sharers& views) const {
  const auto newest = std::span(family.sets).last(std::min(family.sets.size(), kNewestSetsReopened));
  std::set<PaneSetId> sets(newest.begin(), newest.end());
  for (const SharedView& view : views) {
    if (const auto alike = family.newest_by_operands.find(operands_of(*view));
        alike != family.newest_by_operands.end())
      sets.insert(alike->second);
  }
  Sharers neighbours;
  for (const PaneSetId set : sets) {
    if (const auto group = groups_.find(set);
        group != groups_.end() && group->second.views.size() <= kReopenedViewsMax)
      std::ranges::copy(std::views::values(group->second.views), std::back_inserter(neighbours));
  }
  return neighbours;
}

// At the site that most of them have. Those of other sites stay where they are.
void LayoutPlanner::move_together(Sharers views) {
  const auto site_of = [this](const SharedView& view) -> std::optional<Site> {
    const auto set = set_of_.find(view->id());
    return set == set_of_.end() ? std::nullopt : std::optional(groups_.at(set->second).site);
  };
  std::optional<Site> site;
  std::map<uint64_t, size_t> counts;
  for (size_t most = 0; const SharedView& view : views) {
    const std::optional<Site> own = site_of(view);
    if (!own || ++counts[own->id] <= most) continue;
    most = counts[own->id];
    site = own;
  }
  std::erase_if(views, [&](const SharedView& view) { return site_of(view) && site_of(view) != site; });
  // With a reach, even a new record replaces its successor's row.
  const bool has_removals = expects_removals_ || views[0]->def->reach > 0us;
  const SharedPaneSet set =
      with_joins_for(std::ranges::min(views, {}, &View::id)->id(),
                     has_removals ? ready_for_removals(*set_for(views), *views[0]) : set_for(views));
  if (!site) site = first_width_ == 0 ? Site() : Site{std::to_underlying(set->id), first_width_};
  for (const SharedView& view : views) move(view, set, *site);
}

// `site` is for a set that is new.
void LayoutPlanner::move(const SharedView& view, const SharedPaneSet& set, Site site) {
  remove(view->id());
  Family& family = families_[view->family];
  const auto [group, is_new] = groups_.try_emplace(set->id, set, site);
  if (is_new) {
    std::erase(family.sets, set->id);
    family.sets.push_back(set->id);
  }
  family.newest_by_operands[operands_of(*view)] = set->id;
  group->second.views[view->id()] = view;
  set_of_[view->id()] = set->id;
  changed_.insert(set->id);
}

void LayoutPlanner::remove(ViewId view) {
  const auto place = set_of_.extract(view);
  if (!place) return;
  const auto group = groups_.find(place.mapped());
  group->second.views.erase(view);
  if (group->second.views.empty()) groups_.erase(group);
  changed_.insert(place.mapped());
}

}  // namespace millrace::window
