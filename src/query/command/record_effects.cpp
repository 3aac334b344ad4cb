#include "query/command/record_effects.h"

#include "catalog/model/change.h"
#include "query/parse/errors.h"

namespace millrace::query {

void RecordEffects::note_write() {
  has_written_ = true;
  must_not_repeat_ |= !statement_.repeats_safely;
}

Error RecordEffects::as_told(const Error& error, bool in_block) const {
  const bool invites_retry = error.is(sqlstate::kUnavailable) || error.is(sqlstate::kChangedMeanwhile) ||
                             error.code().starts_with("53");
  // A block goes on after an error, and its ROLLBACK says what stays.
  const bool hides_change = (has_written_ && !statement_.is_load) || (must_not_repeat_ && !in_block);
  if (error.is(code::kCompletionUnknown) || !(invites_retry ? must_not_repeat_ : hides_change)) return error;
  return {error.is(sqlstate::kCancelled) ? sqlstate::kCancelled : code::kCompletionUnknown,
          "{}. Some records may have been changed, so look at them before repeating the statement",
          // What follows a semicolon is advice, but for the count of a load's saved rows.
          error.message().substr(
              0, error.is(code::kDataException) ? std::string::npos : error.message().find("; "))};
}

}  // namespace millrace::query
