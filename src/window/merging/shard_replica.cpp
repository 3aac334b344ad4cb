#include "window/merging/shard_replica.h"

#include <spdlog/spdlog.h>

#include "catalog/model/shards.h"
#include "window/panes/filler.h"

namespace millrace::window {
namespace {

// Views tend to be created many at a time, and each new set reads whole windows of records.
constexpr Duration kPlanningPause = 200ms;
// Leaders keep sealed panes for much longer than this, so a follower that takes over reads no record again.
constexpr Duration kCopyEvery = 2s;
constexpr size_t kCopyBytesMax = size_t{16} << 20;
// Event time may run far faster than the clock.
constexpr Duration kShelvingPause = 5s;
// Restatements may never cease.
constexpr Duration kRestatedShelvingPause = 30s;
constexpr Duration kProbeEvery = 400ms;
constexpr Duration kIdleProbeEvery = 5s;
constexpr Duration kParentPanesKeptFor = 2min;

std::vector<ViewId> ids_of(std::span<const SharedView> views) {
  std::vector<ViewId> ids;
  for (const SharedView& view : views) ids.push_back(view->id());
  return ids;
}

// Null if it cannot run here. A set that is in use has shown that it can.
SharedPaneSet runnable(const Bytes& def, const std::map<ViewId, Member>& in_use) {
  try {
    auto set = std::make_shared<PaneSet>(from_bytes<PaneSetDef>(def));
    if (std::ranges::count(std::views::values(in_use), set->id, &Member::set) == 0)
      std::ignore = CompiledPaneSet(set->def);
    return set;
  } catch (const Error& error) {
    spdlog::error("a pane set cannot run, so its views are computed one by one: {}", error.message());
    return nullptr;
  }
}

// One shard's part of panes that were made for fewer shards.
PaneCopy narrowed(const SharedPaneSet& set, PaneCopy copy, Shard shard) {
  for (PackedPane& packed : copy.panes) {
    if (packed.cell_count == 0) continue;
    PaneStore store(set);
    store.add({&packed, 1});
    const SharedPanes panes = store.snapshot();
    const Pane& pane = *panes->list[0];
    PackedPane own = split(set->def, pane.range, pane.records, panes->keys.take(pane.groups),
                           *pane.sparse_states(), shard.count)[shard.index];
    packed.cell_count = own.cell_count;
    packed.cells = std::move(own.cells);
  }
  return copy;
}

}  // namespace

ShardReplica::Set::Set(const Context& context, Shard shard, SharedPaneSet set)
    : sealed_set(set), pane_files(context.runtime.disk(), shard, std::move(set)), charge(context) {}

ShardReplica::ShardReplica(const Context& context, partition::TableId table, Shard shard,
                           std::shared_ptr<partition::ShardGroup> group)
    : context_(context),
      table_(table),
      shard_(shard),
      group_(std::move(group)),
      clock_(context.partitions.clock(table)),
      planning_(context.runtime, 1),
      catalog_changed_(context.runtime),
      sets_changed_(context.runtime) {
  tasks_.spawn(follow_group());
  tasks_.spawn(follow_layout());
  tasks_.spawn(tend());
  tasks_.spawn(watch_gatherers());
}

void ShardReplica::stop() {
  tasks_.cancel();
  end_shard_leader();
}

void ShardReplica::follow_catalog(uint32_t shard_count) {
  catalog_changed_.notify();
  if (shard_count == shard_.count) return;
  end_shard_leader();
  parent_panes_ = {shard_, std::exchange(sets_, {}), context_.runtime.now() + kParentPanesKeptFor};
  shard_.count = shard_count;
  for (const auto& [id, set] : parent_panes_->sets) add_set(set->sealed_set.set());
  if (term_) start_shard_leader();
}

Task<> ShardReplica::follow_group() {
  while (true) {
    if (std::exchange(term_, group_->leading_in()) != term_) {
      end_shard_leader();
      if (term_) start_shard_leader();
    }
    co_await group_->changed().wait();
  }
}

void ShardReplica::start_shard_leader() {
  const auto on_sealed = [this](PaneSetId id, PaneCopy copy) { absorb(*sets_.at(id), std::move(copy)); };
  const auto on_short_of_memory = [this] { shard_leader_tasks_.spawn(ask_for_more_shards()); };
  shard_leader_ = std::make_shared<ShardLeader>(context_, table_, shard_,
                                                ShardLeader::Listener{on_sealed, on_short_of_memory});
  assign();
  shard_leader_tasks_.spawn(restore_sets());
}

void ShardReplica::end_shard_leader() {
  shard_leader_tasks_.cancel();
  unlogged_layout_ = {};
  if (shard_leader_) std::exchange(shard_leader_, nullptr)->stop();
}

Task<> ShardReplica::ask_for_more_shards() {
  const uint32_t count = 2 * shard_.count;
  if (count > catalog::shard_count_max(*context_.catalog.state())) co_return;
  spdlog::info("asking for {} shards, since a pane set is large for one of {}", count, shard_.count);
  std::ignore = co_await context_.catalog.change(catalog::AddShards{table_, count});
}

Task<std::optional<Bytes>> ShardReplica::answer(GetLayout request) {
  const Turns::Turn turn = co_await planning_.take();
  const std::shared_ptr<ShardLeader> shard_leader = shard_leader_;
  if (!shard_leader) co_return std::nullopt;
  const std::shared_ptr<const catalog::State> state = context_.catalog.state();
  const Layout layout = Layout::parse(unlogged_layout_.empty() ? group_->note() : unlogged_layout_);
  std::vector<SharedView> views = context_.views.of_table(table_);
  const bool is_laid_out = !layout.views.empty() && layout.views.back() >= request.newest_view;
  if (!is_laid_out && state->next_id <= std::to_underlying(request.newest_view))
    throw Error(sqlstate::kBusy, "the merger has yet to hear of the view");
  if (state->version < layout.catalog_version || ids_of(views) == layout.views) co_return to_bytes(layout);
  const Bytes next = co_await offload(context_.runtime, Priority::kRevision,
                                      [layout, views = std::move(views), version = state->version] {
                                        return to_bytes(revised(layout, views, version));
                                      });
  if (shard_leader_ != shard_leader) co_return std::nullopt;
  if (std::exchange(unlogged_layout_, next).empty()) shard_leader_tasks_.spawn(log_layout());
  co_return next;
}

Task<> ShardReplica::log_layout() {
  while (!unlogged_layout_.empty()) {
    const Bytes layout = unlogged_layout_;
    if (!co_await group_->write_note(layout)) {
      co_await sleep(context_.runtime, kCopyEvery);
    } else if (layout.view() == unlogged_layout_.view()) {
      unlogged_layout_ = {};
    }
  }
}

Task<> ShardReplica::follow_layout() {
  for (std::vector<SharedView> known;;) {
    std::vector<SharedView> views = context_.views.of_table(table_);
    if (views == known) {
      co_await catalog_changed_.wait();
      continue;
    }
    try {
      const GetLayout request{table_, views.empty() ? ViewId{} : views.back()->id()};
      const std::optional<Bytes> layout =
          views.empty() ? Bytes()
                        : co_await partition::ask_role(context_.router, table_, partition::shard_group(0),
                                                       kWaitMax, kAnswerTimeMax, [&] { return request; });
      if (layout) {
        const Layout parsed = Layout::parse(*layout);
        co_await adopt(parsed, views);
        // It may be another program's, which is replaced when the first shard's merger is upgraded.
        if (std::ranges::includes(parsed.views, ids_of(views))) known = std::move(views);
      }
    } catch (const Error& error) {
      spdlog::debug("could not get the table's pane sets: {}", error.message());
    }
    co_await sleep(context_.runtime, kPlanningPause);
  }
}

Task<> ShardReplica::adopt(Layout layout, std::vector<SharedView> views) {
  using Plan = std::pair<std::map<ViewId, Member>, std::vector<SharedPaneSet>>;
  auto [members, sets] = co_await offload(
      context_.runtime, Priority::kRevision,
      [layout = std::move(layout), views = std::move(views), before = planned_] {
        Plan plan;
        for (const SharedView& view : views) plan.first[view->id()] = {view};
        for (const Layout::Set& planned : layout.sets) {
          const auto is_here = [&](ViewId id) { return plan.first.contains(id); };
          if (std::ranges::none_of(planned.views, is_here)) continue;
          const SharedPaneSet set = runnable(planned.def, before);
          if (!set) continue;
          plan.second.push_back(set);
          for (const ViewId id : planned.views) {
            const auto member = plan.first.find(id);
            const auto known = before.find(id);
            if (member == plan.first.end()) continue;
            const bool is_same = known != before.end() && known->second.set == set->id &&
                                 known->second.view->def->plan == member->second.view->def->plan;
            member->second.binding =
                is_same ? known->second.binding : window::bind(member->second.view, *set);
            if (member->second.binding) member->second.set = set->id;
          }
        }
        return plan;
      });
  planned_ = std::move(members);
  for (SharedPaneSet& set : sets) {
    if (!sets_.contains(set->id)) add_set(std::move(set));
  }
  assign();
}

void ShardReplica::add_set(SharedPaneSet set) {
  const PaneSetId id = set->id;
  tasks_.spawn(load(sets_[id] = std::make_shared<Set>(context_, shard_, std::move(set))));
}

void ShardReplica::assign() {
  const auto through = [&](const Member& member) {
    return sets_.at(*member.set)->sealed_set.reach().through;
  };
  std::map<ViewId, Member> serving;
  std::set<PaneSetId> used;
  for (const auto& [id, planned] : planned_) {
    const auto old = serving_.find(id);
    const bool stays = old != serving_.end() && old->second.set && planned.set &&
                       through(planned) < floor_to(through(old->second), kLivePaneMax);
    const Member& member = serving[id] = stays ? old->second : planned;
    if (planned.set) used.insert({*planned.set, *member.set});
  }
  serving_ = std::move(serving);
  std::erase_if(sets_, [&](const auto& set) { return !used.contains(set.first); });
  if (!shard_leader_) return;
  std::vector<SharedPaneSet> sets;
  sets.reserve(sets_.size());
  for (const auto& [id, set] : sets_) sets.push_back(set->sealed_set.set());
  shard_leader_->assign(sets, serving_);
  sets_changed_.notify();
}

Task<> ShardReplica::tend() {
  while (true) {
    co_await sleep(context_.runtime, jittered(context_.runtime, kCopyEvery));
    if (const Address leader = group_->leader();
        !shard_leader_ && !leader.empty() && leader != context_.rpc.self()) {
      const auto all = std::views::values(sets_);
      for (const std::vector<SharedSet> sets(all.begin(), all.end()); co_await copy_from(leader, sets);)
        continue;
    }
    const auto is_moving = [&](const auto& view) { return view.second.set != serving_.at(view.first).set; };
    if (std::ranges::any_of(planned_, is_moving)) assign();
    const Instant now = context_.runtime.now();
    for (const auto& [id, set] : sets_) {
      if (set->state == Set::State::kReady && set->shelve_from <= now &&
          set->pane_files.is_due(set->sealed_set, set->shelved))
        tasks_.spawn(shelve(set));
    }
    if (parent_panes_ && now >= parent_panes_->until) parent_panes_.reset();
  }
}

// A dead gatherer, and then the dead leaders behind it, each take a second to find out, and a new link can
// take as long. So all three replicas keep their gatherers probed, and the merger goes the new way before a
// seal has to.
Task<> ShardReplica::watch_gatherers() {
  Rpc& rpc = context_.rpc;
  std::vector<Address> known;
  for (Duration pause = kProbeEvery;;) {
    co_await sleep(context_.runtime, pause);
    std::erase(known, rpc.self());
    co_await for_each_index(context_.runtime, known.size(), known.size(), [&](size_t i) -> Task<> {
      std::ignore = co_await rpc.call(known[i], SurveyRecords{.table = table_}, kWaitMax);
    });
    const size_t lost =
        std::ranges::count_if(known, [&](const Address& node) { return !rpc.can_reach(node); });
    const partition::TablePtr table = catalog::find(context_.catalog.state()->tables, table_);
    pause = kIdleProbeEvery;
    // A node that hears none of them is itself cut off, and would only dial their other replicas in vain.
    if (!table || (lost > 0 && lost == known.size())) continue;
    known = sets_.empty() ? std::vector<Address>() : gatherers_of(context_.router, *table, shard_);
    if (!known.empty()) pause = kProbeEvery;
    if (shard_leader_ && lost > 0) shard_leader_->refresh_now();
  }
}

Task<> ShardReplica::load(SharedSet set) {
  try {
    std::optional<PaneCopy> copy = co_await offload(
        context_.runtime, Priority::kPane, [pane_files = set->pane_files] { return pane_files.load(); });
    if (copy) {
      ++context_.runtime.metrics()["window_pane_sets_loaded_total"];
      set->shelved = copy->state.reach();
      absorb(*set, std::move(*copy));
    }
  } catch (const Error& error) {
    spdlog::warn("could not read the cached panes of set {}: {}", set->sealed_set.set()->name(),
                 error.message());
  }
  set->state = Set::State::kReady;
  sets_changed_.notify();
}

Task<> ShardReplica::shelve(SharedSet set) {
  const SealedPanes sealed_set = set->sealed_set;
  set->state = Set::State::kSaving;
  Duration pause =
      sealed_set.reach().restated == set->shelved.restated ? kShelvingPause : kRestatedShelvingPause;
  try {
    co_await offload(context_.runtime, Priority::kMerge,
                     [pane_files = set->pane_files, sealed_set] { pane_files.save(sealed_set); });
    set->shelved = sealed_set.reach();
  } catch (const Error& error) {
    spdlog::warn("could not cache the panes of set {}: {}", sealed_set.set()->name(), error.message());
    pause = 1min;
  }
  set->state = Set::State::kReady;
  set->shelve_from = context_.runtime.now() + pause;
}

void ShardReplica::add_pane_files_directories(std::set<std::string>& directories) const {
  for (const auto& [id, set] : sets_) directories.insert(set->pane_files.directory());
}

void ShardReplica::absorb(Set& set, PaneCopy copy) {
  set.sealed_set.absorb(std::move(copy));
  set.charge.set(set.sealed_set.memory_bytes());
}

// The smallest first, so that a large set holds up no other.
CopyPanes::Reply ShardReplica::answer(const CopyPanes& request) const {
  if (request.shard != shard_ && (!parent_panes_ || request.shard != parent_panes_->shard)) return {};
  std::multimap<size_t, std::pair<PaneSetId, PaneCopy>> by_size;
  for (const auto& [id, set] : request.shard == shard_ ? sets_ : parent_panes_->sets) {
    const auto asked = request.sets.find(id);
    const Reach reach = set->sealed_set.reach();
    if (asked == request.sets.end() || reach <= asked->second.reach || reach.through == kBeginningOfTime)
      continue;
    PaneCopy copy = set->sealed_set.copy_without(asked->second.ids, kCopyBytesMax);
    const size_t bytes = copy.bytes();
    by_size.emplace(bytes, std::pair(id, std::move(copy)));
  }
  CopyPanes::Reply reply;
  size_t total = 0;
  for (auto& [bytes, copy] : by_size) {
    total += bytes;
    if (total > kCopyBytesMax && !reply.empty()) break;
    reply.insert(std::move(copy));
  }
  return reply;
}

// False if that node has nothing more.
Task<bool> ShardReplica::copy_from(Address node, std::vector<SharedSet> sets) {
  std::erase_if(sets, [](const SharedSet& set) { return set->state == Set::State::kLoading; });
  if (sets.empty()) co_return false;
  CopyPanes request{table_, shard_};
  for (const SharedSet& set : sets) request.sets[set->sealed_set.set()->id] = set->sealed_set.had();
  Result<CopyPanes::Reply> reply = co_await context_.rpc.call(std::move(node), request, kAnswerTimeMax);
  if (!reply || request.shard != shard_) co_return false;
  bool has_moved = false;
  for (const SharedSet& set : sets) {
    const PaneSetId id = set->sealed_set.set()->id;
    const auto copy = reply->find(id);
    // A merger's sealed set follows its own panes alone.
    const bool is_merged_here = shard_leader_ && !shard_leader_->is_restoring(id);
    if (copy == reply->end() || is_merged_here || set->sealed_set.reach() != request.sets.at(id).reach)
      continue;
    ++context_.runtime.metrics()["window_pane_copies_total"];
    context_.runtime.metrics()["window_bytes_copied_total"] += copy->second.bytes();
    absorb(*set, std::move(copy->second));
    has_moved = true;
  }
  co_return has_moved;
}

Task<> ShardReplica::restore_sets() {
  // Whether a sealed set is recent enough depends on the watermark.
  while (clock_->reading().version == 0) co_await clock_->changed().wait();
  while (true) {
    std::vector<SharedSet> sets;
    for (const auto& [id, set] : sets_) {
      if (set->state != Set::State::kLoading && shard_leader_->is_restoring(id)) sets.push_back(set);
    }
    if (sets.empty()) {
      co_await sets_changed_.wait();
    } else {
      co_await restore(std::move(sets));
    }
  }
}

// A peer's panes, if it has any, spare reading whole windows of records again.
Task<> ShardReplica::restore(std::vector<SharedSet> sets) {
  restore_those(sets, true);
  try {
    for (const Address& peer : context_.router.table(table_)->holders(partition::shard_group(shard_.index))) {
      if (peer == context_.rpc.self() || !context_.rpc.can_reach(peer)) continue;
      while (co_await copy_from(peer, sets)) restore_those(sets, true);
    }
    co_await inherit(sets);
  } catch (const Error& error) {
    spdlog::debug("could not copy panes: {}", error.message());
  }
  restore_those(sets, false);
}

// Leaves the others in `sets`.
void ShardReplica::restore_those(std::vector<SharedSet>& sets, bool only_warm) {
  std::erase_if(sets, [&](const SharedSet& set) {
    const SealedPanes& sealed_set = set->sealed_set;
    if (only_warm && !is_warm(*sealed_set.set(), sealed_set.reach().through, clock_->reading().marks.seal()))
      return false;
    if (shard_leader_->is_restoring(sealed_set.set()->id)) shard_leader_->restore(sealed_set);
    return true;
  });
}

// After the table has gained shards, each has a part of the groups of one that there was before.
Task<> ShardReplica::inherit(std::vector<SharedSet> sets) {
  const partition::TablePtr table = context_.router.table(table_);
  if (table->former_shard_count == 0) co_return;
  const Shard former{shard_.index % table->former_shard_count, table->former_shard_count};
  for (const Address& node : table->holders(partition::shard_group(former.index))) {
    for (bool has_more = context_.rpc.can_reach(node); has_more && !sets.empty(); restore_those(sets, true)) {
      CopyPanes request{table_, former};
      for (const SharedSet& set : sets) request.sets[set->sealed_set.set()->id] = set->sealed_set.had();
      CopyPanes::Reply reply =
          (co_await context_.rpc.call(node, request, kAnswerTimeMax)).value_or(CopyPanes::Reply());
      has_more = !reply.empty();
      for (const SharedSet& set : sets) {
        const SharedPaneSet& def = set->sealed_set.set();
        if (!reply.contains(def->id)) continue;
        const Priority priority = reply[def->id].bytes() > kCopyBytesMax ? Priority::kScan : Priority::kPane;
        absorb(*set,
               co_await offload(context_.runtime, priority, [def, copy = reply[def->id], shard = shard_] {
                 return narrowed(def, copy, shard);
               }));
      }
    }
  }
}

}  // namespace millrace::window
