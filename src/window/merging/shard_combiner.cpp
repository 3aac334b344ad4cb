#include "window/merging/shard_combiner.h"

#include "base/bugs.h"
#include "base/exertion.h"
#include "base/finalized.h"
#include "base/stoppable.h"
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
constexpr size_t kUnjoinedChangesBytesMax = size_t{64} << 20;
// While a view's shards disagree on where it is, they are asked again this often.
constexpr Duration kMovePause = 200ms;

bool is_large(const Context& context, const ResultDelta& news) {
  return news.bytes() > std::min(context.tuning.small_news_bytes_max, context.memory->limit_bytes / 8192);
}

// Whether several mergers share the work of sending it to each node that asks.
bool is_spread(const ResultDelta& news) {
  const auto has_parts = [](const SharedWindowVersion& one) { return one->pieces.size() > 1; };
  return std::ranges::any_of(news.finals, has_parts) || std::ranges::any_of(news.provisional, has_parts);
}

bool has_changes_ahead(const ResultLog& result_log) {
  Stamp place = 0;
  return result_log.next_changes(result_log.restated(), place) != nullptr;
}

// This takes a view's top, and computes its outputs.
ResultDelta with_rows(const View& view, ResultDelta news) {
  for (SharedWindowVersion& window_version : news.finals) window_version = decoded(view, *window_version);
  for (SharedWindowVersion& window_version : news.provisional)
    window_version = decoded(view, *window_version);
  for (SharedRowChanges& changes : news.changes) changes = decoded(view, *changes);
  return news;
}

// It has no rows yet, so it must not get into the log.
void set_paged_revision_aside(ResultDelta& news, Outlet& outlet) {
  SharedWindowVersion& paged = outlet.paged_revision;
  if (news.last_loss != outlet.result_log.last_loss()) paged = nullptr;
  for (const SharedWindowVersion& one : news.provisional) {
    if (paged && paged->result.window == one->result.window) paged = nullptr;
    if (one->is_paged()) paged = one;
  }
  std::erase_if(news.provisional, std::mem_fn(&WindowVersion::is_paged));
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
  tasks_.spawn(keep_running(context.runtime, [this] {
    // After a bug, all copies are made anew.
    following_.cancel();
    parts_.clear();
    sources_.clear();
    is_woken_ |= !log_set_.outlets().empty();
    return run();
  }));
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
  size_t copied_bytes = 0;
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
    start_failed_anew();
    // Only a merger of 0.5.1 sends finals to a copy that is full. Otherwise they do not give way to what is
    // kept just in case, since each would have to be assembled again.
    const bool drops_finals =
        charge_.is_excessive() && (!is_finalized() || copied_bytes > context_.memory->room_bytes() / 2);
    copied_bytes = 0;
    for (auto& [id, parts] : parts_) {
      parts.copies.trim(context_.runtime.now(), drops_finals ? 0 : kUnjoinedChangesBytesMax,
                        drops_finals ? kEndOfTime : kBeginningOfTime);
      copied_bytes += parts.copies.memory_bytes();
    }
    charge_.set(copied_bytes);
  }
}

void ShardCombiner::choose_sources() {
  auto wanted = sources_for(context_, table_, For::kBranch);
  shard_count_ = wanted.size();
  const partition::Branches& branches = context_.router.branches(*context_.router.table(table_));
  if (audience_ == For::kThisNode && shard_count_ > 0 && !branches.is_flat())
    wanted.push_back(sources_for(context_, table_, audience_).at(0));
  bypasses_combiner_ = !branches.is_wide();  // Or each merger would have a link to every node.
  const auto is_same = [](const Source& source, const auto& other) {
    return source.group == other.first && source.role.shard == other.second.shard;
  };
  if (std::ranges::equal(sources_, wanted, is_same)) return;
  following_.cancel();
  parts_.clear();
  changed_.clear();
  sources_.clear();
  for (const auto& [group, role] : wanted) sources_.push_back({group, role});
  for (size_t source = 0; source < sources_.size(); ++source)
    following_.spawn(keep_running(context_.runtime, [this, source] { return follow(source); }));
  has_new_demand_ = true;
}

void ShardCombiner::follow_demand() {
  std::vector<ViewId> gone;
  for (const ViewId id : std::views::keys(parts_)) {
    if (!log_set_.outlets().contains(id)) gone.push_back(id);
  }
  for (const ViewId id : gone) {
    stop_following(id);
    parts_.erase(id);
  }
  moving_ = nullptr;
  for (const auto& [id, outlet] : log_set_.outlets()) {
    if (sources_.empty()) break;
    if (!parts_.contains(id))
      start(id, outlet->result_log, sources_.size() > shard_count_ ? std::nullopt : std::optional(Spread()));
    parts_.at(id).copies.follow_demand(*outlet);
    changed_.insert(id);
  }
  demand_.notify();
  for (Source& source : sources_) ask_again(source);
}

