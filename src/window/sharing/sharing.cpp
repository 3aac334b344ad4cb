#include "window/sharing/sharing.h"

#include <map>

namespace millrace::window {
namespace {

using expr::Expr;
using Sharers = std::vector<SharedView>;

// Each class repeats the set's groups, whereas each further set repeats the scan. Views that split the
// records between them need a class each either way; unrelated filters multiply, and soon cost more than they
// save.
constexpr double kCombinationsMax = 1 << 13;
// Each new view replaces its set, and nodes keep replaced ones a while, each with a copy of all the lists.
constexpr size_t kConstantsMax = 1 << 10;
constexpr size_t kConstantsOfShortList = 64;
// Leaders and mergers keep about this much of any set.
constexpr Duration kKeptAnyway = 1min;
// A set with longer windows than this is too likely to outgrow its memory for short ones to depend on it.
constexpr Duration kModestSizeMax = 15min;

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
                                              .zone_rules = zone_rules_of(views)});
}

// A long window does not join those that are all less than half as long.
std::vector<Sharers> by_leaps(std::span<const SharedView> views) {
  std::set<Duration> sizes;
  for (const SharedView& view : views) sizes.insert(view->plan.window.size);
  std::vector<Duration> leaps;
  for (Duration shorter = *sizes.begin(); const Duration size : sizes) {
    if (size > std::max(2 * std::exchange(shorter, size), kModestSizeMax)) leaps.push_back(size);
  }
  std::vector<Sharers> lengths(leaps.size() + 1);
  for (const SharedView& view : views)
    lengths[std::ranges::upper_bound(leaps, view->plan.window.size) - leaps.begin()].push_back(view);
  return lengths;
}

// Whether `longer` want all the records and states that `shorter` do.
bool covers(std::span<const SharedView> longer, std::span<const SharedView> shorter) {
  std::set<std::set<Expr>> filters;
  std::set<expr::State> states;
  for (const SharedView& view : longer) {
    filters.emplace(view->terms.begin(), view->terms.end());
    states.insert(view->plan.states.begin(), view->plan.states.end());
  }
  return std::ranges::all_of(shorter, [&](const SharedView& view) {
    return filters.contains({view->terms.begin(), view->terms.end()}) &&
           std::ranges::all_of(view->plan.states,
                               [&](const expr::State& state) { return states.contains(state); });
  });
}

// A set keeps all its views' groups and states for as long as its longest window. So views join much longer
// ones only if those keep all that anyway.
std::vector<Sharers> by_length(Sharers views) {
  const auto length = [](const SharedView& view) { return std::max(view->plan.window.size, kKeptAnyway); };
  std::ranges::sort(views, std::greater(), length);
  std::vector<Sharers> lengths;
  for (auto first = views.begin(); first != views.end();) {
    const auto is_about_as_long = [&](const SharedView& view) {
      return length(view) > length(*first) / 4 * 3;
    };
    Sharers alike(first, std::find_if_not(first, views.end(), is_about_as_long));
    first += std::ssize(alike);
    const auto host =
        std::ranges::find_if(lengths, [&](const Sharers& longer) { return covers(longer, alike); });
    std::ranges::move(alike, std::back_inserter(host == lengths.end() ? lengths.emplace_back() : *host));
  }
  return lengths;
}

// Views whose filters test the same operands, most numerous first.
std::vector<Sharers> by_operands(std::span<const SharedView> views) {
  std::map<std::set<Expr>, Sharers> alike;
  for (const SharedView& view : views) {
    std::set<Expr> operands;
    for (const Expr& term : view->terms) operands.insert(operand_of(term));
    alike[operands].push_back(view);
  }
  std::vector<Sharers> kinds;
  kinds.reserve(alike.size());
  for (auto& [operands, kind] : alike) kinds.push_back(std::move(kind));
  std::ranges::sort(kinds, {}, [](const Sharers& kind) { return std::pair(~kind.size(), kind[0]->id()); });
  return kinds;
}

void place(std::span<const SharedView> views, std::vector<Sharers>& sets) {
  for (Sharers& sharers : sets) {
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

}  // namespace

std::vector<SharedPaneSet> share(std::span<const SharedView> views) {
  std::vector<SharedPaneSet> sets;
  for (Sharers& between_leaps : by_leaps(views)) {
    for (Sharers& of_one_length : by_length(std::move(between_leaps))) {
      std::ranges::sort(of_one_length, {}, &View::id);
      std::vector<Sharers> groups;
      for (const Sharers& kind : by_operands(of_one_length)) place(kind, groups);
      for (const Sharers& sharers : groups) sets.push_back(set_for(sharers));
    }
  }
  return sets;
}

SharedPaneSet unshared(const SharedView& view) { return set_for({&view, 1}); }

}  // namespace millrace::window
