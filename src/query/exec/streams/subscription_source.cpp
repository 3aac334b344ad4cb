#include "query/exec/streams/subscription_source.h"

#include "query/exec/streams/sources.h"
#include "window/definition/plan.h"

namespace millrace::query {

SubscriptionSource* SubscriptionSource::of(Plan& plan) {
  auto* source = std::get_if<Opaque>(&plan.source);
  return source != nullptr ? source->open.target<SubscriptionSource>() : nullptr;
}

std::unique_ptr<Stream> SubscriptionSource::operator()(Run& run) const {
  window::SubscribeRequest filled = request;
  for (auto& [id, filter] : filled.filters) {
    for (const auto& [parameter, value] : run.scalars) filter = substitute(filter, parameter, value);
  }
  return open_subscription(run, std::move(filled));
}

bool SubscriptionSource::needs_notice(const Batch& rows) const {
  const auto column = [&](MessageColumn which) -> const Column& { return rows.columns[place_of(which)]; };
  const std::string_view status = column(MessageColumn::kStatus).string(0);
  if (status == "changed") return true;
  return column(MessageColumn::kWhole).as<uint8_t>()[0] != 0 &&
         (status != "final" || column(MessageColumn::kRevision).as<int64_t>()[0] > 1);
}

Plan SubscriptionSource::notice_for(const Batch& rows, const Plan& steps) const {
  const Batch last = rows.slice(rows.rows - 1, rows.rows);
  Plan notice(Opaque{"", [last](Run&) { return open_rows(last); }}, steps.source_columns);
  notice.scalars = steps.scalars;

  Project emptied{notice.columns()};
  const std::vector<Expr> outputs = window::parse_plan(view().plan).outputs;
  for (size_t i = 0; i < outputs.size(); ++i) {
    if (!is_window_edge(outputs[i])) emptied.values[i] = expr::null(notice.types[i]);
  }
  // As for a window that has no rows. A failed window and a changed period are such a row already.
  const std::string_view status = last.columns[place_of(MessageColumn::kStatus)].string(0);
  emptied.values[place_of(MessageColumn::kRemoved)] =
      expr::boolean(status != "changed" && status != "failed");
  notice.add(std::move(emptied));
  notice.add(Filter{message_filter});

  for (const Op& op : steps.ops) {
    if (std::holds_alternative<Project>(op)) {
      notice.add(op);
      continue;
    }
    Project widened{notice.columns()};
    for (const Type type : types_after(op, notice.types) | std::views::drop(notice.width()))
      widened.values.push_back(expr::null(type));
    notice.add(std::move(widened));
  }
  return notice;
}

bool is_window_edge(const Expr& output) {
  return output.is_column() && output.index < window::ViewPlan::kFirstKey;
}

}  // namespace millrace::query
