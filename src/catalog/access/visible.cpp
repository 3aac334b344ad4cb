#include "catalog/access/visible.h"

#include "expr/new_types.h"

namespace millrace::catalog {
namespace {

void hide_destinations(State& state) {
  for (auto& [name, def] : state.publications) {
    def = std::make_shared<const PublicationDef>(
        PublicationDef{.id = def->id, .name = name, .view = def->view, .is_enabled = def->is_enabled});
  }
}

// `millrace upgrade --finalize` needs to know each subscription's zone, and whether it has a transform.
void show_zones_of_sources(const State& state, State& shown) {
  for (const auto& [name, source] : state.sources) {
    SourceDef outline{source->id, name, source->table};
    if (source->options.contains("zone")) outline.options["zone"] = source->options.at("zone");
    if (source->options.contains("transform") && !source->options.at("transform").empty())
      outline.options["transform"] = "(hidden)";
    put(shown.sources, std::move(outline));
  }
}

}  // namespace

State visible_to(const std::string& user, const State& state) {
  State shown = state;
  shown.users.clear();
  shown.sources.clear();
  if (user.empty() || state.allows(user, Right::kAdmin)) show_zones_of_sources(state, shown);
  shown.dropped_sources.clear();
  hide_destinations(shown);
  shown.reference_tables.clear();
  shown.tombstones.clear();
  shown.comments.clear();
  shown.row_security.clear();
  if (user.empty()) return shown;
  shown.authority_salt.clear();
  if (!state.allows(user, Right::kAdmin)) shown.publications.clear();
  for (const auto& [name, view] : state.views) {
    if (!state.allows(user, Right::kRead, view->id)) put(shown.views, {view->id, name, view->table});
  }
  for (auto& [name, view] : shown.plain_views) {
    if (!state.allows(user, Right::kRead, view->id))
      view = std::make_shared<const PlainView>(PlainView{view->id, name});
  }
  return shown;
}

void disguise_new_types(State& state) {
  for (auto& [name, table] : state.tables) {
    if (table->rollup || std::ranges::none_of(table->schema, expr::is_new_type, &Field::type)) continue;
    partition::TableDef shown = *table;
    for (uint32_t column = 0; column < shown.schema.size(); ++column) {
      if (!expr::is_new_type(shown.schema[column].type)) continue;
      shown.schema[column].type = {TypeId::kText};
      shown.rules.erase(column);
    }
    table = std::make_shared<const partition::TableDef>(std::move(shown));
  }
}

State for_backup(State state) {
  state.authority_salt.clear();
  hide_destinations(state);
  for (auto& [name, source] : state.sources) {
    if (source->options.contains(SourceDef::kConnection) ||
        source->options.contains(SourceDef::kPlainSecrets))
      source = std::make_shared<const SourceDef>(SourceDef{source->id, name, source->table});
  }
  return state;
}

}  // namespace millrace::catalog
