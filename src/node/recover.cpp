#include "node/recover.h"

#include <fmt/format.h>
#include <fmt/ostream.h>

#include <set>

#include "catalog/protocol.h"
#include "catalog/replication/client.h"
#include "consensus/protocol.h"
#include "node/survey.h"
#include "partition/clock/client.h"

namespace millrace::node {
namespace {

using consensus::GroupId;
using consensus::GroupStatus;

constexpr Duration kCallTimeout = 3s;
constexpr Duration kPollInterval = 250ms;
// Long enough for any election, so that a group which is only between leaders is left alone.
constexpr Duration kElectionWait = 3s;
constexpr Duration kResumeWait = 15s;

struct Client {
  Rpc& rpc;
  std::vector<Address> seeds;
  std::ostream& out;
  Runtime& runtime = rpc.runtime();
};

// A group that cannot go on, or not with all its replicas, unless something is given up.
struct Stuck {
  GroupId group;
  std::string name;
  std::vector<Address> diverged;   // They hold entries that the leader lacks.
  std::vector<Address> survivors;  // Empty unless the group cannot elect a leader.
  std::vector<Address> gone;       // Neither this command nor any survivor can reach them.
  bool has_no_other_copy = false;  // Than those that have diverged.
  bool has_trusted_survivor = false;
  bool may_have_begun = false;  // A survivor has seen a term, or would not remember one.
  std::vector<Address> damaged;
  // If there are any, a survivor awaits a snapshot that none can give. The best then goes on alone.
  std::optional<std::vector<Address>> yielding;
};

// How far a replica could carry its group by itself.
consensus::LogIndex reach_of(const GroupStatus& status) {
  return status.lacking ? status.durable_index : std::max(status.last_index, status.durable_index);
}

// An election goes by logs alone, and so may be won by one that is of no use. Returns whether it can be.
bool single_out_best_copy(Stuck& stuck, const node::Survey& survey) {
  const auto status_on = [&](const Address& node) { return *survey.status_on(node, stuck.group); };
  std::optional<consensus::LogIndex> logged;
  consensus::LogIndex needed = 0;
  for (const Address& node : stuck.survivors) {
    const GroupStatus status = status_on(node);
    if (!status.lacking) logged = std::max(logged.value_or(0), status.last_index);
    needed = std::max({needed, status.lacking.value_or(0), status.durable_index});
    if (status.damaged) stuck.damaged.push_back(node);
  }
  if (stuck.survivors.empty() || logged >= needed) return false;
  const Address best = std::ranges::max(stuck.survivors, {}, [&](const Address& node) {
    return std::pair(!status_on(node).damaged, reach_of(status_on(node)));
  });
  stuck.yielding = std::exchange(stuck.survivors, {best});
  std::erase(*stuck.yielding, best);
  return true;
}

bool is_catalog(const Stuck& stuck) { return stuck.group.table == catalog::kKeepers; }

bool has_no_sound_copy(const Stuck& stuck) {
  return stuck.yielding && std::ranges::count(stuck.damaged, stuck.survivors.front()) > 0;
}

std::optional<Stuck> diagnose(const node::GroupHealth& group, const node::Survey& survey) {
  Stuck stuck{group.id, group.name};
  std::set<Address> silent;
  bool some_are_heard = false;
  bool all_behind_floor = true;
  for (const Address& node : std::views::keys(survey.nodes)) {
    const GroupStatus* status = survey.status_on(node, group.id);
    if (status == nullptr) continue;
    (status->standing == GroupStatus::Standing::kDiverged ? stuck.diverged : stuck.survivors).push_back(node);
    stuck.has_trusted_survivor |= status->role != GroupStatus::Role::kRecovering && !status->behind_floor;
    stuck.may_have_begun |=
        status->term != 0 || status->behind_floor || status->standing != GroupStatus::Standing::kRecognised;
    all_behind_floor &= status->behind_floor;
    for (const auto* others : {&status->members.voters, &group.holders}) {
      for (const Address& other : *others) {
        if (survey.nodes.contains(other)) continue;
        silent.insert(other);
        some_are_heard |=
            others == &status->members.voters && std::ranges::count(status->missing, other) == 0;
      }
    }
  }
  // Without a leader, only a later loss shows that a copy has gone on rather than stayed behind.
  const auto loss_on = [&](const Address& node) {
    return survey.status_on(node, group.id)->members.last_loss;
  };
  stuck.has_no_other_copy = !stuck.diverged.empty() && !group.leader &&
                            std::ranges::none_of(stuck.survivors, [&](const Address& node) {
                              return loss_on(node) > loss_on(std::ranges::max(stuck.diverged, {}, loss_on));
                            });
  const auto is_starting = [&](const Address& node) {
    return survey.nodes.contains(node) && survey.status_on(node, group.id) == nullptr;
  };
  const bool waits =
      !group.leader && stuck.diverged.empty() && !some_are_heard &&
      ((std::ranges::none_of(group.holders, is_starting) && single_out_best_copy(stuck, survey)) ||
       !silent.empty() || all_behind_floor);
  if (!waits) stuck.survivors.clear();
  stuck.gone.assign(silent.begin(), silent.end());
  return stuck.survivors.empty() && stuck.diverged.empty() ? std::nullopt : std::optional(stuck);
}

struct Findings {
  std::vector<Stuck> stuck;
  std::vector<std::string> unreachable;  // The groups of which no replica answers.
  catalog::State state;
  std::map<Address, std::vector<std::string>> lost_tables;  // By the node that keeps them.

