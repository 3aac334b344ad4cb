#include "query/service.h"

#include "base/stoppable.h"
#include "catalog/model/row_security.h"
#include "partition/host/disk_watch.h"
#include "query/bind/binder.h"
#include "query/bind/policies.h"
#include "query/command/activity.h"
#include "query/command/query_log_view.h"
#include "query/command/rowset.h"
#include "query/deadline.h"
#include "query/engine.h"
#include "query/exec/remote/delegation.h"
#include "query/exec/remote/result_queue.h"
#include "query/parse/errors.h"
#include "query/system_views.h"

namespace millrace::query {
namespace {

Task<DeliverPage::Reply> accept_page(Engine& engine, DeliverPage request) {
  const auto found = engine.inboxes.find(request.inbox);
  if (found == engine.inboxes.end()) throw query_has_ended();
  const std::shared_ptr<Inbox> inbox = found->second;
  co_await inbox->take(std::move(request));
  co_return {};
}

template <class Request>
Task<typename Request::Reply> answer_helper(Engine& engine, Caller /*caller*/, Request request) {
  const auto found = engine.delegations.find(request.ticket);
  if (found == engine.delegations.end()) throw query_has_ended();
  const std::shared_ptr<Delegation> delegation = found->second;
  co_return co_await delegation->serve(std::move(request));
}

Task<FetchShard::Reply> fetch_shard(Engine& engine, const Address& /*gatherer*/, FetchShard request) {
  return engine.shuffle_buffer.fetch(request);
}

// For work that another node can do instead.
template <class Request, class Work>
std::shared_ptr<void> serve_unless_disk_hangs(Engine& engine, Work work) {
  return engine.rpc.serve<Request>([&engine, work](Caller caller, Request request) {
    const partition::TableId table = request.table;
    return partition::unless_disk_hangs(engine.runtime(), engine.partitions, table,
                                        work(engine, std::move(caller.address), std::move(request)));
  });
}

void serve_queries(Engine& engine) {
  Rpc& rpc = engine.rpc;
  engine.handlers = {
      serve_unless_disk_hangs<RunFragment>(engine, run_fragment),
      serve_unless_disk_hangs<HelpScan>(engine, help_scan),
      serve_unless_disk_hangs<RunShard>(engine, run_shard),
      serve_unless_disk_hangs<FetchShard>(engine, fetch_shard),
      rpc.serve<TakePortion>(std::bind_front(answer_helper<TakePortion>, std::ref(engine))),
      rpc.serve<ReturnPage>(std::bind_front(answer_helper<ReturnPage>, std::ref(engine))),
      rpc.serve<HoldShards>([&engine](const Caller&, HoldShards request) {
        return engine.shuffle_buffer.hold(request.number);
      }),
      rpc.serve<DeliverPage>(
          [&engine](const Caller&, DeliverPage request) { return accept_page(engine, std::move(request)); }),
      rpc.listen<FragmentStarted>([&engine](const Address&, FragmentStarted message) {
        const auto found = engine.inboxes.find(message.inbox);
        if (found != engine.inboxes.end()) found->second->on_started(std::move(message.redirected));
      }),
  };
}

}  // namespace

MemoryPtr Engine::memory_for(const Allowance& allowance) {
  std::erase_if(memories, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<QueryMemory>& known = memories[allowance.query];
  MemoryPtr memory = known.lock();
  if (!memory)
    known = memory = std::make_shared<QueryMemory>(pool, allowance, log.usage_of(allowance.statement));
  return memory;
}

Task<Result<>> Engine::confirm_catalog() {
  // Finding out that the catalog is down takes seconds, which not every statement should pay.
  constexpr Duration kRespite = 5s;
  const Result<> confirmed = co_await catalog.sync();
  catalog_down_until = runtime().now() + (confirmed ? 0s : kRespite);
  co_return confirmed;
}

Task<bool> Engine::try_to_confirm_catalog() {
  if (runtime().now() < catalog_down_until) co_return false;
  co_return (co_await confirm_catalog()).has_value();
}

Service::Service(Rpc& rpc, catalog::Service& catalog, partition::Host& partitions, feed::Client& feeds,
                 window::Service& windows)
    : engine_(std::make_unique<Engine>(rpc, catalog, partitions, feeds, windows)) {
  serve_queries(*engine_);
  add_system_views(*engine_);
  add_query_log_view(*engine_);
  serve_activity(*engine_);
  serve_end_of_readers(*engine_);
}

Service::~Service() = default;

void Service::add_table(VirtualTable table) { engine_->virtual_tables.push_back(std::move(table)); }
void Service::check_sources_with(SourceCheck check) { engine_->check_source = std::move(check); }

void Service::set_destinations_with(DestinationSetter setter) {
  engine_->set_destination = std::move(setter);
}
const std::vector<VirtualTable>& Service::tables() const { return engine_->virtual_tables; }

std::shared_ptr<QueryPool> Service::memory_pool() const { return engine_->pool; }

WideWrites& Service::wide_writes() const { return engine_->wide_writes; }

std::shared_ptr<SpillSpace> Service::spill_space() const { return engine_->pool->spill; }

Task<> Service::cancel(int32_t pid, uint32_t key) { return cancel_by_key(*engine_, pid, key); }

Task<catalog::Restrictions> Service::add_filters(window::SubscribeRequest& request,
                                                 std::optional<std::string> condition, std::string user) {
  const CatalogPtr state = engine_->catalog.state();
  std::vector<uint32_t> ids;
  for (const window::ViewPtr& view : request.views) {
    // Its policies are those of this catalog, and a filter goes by the places of its columns.
    const window::ViewPtr present = state->views.find(view->id);
    if (!present || present->columns.size() != view->columns.size())
      throw Error(sqlstate::kUnavailable, "view \"{}\" has just been changed; try again", view->name);
    if (!user.empty()) ids.push_back(view->id);
  }
  catalog::Restrictions restrictions = catalog::restrictions_of(*state, user, ids);
  if (!condition && restrictions.each.empty()) co_return restrictions;
  auto bind = [binder = Binder{{.catalog = state, .virtual_tables = &tables(), .user = std::move(user)}},
               condition, restrictions, views = request.views]() mutable {
    std::map<uint32_t, Expr> filters;
    for (const catalog::Restriction& restriction : restrictions.each)
      filters[restriction.relation] = bind_restriction(binder.environment, restriction);
    const std::map<uint32_t, Expr> policies = filters;
    if (!condition) return std::pair(filters, policies);
    const Statement filter = parse_row_filter(*condition);
    for (const window::ViewPtr& view : views)
      add_subscribers_filter(filters, view->id, bind_row_filter(binder, filter, view->name, view->columns));
    return std::pair(filters, policies);
  };
  std::tie(request.filters, request.policies) =
      co_await offload_stoppable(engine_->runtime(), Priority::kIntake, std::move(bind));
  co_return restrictions;
}

Task<> Service::within_limits(std::string user, Task<> work) {
  Runtime& runtime = engine_->runtime();
  const Limits limits = Limits::of(*engine_->catalog.state(), user);
  const auto in_turn = [&]() -> Task<> {
    Admission::Turn place;
    if (limits.queries) place = co_await engine_->admission.enter_within_limit(user, *limits.queries);
    co_await work;
  };
  co_await within(runtime,
                  limits.statement_time.transform([&](Duration time) { return runtime.now() + time; }),
                  in_turn());
}

}  // namespace millrace::query
