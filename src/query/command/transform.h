// A SELECT that makes a table's records of rows that come from outside.
#pragma once

#include <set>

#include "expr/field_picks.h"
#include "partition/table/table.h"
#include "query/exec/core/memory.h"
#include "query/plan/op.h"

namespace millrace::query {

// What comes of a row depends on that row alone, so it is the same whenever, and with whichever others, the
// row is read. Immutable, and safe on any thread.
class Transform {
 public:
  // `select` reads the relation `input_name`, and names its results as columns of `table`. Throws if it uses
  // anything else, or does more than compute, filter and unnest. `zone` is that of times without an offset.
  Transform(std::string_view select, const std::string& input_name, const Schema& input,
            const partition::TableDef& table, const std::optional<std::string>& zone);

  // The values of other input columns make no difference.
  bool uses(uint32_t column) const { return used_[column]; }
  // Likewise for what lies at a path in a jsonb column. That is as in FieldPick, and passes through arrays.
  bool uses(uint32_t column, std::string_view path) const;

  // The records, with all of the table's columns. Throws what any row causes, which is format::MissingZone if
  // an event time needs a zone and there is none; and kLimitExceeded if they take too much memory or work.
  std::vector<Batch> apply(Batch rows, const std::shared_ptr<QueryPool>& pool) const;

 private:
  Schema table_;
  std::vector<Op> ops_;
  std::vector<bool> used_;
  std::set<expr::PickedField> fields_used_;
};

}  // namespace millrace::query
