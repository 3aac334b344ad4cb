#include "feed/relay.h"

#include <algorithm>

#include "column/builder.h"
#include "feed/delivery.h"
#include "partition/clock/client.h"

namespace millrace::feed {
namespace {

using partition::Outcome;

// Up to here the extra hop and its wait would cost more time than they save work.
constexpr size_t kDirectNodesMax = 128;
// A request with this many rows for each node fills its own messages.
constexpr size_t kDirectRowsPerNode = 64;
constexpr Duration kBeat = 100ms;
// Senders must come side by side this often for a relay to wait for its beat. A lone one is not held up.
constexpr Duration kMemory = 1s;
// Longer than an election takes, so that a failover does not make every sender dial the new leaders.
constexpr Duration kPatience = 2s;
constexpr size_t kRequestsMax = UINT16_MAX;  // What FeedNames can tell apart.

// The last of a branch that seems to be up. The first has the table's clock to pass on.
const Address* relay_of(std::span<const Address> nodes, Rpc& rpc) {
  for (const Address& node : std::views::reverse(nodes)) {
    if (!rpc.suspects(node)) return &node;
  }
  return nullptr;
}

}  // namespace

Task<> send_through_relays(partition::Router& router, const partition::TableDef& table, const Shipment& write,
                           std::span<const partition::PartitionId> partitions, std::span<Outcome> outcomes) {
  const partition::Branches& branches = router.branches(table);
  const size_t count = partitions.size();
  if (branches.node_count() <= kDirectNodesMax || count >= kDirectRowsPerNode * branches.node_count())
    co_return;

  const auto send = [&](Address relay, Rows rows) -> Task<> {
    auto call = router.rpc().call(std::move(relay),
                                  RelayRows{table.id, write.feeds[0], write.rows.take(rows), write.epoch},
                                  kPatience + 1s);
    // Whatever went wrong, the leaders themselves have the last word on it.
    const Result<RelayRows::Reply> reply = co_await call;
    if (!reply || reply->size() != rows.size()) co_return;
    for (size_t i = 0; i < rows.size(); ++i) outcomes[rows[i]] = (*reply)[i];
  };
  std::vector<Rows> shares(branches.size());
  for (uint32_t row = 0; row < count; ++row) shares[branches.of_partition(partitions[row])].push_back(row);
  std::vector<Task<>> sends;
  for (size_t branch = 0; branch < shares.size(); ++branch) {
    if (shares[branch].empty()) continue;
    if (const Address* relay = relay_of(branches.nodes(branch), router.rpc()))
      sends.push_back(send(*relay, std::move(shares[branch])));
  }
  co_await when_all(router.runtime(), std::move(sends));
}

Relay::Relay(partition::Router& router)
    : router_(router),
      requests_(router.runtime()),
      charge_(router.runtime().memory()),
      serving_(router.rpc().serve<RelayRows>(
          [this](Caller /*caller*/, RelayRows request) { return answer(std::move(request)); })) {}

Task<RelayRows::Reply> Relay::answer(RelayRows request) {
  Runtime& runtime = router_.runtime();
  partition::TablePtr table = router_.table(request.table);
  check_records(*table, request.rows);
  partition::check_feed_name(request.feed);
  // It would have the other passengers refused with it.
  if (request.epoch.value_or(table->epoch) < table->epoch)
    co_return RelayRows::Reply(request.rows.rows, Outcome::kUnacknowledged);
  request.epoch = table->epoch;
  // Its own size does not count, or small requests would starve large ones.
  if (charge_.bytes() >= runtime.memory().limit_bytes() / 20 ||
      (waiting_.contains(table->id) && waiting_[table->id].size() == kRequestsMax))
    throw Error(sqlstate::kUnavailable, "this node has no room to relay more rows");
  const size_t bytes = request.rows.memory_bytes();
  charge_.set(charge_.bytes() + bytes);
  const std::shared_ptr<void> charged = on_release([this, bytes] { charge_.set(charge_.bytes() - bytes); });
  const std::shared_ptr<void> in_flight = requests_.add();

  const Future<Result<RelayRows::Reply>> answer(runtime);
  std::vector<Passenger>& waiting = waiting_[table->id];
  waiting.push_back({std::move(request), answer});
  if (waiting.size() == 1) tasks_.spawn(depart(std::move(table)));
  co_return or_throw(co_await answer);
}

Task<> Relay::depart(partition::TablePtr table) {
  Runtime& runtime = router_.runtime();
  // Relays beat in step, by their wall clocks, so that one sync takes a leader's entries and its peers'.
  const Timestamp now = runtime.wall_time();
  co_await sleep(runtime,
                 requests_.overlapped_within(kMemory) ? floor_to(now, kBeat) + kBeat - now : Duration());
  const std::vector<Passenger> passengers = std::move(waiting_.extract(table->id).mapped());
  try {
    table = router_.table(table->id);  // It may have gained columns that later passengers have.
    BatchBuilder rows(types_of(table->schema));
    partition::FeedNames feeds{.names = {}};
    for (const Passenger& passenger : passengers) {
      rows.append(passenger.request.rows);
      const auto name = std::ranges::find(feeds.names, passenger.request.feed);
      feeds.of_row.resize(rows.size(), name - feeds.names.begin());
      if (name == feeds.names.end()) feeds.names.push_back(passenger.request.feed);
    }
    runtime.metrics()["feed_rows_relayed_total"] += static_cast<int64_t>(rows.size());
    Shipment write{.feeds = std::move(feeds), .rows = rows.view(), .epoch = passengers.front().request.epoch};
    const std::vector<Outcome> outcomes =
        (co_await deliver(router_, table, std::move(write), runtime.now() + kPatience, Route::kDirect))
            .outcomes;
    for (auto end = outcomes.begin(); const Passenger& passenger : passengers) {
      const auto begin = std::exchange(end, end + static_cast<ptrdiff_t>(passenger.request.rows.rows));
      passenger.answer.set(std::vector(begin, end));
    }
  } catch (const Error& error) {
    for (const Passenger& passenger : passengers) passenger.answer.set(std::unexpected(error));
  }
}

}  // namespace millrace::feed
