#include "catalog/model/lakes.h"

namespace millrace::catalog {

Timestamp Lake::edge_by(Timestamp time) const {
  if (time <= kBeginningOfTime) return kBeginningOfTime;
  return time >= kEndOfTime ? kEndOfTime : floor_to(time, period);
}

Timestamp Lake::edge_from(Timestamp time) const {
  return time <= kBeginningOfTime ? kBeginningOfTime : edge_by(time + period - 1us);
}

std::optional<Lake> lake_of(const PublicationDef& def) {
  using namespace lake_option;
  if (!def.options.contains(kLocation)) return std::nullopt;
  const auto number = [&](const char* name) { return std::stoll(def.options.at(name)); };
  Lake lake{def.view, def.options.at(kLocation), Duration(number(kPeriod)), Duration(number(kRewriteEvery))};
  lake.first = std::max(lake.edge_by(def.from), lake.edge_from(def.retained_from));
  lake.began = def.options.contains(kBegan) ? timestamp(number(kBegan)) : lake.first;
  return lake;
}

std::vector<std::shared_ptr<const PublicationDef>> lakes_of(const State& state, partition::TableId table) {
  std::vector<std::shared_ptr<const PublicationDef>> lakes;
  for (const auto& [name, def] : state.publications) {
    if (def->view == table) lakes.push_back(def);
  }
  return lakes;
}

partition::TableId table_of(const State& state, const PublicationDef& def) {
  const Views::Ptr view = find(state.views, def.view);
  return view ? view->table : def.view;
}

partition::PartitionId home_of(const PublicationDef& def, const partition::TableDef& table) {
  return def.id % table.partitions.size();
}

void check_location_is_free(const State& state, const PublicationDef& def) {
  const std::optional<Lake> lake = lake_of(def);
  if (!lake) return;
  const auto is_within = [](const Lake& a, const Lake& b) {
    return (a.location + "/").starts_with(b.location + "/");
  };
  for (const auto& [name, other] : state.publications) {
    const std::optional<Lake> theirs = lake_of(*other);
    if (name == def.name || !theirs || (!is_within(*lake, *theirs) && !is_within(*theirs, *lake))) continue;
    throw Error(sqlstate::kInvalidParameter, "publication \"{}\" has the location {}; choose one beside it",
                name, theirs->location);
  }
}

}  // namespace millrace::catalog
