#include "feed/relay.h"

#include <algorithm>

#include "column/builder.h"
#include "column/dropped.h"
#include "feed/cut_links.h"
#include "feed/delivery.h"
#include "format/check_values.h"
#include "partition/clock/client.h"
#include "partition/routing/agents.h"
#include "partition/routing/audit_notes.h"

namespace millrace::feed {
namespace {

using partition::Outcome;

// Every request would go to every leader, so relays pay before a table's other traffic needs branches.
constexpr size_t kDirectLeadersMax = 20;
// A request with this many rows for each node fills its own messages.
constexpr size_t kDirectRowsPerNode = 192;
// In a wide table each node gets so few rows that relays depart only at every third beat.
constexpr int kBeatsPerSlowDeparture = 3;
// Longer than an election takes, so that a failover does not make every sender send again.
constexpr Duration kPatience = 2s;
constexpr size_t kRequestsMax = UINT16_MAX;  // What FeedNames can tell apart.
// A new catalog reaches every node well within this, unless one is cut off from the catalog's leader.
constexpr Duration kCatalogPatience = 200ms;

Error catalog_is_behind() { return {sqlstate::kUnavailable, "this node's catalog is behind"}; }

// Whether the relay, or a leader behind it, has refused the rows only because the relay's catalog is old.
bool is_behind(const Result<Delivery>& reply, const Shipment& write) {
  return reply ? reply->epoch_needed && !write.epoch
               : reply.error().message() == catalog_is_behind().message();
}

}  // namespace

Task<bool> send_through_relays(partition::Router& router, const partition::TableDef& table,
                               const Shipment& write, std::span<const partition::PartitionId> partitions,
                               Instant deadline, std::span<Outcome> outcomes, Delivery& whole) {
  Runtime& runtime = router.runtime();
  const partition::Branches& branches = router.branches(table);
  const bool has_few_leaders = branches.is_flat() && branches.node_count() <= kDirectLeadersMax;
  if (has_few_leaders || partitions.size() >= kDirectRowsPerNode * branches.node_count()) co_return false;

  std::map<partition::PartitionId, Rows> rows_of;
  for (uint32_t row = 0; row < partitions.size(); ++row) rows_of[partitions[row]].push_back(row);
  const Instant began = runtime.now();
  bool is_refused = false;
  const auto attempt = [&](Address relay,
                           std::vector<partition::PartitionId> some) -> Task<Result<partition::Redirects>> {
    Rows rows;
    for (const partition::PartitionId id : some) {
      std::ranges::copy_if(rows_of[id], std::back_inserter(rows),
                           [&](uint32_t row) { return outcomes[row] == Outcome::kUnacknowledged; });
    }
    const Duration timeout = std::clamp<Duration>(deadline - runtime.now(), 300ms, kPatience + 1s);
    auto call = router.rpc().call(std::move(relay),
                                  RelayRows{table.id,
                                            write.feeds[0],
                                            write.rows.take(rows),
                                            write.epoch,
                                            write.reading,
                                            write.spellings.take(rows),
                                            write.on_conflict,
                                            {},
                                            write.unheard,
                                            count_dropped(table.schema)},
                                  timeout);
    const Result<Delivery> reply = co_await call;
    if (reply) {
      whole.note(reply->deleted_through, reply->in_doubt);
    } else if (!reply.error().is(sqlstate::kBusy)) {
      whole.in_doubt.insert(some.begin(), some.end());
    }
    const bool stays_behind = is_behind(reply, write) && runtime.now() - began >= kCatalogPatience;
    if (!reply && reply.error().is(sqlstate::kUnavailable) && !stays_behind)
      co_return std::unexpected(reply.error());
    partition::Redirects left;
    if (reply ? reply->outcomes.size() != rows.size() : !reply.error().is(sqlstate::kBusy)) {
      is_refused = true;
      co_return left;
    }
    for (size_t i = 0; i < rows.size(); ++i) {
      if (reply) outcomes[rows[i]] = reply->outcomes[i];
      const bool is_listed = !left.empty() && left.back().partition == partitions[rows[i]];
      if (outcomes[rows[i]] == Outcome::kUnacknowledged && !is_listed)
        left.push_back({partitions[rows[i]], {}});
    }
    if (reply && reply->needs_audit) {
      whole.needs_audit = true;
      left.clear();
    } else if (stays_behind) {
      is_refused = true;
      left.clear();
    }
    if (!reply || !write.epoch || reply->epoch_needed <= write.epoch) co_return left;
    whole.epoch_needed = std::max(whole.epoch_needed, reply->epoch_needed);
    co_return partition::Redirects();
  };
  const auto used = std::views::keys(rows_of);
  const uint64_t seed = router.branches(table).relay_seed(checksum(router.rpc().self() + write.feeds[0]));
  co_await partition::scatter_to_agents(router, table.id, {used.begin(), used.end()}, seed,
                                        deadline - runtime.now(), std::cref(attempt));
  co_return !is_refused;
}

Relay::Relay(partition::Router& router)
    : router_(router),
      pacer_(router.runtime()),
      charge_(router.runtime().memory()),
      serving_(router.rpc().serve<RelayRows>(std::bind_front(&Relay::answer, this))),
      passing_on_(pass_on_reports(router)) {}

Task<RelayRows::Reply> Relay::answer(Caller caller, RelayRows request) {
  Runtime& runtime = router_.runtime();
  partition::TablePtr table = router_.table(request.table);
  check_dropped_columns(*table, request.epoch, request.dropped_columns);
  check_records(*table, request.rows);
  // Leaders trust this node.
  if (runtime.network().credentials(caller.address) != nullptr)
    std::ranges::for_each(request.rows.columns, format::check_values);
  partition::check_feed_name(request.feed);
  for (const partition::UnheardWrite& write : request.unheard) partition::check_feed_name(write.feed);
  request.spellings.check(request.rows.rows);
  // It would have the other passengers refused with it.
  if (request.epoch.value_or(table->epoch) < table->epoch)
    co_return {std::vector(request.rows.rows, Outcome::kUnacknowledged), table->epoch};
  if (request.epoch > table->epoch) throw catalog_is_behind();
  request.epoch = table->epoch;
  request.on_conflict.corrects &=
      table->options.version_column && router_.rpc().allows(caller, {Right::kUpdate, table->id});
  const bool is_audited_by_sender = request.on_conflict.is_audited;
  const std::optional<audit::Author> author =
      request.on_conflict.corrects ? partition::author_of(router_.rpc(), caller) : std::nullopt;
  partition::CorrectionWatch watch(router_, *table, author);
  request.on_conflict.is_audited &= watch.is_audited();
  Party party(table->id, request.reading.view(), request.on_conflict);
  // Its own size does not count, or small requests would starve large ones.
  if (charge_.bytes() >= runtime.memory().limit_bytes() / 20 ||
      (waiting_.contains(party) && waiting_[party].size() == kRequestsMax)) {
    co_await watch.finish({}, false);
    throw Error(sqlstate::kBusy, "this node has no room to relay more rows");
  }
  const size_t bytes = request.rows.memory_bytes() + request.reading.size() +
                       partition::aside_bytes_of(request.spellings, request.reading);
  charge_.set(charge_.bytes() + bytes);
  const std::shared_ptr<void> charged = on_release([this, bytes] { charge_.set(charge_.bytes() - bytes); });
  pacer_.hear(caller.address);
  // The more nodes a beat sets to work, the sooner it pays to wait for one.
  const std::shared_ptr<void> admitted =
      pacer_.admit(request.rows.rows, request.rows.rows * router_.branches(*table).node_count());

  const Future<Result<RelayRows::Reply>> answer(runtime);
  std::vector<Passenger>& waiting = waiting_[party];
  waiting.push_back({std::move(request), answer});
  if (waiting.size() == 1) tasks_.spawn(depart(std::move(table), std::move(party)));
  RelayRows::Reply reply = or_throw(co_await answer);
  reply.needs_audit &= std::ranges::count(reply.outcomes, Outcome::kUnacknowledged) > 0;
  // This node audits a client's corrections, and the client only has to send them again.
  if (is_audited_by_sender && std::exchange(reply.needs_audit, false)) co_await watch.announce();
  co_await watch.finish(reply.outcomes, !reply.in_doubt.empty());
  co_return reply;
}

bool Relay::is_slow(const partition::TableDef& table) const { return router_.branches(table).is_wide(); }

// Relays skip the same ones, by their wall clocks, so that one sync takes a leader's entries and its peers'.
bool Relay::is_beat_to_skip() const {
  const Duration period = pacer_.period();
  return period > 0ms &&
         router_.runtime().wall_time().time_since_epoch() / period % kBeatsPerSlowDeparture != 0;
}

Task<> Relay::depart(partition::TablePtr table, Party party) {
  Runtime& runtime = router_.runtime();
  do {
    co_await pacer_.next_beat();
  } while (is_slow(*table) && is_beat_to_skip());
  const std::vector<Passenger> passengers = std::move(waiting_.extract(party).mapped());
  try {
    table = router_.table(table->id);  // It may have gained columns that later passengers have.
    BatchBuilder rows(types_of(table->schema));
    partition::FeedNames feeds{.names = {}};
    format::Spellings spellings;
    partition::UnheardWrites unheard;
    for (const Passenger& passenger : passengers) {
      for (const partition::UnheardWrite& write : passenger.request.unheard) add_unheard(unheard, write);
      spellings.append(passenger.request.spellings, rows.size());
      rows.append(passenger.request.rows);
      const auto name = std::ranges::find(feeds.names, passenger.request.feed);
      feeds.of_row.resize(rows.size(), name - feeds.names.begin());
      if (name == feeds.names.end()) feeds.names.push_back(passenger.request.feed);
    }
    runtime.metrics()["feed_rows_relayed_total"] += static_cast<int64_t>(rows.size());
    Shipment write{.feeds = std::move(feeds),
                   .rows = rows.view(),
                   .epoch = passengers.front().request.epoch,
                   .gathered_for = is_slow(*table) ? 0ms : pacer_.period(),
                   .reading = passengers.front().request.reading,
                   .spellings = std::move(spellings),
                   .on_conflict = passengers.front().request.on_conflict,
                   .unheard = std::move(unheard)};
    Delivery delivery =
        co_await deliver(router_, table, std::move(write), runtime.now() + kPatience, Route::kDirect);
    const std::vector<Outcome> outcomes = std::exchange(delivery.outcomes, {});
    for (auto end = outcomes.begin(); const Passenger& passenger : passengers) {
      const auto begin = std::exchange(end, end + static_cast<ptrdiff_t>(passenger.request.rows.rows));
      Delivery share = delivery;
      share.outcomes.assign(begin, end);
      passenger.answer.set(std::move(share));
    }
  } catch (const Error& error) {
    for (const Passenger& passenger : passengers) passenger.answer.set(std::unexpected(error));
  }
}

}  // namespace millrace::feed
