// What it takes to refuse a request that has outlived a pause of its node. See Proposal::judged_at.
#pragma once

#include <deque>

#include "base/runtime.h"
#include "catalog/model/change.h"

namespace millrace::catalog {

// A leader's refusal. Its text is the same in every release, and is all that tells it from others.
Error stale_request();

// Which version of the catalog a node had when.
class VersionHistory {
 public:
  void note(Runtime& runtime, uint64_t version);
  // Zero if that is too long ago.
  uint64_t at(Instant time) const;

 private:
  std::deque<std::pair<Instant, uint64_t>> versions_;
};

// When a replica of the catalog last applied a client's change, and through which node that came.
class LastStatements {
 public:
  // The cluster's own changes, such as moves of replicas, cannot be a request's second try.
  static bool is_statement(const Change& change);

  // `origin` is empty if it is not known.
  void note(uint64_t version, const Address& origin);
  uint64_t version_apart_from(const Address& origin) const { return origin == origin_ ? of_others_ : last_; }

 private:
  uint64_t last_ = 0;
  Address origin_;
  uint64_t of_others_ = 0;
};

}  // namespace millrace::catalog
