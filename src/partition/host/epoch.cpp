#include "partition/host/epoch.h"

#include "partition/host/epoch_messages.h"
#include "partition/host/host.h"

namespace millrace::partition {
namespace {

Task<ReadEpoch::Reply> answer(Host& host, ReadEpoch request) {
  Views views = co_await host.read(request.table, {request.partition}, {.confirmed = true});
  co_return ReadEpoch::Reply{views.served.empty() ? 0 : views.served.front().header.epoch,
                             std::move(views.redirected)};
}

}  // namespace

Task<std::optional<Epoch>> read_epoch(Router& router, TableId table, PartitionId partition,
                                      Duration patience) {
  std::optional<Epoch> epoch;
  const auto attempt = [&](Address node, auto) -> Task<Result<Redirects>> {
    auto reply = co_await router.rpc().call(std::move(node), ReadEpoch{table, partition}, patience);
    if (!reply) co_return fail(sqlstate::kUnavailable, "{}", reply.error().message());
    if (reply->redirected.empty()) epoch = reply->epoch;
    co_return std::move(reply->redirected);
  };
  co_await scatter(router, table, {partition}, patience, attempt);
  co_return epoch;
}

std::shared_ptr<void> serve_epochs(Rpc& rpc, Host& host) {
  return rpc.serve<ReadEpoch>([&host](const Caller&, ReadEpoch request) { return answer(host, request); });
}

}  // namespace millrace::partition
