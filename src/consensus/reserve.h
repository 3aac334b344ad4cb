// The last of a node's disk. It takes no new records, since a node whose log cannot be written stops. It is
// spent on what frees the disk again: seals, cutoffs, saved windows, and the records that were logged ahead
// of those.
#pragma once

#include <algorithm>
#include <cstdint>

namespace millrace::consensus {

class Reserve {
 public:
  explicit Reserve(uint64_t bytes) : bytes_(bytes) {}

  uint64_t bytes() const { return bytes_; }

  // `unwritten_bytes` have been taken, and are not on the disk yet.
  void measure(uint64_t free_bytes, uint64_t unwritten_bytes) {
    left_bytes_ = free_bytes;
    spend(unwritten_bytes);
  }
  void spend(uint64_t entry_bytes) { left_bytes_ -= std::min(left_bytes_, kCopies * entry_bytes); }

  // Whether entries of that size fit. Many groups' records must leave room for seals and cutoffs, and those
  // for votes and the catalog.
  bool holds(uint64_t entry_bytes) const {
    const uint64_t kept_bytes = entry_bytes <= small_bytes() ? bytes_ / 64 : bytes_ / 4;
    return left_bytes_ > kept_bytes + kCopies * entry_bytes;
  }
  // Whether a leader may log more saved windows, after `pending_bytes` that are not committed yet.
  bool holds_windows(uint64_t pending_bytes) const {
    return pending_bytes < small_bytes() && holds(4 * small_bytes());
  }

 private:
  uint64_t small_bytes() const { return bytes_ / 512; }

  static constexpr uint64_t kCopies = 2;  // An entry is flushed before it leaves the log.

  uint64_t bytes_;
  uint64_t left_bytes_ = 0;
};

}  // namespace millrace::consensus
