#include "feed/delivery.h"

#include <algorithm>
#include <numeric>

#include "column/builder.h"
#include "column/dropped.h"
#include "column/frame_writer.h"
#include "feed/relay.h"

namespace millrace::feed {
namespace {

using partition::Outcome;
using partition::PartitionId;
using partition::Redirects;
using partition::WriteRows;

// Small enough that a leader's loop is never busy with one message for long.
constexpr size_t kPieceRowsMax = WriteRows::kIdsMax;
constexpr size_t kPieceBytesMax = WriteRows::kBytesMax / 8 * 3;
constexpr size_t kLikelyValueBytes = 3;
// Fewer rows cost hardly more to send again than to ask first whether they have found their leader.
constexpr size_t kCheckedRowsMin = 512;
// A busy leader keeps a request waiting for up to 20 s, and one whose disk is full or failing for a second.
constexpr Duration kAnswerWithin = 30s;
constexpr Duration kBusyAfter = 2s;
constexpr Duration kBusyPatience = 2min;
static_assert(kBusyPatience + kAnswerWithin < partition::WriteId::kRepeatableFor);

// A batch's row numbers, gathered by partition and otherwise in order.
class RowsByPartition {
 public:
  RowsByPartition(std::span<const PartitionId> partitions, size_t partition_count)
      : starts_(partition_count + 2), rows_(partitions.size()) {
    for (const PartitionId partition : partitions) ++starts_[partition + 2];
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    for (uint32_t row = 0; row < partitions.size(); ++row) rows_[starts_[partitions[row] + 1]++] = row;
  }

  RowSpan operator[](PartitionId partition) const {
    return RowSpan(rows_).subspan(starts_[partition], starts_[partition + 1] - starts_[partition]);
  }

