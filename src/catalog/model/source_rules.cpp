#include "catalog/model/source_rules.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/error.h"
#include "format/parse.h"
#include "format/readers/conventions.h"

namespace millrace::catalog {
namespace {

constexpr std::string_view kNotInThatState = "55000";
constexpr uint32_t kReadersByDefault = 3;
constexpr std::string_view kOtherWay =
    "Or create it anew with another group.id, whose offsets you have set with Kafka's tools to where the new "
    "options begin";

// A feed is named subscription/topic/partition, and the end of a long topic gives way to "~" and a checksum.
bool reads_topic_of(const SourceDef& source, std::string_view feed) {
  if (!source.options.contains("topics")) return false;
  const std::string_view own = feed.substr(0, feed.rfind('/')).substr(feed.find('/') + 1);
  const std::vector<std::string> topics = absl::StrSplit(source.options.at("topics"), ',');
  return std::ranges::any_of(topics, [&](std::string_view topic) {
    return own.contains('~') ? topic.starts_with(own.substr(0, own.find('~'))) : topic == own;
  });
}

// Those of `passes` that are open, in the topics that `source` reads.
std::vector<SourceDef::Pass> open_passes(const SourceDef& source, const SourceDef::Passes& passes) {
  std::vector<SourceDef::Pass> open;
  for (const auto& [feed, own] : passes) {
    if (!own.empty() && !own.back().last && reads_topic_of(source, feed)) open.push_back(own.back());
  }
  return open;
}

// A zone is the same whether the subscription states it or the table does.
bool is_change(SourceDef::Rule before, SourceDef::Rule after) {
  for (SourceDef::Rule* rule : {&before, &after}) {
    rule->erase(kMayHaveInferred);
    if (const auto zone = rule->extract(kTableZone)) (*rule)["zone"] = zone.mapped();
  }
  return before != after;
}

void check_passes_are_closed(const SourceDef& source) {
  if (is_enabled(source)) {
    throw Error(kNotInThatState,
                "subscription \"{0}\" is enabled, so how it reads its messages cannot change inside a "
                "transaction. Run the statement alone, or ALTER SUBSCRIPTION {0} DISABLE first",
                source.name);
  }
  if (is_finishing(source)) {
    throw Error(kNotInThatState,
                "subscription \"{}\" has yet to finish the messages that it may have begun. Disable it, and "
                "wait until millrace.subscriptions shows it as disabled. {}",
                source.name, kOtherWay);
  }
  if (open_passes(source, source.passes).empty()) return;
  throw Error(kNotInThatState,
              "subscription \"{}\" has not run since release 0.5.0, so it is not known which messages it has "
              "saved. Enable it first, which reads its backlog by the present options. {}",
              source.name, kOtherWay);
}

bool has_repeated_hours(const absl::TimeZone& zone) {
  constexpr absl::CivilYear kRecent(2020);
  absl::TimeZone::CivilTransition change;
  return zone.NextTransition(absl::FromCivil(kRecent, zone), &change);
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

void mark_old_rules(SourceDef& source) {
  for (auto& [number, rule] : source.rules) rule[kMayHaveInferred] = "true";
}

bool is_enabled(const SourceDef& source) {
  return !source.options.contains("enabled") || format::parse_boolean(source.options.at("enabled"));
}

uint32_t reader_count(const SourceDef& source, const partition::TableDef& table) {
  const auto given = source.options.find("readers");
  return std::min<size_t>(
      given == source.options.end() ? kReadersByDefault : format::parse_integer(given->second),
      table.partitions.size());
}

std::map<std::string, std::string> group_option(const SourceDef& source) {
  const auto [begin, end] = source.options.equal_range(SourceDef::kGroup);
  return {begin, end};
}

std::shared_ptr<const SourceDef> forerunner_of(const State& state, const SourceDef& created) {
  const auto dropped = find(state.dropped_sources, created.name);
  return dropped && dropped->table == created.table && dropped->options == group_option(created) ? dropped
                                                                                                 : nullptr;
}

void begin_reading(const State& state, SourceDef& source, SourceDef::Terms terms) {
  const bool is_unfinished = !source.reading.unfinished.empty();
  if (state.layout < 8 || (!is_enabled(source) && !is_unfinished)) return;
  if (is_unfinished) terms.clear();  // Every reader may then have had a predecessor.
  source.reading = {.number = state.version};
  for (uint32_t reader = 0; reader < reader_count(source, *find(state.tables, source.table)); ++reader)
    source.reading.unfinished[reader] = terms[reader];
}

// A pass without a reader dates from 0.5.0, and reading its backlog is not what disabling has asked for.
bool is_finishing(const SourceDef& source) {
  const auto has_reader = [](const SourceDef::Pass& pass) { return pass.reader.has_value(); };
  return !is_enabled(source) && (!source.reading.unfinished.empty() ||
                                 std::ranges::any_of(open_passes(source, source.passes), has_reader));
}

bool is_paused(const SourceDef& source) {
  return source.options.contains(kPaused) && source.options.at(kPaused) == "true";
}

AlterSource pausing(const std::string& name) { return {name, {{"enabled", "false"}, {kPaused, "true"}}}; }
AlterSource resuming(const std::string& name) { return {name, {{"enabled", "true"}, {kPaused, "false"}}}; }

// Before layout 8 they are stored as they come, as 0.5.1's nodes do.
void set_options(const State& state, SourceDef& source, std::map<std::string, std::string> options) {
  if (state.layout >= 8 && options.contains("enabled")) {
    const auto pause = options.extract(kPaused);
    const bool pauses = pause && pause.mapped() == "true";
    if (pause && !(pauses ? is_enabled(source) : is_paused(source))) {
      options.erase("enabled");
    } else if (pauses) {
      options[kPaused] = "true";
    } else {
      source.options.erase(kPaused);
    }
  }
  for (const auto& [name, value] : options) source.options[name] = value;
}

bool changes_reading(const State& state, const SourceDef& source, const SourceDef& altered) {
  const partition::TablePtr table = find(state.tables, source.table);
  return is_change(rule_of(source, *table), rule_of(altered, *table)) ||
         reader_count(source, *table) != reader_count(altered, *table);
}

std::vector<std::string> sources_changed_by(const State& state, const partition::TableDef& altered) {
  std::vector<std::string> names;
  for (const auto& [name, source] : state.sources) {
    if (source->table == altered.id &&
        is_change(rule_of(*source, *find(state.tables, altered.id)), rule_of(*source, altered)))
      names.push_back(name);
  }
  return names;
}

void check_new_options(const State& state, const SourceDef& source, const SourceDef& altered) {
  if (changes_reading(state, source, altered)) check_passes_are_closed(source);
}

void check_new_zone(const State& state, const partition::TableDef& altered) {
  for (const std::string& name : sources_changed_by(state, altered))
    check_passes_are_closed(*state.sources.at(name));
}

void check_rule_of_heir(const State& state, const SourceDef& created) {
  const auto dropped = forerunner_of(state, created);
  if (!dropped) return;
  const SourceDef::Rule rule = rule_of(created, *find(state.tables, created.table));
  const auto has_other_rule = [&](const SourceDef::Pass& pass) {
    return is_change(dropped->rules.at(pass.rule), rule);
  };
  if ((dropped->reading.unfinished.empty() || !is_change(dropped->reading.rule, rule)) &&
      std::ranges::none_of(open_passes(created, dropped->passes), has_other_rule))
    return;
  throw Error(kNotInThatState,
              "subscription \"{}\" was dropped before it had finished the messages that it may have begun. "
              "Create it with its former format, zone and transform, disable it, and then change them. {}",
              created.name, kOtherWay);
}

std::vector<std::string> sources_that_inferred_passes(const State& state) {
  std::vector<std::string> names;
  for (const auto& [name, source] : state.sources) {
    const SourceDef::Rule rule = rule_of(*source, *find(state.tables, source->table));
    if (rule.contains("transform")) continue;
    if (rule.contains("zone")
            ? has_repeated_hours(format::parse_load_zone(rule.at("zone")))
            : rule.contains(kTableZone) && has_repeated_hours(format::find_zone(rule.at(kTableZone))))
      names.push_back(name);
  }
  return names;
}

}  // namespace millrace::catalog
