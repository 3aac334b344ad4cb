#include "window/read/shard_answers.h"

#include "base/bugs.h"

namespace millrace::window {
namespace {

// Shards take up a view's new pane set at about the same time.
constexpr Duration kMovePatience = 6s;
constexpr Duration kMovePause = 50ms;

// The answers of shards that may have come differently far.
ReadWindows::Answer joined(const ReadWindows& request, std::span<const ReadWindows::Answer> shards) {
  ReadWindows::Answer all{.held = {}};
  for (const ReadWindows::Answer& shard : shards) all.held = intersection(all.held, shard.held);
  if (std::ranges::any_of(shards, [](const ReadWindows::Answer& shard) { return !shard.rest; })) return all;
  all.cut = shards[0].cut;
  for (const ReadWindows::Answer& shard : shards) {
    all.is_at_one_cut &= shard.is_at_one_cut && shard.cut == shards[0].cut;
    all.last_change = std::max(all.last_change, shard.last_change);
    all.cut = all.cut && shard.cut ? std::optional(all.cut->with(*shard.cut)) : std::nullopt;
  }
  TimeRange done = request.ends;
  for (const ReadWindows::Answer& shard : shards) {
    if (is_empty(*shard.rest)) continue;
    done = intersection(
        done, request.descending ? TimeRange{.begin = shard.rest->end} : TimeRange{.end = shard.rest->begin});
  }
  all.rest =
      request.descending ? TimeRange{request.ends.begin, done.begin} : TimeRange{done.end, request.ends.end};

  std::map<Timestamp, std::vector<SharedWindowVersion>> by_end;
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    for (const SharedWindowVersion& window_version : shards[shard].window_versions) {
      const Timestamp end = window_version->result.window.end;
      if (done.contains(end)) by_end.try_emplace(end, shards.size()).first->second[shard] = window_version;
    }
  }
  for (const auto& [end, window_versions] : by_end)
    all.window_versions.push_back(window::joined(window_versions));
  if (request.descending) std::ranges::reverse(all.window_versions);
  return all;
}

// Nothing if the shards do not agree on which of them have the view's groups.
Task<std::optional<ReadWindows::Answer>> ask_all(const Context& context, const ReadWindows& request,
                                                 ShardCombiner::For audience) {
  const partition::TableId table = request.role.table;
  const auto sources = sources_for(context, table, audience);
  if (sources.empty()) co_return ReadWindows::Answer();
  std::vector<ReadWindows::Answer> answers(sources.size());
  std::map<Spread, size_t> answered;  // How many of each spread's shards have said that they are.
  std::optional<Spread> complete;
  std::optional<Error> failure;
  size_t left = sources.size();
  const Future<> ended(context.runtime);
  const auto ask = [&](size_t i) -> Task<> {
    const auto& [group, role] = sources[i];
    ReadWindows own = request;
    own.role = role;
    try {
      std::optional<ReadWindows::Answer> answer = co_await partition::ask_role(
          context.router, table, group, request.patience, kAnswerTimeMax, [&] { return own; });
      if (!answer)
        throw partition::unreachable(*context.router.table(table),
                                     std::array{to_blame(context, table, group)});
      answers[i] = std::move(*answer);
      const Spread spread = answers[i].spread;
      if (spread.has(i) && ++answered[spread] == spread.width_among(sources.size())) complete = spread;
    } catch (const std::exception& thrown) {
      const Error error = as_error(context.runtime, thrown);
      if (!failure || !error.is(sqlstate::kUnavailable)) failure = error;
    }
    // A shard that has no merger matters only if it has some of the groups.
    if (--left == 0 || complete || (failure && !failure->is(sqlstate::kUnavailable))) ended.set();
  };
  TaskScope asking;
  for (size_t i = 0; i < sources.size(); ++i) asking.spawn(ask(i));
  co_await ended;
  if (!complete && failure) throw Error(*failure);
  if (!complete) co_return std::nullopt;
  ReadWindows::Answer all =
      joined(request, std::span(answers).subspan(complete->first, complete->width_among(sources.size())));
  for (SharedWindowVersion& one : all.window_versions) one = placed(one, *complete);
  co_return all;
}

}  // namespace

Task<ReadWindows::Answer> read_shards(const Context& context, ReadWindows request,
                                      ShardCombiner::For audience) {
  for (const Instant deadline = context.runtime.now() + kMovePatience; context.runtime.now() < deadline;
       co_await sleep(context.runtime, kMovePause)) {
    if (std::optional<ReadWindows::Answer> answer = co_await ask_all(context, request, audience))
      co_return std::move(*answer);
  }
  throw Error(sqlstate::kUnavailable, "the view is moving between shards");
}

}  // namespace millrace::window
