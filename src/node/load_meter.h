// Measures how busy a node is with writes, and with the views of what is written.
#pragma once

#include "node/storage.h"

namespace millrace::node {

class LoadMeter {
 public:
  // What a node has done since it started.
  struct Totals {
    Duration loop{};
    Duration loop_waiting{};  // For a processor.
    Duration writes{};        // The workers' time for them.
    Duration views{};         // And for views.
    Duration under_pressure{};
    int64_t records_saved = 0;
    int64_t records_scanned = 0;
    std::map<consensus::GroupId, uint64_t> applied_bytes;
  };

  struct Reading {
    double busy = 0;  // 1 is all that the node can do.
    std::map<consensus::GroupId, double> bytes_per_second;
    bool is_saturated = false;  // The figures are then of the last interval alone, since means would lag.
  };

  explicit LoadMeter(size_t workers) : workers_(static_cast<double>(workers)) {}

  Reading update(const Totals& totals, Duration passed);

 private:
  // How fast a total has lately grown, in a second.
  struct Rate {
    std::optional<double> total;
    double mean = 0;
  };

  double workers_;
  Rate loop_;
  Rate loop_waiting_;
  Rate writes_;
  Rate views_;
  Rate under_pressure_;
  Rate saved_;
  Rate scanned_;
  std::map<consensus::GroupId, Rate> groups_;
};

// Sends catalog::Load for as long as it runs.
Task<> keep_reporting_load(Storage& node);

}  // namespace millrace::node
