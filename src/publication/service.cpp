#include "publication/service.h"

#include "base/bugs.h"
#include "erasure/lakes.h"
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
      rpc.serve<ListSenders>(
          [this](const Caller&, ListSenders) -> Task<ListSenders::Reply> { co_return list(); }),
      rpc.serve<erasure::FlushLakes>(
          [this](const Caller&, erasure::FlushLakes request) -> Task<erasure::FlushLakes::Reply> {
            erasure::FlushLakes::Reply flushed;
            for (auto& [id, lake] : lakes_) {
              if (lake.def().view == request.table && lake.flush(request.restated)) flushed.insert(id);
            }
            co_return flushed;
          }),
      rpc.listen<erasure::ForgetErased>([this](const Address& /*from*/, erasure::ForgetErased notice) {
        for (auto& [id, sender] : senders_) sender.forget_erased(notice.table, notice.restated);
      })};
  queries.add_table(publications_view(rpc));
  queries.set_destinations_with(
      [this](catalog::PublicationDef& def, const std::map<std::string, std::string>& given) {
        set_destination(def, given, surroundings_.connectors, surroundings_.vault);
      });
  rpc.runtime().metrics()["publication_errors_total"] = 0;
  rpc.runtime().metrics()["publication_files_total"] = 0;
  rpc.runtime().metrics()["publication_rows_total"] = 0;
  tasks_.spawn(keep_running(rpc.runtime(), [this] { return keep_placing(); }));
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
  const auto is_outdated = [&](const auto& entry) {
    const Sender::Def def = catalog::find(state.publications, entry.first);
    return !def || def->version != entry.second.def().version;
  };
  std::erase_if(senders_,
                [&](const auto& entry) { return is_outdated(entry) || entry.second.is_stuck_with_erased(); });
  std::erase_if(lakes_, is_outdated);
  for (const auto& [name, def] : state.publications) {
    const partition::TablePtr table = catalog::find(state.tables, catalog::table_of(state, *def));
    const consensus::Group* group =
        groups_.find(partition::group_id(table->id, catalog::home_of(*def, *table)));
    if (!def->is_enabled || group == nullptr || !group->leading()) {
      senders_.erase(def->id);
      lakes_.erase(def->id);
    } else if (def->view == table->id) {
      lakes_.try_emplace(def->id, surroundings_, def);
    } else {
      senders_.try_emplace(def->id, surroundings_, def, table->id);
    }
  }
}

ListSenders::Reply Service::list() {
  ListSenders::Reply reply;
  for (auto& [id, sender] : senders_) reply[id] = sender.status();
  for (const auto& [id, lake] : lakes_) reply[id] = lake.status();
  return reply;
}

void Service::update_metrics() {
  int64_t failing = 0;
  Duration lag{};
  for (const auto& [id, status] : list()) {
    failing += status.is_troubled() ? 1 : 0;
    lag = std::max(lag, status.lag.value_or(0s));
  }
  Metrics& metrics = surroundings_.router.runtime().metrics();
  metrics["publications_failing"] = failing;
  metrics["publication_lag_seconds"] = lag / 1s;
}

}  // namespace millrace::publication
