// A follower's side of a scan: reads the components that the leader names, from its own copies.
#include "query/engine.h"
#include "query/exec/remote/fragment_worker.h"

namespace millrace::query {

Task<HelpScan::Reply> help_scan(Engine& engine, Address leader, HelpScan request) {
  const auto work =
      std::make_shared<FragmentWork>(engine, from_bytes<Fragment>(request.fragment), request.allowance);
  std::map<partition::PartitionId, lsm::Copies> copies;
  std::set<uint64_t> lacking;
  for (const auto& [partition, wanted] : request.components) {
    const lsm::Copies& held = copies[partition] =
        lsm::copies_in(engine.partitions.stored(request.table, partition));
    for (const uint64_t identity : wanted) {
      if (!held.contains(identity)) lacking.insert(identity);
    }
  }
  const auto fetch = [&]() -> Task<std::optional<Portion>> {
    const TakePortion asking{request.ticket, lacking, work->tighten(std::nullopt)};
    TakePortion::Reply reply = or_throw(co_await engine.rpc.call(leader, asking, kNoTimeout));
    work->tighten(reply.cutoff);
    if (!reply.portion) co_return std::nullopt;
    ++engine.runtime().metrics()["query_portions_accepted_total"];
    for (lsm::Part& part : reply.portion->parts)
      part.source = copies.at(reply.portion->partition).at(part.identity.value());
    co_return std::move(reply.portion);
  };
  const auto return_page = [&](Bytes page) -> Task<> {
    const ReturnPage returning{request.ticket, std::move(page)};
    or_throw(co_await engine.rpc.call(leader, returning, kNoTimeout));
  };
  // It does not know how much is left, and expects as much again.
  const auto count = [&](Duration effort) -> size_t { return 1 + effort / work->lane_effort; };
  co_await run_lanes(engine, work, count, std::ref(return_page), std::ref(fetch));
  co_return {work->report_scanned(engine.runtime())};
}

}  // namespace millrace::query
