#include "catalog/model/source_rules.h"

#include "base/error.h"

namespace millrace::catalog {

SourceDef::Rule rule_of(const SourceDef& source, const partition::TableDef& table) {
  SourceDef::Rule rule;
  for (const char* name : {"format", "key_format", "transform", "zone", "epoch"}) {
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
  if (state.layout >= 7 || source.bookmarked.empty()) return;
  const SourceDef::Rule old = rule_of(source, *find(state.tables, source.table));
  // Without a zone, it has saved nothing that needs one.
  if (!old.contains("zone") && !old.contains(kTableZone)) {
    rule.erase("zone");
    rule.erase(kTableZone);
  }
  if (rule == old) return;
  throw Error(sqlstate::kUnsupported,
              "to change how a Kafka subscription reads its messages, finalize the upgrade first");
}

}  // namespace millrace::catalog
