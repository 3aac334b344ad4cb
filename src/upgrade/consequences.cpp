#include "upgrade/consequences.h"

#include <fmt/ranges.h>

#include "catalog/model/source_rules.h"
#include "column/dropped.h"
#include "window/definition/erasures.h"

namespace millrace::upgrade {
namespace {

std::vector<std::string> consequences_of_layout_8(const catalog::State& state) {
  std::vector<std::string> sentences;
  if (const std::vector<std::string> totals = window::saved_totals(state); !totals.empty()) {
    sentences.push_back(fmt::format(
        "A later erasure can lower the saved totals of {}, even where their records have expired. They then "
        "lose the shares of keys that were erased earlier too. A roll-up on the table itself keeps such "
        "totals.",
        fmt::join(totals, ", ")));
  }
  if (const std::vector<std::string> names = catalog::sources_that_inferred_passes(state); !names.empty()) {
    sentences.push_back(fmt::format(
        "The Kafka subscriptions {} no longer infer the pass of the hour that comes twice in their zone. A "
        "local time in that hour is invalid, unless the producer or a transform adds its offset.",
        fmt::join(names, ", ")));
  }
  const auto has_local_zone = [](const auto& table) {
    return table.second->options.zone.value_or("UTC") != "UTC";
  };
  if (std::ranges::any_of(state.tables, has_local_zone)) {
    sentences.emplace_back(
        "A connection pooler's UTC counts as its client's own. First restart any pooler that has run since "
        "0.5.0, or since before 0.5.1 was finalized. Otherwise the local times of its clients that state no "
        "zone "
        "are stored as UTC, and not in their table's zone.");
  }
  return sentences;
}

// See format::needs_stated_zone().
std::vector<std::string> tables_that_come_to_need_a_zone(const catalog::State& state) {
  std::vector<std::string> names;
  for (const auto& [name, table] : state.tables) {
    const auto is_time = [&](uint32_t column) { return table->schema[column].type.id == TypeId::kTimestamp; };
    if (!table->rollup && !table->options.zone &&
        std::ranges::count_if(live_columns(table->schema), is_time) > 1)
      names.push_back(name);
  }
  return names;
}

}  // namespace

std::vector<std::string> consequences_of_finalizing(const catalog::State& state) {
  std::vector<std::string> sentences;
  if (state.layout < 8) sentences = consequences_of_layout_8(state);
  if (const std::vector<std::string> names = tables_that_come_to_need_a_zone(state); !names.empty()) {
    sentences.push_back(
        fmt::format("The tables {} have further timestamptz columns, in which a time without an offset was "
                    "read as UTC. It "
                    "now stops its load, INSERT or Kafka subscription, unless a zone is stated. To go on as "
                    "before, first "
                    "run ALTER TABLE ... SET (zone = 'UTC').",
                    fmt::join(names, ", ")));
  }
  return sentences;
}

}  // namespace millrace::upgrade
