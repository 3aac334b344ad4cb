// PREVIOUS, where it joins each record of a table to the one before it.
//
// It is a Window operator at the start of the plan, so that no condition can choose the predecessor. Each of
// its calls is a lag() that looks back only so far, and so lets a range of time pass on to the scan.
#pragma once

#include "query/plan/plan.h"

namespace millrace::query {

// The name of those calls. Their arguments are a column, and how far they look back in microseconds.
inline constexpr std::string_view kPreviousCall = "previous";

// Nothing for any other operator.
std::optional<Duration> reach_of(const Op& op);

// The column of the plan's TableScan that `value` is, if add_previous() can follow it there.
std::optional<uint32_t> scanned_column(const Plan& plan, const Expr& value);

// Adds the previous record's columns after the plan's own: one for each of its TableScan's. The first
// `hiding_ops` are filters that say which records exist for the user.
void add_previous(Plan& plan, Duration within, size_t hiding_ops = 0);

// What a condition on such an operator's rows implies for its input, whose predecessors must stay.
std::optional<Expr> implied_before_previous(const Op& op, const Expr& term);

}  // namespace millrace::query
