#include "feed/sender.h"

#include "column/dropped.h"
#include "column/flags.h"
#include "feed/fields.h"
#include "format/readers/field_names.h"

namespace millrace::feed {
namespace {

// The last try went by `tried_under`, and `rows` go by `now`. If a new column has since taken a dropped one's
// name, that try may have stored a value under the old column, and this one would be a conflict with it.
// Leaving the value out is no answer either: if that try stored nothing, it may be meant for the new column.
void check_same_as_last_try(const Batch& rows, const partition::TableDef& tried_under,
                            const partition::TableDef& now,
                            const std::set<partition::PartitionId>& in_doubt) {
  if (in_doubt.empty() || now.schema.size() == tried_under.schema.size()) return;
  const format::FieldNames names(now.schema);
  for (const Field& old : now.schema | std::views::take(tried_under.schema.size())) {
    const std::optional<size_t> heir = is_dropped(old) ? names.column_of(declared_name(old)) : std::nullopt;
    if (!heir || *heir < tried_under.schema.size() || *heir >= rows.columns.size()) continue;
    const std::vector<partition::PartitionId> partitions = partitions_of(now, rows, false);
    for (size_t row = 0; row < rows.rows; ++row) {
      if (!rows.columns[*heir].is_null(row) && in_doubt.contains(partitions[row])) throw columns_changed(now);
    }
  }
}

}  // namespace

using partition::Outcome;

Task<std::vector<Outcome>> Sender::send(Shipment write, Instant deadline, Origin origin) {
  partition::CorrectionWatch watch(router_, *current_,
                                   may_correct() && !write.aside_as ? terms_.author : std::nullopt);
  Delivery whole = co_await deliver_all(std::move(write), deadline, origin, watch);
  co_await watch.finish(whole.outcomes, !whole.in_doubt.empty());
  co_return std::move(whole.outcomes);
}

Task<Delivery> Sender::deliver_all(Shipment write, Instant deadline, Origin origin,
                                   partition::CorrectionWatch& watch) {
  // A client reads under one definition for long, and would have each of its writes refused once.
  if (terms_.is_of_client && router_.table(current_->id)->epoch > current_->epoch)
    current_ = router_.table(current_->id);
  Route route =
      write.aside_as || terms_.is_restored || terms_.fencing_token ? Route::kDirect : Route::kCheapest;
  write.on_conflict.is_audited = watch.is_audited();
  partition::TablePtr tried_under = current_;
  Delivery whole = co_await deliver(router_, current_, as_of_now(write, origin), deadline, route);
  std::vector<Outcome>& outcomes = whole.outcomes;
  const auto rows_with = [&](Outcome outcome) {
    return rows_where(outcomes.size(), [&](size_t row) { return outcomes[row] == outcome; });
  };
  for (;;) {
    Rows again;
    if (whole.epoch_needed && co_await renew(*whole.epoch_needed, deadline))
      again = rows_with(Outcome::kUnacknowledged);
    if (whole.needs_audit && router_.runtime().now() < deadline && co_await watch.announce()) {
      write.on_conflict.is_audited = true;
      again = rows_with(Outcome::kUnacknowledged);
    }
    withdraw_doubtful(write.rows, whole);
    if (terms_.keeps_conflicts_out) std::ranges::replace(outcomes, Outcome::kConflict, Outcome::kDuplicate);
    if (again.empty() && whole.deleted_through.empty()) co_return whole;

    Shipment rest = write;
    if (again.empty()) {
      again = rows_with(Outcome::kDeleted);
      rest.revives_through = std::exchange(whole.deleted_through, {});
      route = Route::kDirect;
    }
    rest.rows = write.rows.take(again);
    rest.spellings = write.spellings.take(again);
    rest = as_of_now(std::move(rest), origin);
    if (!rest.unparsed()) check_same_as_last_try(rest.rows, *tried_under, *current_, whole.in_doubt);
    tried_under = current_;
    const Delivery later = co_await deliver(router_, current_, std::move(rest), deadline, route);
    for (size_t i = 0; i < again.size(); ++i) outcomes[again[i]] = later.outcomes[i];
    whole.epoch_needed = later.epoch_needed;
    whole.needs_audit = later.needs_audit;
    whole.note(later.deleted_through, later.in_doubt);
  }
}

void Sender::withdraw_doubtful(const Batch& rows, Delivery& delivery) const {
  const auto may_be_own_doing = [this](Outcome outcome) {
    return outcome == Outcome::kDeleted ||
           (terms_.keeps_conflicts_out && (outcome == Outcome::kDuplicate || outcome == Outcome::kConflict));
  };
  if (delivery.in_doubt.empty() || std::ranges::none_of(delivery.outcomes, may_be_own_doing)) return;
  const std::vector<partition::PartitionId> partitions = partitions_of(*current_, rows, false);
  for (size_t row = 0; row < rows.rows; ++row) {
    if (may_be_own_doing(delivery.outcomes[row]) && delivery.in_doubt.contains(partitions[row]))
      delivery.outcomes[row] = Outcome::kUnacknowledged;
  }
}

Shipment Sender::as_of_now(Shipment write, Origin origin) const {
  const bool goes_by_name = terms_.authorise || terms_.is_of_client;
  // The request may have begun after the rename, on a node that had not heard of it, and mean another table.
  if (goes_by_name && current_->name != read_under_->name) {
    throw Error(sqlstate::kUnavailable,
                "table \"{}\" was renamed to \"{}\" while this input was read; send it again",
                read_under_->name, current_->name);
  }
  const bool has_lost_column =
      current_ != read_under_ && count_dropped(current_->schema) > count_dropped(read_under_->schema);
  if (has_lost_column && terms_.doubts_positions) throw columns_changed(*current_);
  const std::optional<std::string>& zone = read_under_->options.zone;
  const bool goes_by_zone = terms_.takes_table_zone && zone;
  if (goes_by_zone && zone != current_->options.zone && !origin.needs_no_zone && !write.unparsed()) {
    throw Error(sqlstate::kUnavailable,
                "the zone of \"{}\" changed while this input was read; send the rest again", current_->name);
  }
  if (goes_by_name || terms_.named_fields || goes_by_zone) write.epoch = current_->epoch;
  write.is_restored = terms_.is_restored;
  write.fencing_token = terms_.fencing_token;
  write.on_conflict.corrects = may_correct();
  write.on_conflict.revives = terms_.revives;
  write.on_conflict.sets_aside = !terms_.keeps_conflicts_out;
  if (!terms_.named_fields) {
    if (has_lost_column && !write.unparsed())
      write.rows = without_dropped_values(std::move(write.rows), current_->schema);
    return write;
  }
  if (current_->options.column_of_fields() && !write.unparsed()) write.reading = reading_of(origin).pack();
  if (current_ == read_under_) return write;
  if (!write.unparsed()) {
    write.rows =
        match_dropped_fields(std::move(write.rows), *read_under_, *current_, origin.lacks_dropped_fields);
    write.rows = match_fields_again(std::move(write.rows), write.spellings, *read_under_, *current_,
                                    reading_of(origin), terms_.cannot_read_again);
    return write;
  }
  const bool has_gained_column =
      current_->schema.size() > read_under_->schema.size() || current_->options.open_column.has_value();
  // The invalid rows may now be valid.
  if (!terms_.cannot_read_again && (has_lost_column || (origin.has_unknown_fields && has_gained_column)))
    throw columns_changed(*current_);
  return write;
}

format::FieldReading Sender::reading_of(Origin origin) const {
  format::Options values = *terms_.named_fields;
  if (terms_.takes_table_zone && read_under_->options.zone &&
      current_->options.zone != read_under_->options.zone)
    values.zone = format::find_zone(current_->options.zone.value_or("UTC"));
  return {origin.is_csv, terms_.conventions.decimal_comma, values, terms_.conventions.null_words};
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
