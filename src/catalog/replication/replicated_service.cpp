#include "catalog/replication/replicated_service.h"

#include <spdlog/spdlog.h>

#include "base/finalized.h"
#include "base/handle.h"
#include "catalog/access/visible.h"
#include "catalog/model/schemas.h"
#include "catalog/model/search_path.h"
#include "catalog/replication/joining.h"
#include "catalog/replication/loss_announcer.h"
#include "catalog/replication/presence.h"
#include "consensus/protocol.h"
#include "partition/table/placement.h"

namespace millrace::catalog {
namespace {

constexpr Duration kSyncPatience = 2s;
// It comes in one reply. A call to a node that has gone silent fails sooner.
constexpr Duration kWholeCatalogPatience = 2min;
// Once the catalog is known to be down, each query should not wait to find that out again.
constexpr Duration kSyncPatienceWhileDown = 200ms;
constexpr Duration kChangePatience = 8s;
constexpr Duration kRetryPause = 20ms;
constexpr Duration kFoundingTime = 3s;
// Before `init`, every node of a large cluster is asking the same few, so they ask less and less often.
constexpr int kJoinTries = 3;
constexpr Duration kJoinPauseStep = 200ms;
constexpr Duration kJoinPauseMax = 3s;

bool has_rival(const State& state, const RecoveryPlan& plan) {
  return std::ranges::any_of(std::views::drop(plan.incarnations, std::ssize(state.incarnations)),
                             &Incarnation::is_chosen);
}

// The other history may go on publishing to the same destinations. No partition resumes before the plan is
// logged, so the publications are disabled first, by a change that every release applies alike.
Change next_step(const State& state, const RecoveryPlan& plan) {
  Together disabling;
  for (const auto& [name, found] : state.publications) {
    PublicationDef publication = *found;
    if (std::exchange(publication.is_enabled, false))
      disabling.steps.emplace_back(PutPublication{std::move(publication)});
  }
  if (has_rival(state, plan) && !disabling.steps.empty()) return disabling;
  return BeginIncarnation{plan};
}

// What is acknowledged must be on two disks. Groups that it makes need two founders too.
bool needs_two_keepers(const Change& change) {
  const auto has = [&]<class... Kinds>() { return (!steps_of_kind<Kinds>(change).empty() || ...); };
  return std::holds_alternative<AddShards>(change) ||
         has.operator()<CreateTable, CreateView, CreateReferenceTable, ReplaceReferenceTable>();
}

size_t bytes_of_rows(const Change& change) {
  size_t bytes = 0;
  for (const auto* step : steps_of_kind<CreateReferenceTable>(change))
    bytes += step->table.rows.memory_bytes();
  for (const auto* step : steps_of_kind<ReplaceReferenceTable>(change))
    bytes += step->table.rows.memory_bytes();
  return bytes;
}

// A reference table's rows go to the leader, to its followers, and then to every node, one after the other.
Duration patience_for(const State& state, const Change& change) {
  constexpr Duration kPerMebibyte = 500ms;
  const Duration collecting = dropped_with_receipts(state, change).empty() ? 0s : kReceiptsPatience;
  return kChangePatience + collecting + kPerMebibyte * static_cast<int64_t>(bytes_of_rows(change) >> 20);
}

std::unexpected<Error> overtaken() {
  return fail(sqlstate::kChangedMeanwhile, "another statement came first");
}

}  // namespace

ReplicatedService::ReplicatedService(Rpc& rpc, consensus::Host& groups, ServiceOptions options,
                                     CatalogReplica::Rules rules)
    : rpc_(rpc),
      runtime_(rpc.runtime()),
      groups_(groups),
      options_(std::move(options)),
      rules_(std::move(rules)),
      changes_(runtime_),
      copy_(runtime_, groups.options().file_age_max,
            std::bind_front(&ReplicatedService::log_new_shards, this),
            [this](StatePtr state) { publish(std::move(state)); }),
      tracker_(rpc, groups, copy_, options_.join,
               {.on_activated = [this] { publish(state_); },
                .on_peer_left_behind =
                    [this](consensus::Term term) {
                      if (keeper_) keeper_->hear_of_loss(term);
                    }}),
      announcer_(
          rpc, [this](const Announcement& announcement) { hear(announcement); },
          std::bind_front(&ReplicatedService::fetch_update, this)),
      run_(runtime_.random()) {
  options_.self.address = rpc.self();
  options_.self.lineage = groups.lineage();
  options_.self.memory_bytes = runtime_.memory().limit_bytes();
  options_.self.program = Program::of_this_process();
  groups.note_voters_current_at(Instant::min());
  first_version_ = copy_.newest()->version;
  state_ = std::make_shared<State>(State{.secured = options_.secured});
}

void ReplicatedService::start(Observer observer) {
  observer_ = std::move(observer);
  publish(copy_.newest());
  serve<Consult>();
  serve<OfferUpdate>();
  serve<AwaitVersion>();
  serve<AwaitDrops>();
  handlers_.push_back(rpc_.serve<Describe>(
      [this](Caller caller, Describe request) { return describe(std::move(caller), request); }));
  handlers_.push_back(
      rpc_.serve<Administer>([this](Caller caller, Administer request) -> Task<std::monostate> {
        co_await wrap_command_(caller, request, administer(request));
        co_return {};
      }));
  handlers_.push_back(rpc_.serve<CollectReceipts>([this](Caller /*caller*/, CollectReceipts request) {
    return collect_receipts(router_, router_.table(request.table));
  }));
  handlers_.push_back(
      rpc_.serve<ReadName>([this](Caller, ReadName) -> Task<Address> { co_return rpc_.self(); }));
  handlers_.push_back(
      rpc_.serve<CheckBareName>([this](Caller caller, CheckBareName request) -> Task<std::monostate> {
        std::ignore = co_await sync();
        check_bare_name(*state_, caller.user, request.text);
        co_return {};
      }));
  handlers_.push_back(rpc_.serve<HasLostNode>([this](Caller, HasLostNode request) -> Task<bool> {
    if (!state_->find_node(request.node)) co_return false;  // A client may not have other addresses dialled.
    if (rpc_.suspects(request.node)) co_return true;
    co_return (co_await rpc_.call(rpc_.self(), consensus::HasLost{request.node}, Rpc::kSilenceMax))
        .value_or(false);
  }));
  serve<CheckMembers>();
  serve<Inquire>();
  serve<Found>();
  handlers_.push_back(rpc_.listen<Sizes>([this](const Address& /*from*/, const Sizes& sizes) {
    if (rebalancer_) rebalancer_->hear_sizes(sizes.bytes);
  }));
  handlers_.push_back(rpc_.listen<Load>([this](const Address& from, Load load) {
    if (rebalancer_) rebalancer_->hear_load(from, std::move(load));
  }));
  handlers_.push_back(rpc_.listen<FloorsDue>([this](const Address& /*from*/, const FloorsDue& due) {
    if (rebalancer_) rebalancer_->hear_floors_due(due.groups);
  }));
  tasks_.spawn(tombstones_.sweep([this] { return keeper_ && keeper_->leading(); }));
  tasks_.spawn(keep_in_touch());
  tasks_.spawn(keep_asking_silent_nodes());
  tasks_.spawn(log_plan());
  tasks_.spawn(announce_losses(router_, *this, [this] { return keeper_ && keeper_->leading(); }));
}

template <class Request>
void ReplicatedService::serve() {
  handlers_.push_back(
      rpc_.serve<Request>([this](Caller, Request request) { return answer(std::move(request)); }));
}

// Of those that this node holds, in tables that it knows already. Returns whether there are any.
bool ReplicatedService::note_new_shards(const State& next) {
  bool has_any = false;
  for (const auto& [name, table] : next.tables) {
    partition::TablePtr known = find(state_->tables, name);
    if (!known || known->id != table->id) known = find(state_->tables, table->id);
    if (!known) continue;
    for (size_t index = known->shards.size(); index < table->shards.size(); ++index) {
      const partition::PartitionId shard = partition::shard_group(index);
      if (!table->is_held_by(rpc_.self(), shard)) continue;
      groups_.note_new(partition::group_id(table->id, shard));
      has_any = true;
    }
  }
  return has_any;
}

// After a restart with `next`, only the log could tell that they are new. A log that hangs must not stop the
// node from following the catalog.
Task<> ReplicatedService::log_new_shards(StatePtr next) {
  if (note_new_shards(*next)) co_await groups_.sync_log(runtime_.now() + 1s);
}

void ReplicatedService::publish(StatePtr state) {
  if (options_.secured) {
    const auto secured = std::make_shared<State>(*state);
    secured->secured = true;
    state = secured;
  }
  versions_.note(runtime_, state->version);
  note_new_shards(*state);
  state_ = state;
  tracker_.follow(state);
  try {
    if (CatalogReplica::must_hold(groups_, *state, rpc_.self())) {
      if (!keeper_)
        keeper_ = std::make_unique<CatalogReplica>(rpc_, groups_, copy_, announcer_, rules_, *state);
      keeper_->group().set_voters(state->keepers);
    } else if (keeper_ || has_synced_) {  // It may have stopped being one while it was down.
      rebalancer_.reset();
      keeper_.reset();
      CatalogReplica::erase(groups_);
    }
    observer_(*state);
  } catch (const Error& error) {
    runtime_.halt(error.message());
  }
  runtime_.metrics()["catalog_version"] = static_cast<int64_t>(state->version);
  changes_.notify();
}

void ReplicatedService::check_running() const {
  if (!stop()) return;
  throw Error(sqlstate::kUnavailable,
              "node {} has stopped, and keeps its data: {}. Only `millrace node --rejoin` or `millrace "
              "recover` ends that",
              rpc_.self(), stop()->reason);
}

void ReplicatedService::report_sizes(GroupBytes bytes) {
  if (!leader_.empty() && !bytes.empty()) rpc_.send(leader_, Sizes{std::move(bytes)});
}

void ReplicatedService::report_load(const Load& load) {
  if (!leader_.empty()) rpc_.send(leader_, load);
}

bool ReplicatedService::has_moves_ahead() const {
  return keeper_ && keeper_->group().leading() && (!rebalancer_ || rebalancer_->has_moves_ahead());
}

void ReplicatedService::hear(const Announcement& announcement) {
  if (copy_.newest()->cluster == 0 || stop()) return;
  leader_ = announcement.leader;
  is_down_ = false;
  if (!copy_.absorb(announcement.update) && !syncing_) tasks_.spawn(run_syncs());
}

Task<> ReplicatedService::keep_in_touch() {
  for (Duration join_pause{};;) {
    const bool may_ask =
        state_->cluster != 0 || (!options_.join.empty() && runtime_.now() >= founding_until_);
    if (!may_ask || !co_await sync()) {
      join_pause = std::min(join_pause + kJoinPauseStep, kJoinPauseMax);
      co_await changes_.wait_for(state_->cluster == 0 ? join_pause : heartbeat_interval(*state_) / 4);
      continue;
    }
    co_await announce_self();
    if (FloorsDue due{groups_.groups_needing_floors()}; !due.groups.empty() && !leader_.empty())
      rpc_.send(leader_, due);
    const Duration interval = heartbeat_interval(*state_);
    co_await groups_.voters_doubted().wait_for(interval -
                                               Duration(runtime_.random() % (interval / 4).count()));
  }
}

// One that missed the cluster's move to other nodes knows nobody to ask. It may even have been recovered, and
// then the two incarnations must meet. If it was removed meanwhile, only the addresses to join still name it.
Task<> ReplicatedService::keep_asking_silent_nodes() {
  for (consensus::Term asked_in = 0;;) {
    co_await sleep(runtime_, heartbeat_interval(*state_));
    if (!rebalancer_ || !keeper_->leading()) continue;
    // A new leader cannot tell yet which are silent.
    const bool is_new = std::exchange(asked_in, rebalancer_term_) != rebalancer_term_;
    std::vector<Task<>> comparisons;
    for (const NodeDef& node : rebalancer_->nodes_in_touch()) {
      if (is_new || node.state == NodeState::kLost) comparisons.push_back(compare_copies(node.address));
    }
    for (const Address& node : options_.join) {
      if (!state_->find_node(node)) comparisons.push_back(compare_copies(node));
    }
    co_await when_all(runtime_, std::move(comparisons));
  }
}

Task<> ReplicatedService::compare_copies(Address node) {
  const auto reply = co_await ask(node, std::nullopt, kSyncPatience);
  if (!reply || reply->version == 0) co_return;
  copy_.absorb(reply->update);
  if (reply->version < copy_.newest()->version)
    rpc_.send(node, Announcement{rpc_.self(), copy_.small_update_from(reply->version)});
}

// A node that an operator removes while it runs does not put itself back.
Task<> ReplicatedService::announce_self() {
  options_.self.lineage = groups_.lineage();
  NodeDef self = options_.self;
  if (const NodeDef* known = state_->find_node(self.address)) {
    was_member_ = true;
    self.state = known->state;
    is_introduced_ |= self.lineage == known->lineage;
    if (self == *known) co_return;
  } else if (was_member_) {
    co_return;
  }
  if (co_await change(PutNode{self})) is_introduced_ = true;
}

Task<> ReplicatedService::introduce_self() {
  if (!is_introduced_ && co_await sync()) co_await announce_self();
}

// Every survivor asks, so that none is needed for it.
Task<> ReplicatedService::log_plan() {
  for (;; co_await sleep(runtime_, kRetryPause)) {
    while (tracker_.unlogged_plan() == nullptr) co_await changes_.wait();
    if (has_rival(*state_, *tracker_.unlogged_plan()) && !co_await consult(std::nullopt, kChangePatience))
      continue;
    if (const RecoveryPlan* plan = tracker_.unlogged_plan())
      std::ignore = co_await consult(Proposal{runtime_.random(), next_step(*state_, *plan)}, kChangePatience);
  }
}

// With Proposal::judged_at, a leader of any release keeps out the statements of other nodes. This keeps out
// the transactions of this one.
Task<Result<>> ReplicatedService::propose(Proposal proposal, Instant asked_at) {
  const Duration patience = patience_for(*state_, proposal.change);
  if (!std::holds_alternative<Together>(proposal.change))
    co_return co_await consult(std::move(proposal), patience, asked_at);
  const bool goes_alone = proposal.judged_at.has_value();
  if (goes_alone && proposing_ > 0) co_return overtaken();
  ++proposing_;
  proposes_alone_ |= goes_alone;
  const auto ending = on_release([this, goes_alone] {
    --proposing_;
    proposes_alone_ &= !goes_alone;
    proposal_ended_.notify();
  });
  if (goes_alone) {
    // This also settles any that this node has left in doubt.
    if (const Result<> synced = co_await consult(std::nullopt, patience); !synced) co_return synced;
    if (state_->version != *proposal.judged_at) co_return overtaken();
  }
  while (proposes_alone_ && !goes_alone) co_await proposal_ended_.wait();
  co_return co_await consult(std::move(proposal), patience, asked_at);
}

Task<Result<>> ReplicatedService::make(Change change, std::optional<uint64_t> judged_at, Instant asked_at) {
  if (state_->cluster == 0) co_return fail(sqlstate::kUnavailable, "this node belongs to no cluster yet");
  const Result<> is_free = co_await tombstones_.await_named(names_given_by(change));
  if (!is_free) co_return is_free;
  if (!has_layout_8()) co_await add_receipts(router_, state_, change);  // A leader of 0.5.1 collects none.
  const StatePtr before = state_;
  const Result<> made =
      co_await propose({.id = runtime_.random(), .change = change, .judged_at = judged_at}, asked_at);
  if (!made) co_return made;
  const StatePtr after = state_;
  Result<> fenced = co_await await_fences(router_, before, after);
  if (!fenced) co_return fenced;
  fenced = co_await tombstones_.await_left_by(change, before->version);
  if (!fenced) co_return fenced;
  // Until now a partition could still renew a lease. A dropped user's tombstone has outlasted them already.
  if (steps_of_kind<DropUser>(change).empty() && may_take_a_right(*before, *after))
    co_await lease_.outlast_others(after);
  co_return {};
}

Task<Result<>> ReplicatedService::sync() {
  const Future<Result<>> synced = sync_waiters_.emplace_back(runtime_);
  Timer timer;
  const std::function<void()> give_up = [&] {
    if (runtime_.now() >= fetching_until_)
      return synced.set(fail(sqlstate::kUnavailable, "the catalog has no majority"));
    timer = runtime_.after(fetching_until_ - runtime_.now(), std::cref(give_up));
  };
  timer = runtime_.after(is_down_ ? kSyncPatienceWhileDown : kSyncPatience, std::cref(give_up));
  if (!syncing_) tasks_.spawn(run_syncs());
  co_return co_await synced;
}

Task<> ReplicatedService::sync_if_out_of_touch() {
  if (!is_down_ && runtime_.now() > std::max(in_touch_until_, fetching_until_)) std::ignore = co_await sync();
}

// A caller cannot share a round that began before it did.
Task<> ReplicatedService::run_syncs() {
  syncing_ = true;
  do {
    const auto waiters = std::exchange(sync_waiters_, {});
    const Instant asked_at = runtime_.now();
    const Result<> result = co_await consult(std::nullopt, kSyncPatience);
    if (result) {
      in_touch_until_ = asked_at + heartbeat_interval(*state_) * 3 / 2;
      lease_.renew(asked_at);
      groups_.note_voters_current_at(asked_at);
    }
    if (result && !std::exchange(has_synced_, true)) {
      if (state_->version != first_version_) doubted_until_ = runtime_.now() + consensus::kAnswerLifetime;
      publish(state_);
    }
    for (const auto& waiter : waiters) waiter.set(result);
  } while (!sync_waiters_.empty());
  syncing_ = false;
}

Task<Result<>> ReplicatedService::consult(std::optional<Proposal> proposal, Duration patience,
                                          Instant asked_at) {
  const Instant deadline = runtime_.now() + patience;
  // Whether a refusal as stale means only that it must be judged again. A try without a reply may yet count.
  bool may_be_overtaken = proposal && proposal->judged_at;
  for (int tries = 0; runtime_.now() < deadline && !stop(); ++tries) {
    if (tries > 1) co_await sleep(runtime_, std::min<Duration>(kRetryPause * tries, 200ms));
    const bool was_empty = copy_.newest()->cluster == 0;
    const Address asked = leader_.empty() ? next_to_ask() : leader_;
    if (asked.empty() || (was_empty && (tries >= kJoinTries || runtime_.now() < founding_until_))) break;
    if (!tracker_.has_cluster() && !co_await may_join_through(rpc_, asked, options_.join)) {
      leader_.clear();
      continue;
    }
    if (asked_at < runtime_.last_pause().ended) {
      proposal->judged_at = std::min(versions_.at(asked_at), proposal->judged_at.value_or(UINT64_MAX));
      may_be_overtaken = false;
    }
    // Machines' clocks run at slightly different rates.
    if (proposal)
      proposal->expiry = {leader_time_.run, leader_time_.at + (deadline - leader_time_heard_at_) * 9 / 10};
    const Result<Consult::Reply> reply =
        co_await ask(asked, proposal, was_empty ? kWholeCatalogPatience : patience);
    may_be_overtaken &= reply.has_value();
    const bool absorbed = reply && copy_.absorb(reply->update);
    if (!absorbed || !reply->confirmed) {
      leader_ = absorbed && reply->leader != asked ? reply->leader : "";
      if (!rpc_.can_reach(leader_)) rpc_.detour(leader_, asked);
      continue;
    }
    leader_ = asked;
    is_down_ = false;
    while (state_->version < reply->version) co_await changes_.wait();
    if (may_be_overtaken && reply->refusal && reply->refusal->message() == stale_request().message())
      co_return overtaken();
    if (reply->refusal) co_return std::unexpected(*reply->refusal);
    co_return {};
  }
  is_down_ = state_->cluster != 0;
  co_return fail(sqlstate::kUnavailable, "the catalog has no majority");
}

Task<Result<Consult::Reply>> ReplicatedService::ask(Address node, std::optional<Proposal> proposal,
                                                    Duration timeout) {
  Consult request{rpc_.self(), copy_.newest()->version, std::move(proposal)};
  request.takes_notice = copy_.newest()->cluster != 0;
  // A node that is reached only by a detour may know no way back to fetch a parcel.
  if (request.proposal && bytes_of_rows(request.proposal->change) > kWholeBytesMax && !rpc_.suspects(node)) {
    const Change change = std::exchange(request.proposal->change, Together());
    request.change = parcels_.offer(Parcels::Kind::kProposal, {request.proposal->id, 0},
                                    [&] { return to_stored(change); });
  }
  Result<Consult::Reply> reply = co_await rpc_.call(node, request, timeout);
  if (reply && reply->time) {
    leader_time_ = *reply->time;
    leader_time_heard_at_ = runtime_.now();
  }
  if (reply && reply->update.is_notice()) co_await fetch_update(node, reply->update.after);
  co_return reply;
}

Task<> ReplicatedService::fetch_update(Address node, uint64_t version) {
  const Semaphore::Permit turn = co_await fetching_.acquire();
  // A keeper soon has it from its log.
  const auto lacks_it = [&] { return copy_.newest()->version < version; };
  if (copy_.newest()->cluster == 0 || stop() || !lacks_it()) co_return;
  const Result<Parcel> parcel =
      co_await rpc_.call(node, OfferUpdate{copy_.newest()->version}, kChangePatience);
  if (!parcel) co_return;
  const Result<Bytes> update = co_await parcels_.fetch(node, *parcel, [&] {
    fetching_until_ = runtime_.now() + kSyncPatience;
    return lacks_it();
  });
  if (update && !stop()) copy_.absorb(from_stored<Update>(*update));
}

// The keepers in turn, and then others, in case all the keepers that this node knows have
// been replaced or are cut off from it. A peer may have joined since this node last saw the catalog.
Address ReplicatedService::next_to_ask() {
  const StatePtr& state = copy_.newest();
  std::vector<Address> candidates = state->keepers;
  const auto add_any_of = [&](const auto& nodes) {
    if (!nodes.empty()) candidates.push_back(nodes[runtime_.random() % nodes.size()]);
  };
  add_any_of(options_.join);
  add_any_of(std::views::transform(state->nodes, &NodeDef::address));
  add_any_of(groups_.peers_in_touch());
  // Asking a silent one costs a second. Suspecting it has it probed meanwhile.
  const auto is_silent = [&](const Address& node) { return !rpc_.can_reach(node) && rpc_.suspects(node); };
  if (!std::ranges::all_of(candidates, is_silent)) std::erase_if(candidates, is_silent);
  return candidates.empty() ? "" : candidates[guesses_++ % candidates.size()];
}

Task<Consult::Reply> ReplicatedService::answer(Consult request) {
  check_running();
  const uint64_t version = request.version;
  // It would take the catalog's incarnation for the present one.
  if (version == 0 && tracker_.unlogged_plan() != nullptr)
    throw Error(sqlstate::kUnavailable, "the cluster is being recovered");
  if (const auto leads = [this] { return keeper_ && keeper_->leading(); }; request.change && leads()) {
    request.proposal.value().change =
        from_stored<Change>(or_throw(co_await parcels_.fetch(request.from, *request.change, leads)));
  }
  const bool takes_notice = request.takes_notice;
  const Result<std::optional<Error>> outcome = co_await decide(std::move(request));
  co_return Consult::Reply{
      .update = takes_notice ? copy_.small_update_from(version) : copy_.update_from(version),
      .confirmed = outcome.has_value(),
      .version = copy_.newest()->version,
      .refusal = outcome.value_or(std::nullopt),
      .leader = keeper_ ? keeper_->group().leader().value_or("") : leader_,
      .time = keeper_ && keeper_->leading() ? std::optional(LeaderTime{run_, runtime_.now()}) : std::nullopt};
}

Task<Result<std::optional<Error>>> ReplicatedService::decide(Consult request) {
  if (!keeper_ || !keeper_->leading()) {
    rebalancer_.reset();
    co_return fail(sqlstate::kUnavailable, "this node does not lead the catalog");
  }
  if (!rebalancer_ || rebalancer_term_ != keeper_->group().term()) {
    rebalancer_term_ = keeper_->group().term();
    rebalancer_.emplace(rpc_, *this, options_.replace_after, options_.slack_bytes);
  }
  rebalancer_->hear_from(request.from);

  // Once a read has shown that a change in doubt was not made, it must never be.
  if (request.proposal ? request.proposal->expiry.run != run_ || request.proposal->expiry.at <= runtime_.now()
                       : keeper_->has_overdue_proposal())
    co_return fail(sqlstate::kUnavailable, "a proposal is overdue");
  if (!request.proposal) {
    const Result<consensus::LogIndex> confirmed = co_await keeper_->group().read_index();
    if (!confirmed) co_return std::unexpected(confirmed.error());
    co_return std::nullopt;
  }
  if (keeper_->group().is_alone() && needs_two_keepers(request.proposal->change)) {
    co_return Error(sqlstate::kUnavailable,
                    "the cluster has one node left, and saves nothing until a second has joined it");
  }
  const Result<> placed =
      place_new_tables(rebalancer_->nodes_in_touch(), state_->next_id, request.proposal->change);
  if (!placed) co_return placed.error();
  if (dropped_with_receipts(*copy_.newest(), request.proposal->change).empty())
    co_return co_await keeper_->propose(std::move(*request.proposal), request.from);
  // A broken link ends this task, while the drop may still be committed.
  const Future<CatalogReplica::Verdict> verdict(runtime_);
  tasks_.spawn(propose_drop(std::move(*request.proposal), request.from, verdict));
  co_return co_await verdict;
}

// The receipts are collected and proposed within one term. So a drop has every receipt that was logged before
// a leader answered AwaitDrops.
Task<> ReplicatedService::propose_drop(Proposal proposal, Address origin,
                                       Future<CatalogReplica::Verdict> verdict) {
  const consensus::Term term = keeper_->group().term();
  const StatePtr state = copy_.newest();
  const auto ending =
      on_release([this, drop = drops_.insert(drops_.end(), dropped_with_receipts(*state, proposal.change))] {
        drops_.erase(drop);
        drop_ended_.notify();
      });
  // Only a table in state() can be asked for its receipts.
  const Instant deadline = runtime_.now() + kSyncPatience;
  while (state_->version < state->version && runtime_.now() < deadline)
    co_await changes_.wait_until(deadline);
  co_await add_receipts(router_, state, proposal.change);
  if (!keeper_ || !keeper_->leading() || keeper_->group().term() != term ||
      proposal.expiry.at <= runtime_.now())
    co_return verdict.set(fail(sqlstate::kUnavailable, "a proposal is overdue"));
  verdict.set(co_await keeper_->propose(std::move(proposal), std::move(origin)));
}

Task<bool> ReplicatedService::answer(AwaitDrops request) {
  check_running();
  while (std::ranges::count(drops_ | std::views::join, request.table, &partition::TableDef::id) > 0)
    co_await drop_ended_.wait();
  if (!keeper_ || !keeper_->leading())
    throw Error(sqlstate::kUnavailable, "this node does not lead the catalog");
  or_throw(co_await keeper_->group().read_index());
  co_return find(copy_.newest()->tables, request.table) != nullptr;
}

Task<Parcel> ReplicatedService::answer(OfferUpdate request) {
  check_running();
  const Update update = copy_.update_from(request.version);
  co_return parcels_.offer(Parcels::Kind::kUpdate,
                           {update.whole ? 0 : request.version, copy_.newest()->version},
                           [&] { return to_stored(update); });
}

Task<std::monostate> ReplicatedService::answer(AwaitVersion request) {
  if (state_->version < request.version) or_throw(co_await sync());
  co_return {};
}

Task<State> ReplicatedService::describe(Caller caller, Describe request) {
  if (state_->cluster == 0) {
    throw Error(sqlstate::kUnavailable, "node {} belongs to no cluster yet; `millrace init` forms one",
                rpc_.self());
  }
  if (!request.even_if_stopped) check_running();
  if (request.whole) {
    or_throw(co_await sync());
    if (caller.layout_max < state_->layout) {
      throw Error(sqlstate::kUnsupported,
                  "the cluster's upgrade is finalized, so this command needs the program of release {}",
                  release());
    }
    co_return for_backup(*state_);
  }
  // Without the catalog's majority, what this node knows is still good enough to write and read by.
  std::ignore = co_await sync();
  // Judging thousands of plain views takes a while.
  const auto show = [user = caller.user, state = state_] { return visible_to(user, *state); };
  State shown = caller.user.empty() ? show() : co_await offload(runtime_, Priority::kIntake, show);
  if (caller.layout_max < 9) disguise_new_types(shown);
  if (caller.layout_max < 8 && shown.has_schemas()) unquote_names(shown);
  shown.incarnations = tracker_.incarnations();
  co_return shown;
}

Task<> ReplicatedService::administer(Administer request) {
  if (auto* create = std::get_if<CreateTable>(&request.change)) {
    create->table.partitions.clear();
    create->table.relocations.clear();
    create->table.shards.clear();
    create->table.former_shard_count = 0;
  }
  or_throw(co_await change_for_request(
      std::visit([](auto held) { return Change(std::move(held)); }, request.change),
      runtime_.last_pause().date_input(runtime_.now())));
}

Task<CheckMembers::Reply> ReplicatedService::answer(CheckMembers request) {
  consensus::Group* group = groups_.find(request.group);
  if (!group) co_return {};
  CheckMembers::Reply reply{.has_leader = group->leader().has_value(), .is_full = groups_.is_full()};
  if (state_->version < request.version || !co_await group->read_index()) co_return reply;
  group = groups_.find(request.group);
  if (group == nullptr) co_return reply;
  reply.floor = group->floor_with(request.members);
  co_return reply;
}

bool ReplicatedService::is_empty() const {
  return !tracker_.has_cluster() && copy_.newest()->cluster == 0 && groups_.groups().empty() &&
         !runtime_.disk().exists(Copy::kPath);
}

Task<Inquire::Reply> ReplicatedService::answer(Inquire /*request*/) {
  if (is_empty()) founding_until_ = runtime_.now() + kFoundingTime;
  co_return Inquire::Reply{options_.self, is_empty(), run_};
}

Task<std::monostate> ReplicatedService::answer(Found request) {
  if (copy_.newest()->cluster != request.state->cluster) {
    if (!is_empty())
      throw Error(sqlstate::kDuplicateObject, "node {} has just joined another cluster", rpc_.self());
    if (request.run != run_) {
      throw Error(sqlstate::kInvalidParameter, "node {} changed while the cluster was being formed",
                  rpc_.self());
    }
    spdlog::info("founding a cluster of {} nodes", request.state->nodes.size());
    first_version_ = request.state->version;
    copy_.advance(request.state);
  }
  while (state_->cluster == 0) co_await changes_.wait();
  co_return {};
}

}  // namespace millrace::catalog
