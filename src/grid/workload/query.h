// A standing query as plain data, from which come both its SQL and the checker's recomputation.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "grid/workload/delivery.h"

namespace millrace::grid {

// A column, or with a modulus its remainder, or with a width the number of its band.
struct Term {
  Col column;
  int64_t modulus = 0;
  int64_t width = 0;  // In the record's units.

  auto operator<=>(const Term&) const = default;
};

// least <= term <= greatest, in the record's units. NULL passes only if `least` is kNull.
struct Filter {
  static constexpr int64_t kUnbounded = INT64_MAX;

  Term term;
  int64_t least = -kUnbounded;
  int64_t greatest = kUnbounded;
  bool is_negated = false;   // The other values pass, but never NULL.
  std::string_view wording;  // SQL that means the same, if it is not to be written in the plainest way.

  auto operator<=>(const Filter&) const = default;
};

struct Aggregate {
  enum Function : uint8_t {
    kRows,
    kCount,
    kSum,
    kAvg,
    kMin,
    kMax,
    kDistinct,  // Counts the values of any column.
    kIdDigest   // Only over the whole table.
  };

  Function function = kRows;
  Col column = kLoad;  // Or kVoltage.
  std::optional<Filter> filter;

  bool is_count() const { return function <= kCount || function == kDistinct; }
  auto operator<=>(const Aggregate&) const = default;
};

// The first aggregate is above the threshold, or below it. It is never an average or a sum of voltages, where
// rounding could decide.
struct Having {
  bool above = true;
  int64_t threshold = 0;
};

struct Query {
  std::vector<Filter> filters;
  std::vector<Term> keys;  // At most two; only the first may be kMeter or kTs.
  std::vector<Aggregate> aggregates;
  std::vector<std::string> names;  // Of the aggregates. By default v1, v2 and so on.
  std::optional<Having> having;
  // Both zero for a query over the whole table.
  int64_t slide = 0;
  int64_t size = 0;
  bool is_of_rows = false;  // See row_queries.h.
  // If not zero, each record's load counts less that of its meter's previous one, within this time.
  int64_t reach = 0;
};

std::string literal(Col column, int64_t value);
std::string create_table_sql(std::string_view table, const WorkloadOptions& workload,
                             std::string_view more_options);
// The columns are window_start and window_end if it has windows, then the keys, then the aggregates.
std::string select_sql(const Query& query, std::string_view table, const Shape& shape);

// `count` distinct queries. Any first few are a fair sample of the mix; the very first is the load per
// feeder.
std::vector<Query> grid_queries(int count);
// Drawn from the whole grammar, with nothing in common.
std::vector<Query> hard_queries(int count, const Workload& workload);
// As many people might each have written them: they overlap, but follow no template.
std::vector<Query> mixed_queries(int count, const Workload& workload);
// The first `count` queries from `draw` that differ.
std::vector<Query> distinct_queries(int count, const std::function<Query()>& draw);
// Sums up ids, loads and voltages, to compare the table with the records that were saved.
Query table_digest_query();

// What an analyst asks.
struct Question {
  std::string sql;
  Query query;  // Has the same rows, but for order and limit.
  size_t rows_max = SIZE_MAX;
};

// The analysts' `number`th question, asked at event time `now`.
Question analyst_question(int64_t number, std::string_view table, const Workload& workload, int64_t now);

inline constexpr int64_t kIdDigestModulus = 1009;

}  // namespace millrace::grid
