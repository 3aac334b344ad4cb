#include "catalog/access/tombstones.h"

#include <algorithm>

#include "catalog/access/fence.h"

namespace millrace::catalog {
namespace {

// Time for a statement to clear its own.
constexpr Duration kSweepDelay = 2s;

std::set<Name> names_taken(const State& before, const State& after) {
  std::set<Name> names;
  const auto collect = [&](const auto& old_defs, const auto& defs, auto identity, bool is_user) {
    if (old_defs == defs) return;
    for (const auto& [name, old] : old_defs) {
      const auto def = find(defs, name);
      if (!def || (*def).*identity != (*old).*identity) names.insert({name, is_user});
    }
  };
  collect(before.tables, after.tables, &partition::TableDef::id, false);
  after.views.for_each_change_since(before.views, [&](const Views::Ptr& old, const Views::Ptr& view) {
    if (old && (!view || view->name != old->name)) names.insert({old->name, false});
  });
  for (const auto& [name, old] : before.schemas) {
    const auto schema = find(after.schemas, name);
    if (!schema || schema->id != old->id) names.insert(name_of_schema(name));
  }
  collect(before.users, after.users, &User::incarnation, true);
  return names;
}

template <class... Kinds>
bool has_step(const Change& change) {
  const auto* together = std::get_if<Together>(&change);
  const auto is_one = [](const auto& held) {
    return std::visit([]<class Kind>(const Kind&) { return (std::is_same_v<Kind, Kinds> || ...); }, held);
  };
  return together ? std::ranges::any_of(together->steps, is_one) : is_one(change);
}

}  // namespace

Name name_of_schema(const std::string& schema) { return {schema + "."}; }

void add_tombstone(const State& before, State& after) {
  Tombstone tombstone{names_taken(before, after)};
  if (tombstone.names.empty()) return;
  std::map<partition::TableId, partition::Epoch> epochs;
  for (const auto& [name, table] : after.tables) epochs[table->id] = table->epoch;
  for (const auto& [name, old] : before.tables) {
    if (const auto epoch = epochs.find(old->id); epoch != epochs.end()) {
      if (epoch->second > old->epoch) tombstone.fenced.insert(old->id);
      continue;
    }
    tombstone.dropped.push_back(old);
    // Its partitions can no longer log the epoch that an earlier tombstone waits for.
    for (auto& [version, earlier] : after.tombstones) {
      if (earlier.fenced.erase(old->id) > 0) earlier.dropped.push_back(old);
    }
  }
  after.tombstones[after.version] = std::move(tombstone);
}

std::set<Name> names_given_by(const Change& change) {
  std::set<Name> names;
  const auto add = [&](const auto& held) {
    std::visit(
        [&]<class Kind>(const Kind& step) {
          if constexpr (std::is_same_v<Kind, CreateTable> || std::is_same_v<Kind, CreateReferenceTable>)
            names.insert({step.table.name});
          if constexpr (std::is_same_v<Kind, CreateView> || std::is_same_v<Kind, PutPlainView>)
            names.insert({step.view.name});
          if constexpr (std::is_same_v<Kind, RenameRelation>) names.insert({step.name});
          if constexpr (std::is_same_v<Kind, CreateSchema>) names.insert(name_of_schema(step.name));
          if constexpr (std::is_same_v<Kind, CreateUser>) names.insert({step.user.name, true});
        },
        held);
  };
  add(change);
  if (const auto* together = std::get_if<Together>(&change)) std::ranges::for_each(together->steps, add);
  return names;
}

Task<Result<>> Tombstones::await_named(std::set<Name> names) {
  std::set<uint64_t> versions;
  std::string named;
  for (const auto& [version, tombstone] : catalog_.state()->tombstones) {
    const auto found = std::ranges::find_first_of(tombstone.names, names);
    if (found == tombstone.names.end()) continue;
    versions.insert(version);
    named = found->text;
  }
  const Result<> outcome = co_await see_through(std::move(versions));
  if (outcome) co_return {};
  co_return fail(sqlstate::kUnavailable, "waiting for an earlier DROP or RENAME of \"{}\": {}", named,
                 outcome.error().message());
}

Task<Result<>> Tombstones::await_left_by(const Change& change, uint64_t after) {
  std::set<uint64_t> versions;
  // Its relations may take the names of any.
  const bool renames_schema = std::ranges::any_of(
      steps_of_kind<AlterSchema>(change), [](const AlterSchema* alter) { return alter->name.has_value(); });
  if (renames_schema ||
      has_step<DropTable, DropView, DropUser, DropSchema, RenameRelation, ResetRetention>(change)) {
    for (const auto& [version, tombstone] : catalog_.state()->tombstones) {
      if (version > after || renames_schema) versions.insert(version);
    }
  }
  const Result<> outcome = co_await see_through(std::move(versions));
  if (!outcome) co_return outcome;
  // Another statement may have dropped a name just before this one took it.
  co_return co_await await_named(names_given_by(change));
}

Task<> Tombstones::sweep(std::function<bool()> leads) {
  for (;;) {
    while (catalog_.state()->tombstones.empty()) co_await catalog_.changes().wait();
    std::vector<uint64_t> versions;
    for (const auto& [version, tombstone] : catalog_.state()->tombstones) versions.push_back(version);
    co_await sleep(router_.runtime(), kSweepDelay);
    if (!leads()) continue;
    co_await for_each_index(router_.runtime(), versions.size(), versions.size(), [&](size_t index) -> Task<> {
      std::ignore = co_await see_through({versions[index]});
    });
  }
}

Task<Result<>> Tombstones::see_through(std::set<uint64_t> versions) {
  const std::shared_ptr<const State> state = catalog_.state();
  std::erase_if(versions, [&](uint64_t version) { return !state->tombstones.contains(version); });
  if (versions.empty()) co_return {};
  Tombstone all;
  for (const uint64_t version : versions) {
    const Tombstone& each = state->tombstones.at(version);
    all.names.insert(each.names.begin(), each.names.end());
    all.dropped.insert(all.dropped.end(), each.dropped.begin(), each.dropped.end());
    all.fenced.insert(each.fenced.begin(), each.fenced.end());
  }
  const Result<> fenced = co_await await_fences(router_, all, state);
  if (!fenced) co_return fenced;
  // Until now a partition could still renew a lease.
  if (std::ranges::any_of(all.names, &Name::is_user)) co_await lease_.outlast_others(state);
  // If this fails, the catalog's next leader does it.
  std::ignore = co_await catalog_.change(ClearTombstones{std::move(versions)});
  co_return {};
}

}  // namespace millrace::catalog
