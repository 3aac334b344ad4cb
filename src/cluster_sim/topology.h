// Readings that views join to a colocated dimension, while both change ahead of the seal and behind it.
//
// Whenever two scans of the tables agree, the final windows that were read in between must be what this class
// computes from them.
#pragma once

#include "cluster_sim/corrector.h"

namespace millrace::simulation {

class Topology {
 public:
  static std::vector<std::string> create_statements();

  explicit Topology(Stage& stage) : stage_(stage), wiring_(stage, "wiring", kMeters) {}

  void tick();
  // False if the cluster could not answer, or the tables changed meanwhile.
  Task<bool> read_back(size_t at);

 private:
  static constexpr int32_t kMeters = 8;

  Timestamp present() const { return Scenario::kFirstEventTime + stage_.world.elapsed(); }
  Task<> act(size_t at);
  Task<> erase_meter(size_t at);
  Task<> insert_readings(size_t at);

  Stage& stage_;
  Corrector wiring_;
  std::optional<Timestamp> sealed_through_;
  Duration quiet_until_{};  // So that a check has a chance.
};

}  // namespace millrace::simulation
