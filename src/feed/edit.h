// Replacing or deleting records that have been read, each only if it is still stored just so.
#pragma once

#include "partition/routing/router.h"
#include "partition/routing/unheard_write.h"

namespace millrace::feed {

struct Edits {
  Batch expected;  // Whole records, of any partitions.
  // One for each, with the same key. Without them the records are deleted.
  std::optional<Batch> replacements;
  std::optional<partition::Epoch>
      epoch;                         // Under which the records were read, and the user's right was checked.
  partition::UnheardWrites unheard;  // See Request::announce().
};

enum class EditOutcome : uint8_t {
  kApplied,
  kStale,          // The key has other values, or was deleted.
  kClosed,         // Its time is closed by allowed_lateness, frozen_before or retention.
  kOldVersion,     // The replacement does not raise the version.
  kFutureVersion,  // The replacement's version, or the record's time, is beyond max_ahead.
  kNotApplied,     // No leader took it by the deadline, so it may be sent again.
  kUnknown,        // It may have been applied, or may yet be.
};

EditOutcome edit_outcome_of(partition::Outcome outcome, bool is_in_doubt = false);

struct Edited {
  std::vector<EditOutcome> outcomes;
  // If set, some are kNotApplied because a partition takes only edits of this epoch.
  std::optional<partition::Epoch> epoch_needed;
};

// Each takes effect at most once, however often it has to be sent. If it throws, any of them may have been.
Task<Edited> edit(partition::Router& router, partition::TablePtr table, Edits edits, Instant deadline);

}  // namespace millrace::feed
