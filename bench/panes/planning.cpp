#include "planning.h"

#include "query/bind/binder.h"
#include "window/sharing/layout_planner.h"

namespace millrace::bench {

using namespace window;

std::vector<PlannedSet> sets_for(const Load& load) {
  const partition::TableDef table{
      .id = 1, .name = "t", .schema = load.schema, .key = {0, 1}, .hash_key = {0}, .event_time = kEventTime};
  const auto catalog = std::make_shared<catalog::State>();
  catalog::put(catalog->tables, table);
  const std::vector<query::VirtualTable> no_tables;
  std::map<ViewId, SharedView> views;
  for (const std::string& sql : load.views) {
    query::Binder binder{{.catalog = catalog, .virtual_tables = &no_tables}};
    catalog::ViewDef def = query::bind_view(binder, query::Statement::parse(sql)[0].tree(), {}, {});
    def.id = 2 + views.size();
    views[ViewId{def.id}] = compile(std::make_shared<catalog::ViewDef>(def), table);
  }
  std::vector<PlannedSet> sets;
  const window::Layout empty;
  for (const auto& [id, set] : LayoutPlanner(empty).revise({views})) {
    sets.push_back({.set = std::make_shared<PaneSet>(from_bytes<PaneSetDef>(set.def)),
                    .first_sql = load.views[std::to_underlying(set.views[0]) - 2]});
    for (const ViewId view : set.views) sets.back().views.push_back(views[view]);
  }
  return sets;
}

}  // namespace millrace::bench
