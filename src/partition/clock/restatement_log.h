// The numbered changes to a table's records behind its watermark.
#pragma once

#include "base/codec.h"
#include "base/retired.h"
#include "consensus/types.h"
#include "partition/table/changes.h"

namespace millrace::partition {

// A restatement that follows an accepted loss. Nobody knows what that took, so it covers all that it may
// have.
struct Loss {
  uint32_t number = 0;
  Timestamp watermark;  // When it was issued. Windows that end later have no final, or none any more.
  Timestamp from;       // Records before this are as they were.
  // It is a loss of the clock's own state, or of saved windows. No record is known to be gone, but a
  // restatement of any time may be.
  bool is_precaution = false;

  bool operator==(const Loss&) const = default;
};

// How far somebody outside the cluster has seen a table's clock come.
struct Sighting {
  consensus::Term resumed_in = 0;  // The clock's last Resumption at that time.
  Timestamp seal = kBeginningOfTime;
  uint32_t restated = 0;

  bool operator==(const Sighting&) const = default;
};

// Where the clock stood when its group went on from disks that may have been old. No node can tell that from
// a reboot, but whoever saw it further on before then can.
struct Resumption {
  consensus::Term term = 0;
  Timestamp seal;
  uint32_t issued = 0;

  bool operator==(const Resumption&) const = default;
};

// Only layout 7 has it, in retired fields.
struct EmptyTime {
  Timestamp before = kBeginningOfTime;
  uint32_t since = 0;
};

// A restatement moves no rows. The clock issues a number, and each partition logs it, which gives that number
// to the changes that it has had since the last. Whatever is labelled with a number has all the changes
// through that one, and perhaps some later ones.
struct RestatementLog {
  static constexpr ChangeHistory::Limits kLimits{.changes_per_entry = 64, .changes = 512};

  // The losses after `number`, oldest first, whether or not they are done.
  std::span<const Loss> losses_after(uint32_t number) const;
  bool has_unfinished_loss() const { return !losses_after(done).empty(); }
  consensus::Term resumed_in() const { return resumptions.empty() ? 0 : resumptions.back().term; }
  // Whether it shows a loss that is not yet among the `losses`.
  bool has_forgotten(const Sighting& sighting) const;

  static RestatementLog decode(Reader& in);
  bool operator==(const RestatementLog&) const = default;

  // Numbers rise from 1, with gaps.
  uint32_t issued = 0;
  uint32_t done = 0;         // The last that every partition has logged.
  ChangeHistory changes;     // Of those that are done, losses included.
  std::vector<Loss> losses;  // Oldest first. The first also stands for those that have been forgotten.
  std::vector<Resumption> resumptions;  // The last few, oldest first.
  // The last with changes that no partition has logged, as by an earlier release or for a new meaning.
  uint32_t last_unlogged = 0;
  // Erasures have taken rows from the saved windows of these times. Their records are gone, so `changes`
  // lacks them. See window/definition/erasures.h for the views that follow this.
  ChangeHistory erased_windows;
  Since<7> since_7;
  // Likewise, of the times at which roll-ups by the key must be computed again, since a row there has a share
  // that stays.
  ChangeHistory cut_windows;
  uint32_t last_erasure = 0;  // A result with this restatement has every erasure. It may be yet to come.
  Retired<EmptyTime, 8> empty;
};

}  // namespace millrace::partition
