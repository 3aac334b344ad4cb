#include "grid/workload/row_queries.h"

namespace millrace::grid {

// They differ in the transformers that they watch, and overlap in some.
std::vector<Query> row_queries(int count, int64_t one_in) {
  std::vector<Query> queries;
  for (int64_t n = 0; n < count; ++n) {
    const int64_t modulus = one_in + n % 4 + n / one_in * 4;
    queries.push_back({.filters = {{{kTransformer, modulus}, n % one_in, n % one_in}},
                       .keys = {{kMeter}},
                       .aggregates = {{Aggregate::kMax, kLoad}, {Aggregate::kMax, kVoltage}},
                       .slide = kSecond,
                       .size = kSecond,
                       .is_of_rows = true});
  }
  return queries;
}

bool is_checked_in_rows(std::string_view column) {
  return column == kColumnNames[kMeter] || column == kColumnNames[kLoad] || column == kColumnNames[kVoltage];
}

}  // namespace millrace::grid
