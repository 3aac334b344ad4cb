#include "window/merging/shard_replica.h"

#include <spdlog/spdlog.h>

#include "catalog/model/shards.h"
#include "window/merging/purge.h"
#include "window/scan/filler.h"

namespace millrace::window {
namespace {

// The layout also changes without the catalog, when another merger plans it.
constexpr Duration kLayoutAskedEvery = 5s;
// Change logs reach back much further than this, so a follower that takes over needs only a slice and deltas.
constexpr Duration kCopyEvery = 2s;
constexpr size_t kCopyBytesMax = size_t{16} << 20;
// Event time may run far faster than the clock.
constexpr Duration kSavingPause = 5s;
// Restatements may never cease.
constexpr Duration kRestatedSavingPause = 30s;
constexpr Duration kProbeEvery = 400ms;
constexpr Duration kIdleProbeEvery = 5s;
constexpr Duration kParentPanesKeptFor = 2min;

// Null if it cannot run here.
SharedPaneSet runnable(const Bytes& def) {
  try {
    auto set = std::make_shared<PaneSet>(from_bytes<PaneSetDef>(def));
    std::ignore = CompiledPaneSet(set->def);
    return set;
  } catch (const Error& error) {
    spdlog::error("a pane set cannot run, so its views are computed one by one: {}", error.message());
    return nullptr;
  }
}

// One shard's part of panes that were made for fewer shards.
PaneCopy narrowed(const SharedPaneSet& set, PaneCopy copy, Shard shard) {
  for (PackedPane& pane : copy.panes) pane = part_of(set->def, std::move(pane), shard.index, shard.count);
  return copy;
}

}  // namespace

ShardReplica::ShardReplica(const Context& context, partition::TableId table, Shard shard,
                           std::shared_ptr<partition::ShardGroup> group)
    : context_(context),
      table_(table),
      shard_(shard),
      group_(std::move(group)),
      clock_(context.partitions.clock(table)),
      catalog_changed_(context.runtime),
      sets_changed_(context.runtime),
      files_opened_(context.runtime),
      purge_asked_(context.runtime) {
  files_task_.spawn(keep_files());
  tasks_.spawn(follow_group());
  tasks_.spawn(follow_layout());
  tasks_.spawn(tend());
  tasks_.spawn(watch_gatherers());
}

void ShardReplica::stop() {
  tasks_.cancel();
  files_task_.cancel();
  end_shard_leader();
}

void ShardReplica::follow_catalog(uint32_t shard_count) {
  catalog_changed_.notify();
  if (shard_count == shard_.count) return;
  end_shard_leader();
  parent_panes_ = {shard_, std::exchange(sets_, {}), context_.runtime.now() + kParentPanesKeptFor};
  shard_.count = shard_count;
  files_task_.cancel();
  files_ = nullptr;
  files_purged_ = 0;
  files_task_.spawn(keep_files());
  for (const auto& [id, set] : parent_panes_->sets) {
    add_set(set->sealed_set.set());
    sets_.at(id)->uses = set->uses;
  }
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
  const auto on_sealed = [this](PaneSetId id, PaneCopy copy) {
    Set& set = *sets_.at(id);
    set.sealed_set.absorb(std::move(copy));
    set.charge.set(set.sealed_set.panes().size() * sizeof(PackedPane));  // The cells are the merger's own.
  };
  const auto on_short_of_memory = [this] { shard_leader_tasks_.spawn(ask_for_more_shards()); };
  if (shard_.index == 0)
    layout_keeper_ = std::make_shared<LayoutKeeper>(context_, table_, group_, adopted_layout());
  shard_leader_ = std::make_shared<ShardLeader>(context_, table_, shard_,
                                                ShardLeader::Listener{on_sealed, on_short_of_memory});
  for (const auto& [id, set] : sets_) shard_leader_->add(set->sealed_set.set());
  shard_leader_->assign(serving_);
  shard_leader_tasks_.spawn(restore_sets());
}

void ShardReplica::end_shard_leader() {
  shard_leader_tasks_.cancel();
  if (layout_keeper_) std::exchange(layout_keeper_, nullptr)->stop();
  if (shard_leader_) std::exchange(shard_leader_, nullptr)->stop();
  for (const SharedSet& set : std::views::values(sets_)) set->charge.set(set->sealed_set.memory_bytes());
}

Task<> ShardReplica::ask_for_more_shards() {
  const uint32_t count = 2 * shard_.count;
  if (count > catalog::shard_count_max(*context_.catalog.state())) co_return;
  spdlog::info("asking for {} shards, since a pane set is large for one of {}", count, shard_.count);
  std::ignore = co_await context_.catalog.change(catalog::AddShards{table_, count});
}

Task<std::optional<GetLayout::Answer>> ShardReplica::answer(GetLayout request) {
  const std::shared_ptr<LayoutKeeper> keeper = layout_keeper_;
  if (!keeper) co_return std::nullopt;
  co_return co_await keeper->answer(request);
}

Layout ShardReplica::adopted_layout() const {
  Layout layout = adopted_;
  for (const auto& [view, set] : laid_out_)
    layout.sets.try_emplace(set.first, set.second, std::vector<ViewId>(), layout.version)
        .first->second.views.push_back(view);
  return layout;
}

Task<> ShardReplica::follow_layout() {
  CompiledViews::Known known;
  std::set<ViewId> changed;
  GetLayout request{table_};
  for (Instant ask_at;;) {
    changed.merge(context_.views.take_changes(table_, known));
    if (changed.empty() && context_.runtime.now() < ask_at) {
      co_await catalog_changed_.wait_until(ask_at);
      continue;
    }
    ask_at = context_.runtime.now() + kLayoutAskedEvery;
    const std::shared_ptr<const catalog::State> state = context_.catalog.state();
    if (!changed.empty()) request.newest_view = std::max(request.newest_view, *changed.rbegin());
    try {
      if (!state->views.has_any_of(table_)) {
        co_await adopt(std::exchange(changed, {}));
      } else if (const auto answer =
                     co_await partition::ask_role(context_.router, table_, partition::shard_group(0),
                                                  kWaitMax, kAnswerTimeMax, [&] { return request; })) {
        adopted_ = Layout::parse(answer->changes);
        if (std::exchange(request.tenure, answer->tenure) != answer->tenure) {
          for (const auto& [view, set] : std::exchange(laid_out_, {})) changed.insert(view);
        }
        request.version = adopted_.version;
        for (const auto& [id, set] : std::exchange(adopted_.sets, {})) {
          const Bytes def = Bytes::copy_of(set.def.view());  // Or it would keep the whole answer in memory.
          for (const ViewId view : set.views) laid_out_[*changed.insert(view).first] = {id, def};
        }
        co_await adopt(changed);
        // It may be another program's, which is replaced when the first shard's merger is upgraded.
        if (adopted_.next_id > 0) changed.clear();
      }
    } catch (const Error& error) {
      spdlog::debug("could not get the table's pane sets: {}", error.message());
    }
    if (!changed.empty()) co_await sleep(context_.runtime, kPlanningPause);
  }
}

// Brings these views to what the catalog and the layout say.
Task<> ShardReplica::adopt(std::set<ViewId> views) {
  if (views.empty()) co_return;
  std::map<ViewId, ViewInSet> members;
  std::map<PaneSetId, std::pair<SharedPaneSet, Bytes>> sets;
  for (const ViewId id : views) {
    ViewInSet& member = members[id] = {context_.views.find(id)};
    if (!context_.views.exists(id) && std::to_underlying(id) < context_.catalog.state()->next_id)
      laid_out_.erase(id);
    const auto place = laid_out_.find(id);
    if (!member.view || place == laid_out_.end() || place->second.second.empty()) continue;
    const auto& [set, def] = place->second;
    member.set = set;
    sets.try_emplace(set, sets_.contains(set) ? sets_.at(set)->sealed_set.set() : nullptr, def);
    const auto known = planned_.find(id);
    if (known != planned_.end() && known->second.set == set &&
        known->second.view->def->plan == member.view->def->plan)
      member.binding = known->second.binding;
  }
  const auto [bound, runnable_sets] =
      co_await offload(context_.runtime, Priority::kRevision,
                       [members = std::move(members), sets = std::move(sets)]() mutable {
                         for (auto& [id, set] : sets) {
                           if (!set.first) set.first = runnable(set.second);
                         }
                         for (auto& [id, member] : members) {
                           const SharedPaneSet set = member.set ? sets.at(*member.set).first : nullptr;
                           if (set && !member.binding) member.binding = window::bind(member.view, *set);
                           if (!member.binding) member.set.reset();
                         }
                         return std::pair(std::move(members), std::move(sets));
                       });
  for (const auto& [id, member] : bound) {
    if (member.set && !sets_.contains(*member.set)) add_set(runnable_sets.at(*member.set).first);
  }
  assign(bound);
}

void ShardReplica::add_set(SharedPaneSet set) {
  const PaneSetId id = set->id;
  if (shard_leader_) shard_leader_->add(set);
  tasks_.spawn(load(sets_[id] = std::make_shared<Set>(context_, std::move(set))));
}

// Adds to `left` the set that the view had there.
void ShardReplica::record(std::map<ViewId, ViewInSet>& members, ViewId id, const ViewInSet& member,
                          std::set<PaneSetId>& left) {
  if (member.set) ++sets_.at(*member.set)->uses;
  if (const auto old = members.extract(id); old && old.mapped().set)
    --sets_.at(*left.insert(*old.mapped().set).first)->uses;
  if (member.view) members.emplace(id, member);
}

// `planned` has the changes, with a null view for one that has gone.
void ShardReplica::assign(const std::map<ViewId, ViewInSet>& planned) {
  const auto through = [&](const ViewInSet& member) {
    return sets_.at(*member.set)->sealed_set.reach().through;
  };
  std::set<PaneSetId> left;
  for (const auto& [id, member] : planned) record(planned_, *moving_.insert(id).first, member, left);
  std::map<ViewId, ViewInSet> moved;
  std::erase_if(moving_, [&](ViewId id) {
    const ViewInSet member = planned_.contains(id) ? planned_.at(id) : ViewInSet();
    const auto old = serving_.find(id);
    if (old != serving_.end() && old->second.set && member.set &&
        through(member) < floor_to(through(old->second), kLivePaneMax))
      return false;
    record(serving_, id, moved[id] = member, left);
    return true;
  });
  if (shard_leader_) shard_leader_->assign(moved);
  for (const PaneSetId id : left) {
    if (sets_.at(id)->uses > 0) continue;
    sets_.erase(id);
    if (shard_leader_) shard_leader_->remove(id);
  }
}

Task<> ShardReplica::tend() {
  while (true) {
    co_await sleep(context_.runtime, jittered(context_.runtime, kCopyEvery));
    if (const Address leader = group_->leader();
        !shard_leader_ && !leader.empty() && leader != context_.rpc.self()) {
      // A node that repeats a purge after its start does so alone.
      if (const uint32_t restated = std::exchange(purge_to_ask_, 0))
        std::ignore = co_await context_.rpc.call(leader, PurgePanes{table_, restated}, kWaitMax);
      const auto all = std::views::values(sets_);
      for (const std::vector<SharedSet> sets(all.begin(), all.end()); co_await copy_from(leader, sets);)
        continue;
    }
    // A merger's sealed sets follow its own panes, from which its planner drops the expired ones.
    if (!shard_leader_) {
      for (const SharedSet& set : std::views::values(sets_)) {
        if (set->sealed_set.drop_expired(clock_->reading().marks.cutoff))
          set->charge.set(set->sealed_set.memory_bytes());
      }
    }
    if (!moving_.empty()) assign({});
    if (parent_panes_ && context_.runtime.now() >= parent_panes_->until) parent_panes_.reset();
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
  const PaneSetId id = set->sealed_set.set()->id;
  const Shard shard = shard_;
  while (!files_) co_await files_opened_.wait();
  if (shard == shard_ && files_->reach_of(id)) {
    std::optional<PaneCopy> copy;
    try {
      copy = co_await offload(context_.runtime, Priority::kPane,
                              [files = files_, id] { return files->load(id); });
    } catch (const Error& error) {
      spdlog::warn("could not read the cached panes of set {}: {}", set->sealed_set.set()->name(),
                   error.message());
    }
    if (copy) {
      ++context_.runtime.metrics()["window_pane_sets_loaded_total"];
      absorb(*set, std::move(*copy));
    } else {
      damaged_.insert(id);
    }
  }
  set->is_loading = false;
  sets_changed_.notify();
}

Task<> ShardReplica::keep_files() {
  Runtime& runtime = context_.runtime;
  files_ = co_await offload(runtime, Priority::kPane,
                            [disk = &runtime.disk(), directory = PaneFiles::directory_of(table_, shard_)] {
                              return std::make_shared<PaneFiles>(*disk, directory);
                            });
  files_opened_.notify();
  for (Duration pause{};; pause = co_await save_if_due()) {
    co_await purge_asked_.wait_for(pause + jittered(runtime, kCopyEvery));
    if (files_purged_ < std::exchange(purge_wanted_, 0)) co_await remove_files();
  }
}

// Returns the least pause before the next.
Task<Duration> ShardReplica::save_if_due() {
  Duration pause{};
  for (const auto& [id, set] : sets_) {
    if (set->is_loading) co_return Duration();
    const Reach saved = files_->reach_of(id).value_or(Reach());
    if (PaneFiles::suits(set->sealed_set) &&
        (damaged_.contains(id) || PaneFiles::is_due(set->sealed_set, saved)))
      pause = std::max(
          pause, set->sealed_set.reach().restated == saved.restated ? kSavingPause : kRestatedSavingPause);
    const Timestamp kept_from = std::min(set->sealed_set.state().range.begin, clock_->reading().marks.cutoff);
    if (files_->has_time_before(id, kept_from)) pause = std::max(pause, kRestatedSavingPause);
  }
  const auto is_saved = [&](const auto& set) { return files_->reach_of(set.first).has_value(); };
  // Until the layout has come, every set would seem to have been dropped.
  if (!sets_.empty() && std::cmp_less(std::ranges::count_if(sets_, is_saved), files_->set_count()))
    pause = std::max(pause, kSavingPause);
  if (pause == Duration()) co_return pause;
  std::vector<SealedPanes> sets;
  for (const auto& [id, set] : sets_) {
    if (PaneFiles::suits(set->sealed_set)) sets.push_back(set->sealed_set.without_open());
  }
  for (const SealedPanes& set : sets)
    files_purged_ = std::min(files_purged_, set.panes().empty() ? UINT32_MAX : set.reach().purged);
  try {
    const std::set<PaneSetId> damaged = damaged_;
    files_ = co_await offload(context_.runtime, Priority::kMerge,
                              [files = files_, sets = std::move(sets), damaged] {
                                return std::make_shared<PaneFiles>(files->save(sets, damaged));
                              });
    for (const PaneSetId id : damaged) damaged_.erase(id);
  } catch (const Error& error) {
    spdlog::warn("could not cache sealed panes: {}", error.message());
    pause = 1min;
  }
  co_return pause;
}

Task<> ShardReplica::remove_files() {
  try {
    files_ = co_await offload(context_.runtime, Priority::kScan,
                              [files = files_] { return std::make_shared<PaneFiles>(files->remove()); });
    files_purged_ = UINT32_MAX;
  } catch (const Error& error) {
    spdlog::warn("could not remove cached panes: {}", error.message());
  }
}

bool ShardReplica::purge_through(uint32_t restated) {
  if (shard_leader_) shard_leader_->purge_through(restated);
  const auto is_purged = [&](const SharedSet& set) {
    return !set->is_loading &&
           (set->sealed_set.panes().empty() || set->sealed_set.reach().purged >= restated);
  };
  if (!std::ranges::all_of(std::views::values(sets_), is_purged)) {
    purge_to_ask_ = std::max(purge_to_ask_, restated);
    return false;
  }
  if (files_purged_ >= restated) return true;
  purge_wanted_ = std::max(purge_wanted_, restated);
  purge_asked_.notify();
  return false;
}

void ShardReplica::add_pane_files_directories(std::set<std::string>& directories) const {
  const auto is_cached = [&](const auto& set) {
    return !files_ || files_->reach_of(set.first) || PaneFiles::suits(set.second->sealed_set);
  };
  if (std::ranges::any_of(sets_, is_cached)) directories.insert(PaneFiles::directory_of(table_, shard_));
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
  std::erase_if(sets, [](const SharedSet& set) { return set->is_loading; });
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
    // Or a pane that is kept for long would keep the whole answer in memory.
    for (PackedPane& pane : copy->second.panes) pane.cells = Bytes::copy_of(pane.cells.view());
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
      if (!set->is_loading && shard_leader_->is_restoring(id)) sets.push_back(set);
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
