#include "window/results/value_shares.h"

#include "expr/group_table.h"
#include "expr/value_shares.h"
#include "window/results/window_version.h"

namespace millrace::window {
namespace {

Batch keys_of(const ViewPlan& plan, const Batch& groups) {
  const auto columns = std::span(groups.columns).subspan(ViewPlan::kFirstKey, plan.keys.size());
  return {{columns.begin(), columns.end()}, groups.rows};
}

// One row for each group, in the order of their keys. Its other states are those of its first share.
Batch whole_groups(const ViewPlan& plan, const Batch& shares) {
  const Batch keys = keys_of(plan, shares);
  expr::GroupTable table(types_of(keys));
  Rows group_of;
  table.assign(keys, group_of);
  Rows firsts(table.size());
  for (size_t row = shares.rows; row-- > 0;) firsts[group_of[row]] = row;
  Batch groups = shares.take(firsts);
  for (size_t state = 0; state < plan.states.size(); ++state) {
    if (!expr::counts_distinct(plan.states[state])) continue;
    const size_t column = ViewPlan::kFirstKey + plan.keys.size() + state;
    Buffer sums;
    const std::span all(sums.extend<int64_t>(groups.rows), groups.rows);
    std::ranges::fill(all, 0);
    for (size_t row = 0; const int64_t count : shares.columns[column].as<int64_t>())
      all[group_of[row++]] += count;
    groups.columns[column] = {expr::kBigint, sums.share()};
  }
  return groups.take(order_of(keys_of(plan, groups)));
}

}  // namespace

WindowResult added_up(const View& view, std::vector<WindowResult> shares) {
  const auto failed = std::ranges::find_if(shares, [](const WindowResult& one) { return !!one.error; });
  if (failed != shares.end()) return *failed;
  WindowResult whole = slice_of(shares.at(0), 0, 0);
  std::erase_if(shares, [](const WindowResult& one) { return one.rows.rows == 0; });
  if (shares.empty()) return whole;
  Batch groups = whole_groups(view.plan, concatenated(shares).rows);
  try {
    if (view.having) groups = groups.take(view.having->filter(groups));
    if (groups.rows == 0) return whole;
    if (view.ranking) {
      view.ranking->nominate(groups, whole);
    } else {
      whole.rows = view.outputs.evaluate(groups);
      whole.keys = keys_of(view.plan, groups);
    }
  } catch (const Error& error) {
    whole.error = error;
    if (is_closed(whole.status)) whole.status = Status::kFailed;
  }
  return whole;
}

}  // namespace millrace::window
