// The source of a plan that reads subscribe().
//
// A subscriber that keeps a copy must hear when rows go, also if its query keeps none of a message's rows. It
// then gets a notice: one row that is NULL but for the window's edges and the columns that subscribe() adds.
#pragma once

#include "query/plan/plan.h"
#include "window/service.h"

namespace millrace::query {

// The columns that subscribe() has after the view's.
enum class MessageColumn : uint8_t {
  kStatus,
  kRevision,
  kRemoved,
  kMissingFeeds,
  kError,
  kCursor,
  kStart,
  kEnd,
  kRestatement,
  kWhole
};

// It is held as Opaque::open.
struct SubscriptionSource {
  // Null if the plan has another source.
  static SubscriptionSource* of(Plan& plan);

  std::unique_ptr<Stream> operator()(Run& run) const;

  const catalog::ViewDef& view() const { return *request.views.front(); }
  uint32_t place_of(MessageColumn column) const { return view().columns.size() + std::to_underlying(column); }

  // Whether the message that these rows are of can take back rows by leaving them out.
  bool needs_notice(const Batch& rows) const;
  // Whether a notice must stand in for the final that `rows` end, since the last cursor is `age` behind it.
  bool renews_cursor(const catalog::State& state, const Batch& rows, Duration age) const;
  // How far the finals have come by the cursor that `rows` end with, and by the request's.
  Timestamp through_of(const Batch& rows) const;
  std::optional<Timestamp> resumed_from() const;
  // Gives what `steps` make of the notice for the message that `rows` end, if they drop none.
  Plan notice_for(const Batch& rows, const Plan& steps) const;

  window::SubscribeRequest request;  // Its filter may have parameters, which stand for the plan's scalars.
  bool drops_rows = false;           // The plan does, by conditions that the request's filter lacks.
  // The plan's conditions on the window and the message alone, which notices too must pass.
  Expr message_filter = expr::boolean(true);
};

// Whether this output of a view is window_start or window_end.
bool is_window_edge(const Expr& output);

}  // namespace millrace::query
