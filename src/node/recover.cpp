#include "node/recover.h"

#include <fmt/format.h>
#include <fmt/ostream.h>

#include "base/unexpected.h"
#include "catalog/protocol.h"
#include "node/diagnosis.h"
#include "partition/clock/client.h"

namespace millrace::node {
namespace {

using Source = StuckGroup::Source;

constexpr Duration kCallTimeout = 5s;
constexpr Duration kPollInterval = 100ms;
// Long enough for any election, so that a group which is only between leaders is left alone.
constexpr Duration kElectionWait = 3s;
constexpr Duration kResumeWait = 15s;

std::string joined(const auto& nodes, std::string_view by = " and ") {
  return fmt::to_string(fmt::join(nodes, by));
}

// What is still so after `patience`. A survivor that is slow to answer a survey, even the last, is asked
// again. An earlier recovery is given the time to finish. Leaders do not show that it has: the catalog logs
// the plan only after its election, and a survivor that crashes before it has saved that forgets which nodes
// were given up.
Task<Diagnosis> investigate(Rpc& rpc, std::vector<Address> seeds, Duration patience) {
  Runtime& runtime = rpc.runtime();
  const Instant start = runtime.now();
  std::set<Address> answered;
  for (Instant all_answered_at = start;; co_await sleep(runtime, kPollInterval)) {
    Survey surveyed = co_await survey(rpc, seeds);
    for (const Address& node : std::views::keys(surveyed.nodes)) answered.insert(node);
    if (surveyed.nodes.size() == answered.size()) all_answered_at = runtime.now();
    const bool may_have_stalled =
        surveyed.nodes.size() < answered.size() && runtime.now() - all_answered_at < kCallTimeout;
    // An empty node counts as silent until it has fetched the catalog.
    const bool is_joining = std::ranges::any_of(
        std::views::values(surveyed.nodes), [](const auto& report) { return report.catalog_version == 0; });
    Diagnosis found(std::move(surveyed));
    const bool all_lead = std::ranges::all_of(
        found.survey.groups, [](const GroupHealth& group) { return group.leader.has_value(); });
    const bool has_plan =
        std::ranges::any_of(std::views::values(found.survey.nodes), &Inspect::Reply::is_recovering);
    if (all_lead && !has_plan) co_return found;
    const bool is_under_way = all_lead || found.is_recovering() || (is_joining && !found.all_have_stopped);
    if (runtime.now() - start >= (is_under_way || may_have_stalled ? kResumeWait : patience)) co_return found;
  }
}

std::string outlook_of(const StuckGroup& group) {
  if (group.source == Source::kNone)
    return fmt::format("cannot carry on, as it is damaged on {}.\n  Start another node, even an empty one",
                       joined(group.replaced));
  std::string text;
  if (group.source == Source::kNothing) {
    text = fmt::format(
        "has no sound replica that answers, and can begin again on {}.\n  Will be lost: all that it holds",
        joined(group.voters));
  } else {
    text = fmt::format("waits for {}; {} can carry on.\n  May be lost: {}",
                       group.gone.empty() ? "an operator" : joined(group.gone), joined(group.voters),
                       group.source == Source::kTrustedLog
                           ? "writes that the survivors had not yet received"
                           : "all writes that are missing from the survivors' disks");
  }
  if (!group.replaced.empty())
    text +=
        fmt::format(".\n  Will be replaced: the damaged or unfinished copy on {}", joined(group.replaced));
  return text;
}

void describe(const Diagnosis& found, std::ostream& out) {
  for (const StuckGroup& group : found.stuck) {
    fmt::print(out, "{} {}.\n", group.name, outlook_of(group));
    if (group.id.table != catalog::kKeepers) continue;
    fmt::print(
        out,
        "  Those are the changes to tables, views, users and rights that no running node knows, such as "
        "a REVOKE or a longer retention.\n");
  }
  if (found.survey.nodes.size() == 1)
    fmt::print(out, "One node is left. It answers reads, and saves nothing until a second has joined it.\n");
  fmt::print(out,
             "\nIf a missing node can be started again, do that instead: nothing is lost then.\n"
             "A node that is given up keeps its data, but never rejoins with it.\n");
}

// Empty if the operator has said all that a recovery needs.
std::string objection_to(const RecoverOptions& options, const Diagnosis& found) {
  if (!found.still_heard.empty()) {
    return fmt::format(
        "This command cannot reach {}, but other nodes can. Run it where all that run can be reached.",
        joined(found.still_heard));
  }
  // One that has come back empty is as good as given up.
  for (const Address& node : options.give_up) {
    if (found.holds_stuck_data(node))
      return fmt::format(
          "Node {} answers, and has data that is needed. Leave it out of --give-up, or stop it.", node);
  }
  if (options.accept_loss && std::ranges::includes(options.give_up, found.silent)) return {};
  return fmt::format("To carry on, run this command with --accept-loss{}",
                     found.silent.empty() ? "" : " --give-up " + joined(found.silent, ","));
}

// The first survivor goes first both times, so of several commands at once only one is activated. The others
// would follow it by themselves.
Task<> carry_out(Rpc& rpc, catalog::RecoveryPlan plan) {
  const catalog::Incarnation& next = plan.incarnations.back();
  const std::vector survivors(next.survivors.begin(), next.survivors.end());
  const auto tell = [&](size_t index, const auto& request) -> Task<> {
    const auto reply = co_await rpc.call(survivors[index], request, kCallTimeout);
    if (!reply) throw Error(reply.error().code(), "{}; run this command again", reply.error().message());
  };
  const catalog::StorePlan store{plan};
  const catalog::ActivatePlan activate{next.id};
  const size_t rest = survivors.size() - 1;
  co_await tell(0, store);
  co_await for_each_index(rpc.runtime(), rest, rest, [&](size_t index) { return tell(index + 1, store); });
  co_await tell(0, activate);
  rpc.set_cluster(catalog::tag_of(plan.cluster, plan.incarnations));
  co_await for_each_index(rpc.runtime(), rest, rest, [&](size_t index) { return tell(index + 1, activate); });
}

// Whether groups are still stuck, and rescuing them would give up no more than `plan` has.
bool needs_same_rescue(const Diagnosis& found, const catalog::RecoveryPlan& plan) {
  return !found.stuck.empty() && found.silent.empty() && !found.all_have_stopped &&
         std::ranges::all_of(found.stuck, [&](const StuckGroup& group) {
           const auto planned = plan.groups.find(group.id);
           return planned != plan.groups.end() && planned->second.voters == group.voters &&
                  group.source <= Source::kDoubtfulLog;
         });
}

// So that views agree with their tables when the command returns.
Task<> await_restatements(Rpc& rpc, const catalog::State& state, const catalog::RecoveryPlan& plan) {
  partition::Router router(rpc, [&](partition::TableId id) { return catalog::find(state.tables, id); });
  Runtime& runtime = rpc.runtime();
  const Instant deadline = runtime.now() + kResumeWait;
  for (const partition::TablePtr& table : std::views::values(state.tables)) {
    const auto group = plan.groups.lower_bound({table->id, 0});
    if (group == plan.groups.end() || group->first.table != table->id) continue;
    try {
      for (; runtime.now() < deadline; co_await sleep(runtime, kPollInterval)) {
        const partition::ClockReading reading = co_await partition::read_clock(router, table->id);
        if (!reading.marks.restatements.has_unfinished_loss()) break;
      }
    } catch (const Error& error) {
      note_if_unexpected(router.runtime().metrics(), error,
                         {sqlstate::kUndefinedTable, sqlstate::kUnavailable});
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

void name_disabled_publications(const catalog::State& state, std::ostream& out) {
  for (const auto& [name, publication] : state.publications) {
    if (!publication->is_enabled)
      fmt::print(out, "Publication {} is disabled. Enable it only if no other cluster sends it.\n", name);
  }
}

}  // namespace

Task<int> recover(Rpc& rpc, RecoverOptions options, std::ostream& out) {
  // If two histories answer, this chooses between them.
  std::vector<Address> seeds = options.seeds;
  std::erase_if(seeds, [&](const Address& seed) { return options.give_up.contains(seed); });
  if (seeds.empty()) seeds = options.seeds;

  const Diagnosis found = co_await investigate(rpc, seeds, kElectionWait);
  for (const auto& [node, reason] : found.stopped)
    fmt::print(out, "Node {} has stopped: {}.\n", node, reason);
  if (found.stuck.empty()) {
    fmt::print(out, "No group is waiting for a replica that is gone, so nothing was changed.\n");
    name_retentions_in_doubt(found.survey.state, out);
    name_disabled_publications(found.survey.state, out);
    co_return 0;
  }
  describe(found, out);
  if (const std::string objection = objection_to(options, found); !objection.empty()) {
    fmt::print(out, "Nothing was changed. {}\n", objection);
    co_return 1;
  }

  Runtime& runtime = rpc.runtime();
  const catalog::RecoveryPlan plan =
      plan_recovery(found, runtime.wall_time(), [&] { return runtime.random(); });
  if (plan.groups.empty()) co_return 1;
  const auto try_plan = [&](catalog::RecoveryPlan next) -> Task<Diagnosis> {
    co_await carry_out(rpc, next);
    const std::set<Address>& survivors = next.incarnations.back().survivors;
    co_return co_await investigate(rpc, {survivors.begin(), survivors.end()}, kResumeWait);
  };
  Diagnosis after = co_await try_plan(plan);
  // A rescue allows one election. A survivor that lacks a snapshot may win that, and can only pass its log
  // on.
  if (needs_same_rescue(after, plan) && objection_to(options, after).empty())
    after = co_await try_plan(plan_recovery(after, runtime.wall_time(), [&] { return runtime.random(); }));
  size_t waiting = 0;
  for (const GroupHealth& group : after.survey.groups) {
    if (group.leader) continue;
    fmt::print(out, "{} is still waiting.\n", group.name);
    ++waiting;
  }
  if (waiting == 0) co_await await_restatements(rpc, after.survey.state, plan);
  fmt::print(out, "{}\n",
             waiting == 0 ? fmt::format("All {} groups have resumed.", plan.groups.size())
                          : "Run this command again.");
  name_retentions_in_doubt(after.survey.state, out);
  name_disabled_publications(after.survey.state, out);
  if (plan.groups.contains({catalog::kKeepers, 0}))
    fmt::print(out, "If the cluster has users, they are all locked. Review them with `millrace unlock`.\n");
  co_return waiting == 0 ? 0 : 1;
}

}  // namespace millrace::node
