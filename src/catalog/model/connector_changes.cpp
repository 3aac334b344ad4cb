#include "catalog/model/connector_changes.h"

#include <algorithm>

#include "catalog/model/lakes.h"
#include "catalog/model/relations.h"
#include "catalog/model/source_rules.h"

namespace millrace::catalog {
namespace {

void keep_least(std::map<std::string, int64_t>& offsets, const std::map<std::string, int64_t>& more) {
  for (const auto& [feed, offset] : more) {
    int64_t& least = offsets.try_emplace(feed, offset).first->second;
    least = std::min(least, offset);
  }
}

}  // namespace

void apply_change(State& state, CreateSource create) {
  check_table(state, create.source.table);
  if (state.sources.contains(create.source.name)) {
    throw Error(sqlstate::kDuplicateObject, "subscription \"{}\" already exists", create.source.name);
  }
  // One that is restored starts afresh, but its table has the records that its rules have made.
  if (state.layout >= 7 && create.source.passes.empty())
    add_first_passes(create.source, *find(state.tables, create.source.table));
  if (state.layout >= 8) check_rule_of_heir(state, create.source);
  SourceDef source{.passes = std::move(create.source.passes),
                   .rules = std::move(create.source.rules),
                   .reading = std::move(create.source.reading)};
  if (const auto dropped = forerunner_of(state, create.source)) source = *dropped;
  state.dropped_sources.erase(create.source.name);
  source.id = state.next_id++;
  source.name = create.source.name;
  source.table = create.source.table;
  source.options = create.source.options;
  begin_reading(state, source, create.terms);
  put(state.sources, std::move(source));
}

void apply_change(State& state, const AlterSource& alter) {
  const auto found = find(state.sources, alter.name);
  if (!found) throw Error(sqlstate::kUndefinedObject, "subscription \"{}\" does not exist", alter.name);
  SourceDef source = *found;
  set_options(state, source, alter.options);
  if (state.layout >= 8) check_new_options(state, *found, source);
  if (is_enabled(source) && !is_enabled(*found)) begin_reading(state, source, alter.terms);
  if (alter.rewinds) keep_least(source.rewinds, std::exchange(source.first_invalid, {}));
  put(state.sources, std::move(source));
}

void apply_change(State& state, const NoteReading& note) {
  // Its readers close their passes after it has been dropped.
  const bool is_dropped =
      (!note.passes.empty() || !note.finished.empty()) && !find(state.sources, note.source);
  ByName<SourceDef>& sources = is_dropped ? state.dropped_sources : state.sources;
  const auto found = find(sources, note.source);
  if (!found) throw Error(sqlstate::kUndefinedObject, "the subscription has been dropped");
  SourceDef source = *found;
  source.bookmarked.insert(note.bookmarked.begin(), note.bookmarked.end());
  for (const auto& [reader, loss] : note.losses) source.losses[reader] = loss;
  keep_least(source.first_invalid, note.first_invalid);
  std::erase_if(source.rewinds, [&](const auto& rewind) {
    return note.rewound.contains(rewind.first) && note.rewound.at(rewind.first) <= rewind.second;
  });
  for (const auto& [feed, passes] : note.passes_before) {
    if (source.passes[feed] != passes)
      throw Error(sqlstate::kChangedMeanwhile, "another reader has read {}", feed);
  }
  for (const auto& [feed, passes] : note.passes) source.passes[feed] = passes;
  for (const auto& [reader, reading] : note.finished) {
    if (reading == source.reading.number && (is_dropped || !is_enabled(source)))
      source.reading.unfinished.erase(reader);
  }
  SourceDef::Rules rules = std::exchange(source.rules, {});
  rules.insert(note.rules.begin(), note.rules.end());
  for (const auto& [feed, passes] : source.passes) {
    for (const SourceDef::Pass& pass : passes) source.rules.insert(rules.extract(pass.rule));
  }
  put(sources, std::move(source));
}

void apply_change(State& state, const DropSource& drop) {
  const auto found = state.sources.extract(drop.name);
  if (!found) throw Error(sqlstate::kUndefinedObject, "subscription \"{}\" does not exist", drop.name);
  SourceDef source = *found.mapped();
  if (!source.reading.unfinished.empty()) {
    source.reading.rule = rule_of(source, *find(state.tables, source.table));
  } else if (state.layout < 7 ||
             (source.first_invalid.empty() && source.rewinds.empty() && source.passes.empty())) {
    return;
  }
  source.options = group_option(source);
  source.bookmarked.clear();
  source.losses.clear();
  put(state.dropped_sources, std::move(source));
}

void apply_change(State& state, PutPublication given) {
  PublicationDef& publication = given.publication;
  if (!find(state.views, publication.view) && !find(state.tables, publication.view))
    throw Error(sqlstate::kUndefinedTable, "the view has been dropped");
  check_location_is_free(state, publication);
  const auto old = find(state.publications, publication.name);
  if (publication.id != 0) {
    if (!old || old->id != publication.id || old->version != publication.version++) {
      throw Error(sqlstate::kChangedMeanwhile, "publication \"{}\" was changed by another statement",
                  publication.name);
    }
  } else if (old) {
    throw Error(sqlstate::kDuplicateObject, "publication \"{}\" already exists", publication.name);
  } else if (state.publications.size() >= PublicationDef::kCountMax) {
    throw Error(sqlstate::kLimitExceeded, "a cluster can have {} publications", PublicationDef::kCountMax);
  } else {
    publication.id = state.next_id++;
  }
  put(state.publications, std::move(publication));
}

void apply_change(State& state, const DropPublication& drop) {
  if (state.publications.erase(drop.name) > 0) return;
  throw Error(sqlstate::kUndefinedObject, "publication \"{}\" does not exist", drop.name);
}

void apply_change(State& state, const RenewPasswords& renewal) {
  const auto renew = [&](std::string& bytes) {
    const auto found = renewal.encrypted.find(bytes);
    if (found != renewal.encrypted.end()) bytes = found->second;
    return found != renewal.encrypted.end();
  };
  for (const auto& [name, old] : ByName<SourceDef>(state.sources)) {
    SourceDef source = *old;
    const auto passwords = source.options.find(SourceDef::kEncryptedSecrets);
    if (passwords != source.options.end() && renew(passwords->second)) put(state.sources, std::move(source));
  }
  for (const auto& [name, old] : ByName<PublicationDef>(state.publications)) {
    PublicationDef publication = *old;
    bool has_changed = false;
    for (auto& [option, secret] : publication.secrets) has_changed |= renew(secret.bytes);
    if (has_changed) put(state.publications, std::move(publication));
  }
}

}  // namespace millrace::catalog
