#include "partition/clock/client.h"

#include <simdjson.h>

#include <algorithm>
#include <array>

#include "partition/clock/protocol.h"
#include "partition/routing/protocol.h"

namespace millrace::partition {
namespace {

constexpr Duration kPatience = 6s;

// A dimension has no watermark, and so no feeds. A colocated one has no clock at all.
bool concerns_no_clock(const TableDef& table, const ClockCommand::Action& action) {
  return table.colocate_with != 0 ||
         (table.valid_from && (std::holds_alternative<ClockCommand::OpenFeed>(action) ||
                               std::holds_alternative<ClockCommand::CloseFeed>(action) ||
                               std::holds_alternative<ClockCommand::RetireFeeds>(action)));
}

}  // namespace

Task<ClockCommand::Answer> command_clock(Router& router, TableId table, ClockCommand::Action action) {
  if (concerns_no_clock(*router.table(table), action)) co_return {};
  auto answer = co_await ask_clock(router, table, kPatience, [&] { return ClockCommand{table, action}; });
  if (!answer) throw unreachable(*router.table(table), std::array{kClock});
  co_return std::move(*answer);
}

Task<ClockReading> read_clock(Router& router, TableId table) {
  co_return (co_await command_clock(router, table, ClockCommand::Read{})).reading;
}

Task<std::vector<FeedStatus>> list_feeds(Router& router, TableId table) {
  co_return (co_await command_clock(router, table, ClockCommand::Read{})).feeds;
}

bool KnownFeeds::is_unclosed(std::string_view feed) const {
  const auto known = std::ranges::find(feeds, feed, &FeedStatus::feed);
  return known != feeds.end() && known->state != "closed";
}

bool KnownFeeds::is_waited_for(std::string_view feed) const {
  const auto known = std::ranges::find(feeds, feed, &FeedStatus::feed);
  return known != feeds.end() && known->state == "open" &&
         (known->holds_watermark || known->progress > watermark);
}

Task<KnownFeeds> known_feeds(Router& router, TableId table) {
  ClockCommand::Answer answer = co_await command_clock(router, table, ClockCommand::Read{Right::kWrite});
  co_return KnownFeeds{std::move(answer.feeds), answer.reading.marks.watermark};
}

Task<> open_feed(Router& router, TableId table, std::string feed) {
  check_feed_name(feed);
  if (feed.empty()) throw Error(sqlstate::kInvalidParameter, "a feed's name cannot be empty");
  co_await command_clock(router, table, ClockCommand::OpenFeed{std::move(feed)});
}

Task<> lease_feed(Router& router, TableId table, std::string feed) {
  co_await command_clock(router, table, ClockCommand::OpenFeed{.feed = std::move(feed), .is_leased = true});
}

Task<> keep_lease(Router& router, TableId table, std::string feed) {
  constexpr Duration kRenewal = 3s;
  const ReportFeed nothing_new{table, {.feed = std::move(feed), .sender = router.runtime().random()}};
  try {
    while (!router.table(table)->valid_from) {
      co_await sleep(router.runtime(), kRenewal);
      std::ignore = co_await ask_clock(router, table, kPatience, [&] { return ReportFeed(nothing_new); });
    }
  } catch (const Error&) {
    co_return;  // The sender's writes fail likewise, and say why.
  }
}

Task<> close_feed(Router& router, TableId table, std::string feed) {
  co_await command_clock(router, table, ClockCommand::CloseFeed{std::move(feed)});
}

Task<> retire_feeds(Router& router, TableId table, std::vector<std::string> feeds) {
  co_await command_clock(router, table, ClockCommand::RetireFeeds{std::move(feeds)});
}

Task<> announce_views(Router& router, TableId table, ViewDemands views) {
  co_await command_clock(router, table, ClockCommand::FollowViews{std::move(views)});
}

Task<> seal(Router& router, TableId table, Timestamp through) {
  const ClockCommand::Answer answer = co_await command_clock(router, table, ClockCommand::Seal{through});
  co_await await_level(router, table, {.sealed_through = answer.reading.marks.seal()}, 2s);
}

Task<> confirm_time(Router& router, TableId table, Timestamp time) {
  co_await command_clock(router, table, ClockCommand::ConfirmTime{time});
}

Task<> restore_changes(Router& router, TableId table, ChangeHistory changes) {
  co_await command_clock(router, table, ClockCommand::RestoreChanges{std::move(changes)});
}

Task<> restore_absences(Router& router, TableId table, std::vector<Absence> absences) {
  co_await command_clock(router, table, ClockCommand::RestoreAbsences{std::move(absences)});
}

Task<> expire(Router& router, TableId table, Timestamp before) {
  co_await command_clock(router, table, ClockCommand::Expire{before});
}

Task<> note_erased_windows(Router& router, TableId table, TimeRange times, TimeRange cut) {
  co_await command_clock(router, table, ClockCommand::NoteErasedWindows{.times = times, .cut = cut});
}

Task<ClockReading> hold_records(Router& router, TableId table, uint64_t holder, std::string reason,
                                Timestamp from) {
  co_return (
      co_await command_clock(router, table, ClockCommand::HoldRecords{holder, std::move(reason), from}))
      .reading;
}

Task<ClockReading> release_records(Router& router, TableId table, uint64_t holder, Timestamp from) {
  co_return (co_await command_clock(router, table, ClockCommand::ReleaseRecords{holder, from})).reading;
}

Task<> note_saved(Router& router, TableId table, TableId saved_in, SavedWindows saved, Timestamp from,
                  std::optional<TimeRange> written) {
  co_await command_clock(router, table, ClockCommand::NoteSaved{saved_in, saved, from, {}, written});
}

Task<> note_outlived(Router& router, TableId saved_in, Timestamp before, uint64_t catalog_version) {
  co_await command_clock(router, saved_in, ClockCommand::NoteOutlived{before, catalog_version});
}

Task<PublicationMark> claim_publication(Router& router, TableId table, uint32_t publication) {
  const uint64_t sender = router.runtime().random();
  const std::optional<PublicationMark> mark =
      (co_await command_clock(router, table, ClockCommand::ClaimPublication{publication, sender}))
          .publication;
  if (!mark || mark->claimed_by != sender)
    throw Error(kClaimedByAnother, "another node has claimed the publication at the same time");
  co_return *mark;
}

Task<PublicationMark> note_published(Router& router, TableId table, uint32_t publication,
                                     PublicationProgress progress) {
  const ClockCommand::Answer answer =
      co_await command_clock(router, table, ClockCommand::NotePublished{publication, std::move(progress)});
  if (!answer.publication) throw Error(sqlstate::kUnavailable, "the publication has been dropped");
  co_return *answer.publication;
}

Task<> await_restatement(Router& router, TableId table) {
  Runtime& runtime = router.runtime();
  // One that is under way may have been logged before the changes were.
  const ClockCommand::Restate next{(co_await read_clock(router, table)).marks.restatements_issued() + 1};
  for (const Instant deadline = runtime.now() + 2 * kPatience;; co_await sleep(runtime, 50ms)) {
    const ClockReading reading = (co_await command_clock(router, table, next)).reading;
    if (reading.marks.restatements_done() >= next.number) co_return;
    if (runtime.now() < deadline) continue;
    throw Error(sqlstate::kUnavailable, "{}; subscribers will get the changes when that is over",
                reading.unavailable.empty()
                    ? "a partition takes no writes"
                    : unreachable(*router.table(table), reading.unavailable).message());
  }
}

Task<> restate(Router& router, TableId table, TimeRange period) {
  if (period.begin >= period.end) throw Error(sqlstate::kInvalidParameter, "the period to restate is empty");
  if (period.begin < router.table(table)->options.frozen_before)
    throw Error(sqlstate::kInvalidParameter, "the period to restate begins before the table's frozen_before");
  // From now on, the clock takes any loss to have reached behind the seal.
  co_await command_clock(router, table, ClockCommand::Restate{1});

  const uint64_t token = router.runtime().random();
  std::vector<PartitionId> unfinished = router.table(table)->partition_ids();
  const auto attempt = [&](Address node, std::vector<PartitionId> partitions) -> Task<Result<Redirects>> {
    const Result<RestatePeriod::Reply> reply = co_await router.rpc().call(
        std::move(node), RestatePeriod{table, std::move(partitions), period, token}, kPatience);
    if (!reply) co_return std::unexpected(reply.error());
    unfinished.insert(unfinished.end(), reply->running.begin(), reply->running.end());
    co_return reply->redirected;
  };
  while (!unfinished.empty()) {
    const std::vector<PartitionId> missing =
        co_await scatter(router, table, std::exchange(unfinished, {}), kPatience, attempt);
    if (missing.empty()) continue;
    throw Error(sqlstate::kUnavailable, "{}; call restate again when that is back",
                unreachable(*router.table(table), missing).message());
  }
  co_await await_restatement(router, table);
}

Task<> announce_loss(Router& router, TableId table, std::map<PartitionId, Replicas> survivors) {
  std::map<Address, std::set<PartitionId>> held;
  for (const auto& [partition, nodes] : survivors) {
    for (const Address& node : nodes) held[node].insert(partition);
  }
  std::map<PartitionId, std::vector<PartitionState>> kept;
  for (const auto& [node, partitions] : held) {
    const ReadHeaders::Reply headers =
        or_throw(co_await router.rpc().call(node, ReadHeaders{table, partitions}, kPatience));
    for (const auto& [partition, header] : headers) {
      if (header != PartitionState{})
        kept[partition].push_back(header);  // An empty disk yields to any other.
    }
  }
  ClockCommand::Lose lose{.token = router.runtime().random()};
  for (const PartitionId partition : std::views::keys(survivors)) {
    if (kept[partition].empty()) kept[partition].emplace_back();
    for (const PartitionState& header : kept[partition]) lose.seal = std::min(lose.seal, header.seal);
  }
  co_await command_clock(router, table, lose);
}

Task<> announce_loss(Router& router, TableId table, PartitionState kept) {
  co_await command_clock(router, table, ClockCommand::Lose{kept.seal, router.runtime().random()});
}

Task<> announce_lost_windows(Router& router, TableId table) {
  co_await command_clock(router, table,
                         ClockCommand::Lose{kBeginningOfTime, router.runtime().random(), true});
}

Task<> recall(Router& router, TableId table, Sighting sighting) {
  co_await command_clock(router, table, ClockCommand::Recall{sighting});
}

void check_feed_name(std::string_view feed) {
  const auto is_control = [](char c) { return static_cast<unsigned char>(c) < ' '; };
  if (feed.size() > kFeedNameBytesMax || std::ranges::any_of(feed, is_control) ||
      !simdjson::validate_utf8(feed)) {
    throw Error(sqlstate::kInvalidParameter, "a feed's name must be printable UTF-8 of at most {} bytes",
                kFeedNameBytesMax);
  }
}

}  // namespace millrace::partition
