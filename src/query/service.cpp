#include "query/service.h"

#include "query/engine.h"
#include "query/exec/messages.h"
#include "query/system_views.h"

namespace millrace::query {

Task<std::shared_ptr<const catalog::State>> Engine::fresh_catalog() {
  // Finding out that the catalog is down takes seconds, which not every statement should pay.
  constexpr Duration kRespite = 5s;
  if (runtime().now() >= catalog_down_until && !co_await catalog.sync())
    catalog_down_until = runtime().now() + kRespite;
  co_return catalog.state();
}

Service::Service(Rpc& rpc, catalog::Service& catalog, partition::Host& partitions, feed::Client& feeds,
                 window::Service& windows)
    : engine_(std::make_unique<Engine>(rpc, catalog, partitions, feeds, windows)) {
  Engine& engine = *engine_;
  engine.handlers.push_back(rpc.serve<RunFragment>([&engine](Caller caller, RunFragment request) {
    return run_fragment(engine, std::move(caller.address), std::move(request));
  }));
  engine.handlers.push_back(rpc.serve<DeliverPage>(
      [&engine](Caller /*caller*/, DeliverPage request) { return accept_page(engine, std::move(request)); }));
  add_system_views(engine);
}

Service::~Service() = default;

void Service::add_table(VirtualTable table) { engine_->virtual_tables.push_back(std::move(table)); }
void Service::check_sources_with(SourceCheck check) { engine_->check_source = std::move(check); }
const std::vector<VirtualTable>& Service::tables() const { return engine_->virtual_tables; }

}  // namespace millrace::query
