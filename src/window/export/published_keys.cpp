#include "window/export/published_keys.h"

#include "window/definition/plan.h"

namespace millrace::window {

std::vector<uint32_t> published_keys(const catalog::ViewDef& view) {
  const ViewPlan plan = parse_plan(view.plan);
  std::vector<uint32_t> columns;
  for (uint32_t key = 0; key < plan.keys.size(); ++key) {
    const auto shown = std::ranges::find_if(plan.outputs, [&](const expr::Expr& output) {
      return output.is_column() && output.index == ViewPlan::kFirstKey + key;
    });
    if (shown == plan.outputs.end()) {
      throw Error(sqlstate::kInvalidParameter,
                  "a published view must show every key of its GROUP BY as a column, and \"{}\" does not",
                  view.name);
    }
    // '1 day' and '24 hours' are one group.
    if (shown->type == expr::kInterval) {
      throw Error(sqlstate::kInvalidParameter,
                  "a published view cannot group by an interval; in \"{}\", group by extract(epoch FROM ...)",
                  view.name);
    }
    columns.push_back(shown - plan.outputs.begin());
  }
  std::ranges::sort(columns);
  return columns;
}

}  // namespace millrace::window
