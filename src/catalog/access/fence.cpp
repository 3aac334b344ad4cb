#include "catalog/access/fence.h"

#include <algorithm>
#include <set>

#include "catalog/access/tombstones.h"
#include "catalog/model/colocation.h"
#include "catalog/model/policy_changes.h"
#include "catalog/model/readers.h"
#include "catalog/model/rollups.h"
#include "catalog/model/schemas.h"
#include "catalog/model/shards.h"
#include "catalog/protocol.h"
#include "partition/clock/client.h"
#include "partition/routing/protocol.h"

namespace millrace::catalog {
namespace {

using partition::PartitionId;
using partition::TableDef;

constexpr Duration kPatience = 8s;

bool logs_in_alike(const User& before, const User& after) {
  return before.incarnation == after.incarnation && before.verifier == after.verifier &&
         before.revocations == after.revocations;
}

// The relations on which a user loses a right. A new password takes them all from whoever has the old one, or
// a token.
std::set<uint32_t> rights_taken(const State& before, const State& after) {
  if (before.users.empty() && !after.users.empty()) return {kEveryRelation};
  std::set<uint32_t> relations;
  for (const auto& [name, old] : before.users) {
    const auto user = find(after.users, name);
    if (user == old) continue;
    const bool is_same = user && logs_in_alike(*old, *user);
    for (const auto& [relation, rights] : old->rights) {
      if (!is_same || (rights & ~user->granted(relation)) != 0) relations.insert(relation);
    }
  }
  return relations;
}

// The same with the tables of views added. A statement that is repeated because its fence was not complete
// changes nothing, yet has to wait again.
std::set<uint32_t> rights_to_fence(const State& before, const Change& change, const State& after) {
  std::set<uint32_t> relations = rights_taken(before, after);
  for (const Grant* grant : steps_of_kind<Grant>(change)) {
    if (grant->revoke) relations.insert(grant->relations.begin(), grant->relations.end());
  }
  for (const AlterRole* alter : steps_of_kind<AlterRole>(change)) {
    if (std::ranges::count(std::views::values(alter->memberships), false) > 0)
      relations.insert(kEveryRelation);
  }
  if (!steps_of_kind<AlterSystem>(change).empty()) relations.insert(kEveryRelation);
  relations.merge(usage_taken(before, after));
  relations.merge(rows_taken(before, change, after));
  for (const AlterSchema* alter : steps_of_kind<AlterSchema>(change)) {
    if ((alter->revoked_from_all & SchemaDef::kUsage) != 0) relations.insert(alter->id);
  }
  for (const uint32_t id : auto(relations)) {
    // Its views may be on any table.
    if (find(after.schemas, id)) relations.insert(kEveryRelation);
    if (const auto view = find(after.views, id)) relations.insert(view->table);
  }
  for (const auto& [name, table] : after.tables) {
    const auto is_taken = [&](uint32_t dimension) { return relations.contains(dimension); };
    if (std::ranges::any_of(after.views.dimensions_of(table->id), is_taken)) relations.insert(table->id);
  }
  return relations;
}

bool repeats_alteration(const Change& change, const TableDef& before, const TableDef& after) {
  return before.version != after.version && before.options == after.options &&
         !steps_of_kind<AlterTable>(change).empty();
}

Error unfinished(const Error& cause) {
  return {sqlstate::kUnavailable, "{}, and takes full effect once they are back: {}", kChangeIsMade,
          cause.message()};
}

Error unfinished(const TableDef& table, std::span<const PartitionId> partitions) {
  return unfinished(unreachable(table, partitions));
}

// A statement that is repeated changes no option, yet may have to wait as its first try did.
bool may_be_repeated(const TableDef& before, const TableDef& after) {
  return before.version != after.version && before.options == after.options && before.schema == after.schema;
}

Task<> await_epoch(partition::Router& router, partition::TablePtr old, partition::TablePtr table) {
  const auto await = std::bind_front(partition::await_level, std::ref(router), table->id);
  if (const auto left = co_await await(partition::ReadLevel{.epoch = table->epoch}, kPatience); !left.empty())
    throw unfinished(*table, left);
  // Reads of such a table's views look for no changes that are pending. One under restore has no readers and
  // refuses restatements: the change that opens it waits for one.
  if (table->options.allowed_lateness == 0s && !table->is_restoring &&
      (old->options.allowed_lateness != 0s || may_be_repeated(*old, *table)))
    co_await partition::await_restatement(router, table->id);
  if (old->options.retention == table->options.retention && !may_be_repeated(*old, *table)) co_return;
  if (!(co_await await(partition::ReadLevel{.retention_epoch = table->epoch}, kPatience)).empty())
    throw unfinished(*table, std::array{partition::kClock});
}

// Until at most one replica of each group that is `left` has yet to hear of `state`, or none but those
// that `recover` has given up.
Task<> await_hearing(Rpc& rpc, partition::TablePtr table, std::vector<PartitionId> left,
                     std::shared_ptr<const State> state) {
  std::set<Address> unaware;
  for (const PartitionId partition : left) {
    for (const Address& node : table->holders(partition)) unaware.insert(node);
  }
  const Future<bool> ended(rpc.runtime());
  const Timer timer = rpc.runtime().after(kPatience, [ended] { ended.set(false); });
  const auto is_given_up = [&](const Address& node) {
    const NodeDef* known = state->find_node(node);
    return known && known->is_given_up;
  };
  const auto end_if_heard = [&] {
    std::erase_if(left, [&](PartitionId partition) {
      partition::Replicas behind = table->holders(partition);
      std::erase_if(behind, [&](const Address& holder) { return !unaware.contains(holder); });
      return behind.size() <= 1 || std::ranges::all_of(behind, is_given_up);
    });
    if (left.empty()) ended.set(true);
  };
  const auto ask = [&](Address node) -> Task<> {
    while (state->find_node(node) && !co_await rpc.call(node, AwaitVersion{state->version}, kPatience))
      co_await sleep(rpc.runtime(), 200ms);
    unaware.erase(node);
    end_if_heard();
  };
  end_if_heard();
  TaskScope asking;
  for (const Address& node : std::set(unaware)) asking.spawn(ask(node));
  if (!co_await ended) throw unfinished(*table, left);
}

// A total that 0.5.1 saved may still have the shares of erased keys. Once its retention is reset, it is
// computed from a source that lacks them, so its subscribers have to read it again.
Task<> restate_erased_windows(partition::Router& router, const State& state, partition::TableId table) {
  const partition::ClockState marks = (co_await partition::read_clock(router, table)).marks;
  if (marks.restatements.erased_windows.entries.empty() && !has_restored_windows(state, table)) co_return;
  co_await partition::note_erased_windows(router, table, {kEndOfTime, kEndOfTime},
                                          {.end = marks.retained_from()});
}

Task<> await_drop(partition::Router& router, partition::TablePtr table, std::shared_ptr<const State> state) {
  // A replica that knows of the drop is gone, and one replica alone commits nothing.
  co_await await_hearing(router.rpc(), table, table->partition_ids(), state);
  const Views::Ptr unsaved = table->rollup ? find(state->views, table->rollup->view) : nullptr;
  if (unsaved && unsaved->source != 0) co_await restate_erased_windows(router, *state, unsaved->table);
}

// Those with a view whose name no longer stands for the same query.
std::set<uint32_t> tables_of_changed_views(const State& before, const State& after) {
  std::set<uint32_t> tables;
  after.views.for_each_change_since(before.views, [&](const Views::Ptr& old, const Views::Ptr& view) {
    if (old && (!view || view->name != old->name || view->plan_id() != old->plan_id()))
      tables.insert(old->table);
  });
  return tables;
}

// Those of the stream tables and materialized views that have got a namesake in another schema. A search
// path may now lead to that.
std::set<uint32_t> tables_with_new_namesakes(const State& before, const State& after) {
  std::set<uint32_t> tables;
  if (after.schemas.size() < 2) return tables;
  for_each_new_key(before, after, [&](uint32_t id, std::string_view /*old_key*/, std::string_view key) {
    const std::string name = parts_of(after, key).name;
    for (const std::string& schema : std::views::keys(after.schemas)) {
      const std::string other = key_of(after, {schema, name});
      if (const auto table = after.stream_table(other); table && table->id != id) tables.insert(table->id);
      if (const auto view = after.views.find(other); view && view->id != id) tables.insert(view->table);
    }
  });
  return tables;
}

// Of a small dimension. A colocated one goes by its table's epoch.
bool is_closed_alike(const State& before, const State& after, const partition::TablePtr& table) {
  if (!table->valid_from || table->colocate_with != 0) return true;
  const auto terms = [](const partition::TablePtr& closing) {
    return std::tuple(closing->id, closing->options.frozen_before, closing->options.allowed_lateness);
  };
  return std::ranges::equal(closing_tables(before, table), closing_tables(after, table), {}, terms, terms);
}

// Null if the table is new. A search by name is much the quicker.
partition::TablePtr earlier_version(const State& before, const TableDef& table) {
  const partition::TablePtr namesake = find(before.tables, table.name);
  return namesake && namesake->id == table.id ? namesake : find(before.tables, table.id);
}

void raise_epochs(const State& before, const Change& change, uint32_t layout, State& after) {
  std::set<uint32_t> rights = rights_to_fence(before, change, after);
  if (layout >= 3) rights.merge(tables_of_changed_views(before, after));
  rights.merge(tables_with_new_namesakes(before, after));
  // Its partitions outlive it, and go by their own table's epoch.
  for (const auto& [name, old] : before.tables) {
    if (old->colocate_with != 0 && !find(after.tables, old->id)) rights.insert(old->colocate_with);
  }
  // A Kafka reader has finished, so none that has missed this may write by its rule.
  if (const auto* note = std::get_if<NoteReading>(&change); note != nullptr && !note->finished.empty()) {
    const auto source = find(after.sources, note->source);
    rights.insert((source ? source : find(after.dropped_sources, note->source))->table);
  }
  for (auto& [name, table] : after.tables) {
    const partition::TablePtr old = earlier_version(before, *table);
    if (!old) continue;
    const bool reads_alike = (old->name == name || table->rollup) && old->schema == table->schema &&
                             old->options.open_column == table->options.open_column &&
                             old->options.zone == table->options.zone;
    const bool judges_alike = old->options.retention == table->options.retention &&
                              old->options.retention_in_doubt == table->options.retention_in_doubt &&
                              old->options.max_ahead == table->options.max_ahead &&
                              old->options.allowed_lateness == table->options.allowed_lateness &&
                              old->options.frozen_before == table->options.frozen_before &&
                              is_closed_alike(before, after, table);
    const bool allows_alike = !rights.contains(kEveryRelation) && !rights.contains(table->id);
    if (reads_alike && judges_alike && allows_alike && !repeats_alteration(change, *old, *table)) continue;
    const auto raised = std::make_shared<TableDef>(*table);
    ++raised->epoch;
    table = raised;
  }
}

// Each runs to its end, whatever becomes of the others.
Task<Result<>> await_all(Runtime& runtime, std::vector<Task<>> fences) {
  Result<> outcome;
  const auto see_through = [&](size_t fence) -> Task<> {
    try {
      co_await fences[fence];
    } catch (const Error& error) {
      // A table that is dropped meanwhile has a fence of its own.
      if (error.is(sqlstate::kUndefinedTable) || !outcome) co_return;
      outcome = std::unexpected(error.is(sqlstate::kUnavailable) ? error : unfinished(error));
    }
  };
  co_await for_each_index(runtime, fences.size(), fences.size(), see_through);
  co_return outcome;
}

}  // namespace

Result<State> replayed(const State& before, Bytes logged_change) {
  Reader in = stored_reader(std::move(logged_change));
  const auto change = decode<Change>(in);
  Result<State> after = changed(before, change, in.layout());
  // Some nodes applied a change of layout 1 when there were no epochs or shards, and all must come to the
  // same state.
  if (!after || in.layout() == 1) return after;
  raise_epochs(before, change, in.layout(), *after);
  if (after->views != before.views) add_first_shards(*after);
  if (in.layout() >= 6) add_tombstone(before, *after);
  return after;
}

bool may_take_a_right(const State& before, const State& after) {
  const auto is_fenced_anew = [&](const auto& named) {
    const partition::TablePtr old = earlier_version(before, *named.second);
    return old && old->epoch < named.second->epoch;
  };
  const auto loses_login = [&](const auto& named) {
    const auto user = find(after.users, named.first);
    return !user || !logs_in_alike(*named.second, *user);
  };
  // Row policies and limits go by these.
  const auto is_bound_anew = [&](const auto& named) {
    const User& old = *named.second;
    const auto user = find(after.users, named.first);
    if (!user || user == named.second) return false;
    const auto is_limit = [](const auto& setting) { return setting.first.starts_with(kLimitPrefix); };
    const auto owns_anew = [&](const auto& right) {
      return user->owns(right.first) && !old.owns(right.first) && find(before.plain_views, right.first);
    };
    return old.member_of != user->member_of || old.bypasses_row_security != user->bypasses_row_security ||
           std::ranges::any_of(user->rights, owns_anew) ||
           !std::ranges::equal(old.options.settings | std::views::filter(is_limit),
                               user->options.settings | std::views::filter(is_limit));
  };
  if (!usage_taken(before, after).empty() || before.row_security != after.row_security ||
      before.settings != after.settings || std::ranges::any_of(before.users, is_bound_anew))
    return true;
  if ((before.users != after.users || before.plain_views != after.plain_views ||
       before.views != after.views) &&
      ends_a_grant(before, after))
    return true;
  return (before.users != after.users || before.schemas != after.schemas) &&
         (!rights_taken(before, after).empty() || std::ranges::any_of(before.users, loses_login) ||
          std::ranges::any_of(after.tables, is_fenced_anew));
}

Task<Result<>> await_fences(partition::Router& router, std::shared_ptr<const State> before,
                            std::shared_ptr<const State> after) {
  std::vector<Task<>> fences;
  for (const auto& [name, old] : before->tables) {
    const partition::TablePtr table = find(after->tables, old->id);
    if (!table) continue;
    if (table->epoch > old->epoch) fences.push_back(await_epoch(router, old, table));
    if (!moves_watermark_alike(old->options, table->options))
      fences.push_back(await_hearing(router.rpc(), table, {partition::kClock}, after));
  }
  co_return co_await await_all(router.runtime(), std::move(fences));
}

Task<Result<>> await_fences(partition::Router& router, const Tombstone& tombstone,
                            std::shared_ptr<const State> state) {
  std::vector<Task<>> fences;
  fences.reserve(tombstone.dropped.size() + tombstone.fenced.size());
  for (const partition::TablePtr& table : tombstone.dropped)
    fences.push_back(await_drop(router, table, state));
  for (const partition::TableId id : tombstone.fenced) {
    if (const partition::TablePtr table = find(state->tables, id))
      fences.push_back(await_epoch(router, table, table));
  }
  co_return co_await await_all(router.runtime(), std::move(fences));
}

}  // namespace millrace::catalog
