// The requests that a table serves while it is being restored: those of the restore, and those by which nodes
// keep its clock. The image would undo any other, or the backup's feeds would come too late for it.
#pragma once

#include "partition/clock/protocol.h"
#include "partition/routing/protocol.h"

namespace millrace::partition {

inline constexpr const char* kRestoreFeed = "restore";

// A restore is a client. Statements, uploads and subscriptions come from nodes.
struct RestoreGate {
  bool operator()(const WriteRows& write) const { return write.is_restored; }
  bool operator()(const ReportFeed& request) const {
    return is_from_client && (request.report.feed == kRestoreFeed || table.rollup);
  }
  bool operator()(const ClockCommand& command) const;
  bool operator()(const FollowClock& /*request*/) const { return true; }
  bool operator()(const RecordLogs& /*request*/) const { return true; }
  bool operator()(const auto& /*request*/) const { return false; }

  const TableDef& table;
  bool is_from_client;
};

// Returns if the restore has ended, which this node may not have heard yet.
Task<> refuse_while_restoring(Router& router, TableId id);

}  // namespace millrace::partition
