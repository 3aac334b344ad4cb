#include "query/command/dimension_table.h"

#include <fmt/ranges.h>

#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using partition::TableDef;

std::string describe(const TableDef& table, std::span<const uint32_t> columns) {
  std::vector<std::string> fields;
  for (const uint32_t column : columns)
    fields.push_back(fmt::format("{} {}", table.schema[column].name, table.schema[column].type.name()));
  return fmt::format("({})", fmt::join(fields, ", "));
}

// Equal values of two types may have different hashes, and so lie in different partitions.
void check_colocation(const TableDef& table, const TableDef& facts) {
  if (facts.valid_from) {
    throw Error(code::kWrongObjectType,
                "colocate_with needs a table with an event_time, and \"{}\" is a dimension", facts.name);
  }
  if (std::ranges::count(facts.hash_key, facts.event_time) > 0) {
    throw Error(code::kInvalidTableDefinition,
                "nothing can be colocated with \"{}\", since its event time is in its hash key", facts.name);
  }
  const auto type_in = [](const TableDef& of) {
    return [&of](uint32_t column) { return of.schema[column].type; };
  };
  if (std::ranges::equal(table.hash_key, facts.hash_key, {}, type_in(table), type_in(facts))) return;
  throw Error(
      code::kInvalidTableDefinition,
      "the primary key before valid_from, {}, must match the hash key of \"{}\" by position and type: {}",
      describe(table, table.hash_key), facts.name, describe(facts, facts.hash_key));
}

}  // namespace

void check_dimension_option(std::string_view name) {
  static constexpr std::array kOfEventTime = {"event_time", "lateness", "feed_timeout", "idle_advance"};
  const char* reason = nullptr;
  if (std::ranges::count(kOfEventTime, name) > 0) {
    reason = "it has no watermark";
  } else if (name == "allowed_lateness" || name == "frozen_before") {
    reason = "set that on the table that joins it";
  } else if (name == "retention") {
    reason = "its rows stay until they are deleted";
  } else if (name == "partitions") {
    reason = "colocate_with gives it those of another table";
  }
  if (reason != nullptr)
    throw Error(code::kInvalidTableDefinition, "a dimension takes no {}: {}", name, reason);
}

catalog::CreateTable define_dimension(TableDef table, const TableDef* facts) {
  table.event_time = table.valid_from.value();
  if (table.key.empty() || table.key.back() != table.event_time) {
    throw Error(code::kInvalidTableDefinition,
                "a dimension needs a primary key that ends with its valid_from, \"{}\"",
                table.schema[table.event_time].name);
  }
  table.hash_key.assign(table.key.begin(), table.key.end() - 1);
  table.options.feed_timeout.reset();
  if (facts == nullptr) {
    if (table.hash_key.empty()) table.hash_key = table.key;
    return {std::move(table), 1};
  }
  facts->check_is_whole();
  check_colocation(table, *facts);
  table.colocate_with = facts->id;
  return {std::move(table)};
}

}  // namespace millrace::query
