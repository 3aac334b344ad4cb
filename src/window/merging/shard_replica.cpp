#include "window/merging/shard_replica.h"

#include <spdlog/spdlog.h>

#include "catalog/model/shards.h"
#include "window/merging/purge.h"
#include "window/scan/filler.h"

namespace millrace::window {
namespace {

// The layout also changes without the catalog, when another merger plans it.
constexpr Duration kLayoutAskedEvery = 5s;
// A follower's first guess may be wrong, and its second may cross the news of a change.
constexpr int kDisputesMax = 2;
// Change logs reach back much further than this, so a follower that takes over needs only a slice and deltas.
constexpr Duration kCopyEvery = 2s;
// Event time may run far faster than the clock.
constexpr Duration kSavingPause = 5s;
// Restatements may never cease.
constexpr Duration kRestatedSavingPause = 30s;
constexpr Duration kProbeEvery = 400ms;
constexpr Duration kIdleProbeEvery = 5s;
// Long enough for a shard that has no merger just then. A purge waits for it.
constexpr Duration kFormerPartKeptFor = 30s;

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
  while (!sets_.empty()) retire(sets_.begin()->first);
  shard_.count = shard_count;
  files_task_.cancel();
  files_ = nullptr;
  files_purged_ = 0;
  files_task_.spawn(keep_files());
  follow_sites();
  if (term_) start_shard_leader();
}

void ShardReplica::ask_for_layout() {
  layout_due_at_ = {};
  catalog_changed_.notify();
}

// A follower that keeps coming back with another spread has it from another shard, and gets no finals until
// they agree. The message that told of the change may have been lost.
void ShardReplica::compare_spreads(const Address& node, std::span<const Seen> views) {
  for (const Seen& seen : views) {
    const auto site = sites_.find(seen.view);
    if (site != sites_.end() && site->second.spread_among(shard_.count) != seen.spread &&
        ++disputes_[{node, seen.view}] > kDisputesMax)
      return ask_for_layout();
  }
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
  const ShardLeader::Listener listener{
      on_sealed, std::bind_front(&ShardReplica::ask_for_width, this),
      [this](PaneSetId id) { shard_leader_tasks_.spawn(ask_for_more_shards(id)); }, on_bug_};
  if (shard_.index == 0)
    layout_keeper_ = std::make_shared<LayoutKeeper>(context_, table_, group_, adopted_layout(), on_bug_);
  shard_leader_ = std::make_shared<ShardLeader>(context_, table_, shard_, listener);
  for (const auto& [id, set] : sets_) shard_leader_->add(set->sealed_set.set(), set->part);
  std::map<ViewId, ViewInSet> members;
  for (const ViewId view : std::views::keys(sites_)) members[view] = member_for(view);
  shard_leader_->assign(members, known_.size());
  shard_leader_tasks_.spawn(restore_sets());
}

void ShardReplica::end_shard_leader() {
  shard_leader_tasks_.cancel();
  if (layout_keeper_) std::exchange(layout_keeper_, nullptr)->stop();
  if (shard_leader_) std::exchange(shard_leader_, nullptr)->stop();
  for (const SharedSet& set : std::views::values(sets_)) set->charge.set(set->sealed_set.memory_bytes());
}

// While views wait for a new set, the shards that it would gain lack their old one.
void ShardReplica::ask_for_width(PaneSetId id, Width width, bool is_urgent) {
  const Site site = known_.at(id).site;
  const auto is_here = [&](ViewId view) { return sites_.contains(view) && sites_.at(view) == site; };
  // Only a set that was whole on one shard has panes from which every share of its values can be taken.
  const Widening widening{site, std::max(width.shards, site.width),
                          width.is_by_value && (site.is_by_value || site.width == 1)};
  if (site.width == 0 || (widening.width == site.width && widening.is_by_value == site.is_by_value) ||
      (!is_urgent && std::ranges::any_of(moving_, is_here)))
    return;
  widenings_[site.id] = widening;
  ask_for_layout();
}

Task<> ShardReplica::ask_for_more_shards(PaneSetId id) {
  const uint32_t count = 2 * shard_.count;
  if (count > catalog::shard_count_max(*context_.catalog.state())) co_return;
  spdlog::info("asking for {} shards, since a pane set is large for one of {}", count, shard_.count);
  if (known_.contains(id)) ask_for_width(id, {count, known_.at(id).site.is_by_value}, true);
  std::ignore = co_await context_.catalog.change(catalog::AddShards{table_, count});
}

Task<std::optional<GetLayout::Answer>> ShardReplica::answer(GetLayout request) {
  const std::shared_ptr<LayoutKeeper> keeper = layout_keeper_;
  if (!keeper) co_return std::nullopt;
  co_return co_await keeper->answer(request);
}

Layout ShardReplica::adopted_layout() const {
  Layout layout = adopted_;
  for (const auto& [view, place] : laid_out_) {
    Layout::Set& set = layout.sets[place.set];
    if (set.views.empty()) set = {.def = place.def, .version = layout.version, .site = place.site};
    set.views.push_back(view);
  }
  return layout;
}

Task<> ShardReplica::follow_layout() {
  CompiledViews::Known known;
  std::set<ViewId> changed;
  GetLayout request{table_};
  while (true) {
    changed.merge(context_.views.take_changes(table_, known));
    if (changed.empty() && context_.runtime.now() < layout_due_at_) {
      co_await catalog_changed_.wait_until(layout_due_at_);
      continue;
    }
    layout_due_at_ = context_.runtime.now() + kLayoutAskedEvery;
    disputes_.clear();
    const std::shared_ptr<const catalog::State> state = context_.catalog.state();
    if (!changed.empty()) request.newest_view = std::max(request.newest_view, *changed.rbegin());
    request.widenings = std::exchange(widenings_, {});  // If this fails, the merger will ask again.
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
        changed.merge(lay_out(std::exchange(adopted_.sets, {})));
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

// Returns the views that it has laid out anew.
std::set<ViewId> ShardReplica::lay_out(const std::map<PaneSetId, Layout::Set>& sets) {
  std::set<ViewId> changed;
  std::map<uint64_t, Site> widened;
  for (const auto& [id, set] : sets) {
    const Bytes def = Bytes::copy_of(set.def.view());  // Or it would keep the whole answer in memory.
    for (const ViewId view : set.views) laid_out_[*changed.insert(view).first] = {id, def, set.site};
    if (set.site.former_widths != 0) widened[set.site.id] = set.site;
  }
  if (widened.empty()) return changed;
  // The layout may lack a view that this node has yet to see dropped.
  for (auto& [view, place] : laid_out_) {
    const auto site = widened.find(place.site.id);
    if (site != widened.end() && std::exchange(place.site, site->second) != site->second)
      changed.insert(view);
  }
  return changed;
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
    if (!member.view || place == laid_out_.end() || place->second.def.empty()) continue;
    const auto& [set, def, site] = place->second;
    member.set = set;
    sets.try_emplace(set, known_.contains(set) ? known_.at(set).set : nullptr, def);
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
  std::map<uint64_t, Site> sites;
  for (const auto& [id, member] : bound) {
    const Site site = laid_out_.contains(id) ? laid_out_.at(id).site : Site();
    sites[site.id] = sites_[id] = site;
    if (!member.view && !laid_out_.contains(id)) sites_.erase(id);
    if (member.set)
      known_.try_emplace(*member.set, runnable_sets.at(*member.set).first).first->second.site = site;
  }
  // A set that the layout has dropped may still be serving.
  for (KnownSet& known : std::views::values(known_)) {
    if (sites.contains(known.site.id)) known.site = sites.at(known.site.id);
  }
  assign(bound, follow_sites());
}

// Returns the sets of which it now holds another part, or none.
std::set<PaneSetId> ShardReplica::follow_sites() {
  std::set<PaneSetId> changed;
  for (const auto& [id, known] : known_) {
    const Spread spread = known.site.spread_among(shard_.count);
    const auto part = spread.has(shard_.index) ? std::optional(spread.part_of(shard_)) : std::nullopt;
    const auto held = sets_.find(id);
    if (part == (held == sets_.end() ? std::nullopt : std::optional(held->second->part))) continue;
    spdlog::debug("shard {} of {} holds {} of pane set {}", shard_.index, shard_.count,
                  part ? fmt::format("part {} of {}", part->index, part->count) : "nothing",
                  known.set->name());
    changed.insert(id);
    if (held != sets_.end()) retire(id);
    if (!part) continue;
    if (shard_leader_) shard_leader_->add(known.set, *part);
    tasks_.spawn(load(sets_[id] = std::make_shared<Set>(context_, known.set, *part, shard_, known.site)));
  }
  return changed;
}

void ShardReplica::retire(PaneSetId id) {
  const SharedSet set = std::move(sets_.extract(id).mapped());
  std::optional<PaneSnapshot> holding = holding_of(id);
  if (shard_leader_) shard_leader_->remove(id);
  if (set->sealed_set.reach().through == kBeginningOfTime) return;
  set->charge.set(holding ? holding->panes->memory_bytes : set->sealed_set.memory_bytes());
  former_parts_.push_back({set, std::move(holding), context_.runtime.now() + kFormerPartKeptFor});
}

// Even a view that cannot run on this node has the spread that the other shards know.
ViewInSet ShardReplica::member_for(ViewId view) const {
  ViewInSet member = serving_.contains(view) ? serving_.at(view) : ViewInSet();
  if (sites_.contains(view)) member.spread = sites_.at(view).spread_among(shard_.count);
  return member;
}

// Adds to `left` the set that the view had there.
void ShardReplica::record(std::map<ViewId, ViewInSet>& members, ViewId id, const ViewInSet& member,
                          std::set<PaneSetId>& left) {
  if (member.set) ++known_.at(*member.set).uses;
  if (const auto old = members.extract(id); old && old.mapped().set)
    --known_.at(*left.insert(*old.mapped().set).first).uses;
  if (member.view) members.emplace(id, member);
}

// `planned` has the changes, with a null view for one that has gone.
void ShardReplica::assign(const std::map<ViewId, ViewInSet>& planned,
                          const std::set<PaneSetId>& changed_parts) {
  const auto must_wait = [this](PaneSetId from, PaneSetId to) {
    return known_.at(from).site == known_.at(to).site && sets_.contains(from) &&
           sets_.at(to)->sealed_set.reach().through <
               floor_to(sets_.at(from)->sealed_set.reach().through, kLivePaneMax);
  };
  std::set<PaneSetId> left;
  for (const auto& [id, member] : planned) record(planned_, *moving_.insert(id).first, member, left);
  std::map<ViewId, ViewInSet> moved;
  std::erase_if(moving_, [&](ViewId id) {
    const ViewInSet member = planned_.contains(id) ? planned_.at(id) : ViewInSet();
    const auto old = serving_.find(id);
    const bool waits =
        old != serving_.end() && old->second.set && member.set && must_wait(*old->second.set, *member.set);
    if (waits) return false;
    record(serving_, id, member, left);
    moved[id] = member_for(id);
    return true;
  });
  if (!changed_parts.empty()) {
    for (const auto& [id, member] : serving_) {
      if (member.set && changed_parts.contains(*member.set)) moved[id] = member_for(id);
    }
  }
  if (shard_leader_) shard_leader_->assign(moved, known_.size());
  for (const PaneSetId id : left) {
    if (known_.at(id).uses > 0) continue;
    known_.erase(id);
    if (sets_.erase(id) > 0 && shard_leader_) shard_leader_->remove(id);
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
      const std::vector<SharedSet> sets(all.begin(), all.end());
      // Once it leads, restore() chooses whom to copy from. Two sources would discard each other's panes.
      while (!shard_leader_ && co_await copy_from(leader, sets)) continue;
    }
    // A merger's sealed sets follow its own panes, from which its planner drops the expired ones.
    if (!shard_leader_) {
      for (const SharedSet& set : std::views::values(sets_)) {
        if (set->sealed_set.drop_expired(clock_->reading().marks.cutoff))
          set->charge.set(set->sealed_set.memory_bytes());
      }
    }
    if (!moving_.empty()) assign({});
    std::erase_if(former_parts_,
                  [this](const FormerPart& part) { return context_.runtime.now() >= part.until; });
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
  const PaneSetId id = set->sealed_set.key();
  while (!files_) co_await files_opened_.wait();
  if (is_held(set) && files_->reach_of(id)) {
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
  for (const SharedSet& set : std::views::values(sets_)) {
    if (set->is_loading) co_return Duration();
    const PaneSetId id = set->sealed_set.key();
    const Reach saved = files_->reach_of(id).value_or(Reach());
    if (PaneFiles::suits(set->sealed_set) &&
        (damaged_.contains(id) || PaneFiles::is_due(set->sealed_set, saved)))
      pause = std::max(
          pause, set->sealed_set.reach().restated == saved.restated ? kSavingPause : kRestatedSavingPause);
    const Timestamp kept_from = std::min(set->sealed_set.state().range.begin, clock_->reading().marks.cutoff);
    if (files_->has_time_before(id, kept_from)) pause = std::max(pause, kRestatedSavingPause);
  }
  const auto is_saved = [&](const auto& set) {
    return files_->reach_of(set.second->sealed_set.key()).has_value();
  };
  // Until the layout has come, every set would seem to have been dropped.
  if (!known_.empty() && std::cmp_less(std::ranges::count_if(sets_, is_saved), files_->sets().size()))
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
  // Another shard might yet inherit from those.
  const auto has_trace = [&](const FormerPart& part) {
    return part.set->sealed_set.reach().purged < restated;
  };
  if (std::ranges::any_of(former_parts_, has_trace)) return false;
  if (files_purged_ >= restated) return true;
  purge_wanted_ = std::max(purge_wanted_, restated);
  purge_asked_.notify();
  return false;
}

void ShardReplica::add_pane_files_directories(std::set<std::string>& directories) const {
  const auto is_cached = [&](const auto& set) {
    return !files_ || files_->reach_of(set.second->sealed_set.key()) ||
           PaneFiles::suits(set.second->sealed_set);
  };
  if (std::ranges::any_of(sets_, is_cached)) directories.insert(PaneFiles::directory_of(table_, shard_));
}

void ShardReplica::absorb(Set& set, PaneCopy copy) {
  set.sealed_set.absorb(std::move(copy));
  set.charge.set(set.sealed_set.memory_bytes());
}

}  // namespace millrace::window
