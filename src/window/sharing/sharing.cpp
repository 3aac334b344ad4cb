#include "window/sharing/sharing.h"

#include <map>

namespace millrace::window {
namespace {

using expr::Expr;

// Each class repeats the set's groups, whereas each further set repeats the scan. Views that split the
// records between them need a class each either way; unrelated filters multiply, and soon cost more than they
// save.
constexpr double kCombinationsMax = 1 << 13;
// Each new view replaces its set, and nodes keep replaced ones a while, each with a copy of all the lists.
constexpr size_t kConstantsMax = 1 << 10;
constexpr size_t kConstantsOfShortList = 64;
// Leaders and mergers keep about this much of any set.
constexpr Duration kKeptAnyway = 1min;
// A set keeps all its cells for as long as its longest window, and each further set costs the leaders time.
// This saves nearly as much memory as any lower ratio: see journal/packed-panes.md.
constexpr int kLengthRatioMax = 5;
// Views try only the newest sets, so that planning takes no longer for each as they grow many.
constexpr size_t kSetsTriedMax = 32;

Terms common_terms(std::span<const SharedView> views) {
  Terms common = views[0]->terms;
  for (const SharedView& view : views) {
    std::erase_if(common, [&](const Expr& term) { return std::ranges::count(view->terms, term) == 0; });
  }
  std::ranges::sort(common);
  return common;
}

std::vector<Terms> other_terms(std::span<const SharedView> views, const Terms& common) {
  std::set<Terms> distinct;
  for (const SharedView& view : views) {
    Terms terms = view->terms;
    std::erase_if(terms, [&](const Expr& term) { return std::ranges::binary_search(common, term); });
    distinct.insert(std::move(terms));
  }
  return {distinct.begin(), distinct.end()};
}

bool is_worth_sharing(std::span<const SharedView> views) {
  const std::vector<Terms> filters = other_terms(views, common_terms(views));
  const std::vector<Dimension> dimensions = dimensions_for(filters);
  double combinations = 1;
  size_t constants = 0;
  for (const Dimension& dimension : dimensions) {
    combinations *= dimension.code_count;
    constants += dimension.constants.size();
  }
  if (constants > std::max(kConstantsMax, kConstantsOfShortList * views.size())) return false;
  if (combinations > kCombinationsMax) return dimensions.size() == 1;
  return dimensions.size() <= 1 || classes_for(filters).count <= views.size();
}

// The records and states that some views want between them.
struct Kept {
  void add(const SharedView& view) {
    views.push_back(view);
    filters.emplace(view->terms.begin(), view->terms.end());
    states.insert(view->plan.states.begin(), view->plan.states.end());
  }

  bool covers(const View& view) const {
    return filters.contains({view.terms.begin(), view.terms.end()}) &&
           std::ranges::all_of(view.plan.states,
                               [&](const expr::State& state) { return states.contains(state); });
  }

  Sharers views;
  std::set<std::set<Expr>> filters;
  std::set<expr::State> states;
};

// Views join much longer ones only if those keep all that they want anyway.
std::vector<Sharers> by_length(Sharers views) {
  const auto length = [](const SharedView& view) { return std::max(view->plan.window.size, kKeptAnyway); };
  std::ranges::sort(views, std::greater(), length);
  std::vector<Kept> kept;
  for (auto next = views.begin(); next != views.end();) {
    Kept alike;
    for (const Duration longest = length(*next);
         next != views.end() && length(*next) * kLengthRatioMax > longest; ++next) {
      const auto host = std::ranges::find_if(kept, [&](const Kept& longer) { return longer.covers(**next); });
      (host == kept.end() ? alike : *host).add(*next);
    }
    if (!alike.views.empty()) kept.push_back(std::move(alike));
  }
  std::vector<Sharers> lengths;
  lengths.reserve(kept.size());
  for (Kept& one : kept) lengths.push_back(std::move(one.views));
  return lengths;
}

// Views whose filters test the same operands, most numerous first.
std::vector<Sharers> by_operands(std::span<const SharedView> views) {
  std::map<std::set<Expr>, Sharers> alike;
  for (const SharedView& view : views) alike[operands_of(*view)].push_back(view);
  std::vector<Sharers> kinds;
  kinds.reserve(alike.size());
  for (auto& [operands, kind] : alike) kinds.push_back(std::move(kind));
  std::ranges::sort(kinds, {}, [](const Sharers& kind) { return std::pair(~kind.size(), kind[0]->id()); });
  return kinds;
}

void place(std::span<const SharedView> views, std::vector<Sharers>& sets) {
  for (Sharers& sharers : std::span(sets).last(std::min(sets.size(), kSetsTriedMax))) {
    sharers.insert(sharers.end(), views.begin(), views.end());
    if (is_worth_sharing(sharers)) return;
    sharers.resize(sharers.size() - views.size());
  }
  if (is_worth_sharing(views)) {
    sets.emplace_back(views.begin(), views.end());
    return;
  }
  place(views.first(views.size() / 2), sets);
  place(views.subspan(views.size() / 2), sets);
}

void share_alike(Sharers views, std::vector<Sharers>& all) {
  // Without keys, a class has one cell in a pane, so there is no memory to save.
  const bool is_tiny = views[0]->plan.keys.empty() && std::ranges::all_of(views[0]->plan.states, is_light);
  for (Sharers& some : is_tiny ? std::vector<Sharers>{std::move(views)} : by_length(std::move(views))) {
    std::ranges::sort(some, {}, &View::id);
    std::vector<Sharers> groups;
    for (const Sharers& kind : by_operands(some)) place(kind, groups);
    std::ranges::move(groups, std::back_inserter(all));
  }
}

}  // namespace

std::vector<Sharers> share(Sharers views) {
  std::map<std::set<partition::TableId>, Sharers> by_dimensions;
  for (SharedView& view : views) by_dimensions[dimensions_of(*view)].push_back(std::move(view));
  std::vector<Sharers> all;
  for (auto& [dimensions, alike] : by_dimensions) share_alike(std::move(alike), all);
  return all;
}

SharedPaneSet set_for(std::span<const SharedView> views) {
  std::set<WindowSpec> windows;
  std::set<Expr> keys;
  std::set<expr::State> states;
  for (const SharedView& view : views) {
    windows.insert(view->plan.window);
    keys.insert(view->plan.keys.begin(), view->plan.keys.end());
    states.insert(view->plan.states.begin(), view->plan.states.end());
  }
  const Terms common = common_terms(views);
  return std::make_shared<PaneSet>(PaneSetDef{.table = views[0]->table(),
                                              .windows = {windows.begin(), windows.end()},
                                              .filter = common,
                                              .classes = classes_for(other_terms(views, common)),
                                              .keys = {keys.begin(), keys.end()},
                                              .states = {states.begin(), states.end()},
                                              .zone_digests = zone_digests_of(views)});
}

std::set<Expr> operands_of(const View& view) {
  std::set<Expr> operands;
  for (const Expr& term : view.terms) operands.insert(operand_of(term));
  return operands;
}

SharedPaneSet unshared(const SharedView& view) { return set_for({&view, 1}); }

}  // namespace millrace::window
