#include "window/service.h"

#include "base/unexpected.h"
#include "catalog/model/rollups.h"
#include "catalog/model/stacked_views.h"
#include "window/definition/cut_window.h"
#include "window/definition/marks.h"
#include "window/definition/stacking.h"
#include "window/export/compaction.h"
#include "window/export/frozen_windows.h"
#include "window/merging/change_caller.h"
#include "window/merging/shard_host.h"
#include "window/overload/governor.h"
#include "window/read/readers.h"
#include "window/read/shard_answers.h"
#include "window/read/verify.h"
#include "window/sharing/explain.h"
#include "window/source/server.h"
#include "window/subscribe/subscriber.h"

namespace millrace::window {
namespace {

constexpr Duration kDescribePatience = 1s;

struct Described {
  partition::TablePtr table;
  Shard shard;
  std::optional<DescribeShard::Answer> answer;
};

Task<std::vector<Described>> describe_shards(partition::Router& router,
                                             std::vector<partition::TablePtr> tables) {
  std::vector<Described> all;
  for (const partition::TablePtr& table : tables) {
    const auto count = static_cast<uint32_t>(table->shards.size());
    for (uint32_t index = 0; index < count; ++index) all.push_back({table, {index, count}});
  }
  co_await for_each_index(router.runtime(), all.size(), all.size(), [&](size_t i) -> Task<> {
    const DescribeShard request{{all[i].table->id, all[i].shard}};
    try {
      all[i].answer =
          co_await partition::ask_role(router, request.role.table, partition::shard_group(all[i].shard.index),
                                       kDescribePatience, kWaitMax, [&] { return request; });
    } catch (const Error& error) {
      note_if_unexpected(router.runtime().metrics(), error,
                         {sqlstate::kUndefinedTable, sqlstate::kUnavailable});
      co_return;  // The table has been dropped, or has gained shards.
    }
  });
  co_return all;
}

Task<std::vector<Described>> describe_shards(const Context& context, const catalog::State& state) {
  const auto tables = std::views::values(state.tables);
  return describe_shards(context.router, {tables.begin(), tables.end()});
}

// As the first shard says that knows the view.
Spread spread_of(const catalog::ViewDef& view, std::span<const Described> shards) {
  for (const auto& [table, shard, answer] : shards) {
    if (table->id == view.table && answer && answer->views.contains(ViewId{view.plan_id()}))
      return answer->views.at(ViewId{view.plan_id()}).spread;
  }
  return {};
}

// A view has come only as far as its last shard.
ViewStatus status_of(ViewPtr view, std::span<const Described> shards) {
  const Spread spread = spread_of(*view, shards);
  ViewStatus status{std::move(view)};
  Timestamp through = kEndOfTime;
  for (const auto& [table, shard, answer] : shards) {
    if (table->id != status.view->table || !spread.has(shard.index)) continue;
    const bool knows_it = answer && answer->views.contains(ViewId{status.view->plan_id()});
    const DescribeShard::Standing standing =
        knows_it ? answer->views.at(ViewId{status.view->plan_id()}) : DescribeShard::Standing();
    through = std::min(through, standing.final_through);
    status.subscribers = std::max(status.subscribers, standing.subscribers);
    if (knows_it) status.finals_behind = std::max(status.finals_behind.value_or(0s), standing.finals_behind);
    status.processor_time += standing.processor_time;
    status.memory_bytes += standing.memory_bytes;
    if (status.suspended_for.empty()) status.suspended_for = standing.suspended_for;
    if (status.pane_set.empty()) status.pane_set = standing.pane_set;
    if (knows_it && shard.index == spread.first) status.merger = answer->merger;
  }
  if (through != kBeginningOfTime && through != kEndOfTime)
    status.final_through = through - window_of(status.view->plan).lag();
  return status;
}

// Only subscribers' nodes compute the finals of a view that has no panes, or no memory for them.
void add_reading(ViewStatus& status, const ReadingCost& cost) {
  status.processor_time += cost.processor_time;
  status.memory_bytes += cost.memory_bytes;
  if (status.finals_behind) status.finals_behind = std::max(*status.finals_behind, cost.finals_behind);
  if (status.pane_set != "none" && status.suspended_for != "memory") return;
  status.finals_behind = cost.finals_behind;
  if (cost.final_through < kEndOfTime)
    status.final_through = cost.final_through - window_of(status.view->plan).lag();
}

// The most that any of a table's subscribers wait for a final. They may wait though every merger is on time.
Task<Duration> subscribers_behind(partition::Router& router, partition::TableId table) {
  Duration most{};
  const ReadingCosts costs = (co_await Readers::list_costs(router, table)).value_or(ReadingCosts());
  for (const ReadingCost& cost : std::views::values(costs)) most = std::max(most, cost.finals_behind);
  co_return most;
}

// A view without panes is no further than the windows that it is made from, or that are made for it.
void hold_back(ViewStatus& status, const View& view, Timestamp through, Timestamp seal) {
  const Timestamp closed = closed_through(view.windows, through);
  if (status.final_through)
    status.final_through = std::min(*status.final_through, closed - view.plan.window.lag());
  if (status.finals_behind)
    status.finals_behind =
        std::max(*status.finals_behind, seal - view.windows.first_ending_after(closed).end);
}

Task<> close_spill_files(Runtime& runtime, std::shared_ptr<SpillSpace> space) {
  while (true) {
    co_await sleep(runtime, 1s);
    if (space->has_retired()) co_await offload(runtime, Priority::kScan, [space] { space->close_retired(); });
  }
}

}  // namespace

Task<ViewsHealth> health_of_views(partition::Router& router, partition::TablePtr table) {
  ViewsHealth health;
  for (const Described& shard : co_await describe_shards(router, std::vector{std::move(table)})) {
    if (!shard.answer) continue;
    health.finals_behind = std::max(health.finals_behind, shard.answer->finals_behind);
    if (shard.shard.index == 0)
      health.finals_behind =
          std::max(health.finals_behind, co_await subscribers_behind(router, shard.table->id));
    health.drops_revisions |= shard.answer->drops_revisions;
    for (const auto& [view, standing] : shard.answer->views) {
      if (!standing.suspended_for.empty())
        health.suspended_for[std::to_underlying(view)] = standing.suspended_for;
    }
  }
  co_return health;
}

class Service::Impl {
 public:
  Impl(Rpc& rpc, catalog::Service& catalog, partition::Host& partitions, partition::Router& router,
       Tuning tuning, DisownsColumn disowns)
      : views(catalog, router.runtime(), std::move(disowns)),
        context(catalog, views, partitions, router, tuning),
        pane_server(context),
        shards(context, [this] { return context.readers ? context.readers->finals_behind() : Duration(); }),
        change_caller(context),
        governor(context),
        channels(context),
        backlog(context.runtime, context.tuning),
        savers(context) {
    const auto handler = [this](const Caller& caller, auto request) {
      return answer(caller.address, std::move(request));
    };
    const auto saved = [this](const Caller&, auto request) {
      return answer_saved(context, std::move(request));
    };
    handlers = {
        rpc.serve<Follow>(handler),
        rpc.serve<ReadWindows>(handler),
        rpc.serve<ReadHeads>(saved),
        rpc.serve<ReadSavedRows>(saved),
        rpc.serve<WarnOfFrozenWindows>([this](const Caller&, WarnOfFrozenWindows request) {
          return warning_of_frozen_windows(context.router, context.catalog.state(), request.dimension,
                                           request.since);
        }),
        rpc.serve<PurgeSubscribers>([this](const Caller&, PurgeSubscribers request) {
          return Subscriber::purge(context.runtime, subscribers, request);
        }),
        rpc.listen<Nudge>([this](const Address& node, const Nudge& message) { nudge(node, message.role); }),
        partitions.yield_to_finals([this](partition::TableId table) {
          return pane_server.holds_up_finals(table) || shards.finals_are_late(table);
        })};
    std::ranges::move(serve_compaction(context, savers), std::back_inserter(handlers));
    Readers::of(context);
    tasks.spawn(close_spill_files(context.runtime, context.spill));
  }

