#include "node/survey.h"

#include "catalog/change.h"
#include "catalog/client.h"

namespace millrace::node {
namespace {

using Role = consensus::GroupStatus::Role;

constexpr Duration kInspectTimeout = 3s;
// A replica that is further behind than this is still catching up.
constexpr consensus::LogIndex kLagEntriesMax = 256;

const consensus::GroupStatus* status_on(const Survey& survey, const Address& node, consensus::GroupId id) {
  const auto report = survey.nodes.find(node);
  if (report == survey.nodes.end()) return nullptr;
  const auto status = report->second.replicas.find(id);
  return status == report->second.replicas.end() ? nullptr : &status->second;
}

GroupHealth examine(const Survey& survey, consensus::GroupId id, std::string name,
                    const partition::Replicas& replicas, const partition::Replicas& leaving) {
  GroupHealth health{id, std::move(name), !leaving.empty()};
  const consensus::GroupStatus* leader = nullptr;
  partition::Replicas holders = replicas;
  holders.insert(holders.end(), leaving.begin(), leaving.end());
  for (const Address& node : holders) {
    const consensus::GroupStatus* status = status_on(survey, node, id);
    if (!status || status->role != Role::kLeader || (leader && leader->term > status->term)) continue;
    if (2 * status->missing.size() >= status->members.voters.size()) continue;
    leader = status;
    health.leader = node;
  }
  for (const Address& node : replicas) {
    const consensus::GroupStatus* status = status_on(survey, node, id);
    if (!status) {
      health.absent[node] = survey.nodes.contains(node) ? "starting" : "down";
    } else if (status->role == Role::kRecovering || !status->waiting.empty()) {
      health.absent[node] = status->waiting.empty() ? "recovering" : status->waiting;
    } else if (leader && status->applied_index + kLagEntriesMax < leader->commit_index) {
      health.absent[node] = "catching up";
    }
  }
  return health;
}

void examine_table(Survey& survey, const partition::TableDef& table) {
  std::vector<partition::PartitionId> ids = table.partition_ids();
  ids.push_back(partition::kClock);
  for (const partition::PartitionId id : ids) {
    const auto history = table.relocations.find(id);
    const std::string name = id == partition::kClock ? "the clock" : fmt::format("partition {}", id);
    survey.groups.push_back(
        examine(survey, {table.id, id}, name + " of " + table.name, table.replicas(id),
                history == table.relocations.end() ? partition::Replicas() : history->second.leaving));
  }
}

}  // namespace

bool Survey::is_settled() const {
  return std::ranges::all_of(
      groups, [](const GroupHealth& group) { return group.leader && group.absent.empty() && !group.moving; });
}

Task<Survey> survey(Rpc& rpc, std::vector<Address> seeds, Duration timeout) {
  Survey survey{or_throw(co_await catalog::fetch_state(rpc, std::move(seeds), timeout))};
  const catalog::State& state = survey.state;
  const auto inspect = [&](Address node) -> Task<> {
    if (auto reply = co_await rpc.call(node, Inspect{}, kInspectTimeout))
      survey.nodes[node] = std::move(*reply);
  };
  std::vector<Task<>> inspections;
  inspections.reserve(state.nodes.size());
  for (const catalog::NodeDef& node : state.nodes) inspections.push_back(inspect(node.address));
  co_await when_all(rpc.runtime(), std::move(inspections));

  survey.groups.push_back(
      examine(survey, {catalog::kKeepers, 0}, "the catalog", state.keepers, state.keeper_history.leaving));
  for (const auto& [name, table] : state.tables) examine_table(survey, *table);
  co_return survey;
}

}  // namespace millrace::node