  bool all_run() const { return stuck.empty() && unreachable.empty(); }
};

// What is still so after `patience`. A survivor that is slow to answer one survey is found by a later one.
Task<Findings> investigate(Client& client, Duration patience) {
  const Instant deadline = client.runtime.now() + patience;
  for (;; co_await sleep(client.runtime, kPollInterval)) {
    const node::Survey survey = co_await node::survey(client.rpc, client.seeds);
    Findings found{.state = survey.state};
    for (const auto& [node, report] : survey.nodes) {
      if (!report.lost_tables.empty()) found.lost_tables[node] = report.lost_tables;
    }
    for (const node::GroupHealth& group : survey.groups) {
      if (auto diagnosis = diagnose(group, survey)) found.stuck.push_back(std::move(*diagnosis));
      const auto answers = [&](const Address& node) { return survey.status_on(node, group.id) != nullptr; };
      if (std::ranges::none_of(group.holders, answers)) found.unreachable.push_back(group.name);
    }
    if (found.all_run() || client.runtime.now() >= deadline) co_return found;
  }
}

void describe(const Stuck& stuck, std::ostream& out) {
  if (stuck.has_no_other_copy) {
    return fmt::print(
        out,
        "{} has stopped on {}, and no later copy answers, so nothing is discarded.\n"
        "  Start the nodes that it went on with. If they are gone, restart these to go on from theirs.\n",
        stuck.name, fmt::join(stuck.diverged, " and "));
  }
  if (!stuck.diverged.empty()) {
    return fmt::print(
        out, "{} has gone on without saved writes that are kept on {}.\n  Will be lost: those writes.\n",
        stuck.name, fmt::join(stuck.diverged, " and "));
  }
  if (has_no_sound_copy(stuck)) {
    return fmt::print(
        out,
        "{} cannot carry on, as it is damaged on {}.\n  Once another of its nodes is back, even empty, it "
        "can go "
        "on from that.\n",
        stuck.name, fmt::join(stuck.damaged, " and "));
  }
  const std::string risk = stuck.has_trusted_survivor && !stuck.yielding
                               ? "writes that the survivors had not yet received"
                               : "all writes that are missing from the survivors' old or empty disks";
  fmt::print(
      out, "{} waits for {}; {} can carry on.\n  May be lost: {}.\n", stuck.name,
      stuck.gone.empty() ? "a disk that has its writes" : fmt::format("{}", fmt::join(stuck.gone, " and ")),
      fmt::join(stuck.survivors, " and "), risk);
  if (is_catalog(stuck)) {
    fmt::print(
        out,
        "  Those are the changes to tables, views, users and rights that no running node knows, so a REVOKE, "
        "a "
        "DROP USER or a new password may be undone.\n"
        "  So may a longer retention: nothing will expire until each is set again.\n");
  }
  if (stuck.yielding && !stuck.damaged.empty())
    fmt::print(out, "  Will be lost: the damaged copy on {}.\n", fmt::join(stuck.damaged, " and "));
  if (stuck.survivors.size() == 1)
    fmt::print(out, "  Until other nodes join it, new writes will be on one disk only.\n");
}

Task<> let_carry_on(Client& client, const Stuck& group) {
  for (const Address& node : group.diverged.empty() ? group.survivors : group.diverged) {
    const consensus::AcceptLoss request{group.group, group.survivors, group.yielding.has_value()};
    or_throw(co_await client.rpc.call(node, request, kCallTimeout));
  }
}

// Those that yield diverge once they hear from the one that has gone on alone.
Task<> rebuild_yielding(Client& client, std::span<const Stuck> stuck) {
  const Instant deadline = client.runtime.now() + kResumeWait;
  for (bool done = false; !done && client.runtime.now() < deadline;) {
    const node::Survey survey = co_await node::survey(client.rpc, client.seeds);
    done = true;
    for (const Stuck& group : stuck) {
      if (!group.yielding || has_no_sound_copy(group)) continue;
      for (const Address& node : *group.yielding) {
        const GroupStatus* status = survey.status_on(node, group.group);
        if (status == nullptr) continue;
        done &= !status->lacking && status->leader && status->standing == GroupStatus::Standing::kRecognised;
        if (status->standing == GroupStatus::Standing::kDiverged)
          or_throw(co_await client.rpc.call(node, consensus::AcceptLoss{group.group}, kCallTimeout));
      }
    }
    if (!done) co_await sleep(client.runtime, kPollInterval);
  }
}

bool is_partition(GroupId group, const catalog::State& state) {
  const partition::TablePtr table = catalog::find(state.tables, group.table);
  return table && group.index < table->partitions.size();
}

// A clock that gives up replicas tells its readers by itself.
bool must_be_announced(const Stuck& stuck, const catalog::State& state) {
  return is_partition(stuck.group, state) ||
         (stuck.group.index == partition::kClock && !stuck.diverged.empty());
}

// Whether it holds windows that a view of `table` has saved.
bool has_windows_of(GroupId group, const partition::TableDef& table, const catalog::State& state) {
  const auto rollup =
      is_partition(group, state) ? catalog::find(state.tables, group.table)->rollup : std::nullopt;
  return rollup && catalog::find(state.views, rollup->view)->table == table.id;
}

// Tells each table's clock, so that no view keeps what the table loses. False if one could not be told.
Task<bool> announce_losses(Client& client, const catalog::State& state, std::span<const Stuck> stuck) {
  partition::Router router(client.rpc,
                           [&](partition::TableId id) { return catalog::find(state.tables, id); });
  bool all_told = true;
  for (const auto& [name, table] : state.tables) {
    std::map<partition::PartitionId, partition::Replicas> survivors;
    bool is_needed = false;
    for (const Stuck& group : stuck) {
      if (group.group.table != table->id) continue;
      // A replica that falls back on its files may have logged later watermarks than those have.
      if (is_partition(group.group, state))
        survivors[group.group.index] = group.yielding ? partition::Replicas() : group.survivors;
      is_needed |= must_be_announced(group, state);
    }
    const bool loses_windows = std::ranges::any_of(
        stuck, [&](const Stuck& group) { return has_windows_of(group.group, *table, state); });
    try {
      if (is_needed) co_await partition::announce_loss(router, table->id, std::move(survivors));
      if (loses_windows) co_await partition::announce_lost_windows(router, table->id);
    } catch (const Error& error) {
      fmt::print(
          client.out,
          "The views of {} may keep lost records, so drop and create again all but its roll-ups: {}.\n", name,
          error.message());
      all_told = false;
    }
  }
  co_return all_told;
}

// Nodes pass on the newest copy that any has. The catalog must go on from that, or lose more than it need,
// and so must a table's clock, or delete by a retention that is out of date. Throws unless all of `needed`
// get one that has been through so many losses.
Task<catalog::State> await_newest_catalog(Client& client, std::set<Address> needed, size_t losses = 0) {
  const Instant deadline = client.runtime.now() + kResumeWait;
  for (;; co_await sleep(client.runtime, kPollInterval)) {
    const node::Survey survey = co_await node::survey(client.rpc, client.seeds);
    const auto is_behind = [&](const auto& report) {
      return needed.contains(report.first) && report.second.catalog_version < survey.state.version;
    };
    const auto behind = std::ranges::find_if(survey.nodes, is_behind);
    if (behind == survey.nodes.end() && survey.state.losses.size() >= losses) co_return survey.state;
    if (client.runtime.now() < deadline) continue;
    throw Error(sqlstate::kUnavailable, "{}; run this command again",
                behind == survey.nodes.end() ? "the catalog has not resumed"
                                             : behind->first + " has not received the newest catalog");
  }
}

// Before any other group, so that no clock goes on under a retention that is not yet in doubt.
Task<catalog::State> resume_catalog(Client& client, std::span<const Stuck> stuck) {
  std::set<Address> survivors;
  for (const Stuck& group : stuck) survivors.insert(group.survivors.begin(), group.survivors.end());
  const catalog::State state = co_await await_newest_catalog(client, survivors);
  const auto catalog = std::ranges::find_if(stuck, is_catalog);
  if (catalog == stuck.end()) co_return state;
  co_await let_carry_on(client, *catalog);
  if (catalog->survivors.empty() || has_no_sound_copy(*catalog)) co_return state;
  co_return co_await await_newest_catalog(client, survivors, state.losses.size() + 1);
}

std::set<Address> nodes_given_up(std::span<const Stuck> stuck) {
  std::set<Address> nodes;
  for (const Stuck& group : stuck) {
    if (!group.survivors.empty() && !has_no_sound_copy(group))
      nodes.insert(group.gone.begin(), group.gone.end());
  }
  return nodes;
}

// So that the groups of new tables and views do not wait for those nodes. The catalog may be among the groups
// that cannot carry on, which must not hold up the others.
Task<> record_given_up(Client& client, std::span<const Stuck> stuck) {
  const catalog::GiveUpNodes given_up{nodes_given_up(stuck)};
  if (given_up.nodes.empty()) co_return;
  try {
    co_await catalog::administer(client.rpc, client.seeds, {given_up});
  } catch (const Error& error) {
    fmt::print(client.out, "If a new table or view waits for {}, run this command again: {}.\n",
               fmt::join(given_up.nodes, " and "), error.message());
  }
}

// Those that were founded since `before`, and ahead of record_given_up(). They have nothing to lose.
Task<> start_new_groups(Client& client, std::span<const Stuck> waiting, const catalog::State& before,
                        std::set<Address> given_up) {
  for (const Stuck& group : waiting) {
    if (is_catalog(group) || group.may_have_begun || group.yielding || group.gone.empty()) continue;
    const partition::TablePtr table = catalog::find(before.tables, group.group.table);
    const bool is_new = !table || std::ranges::count(table->group_ids(), group.group.index) == 0;
    if (is_new && std::ranges::includes(given_up, group.gone)) co_await let_carry_on(client, group);
  }
}

// A subscriber to a table's first view would take a loss that is still running for one of its own finals.
Task<> await_losses(Client& client, const catalog::State& state, std::span<const Stuck> stuck) {
  partition::Router router(client.rpc,
                           [&](partition::TableId id) { return catalog::find(state.tables, id); });
  const Instant deadline = client.runtime.now() + kResumeWait;
  for (const partition::TablePtr& table : std::views::values(state.tables)) {
    if (std::ranges::none_of(stuck, [&](const Stuck& group) { return group.group.table == table->id; }))
      continue;
    try {
      for (; client.runtime.now() < deadline; co_await sleep(client.runtime, kPollInterval)) {
        const partition::ClockReading reading = co_await partition::read_clock(router, table->id);
        if (!reading.marks.restatements.has_unfinished_loss()) break;
      }
    } catch (const Error&) {
      continue;  // It was dropped, or its clock is out of reach. The loss needs nothing more from here.
    }
  }
}

void name_retentions_in_doubt(const catalog::State& state, std::ostream& out) {
  std::vector<std::string> names;
  for (const auto& [name, table] : state.tables) {
    if (table->options.retention_in_doubt)
      names.push_back(table->rollup ? "view " + *state.name_of(table->rollup->view) : "table " + name);
  }
  if (names.empty()) return;
  fmt::print(out, "Nothing expires from these until ALTER ... SET (retention = ...) is run on each: {}.\n",
             fmt::join(names, ", "));
}

}  // namespace

Task<int> recover(Rpc& rpc, std::vector<Address> seeds, bool accept_loss, std::ostream& out) {
  Client client{rpc, std::move(seeds), out};
  auto [stuck, unreachable, first_state, lost_tables] = co_await investigate(client, kElectionWait);
  for (const std::string& group : unreachable)
    fmt::print(out, "No replica of {} answers, so it cannot carry on.\n", group);
  if (stuck.empty() && lost_tables.empty()) {
    if (!unreachable.empty()) co_return 1;
    fmt::print(out, "No group is waiting for a replica that is gone.\n");
    name_retentions_in_doubt(first_state, out);
    co_return 0;
  }
  for (const Stuck& group : stuck) describe(group, out);
  for (const auto& [node, tables] : lost_tables) {
    fmt::print(out,
               "{} keeps records of tables that the catalog has lost: {}.\n  Will be lost: those records.\n",
               node, fmt::join(tables, ", "));
  }
  fmt::print(out,
             "\nIf a missing node can be started again, do that instead: nothing is lost then.\n"
             "A node that has been given up must come back only with an empty data directory.\n");
  if (!accept_loss) {
    fmt::print(out, "Nothing was changed. To carry on without them, add --accept-loss.\n");
    co_return 1;
  }

  std::erase_if(stuck, std::mem_fn(&Stuck::has_no_other_copy));
  for (const Address& node : std::views::keys(lost_tables))
    or_throw(co_await client.rpc.call(node, catalog::DiscardLostTables{}, kCallTimeout));
  // What the clocks must be told of goes last, so that it is still stuck if this command is interrupted.
  const catalog::State state = co_await resume_catalog(client, stuck);
  co_await record_given_up(client, stuck);
  for (const Stuck& group : stuck) {
    if (!is_catalog(group) && !must_be_announced(group, state)) co_await let_carry_on(client, group);
  }
  const bool all_told = co_await announce_losses(client, state, stuck);
  for (const Stuck& group : stuck) {
    if (must_be_announced(group, state)) co_await let_carry_on(client, group);
  }
  co_await rebuild_yielding(client, stuck);
  Findings after = co_await investigate(client, kElectionWait);
  if (!after.all_run()) {
    co_await start_new_groups(client, after.stuck, first_state, nodes_given_up(stuck));
    after = co_await investigate(client, kResumeWait);
  }
  if (after.all_run()) co_await await_losses(client, after.state, stuck);
  const std::vector<Stuck>& left = after.stuck;
  for (const Stuck& group : left) fmt::print(out, "{} is still waiting.\n", group.name);
  if (!lost_tables.empty()) fmt::print(out, "The records of the lost tables have been deleted.\n");
  if (left.empty() && !stuck.empty()) fmt::print(out, "All {} groups have resumed.\n", stuck.size());
  if (!after.unreachable.empty())
    fmt::print(out, "{} other groups still have no replica that answers.\n", after.unreachable.size());
  name_retentions_in_doubt(state, out);
  co_return after.all_run() && all_told ? 0 : 1;
}

}  // namespace millrace::node