  // These three are for a merger, or for this node as the combiner of a branch.
  Task<Follow::Reply> answer(Address node, Follow request) {
    if (request.role.shard) co_return co_await shards.answer(std::move(node), std::move(request));
    if (!has_shards(request.role.table)) co_return {};
    const std::shared_ptr<ShardCombiner> combiner =
        channels.combiner(request.role.table, ShardCombiner::For::kBranch);
    co_return {co_await combiner->log_set().answer(std::move(node), std::move(request.interest))};
  }

  Task<ReadWindows::Reply> answer(Address node, ReadWindows request) {
    if (request.role.shard) co_return co_await shards.answer(std::move(node), request);
    if (!has_shards(request.role.table)) co_return {};
    co_return {co_await read_shards(context, request, ShardCombiner::For::kBranch)};
  }

  void nudge(const Address& node, const Role& role) {
    if (!role.shard) return channels.combiner(role.table, ShardCombiner::For::kBranch)->log_set().nudge(node);
    shards.nudge(node, role);
  }

  void describe_rollup(const catalog::ViewDef& def, ViewStatus& status) {
    const SharedView view = catalog::saved_windows_of(*context.catalog.state(), def.id)
                                ? views.find(ViewId{def.plan_id()})
                                : nullptr;
    const partition::RollupMark* mark =
        view ? context.partitions.clock(def.table)->reading().marks.rollups.of_view(def.plan_id()) : nullptr;
    if (mark == nullptr) return;
    if (mark->saved.through != kBeginningOfTime)
      status.saved_through = closed_through(view->windows, mark->saved.through) - view->plan.window.lag();
    if (mark->old_meaning_before > mark->from) status.old_meaning_before = mark->old_meaning_before;
  }

