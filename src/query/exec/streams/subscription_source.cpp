#include "query/exec/streams/subscription_source.h"

#include "catalog/model/rollups.h"
#include "query/exec/streams/sources.h"
#include "window/definition/cursor.h"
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

// The sender renews the cursor of a quiet view after half of the retention, and this delay comes on top.
bool SubscriptionSource::renews_cursor(const catalog::State& state, const Batch& rows, Duration age) const {
  const auto is_ageing = [age](std::optional<Duration> retention) {
    return retention && age > *retention / 4;
  };
  const partition::TablePtr table = catalog::find(state.tables, view().table);
  if (!table || !is_ageing(table->options.retention)) return false;
  const partition::TablePtr saved = catalog::saved_windows_of(state, view().id);
  return (!saved || is_ageing(saved->rollup->retention)) &&
         rows.columns[place_of(MessageColumn::kStatus)].string(0) == "final";
}

Timestamp SubscriptionSource::through_of(const Batch& rows) const {
  return window::Cursor::parse(rows.columns[place_of(MessageColumn::kCursor)].string(rows.rows - 1)).through;
}

std::optional<Timestamp> SubscriptionSource::resumed_from() const {
  if (request.after.empty()) return std::nullopt;
  return window::Cursor::parse(request.after.front()).through;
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
