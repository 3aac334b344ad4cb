#include "cluster_sim/deployment.h"

#include <fmt/format.h>

#include "cluster_sim/timeline.h"
#include "publication/service.h"

namespace millrace::simulation {
namespace {

// About three seconds of the busiest scenario, in which each write takes a page.
constexpr uint64_t kLogHeadroomBytes = 1 << 20;

// Each record stands for a thousand, so that needless scans make a node late.
sim::Costs costs_of(const Handicap& handicap) {
  const Duration record = 200us * handicap.slowness;
  return {.cores = 2,
          .counted = {{"window_records_scanned_total", record},
                      {"window_changes_scanned_total", record},
                      {Scenario::kStolenMicros, 1us}}};
}

}  // namespace

Deployment::Deployment(sim::World& world, const Scenario& scenario)
    : destinations(world), lake_store(world), world_(world), scenario_(scenario) {
  while (size() < scenario.nodes) add_node();
}

void Deployment::add_node() {
  addresses_.push_back(fmt::format("n{}:1", size()));
  sim::MachineOptions options{.memory_bytes = scenario_.memory_bytes};
  if (scenario_.steady) options.costs = costs_of(scenario_.handicaps.at(size()));
  world_.add_node(addresses_.back(), options);
  nodes_.emplace_back();
  start(size() - 1);
}

void Deployment::set_handicaps(std::span<const Handicap> handicaps) {
  for (size_t index = 0; index < size(); ++index) {
    const Handicap handicap = index < handicaps.size() ? handicaps[index] : Handicap();
    machine(index).distance = handicap.distance;
    machine(index).slowness = handicap.slowness;
  }
}

void Deployment::start(size_t index) {
  sim::Machine& machine = this->machine(index);
  machine.start();
  metrics_.push_back(&machine.runtime().metrics());
  Slot& slot = nodes_[index];
  slot = {.run = slot.run + 1};

  node::Options options;
  options.catalog.join = addresses_;
  options.catalog.replace_after = scenario_.replace_after;
  options.log = {.log_bytes_max = scenario_.log_bytes_max,
                 .log_headroom_bytes = kLogHeadroomBytes,
                 .segment_bytes = scenario_.log_bytes_max / 4};
  options.trees = lsm::Tuning::tiny();
  options.trees.vacuum_after = 20s;
  // Otherwise a run's few records are all merged into one component, which retention never passes.
  if (scenario_.retention) options.trees.settled_rows_min = 32;
  options.change_logs = scenario_.change_logs;
  options.views = scenario_.view_tuning;
  if (scenario_.has_branches) options.flat_nodes_max = 0;
  options.scrub_every(scenario_.scrub_every);
  const backup::OpenStore open_store = [this, &runtime = machine.runtime()](const backup::Location&) {
    return std::make_unique<backup::MemoryStore>(runtime, objects);
  };
  try {
    slot.node =
        &machine.emplace<node::Node>(machine.runtime(), options, index % 2 == 0 ? open_store : nullptr);
    node::Node& node = *slot.node;
    // Every other node can remember only a few rows of a topic.
    machine.emplace<publication::Service>(
        publication::Surroundings{
            node.catalog, node.partitions, node.router, node.windows,
            destinations.connectors(machine.runtime()), std::nullopt,
            index % 2 == 0 ? size_t{4} << 10 : size_t{4} << 20,
            [this, &runtime = machine.runtime()](const std::string&) { return lake_store.open(runtime); }},
        node.groups, node.queries);
    slot.clients = &machine.emplace<TaskScope>();
  } catch (const Error& error) {
    machine.runtime().halt(error.message());
  }
}

void Deployment::spawn(size_t index, std::move_only_function<Task<>()> make) {
  machine(index).runtime().post(
      [clients = nodes_[index].clients, make = std::move(make)]() mutable { clients->spawn(make()); });
}

void Deployment::pause(size_t index) {
  machine(index).pause();
  nodes_[index].paused = true;
}

void Deployment::resume(size_t index) {
  if (std::exchange(nodes_[index].paused, false)) machine(index).resume();
}

std::shared_ptr<const catalog::State> Deployment::newest_catalog() {
  for (size_t index = 0; index < size(); ++index) {
    if (node(index) && node(index)->catalog.state()->version > newest_catalog_->version)
      newest_catalog_ = node(index)->catalog.state();
  }
  return newest_catalog_;
}

std::optional<size_t> Deployment::leader_of(consensus::GroupId group) const {
  for (size_t index = 0; index < size(); ++index) {
    const consensus::Group* replica =
        node(index) && !paused(index) ? node(index)->groups.find(group) : nullptr;
    if (replica != nullptr && replica->leading()) return index;
  }
  return std::nullopt;
}

std::optional<size_t> Deployment::index_of(const Address& address) const {
  const auto found = std::ranges::find(addresses_, address);
  return found == addresses_.end() ? std::nullopt : std::optional<size_t>(found - addresses_.begin());
}

void Deployment::note_ended_processes() {
  for (size_t index = 0; index < size(); ++index) {
    if (!machine(index).running() && !nodes_[index].down_since) nodes_[index].down_since = world_.elapsed();
  }
}

bool Deployment::was_down_to_one(Duration since) const {
  const size_t down = std::ranges::count_if(
      nodes_, [&](const Slot& slot) { return slot.down_since && *slot.down_since < since; });
  return down + 1 >= size();
}

std::string Deployment::trouble() const {
  std::string text;
  for (size_t index = 0; index < size(); ++index) {
    node::Node* running = node(index);
    if (running == nullptr) {
      text += fmt::format("\n  n{} is down: {}", index, machine(index).halt_reason());
      continue;
    }
    if (!running->ready() || !running->catalog.has_synced())
      text += fmt::format("\n  n{} is not ready", index);
    for (const consensus::GroupId id : running->groups.groups()) {
      const consensus::Group* group = running->groups.find(id);
      if (group == nullptr) continue;
      const consensus::GroupStatus status = group->status();
      if (status.waiting.empty()) continue;
      text += fmt::format("\n  n{} in group {}.{} (term {}, last {}, commit {}, voters {}, learners {}): {}",
                          index, id.table, id.index, status.term, status.last_index, status.commit_index,
                          fmt::join(status.members.voters, " "), fmt::join(status.members.learners, " "),
                          status.waiting);
    }
  }
  return text;
}

std::string Deployment::damage() const {
  std::string text;
  for (size_t index = 0; index < size(); ++index) {
    for (const auto& [path, file] : machine(index).volume().files()) {
      const bool is_scrap =
          path.ends_with(".spare") || path.ends_with(".new") || path.starts_with("trash/") || path == "probe";
      if (file->damaged_as == path && !is_scrap) text += fmt::format("\n  n{}'s {} is damaged", index, path);
    }
  }
  return text;
}

uint64_t Deployment::count_essential_changes() {
  uint64_t count = newest_catalog()->version;
  for (Metrics* metrics : metrics_)
    count += (*metrics)["raft_elections_total"] + (*metrics)["raft_membership_changes_total"];
  return count;
}

void Deployment::check_log_sizes() {
  // What may be written once a log is full: writes under way, a frame for each start, and essential changes.
  constexpr uint64_t kSlackBytes = 256 << 10;
  constexpr uint64_t kChangesInSlack = 32;
  // A node measures its log at each tick, and in the last may have taken a batch of a replica that catches
  // up.
  constexpr uint64_t kBatchBytes = 512 << 10;
  const uint64_t full_bytes = scenario_.log_bytes_max + kLogHeadroomBytes;
  for (size_t index = 0; index < size(); ++index) {
    Metrics& metrics = machine(index).runtime().metrics();
    const uint64_t bytes = metrics["log_bytes"];
    const uint64_t table_bytes = metrics["log_written_for_tables_bytes_total"];
    const uint64_t table_bytes_before = std::exchange(nodes_[index].table_bytes_seen, table_bytes);
    if (bytes > 0 && bytes <= full_bytes) overflows_.erase(index);
    const uint64_t largest = std::exchange(largest_logs_[index], std::max(largest_logs_[index], bytes));
    const bool is_new_run = bytes > 0 && !std::exchange(nodes_[index].log_was_measured, true);
    if (bytes <= full_bytes) continue;
    const uint64_t count = count_essential_changes();
    // An old disk brings back a log of a size that has passed this check already.
    const bool may_be_old = is_new_run && given_old_disks_.contains(index);
    const uint64_t start_bytes =
        std::min(bytes, std::max(full_bytes + kBatchBytes, may_be_old ? largest : 0));
    const auto [found, is_new] = overflows_.try_emplace(index, count, start_bytes);
    Overflow& overflow = found->second;
    if (!is_new) overflow.table_bytes += table_bytes - table_bytes_before;
    if (bytes <= overflow.start_bytes + kSlackBytes) continue;
    // Beyond the slack, each further essential change may take a page, and records nothing.
    const uint64_t changes = std::max(count - overflow.changes_before, kChangesInSlack) - kChangesInSlack;
    require(bytes <= overflow.start_bytes + kSlackBytes + changes * kDirectAlignment &&
                overflow.table_bytes <= kSlackBytes,
            "n{}'s log has grown to {} KiB, with {} for tables since it was full, and its limit is {}", index,
            bytes >> 10, overflow.table_bytes >> 10, scenario_.log_bytes_max >> 10);
  }
}

void Deployment::check_agreement() const {
  for (size_t index = 0; index < size(); ++index) {
    require(machine(index).runtime().metrics()["raft_divergences_total"] == 0,
            "n{} holds committed entries that its leader lacks", index);
  }
}

void Deployment::check_voters() {
  const partition::TablePtr readings = table();
  for (const auto& [partition, moved] : readings->relocations) {
    const consensus::GroupId id{readings->id, partition};
    const std::optional<size_t> leader = leader_of(id);
    if (!leader) continue;
    const consensus::Group& group = *node(*leader)->groups.find(id);
    if (consensus::EntryId{group.term(), group.applied()} < moved.floor) continue;  // It has been deposed.
    for (const Address& voter : group.members().voters)
      require(readings->is_held_by(voter, partition), "{} votes in group {} unknown to the catalog", voter,
              partition);
  }
}

Counters Deployment::counters() const {
  Counters totals;
  for (const Metrics* metrics : metrics_) {
    for (const auto& [name, value] : metrics->read()) {
      if (name.contains("_total")) totals[name] += value;
    }
  }
  return totals;
}

}  // namespace millrace::simulation