ShardCombiner::Parts& ShardCombiner::start(ViewId view, const ResultLog& whole,
                                           std::optional<Spread> spread) {
  const size_t first = spread ? spread->first : shard_count_;
  const size_t count = spread ? spread->width_among(shard_count_) : 1;
  for (Source& source : std::span(sources_).subspan(first, count)) {
    source.views.insert(view);
    source.unlisted.insert(view);
  }
  return parts_
      .try_emplace(view, first,
                   ShardCopies(spread.value_or(Spread()), count, whole, context_.tuning.unjoined_bytes_max))
      .first->second;
}

void ShardCombiner::stop_following(ViewId view) {
  for (Source& source : sources_) {
    source.views.erase(view);
    source.full.erase(view);
  }
}

// Only when all that its copies can give is in the log. Shards take up a view's new spread at different
// moments, so it may go back and forth until they agree.
void ShardCombiner::move(ViewId view, ResultLog& whole) {
  const Instant now = context_.runtime.now();
  const Parts& parts = parts_.at(view);
  if (now < parts.moves_from) {
    if (!moving_)
      moving_ = context_.runtime.after(kMovePause, [this] {
        has_new_demand_ = true;
        wake();
      });
    return;
  }
  // The new mergers' row changes need not lead on from the versions that the old ones gave out.
  if (parts.has_given_finals && parts.first_source < shard_count_)
    whole.narrow_cover({.covered_after = whole.through()});
  const Spread spread = parts.next.value();
  stop_following(view);
  parts_.erase(view);
  start(view, whole, spread).moves_from = now + kMovePause;
  has_new_demand_ = true;
  wake();
}

void ShardCombiner::ask_again(Source& source) {
  source.listing_due_at = context_.runtime.now();
  if (const Address asked = std::exchange(source.asked, {}); !asked.empty())
    context_.rpc.send(asked, Nudge{source.role});
}

Follow ShardCombiner::request_to(size_t index) {
  Source& source = sources_[index];
  const Instant now = context_.runtime.now();
  // So a request that has to be repeated lists all.
  std::optional<std::vector<ViewId>> views = std::exchange(source.to_amend, {});
  // Only a whole list can leave a view out, whose news would otherwise be sent again and again.
  const auto is_followed = [&](ViewId id) {
    return source.views.contains(id) && log_set_.outlets().contains(id);
  };
  const bool amends = views && now < source.listing_due_at && std::ranges::all_of(*views, is_followed);
  if (!amends) {
    views.emplace(source.views.begin(), source.views.end());
    source.unlisted.clear();
    source.listing = context_.runtime.random();
    source.listing_due_at = now + kListedEvery;
  }
  Follow request{source.role, {.missing = source.missing, .listing = source.listing, .amends = amends}};
  for (const ViewId id : *views) {
    const auto outlet = log_set_.outlets().find(id);
    if (outlet == log_set_.outlets().end()) continue;
    const Parts& parts = parts_.at(id);
    const Seen& seen = request.interest.views.emplace_back(
        parts.copies.seen(index - parts.first_source, id, *outlet->second));
    source.full.erase(id);
    if (!seen.is_full) continue;
    source.full.insert(id);
    ++context_.runtime.metrics()["window_finals_held_back_total"];
  }
  return request;
}

