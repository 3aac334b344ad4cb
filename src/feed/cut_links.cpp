#include "feed/cut_links.h"

namespace millrace::feed {
namespace {

using Receipt = std::optional<partition::ReportReceipt>;

constexpr size_t kNodesAskedMax = 3;
// A node of the table follows the clock, and so knows where it is.
constexpr Duration kPatience = 250ms;
constexpr Duration kWaitForAnswer = Rpc::kSilenceMax;

Task<Receipt> pass_on(partition::Router& router, Caller /*caller*/, PassOnReport request) {
  const partition::TableId table = request.report.table;
  if (!router.reaches(*router.table(table), partition::kClock)) co_return std::nullopt;
  const auto make_request = [&] { return request.report; };
  co_return co_await partition::ask_role(router, table, partition::kClock, kPatience, kWaitForAnswer,
                                         make_request);
}

}  // namespace

Task<Receipt> report_through_nodes(partition::Router& router, partition::ReportFeed report) {
  Rpc& rpc = router.rpc();
  const partition::TablePtr table = router.table(report.table);
  // Each attempt begins elsewhere, since those of the last may have been cut off too.
  std::set<Address> nodes;
  const size_t count = table->partitions.size();
  for (size_t step = 0, first = router.runtime().random() % count; step < count; ++step) {
    for (const Address& node : table->partitions[(first + step) % count]) {
      if (nodes.size() < kNodesAskedMax && node != rpc.self() && !rpc.suspects(node)) nodes.insert(node);
    }
  }
  const PassOnReport request{std::move(report)};
  Receipt receipt;
  const auto ask = [&](Address node) -> Task<> {
    const Result<Receipt> reply = co_await rpc.call(std::move(node), request, kPatience + kWaitForAnswer);
    if (reply && *reply) receipt = *reply;
  };
  std::vector<Task<>> calls;
  calls.reserve(nodes.size());
  for (const Address& node : nodes) calls.push_back(ask(node));
  // All of them, or a slow one's copy could reach the clock after the sender's next report.
  co_await when_all(router.runtime(), std::move(calls));
  co_return receipt;
}

std::shared_ptr<void> pass_on_reports(partition::Router& router) {
  return router.rpc().serve<PassOnReport>(std::bind_front(&pass_on, std::ref(router)));
}

}  // namespace millrace::feed
