// Measures how busy a node is with writes, and with the views of what is written, and whether it keeps up.
//
// Processor time does not show a machine that is stopped now and then, or whose link or disk is slow: the
// slower it is, the idler it looks. So a node also says whether it *lags*, which is judged by the clock
// alone.
#pragma once

#include <deque>

#include "node/storage.h"

namespace millrace::node {

class LoadMeter {
 public:
  struct Replica {
    uint64_t applied_bytes = 0;
    bool leads = false;
    // What it has applied, and what it would have if it were instant. That leaves out what only others delay.
    consensus::LogIndex applied = 0;
    consensus::LogIndex due = 0;
  };

  // What a node has done since it started.
  struct Totals {
    Duration loop{};
    Duration loop_waiting{};  // For a processor.
    Duration writes{};        // The workers' time for them.
    Duration views{};         // And for views.
    Duration under_pressure{};
    Duration overslept{};     // By the loop, as a timer saw it.
    Duration sets_behind{};   // For which most of the pane sets that it works on were.
    Duration transferring{};  // For which a message was under way between it and any peer.
    std::map<Address, Duration> transferring_with;
    int64_t records_saved = 0;
    int64_t records_scanned = 0;
    std::map<consensus::GroupId, Replica> replicas;
  };

  struct Reading {
    double busy = 0;                          // 1 is all that the node can do.
    std::vector<consensus::GroupId> watched;  // Those that take writes, if together they take many.
    std::map<consensus::GroupId, double> bytes_per_second;  // Of those that are worth moving.
    bool is_saturated = false;  // The figures are then of the last interval alone, since means would lag.
    bool lags = false;
  };

  explicit LoadMeter(size_t workers) : workers_(static_cast<double>(workers)) {}

  Reading update(const Totals& totals, Duration passed);

 private:
  // How fast a total has lately grown, in a second.
  struct Rate {
    std::optional<double> total;
    double mean = 0;
  };

  struct Group {
    Rate bytes;
    std::deque<std::pair<Duration, consensus::LogIndex>> due;  // With their times, as in `uptime_`.
  };

  bool are_replicas_behind(const Totals& totals, const Reading& reading);

  double workers_;
  Duration uptime_{};
  double lag_ = 0;  // The share of the time for which its replicas have lately been behind.
  Rate overslept_;
  Rate sets_behind_;
  Rate transferring_;
  std::map<Address, Rate> transferring_with_;
  Rate loop_;
  Rate loop_waiting_;
  Rate writes_;
  Rate views_;
  Rate under_pressure_;
  Rate saved_;
  Rate scanned_;
  std::map<consensus::GroupId, Group> groups_;
};

// Sends catalog::Load for as long as it runs.
Task<> keep_reporting_load(Storage& node);

}  // namespace millrace::node
