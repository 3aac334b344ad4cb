#include "catalog/replication/incarnation_tracker.h"

#include <spdlog/spdlog.h>

#include "base/client_event.h"

namespace millrace::catalog {
namespace {

constexpr Duration kMeetPatience = 2s;
constexpr Duration kMeetPause = 200ms;  // Between two meetings with one node.
constexpr Duration kRound = 500ms;
constexpr size_t kMeetingsPerRound = 8;
// Commands that run at once may each store one, and only one of them is activated.
constexpr size_t kStoredPlansMax = 4;

}  // namespace

void IncarnationTracker::File::write(Disk& disk) {
  const std::scoped_lock lock(mutex);
  newest.write(disk);
}

IncarnationTracker::IncarnationTracker(Rpc& rpc, consensus::Host& groups, Copy& copy,
                                       std::vector<Address> join, Listener listener)
    : rpc_(rpc),
      groups_(groups),
      copy_(copy),
      join_(std::move(join)),
      listener_(std::move(listener)),
      began_without_copy_(copy.newest()->cluster == 0),
      state_(copy.newest()),
      identity_(Identity::read(rpc.runtime().disk()).value_or(Identity{})),
      changed_(rpc.runtime()) {
  if (has_cluster() && state_->cluster != 0 && state_->cluster != identity_.cluster)
    throw Error(sqlstate::kInvalidParameter, "the data directory has files of two clusters");
  file_->newest = identity_;
  apply_identity();
  if (stop()) spdlog::error("this node has stopped, and keeps its data: {}", stop()->reason);

  handlers_.push_back(rpc.serve<StorePlan>([this](Caller, StorePlan request) -> Task<std::monostate> {
    store_plan(std::move(request.plan));
    co_return {};
  }));
  handlers_.push_back(
      rpc.serve<ActivatePlan>([this](Caller caller, ActivatePlan request) -> Task<std::monostate> {
        const bool is_active = !incarnations().empty() && incarnations().back().id == request.incarnation;
        if (!is_active && !activate(request.incarnation))
          throw Error(sqlstate::kChangedMeanwhile, "node {} has taken the plan of another `recover`",
                      rpc_.self());
        if (!is_active && !host_of_client(caller.address).empty())
          rpc_.send(rpc_.self(), ClientEvent{ClientEvent::Kind::kRecovery, caller.address});
        co_return {};
      }));
  handlers_.push_back(rpc.serve<Meet>([this](Caller, Meet request) -> Task<Side> {
    learn_of(request.side);
    co_return side();
  }));
  handlers_.push_back(rpc.serve<ListTags>([this](Caller, ListTags) -> Task<ListTags::Reply> {
    co_return stop() || !has_cluster() ? ListTags::Reply() : tags_of(identity_.cluster, incarnations());
  }));
  rpc.on_stranger([this](const Address& peer) {
    if (rpc_.runtime().network().credentials(peer) == nullptr) tasks_.spawn(meet(peer));
  });
  copy.on_left_behind([this](consensus::Term term) {
    stop_for({.reason = "it has changes of the catalog that its cluster has lost", .left_behind_in = term});
  });
  groups.on_diverged([this](consensus::GroupId id) {
    const auto stop_next_turn = [](IncarnationTracker& self, consensus::GroupId group) -> Task<> {
      co_await sleep(self.rpc_.runtime(), 0s);
      self.stop_for({fmt::format("it holds saved writes that the leader of group {}.{} lacks", group.table,
                                 group.index)});
    };
    tasks_.spawn(stop_next_turn(*this, id));
  });
  tasks_.spawn(keep_up());
  tasks_.spawn(keep_file_young());
}

IncarnationTracker::~IncarnationTracker() {
  rpc_.on_stranger({});
  groups_.on_diverged([](consensus::GroupId /*group*/) {});
}

void IncarnationTracker::follow(StatePtr state) {
  state_ = std::move(state);
  if (state_->cluster == 0) return;
  if (!has_cluster()) {
    const auto founder = state_->first_lineages.find(rpc_.self());
    const bool is_founder = founder != state_->first_lineages.end() && founder->second == groups_.lineage();
    store_soon({.cluster = state_->cluster,
                .node = rpc_.self(),
                .first_table = began_without_copy_ && !is_founder ? state_->next_id : 0,
                .incarnations = state_->incarnations});
  } else if (identity_.node != rpc_.self()) {
    Identity renamed = identity_;
    renamed.node = rpc_.self();
    store_soon(std::move(renamed));
  }
  if (is_recovering()) groups_.set_rescues(rescues());
}

const RecoveryPlan* IncarnationTracker::unlogged_plan() const {
  return is_recovering() && !is_same(state_->incarnations, incarnations()) ? &*identity_.active_plan
                                                                           : nullptr;
}

void IncarnationTracker::store(Identity identity) {
  {
    const std::scoped_lock lock(file_->mutex);
    identity.write(rpc_.runtime().disk());
    file_->newest = identity;
  }
  identity_ = std::move(identity);
  is_unsaved_ = false;
  apply_identity();
}

void IncarnationTracker::store_soon(Identity identity) {
  try {
    store(identity);
  } catch (const Error& error) {
    if (!std::exchange(is_unsaved_, true))
      spdlog::warn("cannot record the node's identity: {}", error.message());
    identity_ = std::move(identity);
    apply_identity();
  }
}

void IncarnationTracker::apply_identity() {
  if (has_cluster()) rpc_.set_cluster(tag_of(identity_.cluster, incarnations()));
  rpc_.set_withdrawn(stop().has_value());
  copy_.require(is_recovering() ? incarnations().back().from_version : 0);
  groups_.set_first_table(identity_.first_table);
  groups_.set_rescues(rescues());
  groups_.set_stopped(stop().has_value());
  rpc_.runtime().metrics()["node_stopped"] = stop() ? 1 : 0;
  changed_.notify();
}

// The catalog goes first, so that no clock deletes by a retention that is not yet in doubt. The clocks go
// before the partitions, so that no view keeps what its table has lost.
std::map<consensus::GroupId, consensus::Rescue> IncarnationTracker::rescues() const {
  std::map<consensus::GroupId, consensus::Rescue> rescues;
  // The disk may otherwise be a copy from before they were carried out.
  if (!is_recovering() || identity_.activated_under != groups_.lineage()) return rescues;
  for (const auto& [id, group] : identity_.active_plan->groups) {
    const auto closed = state_->closed.find(id.table);
    const bool is_closed = closed != state_->closed.end() && closed->second.contains(id.index);
    const bool is_held = id.table != kKeepers && (unlogged_plan() != nullptr || is_closed);
    rescues[id] = {identity_.active_plan->term, group.voters, is_held};
  }
  return rescues;
}

// A rescue must not outlast its use: the replica may later be emptied, and would then be rescued again.
void IncarnationTracker::forget_finished_rescues() {
  if (!is_recovering() || unlogged_plan() != nullptr) return;
  Identity next = identity_;
  std::erase_if(next.active_plan->groups, [&](const auto& group) {
    const consensus::GroupId id = group.first;
    return groups_.is_rescued(id, next.active_plan->term) || groups_.find(id) == nullptr ||
           next.activated_under != groups_.lineage();
  });
  if (next.active_plan->groups.empty() && !copy_.is_unsaved()) next.active_plan.reset();
  if (next != identity_) store_soon(std::move(next));
}

void IncarnationTracker::store_plan(RecoveryPlan plan) {
  if (plan.cluster != identity_.cluster || !precedes(incarnations(), plan.incarnations) ||
      plan.incarnations.size() != incarnations().size() + 1)
    throw Error(sqlstate::kChangedMeanwhile, "node {} has been recovered meanwhile", rpc_.self());
  Identity next = identity_;
  if (next.stored_plans.size() == kStoredPlansMax) next.stored_plans.erase(next.stored_plans.begin());
  next.stored_plans.push_back(std::move(plan));
  store(std::move(next));
  ++rpc_.runtime().metrics()["recovery_plans_stored_total"];
}

bool IncarnationTracker::activate(uint64_t incarnation) {
  const auto plan = std::ranges::find(identity_.stored_plans, incarnation, [](const RecoveryPlan& stored) {
    return stored.incarnations.back().id;
  });
  if (plan == identity_.stored_plans.end()) return false;
  spdlog::warn("the cluster goes on in a new incarnation, without {}",
               plan->given_up.empty() ? "what it has lost" : fmt::to_string(fmt::join(plan->given_up, ", ")));
  store({.cluster = identity_.cluster,
         .node = identity_.node,
         .first_table = identity_.first_table,
         .incarnations = plan->incarnations,
         .active_plan = *plan,
         .activated_under = groups_.lineage()});
  ++rpc_.runtime().metrics()["recoveries_total"];
  listener_.on_activated();
  return true;
}

void IncarnationTracker::stop_for(Stop reason) {
  if (stop()) return;
  spdlog::error("this node stops, and keeps its data: {}", reason.reason);
  ++rpc_.runtime().metrics()["node_stops_total"];
  Identity next = identity_;
  next.stop = std::move(reason);
  store_soon(std::move(next));
}

Side IncarnationTracker::side() const {
  const State& state = *copy_.newest();
  const auto nodes = std::views::transform(state.nodes, &NodeDef::address);
  return {rpc_.self(), identity_.cluster, incarnations(), state.version, {nodes.begin(), nodes.end()},
          stop()};
}

// A plan is activated only once all its survivors have stored it, so one that has met it may join in.
void IncarnationTracker::learn_of(const Side& other) {
  if (!has_cluster() || other.cluster != identity_.cluster) return;
  if (precedes(incarnations(), other.incarnations)) activate(other.incarnations[incarnations().size()].id);
  if (std::optional<Stop> reason = stop_on_meeting(side(), other)) stop_for(std::move(*reason));
  if (other.stop && other.stop->left_behind_in != 0 && is_same(incarnations(), other.incarnations))
    listener_.on_peer_left_behind(other.stop->left_behind_in);
}

Task<> IncarnationTracker::meet(Address node) {
  if (!meeting_.insert(node).second) co_return;
  try {
    if (const Result<Side> other = co_await rpc_.call(node, Meet{side()}, kMeetPatience)) learn_of(*other);
  } catch (const Error& error) {
    spdlog::warn("cannot join the incarnation of node {}: {}", node, error.message());
  }
  co_await sleep(rpc_.runtime(), kMeetPause);
  meeting_.erase(node);
}

// A node that has stopped sends nothing else, so it calls on the others in turn. They may have to stop too.
Task<> IncarnationTracker::keep_up() {
  for (size_t turn = 0;; co_await sleep(rpc_.runtime(), kRound)) {
    while (!stop() && !is_recovering() && !is_unsaved_) co_await changed_.wait();
    if (is_unsaved_) store_soon(identity_);
    forget_finished_rescues();
    if (!stop()) continue;
    std::set<Address> known = side().nodes;
    known.insert(join_.begin(), join_.end());
    known.erase(rpc_.self());
    for (size_t left = std::min(known.size(), kMeetingsPerRound); left > 0; --left)
      tasks_.spawn(meet(*std::next(known.begin(), static_cast<ptrdiff_t>(turn++ % known.size()))));
  }
}

// In case the file has been damaged.
Task<> IncarnationTracker::keep_file_young() {
  Runtime& runtime = rpc_.runtime();
  for (;;) {
    co_await sleep(runtime, groups_.options().file_age_max);
    if (!has_cluster() || is_unsaved_) continue;
    try {
      co_await offload(runtime, Priority::kFlush,
                       [&disk = runtime.disk(), file = file_] { file->write(disk); });
    } catch (const Error& error) {
      spdlog::warn("cannot write the node's identity again: {}", error.message());
    }
  }
}

}  // namespace millrace::catalog
