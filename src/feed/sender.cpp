#include "feed/sender.h"

#include "column/flags.h"
#include "feed/fields.h"

namespace millrace::feed {

using partition::Outcome;

Task<std::vector<Outcome>> Sender::send(Shipment write, Instant deadline, Origin origin) {
  const Route route = write.aside_as || terms_.is_restored ? Route::kDirect : Route::kCheapest;
  Delivery delivery = co_await deliver(router_, current_, as_of_now(write, origin), deadline, route);
  std::vector<Outcome>& outcomes = delivery.outcomes;
  if (!delivery.epoch_needed || !co_await renew(*delivery.epoch_needed, deadline))
    co_return std::move(outcomes);

  const Rows refused =
      rows_where(outcomes.size(), [&](size_t row) { return outcomes[row] == Outcome::kUnacknowledged; });
  write.rows = write.rows.take(refused);
  write.spellings = write.spellings.take(refused);
  const std::vector<Outcome> later = co_await send(std::move(write), deadline, origin);
  for (size_t i = 0; i < refused.size(); ++i) outcomes[refused[i]] = later[i];
  co_return std::move(outcomes);
}

Shipment Sender::as_of_now(Shipment write, Origin origin) const {
  const std::optional<std::string>& zone = read_under_->options.zone;
  const bool goes_by_zone = terms_.takes_table_zone && zone;
  if (goes_by_zone && zone != current_->options.zone) {
    throw Error(sqlstate::kUnavailable,
                "the zone of \"{}\" changed while this input was read; send the rest again", current_->name);
  }
  if (terms_.authorise || terms_.named_fields || goes_by_zone) write.epoch = current_->epoch;
  write.is_restored = terms_.is_restored;
  if (!terms_.named_fields) return write;
  if (current_->options.column_of_fields() && !write.unparsed()) write.reading = reading_of(origin).pack();
  if (current_ == read_under_) return write;
  if (!write.unparsed()) {
    write.rows = match_fields_again(std::move(write.rows), write.spellings, *read_under_, *current_,
                                    reading_of(origin));
  } else if (origin.has_unknown_fields && (current_->schema.size() > read_under_->schema.size() ||
                                           current_->options.open_column.has_value())) {
    throw columns_changed(*current_);
  }
  return write;
}

format::FieldReading Sender::reading_of(Origin origin) const {
  return {origin.is_csv, terms_.conventions.decimal_comma, *terms_.named_fields,
          terms_.conventions.null_words};
}

Task<bool> Sender::renew(partition::Epoch epoch, Instant deadline) {
  for (Duration pause = 0ms; router_.table(current_->id)->epoch < epoch; pause = 100ms) {
    if (router_.runtime().now() + pause >= deadline) co_return false;
    co_await sleep(router_.runtime(), pause);
    co_await router_.refresh();
  }
  if (terms_.authorise) terms_.authorise();
  current_ = router_.table(current_->id);
  co_return true;
}

}  // namespace millrace::feed
