#include "catalog/model/relations.h"

#include <algorithm>

#include "catalog/model/rollups.h"

namespace millrace::catalog {

void check_same(std::string_view name, uint32_t found, uint32_t expected) {
  if (expected == 0 || found == expected) return;
  throw Error(sqlstate::kChangedMeanwhile, "\"{}\" was replaced by another statement", name);
}

void check_table(const State& state, uint32_t id) {
  if (!find(state.tables, id)) throw Error(sqlstate::kUndefinedTable, "the table has been dropped");
}

void drop_dependents(State& state, uint32_t relation, std::string_view dropped, bool cascade) {
  for (std::vector<uint32_t> gone{relation}; !gone.empty();) {
    const uint32_t id = gone.back();
    gone.pop_back();
    const auto goes_too = [&](const auto& entry) {
      if (!depends_on(*entry.second, id)) return false;
      if (!cascade) {
        throw Error(sqlstate::kHasDependents, "cannot drop {} because {} depends on it; use CASCADE", dropped,
                    entry.first);
      }
      gone.push_back(entry.second->id);
      return true;
    };
    for (const auto& view : auto(state.views)) {
      if (goes_too(view)) state.views.erase(view.first);
    }
    std::erase_if(state.tables, goes_too);
    std::erase_if(state.sources, goes_too);
    std::erase_if(state.dropped_sources, [&](const auto& entry) { return entry.second->table == id; });
    std::erase_if(state.publications, goes_too);
    std::erase_if(state.plain_views, goes_too);
  }
  follow_rollups(state);
}

void forget_all_about_dropped(State& state) {
  std::set<uint32_t> present{kEveryRelation};
  const auto add = [&](const auto&... kinds) {
    (std::ranges::for_each(kinds, [&](const auto& named) { present.insert(named.second->id); }), ...);
  };
  add(state.tables, state.reference_tables, state.views, state.plain_views, state.schemas);
  const auto is_dropped = [&](const auto& by_id) { return !present.contains(by_id.first); };
  std::erase_if(state.comments, is_dropped);
  std::erase_if(state.row_security, is_dropped);
  for (auto& [name, user] : state.users) {
    if (std::ranges::none_of(user->rights, is_dropped)) continue;
    User edited = *user;
    std::erase_if(edited.rights, is_dropped);
    user = std::make_shared<const User>(std::move(edited));
  }
}

}  // namespace millrace::catalog
