#include "catalog/model/change.h"

#include <xxhash.h>

#include <bit>

#include <algorithm>

#include "catalog/model/authority.h"
#include "catalog/model/column_changes.h"
#include "catalog/model/connector_changes.h"
#include "catalog/model/logins.h"
#include "catalog/model/node_changes.h"
#include "catalog/model/placement.h"
#include "catalog/model/policy_changes.h"
#include "catalog/model/relations.h"
#include "catalog/model/roles.h"
#include "catalog/model/room.h"
#include "catalog/model/row_security.h"
#include "catalog/model/schemas.h"
#include "catalog/model/single_sign_on.h"
#include "catalog/model/source_rules.h"
#include "catalog/model/table_changes.h"
#include "catalog/model/user_changes.h"
#include "catalog/model/view_changes.h"

namespace millrace::catalog {
namespace {

using catalog::apply_change;

void apply_change(State& state, const ClearTombstones& clear) {
  for (const uint64_t version : clear.versions) state.tombstones.erase(version);
}

void check_same_options(const State& state, const ReplaceView& replace) {
  const Views::Ptr old = state.views.find(replace.view.id);
  if (!replace.keeps_results || !old || fingerprint(*old) == replace.source_fingerprint) return;
  throw Error(sqlstate::kChangedMeanwhile, "\"{}\" was changed by another statement", old->name);
}

// A materialized view is computed from all rows, so no policy may hide any from whoever gives it its query.
void check_sees_all_input(State& state, const std::string& user, const Step& step) {
  const auto* create = std::get_if<CreateView>(&step);
  const auto* replace = std::get_if<ReplaceView>(&step);
  if (state.row_security.empty() || (create == nullptr && (replace == nullptr || replace->keeps_results)))
    return;
  const ViewDef& view = create != nullptr ? create->view : replace->view;
  std::vector<uint32_t> inputs = view.source != 0 ? std::vector<uint32_t>() : view.dimensions;
  inputs.push_back(view.source != 0 ? view.source : view.table);
  for (const uint32_t input : inputs) {
    if (!state.row_security.contains(input)) continue;
    inherit_rights(state);  // An earlier step may have left the user's out.
    if (is_restricted(state, user, input)) throw denied_by_policies(state.name_of(input).value_or(""));
  }
}

// By the rules of layout 9, under which it does what it would do as a transaction of its own.
void apply_in_turn(State& state, Step step) {
  if (const auto* replace = std::get_if<ReplaceView>(&step)) check_same_options(state, *replace);
  if (const auto* given = std::get_if<PutPlainView>(&step)) check_views_read_with(state, *given);
  if (const auto* drop = std::get_if<DropUser>(&step)) {
    inherit_rights(state);
    const State before = state;
    apply_change(state, *drop);
    return remember_lost_owners(before, *drop, state);
  }
  if (const auto* grant = std::get_if<Grant>(&step)) hand_over_views(state, *grant);
  std::visit([&](auto& held) { apply_change(state, std::move(held)); }, step);
}

void apply_steps(State& state, Together together, uint32_t layout) {
  // A draft's state hands out draft ids itself.
  const uint32_t first_id = std::min(state.next_id, kFirstDraftId);
  for (Step& step : together.steps) {
    const auto* replace = std::get_if<ReplaceView>(&step);
    const uint32_t* overlooked = layout < 9 && replace != nullptr ? &replace->view.replacement : nullptr;
    for_each_id(step, [&](uint32_t& id) {
      if (is_draft_id(id) && &id != overlooked) id = id - kFirstDraftId + first_id;
    });
    add_oidc_role_for(state, step);
    if (layout >= 9) {
      if (together.authority) check_sees_all_input(state, together.authority->actor.user, step);
      apply_in_turn(state, std::move(step));
    } else {
      std::visit([&](auto& held) { apply_change(state, std::move(held)); }, step);
    }
  }
}

void check_drops_no_more(const State& before, const std::set<uint32_t>& may_drop, const State& after) {
  for (const Dropped& dropped : dropped_between(before, after)) {
    if (may_drop.contains(dropped.id)) continue;
    throw Error(sqlstate::kChangedMeanwhile, "\"{}\" was defined by another statement", dropped.name);
  }
}

}  // namespace

std::string fingerprint(const ViewDef& view) { return sha256(view.plan.view()); }
std::string fingerprint(const ViewDef& view, partition::TableId table) {
  return fmt::format("{} {}", fingerprint(view),
                     std::ranges::find(view.dimensions, table) - view.dimensions.begin());
}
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
    visit(replace->view.replacement);
    visit(replace->view.table);
    if (replace->view.source != 0) visit(replace->view.source);
    std::ranges::for_each(replace->view.dimensions, visit);
  }
  if (auto* drop = std::get_if<DropView>(&step)) visit(drop->id);
  if (auto* create = std::get_if<CreateSource>(&step)) visit(create->source.table);
  if (auto* grant = std::get_if<Grant>(&step)) std::ranges::for_each(grant->relations, visit);
  if (auto* expected = std::get_if<ExpectOpenFields>(&step)) visit(expected->table);
  if (auto* expected = std::get_if<ExpectViews>(&step)) visit(expected->table);
  if (auto* expected = std::get_if<ExpectColumns>(&step)) visit(expected->table);
  if (auto* reset = std::get_if<ResetRetention>(&step)) visit(reset->view);
  if (auto* rename = std::get_if<RenameRelation>(&step)) visit(rename->id);
  if (auto* alter = std::get_if<AlterSchema>(&step)) visit(alter->id);
  if (auto* drop = std::get_if<DropSchema>(&step)) visit(drop->id);
  if (auto* set = std::get_if<SetComments>(&step)) visit(set->id);
  if (auto* set = std::get_if<SetRowSecurity>(&step)) visit(set->relation);
  if (auto* change = std::get_if<ChangePolicy>(&step)) visit(change->relation);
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
    const auto apply = [&]<class Kind>(const Kind& held) {
      if constexpr (std::is_same_v<Kind, Together>) {
        apply_steps(state, held, layout);
      } else {
        apply_change(state, held);
      }
    };
    std::visit(apply, change);
    if (!steps_of_kind<DropTable>(change).empty() || !steps_of_kind<DropView>(change).empty() ||
        state.schemas != before.schemas)
      forget_all_about_dropped(state);
    if (state.users != before.users) inherit_rights(state, &before);
    revoke_sign_ons(before, state);
    if (layout < 3) return state;
    if (together == nullptr || layout < 9) remember_lost_owners(before, change, state);
    if (together != nullptr && layout >= 7) check_effects(before, *together, state);
    if (together != nullptr && together->may_drop) check_drops_no_more(before, *together->may_drop, state);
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
