// Works out what an erasure does to one partition.
#pragma once

#include "lsm/rows/erasures.h"
#include "partition/routing/erasure.h"

namespace millrace::partition {

struct ErasurePlan {
  lsm::Erasure records;
  // The records that views lose. Of those that are too many, only the times.
  Batch removed;
  std::vector<TimeRange> marked;
  Batch restarted;  // A dimension's rows in force, from where the erasure ends.
};

lsm::ErasureShape erasure_shape(const TableDef& table, Rows key, std::optional<uint32_t> blanked_from = {});
// For rules that go by no key. NULLs would upset the order of the others.
Batch dummy_keys(const TableDef& table, size_t count);
// One for each key.
lsm::ErasureRules rules_for(const TableDef& table, const ErasureCommand::Erase& erase, TimeRange times);

// Some of the stored rows that lie beyond whole erasures, for one log entry to delete. No rule may cover
// them, since new rows of those times are saved as usual.
struct LaterRows {
  // It reads, so it is for a worker. It finds none once all are deleted.
  LaterRows(const TableDef& table, const lsm::Snapshot& stored, const lsm::ErasureRules& rules);

  Batch rows;
  Batch tombstones;  // As lsm::Tree::correct() takes them.
};

// Reads the keys' records, so it is for a worker. No other may be saved until the plan is logged. Those from
// `needed_from` on are the last to be only marked, and with kEndOfTime all are.
ErasurePlan plan_erasure(const TableDef& table, const lsm::Snapshot& records,
                         const ErasureCommand::Erase& erase, Timestamp needed_from);

// The same for a dimension. `asked` are as from rules_for(), but a key may have several.
ErasurePlan plan_for_dimension(const TableDef& table, const lsm::Snapshot& rows,
                               const lsm::ErasureRules& asked);

// The same for the tree of the rows that are set aside. These read nothing.
lsm::ErasureShape in_aside(const TableDef& table, const lsm::ErasureShape& of_records);
lsm::Erasure in_aside(const TableDef& table, const lsm::Erasure& of_records, Timestamp set_aside_before);

inline constexpr size_t kInvalidRowsMax = 32 << 10;
// Rules for the records' tree, from lsm::RuleTerms::for_text(): of up to so many texts of invalid rows that
// have one of the keys, or have none and mention one. It reads them all, as does plan_for_invalid().
struct TextRules {
  Batch rules;
  // These are as in ErasureCommand::Answer.
  std::set<std::string> causes_of_parts;
  uint64_t doubtful_rows = 0;
};
// A row from before `shown_from` has expired, so nothing is lost with it, whoever's it is.
TextRules rules_for_texts(const TableDef& table, const lsm::Snapshot& aside, Timestamp shown_from,
                          const ErasureCommand::EraseInvalid& command);
// For the tree of the rows that are set aside: covers up to so many invalid rows with those texts.
lsm::Erasure plan_for_invalid(const TableDef& table, const lsm::Snapshot& aside, const Batch& text_rules);

}  // namespace millrace::partition
