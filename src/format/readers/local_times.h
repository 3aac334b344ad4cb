// When clocks go back, an hour of local time comes twice. If both were read as one, the second reading would
// be lost as a duplicate or a conflict of the first.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "format/readers/conventions.h"

namespace millrace::format {

// Whether a valid timestamp has a time of day, and names no zone.
bool is_local_time(std::string_view text, const Options& values);

// Places the event times of one input, in the order of its rows. A series is the rows whose keys are the same
// but for the time. Each passes through the hour once, and then again from where its local time stops rising.
class LocalTimes {
 public:
  LocalTimes(const Options& values, const Conventions& conventions)
      : values_(values), conventions_(conventions) {}

  // The time that is meant, given that `text` was parsed as `micros`. Throws if the clocks skipped it, or if
  // the rows do not show which of two it is. `series` gives a hash.
  int64_t place(std::string_view text, int64_t micros, absl::FunctionRef<uint64_t()> series);

  size_t memory_bytes() const { return series_.capacity() * (sizeof(Series::value_type) + 1); }

 private:
  enum class Pass : uint8_t { kFirst, kSecond, kLeftAfterFirst };

  struct Place {
    int64_t micros;  // As in the first pass.
    Pass pass;
  };

  using Series = absl::flat_hash_map<uint64_t, Place>;

  bool clocks_change_near(int64_t micros);
  Pass pass_of(std::string_view text, uint64_t series, int64_t hour_begin, int64_t micros);
  void note_leaving(std::string_view text, uint64_t series);
  [[noreturn]] void refuse_as_unclear(std::string_view text) const;

  const Options& values_;
  const Conventions& conventions_;
  std::optional<int64_t> day_;
  bool change_near_day_ = false;
  std::optional<int64_t> previous_;  // The last time that was not in such an hour.
  Series series_;                    // By their hash and the change of the clocks.
};

// Watches input that was given no zone, and so counts as UTC, for the sign that it is in local time: a key
// that comes twice in a night when Europe, North America or Australia put their clocks back.
class UnzonedTimes {
 public:
  UnzonedTimes(const Options& values, const Conventions& conventions)
      : values_(values), conventions_(conventions) {}

  static bool is_on_such_a_day(int64_t micros);
  // Throws if the series has had this time before. `text` was parsed as `micros`, and `series` gives a hash.
  void check(std::string_view text, int64_t micros, absl::FunctionRef<uint64_t()> series);

  size_t memory_bytes() const { return seen_.capacity() * (sizeof(uint64_t) + 1); }

 private:
  const Options& values_;
  const Conventions& conventions_;
  absl::flat_hash_set<uint64_t> seen_;  // Hashes of keys.
  uint64_t unsampled_ = 0;              // Of a very large input, those with any of these bits are not kept.
};

}  // namespace millrace::format
