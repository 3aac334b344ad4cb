// How a fragment takes summary rows in place of records.
#pragma once

#include "lsm/summary.h"
#include "query/plan/fragment.h"

namespace millrace::query {

// Summary rows pass through operators of their own, and meet the records at the first operator that gathers
// rows. An aggregate gets what Aggregation::add_summaries() takes. One that keeps a row of each key gets the
// one record of each summary row that it might keep.
struct SummaryRoute {
  lsm::SummarySpec spec;
  std::vector<Type> types;  // Of its columns.
  std::vector<Op> ops;
  size_t meets_at = 0;
};

// Both are empty if the route is only described or weighed.
struct JoinedDimensions {
  std::function<partition::TablePtr(partition::TableId)> table;
  std::function<const partition::Dimension&(const Lookup&)> state;  // Of the partition that is being read.
};

// `ops` are the fragment's, or those with their partners' rows, and must outlive the route. Nothing if they
// need the records themselves.
std::optional<SummaryRoute> route_summaries(const Fragment& fragment, std::span<const Op> ops,
                                            uint32_t event_time, const JoinedDimensions& dimensions);

// For EXPLAIN. Nothing if no summary of a whole hour could serve.
std::optional<std::string> describe_summaries(const Fragment& fragment, const partition::TableDef& table);

}  // namespace millrace::query
