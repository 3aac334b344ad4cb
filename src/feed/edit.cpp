#include "feed/edit.h"

#include "column/builder.h"
#include "feed/delivery.h"

namespace millrace::feed {

using partition::Outcome;

EditOutcome edit_outcome_of(Outcome outcome, bool is_in_doubt) {
  switch (outcome) {
    case Outcome::kCorrected:
      return EditOutcome::kApplied;
    case Outcome::kLate:
    case Outcome::kExpired:  // A view may keep it stored, so reading it again would only find it again.
      return EditOutcome::kClosed;
    case Outcome::kSuperseded:
      return EditOutcome::kOldVersion;
    case Outcome::kFuture:
      return EditOutcome::kFutureVersion;
    case Outcome::kUnacknowledged:
      return is_in_doubt ? EditOutcome::kUnknown : EditOutcome::kNotApplied;
    default:
      return EditOutcome::kStale;
  }
}

Task<Edited> edit(partition::Router& router, partition::TablePtr table, Edits edits, Instant deadline) {
  check_records(*table, edits.expected);
  if (edits.replacements) check_records(*table, *edits.replacements);
  Batch replacements = edits.replacements.value_or(Batch{.rows = edits.expected.rows});
  for (Column& column : replacements.columns) column = without_unused_strings(column);
  const Delivery delivery = co_await deliver(router, table,
                                             {.feeds = {{""}},
                                              .rows = edits.expected,
                                              .epoch = edits.epoch,
                                              .replacements = std::move(replacements),
                                              .unheard = std::move(edits.unheard)},
                                             deadline, Route::kDirect);

  const std::vector<partition::PartitionId> partitions = partitions_of(*table, edits.expected, false);
  Edited edited{.epoch_needed = delivery.epoch_needed};
  for (size_t row = 0; row < partitions.size(); ++row)
    edited.outcomes.push_back(
        edit_outcome_of(delivery.outcomes[row], delivery.in_doubt.contains(partitions[row])));
  co_return edited;
}

}  // namespace millrace::feed
