// Reading summaries instead of records.
//
// A merged component may have a summary. Each of its rows stands for consecutive records that share their
// key, less the time, and their hour.
#pragma once

#include <functional>

#include "base/time.h"
#include "column/column.h"

namespace millrace::lsm {

// Part of the stored format.
inline constexpr Duration kSummaryPeriod = 1h;

// What a summary row says of one column of its records. These numbers are stored.
enum class Statistic : uint8_t {
  kFirst,  // The earliest record's value.
  kLast,
  kCount,  // Of the values that are not NULL.
  kMin,
  kMax,
  kSum,      // Zero if there are no values.
  kSumRest,  // Of floating-point values: what kSum lacks of their exact sum.
  // The value that they all have. For the event time, some time in their period: see SummarySpec::splits.
  kCommon,
};

// Nothing if a column of this type has no such statistic.
std::optional<Type> type_of(Statistic statistic, Type column);

struct SummaryColumn {
  uint32_t column;
  Statistic statistic;

  bool operator==(const SummaryColumn&) const = default;
};

// Records for which a summary cannot give all this exactly are returned as records.
struct SummarySpec {
  std::vector<SummaryColumn> columns;
  // Given the first and the last instant of some periods, each within an hour: those whose times the reader
  // tells apart. May be empty.
  std::function<Rows(const Column& firsts, const Column& lasts)> splits;
  // May replace columns of some summary rows with what it joins to them. Returns the rows whose records the
  // reader needs after all. May be empty.
  std::function<Rows(Batch&)> complete;
};

struct Part;

// Lowers Part::rows to what reading with summaries would take, going by the first part that has one. Throws
// as Cursor::next does.
void discount_summarized(std::span<Part> parts, const SummarySpec& spec);

}  // namespace millrace::lsm
