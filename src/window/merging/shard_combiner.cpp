#include "window/merging/shard_combiner.h"

#include "base/exertion.h"
#include "base/unexpected.h"
#include "window/definition/allowance.h"
#include "window/definition/marks.h"
#include "window/definition/milestone.h"

namespace millrace::window {
namespace {

// A role that has not answered for this long is not just being elected.
constexpr Duration kLostAfter = kWaitMax + 4s;
constexpr Duration kTick = 1s;
// Subscribers tend to come many at a time.
constexpr Duration kDemandPause = 5ms;
// An erasure makes a revision due at once, so one that has not come by then is held up.
constexpr Duration kWithdrawAfter = 10s;
constexpr size_t kUnjoinedBytesMax = size_t{64} << 20;

// Each would be recomputed from the table, just when a merger is behind. So a few are not worth dropping.
bool must_drop_finals(const Context& context, size_t bytes) {
  return context.memory->is_short() && bytes > context.memory->room_bytes() / 8;
}

// This takes a view's top, and computes its outputs.
ResultDelta with_rows(const View& view, ResultDelta news) {
  for (SharedWindowVersion& window_version : news.finals) window_version = decoded(view, *window_version);
  for (SharedWindowVersion& window_version : news.provisional)
    window_version = decoded(view, *window_version);
  for (SharedRowChanges& changes : news.changes) changes = decoded(view, *changes);
  return news;
}

}  // namespace

std::vector<std::pair<partition::PartitionId, Role>> sources_for(const Context& context,
                                                                 partition::TableId table_id,
                                                                 ShardCombiner::For audience) {
  const partition::TablePtr table = context.router.table(table_id);
  const partition::Branches& branches = context.router.branches(*table);
  if (audience == ShardCombiner::For::kThisNode && !branches.is_flat() && !table->shards.empty())
    return {{branches.agent(branches.of_node(context.rpc.self()), partition::kCombinerSeed), {table_id}}};
  std::vector<std::pair<partition::PartitionId, Role>> mergers;
  const auto count = static_cast<uint32_t>(table->shards.size());
  mergers.reserve(count);
  for (uint32_t index = 0; index < count; ++index)
    mergers.emplace_back(partition::shard_group(index), Role{table_id, Shard{index, count}});
  return mergers;
}

partition::PartitionId to_blame(const Context& context, partition::TableId table,
                                partition::PartitionId group) {
  if (!partition::is_shard_group(group)) return group;
  return context.router.table(table)->shards.at(partition::shard_index(group)).home.value_or(group);
}

ShardCombiner::ShardCombiner(const Context& context, partition::TableId table, For audience)
    : context_(context),
      table_(table),
      audience_(audience),
      log_set_(context,
               [this] {
                 has_new_demand_ = true;
                 wake();
               }),
      woken_(context.runtime),
      demand_(context.runtime),
      charge_(context) {
  tasks_.spawn(run());
}

void ShardCombiner::stop() {
  tasks_.cancel();
  following_.cancel();
  log_set_.close();
}

void ShardCombiner::wake() {
  is_woken_ = true;
  woken_.notify();
}

Task<> ShardCombiner::run() {
  size_t bytes = 0;  // Of what waits to be joined.
  for (Instant tick_at;;) {
    if (!is_woken_) co_await woken_.wait_until(parts_.empty() ? context_.runtime.now() + 1h : tick_at);
    if (has_new_demand_) co_await sleep(context_.runtime, kDemandPause);
    is_woken_ = false;
    try {
      choose_sources();
      withdraw_behind_erasure();
    } catch (const Error& error) {
      note_if_unexpected(context_.runtime.metrics(), error, {sqlstate::kUndefinedTable});
      tick_at =
          context_.runtime.now() + kTick;  // This node has yet to hear of the table, or it has been dropped.
    }
    if (std::exchange(has_new_demand_, false)) follow_demand();
    co_await join_changed();
    if (context_.runtime.now() < tick_at) continue;
    tick_at = context_.runtime.now() + kTick;
    const size_t bytes_max = must_drop_finals(context_, std::exchange(bytes, 0)) ? 0 : kUnjoinedBytesMax;
    for (auto& [id, parts] : parts_) {
      for (ResultLog& copy : parts.copies) {
        copy.trim(context_.runtime.now(), bytes_max / sources_.size());
        bytes += copy.memory_bytes();
      }
    }
    charge_.set(bytes);
  }
}

void ShardCombiner::choose_sources() {
  const auto wanted = sources_for(context_, table_, audience_);
  const auto is_same = [](const Source& source, const auto& other) {
    return source.group == other.first && source.role.shard == other.second.shard;
  };
  if (std::ranges::equal(sources_, wanted, is_same)) return;
  following_.cancel();
  parts_.clear();
  changed_.clear();
  sources_.clear();
  for (const auto& [group, role] : wanted) sources_.push_back({group, role});
  for (size_t source = 0; source < sources_.size(); ++source) following_.spawn(follow(source));
  has_new_demand_ = true;
}

void ShardCombiner::follow_demand() {
  std::erase_if(parts_, [&](const auto& parts) { return !log_set_.outlets().contains(parts.first); });
  for (const auto& [id, outlet] : log_set_.outlets()) {
    const ResultLog& whole = outlet->result_log;
    const ResultLog start(whole.through(), whole.restated(), whole.last_loss());
    Parts& parts = parts_.try_emplace(id, std::vector(sources_.size(), start)).first->second;
    // What was dropped while nobody wanted it must be joined again.
    if (!outlet->wants_revisions() || outlet->result_log.provisional().empty()) parts.joined.clear();
    if (!outlet->wants_revisions()) std::ranges::for_each(parts.copies, &ResultLog::drop_provisional);
    parts.has_new_revisions = true;
    changed_.insert(id);
  }
  demand_.notify();
  for (Source& source : sources_) {
    source.listing_due_at = context_.runtime.now();
    if (!source.asked.empty()) context_.rpc.send(source.asked, Nudge{source.role});
  }
}

Follow ShardCombiner::request_to(size_t index) {
  Source& source = sources_[index];
  const Instant now = context_.runtime.now();
  // So a request that has to be repeated lists all.
  std::optional<std::vector<ViewId>> views = std::exchange(source.to_amend, {});
  // Only a whole list can leave a view out, whose news would otherwise be sent again and again.
  const auto is_followed = [this](ViewId id) {
    return parts_.contains(id) && log_set_.outlets().contains(id);
  };
  const bool amends = views && now < source.listing_due_at && std::ranges::all_of(*views, is_followed);
  if (!amends) {
    const auto all = std::views::keys(parts_);
    views.emplace(all.begin(), all.end());
    source.listing = context_.runtime.random();
    source.listing_due_at = now + kListedEvery;
  }
  Follow request{source.role, {.missing = source.missing, .listing = source.listing, .amends = amends}};
  for (const ViewId id : *views) {
    const auto outlet = log_set_.outlets().find(id);
    if (outlet == log_set_.outlets().end()) continue;
    Seen& seen = request.interest.views.emplace_back(parts_.at(id).copies[index].seen(
        id, outlet->second->wants_revisions(), outlet->second->wants_changes()));
    seen.subscribers = outlet->second->subscribers();
  }
  return request;
}

Task<> ShardCombiner::follow(size_t index) {
  Runtime& runtime = context_.runtime;
  Source& source = sources_[index];
  for (Instant heard_at = runtime.now();;) {
    for (; parts_.empty(); heard_at = runtime.now()) co_await demand_.wait();
    try {
      const auto make_request = [&] {
        source.asked = context_.router.leader(*context_.router.table(table_), source.group);
        return request_to(index);
      };
      std::optional<FollowReply> letter = co_await partition::ask_role(context_.router, table_, source.group,
                                                                       kTick, kAnswerTimeMax, make_request);
      source.asked.clear();
      if (letter) {
        heard_at = runtime.now();
        source.missing = std::move(letter->missing);
        if (letter->has_listing) source.to_amend.emplace();
        for (ResultDelta& news : letter->news) {
          if (source.to_amend) source.to_amend->push_back(news.view);
          const auto parts = parts_.find(news.view);
          if (parts == parts_.end()) continue;
          changed_.insert(news.view);
          parts->second.has_new_revisions |= !news.provisional.empty();
          parts->second.copies[index].apply(std::move(news), runtime.now());
        }
        if (!changed_.empty()) wake();
      } else if (runtime.now() - heard_at > kLostAfter) {
        source.missing = {to_blame(context_, table_, source.group)};
      }
      note_missing();
      if (letter) continue;
    } catch (const Error& error) {
      // The table has been dropped, or the merger has heard of more shards than the sources are chosen for.
      note_if_unexpected(context_.runtime.metrics(), error, {sqlstate::kUndefinedTable, kClockMoved});
      source.asked.clear();
      wake();
    }
    co_await sleep(runtime, jittered(runtime, 50ms));
  }
}

void ShardCombiner::note_missing() {
  std::set<partition::PartitionId> missing;
  for (const Source& source : sources_) missing.insert(source.missing.begin(), source.missing.end());
  if (std::ranges::equal(missing, log_set_.missing())) return;
  log_set_.set_missing({missing.begin(), missing.end()});
  for (const auto& [id, outlet] : log_set_.outlets()) label(*outlet);
}

// Being incomplete is said of the view, so it costs the mergers nothing, and needs none of them.
void ShardCombiner::label(Outlet& outlet) const {
  if (audience_ == For::kBranch) return;
  for (const auto& [end, window_version] : outlet.result_log.provisional()) {
    const Status status = window_version->basis.is_whole && log_set_.missing().empty() ? Status::kProvisional
                                                                                       : Status::kIncomplete;
    if (window_version->result.status == status) continue;
    WindowVersion labelled = *window_version;
    labelled.result.status = status;
    outlet.result_log.revise(std::make_shared<WindowVersion>(std::move(labelled)));
  }
  outlet.changed.notify();
}

// A window that cannot be revised, as when its shards disagree or its view is suspended, must not go on
// showing an erased key. It is given out without rows, as incomplete, until its next revision.
void ShardCombiner::withdraw_behind_erasure() {
  const Instant now = context_.runtime.now();
  if (audience_ == For::kBranch || parts_.empty() || now < erasure_noted_at_ + kWithdrawAfter) return;
  const uint32_t latest = last_erasure(context_.partitions.clock(table_)->reading().marks);
  const uint32_t erasure = std::exchange(erasure_, latest);
  erasure_noted_at_ = now;
  for (const auto& [id, outlet] : log_set_.outlets()) {
    for (const auto& [end, window_version] : outlet->result_log.provisional()) {
      const WindowResult& result = window_version->result;
      if (window_version->basis.restated >= erasure || (result.rows.rows == 0 && !result.error)) continue;
      outlet->result_log.revise(std::make_shared<WindowVersion>(
          WindowResult{result.window, Status::kIncomplete}, Basis{.restated = erasure, .is_whole = false}));
      outlet->changed.notify();
      ++context_.runtime.metrics()["window_revisions_withdrawn_total"];
    }
  }
}

Task<> ShardCombiner::join_changed() {
  std::vector<ResultDelta> all;
  std::map<ViewId, SharedView> views;
  for (const ViewId id : std::exchange(changed_, {})) {
    const auto outlet = log_set_.outlets().find(id);
    const auto parts = parts_.find(id);
    if (outlet == log_set_.outlets().end() || parts == parts_.end() || sources_.empty()) continue;
    if (parts->second.ranking.size() > 0) continue;
    if (audience_ == For::kThisNode && !views.emplace(id, context_.views.find(id)).first->second) continue;
    const ResultLog& whole = outlet->second->result_log;
    ResultDelta news = join(id, parts->second, whole);
    if (is_new(news, whole.seen(id, false, false))) all.push_back(std::move(news));
  }
  if (all.empty()) co_return;
  if (audience_ == For::kBranch) {
    for (ResultDelta& news : all) apply(std::move(news));
    co_return;
  }
  std::vector<std::optional<ResultDelta>> quick = co_await offload(
      context_.runtime, Priority::kPane, [all, views, shared = context_.slow_work->dear_results()] {
        std::vector<std::optional<ResultDelta>> quick;
        for (const ResultDelta& news : all) {
          const View& view = *views.at(news.view);
          const auto decode = [&] { return with_rows(view, news); };
          // A nominee takes several bytes.
          quick.push_back(view.ranking ? shared->within_allowance(news.bytes() / 8, decode) : decode());
        }
        return quick;
      });
  for (size_t i = 0; i < all.size(); ++i) {
    const ViewId id = all[i].view;
    quick[i] ? apply(std::move(*quick[i]))
             : parts_.at(id).ranking.spawn(decode_alone(views.at(id), std::move(all[i])));
  }
}

Task<> ShardCombiner::decode_alone(SharedView view, ResultDelta news) {
  apply(co_await context_.slow_work->run(Priority::kPane,
                                         [view, news = std::move(news)] { return with_rows(*view, news); }));
  changed_.insert(view->id());
  wake();
}

void ShardCombiner::apply(ResultDelta news) {
  const auto outlet = log_set_.outlets().find(news.view);
  if (outlet == log_set_.outlets().end()) return;
  ResultLog& result_log = outlet->second->result_log;
  const Timestamp before = result_log.through();
  result_log.apply(std::move(news), context_.runtime.now());
  if (result_log.through() > before) log_milestone("combined", result_log.through());
  label(*outlet->second);
  log_set_.announce();
}

// A window is joined when every shard has passed it.
ResultDelta ShardCombiner::join(ViewId view, Parts& parts, const ResultLog& whole) {
  ResultDelta news{view, kBeginningOfTime, kEndOfTime, UINT32_MAX, parts.copies[0].last_loss()};
  for (const ResultLog& copy : parts.copies) {
    if (copy.last_loss() != news.last_loss) return {view, kBeginningOfTime, kBeginningOfTime};
    news.restated = std::min(news.restated, copy.restated());
    news.cover.narrow({copy.exact_after(), copy.covered_after()});
    news.from = std::max(news.from, copy.from());
    news.through = std::min(news.through, copy.through());
    news.revised_from = std::max(news.revised_from, copy.revised_from());
    news.is_suspended |= copy.is_suspended();
  }
  if (news.last_loss == whole.last_loss()) news.from = std::max(news.from, whole.through());
  news.from = std::min(news.from, news.through);

  std::map<Timestamp, std::vector<SharedWindowVersion>> finals;
  for (size_t source = 0; source < parts.copies.size(); ++source) {
    ResultLog& copy = parts.copies[source];
    for (Timestamp end = news.from; SharedWindowVersion window_version = copy.final_after(end);) {
      end = window_version->result.window.end;
      if (end > news.through) break;
      finals.try_emplace(end, parts.copies.size()).first->second[source] = std::move(window_version);
    }
    copy.drop_finals_through(news.through);
  }
  for (const auto& [end, shards] : finals) {
    if (news.finals.emplace_back(joined(shards))->is_consistent()) continue;
    // Subscribers read the windows that the log has skipped.
    news.finals.clear();
    news.from = end;
  }
  std::vector<std::vector<SharedRowChanges>> changes;
  changes.reserve(parts.copies.size());
  for (ResultLog& copy : parts.copies) changes.push_back(copy.take_changes(news.restated));
  news.changes = joined(changes, news.cover.covered_after);
  for (const SharedRowChanges& some : news.changes) {
    if (some->is_ahead()) news.cover.narrow({some->last});
  }
  join_revisions(parts, news);
  return news;
}

// Every shard revises a window when it gains a record, so waiting for all makes one revision of each round.
void ShardCombiner::join_revisions(Parts& parts, ResultDelta& news) {
  parts.joined.erase(parts.joined.begin(), parts.joined.upper_bound(news.through));
  if (!std::exchange(parts.has_new_revisions, false)) return;
  for (const auto& [end, first] : parts.copies[0].provisional()) {
    std::vector<SharedWindowVersion> shards;
    std::vector<Basis> bases;
    for (const ResultLog& copy : parts.copies) {
      const auto found = copy.provisional().find(end);
      if (found == copy.provisional().end()) break;
      bases.push_back(shards.emplace_back(found->second)->basis);
    }
    std::vector<Basis>& last = parts.joined[end];
    if (shards.size() < parts.copies.size() || bases == last) continue;
    const bool agree = std::ranges::all_of(bases, [&](const Basis& basis) {
      return basis.records == bases[0].records && basis.is_whole == bases[0].is_whole;
    });
    if (!agree && !last.empty() && !std::ranges::equal(bases, last, std::not_equal_to())) continue;
    SharedWindowVersion all = joined(shards);
    if (all->basis.is_whole && !all->is_consistent()) continue;
    last = std::move(bases);
    news.provisional.push_back(std::move(all));
  }
}

}  // namespace millrace::window