 private:
  std::vector<uint32_t> starts_;
  Rows rows_;
};

// A copy, which unlike a slice does not hold the other rows' strings.
Batch copy_of(const Batch& batch, size_t begin, size_t end) {
  BatchBuilder copy(types_of(batch));
  copy.append(batch, begin, end);
  return copy.view();
}

// Its frames, and what its rows add if all are set aside.
size_t entry_bytes_max(const partition::TableDef& table, const Shipment& write) {
  const auto bytes_of = [&](const Batch& rows) {
    return framed_string_bytes_max(rows, table.partitions.size()) + rows.rows * aside_bytes_per_row(table);
  };
  return bytes_of(write.rows) + (write.replacements ? bytes_of(*write.replacements) : 0) +
         write.feeds.bytes() + partition::aside_bytes_of(write.spellings, write.reading);
}

// The median of a few rows, which wrong clocks and delayed records hardly move.
std::optional<Timestamp> typical_time(const partition::TableDef& table, const Shipment& write) {
  if (write.aside_as || write.rows.rows == 0) return std::nullopt;
  const auto times = write.rows.columns[table.event_time].as<int64_t>();
  std::array<int64_t, 9> sample{};
  for (size_t i = 0; i < sample.size(); ++i)
    sample[i] = times[(2 * i + 1) * times.size() / (2 * sample.size())];
  std::ranges::sort(sample);
  return timestamp(sample[sample.size() / 2]);
}

Task<> deliver_piece(partition::Router& router, const partition::TableDef& table, const Shipment& write,
                     Instant deadline, Route route, std::span<Outcome> outcomes, Delivery& whole) {
  const std::vector<PartitionId> partition_of_row = partitions_of(table, write.rows, write.unparsed());
  std::optional<partition::WriteId> id;
  if ((write.replacements || !write.on_conflict.sets_aside) && !write.aside_as) id = router.take_write_id();
  if (route == Route::kCheapest && !id &&
      co_await send_through_relays(router, table, write, partition_of_row, deadline, outcomes, whole))
    co_return;
  const auto is_answered = [&](uint32_t row) { return outcomes[row] != Outcome::kUnacknowledged; };
  const RowsByPartition rows_of(partition_of_row, table.partitions.size());
  const Instant began = router.runtime().now();
  std::set<PartitionId> in_doubt;
  const auto is_remembered = [&] {
    return id && router.runtime().now() < began + partition::WriteId::kRepeatableFor;
  };
  const auto is_given_up = [&](PartitionId partition) {
    return write.replacements && in_doubt.contains(partition) && !is_remembered();
  };
  std::vector<PartitionId> used = table.partition_ids();
  std::erase_if(used,
                [&](PartitionId partition) { return std::ranges::all_of(rows_of[partition], is_answered); });

  FrameWriter writer(write.rows);
  const std::optional<Timestamp> event_time = typical_time(table, write);
  // Puts the rows in the order of the request.
  const auto request_for = [&](std::span<const PartitionId> partitions, Rows& rows) {
    WriteRows request{.table = table.id,
                      .types = types_of(write.rows),
                      .aside_as = write.aside_as,
                      .batch_rows = static_cast<uint32_t>(write.rows.rows),
                      .gathered_for = write.gathered_for,
                      .epoch = write.epoch,
                      .event_time = event_time,
                      .age = router.runtime().now() - began,
                      .reading = write.reading,
                      .is_restored = write.is_restored,
                      .on_conflict = write.on_conflict,
                      .revives_through = write.revives_through,
                      .fencing_token = write.fencing_token,
                      .unheard = write.unheard,
                      .dropped_columns = count_dropped(table.schema)};
    if (id) request.ids = {*id};
    Buffer frames;
    size_t count = 0;
    for (const PartitionId partition : partitions) count += rows_of[partition].size();
    rows.reserve(count);
    frames.reserve(count * write.rows.columns.size() * kLikelyValueBytes);
    for (const PartitionId partition : partitions) {
      const size_t first = rows.size();
      std::ranges::remove_copy_if(rows_of[partition], std::back_inserter(rows), is_answered);
      if (rows.size() == first) continue;
      writer.write(RowSpan(rows).subspan(first), frames);
      request.partitions.push_back(partition);
      request.is_repeat |= in_doubt.contains(partition);
      for (uint32_t number = 0; id && number < rows_of[partition].size(); ++number) {
        if (!is_answered(rows_of[partition][number])) request.ids->numbers.push_back(number);
      }
    }
    request.frames = frames.share();
    request.feeds = write.feeds.take(rows);
    request.spellings = write.spellings.take(rows);
    if (write.replacements) request.replacements = write.replacements->take(rows);
    return request;
  };
  const auto timeout = [&] {
    return std::clamp<Duration>(deadline - router.runtime().now(), 300ms, kAnswerWithin);
  };
  const Duration patience = deadline - began;
  Instant busy_at = began;
  const auto send = [&](Address node, std::vector<PartitionId> partitions) -> Task<Result<Redirects>> {
    Rows rows;
    const Instant sent_at = router.runtime().now();
    auto call = router.rpc().call(std::move(node), request_for(partitions, rows),
                                  write.replacements ? kAnswerWithin : timeout());
    Result<WriteRows::Reply> reply = co_await call;
    const Duration held = router.runtime().now() - sent_at;
    const bool is_stalled = reply && reply->is_stalled;
    if (write.replacements && !is_stalled && held >= kBusyAfter && held < kAnswerWithin)
      busy_at = sent_at + held;
    if (!reply) {
      in_doubt.insert(partitions.begin(), partitions.end());
      co_return std::unexpected(reply.error());
    }
    if (std::ranges::any_of(partitions, is_given_up)) co_return Redirects();  // It may have been forgotten.
    in_doubt.merge(reply->in_doubt);
    whole.note(reply->deleted_through, {});
    if (reply->outcomes.size() != rows.size())
      co_return fail(sqlstate::kProtocolViolation, "a reply lacks rows");
    for (size_t i = 0; i < rows.size(); ++i) outcomes[rows[i]] = reply->outcomes[i];
    whole.needs_audit |= reply->needs_audit;
    const bool needs_epoch = write.epoch && reply->epoch > *write.epoch;
    if (needs_epoch) whole.epoch_needed = std::max(whole.epoch_needed.value_or(0), reply->epoch);
    co_return needs_epoch || reply->needs_audit ? Redirects() : std::move(reply->redirected);
  };
  const auto send_if_led = [&](Address node, std::vector<PartitionId> partitions) -> Task<Result<Redirects>> {
    std::erase_if(partitions, is_given_up);
    if (partitions.empty()) co_return Redirects();
    auto check = router.rpc().call(node, partition::CheckLeading{table.id, partitions}, timeout());
    Result<Redirects> not_led = co_await check;
    if (!not_led) co_return not_led;
    std::erase_if(partitions, [&](PartitionId partition) {
      return std::ranges::binary_search(*not_led, partition, {}, &partition::Redirect::partition);
    });
    if (partitions.empty()) co_return not_led;
    Result<Redirects> left = co_await send(std::move(node), std::move(partitions));
    if (left) left->insert(left->end(), not_led->begin(), not_led->end());
    co_return left;
  };
  std::vector<bool> was_tried(table.partitions.size());
  const auto attempt = [&](Address node, std::vector<PartitionId> partitions) {
    // Edits that were sent to a node which is down would be in doubt.
    const bool checks =
        write.replacements || (write.rows.rows >= kCheckedRowsMin && was_tried[partitions.front()]);
    for (const PartitionId partition : partitions) was_tried[partition] = true;
    return checks ? send_if_led(std::move(node), std::move(partitions))
                  : send(std::move(node), std::move(partitions));
  };
  for (;;) {
    const Instant now = router.runtime().now();
    used = co_await scatter(router, table.id, std::move(used), deadline - now, std::cref(attempt));
    const Instant renewed = std::min(busy_at + patience, began + kBusyPatience);
    if (used.empty() || renewed <= std::max(deadline, router.runtime().now())) break;
    deadline = renewed;
  }
  std::erase_if(in_doubt, [&](PartitionId partition) {
    return is_remembered() && std::ranges::all_of(rows_of[partition], is_answered);
  });
  whole.note({}, in_doubt);
  if (id) router.give_back(*id);
}

Task<> deliver_in_pieces(partition::Router& router, const partition::TableDef& table, Shipment write,
                         Instant deadline, Route route, std::span<Outcome> outcomes, Delivery& whole) {
  const Batch rows = write.rows;
  if (rows.rows <= 1 || (rows.rows <= kPieceRowsMax && entry_bytes_max(table, write) <= kPieceBytesMax)) {
    co_return co_await deliver_piece(router, table, write, deadline, route, outcomes, whole);
  }
  const size_t half = rows.rows / 2;
  const partition::FeedNames feeds = write.feeds;
  const format::Spellings spellings = std::move(write.spellings);
  const std::optional<Batch> replacements = write.replacements;
  const auto deliver_half = [&](size_t begin, size_t end) {
    write.rows = copy_of(rows, begin, end);
    write.feeds = feeds.slice(begin, end);
    write.spellings = spellings.slice(begin, end);
    if (replacements) write.replacements = copy_of(*replacements, begin, end);
    return deliver_in_pieces(router, table, write, deadline, route, outcomes.subspan(begin, end - begin),
                             whole);
  };
  co_await deliver_half(0, half);
  if (!whole.epoch_needed && !whole.needs_audit && router.runtime().now() < deadline)
    co_await deliver_half(half, rows.rows);
}

}  // namespace

void Delivery::note(const partition::Deletions& deleted, const std::set<PartitionId>& doubted) {
  for (const auto& [partition, position] : deleted)
    deleted_through[partition] = std::max(deleted_through[partition], position);
  in_doubt.insert(doubted.begin(), doubted.end());
}

Task<Delivery> deliver(partition::Router& router, partition::TablePtr table, Shipment write, Instant deadline,
                       Route route) {
  Delivery delivery{std::vector(write.rows.rows, Outcome::kUnacknowledged)};
  co_await deliver_in_pieces(router, *table, std::move(write), deadline, route, delivery.outcomes, delivery);
  co_return delivery;
}

}  // namespace millrace::feed
