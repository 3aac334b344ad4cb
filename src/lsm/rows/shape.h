// What a tree needs to know about its records.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "column/column.h"

namespace millrace::lsm {

// A place in the partition's log. The first is 1.
using Position = uint64_t;

// Given a row of each of two batches, with one key but not the same values: are they one record all the same?
// The last argument is what came with the first row, to say how it was read. It is called on any thread.
using SameRecord = std::function<bool(const Batch&, size_t, const Batch&, size_t, std::string_view)>;
// That argument, for a row of a batch.
using ReadingOf = std::function<std::string_view(size_t)>;

// What a decoded row takes, apart from the characters of its strings.
inline size_t slot_bytes(std::span<const Type> types) {
  size_t bytes = 0;
  for (const Type type : types) bytes += type.width();
  return bytes;
}

struct Shape {
  std::vector<Type> types;
  // The columns of a record's identity, which include `time` and are never NULL. If there are none, records
  // have no identity, and can only be appended.
  std::vector<uint32_t> key;
  // The event time: a timestamp that is never NULL.
  uint32_t time = 0;
  SameRecord same_record;  // If it is empty, they never are.
  // The times say nothing of when rows come. So no period gets a slice, and components are merged by size.
  bool ignores_time = false;

  // The columns that components are sorted by: the rest of the key, then time.
  std::vector<uint32_t> order() const {
    std::vector<uint32_t> columns = key;
    std::erase(columns, time);
    columns.push_back(time);
    return columns;
  }
};

// How erasure rules apply to a tree's rows. See rows/erasures.h.
struct ErasureShape {
  std::vector<uint32_t> key;  // The columns whose values a rule names. NULL matches none.
  uint32_t event_time = 0;
  // If the tree has this time too, a rule covers only the rows that arrived before it was made.
  std::optional<uint32_t> arrival;
  // If given, an erased row stays, with NULL in the columns from this one on.
  std::optional<uint32_t> blanked_from;
  std::optional<Int128> secret;  // Without one, a rule leaves no receipt.
};

// How an offered row relates to what the tree holds.
enum class Verdict : uint8_t {
  kInserted,   // Its key was new, and it is now staged.
  kSame,       // Its key is held with the same values, perhaps by a row that is only staged.
  kDifferent,  // Its key is held with other values, likewise.
  kAbsent,     // Its key is not held, and it was not inserted.
  kUnknown,    // Its key is not in memory, but may be on disk: ask Snapshot::find.
  kHidden,     // Its key may have a tombstone: ask Tree::look_up. If that says so too, the key was deleted.
};

// Rows whose keys are looked up.
struct Probe {
  Batch rows;
  ReadingOf reading_of;
  // Whether findings are to have the rows that differ. Once those take a few megabytes, the verdict of any
  // more is kUnknown.
  bool wants_stored = false;
  bool compares = true;  // If not, only the keys matter, and each that is held is kDifferent.

  bool judges_versions() const { return wants_stored && compares; }
};

// What is known of a row's key.
struct Finding {
  Verdict verdict = Verdict::kAbsent;
  // For kDifferent, if it was asked for: the row that is held.
  uint32_t stored_row = 0;
  std::shared_ptr<const Batch> stored;
  uint64_t searched = 0;  // As in AdmitRules.
  // For kHidden, the tombstone's. For a row that is held, no tombstone up to this position hides it.
  Position position = 0;
  // Of the key's last tombstone. For a row that is held, only if the probe judges versions.
  Position last_tombstone = 0;
  int64_t deleted_version = INT64_MIN;
};

}  // namespace millrace::lsm
