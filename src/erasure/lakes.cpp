#include "erasure/lakes.h"

#include "catalog/model/lakes.h"
#include "format/print.h"
#include "partition/clock/client.h"

namespace millrace::erasure {

Task<std::vector<std::string>> lakes_behind(Context context, FlushLakes request) {
  constexpr Duration kAnswerTimeMax = 3s;
  const auto lakes = catalog::lakes_of(*context.catalog.state(), request.table);
  std::vector<Address> nodes;
  for (const auto& def : lakes) {
    const partition::TablePtr table = context.router.table(request.table);
    for (const Address& node : table->holders(catalog::home_of(*def, *table))) {
      if (std::ranges::count(nodes, node) == 0) nodes.push_back(node);
    }
  }
  FlushLakes::Reply flushed;
  co_await for_each_index(context.runtime(), nodes.size(), nodes.size(), [&](size_t i) -> Task<> {
    Result<FlushLakes::Reply> reply = co_await context.router.rpc().call(nodes[i], request, kAnswerTimeMax);
    if (reply) flushed.merge(*reply);
  });
  std::vector<std::string> behind;
  for (const auto& def : lakes) {
    if (!flushed.contains(def->id)) behind.push_back("publication " + def->name);
  }
  co_return behind;
}

Task<std::vector<std::string>> warnings_of_lakes(Context context, partition::TableId table,
                                                 Timestamp before) {
  const auto lakes = catalog::lakes_of(*context.catalog.state(), table);
  std::vector<std::string> warnings;
  if (lakes.empty()) co_return warnings;
  const Timestamp retained_from =
      (co_await partition::read_clock(context.router, table)).marks.retained_from();
  for (const auto& def : lakes) {
    const catalog::Lake lake = catalog::lake_of(*def).value();
    const Timestamp reached_from = std::max(lake.first, lake.edge_from(retained_from));
    if (lake.began >= std::min(reached_from, before)) continue;
    warnings.push_back(fmt::format(
        "the files of periods before {} stay as they are, since {}, in publication: {}",
        format::to_rfc3339(micros(reached_from)),
        reached_from == lake.first ? "it follows only later ones" : "their records have expired", def->name));
  }
  co_return warnings;
}

}  // namespace millrace::erasure
