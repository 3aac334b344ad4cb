#include "consensus/tests/cluster.h"

#include "base/spare_files.h"

#include <fmt/format.h>

namespace millrace::consensus {
namespace {

std::vector<size_t> founders(uint32_t group) { return {group % 3, (group + 1) % 3, (group + 2) % 3}; }

std::vector<Address> addresses(const std::vector<size_t>& nodes) {
  std::vector<Address> addresses;
  std::ranges::transform(nodes, std::back_inserter(addresses), &Cluster::address);
  return addresses;
}

}  // namespace

Cluster::Cluster(ClusterOptions options)
    : world(options.seed), options_(options), hosts_(options.nodes), ledgers_(options.nodes) {
  for (uint32_t group = 0; group < options.groups; ++group)
    placements_.push_back({founders(group), {}, {0, 1, 2}});
  for (size_t node = 0; node < options.nodes; ++node) {
    sim::Machine& added = world.add_node(address(node));
    if (!options.allocates_ahead) added.disk_faults.unwritable_prefix = SpareFiles::kFolder;
  }
  for (size_t node = 0; node < options.nodes; ++node) start_host(node);
  for (size_t node = 0; node < 3 && options.knows_founders; ++node)
    first_lineages_[address(node)] = host(node).lineage();
  for (size_t node = 0; node < options.nodes; ++node) open_ledgers(node);
}

void Cluster::start(size_t node) {
  machine(node).start();
  start_host(node);
  if (up(node)) open_ledgers(node);
}

void Cluster::start_host(size_t node) {
  sim::Machine& machine = this->machine(node);
  metrics_.push_back(&machine.runtime().metrics());
  hosts_[node] = nullptr;
  ledgers_[node].clear();
  try {
    hosts_[node] = &machine.emplace<Host>(machine.emplace<Rpc>(machine.runtime()), options_.host);
  } catch (const Error& error) {
    machine.runtime().halt(error.message());
  }
}

void Cluster::replace_disk(size_t node) {
  machine(node).wipe_disk();
  with_new_disks_.insert(node);
  start(node);
}

void Cluster::rescue(const std::vector<size_t>& voters, uint32_t group) {
  const Rescue rescue{static_cast<Term>(micros(machine(voters.front()).runtime().wall_time())),
                      addresses(voters)};
  for (size_t node = 0; node < options_.nodes; ++node) {
    if (up(node)) host(node).set_rescues({{{1, group}, rescue}});
  }
}

void Cluster::open_ledgers(size_t node) {
  host(node).set_first_table(with_new_disks_.contains(node) ? 2 : 0);
  for (uint32_t id = 0; id < options_.groups; ++id) {
    const GroupOptions options{.first_members = addresses(founders(id)), .first_lineages = first_lineages_};
    ledgers_[node].push_back(
        &machine(node).emplace<Ledger>(host(node), GroupId{1, id}, options, histories_[id]));
    group(node, id).set_voters(addresses(voters(id)));
  }
}

void Cluster::set_voters(uint32_t id, const std::vector<size_t>& nodes) {
  placements_[id].voters = nodes;
  placements_[id].holders.insert(nodes.begin(), nodes.end());
  for (size_t node = 0; node < options_.nodes; ++node) {
    if (up(node)) group(node, id).set_voters(addresses(nodes));
  }
}

bool Cluster::lay_floor(uint32_t id) {
  const std::optional<size_t> node = leader(id);
  const std::optional<EntryId> floor =
      node ? group(*node, id).floor_with(addresses(voters(id))) : std::nullopt;
  Placement& placement = placements_[id];
  if (!floor || *floor < placement.floor) return false;
  placement.floor = *floor;
  placement.holders = {placement.voters.begin(), placement.voters.end()};
  return true;
}

void Cluster::inform(size_t node, uint32_t id) {
  host(node).raise_floor({1, id}, placements_[id].floor);
  const bool is_wanted = placements_[id].holders.contains(node) ||
                         host(node).must_keep({1, id}, {.floor = placements_[id].floor});
  if (!is_wanted && group(node, id).next_index() > 1) ledger(node, id).start_over();
  group(node, id).set_voters(addresses(voters(id)));
}

bool Cluster::move(const std::vector<size_t>& nodes, uint32_t id) {
  set_voters(id, nodes);
  if (!world.run_until([&] { return lay_floor(id); }, 30s)) return false;
  for (size_t node = 0; node < options_.nodes; ++node) {
    if (up(node)) inform(node, id);
  }
  world.run_for(100ms);
  return true;
}

std::map<std::string, int64_t> Cluster::metrics() const {
  std::map<std::string, int64_t> totals;
  for (const Metrics* metrics : metrics_) {
    for (const auto& [name, value] : metrics->read()) totals[name] += value;
  }
  return totals;
}

std::optional<size_t> Cluster::leader(uint32_t id) {
  std::optional<size_t> best;
  for (size_t node = 0; node < options_.nodes; ++node) {
    if (up(node) && group(node, id).leading() &&
        (!best || group(node, id).term() > group(*best, id).term())) {
      best = node;
    }
  }
  return best;
}

bool Cluster::write(const std::string& command, uint32_t id, Duration limit) {
  for (const Duration deadline = world.elapsed() + limit; world.elapsed() < deadline; world.run_for(1ms)) {
    const std::optional<size_t> node = leader(id);
    if (!node) continue;
    const LogIndex index = group(*node, id).propose(Bytes::copy_of(command));
    const auto& commands = histories_[id].commands;
    world.run_until([&] { return commands.contains(index) || leader(id) != node; },
                    deadline - world.elapsed());
    if (commands.contains(index) && commands.at(index) == command) return true;
  }
  return false;
}

bool Cluster::converged() {
  for (uint32_t id = 0; id < options_.groups; ++id) {
    if (leader(id) != voters(id).front()) return false;
    for (const size_t node : voters(id)) {
      if (!up(node) || !group(node, id).status().waiting.empty()) return false;
      const Membership members = group(node, id).members();
      if (members.voters != addresses(voters(id)) || !members.learners.empty()) return false;
      if (members != group(*leader(id), id).members()) return false;
      if (ledger(node, id).commands() != histories_[id].commands) return false;
    }
  }
  return true;
}

bool Cluster::converge(Duration limit) {
  const Duration deadline = world.elapsed() + limit;
  while (!converged() && world.elapsed() < deadline) world.run_for(50ms);
  return converged();
}

std::string Cluster::describe() {
  std::string text;
  for (uint32_t id = 0; id < options_.groups; ++id) {
    text += fmt::format("group {} wants {}\n", id, fmt::join(voters(id), " "));
    for (size_t node = 0; node < options_.nodes; ++node) {
      if (!up(node)) continue;
      const GroupStatus status = group(node, id).status();
      text += fmt::format("  n{}: term {} leader {} last {} commit {} applied {} voters {} learners {}: {}\n",
                          node, status.term, status.leader.value_or("-"), status.last_index,
                          status.commit_index, status.applied_index, fmt::join(status.members.voters, ","),
                          fmt::join(status.members.learners, ","), status.waiting);
    }
  }
  return text;
}

}  // namespace millrace::consensus