  // The merger of a view without panes knows only how far the partitions have sealed.
  void note_delays(std::vector<ViewStatus>& all) {
    std::map<uint32_t, ViewStatus*> by_id;
    for (ViewStatus& status : all) by_id[status.view->id] = &status;
    for (ViewStatus* status : std::views::values(by_id)) {
      const SharedView view =
          status->pane_set == "none" ? views.find(ViewId{status->view->plan_id()}) : nullptr;
      if (!view) continue;
      const Timestamp seal = context.partitions.clock(view->table())->reading().marks.seal();
      if (seal == kBeginningOfTime) continue;
      if (status->saved_through)
        hold_back(*status, *view, *status->saved_through + view->plan.window.lag(), seal);
      // A source is older than the views on it, so it has had its turn.
      const auto source = by_id.find(status->view->source);
      if (source == by_id.end()) continue;
      if (const ViewStatus& below = *source->second; below.final_through && below.finals_behind > 0s)
        hold_back(*status, *view, *below.final_through + window_of(below.view->plan).lag(), seal);
    }
  }

  bool has_shards(partition::TableId id) const {
    const partition::TablePtr table = catalog::find(context.catalog.state()->tables, id);
    return table && !table->shards.empty();
  }

  CompiledViews views;
  Context context;
  PaneServer pane_server;
  ShardHost shards;
  ChangeCaller change_caller;
  Governor governor;
  Channels channels;
  Backlog backlog;
  Subscriber::All subscribers;
  Savers savers;
  std::vector<std::shared_ptr<void>> handlers;
  TaskScope tasks;
};

Service::Service(Rpc& rpc, catalog::Service& catalog, partition::Host& partitions, partition::Router& router,
                 Tuning tuning, DisownsColumn disowns)
    : impl_(std::make_unique<Impl>(rpc, catalog, partitions, router, tuning, std::move(disowns))) {}

Service::~Service() = default;

std::unique_ptr<Subscription> Service::subscribe(SubscribeRequest request) {
  for (const ViewPtr& view : request.views) {
    if (const auto table = catalog::find(impl_->context.catalog.state()->tables, view->table))
      table->check_is_whole();
  }
  return std::make_unique<Subscriber>(impl_->context, impl_->channels, impl_->backlog, impl_->subscribers,
                                      request);
}

std::unique_ptr<Reading> Service::read(ReadRequest request) {
  SharedView view = impl_->views.compiled(request.view);
  return std::make_unique<WindowReader>(impl_->context, std::move(view), std::move(request));
}

// The partitions hear of the cutoff as this node does, so asking the clock would make it no more exact.
Task<WholeWindows> Service::whole_windows(ViewPtr def) {
  const Context& context = impl_->context;
  const SharedView view = impl_->views.compiled(def);
  const std::shared_ptr<partition::ClockFollower> clock = context.partitions.clock(view->table());
  std::optional<partition::ClockReading> asked;
  if (clock->reading().version == 0) asked = co_await latest_clock_reading(context, view->table());
  const partition::ClockReading& reading = asked ? *asked : clock->reading();
  const Timestamp cutoff = input_cutoff(context, *view, reading.marks);
  if (cutoff <= kUsableTime.begin) co_return {kBeginningOfTime};
  co_return {view->windows.first_starting_from(cutoff).begin,
             warning_of_cut_window(def->name, view->windows, cutoff, reading,
                                   context.router.table(view->table())->options.retention)};
}

std::shared_ptr<SpillSpace> Service::spill_space() const { return impl_->context.spill; }

Task<std::vector<ViewStatus>> Service::status() {
  const std::shared_ptr<const catalog::State> state = impl_->context.catalog.state();
  const std::vector<Described> described = co_await describe_shards(impl_->context, *state);
  std::map<partition::TableId, std::optional<ReadingCosts>> reading;
  for (const auto& [table, shard, answer] : described) {
    if (shard.index == 0 && answer) reading[table->id];
  }
  co_await for_each_index(impl_->context.runtime, reading.size(), reading.size(), [&](size_t i) -> Task<> {
    auto& [table, costs] = *std::next(reading.begin(), i);
    costs = co_await Readers::list_costs(impl_->context.router, table);
  });
  std::vector<ViewStatus> by_name;
  for (const auto& [name, view] : state->views) {
    ViewStatus& status = by_name.emplace_back(status_of(view, described));
    if (std::optional<ReadingCosts>& costs = reading[view->table]) {
      add_reading(status, (*costs)[ViewId{view->plan_id()}]);
    } else if (status.pane_set == "none") {
      status.finals_behind.reset();
    }
    impl_->describe_rollup(*view, by_name.back());
    if (impl_->views.fault_of(ViewId{view->plan_id()})) status.suspended_for = "invalid";
  }
  impl_->note_delays(by_name);
  co_return by_name;
}

Task<std::vector<ShardStatus>> Service::shards() {
  const std::shared_ptr<const catalog::State> state = impl_->context.catalog.state();
  std::vector<ShardStatus> all;
  for (const auto& [table, shard, described] : co_await describe_shards(impl_->context, *state)) {
    DescribeShard::Answer answer = described.value_or(DescribeShard::Answer());
    if (described && shard.index == 0)
      answer.finals_behind =
          std::max(answer.finals_behind, co_await subscribers_behind(impl_->context.router, table->id));
    std::vector<Address> followers = table->shards[shard.index].replicas;
    std::erase(followers, answer.merger);
    all.push_back({table->id,
                   shard.index,
                   answer.merger,
                   std::move(followers),
                   answer.gatherers,
                   {answer.combiners.begin(), answer.combiners.end()},
                   answer.memory_bytes,
                   described ? std::optional(answer.finals_behind) : std::nullopt});
  }
  co_return all;
}

std::vector<std::string> Service::explain(const catalog::ViewDef& def) {
  const SharedView view = impl_->views.compiled(std::make_shared<catalog::ViewDef>(def));
  const std::shared_ptr<const catalog::State> state = impl_->context.catalog.state();
  if (view->is_stacked()) {
    std::vector<std::string> lines{"Pane set: none; each window is aggregated from its source's rows"};
    for (const ViewPtr& source : catalog::views_under(*state, def)) {
      lines.push_back(fmt::format("{:{}}Source: {} {}", "", 2 * lines.size(),
                                  catalog::saved_windows_of(*state, source->id) ? "roll-up" : "view",
                                  source->name));
    }
    return lines;
  }
  std::vector<SharedView> family = impl_->views.of_table(def.table);
  std::erase_if(family, [&](const SharedView& other) { return other->family != view->family; });
  if (std::ranges::count(family, view) == 0) family.push_back(view);
  return explain_sharing(view, family, *impl_->context.catalog.state());
}

Task<Verification> Service::verify(ViewPtr view, TimeRange ends, int64_t windows_max) {
  return window::verify(impl_->context, impl_->views.compiled(view), ends, windows_max);
}

}  // namespace millrace::window
