// What the threads that load a cluster have in common.
#pragma once

#include <stop_token>

#include "grid/check/ledger.h"
#include "grid/client/http.h"
#include "grid/load/delays.h"
#include "grid/load/pace.h"
#include "runtime/tcp_network.h"

namespace millrace::grid {

// A cluster's three kinds of port.
struct Cluster {
  std::vector<Address> listen;
  std::vector<Address> sql;
  HttpAccess http;
  NetworkOptions network;
};

// It outlives the threads.
struct Target {
  const Cluster& cluster;
  std::string table;
  const Workload& workload;
  const Pace& pace;
  Ledger& ledger;
  Delays& acknowledgements;
  Delays& live_acknowledgements;  // These two divide them, if there is an outage.
  Delays& backlog_acknowledgements;
  std::vector<std::atomic<int64_t>>& rows_in_time;  // By feed: acknowledged before the load was due to end.

  void acknowledged(const RequestPlan::Request& request, std::span<const partition::Outcome> outcomes) const {
    acknowledgements.add(request.due, now(), std::ssize(outcomes));
    if (pace.options.outage_seconds > 0) {
      (pace.options.has_outage(request.feed) ? backlog_acknowledgements : live_acknowledgements)
          .add(request.due, now(), std::ssize(outcomes));
    }
    if (now() < pace.due(workload.options().end)) rows_in_time[request.feed] += std::ssize(outcomes);
    ledger.report(request.deliveries, outcomes);
  }
};

inline std::string feed_name(int feed) { return "head_end_" + std::to_string(feed); }

}  // namespace millrace::grid
