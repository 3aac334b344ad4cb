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

// Asking about the replicas has them probed together. Otherwise each would take its own second to fail.
Task<Receipt> report_directly(partition::Router& router, partition::TableId table, Duration patience,
                              std::function<partition::ReportFeed()> make_request) {
  Runtime& runtime = router.runtime();
  const partition::TablePtr known = router.table(table);
  const Future<Result<Receipt>> answer(runtime);
  const auto are_all_silent = [&] {
    const auto is_silent = [&](const Address& node) {
      return router.rpc().suspects(node) && !router.rpc().can_reach(node);
    };
    return std::ranges::count_if(known->clock, is_silent) == std::ssize(known->clock);
  };
  const Timer probing = runtime.after(kPatience, are_all_silent);
  const Timer giving_up = runtime.after(patience, [&] {
    if (are_all_silent()) answer.set(Receipt());
  });
  const auto ask = [&]() -> Task<> {
    try {
      answer.set(co_await ask_clock(router, table, patience, make_request));
    } catch (const Error& error) {
      answer.set(std::unexpected(error));
    }
  };
  TaskScope asking;
  asking.spawn(ask());
  co_return or_throw(co_await answer);
}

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
