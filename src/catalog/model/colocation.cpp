#include "catalog/model/colocation.h"

#include "catalog/model/change.h"

namespace millrace::catalog {

void colocate(const State& state, partition::TableDef& dimension) {
  const partition::TablePtr table = find(state.tables, dimension.colocate_with);
  if (!table) throw Error(sqlstate::kUndefinedTable, "the table in colocate_with has been dropped");
  dimension.partitions = table->partitions;
  dimension.erasure_secret = table->erasure_secret;
  dimension.relocations = table->relocations;
  std::erase_if(dimension.relocations,
                [&](const auto& moved) { return moved.first >= table->partitions.size(); });
}

void move_colocated(State& state, partition::TableId table) {
  for (auto& [name, dimension] : state.tables) {
    if (dimension->colocate_with != table) continue;
    const auto moved = std::make_shared<partition::TableDef>(*dimension);
    colocate(state, *moved);
    ++moved->version;
    ++moved->moves;
    dimension = moved;
  }
}

std::vector<partition::TablePtr> closing_tables(const State& state, const partition::TablePtr& table) {
  const auto closes_time = [](const partition::TablePtr& some) {
    return some->options.frozen_before || some->options.allowed_lateness;
  };
  if (!table->valid_from) return std::vector(closes_time(table) ? 1 : 0, table);
  std::vector<partition::TablePtr> closing;
  for (const auto& [name, other] : state.tables) {
    if (closes_time(other) &&
        (other->id == table->colocate_with || state.views.dimensions_of(other->id).contains(table->id)))
      closing.push_back(other);
  }
  return closing;
}

}  // namespace millrace::catalog
