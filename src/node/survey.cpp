#include "node/survey.h"

#include "catalog/model/change.h"
#include "catalog/replication/client.h"

namespace millrace::node {
namespace {

using Role = consensus::GroupStatus::Role;

constexpr Duration kInspectTimeout = 3s;
constexpr catalog::Describe kEvenIfStopped{.even_if_stopped = true};
constexpr Duration kPollInterval = 100ms;
// A replica that is further behind than this is still catching up.
constexpr consensus::LogIndex kLagEntriesMax = 256;

// Why a replica is not at work. Empty if it is.
std::string absence(const Address& node, const consensus::GroupStatus& status,
                    const consensus::GroupStatus* leader) {
  if (!status.waiting.empty()) return status.waiting;
  if (status.role == Role::kRecovering) return "recovering";
  if (leader == nullptr) return {};
  // A replica on an old machine thinks that it is recognised, until it hears otherwise.
  const bool is_level = leader->members.recognises(node, status.lineage) && status.term == leader->term &&
                        status.members == leader->members &&
                        status.applied_index + kLagEntriesMax >= leader->commit_index;
  return is_level ? "" : "catching up";
}

GroupHealth examine(const Survey& survey, consensus::GroupId id, std::string name,
                    const partition::Replicas& replicas, const partition::Replicas& leaving) {
  GroupHealth health{.id = id, .name = std::move(name), .moving = !leaving.empty(), .holders = replicas};
  health.holders.insert(health.holders.end(), leaving.begin(), leaving.end());
  const consensus::GroupStatus* leader = nullptr;
  for (const Address& node : health.holders) {
    const consensus::GroupStatus* status = survey.status_on(node, id);
    if (!status || status->role != Role::kLeader || !status->has_majority ||
        (leader && leader->term > status->term))
      continue;
    leader = status;
    health.leader = node;
  }
  health.moving |=
      leader && (leader->members.voters.size() != replicas.size() || !leader->members.learners.empty());
  for (const Address& node : replicas) {
    const consensus::GroupStatus* status = survey.status_on(node, id);
    if (const auto report = survey.nodes.find(node); report != survey.nodes.end() && report->second.stopped) {
      health.absent[node] = "stopped";
    } else if (!status) {
      health.absent[node] = survey.nodes.contains(node) ? "starting" : "down";
    } else if (std::string why = absence(node, *status, leader); !why.empty()) {
      health.absent[node] = std::move(why);
    }
  }
  return health;
}

void examine_table(Survey& survey, const partition::TableDef& table) {
  for (const partition::PartitionId id : table.group_ids()) {
    const auto history = table.relocations.find(id);
    const std::string name = partition::name_of_group(id);
    survey.groups.push_back(
        examine(survey, {table.id, id}, name + " of " + table.name, table.replicas(id),
                history == table.relocations.end() ? partition::Replicas() : history->second.leaving));
  }
}

// Any node may have these, even one that the catalog has let go.
void note_strays(Survey& survey) {
  std::map<consensus::GroupId, GroupHealth*> groups;
  for (GroupHealth& group : survey.groups) groups[group.id] = &group;
  for (const auto& [node, report] : survey.nodes) {
    for (const auto& [id, status] : report.replicas) {
      const auto group = groups.find(id);
      if (group == groups.end()) continue;
      group->second->moving |= status.needs_floor;
    }
  }
}

// `earlier` is settled.
void note_laggards(Survey& survey, const Survey& earlier) {
  std::map<consensus::GroupId, consensus::LogIndex> committed;
  for (const GroupHealth& group : earlier.groups)
    committed[group.id] = earlier.status_on(*group.leader, group.id)->commit_index;
  for (GroupHealth& group : survey.groups) {
    for (const Address& node : group.holders) {
      const consensus::GroupStatus* status = survey.status_on(node, group.id);
      if (status && status->applied_index < committed[group.id])
        group.absent.try_emplace(node, "catching up");
    }
  }
}

Task<> inspect_nodes(Rpc& rpc, Survey& survey) {
  const std::vector<catalog::NodeDef>& nodes = survey.state.nodes;
  co_await for_each_index(rpc.runtime(), nodes.size(), nodes.size(), [&](size_t i) -> Task<> {
    if (auto reply = co_await rpc.call(nodes[i].address, Inspect{}, kInspectTimeout))
      survey.nodes[nodes[i].address] = std::move(*reply);
  });
}

}  // namespace

const consensus::GroupStatus* Survey::status_on(const Address& node, consensus::GroupId id) const {
  const auto report = nodes.find(node);
  if (report == nodes.end()) return nullptr;
  const auto status = report->second.replicas.find(id);
  return status == report->second.replicas.end() ? nullptr : &status->second;
}

std::vector<Address> Survey::rejoining_nodes() const {
  std::vector<Address> rejoining;
  for (const catalog::NodeDef& node : state.nodes) {
    const auto report = nodes.find(node.address);
    if (report == nodes.end()) continue;
    if (report->second.doubted || report->second.catalog_version < state.version ||
        node.state == catalog::NodeState::kLost)
      rejoining.push_back(node.address);
  }
  return rejoining;
}

bool Survey::has_moves_ahead() const {
  return std::ranges::any_of(std::views::values(nodes), &Inspect::Reply::has_moves_ahead);
}

bool Survey::is_settled() const {
  const auto is_whole = [](const GroupHealth& group) {
    return group.leader && group.absent.empty() && !group.moving;
  };
  const auto is_astray = [](const Inspect::Reply& report) { return report.stopped || report.is_recovering; };
  return std::ranges::all_of(groups, is_whole) &&
         std::ranges::none_of(std::views::values(nodes), is_astray) && rejoining_nodes().empty() &&
         !has_moves_ahead();
}

Task<Survey> survey(Rpc& rpc, std::vector<Address> seeds, Duration timeout) {
  Survey survey{or_throw(co_await catalog::fetch_state(rpc, std::move(seeds), timeout, kEvenIfStopped))};
  const catalog::State& state = survey.state;
  co_await inspect_nodes(rpc, survey);
  // The seed may be cut off from the catalog.
  const auto version_of = [](const auto& report) { return report.second.catalog_version; };
  if (const auto newest = std::ranges::max_element(survey.nodes, {}, version_of);
      newest != survey.nodes.end() && version_of(*newest) > state.version) {
    if (Result<catalog::State> newer =
            co_await catalog::fetch_state(rpc, {newest->first}, 0s, kEvenIfStopped)) {
      survey = {std::move(*newer)};
      co_await inspect_nodes(rpc, survey);
    }
  }

  survey.groups.push_back(
      examine(survey, {catalog::kKeepers, 0}, "the catalog", state.keepers, state.keeper_history.leaving));
  for (const auto& [name, table] : state.tables) examine_table(survey, *table);
  note_strays(survey);
  co_return survey;
}

Task<Survey> await_health(Rpc& rpc, std::vector<Address> seeds, Duration limit) {
  Runtime& runtime = rpc.runtime();
  const Instant deadline = runtime.now() + limit;
  std::optional<Survey> first_settled;
  for (;; co_await sleep(runtime, kPollInterval)) {
    Survey now = co_await survey(rpc, seeds, std::max<Duration>(deadline - runtime.now(), 2s));
    if (!now.is_settled()) {
      first_settled.reset();
    } else {
      if (!first_settled) first_settled = now;
      note_laggards(now, *first_settled);
    }
    if (now.is_settled() || runtime.now() >= deadline) co_return now;
  }
}

}  // namespace millrace::node
