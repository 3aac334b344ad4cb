// A receipt is an erasure rule with a keyed hash, its digest, in place of the key. That is enough to refuse
// the rows that the rule covers, for ever.
//
// A digest's first four bytes, its tag, follow quickly from the hash that chose the key's partition. The
// others are of SHA-256, and are computed only for a key with a known tag.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <map>

#include "lsm/rows/erasures.h"

namespace millrace::lsm {

// A digest, and then RuleTerms.
Shape receipt_shape();
// Their shape must have a secret, unless there are none.
Batch receipts_for(const ErasureRules& rules);

// 0.5.0 dated its erasures by clocks that may have leapt ahead, so that they would refuse a key's new rows.
// Receipts never change, so further ones tell of that.
class Redating {
 public:
  Redating() = default;
  explicit Redating(const Batch& receipts) { add(receipts); }

  // Notes those from RuleTerms::redating().
  void add(const Batch& receipts);
  // The same rows, as they would have been with the right time.
  Batch applied_to(Batch receipts) const;

 private:
  std::map<Timestamp, Timestamp> made_by_;
};

// Says which rows some receipts cover.
class ErasedKeys {
 public:
  explicit ErasedKeys(Int128 secret) : secret_(secret) {}

  void set_secret(Int128 secret) { secret_ = secret; }
  void add(const Batch& receipts);
  bool empty() const { return tags_.empty(); }
  // Whether it has been given just that one.
  bool has(const Batch& receipts, size_t row) const;
  size_t memory_bytes() const;

  // No row from this time on is covered.
  Timestamp end() const { return end_; }
  // `hash` is the low half of hash_rows() over the key. Rows of live feeds touch only a few cache lines,
  // however many receipts there are.
  bool may_cover(uint32_t hash, Timestamp time) const {
    return time < older_end_ ? tags_.contains(tag_of(secret_, hash))
                             : time < end_ && latest_.contains(tag_of(secret_, hash));
  }
  // Of rows with these keys and event times, in order.
  Rows among(const Batch& keys, const Column& times) const;
  // Of a key that has no NULL.
  Int128 digest_of(const Batch& keys, size_t row) const;
  // The rows whose keys may have a receipt, whatever its times.
  Rows with_known_tags(const Batch& keys) const;

  // Of an erased row that had no key, only its text. See RuleTerms::for_text().
  int64_t text_digest(std::string_view text) const;
  bool has_text(std::string_view text) const { return !texts_.empty() && texts_.contains(text_digest(text)); }

 private:
  static uint32_t tag_of(Int128 secret, uint32_t hash) {
    const uint64_t mixed = (hash ^ static_cast<uint64_t>(secret)) * 0x9e3779b97f4a7c15;
    return ((mixed ^ mixed >> 32 ^ static_cast<uint64_t>(secret >> 64)) * 0xbf58476d1ce4e5b9) >> 32;
  }

  void note_latest(uint32_t tag, Timestamp end);

  Int128 secret_;
  boost::unordered_flat_map<Int128, Timestamp> before_;  // By digest.
  std::multimap<Int128, TimeRange> later_;
  boost::unordered_flat_set<uint64_t> fingerprints_;  // Of each receipt.
  boost::unordered_flat_set<uint32_t> tags_;
  boost::unordered_flat_set<int64_t> texts_;
  boost::unordered_flat_map<uint32_t, Timestamp> latest_;  // The tags of those that end after `older_end_`.
  Timestamp older_end_ = kBeginningOfTime;
  Timestamp end_ = kBeginningOfTime;
};

}  // namespace millrace::lsm
