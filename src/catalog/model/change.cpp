#include "catalog/model/change.h"

#include <xxhash.h>

#include <bit>

#include <algorithm>

#include "catalog/model/authority.h"
#include "catalog/model/colocation.h"
#include "catalog/model/dropped_receipts.h"
#include "catalog/model/given_up.h"
#include "catalog/model/logins.h"
#include "catalog/model/placement.h"
#include "catalog/model/renaming.h"
#include "catalog/model/roles.h"
#include "catalog/model/rollups.h"
#include "catalog/model/room.h"
#include "catalog/model/schemas.h"
#include "catalog/model/shards.h"
#include "catalog/model/source_rules.h"
#include "catalog/model/stacked_views.h"

namespace millrace::catalog {
namespace {

using partition::Relocation;
using partition::Replicas;
using partition::TableDef;

// A copy to edit and put() back.
template <class Def, class Key>
Def existing_table(const ByName<Def>& defs, const Key& key) {
  const auto found = find(defs, key);
  if (!found) throw Error(sqlstate::kUndefinedTable, "the table has been dropped");
  return *found;
}

uint64_t definition_version(const TableDef& table) { return table.definition_version(); }
uint64_t definition_version(const ReferenceTable& table) { return table.version; }

template <class Def>
void check_unchanged(const Def& current, const Def& edited) {
  if (definition_version(current) == definition_version(edited)) return;
  throw Error(sqlstate::kChangedMeanwhile, "table \"{}\" was changed by another statement", current.name);
}

void check_same(std::string_view name, uint32_t found, uint32_t expected) {
  if (expected == 0 || found == expected) return;
  throw Error(sqlstate::kChangedMeanwhile, "\"{}\" was replaced by another statement", name);
}

template <class Def>
void add_relation(State& state, auto& defs, Def def) {
  check_free(state, def.name);
  if (std::is_same_v<Def, partition::TableDef>) check_aside_is_free(state, def.name);
  def.id = state.next_id++;
  put(defs, std::move(def));
}

// Once for a whole change, which may drop thousands of relations that hundreds of users have rights on.
void forget_grants_and_comments_on_dropped(State& state) {
  std::set<uint32_t> present{kEveryRelation};
  const auto add = [&](const auto&... kinds) {
    (std::ranges::for_each(kinds, [&](const auto& named) { present.insert(named.second->id); }), ...);
  };
  add(state.tables, state.reference_tables, state.views, state.plain_views, state.schemas);
  const auto is_dropped = [&](const auto& by_id) { return !present.contains(by_id.first); };
  std::erase_if(state.comments, is_dropped);
  for (auto& [name, user] : state.users) {
    if (std::ranges::none_of(user->rights, is_dropped)) continue;
    User edited = *user;
    std::erase_if(edited.rights, is_dropped);
    user = std::make_shared<const User>(std::move(edited));
  }
}

std::vector<NodeDef>::iterator existing_node(State& state, const Address& address) {
  const auto found = std::ranges::find(state.nodes, address, &NodeDef::address);
  if (found == state.nodes.end())
    throw Error(sqlstate::kUndefinedObject, "the cluster has no node {}", address);
  return found;
}

bool depends_on(const auto& def, uint32_t relation) { return def.table == relation; }
bool depends_on(const ViewDef& view, uint32_t relation) {
  return view.table == relation || view.source == relation ||
         std::ranges::count(view.dimensions, relation) > 0;
}
bool depends_on(const TableDef& table, uint32_t relation) { return table.colocate_with == relation; }
bool depends_on(const PublicationDef& publication, uint32_t relation) { return publication.view == relation; }
bool depends_on(const PlainView& view, uint32_t relation) {
  return std::ranges::count(view.sources, relation, &PlainView::Source::id) > 0;
}

void apply_change(State& state, CreateTable create) {
  if (create.table.colocate_with != 0) colocate(state, create.table);
  invariant(!create.table.partitions.empty(), "a table is placed before it is logged");
  // A node may have been removed in between.
  for (const Replicas& replicas : create.table.partitions) {
    for (const Address& node : replicas) existing_node(state, node);
  }
  if (const auto rollup = create.table.rollup;
      rollup && (!find(state.views, rollup->view) || saved_windows_of(state, rollup->view)))
    throw Error(sqlstate::kChangedMeanwhile, "the view was changed by another statement");
  if (create.table.rollup && state.has_schemas())
    create.table.name = key_of_saved_windows(state, *state.views.find(create.table.rollup->view));
  create.table.first_lineages = state.lineages();
  if (create.table.erasure_secret == 0)
    create.table.erasure_secret = erasure_secret_for(state, state.next_id);
  for (const partition::PartitionId id : create.table.group_ids())
    found_without_given_up(state, create.table, id);
  add_relation(state, state.tables, std::move(create.table));
  follow_rollups(state);
}

void apply_change(State& state, AlterTable alter) {
  TableDef table = existing_table(state.tables, alter.table.id);
  check_unchanged(table, alter.table);
  const auto check_view = [&](const auto& named) {
    if (!depends_on(*named.second, table.id) || alter.views_checked->contains(fingerprint(*named.second)))
      return;
    throw Error(sqlstate::kChangedMeanwhile, "view \"{}\" was defined by another statement", named.first);
  };
  if (alter.views_checked) {
    std::ranges::for_each(state.views, check_view);
    std::ranges::for_each(state.plain_views, check_view);
  }
  table.schema = std::move(alter.table.schema);
  table.rules = std::move(alter.table.rules);
  table.options = alter.table.options;
  if (state.layout >= 8) check_new_zone(state, table);
  table.is_restoring &= alter.table.is_restoring;
  if (table.rollup && alter.table.rollup) table.rollup->retention = alter.table.rollup->retention;
  ++table.version;
  put(state.tables, std::move(table));
  follow_rollups(state);
}

void apply_change(State& state, const ExpectOpenFields& expected) {
  const TableDef table = existing_table(state.tables, expected.table);
  if (ExpectOpenFields::of(table) == expected) return;
  throw Error(sqlstate::kChangedMeanwhile, "table \"{}\" was altered by another statement", table.name);
}

void apply_change(State& state, CreateReferenceTable create) {
  add_relation(state, state.reference_tables, std::move(create.table));
}

void apply_change(State& state, ReplaceReferenceTable replace) {
  const ReferenceTable old = existing_table(state.reference_tables, replace.table.id);
  check_unchanged(old, replace.table);
  keep_column_names_for_views(state, old, replace.table.columns);
  replace.table.name = old.name;
  ++replace.table.version;
  put(state.reference_tables, std::move(replace.table));
}

// Drops all that reads or feeds a relation which is gone. `dropped` is what the statement named.
void drop_dependents(State& state, uint32_t relation, std::string_view dropped, bool cascade) {
  for (std::vector<uint32_t> gone{relation}; !gone.empty();) {
    const uint32_t id = gone.back();
    gone.pop_back();
    const auto goes_too = [&](const auto& entry) {
      if (!depends_on(*entry.second, id)) return false;
      if (!cascade) {
        throw Error(sqlstate::kHasDependents, "cannot drop {} because {} depends on it; use CASCADE", dropped,
                    entry.first);
      }
      gone.push_back(entry.second->id);
      return true;
    };
    for (const auto& view : auto(state.views)) {
      if (goes_too(view)) state.views.erase(view.first);
    }
    std::erase_if(state.tables, goes_too);
    std::erase_if(state.sources, goes_too);
    std::erase_if(state.dropped_sources, [&](const auto& entry) { return entry.second->table == id; });
    std::erase_if(state.publications, goes_too);
    std::erase_if(state.plain_views, goes_too);
  }
  follow_rollups(state);
}

void apply_change(State& state, const DropTable& drop) {
  const auto stream = state.tables.extract(drop.name);
  const auto reference = state.reference_tables.extract(drop.name);
  if (!stream && !reference) throw Error(sqlstate::kUndefinedTable, "table \"{}\" does not exist", drop.name);
  const uint32_t id = stream ? stream.mapped()->id : reference.mapped()->id;
  check_same(drop.name, id, drop.id);
  drop_dependents(state, id, "table " + drop.name, drop.cascade);
  if (drop.receipts) keep_receipts(state, *drop.receipts);
}

void check_table(const State& state, uint32_t id) {
  if (!find(state.tables, id)) throw Error(sqlstate::kUndefinedTable, "the table has been dropped");
}

void check_dimensions(const State& state, const ViewDef& view) {
  for (const uint32_t id : view.dimensions) {
    if (!find(state.reference_tables, id)) check_table(state, id);
  }
}

void check_source(const State& state, const ViewDef& view, const std::string& bound_to) {
  check_source(state, view);
  const auto source = find(state.views, view.source);
  if (source && fingerprint(*source) != bound_to)
    throw Error(sqlstate::kChangedMeanwhile, "\"{}\" was replaced by another statement", source->name);
}

void apply_change(State& state, CreateView create) {
  check_table(state, create.view.table);
  check_dimensions(state, create.view);
  check_free(state, create.view.name);
  check_source(state, create.view, create.source_fingerprint);
  // One that is restored may have had these.
  create.view.replacement = 0;
  create.view.former_size = 0s;
  create.view.former_windows = {};
  add_relation(state, state.views, std::move(create.view));
}

void check_columns_kept(const auto& old, const auto& view, auto same_type) {
  const auto same = [&](const Field& a, const Field& b) {
    return a.name == b.name && same_type(a.type, b.type);
  };
  const auto [was, is] = std::ranges::mismatch(old.columns, view.columns, same);
  if (was == old.columns.end()) return;
  if (is != view.columns.end() && was->name == is->name && was->type.id == is->type.id) {
    throw Error(sqlstate::kInvalidView, "column \"{}\" of view \"{}\" must keep its type; cast it to {}",
                was->name, view.name, was->type.name());
  }
  throw Error(sqlstate::kInvalidView,
              "view \"{}\" must keep the names and types of its columns, and can add others only at the end",
              view.name);
}

void apply_change(State& state, ReplaceView replace) {
  ViewDef& view = replace.view;
  const auto old = find(state.views, view.name);
  check_same(view.name, old ? old->id : 0, view.id);
  if (!old || view.table != old->table)
    throw Error(sqlstate::kInvalidView, "view \"{}\" must keep its table", view.name);
  if (replace.keeps_results) {
    check_same(view.name, old->plan_id(), view.plan_id());
    ViewDef revised = *old;
    revised.plan = std::move(view.plan);
    revised.sql = std::move(view.sql);
    revised.zone = std::move(view.zone);
    revised.date_style = std::move(view.date_style);
    return put(state.views, std::move(revised));
  }
  if (saved_windows_of(state, view.id)) {
    throw Error(
        sqlstate::kInvalidView,
        "view \"{}\" has saved windows that a new query could not compute; RENAME it, and create another",
        view.name);
  }
  check_none_above(state, *old, "replace");
  check_source(state, view, replace.source_fingerprint);
  check_columns_kept(*old, view, std::equal_to());
  check_dimensions(state, view);
  if (!view.former_windows.empty() && !is_draft_id(view.replacement))
    check_same(view.name, old->plan_id(), view.plan_id());
  view.replacement = state.next_id++;
  put(state.views, std::move(view));
}

void apply_change(State& state, const ResetRetention& reset) {
  const auto found = find(state.views, reset.view);
  if (!found) throw Error(sqlstate::kUndefinedTable, "the view has been dropped");
  if (const partition::TablePtr saved = saved_windows_of(state, reset.view)) {
    check_none_above(state, *found, "delete the saved windows of");
    state.tables.erase(saved->name);
  }
  ViewDef view = *found;
  view.retention_was_reset = true;
  put(state.views, std::move(view));
}

void check_replacement(const State& state, const PlainView& old, const PlainView& view) {
  check_columns_kept(old, view, [](Type a, Type b) { return a.id == b.id; });
  for (const PlainView::Source& source : view.sources) {
    if (source.id == view.id || state.relations_under(source.id).contains(view.id))
      throw Error(sqlstate::kInvalidView, "view \"{}\" would read itself", view.name);
  }
}

void apply_change(State& state, PutPlainView given) {
  PlainView& view = given.view;
  for (const PlainView::Source& source : view.sources) {
    if (!state.name_of(source.id))
      throw Error(sqlstate::kUndefinedTable, "\"{}\" has been dropped", source.name);
  }
  if (view.id == 0) return add_relation(state, state.plain_views, std::move(view));
  const auto old = find(state.plain_views, view.name);
  check_same(view.name, old ? old->id : 0, view.id);
  check_replacement(state, *old, view);
  put(state.plain_views, std::move(view));
}

void apply_change(State& state, const RenameRelation& rename) {
  if (!rename.old_name.empty() && state.name_of(rename.id).value_or(rename.old_name) != rename.old_name)
    throw Error(sqlstate::kChangedMeanwhile, "\"{}\" was renamed by another statement", rename.old_name);
  rename_relation(state, rename.id, rename.name);
}

void apply_change(State& state, const DropView& drop) {
  const auto materialized = state.views.find(drop.name);
  state.views.erase(drop.name);
  const auto plain = state.plain_views.extract(drop.name);
  if (!materialized && !plain)
    throw Error(sqlstate::kUndefinedTable, "view \"{}\" does not exist", drop.name);
  const uint32_t id = plain ? plain.mapped()->id : materialized->id;
  check_same(drop.name, id, drop.id);
  drop_dependents(state, id, "view " + drop.name, drop.cascade);
}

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

void keep_least(std::map<std::string, int64_t>& offsets, const std::map<std::string, int64_t>& more) {
  for (const auto& [feed, offset] : more) {
    int64_t& least = offsets.try_emplace(feed, offset).first->second;
    least = std::min(least, offset);
  }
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
  if (!find(state.views, publication.view))
    throw Error(sqlstate::kUndefinedTable, "the view has been dropped");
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

void check_admin_remains(const State& state) {
  const auto is_admin = [&](const auto& user) {
    return user.second->has_password() && state.allows(user.first, Right::kAdmin);
  };
  if (!state.requires_login() || std::ranges::any_of(state.users, is_admin)) return;
  throw Error(sqlstate::kHasDependents, "that would leave the cluster without an administrator");
}

void apply_change(State& state, CreateUser create) {
  if (state.users.contains(create.user.name)) {
    throw Error(sqlstate::kDuplicateObject, "role \"{}\" already exists", create.user.name);
  }
  if (state.users.empty() && (create.user.is_locked || !create.user.has_password()))
    throw Error(sqlstate::kInvalidParameter,
                "the first role is the administrator, so it needs LOGIN and a PASSWORD");
  if (state.users.empty()) create.user.rights[kEveryRelation] |= bit(Right::kAdmin);
  put(state.users, std::move(create.user));
}

void apply_change(State& state, AddUsers add) {
  state.all_create_views &= add.all_create_views;
  for (User& user : add.users) {
    user.tokens.clear();  // They may have been revoked since the backup.
    if (!state.users.contains(user.name)) put(state.users, std::move(user));
  }
  check_admin_remains(state);
}

void apply_change(State& state, const DropUser& drop) {
  state.users.erase(existing_user(state, drop.name).name);
  inherit_rights(state);  // The next step may give its name to another.
  check_admin_remains(state);
}

void apply_change(State& state, const Grant& grant) {
  User user = existing_user(state, grant.user);
  user.drop_inherited();
  const bool gives_away = state.has_schemas() && !grant.revoke && (grant.rights & bit(Right::kOwn)) != 0;
  for (const uint32_t relation : grant.relations) {
    if (gives_away && !owner_of(state, relation).empty()) {
      throw Error(sqlstate::kChangedMeanwhile, "\"{}\" was given an owner by another statement",
                  state.name_of(relation).value_or(""));
    }
    uint8_t& rights = user.rights[relation];
    rights = grant.revoke ? rights & ~grant.rights : rights | grant.rights;
    if (rights == 0) user.rights.erase(relation);
    if (relation == kEveryRelation) user.sparing_streams &= ~grant.rights;
  }
  put(state.users, std::move(user));
  check_admin_remains(state);
}

void apply_change(State& state, PutNode put) {
  if (!state.find_node(put.node.address)) return state.nodes.push_back(std::move(put.node));
  NodeDef& node = *existing_node(state, put.node.address);
  put.node.state = node.state;
  node = std::move(put.node);
}

void apply_change(State& state, const FinalizeUpgrade& finalize) {
  for (const NodeDef& node : state.nodes) {
    if (node.program.newest_layout < finalize.layout)
      throw Error(sqlstate::kInvalidParameter, "node {} has not been upgraded", node.address);
  }
  raise_layout(state, finalize.layout);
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

void apply_change(State& state, const SetNodeState& set) {
  NodeDef& node = *existing_node(state, set.node);
  if (set.state > NodeState::kLost) throw Error(sqlstate::kInvalidParameter, "unknown state for a node");
  if (set.only_from.value_or(node.state) == node.state) node.state = set.state;
}

void apply_change(State& state, const GiveUpNodes& given_up) {
  for (NodeDef& node : state.nodes) {
    if (given_up.nodes.contains(node.address)) node.lineage = GiveUpNodes::kMark;
  }
}

void apply_change(State& state, const RemoveNode& remove) {
  if (const size_t held = state.replicas_on(remove.node); held > 0) {
    throw Error(sqlstate::kHasDependents, "node {} still holds {} replicas", remove.node, held);
  }
  state.nodes.erase(existing_node(state, remove.node));
}

// Calls `edit(partition, replicas, history, placement)` for each of the groups.
void edit_groups(State& state, partition::TableId id, const Placements& placements, auto edit) {
  if (id == kKeepers) return edit(0, state.keepers, state.keeper_history, placements.at(0));
  TableDef table = existing_table(state.tables, id);
  if (table.colocate_with != 0)
    throw Error(sqlstate::kInvalidParameter, "\"{}\" moves only with the table that it is colocated with",
                table.name);
  for (const auto& [partition, placement] : placements) {
    Replicas& replicas = replicas_of(table, partition);
    edit(partition, replicas, table.relocations.try_emplace(partition, replicas).first->second, placement);
  }
  ++table.version;
  put(state.tables, std::move(table));
  move_colocated(state, id);
}

void apply_change(State& state, const AddShards& add) {
  TableDef table = existing_table(state.tables, add.table);
  add_shards(state, table, add.count);
  put(state.tables, std::move(table));
}

void apply_change(State& state, Relocate relocate) {
  if (relocate.table != kKeepers)
    relocate.placements.merge(
        shards_moving_with(existing_table(state.tables, relocate.table), relocate.placements));
  edit_groups(
      state, relocate.table, relocate.placements,
      [&](partition::PartitionId, Replicas& replicas, Relocation& history, const Replicas& placement) {
        history.leaving.insert(history.leaving.end(), replicas.begin(), replicas.end());
        for (const Address& node : placement) {
          existing_node(state, node);
          // A node that still has its copy is no newcomer.
          if (std::erase(history.leaving, node) == 0) history.newcomer = node;
        }
        replicas = placement;
      });
}

void apply_change(State& state, const Release& release) {
  edit_groups(state, release.table, release.placements,
              [&](partition::PartitionId partition, const Replicas& replicas, Relocation& history,
                  const Replicas& placement) {
                if (replicas != placement) return;
                history.leaving.clear();
                const auto floor = release.floors.find(partition);
                if (floor != release.floors.end()) history.floor = std::max(history.floor, floor->second);
              });
}

void count_move(State& state, partition::TableId id) {
  if (id == kKeepers) return;
  TableDef table = existing_table(state.tables, id);
  ++table.moves;
  put(state.tables, std::move(table));
}

void apply_change(State& state, const ClearTombstones& clear) {
  for (const uint64_t version : clear.versions) state.tombstones.erase(version);
}

void apply_change(State& state, const BeginIncarnation& begin) {
  const RecoveryPlan& plan = begin.plan;
  if (!precedes(state.incarnations, plan.incarnations)) return;
  state.incarnations = plan.incarnations;
  for (NodeDef& node : state.nodes) {
    if (plan.given_up.contains(node.address)) give_up(node);
  }
  std::map<partition::TableId, Placements> voters;
  for (const auto& [id, group] : plan.groups) {
    const partition::TablePtr table = find(state.tables, id.table);
    if (!table && id.table != kKeepers) continue;
    voters[id.table][id.index] = group.voters;
    if (table && id.index < table->partitions.size())
      state.closed[id.table][id.index] = group.has_log ? group.voters : Replicas();
  }
  for (const auto& [table, groups] : voters) {
    edit_groups(state, table, groups,
                [&](partition::PartitionId group, Replicas& replicas, Relocation& history,
                    const Replicas& survivors) {
                  hold_by_survivors(state, replicas, history, survivors);
                  // Empty disks do not make a shard wait, so its old founders could found it a second time.
                  if (table != kKeepers && partition::is_shard_group(group)) history.founders = survivors;
                });
  }
}

void apply_change(State& state, const OpenTable& open) {
  if (!state.incarnations.empty() && state.incarnations.back().id == open.incarnation)
    state.closed.erase(open.table);
}

void apply_change(State& state, Together together) {
  // A draft's state hands out draft ids itself.
  const uint32_t first_id = std::min(state.next_id, kFirstDraftId);
  for (Step& step : together.steps) {
    for_each_id(step, [&](uint32_t& id) { id = is_draft_id(id) ? id - kFirstDraftId + first_id : id; });
    std::visit([&](auto& held) { apply_change(state, std::move(held)); }, step);
  }
}

// A view must not pass for an administrator's because its owner is gone, or was left out of a restore.
void remember_lost_owners(const State& before, const Change& change, State& after) {
  const auto remember = [&](const User& owner) {
    const auto user = find(after.users, owner.name);
    for (const auto& [relation, rights] : owner.rights) {
      if (!owner.owns(relation) || (user && user->owns(relation))) continue;
      const auto found = find(after.plain_views, relation);
      const Author author{owner.name, owner.incarnation};
      if (!found || std::ranges::count(found->authors, author) > 0) continue;
      PlainView view = *found;
      view.authors.push_back(author);
      put(after.plain_views, std::move(view));
    }
  };
  for (const DropUser* drop : steps_of_kind<DropUser>(change)) {
    if (const auto user = find(before.users, drop->name)) remember(*user);
  }
  if (const auto* add = std::get_if<AddUsers>(&change)) std::ranges::for_each(add->users, remember);
}

}  // namespace

std::string fingerprint(const ViewDef& view) { return sha256(view.plan.view()); }
std::string fingerprint(const PlainView& view) {
  std::string meaning = view.sql;
  for (const std::string& schema : view.search_path) meaning += '\0' + schema;
  return sha256(meaning);
}

Grant Grant::decode(Reader& in) {
  return {millrace::decode<std::string>(in),
          in.layout() == 1 ? std::vector{in.get<uint32_t>()} : millrace::decode<std::vector<uint32_t>>(in),
          decode_rights(in), millrace::decode<bool>(in)};
}

void for_each_id(Step& step, const std::function<void(uint32_t&)>& visit) {
  if (auto* create = std::get_if<CreateTable>(&step); create && create->table.rollup)
    visit(create->table.rollup->view);
  if (auto* create = std::get_if<CreateTable>(&step); create && create->table.colocate_with != 0)
    visit(create->table.colocate_with);
  if (auto* alter = std::get_if<AlterTable>(&step)) visit(alter->table.id);
  if (auto* replace = std::get_if<ReplaceReferenceTable>(&step)) visit(replace->table.id);
  if (auto* drop = std::get_if<DropTable>(&step)) visit(drop->id);
  if (auto* create = std::get_if<CreateView>(&step)) {
    visit(create->view.table);
    if (create->view.source != 0) visit(create->view.source);
    std::ranges::for_each(create->view.dimensions, visit);
  }
  if (auto* replace = std::get_if<ReplaceView>(&step)) {
    visit(replace->view.id);
    visit(replace->view.table);
    if (replace->view.source != 0) visit(replace->view.source);
    std::ranges::for_each(replace->view.dimensions, visit);
  }
  if (auto* drop = std::get_if<DropView>(&step)) visit(drop->id);
  if (auto* create = std::get_if<CreateSource>(&step)) visit(create->source.table);
  if (auto* grant = std::get_if<Grant>(&step)) std::ranges::for_each(grant->relations, visit);
  if (auto* expected = std::get_if<ExpectOpenFields>(&step)) visit(expected->table);
  if (auto* reset = std::get_if<ResetRetention>(&step)) visit(reset->view);
  if (auto* rename = std::get_if<RenameRelation>(&step)) visit(rename->id);
  if (auto* alter = std::get_if<AlterSchema>(&step)) visit(alter->id);
  if (auto* drop = std::get_if<DropSchema>(&step)) visit(drop->id);
  if (auto* set = std::get_if<SetComments>(&step)) visit(set->id);
  if (auto* given = std::get_if<PutPublication>(&step)) {
    visit(given->publication.id);
    visit(given->publication.view);
  }
  if (auto* given = std::get_if<PutPlainView>(&step)) {
    visit(given->view.id);
    for (PlainView::Source& source : given->view.sources) visit(source.id);
  }
}

Int128 erasure_secret_for(const State& state, partition::TableId table) {
  const Bytes drawn = to_bytes(std::pair(state.cluster, state.lineages()));
  return std::bit_cast<Int128>(XXH3_128bits_withSeed(drawn.data(), drawn.size(), table));
}

Result<> place_new_tables(const std::vector<NodeDef>& nodes, uint32_t next_id, Change& change) {
  if (auto* create = std::get_if<CreateTable>(&change))
    return place_table(nodes, kReplicas * next_id, *create);
  auto* together = std::get_if<Together>(&change);
  for (Step& step : together ? std::span(together->steps) : std::span<Step>()) {
    auto* create = std::get_if<CreateTable>(&step);
    if (!create) continue;
    if (Result<> placed = place_table(nodes, kReplicas * next_id++, *create); !placed) return placed;
  }
  return {};
}

void raise_layout(State& state, uint32_t layout) {
  if (state.layout < 7 && layout >= 7) {
    for (const auto& [name, def] : ByName<SourceDef>(state.sources)) {
      SourceDef source = *def;
      add_first_passes(source, *find(state.tables, source.table));
      put(state.sources, std::move(source));
    }
  }
  if (state.layout < 8 && layout >= 8) quote_names(state);
  const bool begins_readings = state.layout < 8 && layout >= 8;
  state.layout = std::max(state.layout, layout);
  for (const auto& [name, def] : begins_readings ? state.sources : ByName<SourceDef>()) {
    SourceDef source = *def;
    mark_old_rules(source);
    begin_reading(state, source, {});
    put(state.sources, std::move(source));
  }
  for (const auto& [name, def] : begins_readings ? state.dropped_sources : ByName<SourceDef>()) {
    SourceDef source = *def;
    mark_old_rules(source);
    put(state.dropped_sources, std::move(source));
  }
}

Result<State> changed(State state, const Change& change, uint32_t layout) {
  try {
    const auto* together = std::get_if<Together>(&change);
    if (together != nullptr) check_authority(state, *together, layout);
    const State before = state;
    ++state.version;
    std::visit([&](const auto& held) { apply_change(state, held); }, change);
    if (!steps_of_kind<DropTable>(change).empty() || !steps_of_kind<DropView>(change).empty() ||
        state.schemas != before.schemas)
      forget_grants_and_comments_on_dropped(state);
    if (state.users != before.users) inherit_rights(state);
    if (layout < 3) return state;
    remember_lost_owners(before, change, state);
    if (together != nullptr && layout >= 7) check_effects(before, *together, state);
    if (together != nullptr) check_room(before, *together, state);
    if (layout < 6) return state;
    if (const auto* relocate = std::get_if<Relocate>(&change)) count_move(state, relocate->table);
    if (const auto* release = std::get_if<Release>(&change)) count_move(state, release->table);
    return state;
  } catch (const Error& error) {
    return std::unexpected(error);
  }
}

}  // namespace millrace::catalog
