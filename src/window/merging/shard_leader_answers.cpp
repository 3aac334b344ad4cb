// The part of ShardLeader that gives out results, and knows which of them subscribers still await.
#include "base/stoppable.h"
#include "window/definition/variants.h"
#include "window/merging/shard_leader.h"

namespace millrace::window {
namespace {

constexpr Duration kReadWaitMax = 30s;
// Or the rounds of other readers would take the shards apart again.
constexpr Duration kTogetherFor = 2s;

}  // namespace

// The earliest edges of the windows that some subscriber has yet to be sent. Whichever log loses such a
// final, and however far behind another shard is, it can then be assembled again with no scan of the table.
TimeRange ShardLeader::undelivered(const Set& set) const {
  TimeRange earliest{kEndOfTime, kEndOfTime};
  // A set that outgrew its memory for their sake would have all its windows computed from the table.
  const size_t bytes_max = context_.memory->room_bytes() / 8 * 7;
  if (context_.memory->used_bytes > bytes_max ||
      set.holding.panes->memory_bytes + set.publisher.memory_bytes() > bytes_max / 2 ||
      set.holding.sealed.end == kBeginningOfTime)
    return earliest;
  if (context_.runtime.now() < set.followers_known_at) return {kBeginningOfTime, kBeginningOfTime};
  for (const auto& [binding, outlet] : followed(set)) {
    const TimeRange window = binding->view->windows.first_ending_after(
        std::max(outlet->delivered(), set.holding.sealed.end - kAwaitedSpanMax));
    earliest = {std::min(earliest.begin, window.begin), std::min(earliest.end, window.end)};
  }
  return earliest;
}

// A merger that has been deposed may have gone on for a while, so this can come at any time.
void ShardLeader::note_former_merger(const Seen& seen) {
  const SharedSet set = set_of(seen.view);
  if (!set || !seen.wants_changes || seen.changes == 0) return;
  const auto outlet = log_set_.outlets().find(seen.view);
  if (outlet != log_set_.outlets().end()) {
    if (!outlet->second->result_log.is_foreign(seen)) return;
    outlet->second->result_log.narrow_cover({set->holding.changes.last});
  }
  set->restater.doubt(set->holding);
}

Task<std::optional<FollowReply>> ShardLeader::answer(Address node, Follow request) {
  for (const Seen& seen : request.interest.views) note_former_merger(seen);
  FollowReply letter = co_await log_set_.answer(std::move(node), std::move(request.interest));
  if (is_stopped_) co_return std::nullopt;
  for (const ResultDelta& news : letter.news) {
    for (const SharedWindowVersion& window_version : news.finals) {
      if (pages_.keep(news.view, news.spread, window_version)) wake();
    }
  }
  co_return letter;
}

Task<std::optional<std::vector<uint64_t>>> ShardLeader::answer(Address /*node*/, TakeChanges request) {
  std::vector<uint64_t> taken = request.all();
  for (const PaneSetId id : std::views::keys(sets_)) {
    const ChangePositions* const positions = merger_.live_positions(id);
    for (size_t i = 0; positions != nullptr && i < taken.size(); ++i) {
      const auto& [partition, after, through] = request.untaken[i];
      const auto known = positions->find(partition);
      const uint64_t count = known == positions->end() ? 0 : known->second.count;
      if (count >= through) continue;
      if (count >= after) taken[i] = std::min(taken[i], count);
      if (request.is_urgent) merger_.hurry(id, context_.runtime.now());
    }
  }
  if (request.is_urgent) wake();
  co_return taken;
}

ShardLeader::SharedSet ShardLeader::set_of(ViewId view) const {
  const auto member = members_.find(view);
  if (member == members_.end() || !member->second.set) return nullptr;
  const auto set = sets_.find(*member->second.set);
  return set == sets_.end() ? nullptr : set->second;
}

Task<std::optional<ReadWindows::Answer>> ShardLeader::answer(Address /*node*/, ReadWindows request) {
  const RoundId asked_after = merger_.last_round();
  if (request.together) merger_.pull_together_until(context_.runtime.now() + kTogetherFor);
  for (const Instant deadline = context_.runtime.now() + kReadWaitMax; !is_stopped_;) {
    const Spread spread = log_set_.spread_of(request.view);
    if (!spread.has(shard_.index)) co_return ReadWindows::Answer{.spread = spread};
    if (const SharedSet set = set_of(request.view)) {
      ShardRead read{request, asked_after, members_.at(request.view).binding, set->holding};
      Readiness ready = read.readiness(merger_, moment());
      if (request.cut && ready == Readiness::kSealedPanes && read.is_held(ready))
        ready = read.go_to_cut(set->cuts, merger_);
      if (request.shows_states) {
        Binding binding = *read.binding;
        binding.view = showing_states(binding.view, *context_.router.table(request.role.table));
        read.binding = std::make_shared<Binding>(std::move(binding));
      }
      if (ready != Readiness::kNotYet) {
        ReadWindows::Answer answer = co_await answer_from(*set, std::move(read), ready);
        answer.spread = spread;
        for (const SharedWindowVersion& window_version : answer.window_versions) {
          if (pages_.keep(request.view, spread, window_version)) wake();
        }
        co_return answer;
      }
      if (merger_.is_asked()) wake();
    } else if (members_.contains(request.view)) {
      co_return ReadWindows::Answer{.spread = spread};
    }
    const bool is_unknown = !members_.contains(request.view) && !context_.views.find(request.view);
    if (co_await progressed_.wait_until(is_unknown ? deadline - kReadWaitMax + kWaitMax : deadline)) continue;
    if (is_unknown) co_return ReadWindows::Answer();
    throw Error(sqlstate::kBusy, "the merger is behind");
  }
  co_return std::nullopt;
}

Task<ReadWindows::Answer> ShardLeader::answer_from(Set& set, ShardRead read, Readiness ready) {
  if (ready == Readiness::kNoPanes) co_return {};
  if (!read.is_held(ready)) co_return {read.held(ready)};
  read.request.role.shard = set.part;
  if (read.request.is_for_subscriber)
    set.restater.note_given(read.binding->view->plan.window,
                            intersection(read.request.ends, read.held(ready)));
  const std::shared_ptr<BlockMemo> memo = read_blocks_.memo_for(read.holding.panes);
  co_return co_await offload_stoppable(
      context_.runtime, Priority::kScan,
      [read = std::move(read), ready, memo, marks = marks(),
       paging = Paging{window_bytes_max_ / set.part.count, context_.tuning.page_rows}] {
        const BlockMemo::Use use(memo.get());
        return read.answer(ready, marks, paging);
      });
}

// A closed window is the same whoever computes it from the same basis, so a reader can go on where another
// merger left off.
Task<std::optional<Bytes>> ShardLeader::answer(Address node, ReadPage request) {
  const auto outlet = log_set_.outlets().find(request.view);
  if (!pages_.has(request) && outlet != log_set_.outlets().end() &&
      request.spread == log_set_.spread_of(request.view)) {
    pages_.keep_from(outlet->second->result_log, request);
    wake();
  }
  if (!pages_.has(request) && request.is_closed) {
    ReadWindows again{request.role, request.view,          {request.end, request.end + 1us}, false, 1,
                      request.end,  request.basis.restated};
    again.shows_states = request.basis.shows_states;
    if (!co_await answer(std::move(node), again)) co_return std::nullopt;
  }
  co_return pages_.read(request);
}

}  // namespace millrace::window
