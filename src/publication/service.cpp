#include "publication/service.h"

#include "erasure/protocol.h"
#include "partition/table/placement.h"
#include "publication/system_view.h"

namespace millrace::publication {
namespace {

constexpr Duration kPlacingPeriod = 200ms;

}  // namespace

Service::Service(Surroundings surroundings, consensus::Host& groups, query::Service& queries)
    : surroundings_(std::move(surroundings)), groups_(groups) {
  Rpc& rpc = surroundings_.router.rpc();
  handlers_ = {
      rpc.serve<ListSenders>([this](const Caller&, ListSenders) { return list(); }),
      rpc.listen<erasure::ForgetErased>([this](const Address& /*from*/, erasure::ForgetErased notice) {
        for (auto& [id, sender] : senders_) sender.forget_erased(notice.table, notice.restated);
      })};
  queries.add_table(publications_view(rpc));
  queries.set_destinations_with(
      [this](catalog::PublicationDef& def, const std::map<std::string, std::string>& given) {
        set_destination(def, given, surroundings_.connectors, surroundings_.vault);
      });
  rpc.runtime().metrics()["publication_errors_total"] = 0;
  rpc.runtime().metrics()["publication_rows_total"] = 0;
  tasks_.spawn(keep_placing());
}

Task<> Service::keep_placing() {
  catalog::Service& catalog = surroundings_.catalog;
  while (true) {
    place(*catalog.state());
    update_metrics();
    if (catalog.state()->publications.empty()) {
      co_await catalog.changes().wait();
    } else {
      co_await catalog.changes().wait_for(kPlacingPeriod);
    }
  }
}

void Service::place(const catalog::State& state) {
  std::erase_if(senders_, [&](const auto& entry) {
    const Sender::Def def = catalog::find(state.publications, entry.first);
    return !def || def->version != entry.second.def().version || entry.second.is_stuck_with_erased();
  });
  for (const auto& [name, def] : state.publications) {
    const partition::TablePtr table =
        catalog::find(state.tables, catalog::find(state.views, def->view)->table);
    const consensus::Group* group =
        groups_.find(partition::group_id(table->id, def->id % table->partitions.size()));
    if (def->is_enabled && group != nullptr && group->leading()) {
      senders_.try_emplace(def->id, surroundings_, def, table->id);
    } else {
      senders_.erase(def->id);
    }
  }
}

Task<ListSenders::Reply> Service::list() {
  ListSenders::Reply reply;
  for (auto& [id, sender] : senders_) reply[id] = sender.status();
  co_return reply;
}

void Service::update_metrics() {
  int64_t failing = 0;
  Duration lag{};
  for (auto& [id, sender] : senders_) {
    const SenderStatus status = sender.status();
    failing += status.is_troubled() ? 1 : 0;
    lag = std::max(lag, status.lag.value_or(0s));
  }
  Metrics& metrics = surroundings_.router.runtime().metrics();
  metrics["publications_failing"] = failing;
  metrics["publication_lag_seconds"] = lag / 1s;
}

}  // namespace millrace::publication
