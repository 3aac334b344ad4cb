#include "catalog/model/source_rules.h"

#include <algorithm>

#include "base/error.h"
#include "format/parse.h"

namespace millrace::catalog {
namespace {

// Its first passes can only end where the logs do, so a new rule would not get what has come meanwhile.
bool is_disabled_since_upgrade(const SourceDef& source) {
  const auto is_untouched = [](const auto& entry) {
    return !entry.second.empty() && !entry.second.back().last && !entry.second.back().reader;
  };
  return source.options.contains("enabled") && !format::parse_boolean(source.options.at("enabled")) &&
         !source.passes.empty() && std::ranges::all_of(source.passes, is_untouched);
}

}  // namespace

SourceDef::Rule rule_of(const SourceDef& source, const partition::TableDef& table) {
  SourceDef::Rule rule;
  for (const char* name : {"format", "key_format", "transform", "zone", "repeated_hour", "epoch"}) {
    if (source.options.contains(name)) rule[name] = source.options.at(name);
  }
  if (table.options.zone && !rule.contains("zone")) rule[kTableZone] = *table.options.zone;
  return rule;
}

uint32_t number_of(const SourceDef::Rule& rule) { return checksum(to_bytes(rule).view()); }

void add_first_passes(SourceDef& source, const partition::TableDef& table) {
  const SourceDef::Rule rule = rule_of(source, table);
  for (const std::string& feed : source.bookmarked) {
    source.passes[feed] = {{.rule = number_of(rule)}};
    source.rules[number_of(rule)] = rule;
  }
}

void check_new_rule(const State& state, const SourceDef& source, SourceDef::Rule rule) {
  if (state.layout >= 7 ? !is_disabled_since_upgrade(source) : source.bookmarked.empty()) return;
  const SourceDef::Rule old = rule_of(source, *find(state.tables, source.table));
  // Without a zone, it has saved nothing that needs one.
  if (!old.contains("zone") && !old.contains(kTableZone)) {
    rule.erase("zone");
    rule.erase(kTableZone);
  }
  if (rule == old) return;
  if (state.layout >= 7) {
    throw Error(sqlstate::kUnsupported,
                "subscription \"{}\" has not run since the upgrade, so it is not known which messages it has "
                "saved. Enable it first, which reads its backlog by the present options. Or drop it, set its "
                "group's offsets with Kafka's tools to where the new options begin, and create it again",
                source.name);
  }
  throw Error(sqlstate::kUnsupported,
              "to change how a Kafka subscription reads its messages, finalize the upgrade first");
}

}  // namespace millrace::catalog