Task<> ShardCombiner::follow(size_t index) {
  Runtime& runtime = context_.runtime;
  Source& source = sources_[index];
  for (Instant heard_at = runtime.now();;) {
    for (; source.views.empty(); heard_at = runtime.now()) {
      source.missing.clear();
      note_missing();
      co_await demand_.wait();
    }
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
        for (ResultDelta& news : letter->news) take(index, std::move(news));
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

void ShardCombiner::take(size_t index, ResultDelta news) {
  Source& source = sources_[index];
  const ViewId id = news.view;
  context_.runtime.metrics()["window_result_bytes_received_total"] += news.bytes();
  if (source.to_amend) source.to_amend->push_back(id);
  if (!source.views.contains(id) || source.unlisted.contains(id)) return;
  changed_.insert(id);
  Parts& parts = parts_.at(id);
  if (const Spread spread = news.spread; spread != parts.copies.spread()) {
    stop_following(id);
    // This node may have yet to hear of some of those shards.
    parts.next = spread.first + spread.width <= shard_count_ ? spread : Spread();
    return;
  }
  if (index == shard_count_ && bypasses_combiner_ && is_large(context_, news) && is_spread(news) &&
      news.changes.empty()) {
    const auto outlet = log_set_.outlets().find(id);
    // The mergers would repeat the row changes that are ahead of the log.
    if (outlet != log_set_.outlets().end() && !has_changes_ahead(outlet->second->result_log)) {
      ++context_.runtime.metrics()["window_combiners_bypassed_total"];
      stop_following(id);
      parts.next.emplace();
    }
  }
  parts.copies.take(index - parts.first_source, std::move(news), context_.runtime.now());
}

void ShardCombiner::note_missing() {
  std::set<partition::PartitionId> missing;
  for (const Source& source : sources_) missing.insert(source.missing.begin(), source.missing.end());
  if (std::ranges::equal(missing, log_set_.missing())) return;
  log_set_.set_missing({missing.begin(), missing.end()});
  for (const auto& [id, outlet] : log_set_.outlets()) label(*outlet);
}

void ShardCombiner::revise(Outlet& outlet, SharedWindowVersion window_version) const {
  outlet.result_log.revise(std::move(window_version));
  label(outlet);
}

// Being incomplete is said of the view, so it costs the mergers nothing, and needs none of them.
void ShardCombiner::label(Outlet& outlet) const {
  if (audience_ == For::kBranch) return;
  for (const auto& [end, window_version] : outlet.result_log.provisional()) {
    const Status status =
        window_version->basis.is_whole && log_set_.missing().empty() && !outlet.result_log.lacked_dimension()
            ? Status::kProvisional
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
    if (outlet == log_set_.outlets().end() || parts == parts_.end()) continue;
    if (parts->second.decoding.size() > 0 || failed_.contains(id)) continue;
    if (audience_ == For::kThisNode && !views.emplace(id, context_.views.find(id)).first->second) continue;
    const ResultLog& whole = outlet->second->result_log;
    ResultDelta news = join(id, parts->second, whole);
    if (!is_new(news, whole.seen(id, false, false))) {
      if (parts->second.next) move(id, outlet->second->result_log);
    } else if (audience_ == For::kThisNode && !views.at(id)->ranking && is_large(context_, news)) {
      parts->second.decoding.spawn(decode_alone(views.at(id), std::move(news)));
    } else {
      all.push_back(std::move(news));
    }
  }
  for (const ResultDelta& news : all) {
    if (!parts_.at(news.view).next) continue;
    changed_.insert(news.view);
    wake();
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
          try {
            // A nominee takes several bytes.
            quick.push_back(view.ranking ? shared->within_allowance(news.bytes() / 8, decode) : decode());
          } catch (const std::exception&) {
            quick.emplace_back();  // It fails again by itself.
          }
        }
        return quick;
      });
  for (size_t i = 0; i < all.size(); ++i) {
    const ViewId id = all[i].view;
    quick[i] ? apply(std::move(*quick[i]))
             : parts_.at(id).decoding.spawn(decode_alone(views.at(id), std::move(all[i])));
  }
}

ResultDelta ShardCombiner::join(ViewId view, Parts& parts, const ResultLog& whole) {
  ResultDelta news = parts.copies.join(view, whole, context_.runtime.metrics());
  parts.has_given_finals |= news.through > whole.through();
  for (size_t shard = 0; shard < parts.copies.count(); ++shard) {
    Source& source = sources_[parts.first_source + shard];
    if (!parts.copies.is_full(shard) && source.full.erase(view) > 0) ask_again(source);
  }
  return news;
}

Task<> ShardCombiner::decode_alone(SharedView view, ResultDelta news) {
  const Priority priority = news.finals.empty() ? Priority::kRevision : Priority::kPane;
  const auto decode = [view, news = std::move(news)] { return with_rows(*view, news); };
  try {
    apply(co_await (view->ranking ? context_.slow_work->run(Priority::kPane, decode)
                                  : offload_stoppable(context_.runtime, priority, decode)));
  } catch (const std::exception& thrown) {
    fail_view(view->id(), note_bug(context_.runtime, thrown));
  }
  changed_.insert(view->id());
  wake();
}

void ShardCombiner::fail_view(ViewId view, const Error& error) {
  failed_.insert(view);
  const auto outlet = log_set_.outlets().find(view);
  if (outlet == log_set_.outlets().end()) return;
  outlet->second->failure = error;
  outlet->second->changed.notify();
}

void ShardCombiner::start_failed_anew() {
  for (const ViewId view : std::exchange(failed_, {})) {
    stop_following(view);
    parts_.erase(view);
    if (log_set_.outlets().contains(view)) log_set_.outlets().at(view)->failure.reset();
    has_new_demand_ = is_woken_ = true;
  }
}

void ShardCombiner::apply(ResultDelta news) {
  const auto outlet = log_set_.outlets().find(news.view);
  if (outlet == log_set_.outlets().end()) return;
  ResultLog& result_log = outlet->second->result_log;
  const Timestamp before = result_log.through();
  if (audience_ == For::kThisNode) set_paged_revision_aside(news, *outlet->second);
  result_log.apply(std::move(news), context_.runtime.now());
  if (result_log.through() > before) log_milestone("combined", result_log.through());
  label(*outlet->second);
  log_set_.announce();
}

}  // namespace millrace::window
