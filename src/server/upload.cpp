#include "server/upload.h"

#include "base/handle.h"
#include "feed/fields.h"
#include "server/record_stream.h"

namespace millrace::server {

using feed::Outcome;

namespace {

// Until they are answered: as they were read, in the messages that carry them, and the tasks that wait.
size_t bytes_in_flight_of(const format::Records& records) {
  constexpr size_t kBytesPerBatch = 24 << 10;
  constexpr size_t kBytesPerRecord = 16;
  constexpr size_t kCopiesOfInvalid = 4;
  size_t bytes = kBytesPerBatch + records.size() * kBytesPerRecord + 2 * records.batch.memory_bytes();
  for (const format::InvalidRecord& record : records.invalid)
    bytes += kCopiesOfInvalid * (sizeof record + record.raw.size() + record.cause.message().size());
  return bytes;
}

}  // namespace

Upload::Upload(Runtime& runtime, feed::Request request, OnOutcomes on_outcomes)
    : runtime_(runtime),
      request_(std::move(request)),
      on_outcomes_(std::move(on_outcomes)),
      bytes_of_all_(runtime.metrics()["upload_bytes_in_flight"]),
      retired_(runtime) {
  request_.gather();
}

Task<> Upload::add(format::Records records, Duration patience) {
  in_flight_.emplace_back(send(std::move(records), patience), retired_);
  co_await retire_down_to(kInFlightMax - 1);
  // An upload can always have one batch under way, so it never waits for another upload. Further ones only
  // add speed, and so get only memory that all together can spare.
  while (!in_flight_.empty() && static_cast<size_t>(bytes_of_all_) > runtime_.memory().limit_bytes() / 10)
    co_await retire_down_to(in_flight_.size() - 1);
}

Task<> Upload::drain() {
  request_.end_input();
  co_await retire_down_to(0);
}

Task<> Upload::finish(feed::Progress progress) {
  co_await drain();
  if (tally_[Outcome::kUnacknowledged] == 0) co_await request_.finish(progress);
}

Task<std::vector<Outcome>> Upload::send(format::Records records, Duration patience) {
  std::vector<Outcome> outcomes(records.size(), Outcome::kUnacknowledged);
  if (patience <= Duration::zero()) co_return outcomes;
  const std::shared_ptr<void> expected = request_.expect(records.batch);
  const auto bytes = static_cast<int64_t>(bytes_in_flight_of(records));
  bytes_of_all_ += bytes;
  const auto counted = on_release([&all = bytes_of_all_, bytes] { all -= bytes; });
  if (records.invalid.empty()) co_return co_await send_valid(records, patience);

  Signal wake(runtime_);
  const bool has_unknown_fields = std::ranges::any_of(
      records.invalid,
      [](const format::InvalidRecord& record) { return record.cause.is(feed::kUnknownField); });
  Running invalid(
      request_.write_invalid(raw_rows_of(records), patience, has_unknown_fields, causes_of(records)), wake);
  if (records.batch.rows > 0) {
    const std::vector<Outcome> valid = co_await send_valid(records, patience);
    for (size_t row = 0; row < valid.size(); ++row) {
      outcomes[records.row_number(row) - records.first_row] = valid[row];
    }
  }
  while (!invalid.done()) co_await wake.wait();
  for (size_t index = 0; const Outcome outcome : invalid.take()) {
    outcomes[records.invalid[index++].row - records.first_row] = outcome;
  }
  co_return outcomes;
}

Task<std::vector<Outcome>> Upload::send_valid(format::Records& records, Duration patience) {
  return order_.write(records.batch, [this, &records, patience](Duration waited) {
    return request_.write(std::move(records.batch), patience - waited,
                          {.is_csv = records.from_csv,
                           .needs_no_zone = records.need_no_zone,
                           .lacks_dropped_fields = records.lack_dropped_fields},
                          std::move(records.spellings));
  });
}

Task<> Upload::retire_down_to(size_t in_flight) {
  while (!in_flight_.empty() && (in_flight_.front().done() || in_flight_.size() > in_flight)) {
    if (!in_flight_.front().done()) request_.stop_gathering();
    while (!in_flight_.front().done()) co_await retired_.wait();
    const std::vector<Outcome> outcomes = in_flight_.front().take();
    in_flight_.pop_front();
    tally_.add(outcomes);
    on_outcomes_(outcomes);
  }
}

}  // namespace millrace::server
