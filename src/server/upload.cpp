#include "server/upload.h"

#include "feed/fields.h"
#include "server/record_stream.h"

namespace millrace::server {

using feed::Outcome;

Upload::Upload(Runtime& runtime, feed::Request request, OnOutcomes on_outcomes)
    : runtime_(runtime),
      request_(std::move(request)),
      on_outcomes_(std::move(on_outcomes)),
      retired_(runtime) {}

Task<> Upload::add(format::Records records, Duration patience) {
  in_flight_.emplace_back(send(std::move(records), patience), retired_);
  co_await retire_down_to(kInFlightMax - 1);
}

Task<> Upload::drain() { return retire_down_to(0); }

Task<> Upload::finish(feed::Progress progress) {
  co_await drain();
  if (tally_[Outcome::kUnacknowledged] == 0) co_await request_.finish(progress);
}

Task<std::vector<Outcome>> Upload::send(format::Records records, Duration patience) {
  std::vector<Outcome> outcomes(records.size(), Outcome::kUnacknowledged);
  if (patience <= Duration::zero()) co_return outcomes;
  if (records.invalid.empty()) co_return co_await send_valid(records, patience);

  Signal wake(runtime_);
  const bool has_unknown_fields = std::ranges::any_of(
      records.invalid,
      [](const format::InvalidRecord& record) { return record.cause.is(feed::kUnknownField); });
  Running invalid(request_.write_invalid(raw_rows_of(records), patience, has_unknown_fields), wake);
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
    return request_.write(std::move(records.batch), patience - waited, {.is_csv = records.from_csv},
                          std::move(records.spellings));
  });
}

Task<> Upload::retire_down_to(size_t in_flight) {
  while (!in_flight_.empty() && (in_flight_.front().done() || in_flight_.size() > in_flight)) {
    while (!in_flight_.front().done()) co_await retired_.wait();
    const std::vector<Outcome> outcomes = in_flight_.front().take();
    in_flight_.pop_front();
    tally_.add(outcomes);
    on_outcomes_(outcomes);
  }
}

}  // namespace millrace::server
