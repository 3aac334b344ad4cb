// Windows over the rows of a materialized view.
#pragma once

#include "catalog/model/state.h"
#include "query/plan/op.h"

namespace millrace::query {

// The windows of a view that is stacked on `source` by `hop`. Throws unless they hold whole windows of it.
window::WindowSpec stacked_windows(const catalog::ViewDef& source, const Hop& hop);
// That check alone. It covers the present decades, and the time since `from`.
void check_whole_windows(const catalog::ViewDef& source, const window::WindowSpec& windows,
                         Timestamp from = kEndOfTime);
// The reverse of stacked_windows(): what puts the source's rows into those windows.
Hop hop_over(const catalog::ViewDef& source, window::WindowSpec windows);

// What first() and last() go by among a view's rows: their window, and then their other columns.
std::vector<Expr> order_of_rows(const catalog::ViewDef& view);

}  // namespace millrace::query
