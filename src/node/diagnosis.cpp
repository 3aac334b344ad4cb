#include "node/diagnosis.h"

#include "catalog/model/placement.h"

namespace millrace::node {
namespace {

using consensus::GroupStatus;
using Source = StuckGroup::Source;
using Statuses = std::map<Address, const GroupStatus*>;

Statuses statuses_of(const Survey& survey, consensus::GroupId id) {
  Statuses statuses;
  for (const Address& node : std::views::keys(survey.nodes)) {
    if (const GroupStatus* status = survey.status_on(node, id)) statuses[node] = status;
  }
  return statuses;
}

// How far a replica could carry its group by itself.
consensus::LogIndex reach_of(const GroupStatus& status) {
  return status.lacking ? status.durable_index : std::max(status.last_index, status.durable_index);
}

// An election goes by logs alone, and so may be won by one that is of no use.
bool no_log_suffices(const Statuses& statuses) {
  std::optional<consensus::LogIndex> logged;
  consensus::LogIndex needed = 0;
  for (const GroupStatus* status : std::views::values(statuses)) {
    if (!status->lacking) logged = std::max(logged.value_or(0), status->last_index);
    needed = std::max({needed, status->lacking.value_or(0), status->durable_index});
  }
  return !statuses.empty() && logged < needed;
}

// Whether it would not elect a leader by itself, though all its replicas answer.
bool needs_operator(const Statuses& statuses) {
  const auto each = std::views::values(statuses);
  const auto has_lost_most_disks = [&](const GroupStatus* status) {
    const std::vector<Address>& voters = status->members.voters;
    const auto is_emptied = [&](const Address& voter) {
      return statuses.contains(voter) && statuses.at(voter)->is_emptied;
    };
    return std::cmp_greater(2 * std::ranges::count_if(voters, is_emptied), voters.size());
  };
  return no_log_suffices(statuses) || std::ranges::all_of(each, &GroupStatus::behind_floor) ||
         std::ranges::any_of(each, &GroupStatus::awaits_rescue) ||
         std::ranges::any_of(each, has_lost_most_disks);
}

// On survivors that have no copy of it. A table's clock stays with its first partition.
void begin_again(StuckGroup& group, const Survey& survey, const Statuses& statuses) {
  std::vector<catalog::NodeDef> nodes = survey.state.nodes;
  std::erase_if(nodes, [&](const catalog::NodeDef& node) {
    return !survey.nodes.contains(node.address) || statuses.contains(node.address);
  });
  group.source = nodes.empty() ? Source::kNone : Source::kNothing;
  const size_t rotation = group.id.table + (group.id.index == partition::kClock ? 0 : group.id.index);
  group.voters = nodes.empty() ? partition::Replicas() : catalog::place_groups(nodes, 1, rotation).front();
}

void choose_voters(StuckGroup& group, const GroupHealth& health, const Survey& survey,
                   const Statuses& statuses) {
  if (no_log_suffices(statuses)) {
    const auto& best = *std::ranges::max_element(statuses, {}, [](const auto& replica) {
      return std::pair(!replica.second->damaged, reach_of(*replica.second));
    });
    group.source = Source::kFiles;
    group.voters = {best.first};
    if (best.second->damaged) begin_again(group, survey, statuses);
    std::ranges::remove_copy(std::views::keys(statuses), std::back_inserter(group.replaced),
                             best.second->damaged ? Address() : best.first);
    return;
  }
  for (const Address& node : std::views::keys(survey.nodes)) {
    if (statuses.contains(node) || std::ranges::count(health.holders, node) > 0) group.voters.push_back(node);
  }
  if (group.voters.empty()) return begin_again(group, survey, statuses);
  const auto is_trusted = [](const GroupStatus* status) {
    return status->role != GroupStatus::Role::kRecovering && !status->behind_floor;
  };
  if (std::ranges::none_of(std::views::values(statuses), is_trusted)) group.source = Source::kDoubtfulLog;
}

}  // namespace

Diagnosis::Diagnosis(Survey surveyed) : survey(std::move(surveyed)) {
  // One that has yet to get the catalog belongs to no incarnation, and joins the next by itself.
  std::set<Address> empty;
  for (const auto& [node, report] : survey.nodes) {
    if (report.stopped) stopped[node] = *report.stopped;
    if (report.catalog_version == 0) empty.insert(node);
  }
  all_have_stopped = stopped.size() + empty.size() == survey.nodes.size();
  std::erase_if(survey.nodes, [&](const auto& report) {
    return empty.contains(report.first) || (!all_have_stopped && stopped.contains(report.first));
  });
  for (const catalog::NodeDef& node : survey.state.nodes) {
    if (!survey.nodes.contains(node.address) && !node.is_given_up) silent.insert(node.address);
  }

  const auto note_heard = [&](const GroupStatus& status) {
    for (const Address& voter : status.members.voters) {
      if (silent.contains(voter) && !stopped.contains(voter) &&
          std::ranges::count(status.missing, voter) == 0)
        still_heard.insert(voter);
    }
  };
  for (const GroupHealth& health : survey.groups) {
    // Its leader may be one that counts as silent.
    if (health.leader && survey.nodes.contains(*health.leader)) {
      note_heard(*survey.status_on(*health.leader, health.id));
      continue;
    }
    const Statuses statuses = statuses_of(survey, health.id);
    StuckGroup group{health.id, health.name};
    for (const Address& holder : health.holders) {
      if (!survey.nodes.contains(holder)) group.gone.insert(holder);
    }
    for (const GroupStatus* status : std::views::values(statuses)) {
      note_heard(*status);
      for (const Address& voter : status->members.voters) {
        if (!survey.nodes.contains(voter)) group.gone.insert(voter);
      }
    }
    if (!all_have_stopped && group.gone.empty() && (statuses.empty() || !needs_operator(statuses))) continue;
    choose_voters(group, health, survey, statuses);
    stuck.push_back(std::move(group));
  }
}

bool Diagnosis::is_recovering() const {
  return std::ranges::any_of(std::views::values(survey.nodes), [](const Inspect::Reply& report) {
    return std::ranges::any_of(std::views::values(report.replicas), &GroupStatus::awaits_rescue);
  });
}

bool Diagnosis::holds_stuck_data(const Address& node) const {
  return std::ranges::any_of(stuck, [&](const StuckGroup& group) {
    const GroupStatus* status = survey.status_on(node, group.id);
    return status != nullptr && reach_of(*status) > 0;
  });
}

catalog::RecoveryPlan plan_recovery(const Diagnosis& diagnosis, Timestamp now,
                                    const std::function<uint64_t()>& random) {
  const catalog::State& state = diagnosis.survey.state;
  catalog::RecoveryPlan plan{state.cluster, state.incarnations, diagnosis.silent};
  const auto survivors = std::views::keys(diagnosis.survey.nodes);
  plan.incarnations.push_back({.from_version = state.version,
                               .survivors = {survivors.begin(), survivors.end()},
                               .is_chosen = diagnosis.all_have_stopped});
  const std::vector<Rpc::ClusterTag> earlier = catalog::tags_of(state.cluster, state.incarnations);
  do {
    plan.incarnations.back().id = random();
  } while (std::ranges::count(earlier, catalog::tag_of(state.cluster, plan.incarnations)) > 0);

  plan.term = std::max<int64_t>(micros(now), 0);
  for (const StuckGroup& group : diagnosis.stuck) {
    if (group.source == Source::kNone) continue;
    plan.groups[group.id] = {group.voters, group.source <= Source::kDoubtfulLog};
    for (const auto& [node, status] : statuses_of(diagnosis.survey, group.id))
      plan.term = std::max(plan.term, status->term + consensus::kTermsSkippedInDoubt);
  }
  return plan;
}

}  // namespace millrace::node
