// The keys that a leader refuses, told apart by whether their erasures can have happened yet.
//
// An erasure that was made while the clocks were ahead covers records that are yet to come. Calling those
// erased would lose them, so they get an error until an operator has dated the erasure again.
#pragma once

#include "lsm/rows/receipts.h"
#include "partition/table/table.h"

namespace millrace::partition {

// The earliest time at which the rule can have been made, if the clocks were right.
Timestamp earliest_date_of(const lsm::RuleTerms& rule, const TableDef& table);

struct DatedReceipts {
  explicit DatedReceipts(Int128 secret) : erased(secret), misdated(secret) {}

  // Those from well after `now` are misdated.
  void add(const Batch& receipts, const TableDef& table, Timestamp now = kEndOfTime);

  lsm::ErasedKeys erased;
  lsm::ErasedKeys misdated;
  TimeRange same_within;  // At any of these times, all would be judged just so.
};

}  // namespace millrace::partition
