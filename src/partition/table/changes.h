// Which times have had records added, replaced or deleted behind the seal, and in which restatement.
#pragma once

#include <span>
#include <vector>

#include "base/codec.h"
#include "base/retired.h"
#include "base/time.h"

namespace millrace::partition {

struct Change {
  static constexpr uint32_t kSeveralDimensions = UINT32_MAX;

  // A window's first final has every record that was logged before the seal passed its end.
  bool alters_final(TimeRange window) const { return window.end <= seal && times.overlaps(window); }
  // Whether it matters to a view that joins those.
  bool reaches(std::span<const uint32_t> dimensions) const;
  Timestamp holds_from() const { return std::max(times.begin, expired_before); }

  TimeRange times;
  Timestamp seal;        // The latest under which records of `times` changed.
  bool removes = false;  // Whether some may have been replaced or deleted.
  // Retention does not wait for windows before this to be restated. An erasure reaches the oldest records,
  // so a steady stream of them would otherwise stop it.
  Timestamp expired_before = kBeginningOfTime;
  Since<7> since_7;
  uint32_t dimension = 0;  // If no record has changed, but only the rows that they join in this one.
  Retired<Timestamp, 8> records_from;

  auto operator<=>(const Change&) const = default;
};

// Sorts `changes`, joins those that touch, and then the closest until at most `count_max` are left.
void coalesce(std::vector<Change>& changes, size_t count_max = SIZE_MAX);

// It is exact while the changes are few. After that, older restatements are folded together, so an answer may
// cover more than was asked for, but never less.
struct ChangeHistory {
  struct Limits {
    size_t changes_per_entry;
    size_t changes;
  };

  // Of the restatements from `first` through `last`.
  struct Entry {
    Timestamp holds_from() const;

    uint32_t first;
    uint32_t last;
    std::vector<Change> changes;
    // Records before this were gone or going when the first was done, and so were their windows.
    Timestamp retained_from;

    bool operator==(const Entry&) const = default;
  };

  // What the restatements after `number`, and through `through`, have changed. Sorted, and disjoint.
  std::vector<Change> after(uint32_t number, uint32_t through = UINT32_MAX) const;
  // The earliest time among those, or kEndOfTime.
  Timestamp earliest_after(uint32_t number) const;
  // The least Change::holds_from() among those.
  Timestamp holds_from_after(uint32_t number) const;
  // The least Entry::retained_from among those.
  Timestamp retained_from_after(uint32_t number) const;
  // The last restatement that has a change, or zero.
  uint32_t last() const { return entries.empty() ? 0 : entries.back().last; }
  // Whether any restatement has changed the final of `window`, in a view that joins those dimensions.
  bool alters_final(TimeRange window, std::span<const uint32_t> dimensions = {}) const;

  // `number` is no lower than any before it. The newest two entries are never folded.
  void add(uint32_t number, std::span<const Change> changes, Limits limits,
           Timestamp retained_from = kBeginningOfTime);
  // Gives the changes that were added after `last` to restatement `number`.
  void renumber(uint32_t last, uint32_t number);

  bool operator==(const ChangeHistory&) const = default;

  std::vector<Entry> entries;  // Oldest first.
};

}  // namespace millrace::partition
