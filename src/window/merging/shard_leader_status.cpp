// The part of ShardLeader that says how its views are doing, and sheds load when they are too many.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "format/print.h"
#include "window/definition/marks.h"
#include "window/merging/shard_leader.h"

namespace millrace::window {

Duration ShardLeader::finals_behind(const View& view, const Set& set) const {
  const Timestamp through = set.holding.final_through;
  if (marks().seal() == kBeginningOfTime || through == kBeginningOfTime) return {};
  return std::max(marks().seal() - view.windows.first_ending_after(through).end, Duration());
}

Duration ShardLeader::finals_behind() const {
  Duration most{};
  for (const auto& [id, set] : sets_) {
    const PullPlanner::Phase phase = merger_.phase(id);
    if (phase != PullPlanner::Phase::kLive) continue;
    if (set->holding.final_through >= sealable(*set->set, marks().seal())) continue;
    for (const ViewId view : set->views) most = std::max(most, finals_behind(*members_.at(view).view, *set));
  }
  return most;
}

// The history that a set starts with was not waited for, and does not count.
void ShardLeader::measure_finals(const Set& set, Timestamp final_before) {
  if (final_before == kBeginningOfTime || !is_current(set)) return;
  const partition::ClusterTime now = clock_->time();
  const partition::TablePtr table = catalog::find(context_.catalog.state()->tables, table_);
  if (!table || !now.is_known()) return;
  for (const ViewId view : set.views) {
    const Timestamp end = members_.at(view).view->windows.first_ending_after(final_before).end;
    if (end <= set.holding.final_through)
      metrics_->final_delays.add(std::max(now.earliest - table->options.lateness - end, Duration()));
  }
}

std::optional<Timestamp> ShardLeader::merged_through() const {
  Timestamp through = marks().seal();
  for (const auto& [id, member] : members_) {
    const SharedSet set = set_of(id);
    if (!set) continue;
    const PullPlanner::Phase phase = merger_.phase(set->set->id);
    if (phase == PullPlanner::Phase::kRestoring) return std::nullopt;
    if (phase == PullPlanner::Phase::kSuspended) continue;  // Its subscribers compute their finals in time.
    Timestamp final_through = set->holding.final_through;
    if (phase == PullPlanner::Phase::kPaused) {
      // It may never get further, so it keeps records only while subscribers wait for their finals.
      const auto outlet = log_set_.outlets().find(id);
      if (outlet == log_set_.outlets().end() || outlet->second->subscribers() == 0) continue;
      final_through = outlet->second->result_log.through();
    }
    if (final_through > kBeginningOfTime)
      through = std::min(through, member.view->windows.first_ending_after(final_through).end - 1us);
  }
  return through;
}

bool ShardLeader::finals_are_late() {
  if (recent_seals_.empty() || !clock_->reading().unavailable.empty()) return false;
  const auto [heard_at, seal] = recent_seals_.front();
  const Instant now = context_.runtime.now();
  if (now - heard_at < kLateAfter) return false;
  if (now < lateness_known_until_) return are_finals_late_;
  lateness_known_until_ = now + kRestPerLook * std::ssize(log_set_.outlets());
  are_finals_late_ = std::ranges::any_of(log_set_.outlets(), [&](const auto& followed) {
    const auto& [view, outlet] = followed;
    const SharedSet set = set_of(view);
    return set && merger_.phase(set->set->id) == PullPlanner::Phase::kLive &&
           !merger_.is_slow(set->set->id) && !set->publisher.is_slow(view) &&
           is_in_step(set->holding.changes, marks()) && !set->holding.awaits_rereading &&
           outlet->result_log.through() < closed_through(members_.at(view).view->windows, seal);
  });
  return are_finals_late_;
}

DescribeShard::Standing ShardLeader::standing_of(const ViewInSet& member) const {
  using enum PullPlanner::Phase;
  const auto closed_by = [&](Timestamp time) {
    return closed_through(member.view->windows, std::min(time, marks().seal()));
  };
  if (!member.spread.has(shard_.index)) return {};
  if (!member.set) return {"none", closed_by(confirmed_seal_)};
  const Set& set = *sets_.at(*member.set);
  const PullPlanner::Phase phase = merger_.phase(*member.set);
  DescribeShard::Standing standing{
      .pane_set = set.set->name(),
      .finals_behind = finals_behind(*member.view, set),
      .processor_time = set.processor_time / std::ssize(set.views),
      .memory_bytes = (set.holding.panes->memory_bytes + set.publisher.memory_bytes()) / set.views.size()};
  if (phase == kSuspended || phase == kPaused)
    standing.suspended_for = phase == kPaused ? "processors" : "memory";
  if (phase != kRestoring && phase != kCatchingUp)
    standing.final_through = closed_by(phase == kSuspended ? confirmed_seal_ : set.holding.final_through);
  return standing;
}

Task<std::optional<DescribeShard::Answer>> ShardLeader::answer(Address /*node*/, DescribeShard /*request*/) {
  if (is_stopped_) co_return std::nullopt;
  DescribeShard::Answer answer{.merger = context_.rpc.self(),
                               .finals_behind = finals_behind(),
                               .drops_revisions = merger_.drops_revisions(context_.runtime.now())};
  for (const auto& [id, set] : sets_) {
    answer.memory_bytes += set->holding.panes->memory_bytes + set->publisher.memory_bytes();
    set->processor_time += set->cost->take_unreported();
  }
  for (const auto& [id, member] : members_) (answer.views[id] = standing_of(member)).spread = member.spread;
  answer.gatherers = gatherers_of(context_.router, *context_.router.table(table_), shard_);
  for (const auto& [id, outlet] : log_set_.outlets()) {
    answer.views[id].subscribers = outlet->subscribers();
    for (const auto& [node, audience] : outlet->audiences) answer.combiners.insert(node);
  }
  co_return answer;
}

std::string ShardLeader::names_of_views(std::span<const PaneSetId> sets) const {
  std::set<std::string> names;
  if (sets.empty()) return {};
  for (const ViewInSet& member : std::views::values(members_)) {
    if (member.set && std::ranges::count(sets, *member.set) > 0)
      names.insert(format::to_json_string(member.view->def->name));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

Task<std::optional<std::set<PaneSetId>>> ShardLeader::answer(Address node, ShedLoad request) {
  if (is_stopped_) co_return std::nullopt;
  const Instant now = context_.runtime.now();
  if (request.drops_revisions) {
    if (!merger_.drops_revisions(now) && shard_.index == 0) {
      spdlog::warn("the views of table {} get fewer or no revisions, since {} is short of processors",
                   format::to_json_string(context_.router.table(table_)->name), node);
      ++context_.runtime.metrics()["window_revisions_paused_total"];
    }
    merger_.drop_revisions_until(now + Suspensions::kLease);
  }
  std::vector<PaneSetId> added;
  for (const PaneSetId id : suspensions_.grant(node, request, now)) {
    if (merger_.has(id)) {
      sets_.at(id)->processor_time += request.processor_times[id];
      merger_.pause_until(id, now + Suspensions::kLease);
    } else if (shard_.index != 0 ||
               std::ranges::count(std::views::values(members_), id, &ViewInSet::set) == 0) {
      continue;  // The first shard decides for all the table's sets.
    }
    if (suspensions_.renew(id, now)) added.push_back(id);
  }
  if (!added.empty()) wake();
  if (!added.empty() && shard_.index == 0) {
    spdlog::warn("suspending the dearest views, since {} is short of processors: {}", node,
                 names_of_views(added));
    context_.runtime.metrics()["window_pane_sets_suspended_total"] += std::ssize(added);
  }
  co_return suspensions_.sets();
}

void ShardLeader::note_lacked_dimensions() {
  for (const auto& [view, outlet] : log_set_.outlets()) {
    const SharedSet set = set_of(view);
    const std::optional<partition::TableId> lacked = set ? merger_.lacked_dimension(*set->set) : std::nullopt;
    if (outlet->result_log.lacked_dimension() == lacked) continue;
    outlet->result_log.set_lacked_dimension(lacked);
    log_set_.announce();
  }
}

void ShardLeader::follow_suspensions(bool has_new_views) {
  const std::string resumed = names_of_views(suspensions_.take_lapsed(context_.runtime.now()));
  if (!resumed.empty() && shard_.index == 0) spdlog::info("resuming views that were suspended: {}", resumed);
  const std::set<PaneSetId> suspended = suspensions_.sets();
  if (std::exchange(paused_sets_, suspended) == suspended && (suspended.empty() || !has_new_views)) return;
  for (const auto& [view, outlet] : log_set_.outlets()) {
    const SharedSet set = set_of(view);
    const bool is_suspended = set && suspended.contains(set->set->id);
    if (outlet->result_log.is_suspended() == is_suspended) continue;
    outlet->result_log.set_suspended(is_suspended);
    log_set_.announce();
  }
}

}  // namespace millrace::window
