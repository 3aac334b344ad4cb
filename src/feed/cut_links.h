// Reports to a table's clock by way of other nodes, for a sender whose own links to it are cut.
#pragma once

#include "partition/clock/protocol.h"

namespace millrace::feed {

// Asks a node to give a report to the clock. The reply is empty if the clock does not answer it at once.
struct PassOnReport {
  static constexpr std::string_view kName = "feed.pass_on_report";
  static constexpr Lane kLane = partition::ReportFeed::kLane;
  using Reply = std::optional<partition::ReportReceipt>;

  partition::ReportFeed report;

  Permission permission() const { return report.permission(); }
};

// As ask_clock(), but it waits no longer than `patience` for replicas that are all silent.
Task<std::optional<partition::ReportReceipt>> report_directly(
    partition::Router& router, partition::TableId table, Duration patience,
    std::function<partition::ReportFeed()> make_request);

// Asks a few nodes of the table. Nothing if none of them gets an answer either, as when the clock is down.
Task<std::optional<partition::ReportReceipt>> report_through_nodes(partition::Router& router,
                                                                   partition::ReportFeed report);

// Serves PassOnReport while the result lives.
[[nodiscard]] std::shared_ptr<void> pass_on_reports(partition::Router& router);

}  // namespace millrace::feed
