#include "upgrade/catalog.h"

#include "catalog/model/change.h"
#include "catalog/model/given_up.h"
#include "upgrade/views.h"

namespace millrace::upgrade {
namespace {

// Up to 0.3.0 a dropped owner left no trace, so a plain view without one may be a former user's and not an
// administrator's. An author who does not exist suspends its grants until an administrator replaces it.
void suspend_grants_on_ownerless_views(catalog::State& state) {
  std::set<uint32_t> owned;
  std::set<uint32_t> granted;
  for (const auto& [name, user] : state.users) {
    for (const auto& [relation, rights] : user->rights)
      (user->owns(relation) ? owned : granted).insert(relation);
  }
  for (const auto& [name, view] : auto(state.plain_views)) {
    if (!granted.contains(view->id) || owned.contains(view->id) || !view->authors.empty()) continue;
    catalog::PlainView suspended = *view;
    suspended.authors.emplace_back();
    put(state.plain_views, std::move(suspended));
  }
}

// Up to 0.4.0 nobody could change a stored record, so no grant was meant to allow that.
void spare_stream_tables(catalog::State& state) {
  constexpr uint8_t kChanging = catalog::bit(Right::kUpdate) | catalog::bit(Right::kDelete);
  for (const auto& [name, old] : auto(state.users)) {
    catalog::User user = *old;
    user.sparing_streams = user.granted(kEveryRelation) & kChanging;
    for (auto& [relation, rights] : user.rights) {
      if (catalog::find(state.tables, relation)) rights &= ~kChanging;
    }
    std::erase_if(user.rights, [](const auto& granted) { return granted.second == 0; });
    put(state.users, std::move(user));
  }
}

void add_erasure_secrets(catalog::State& state) {
  for (const auto& [name, old] : auto(state.tables)) {
    partition::TableDef table = *old;
    table.erasure_secret = catalog::erasure_secret_for(state, table.id);
    catalog::put(state.tables, std::move(table));
  }
}

}  // namespace

catalog::State converted(catalog::State state) {
  follow_zone_rules(state);
  if (state.layout >= kUnmarkedLayout) return state;
  suspend_grants_on_ownerless_views(state);
  spare_stream_tables(state);
  for (catalog::NodeDef& node : state.nodes) {
    if (node.lineage == catalog::GiveUpNodes::kMark) catalog::give_up(node);
  }
  give_todays_meanings(state);
  add_columns_of_saved_rows(state);
  log_lost_retentions(state);
  add_erasure_secrets(state);
  state.layout = kUnmarkedLayout;
  return state;
}

catalog::State converted_to_run(catalog::State state) {
  state = converted(std::move(state));
  catalog::raise_layout(state, kOldestLayout);
  return state;
}

}  // namespace millrace::upgrade
